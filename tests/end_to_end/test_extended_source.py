"""Adding an address, an event, a factory rule or earlier blocks to a source fetches only the difference."""

import re
import tomllib

import pytest

from chainfill.testbed.http import request_json
from chainfill.testbed.verification import split_blocks, verify_ranges
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.recording_proxy import RecordingProxy

FAMILIES = {"V2Factory": "V2Pair", "V3Factory": "V3Pool", "LendingProvider": "LendingPool"}
FIRST_OPTIONS = {"address_count": 1, "rule_count": 2, "omitted_event": "Sync", "start_block": 3_000}
LAST_OPTIONS = {"address_count": 3, "omitted_event": None, "rule_count": 3, "start_block": 0}
MAX_SAMPLED_COUNT = 2_000
"""Of distinct saved events. Admission reads up to about 800, and a record of a dense range has over 4,000."""


def format_config(simulator, address_count, rule_count, omitted_event, start_block):
    """The simulator's config with one source for all factories, and one for all their children."""
    # The recheck and the block check read saved events again by design, from 45 s after each change.
    endpoint = r"{ url = \1, block_check_calls_per_second = 0 }"
    text = re.sub(r'("http[^"]+")', endpoint, simulator.config_path.read_text())
    text = text.replace("rpc_urls", "recheck = false\nrpc_urls")
    sources = tomllib.loads(text)["sources"]
    factories, pools = ([sources[name] for name in names] for names in (FAMILIES, FAMILIES.values()))
    addresses = [factory["chains"]["sim"]["addresses"][0] for factory in factories[:address_count]]
    rules = [
        '{{ source = "Factory", event = "{event}", parameter = "{parameter}" }}'.format(
            **pool["factories"][0]
        )
        for pool in pools[:rule_count]
    ]
    return f"""{text[: text.index("[sources.")]}
[sources.Factory]
events = {[event for factory in factories for event in factory["events"]]}
chains.sim = {{ addresses = {addresses}, start_block = {start_block} }}
[sources.Pool]
events = {[event for pool in pools for event in pool["events"] if f" {omitted_event}(" not in event]}
factories = [{", ".join(rules)}]
"""


def write_first_config(testbed, simulator):
    path = testbed.directory / "first.toml"
    path.write_text(format_config(simulator, **FIRST_OPTIONS))
    return path


def start_proxy(testbed, simulator):
    """Later configs of `simulator` have the proxy's URL."""
    text = simulator.config_path.read_text()
    [url] = tomllib.loads(text)["chains"]["sim"]["rpc_urls"]
    proxy = RecordingProxy(url)
    testbed.call_on_exit(proxy.close)
    simulator.config_path.write_text(text.replace(url, proxy.url))
    return proxy


def list_saved_positions(indexer):
    """The follower reads unfinalized blocks whole, and discovery reads the creation events again."""
    events = indexer.api.list_events(source="Pool", to_block="finalized", timeout=30)
    return {(event["block_number"], event["log_index"]) for event in events}


def assert_has_whole_chain(indexer, chain):
    status, truth = indexer.wait_for_paused_head(chain), chain.get("truth")
    ranges = split_blocks(0, status["watermark"], 6)
    assert verify_ranges(indexer.get_clients(), [chain], ranges) == truth["event_count"]
    children = indexer.api.list_children(to_block=status["watermark"], timeout=30)
    assert sorted((child["address"], child["creation_block"]) for child in children) == sorted(
        (child["address"], child["creation_block"]) for child in chain.list_children()
    )
    query = {"query": "SELECT count(*) FROM Factory_PoolCreated", "to_block": "watermark", "timeout": 30}
    [[row_count]] = request_json(f"{indexer.api.url}/v1/sql", body=query)["rows"]
    assert int(row_count) == truth["source_counts"]["V3Factory"]
    status = indexer.wait_for_status(lambda status: status["event_count"], "event_count")
    assert (status["event_count"], status["child_count"]) == (truth["event_count"], truth["child_count"])


