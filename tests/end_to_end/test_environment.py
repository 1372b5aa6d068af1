"""A cluster works in an unusual environment."""

import asyncio
import socket

from chainfill.supervisor.binaries import find_program
from tests.harness.ground_truth import assert_matches_ground_truth


def test_cluster_with_an_http_proxy_and_a_long_non_ascii_path(testbed):
    asyncio.run(find_program("etcd"))  # The cluster could not install it through the refusing proxy.
    simulator = testbed.start_simulator("small", scale=0.1)
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        proxy_url = f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"
        environment = dict.fromkeys(["HTTP_PROXY", "HTTPS_PROXY", "http_proxy", "https_proxy"], proxy_url)
        environment |= {"NO_PROXY": "", "no_proxy": ""}
        name = f"Données #1/{'x' * 120}/it's 100%"
        indexer = testbed.start_indexer(simulator.config_path, "cluster", name=name, environment=environment)

        assert_matches_ground_truth(indexer, simulator.chain)
