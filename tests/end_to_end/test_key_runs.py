"""A node builds the key-ordered copies by itself, and they follow the head."""

from chainfill.storage.key_runs.layout import RUN_SUFFIX
from chainfill.testbed.waiting import wait_until


def test_lookups_match_the_chain_once_its_key_runs_exist(testbed):
    simulator = testbed.start_simulator("small", {"chain.event_count": 300_000})
    chain, indexer = simulator.chain, testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()
    wait_until(
        lambda: list(indexer.data_directory.glob(f"cache/index/keys/*/*/*{RUN_SUFFIX}")), "a key run", 240
    )
    chain.run_action("reorg", depth=3)
    last_block = indexer.wait_for_paused_head(chain)["watermark"]
    first_block = last_block - 400
    events = chain.list_events(from_block=first_block, to_block=last_block)

    for sample in [event for event in events if "to" in event["args"]][::100]:
        for name, get_value in (
            ("address", lambda item: item["address"]),
            ("args.to", lambda item: item["args"].get("to")),
        ):
            parameters = {name: get_value(sample), "from_block": first_block, "to_block": last_block}
            page = indexer.api.get("events", order="desc", limit=50, timeout=60, **parameters)
            actual = [
                {key: value for key, value in item.items() if key != "finalized"} for item in page["events"]
            ]
            assert actual == [event for event in events if get_value(event) == get_value(sample)][:-51:-1]
            assert actual
