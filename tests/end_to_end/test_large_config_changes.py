"""Every change of a config within the documented limits fits in one log entry."""

import pytest

from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_refetched_rows import build_ping, format_source
from tests.harness.copies import PollingCopy
from tests.harness.scripted_chain import build_address


def format_children(names):
    events = [f"Event{index}(uint8 value)" for index in range(20)]
    rule = '{ source = "Factory", event = "Created", parameter = "child" }'
    tables = (f"[sources.{name}]\nevents = {events}\nfactories = [{rule}]\n" for name in names)
    return format_source("Factory", [build_address(1)], ["Created(address child)"]) + "".join(tables)


@pytest.mark.parametrize("change", ["rename", "reorder"])
def test_large_change_is_activated(testbed, change):
    chain = testbed.start_scripted_chain(head_block=30, finality_depth=10)
    chain.add_log(5, build_ping(build_address(0)))
    if change == "rename":
        old, new = (format_source(name, list(map(build_address, range(14_000)))) for name in ("Old", "New"))
    else:
        names = [f"Child{index}" for index in range(60)]
        old, new = (
            format_source("New", [build_address(0)]) + format_children(x) for x in (names, names[::-1])
        )
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + old))
    indexer.wait_for_head()
    copy = PollingCopy(indexer.api)

    apply_config(testbed, indexer, chain.format_config("main") + new, "--wait")

    copy.assert_exact()
    assert [row["source"] for row in copy.rows] == ["New"]
