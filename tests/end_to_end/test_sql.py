"""SQL on an API node that stores nothing, against the simulator's ground truth."""

import signal
from collections import defaultdict
from pathlib import Path

import psutil

from chainfill.query.sql.sandbox.launcher import SANDBOX_MODULE
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.http import request_json
from chainfill.testbed.waiting import wait_until
from tests.supervisor.nodes import SECRET, NodeCluster

LAST_BLOCK = 990_000
SETTINGS = {"chain.block_count": 1_000_000, "chain.event_count": 100_000, "chain.block_time": 0}
VOLUMES = """
    SELECT address, count(*), sum(volume) FROM (
        SELECT address, abs(amount0) AS volume FROM V3Pool_Swap
        UNION ALL SELECT address, amount0In + amount0Out FROM V2Pair_Swap
    ) GROUP BY 1 ORDER BY 1"""


def sum_volumes(events):
    volumes = defaultdict(list)
    for event in events:
        if event["event"] == "Swap":
            amounts = [value for name, value in event["args"].items() if name.startswith("amount0")]
            volumes[event["address"]].append(abs(sum(map(int, amounts))))
    return [[address, len(values), str(sum(values))] for address, values in sorted(volumes.items())]


def list_fragment_processes(node):
    children = psutil.Process(node.get_pid("task")).children()
    return [
        process for child in children if SANDBOX_MODULE in child.cmdline() for process in child.children()
    ]


def test_storage_nodes_aggregate_in_confinement_and_replace_each_other(testbed):
    def fetch_volumes():
        return request_json(f"{api.url}/v1/sql", body={"query": VOLUMES, "to_block": LAST_BLOCK})["rows"]

    simulator = testbed.start_simulator(settings=SETTINGS)
    cluster = NodeCluster(testbed, roles="metadata,storage", config_path=simulator.config_path).start()
    api = ApiClient(f"http://127.0.0.1:{cluster.add_node('coordinator,worker,api').start().port}", "sim")
    expected = sum_volumes(simulator.chain.list_events(to_block=LAST_BLOCK))
    totals = simulator.chain.get("swaps", to_block=LAST_BLOCK)["totals"]
    assert sorted([pool["address"], pool["count"], pool["volume"]] for pool in totals) == expected
    wait_until(lambda: (api.get_status() or {}).get("state") == "live", "the backfill", 300)

    assert fetch_volumes() == expected
    holders = [node for node in cluster.peers if list_fragment_processes(node)]
    for process in list_fragment_processes(holders[0]):
        assert "Seccomp:\t2" in Path(f"/proc/{process.pid}/status").read_text()
        assert SECRET not in process.environ().values()
        process.parent().suspend()
    assert fetch_volumes() == expected
    holders[-1].send_signal("task", signal.SIGKILL)
    assert fetch_volumes() == expected
