"""Lost children that the provider returns unchanged are replaced without a confirmation period."""

import pytest

from chainfill.storage.damage_monitor import LOSS_CONFIRMATION_SECONDS
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_storage_faults import FACTORY, FACTORY_SOURCES
from tests.harness.scripted_chain import build_address, build_log

OTHER_CHILD_SOURCE = """
[sources.OtherChild]
events = ["Other(bytes value)"]
factories = [{ source = "Factory", event = "Created", parameter = "owner" }]
"""


def lose_objects_of_a_removed_source(testbed):
    chain = testbed.start_scripted_chain(head_block=200, finality_depth=10)
    for index in range(10_000):
        addresses = [build_address(index), build_address(f"owner {index}")]
        chain.add_log(101, build_log(FACTORY, "Created(address,address)", addresses))
    config = chain.format_config("main") + FACTORY_SOURCES.replace("child)", "child, address indexed owner)")
    indexer = testbed.start_indexer(testbed.write_config(config + OTHER_CHILD_SOURCE))
    indexer.wait_for_watermark(200)
    apply_config(testbed, indexer, config, "--wait")
    indexer.stop()
    for path in (indexer.data_directory / "objects").rglob("*"):
        if path.suffix in (".children", ".parquet"):
            path.unlink()
    return chain, indexer


@pytest.mark.parametrize("head_block", [201, 20_000], ids=["leader", "workers"])
def test_lost_children_of_a_record_with_a_removed_source_do_not_stall_the_head(testbed, head_block):
    chain, indexer = lose_objects_of_a_removed_source(testbed)
    chain.add_log(201, build_log(build_address(7), "Note(bytes)", types=["bytes"], values=[b"note"]))
    chain.head_block = head_block

    status = indexer.start(wait=False).wait_for_status(
        lambda status: (
            status["watermark"] == head_block or "known to be lost" in (status["stall_reason"] or "")
        ),
        "the head or a stall",
        LOSS_CONFIRMATION_SECONDS - 10,
    )

    assert status["watermark"] == head_block
    assert len(indexer.api.list_events(from_block=201, to_block=201, timeout=10)) == 1
