"""An archive that has stopped and a pruned node have all blocks only together."""

from chainfill.testbed.http import request_json
from tests.harness.ground_truth import assert_matches_ground_truth


def test_record_with_blocks_of_a_stopped_archive_and_of_a_pruned_node_is_saved(testbed):
    settings = {
        "chain.block_count": 20_000,
        "chain.event_count": 40,
        "chain.child_count": 2,
        "chain.density_ratio": 1,
        "provider.max_block_range": 2_000,
        "provider.real_blooms": True,
        "provider.requests_per_second": None,
    }
    simulator = testbed.start_simulator("small", settings, seed=1, arguments=["--endpoint=default"] * 2)
    url = f"{simulator.chain.url}/control/sim/provider"
    request_json(url, {"endpoint": 0}, {"headers_pruned_before": 12_000, "pruned_before": 12_000})
    request_json(url, {"endpoint": 1}, {"lag_share": 1, "lag_blocks": 6_500})
    indexer = testbed.start_indexer(simulator.config_path)
    assert_matches_ground_truth(indexer, simulator.chain, timeout=90)
    assert not any("no endpoint confirms" in text for text in testbed.read_logs().values())
