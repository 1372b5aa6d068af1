"""A node with only workers keeps running while etcd continues from an older disk."""

import signal

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.waiting import wait_until
from tests.harness.scripted_chain import build_address, build_log
from tests.supervisor.nodes import NodeCluster

FACTORY = build_address("factory")
SOURCES = f"""
[sources.Factory]
events = ["Created(address indexed child)"]
chains.main.addresses = ["{FACTORY}"]
[sources.Child]
events = ["Ping()"]
factories = [{{ source = "Factory", event = "Created", parameter = "child" }}]
"""


def test_surviving_worker_drops_children_of_lost_commits(testbed):
    def advance_head(block_number):
        chain.head_block = block_number
        wait_until(lambda: (api.get_status() or {}).get("watermark") == block_number, "the watermark", 90)

    lost_child, child = build_address("lost child"), build_address("child")
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=50)
    config_path = testbed.write_config(chain.format_config("main") + SOURCES)
    cluster = NodeCluster(testbed, 1, "metadata,storage", config_path).start()
    store_node, leader_node = cluster.peers[0], cluster.add_node("coordinator,api").start()
    api = ApiClient(f"http://127.0.0.1:{leader_node.port}", "main")
    worker_node = cluster.add_node("worker").start()
    advance_head(100)
    old_disk = store_node.copy_disk("metadata")
    chain.add_log(105, build_log(FACTORY, "Created(address)", [lost_child]))
    advance_head(1000)
    advance_head(2000)  # Its tasks load the children through block 1000.
    leader_node.kill()
    store_node.kill()
    store_node.replace_disk("metadata", old_disk)
    chain.reorganize(100)
    chain.add_log(105, build_log(FACTORY, "Created(address)", [child]))
    for address in (lost_child, child):
        chain.add_log(2500, build_log(address, "Ping()"))
    # Another worker has to fetch the creation event, from which this one would learn that it lacks `child`.
    worker_node.send_signal("worker", signal.SIGSTOP)
    other_node = cluster.add_node("worker")
    for node in (store_node, leader_node, other_node):
        node.start()
    advance_head(2000)
    other_node.kill()
    worker_node.send_signal("worker", signal.SIGCONT)
    advance_head(3000)

    events = api.list_events(source="Child", to_block=2500, timeout=30)
    assert [event["address"].lower() for event in events] == [child]
