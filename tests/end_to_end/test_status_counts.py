"""`event_count` and `watermark_hash` stay exact through config changes."""

from tests.end_to_end.test_apply import apply_config
from tests.harness.scripted_chain import build_address, build_log

HEAD_BLOCK = 900
ADDRESSES = {name: build_address(name) for name in "abc"}
LOGS = [(block, name) for block in range(1, HEAD_BLOCK + 1) for name in "abc"[block % 3 :]]


def format_source(address_names):
    addresses = [ADDRESSES[name] for name in address_names]
    return f'[sources.{address_names}]\nevents = ["Ping()"]\nchains.main = {{ addresses = {addresses} }}\n'


def test_counts_with_overlapping_sources_and_a_lowered_end_block(testbed):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for block, name in LOGS:
        chain.add_log(block, build_log(ADDRESSES[name], "Ping()"))
    chain_config = chain.format_config("main")
    indexer = testbed.start_indexer(testbed.write_config(chain_config + format_source("ab")))
    indexer.wait_for_watermark(HEAD_BLOCK)

    def apply_and_check(sources, end_block=None):
        previous_version = indexer.api.get_status()["config_version"]
        setting = f"end_block = {end_block}\n" if end_block else ""
        config = chain_config.replace("[chains.main]\n", f"[chains.main]\n{setting}")
        apply_config(testbed, indexer, config + "".join(map(format_source, sources)), "--wait")
        watermark = end_block or HEAD_BLOCK
        status = indexer.wait_for_status(
            lambda status: (
                status["config_version"] != previous_version
                and status["watermark"] == watermark
                and status["watermark_hash"] is not None
            ),
            "the new config's status",
            timeout=30,
        )
        events = indexer.api.list_events(to_block=watermark, timeout=10)
        expected_count = sum(block <= watermark and name in "".join(sources) for block, name in LOGS)
        assert status["event_count"] == len(events) == expected_count
        assert status["watermark_hash"] == events[-1]["block_hash"]
        if end_block is None:
            assert status["saved_event_count"] == expected_count

    apply_and_check(["ab", "bc"])
    apply_and_check(["ab", "bc", "b"])
    apply_and_check(["ab", "bc", "b"], end_block=333)
    apply_and_check(["bc"], end_block=444)
    apply_and_check(["bc"])
