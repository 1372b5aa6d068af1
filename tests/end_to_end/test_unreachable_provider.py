"""One node's own URL for the provider is dead, while the other nodes reach it."""

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.waiting import wait_until
from tests.harness.scripted_chain import build_address, build_log
from tests.supervisor.nodes import NodeCluster

CONTRACT = build_address("contract")
HEAD_BLOCK = 2_000


def test_node_without_a_route_to_the_provider_loses_its_leadership_and_its_tasks(testbed):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=20)
    for block_number in range(1, HEAD_BLOCK, 10):
        chain.add_log(block_number, build_log(CONTRACT, "Ping()"))
    config = chain.format_config("main")
    config += f'[sources.Contract]\nevents = ["Ping()"]\nchains.main = {{ addresses = ["{CONTRACT}"] }}\n'
    cluster = NodeCluster(testbed, 1, "metadata,storage,api", testbed.write_config(config)).start()
    healthy_path, cluster.config_path = cluster.config_path, testbed.directory / "cut-off.toml"
    cluster.config_path.write_text(config.replace(chain.url, f"http://127.0.0.1:{cluster.unused_port}"))
    cut_off = cluster.add_node("coordinator,worker").start()
    cut_off.wait_for_log("leads term")
    cluster.config_path = healthy_path
    cluster.add_node("coordinator,worker").start()

    cut_off.wait_for_log("Handing over main-")

    api = ApiClient(f"http://127.0.0.1:{cluster.first_port}", "main")
    wait_until(lambda: (api.get_status() or {}).get("watermark") == HEAD_BLOCK, "the backfill", 90)
    assert len(api.list_events(to_block=HEAD_BLOCK, timeout=20)) == HEAD_BLOCK // 10