@pytest.mark.parametrize(
    "changes",
    [[{key: value} for key, value in LAST_OPTIONS.items()], [LAST_OPTIONS]],
    ids=["one by one", "at once"],
)
@pytest.mark.parametrize("profile", ["small", "small,address-required"])
def test_additions_fetch_only_their_own_events_and_undoing_them_fetches_nothing(testbed, changes, profile):
    simulator = testbed.start_simulator(profile, {"chain.block_time": 0})
    chain, options = simulator.chain, FIRST_OPTIONS
    proxy = start_proxy(testbed, simulator)
    indexer = testbed.start_indexer(write_first_config(testbed, simulator))
    first_count = event_count = indexer.wait_for_paused_head(chain)["event_count"]
    first_events = indexer.api.list_events(from_block=19_000)

    def apply_options(options):
        chain.post("counters/reset")
        proxy.reset_count()
        version = indexer.api.get_status()["config_version"]
        apply_config(testbed, indexer, format_config(simulator, **options), "--wait")
        return indexer.wait_for_status(
            lambda status: status["config_version"] != version and status["event_count"], "the new config"
        )["event_count"]

    for change in changes:
        options = options | change
        saved_positions = list_saved_positions(indexer)
        previous_count, event_count = event_count, apply_options(options)
        assert len(saved_positions & proxy.served_positions) <= MAX_SAMPLED_COUNT
        added_count = event_count - previous_count
        # Discovery and the proofs of completeness repeat about 1,000 events. The first config has 34,000.
        served_count = chain.get("served")["events_served"]
        assert 0 < added_count <= served_count
        # Each commit may repeat one of the new responses, to rule out a hidden cap.
        assert served_count - proxy.cap_check_log_count < added_count + previous_count // 3
    assert run_repair(indexer, "sim", 2_900, 3_100).returncode == 0
    assert_has_whole_chain(indexer, chain)

    assert apply_options(FIRST_OPTIONS) == first_count
    assert indexer.api.list_events(from_block=19_000, timeout=30) == first_events
    assert chain.get("served")["events_served"] == 0


def test_added_factory_rule_is_not_fetched_by_a_scan_under_a_range_cap(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0, "provider.max_block_range": 2_000})
    chain, path = simulator.chain, testbed.directory / "first.toml"
    proxy = start_proxy(testbed, simulator)
    path.write_text(format_config(simulator, **LAST_OPTIONS | {"rule_count": 2}))
    indexer = testbed.start_indexer(path)
    previous_count = indexer.wait_for_paused_head(chain)["event_count"]
    saved_positions = list_saved_positions(indexer)
    chain.post("counters/reset")
    proxy.reset_count()

    apply_config(testbed, indexer, format_config(simulator, **LAST_OPTIONS), "--wait")

    added_count = chain.get("truth")["event_count"] - previous_count
    served_count = chain.get("served")["events_served"]
    assert 0 < added_count <= served_count
    assert served_count - proxy.cap_check_log_count < added_count + previous_count // 3
    assert proxy.cap_check_log_count < previous_count
    assert len(saved_positions & proxy.served_positions) <= MAX_SAMPLED_COUNT
    assert_has_whole_chain(indexer, chain)


def test_added_source_with_the_events_of_a_saved_one_is_not_fetched_by_a_scan(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0, "provider.max_block_range": 2_000})
    chain, path = simulator.chain, testbed.directory / "first.toml"
    proxy = start_proxy(testbed, simulator)
    config = format_config(simulator, **LAST_OPTIONS | {"rule_count": 1})
    path.write_text(config)
    indexer = testbed.start_indexer(path)
    previous_count = indexer.wait_for_paused_head(chain)["event_count"]
    saved_positions = list_saved_positions(indexer)
    chain.post("counters/reset")
    proxy.reset_count()
    added = format_config(simulator, **LAST_OPTIONS).partition("[sources.Pool]")[2]

    config += "[sources.OtherPool]" + re.sub(r"\{ source.*?\}, ", "", added, count=1)
    apply_config(testbed, indexer, config, "--wait")

    added_count = chain.get("truth")["event_count"] - previous_count
    served_count = chain.get("served")["events_served"]
    assert 0 < added_count <= served_count
    assert served_count - proxy.cap_check_log_count < added_count + previous_count // 3
    assert proxy.cap_check_log_count < previous_count
    assert len(saved_positions & proxy.served_positions) <= MAX_SAMPLED_COUNT
    assert_has_whole_chain(indexer, chain)


