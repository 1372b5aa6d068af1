import signal

from chainfill.testbed.http import request_json
from chainfill.testbed.waiting import wait_until

ROLES = ("metadata", "storage")


def test_cluster_status_names_the_replicas_that_do_not_answer(testbed):
    indexer = testbed.start_indexer(testbed.start_simulator("tiny").config_path, "cluster", worker_count=1)

    def wait_for_health(expected):
        def has_expected_health():
            cluster = request_json(f"{indexer.api_urls[0]}/v1/cluster")
            health = [
                (replica["role"], replica["node"], replica["healthy"]) for replica in cluster["replicas"]
            ]
            return cluster["leader"] and health == [
                (role, f"node{index}", value) for role in ROLES for index, value in enumerate(expected)
            ]

        wait_until(has_expected_health, f"replica health {expected}")

    wait_for_health([True, True, True])
    for signal_number, is_healthy in [(signal.SIGSTOP, False), (signal.SIGCONT, True)]:
        for role in ROLES:
            indexer.signal_processes(role, "node2", signal_number)
        wait_for_health([True, True, is_healthy])
