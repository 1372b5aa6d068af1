"""A portal that `apply` adds to a deployment whose endpoint alone would need 17 minutes."""

from chainfill.testbed.http import open_response
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_secrets import MARKER, assert_no_secret_is_served
from tests.harness.configs import set_fetched_level
from tests.harness.ground_truth import assert_matches_ground_truth

KEY = "s3cretPortalKey"


def test_applied_portal_backfills_nested_factories_across_a_failover(testbed, monkeypatch):
    settings = {
        "chain.block_count": 600_000,
        "chain.event_count": 20_000,
        "chain.finality_depth": 8,
        "provider.max_block_range": 10,
        "provider.requests_per_second": 60,
        "portal.portal_api_key": KEY,
        "portal.portal_max_chunks": 3,
        "portal.cut_body_share": 0.05,
        "portal.portal_bytes_per_second": 1e6,
    }
    simulator = testbed.start_simulator("small,nested,portal", settings)
    lines = set_fetched_level(simulator.config_path.read_text()).splitlines()
    [portal_line] = [line for line in lines if line.startswith("portal_url")]
    indexer = testbed.start_indexer(
        testbed.write_config("\n".join(line for line in lines if line != portal_line))
    )
    assert indexer.api.get_status()["portal_state"] is None

    monkeypatch.setenv("PORTAL_KEY", KEY)
    url = portal_line.split(" = ")[1]
    table = f'portal_url = {{ url = {url}, headers.Authorization = "Bearer ${{PORTAL_KEY}}" }}'
    output = apply_config(
        testbed, indexer, "\n".join(table if line == portal_line else line for line in lines)
    )
    assert "sim: portal_url changed." in output
    indexer.wait_for_status(
        lambda status: (status["discovery_frontier"] or 0) > 100_000, "the portal's discovery"
    )
    indexer.signal_processes("coordinator")
    indexer.wait_for_head()
    assert_matches_ground_truth(indexer, simulator.chain)

    assert "portal_url" in indexer.api.get_status()["config_warning"]
    indexer.wait_for_status(lambda status: status["portal_state"] == "idle", "the end of the streams")
    assert indexer.api.get("activity")["portal"]["label"] == simulator.url.removeprefix("http://")
    with open_response(f"{indexer.api_urls[0]}/metrics") as response:
        assert b'chainfill_portal_logs_total{chain="sim"}' in response.read()
    assert_no_secret_is_served(indexer)
    indexer.stop()
    paths = [indexer.log_path, *indexer.data_directory.rglob("*")]
    assert not [path for path in paths if path.is_file() and MARKER in path.read_bytes()]