class RepeatedEventsError(AssertionError):
    """An `apply` has fetched saved events again."""


@pytest.mark.parametrize(
    "max_addresses",
    [
        5,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=RepeatedEventsError, reason="A scan replaces over 16 filters"
            ),
        ),
    ],
)
def test_added_children_that_need_several_address_lists_repeat_no_saved_events(testbed, max_addresses):
    settings = {
        "chain.block_time": 0,
        "provider.max_block_range": 2_000,
        "provider.max_addresses": max_addresses,
    }
    simulator = testbed.start_simulator("small", settings)
    chain, path = simulator.chain, testbed.directory / "first.toml"
    proxy = start_proxy(testbed, simulator)
    path.write_text(format_config(simulator, **LAST_OPTIONS | {"rule_count": 2}))
    indexer = testbed.start_indexer(path)
    previous_count = indexer.wait_for_paused_head(chain)["event_count"]
    saved_positions = list_saved_positions(indexer)
    chain.post("counters/reset")
    proxy.reset_count()

    apply_config(testbed, indexer, format_config(simulator, **LAST_OPTIONS), "--wait")

    assert_has_whole_chain(indexer, chain)
    added_count = chain.get("truth")["event_count"] - previous_count
    assert proxy.cap_check_log_count < previous_count
    excess_count = chain.get("served")["events_served"] - proxy.cap_check_log_count - added_count
    repeated_count = len(saved_positions & proxy.served_positions)
    if excess_count >= previous_count // 3 or repeated_count > MAX_SAMPLED_COUNT:
        raise RepeatedEventsError(
            f"{excess_count} excess events were fetched, {repeated_count} of them saved"
        )


def test_removing_an_event_fetches_no_finalized_block(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0, "chain.finality_depth": 0})
    chain, path = simulator.chain, testbed.directory / "first.toml"
    path.write_text(format_config(simulator, **LAST_OPTIONS | {"rule_count": 1}))
    indexer = testbed.start_indexer(path)
    indexer.wait_for_paused_head(chain)
    # The source now has two parts, and neither one holds all of its remaining events.
    apply_config(testbed, indexer, format_config(simulator, **LAST_OPTIONS), "--wait")
    events, children = indexer.api.list_events(timeout=30), indexer.api.list_children(timeout=30)
    expected = [event for event in events if event["event"] != "Sync"]
    assert 0 < len(expected) < len(events)
    chain.post("counters/reset")

    apply_config(
        testbed, indexer, format_config(simulator, **LAST_OPTIONS | {"omitted_event": "Sync"}), "--wait"
    )

    assert indexer.api.list_events(timeout=30) == expected
    assert indexer.api.list_children(timeout=30) == children
    assert chain.get("served")["events_served"] == 0


def test_additions_survive_a_crash_and_a_reorg_below_finality(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0.5})
    chain = simulator.chain
    indexer = testbed.start_cluster(write_first_config(testbed, simulator))
    indexer.wait_for_head()
    stall = {"first_block": 9_000, "last_block": 9_000, "seconds": 3600, "target": "events"}
    chain.post("provider", stalls=[stall])

    apply_config(testbed, indexer, format_config(simulator, **LAST_OPTIONS))
    wait_until(lambda: chain.get("counters")["stalled_requests"], "a fetch of the new parts", timeout=60)
    indexer.signal_processes("coordinator")
    indexer.signal_processes("worker")
    chain.run_action("reorg", depth=100)
    indexer.wait_for_status(lambda _: indexer.api.count_rollbacks() > 0, "the rollback")
    chain.post("provider", stalls=[])
    indexer.wait_for_head()
    chain.run_action("reorg", depth=20)

    assert_has_whole_chain(indexer, chain)
