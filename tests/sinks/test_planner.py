import pytest

from chainfill.sinks.planner import plan_correction, plan_loads
from chainfill.table_feed import ChainUpdate, ChangedBlocks, TableUpdate


def build_update(changes, to_block=1000, finalized_block=900):
    tables = [
        TableUpdate(name, "S", name, [], [ChangedBlocks(*item) for item in items])
        for name, items in changes.items()
    ]
    return ChainUpdate(tables, "cursor", to_block, finalized_block, 0, "version")


def summarize_loads(loads):
    return [
        ("".join(table.name for table in load.tables), load.first_block, load.last_block) for load in loads
    ]


@pytest.mark.parametrize(
    ("changes", "expected_watermark", "expected_replacements"),
    [
        ([], 990, []),
        ([(995, None)], 990, []),
        ([(980, None)], 979, []),
        ([(0, None)], -1, []),
        ([(10, 20), (980, None)], 979, [("a", 10, 20)]),
        ([(850, 950)], 849, []),
    ],
)
def test_correction(changes, expected_watermark, expected_replacements):
    watermarks, replacements = plan_correction(build_update({"a": changes, "b": []}), {"a": 990, "b": 990})
    assert watermarks == {"a": expected_watermark, "b": 990}
    assert summarize_loads(replacements) == expected_replacements


@pytest.mark.parametrize(
    ("watermarks", "expected"),
    [
        ({"a": -1, "b": -1}, [("a", 0, 49_900), ("b", 0, 49_900)]),
        ({"a": 49_900, "b": 5}, [("b", 6, 49_900)]),
        ({"a": 49_000, "b": 49_000}, [("ab", 49_001, 50_000)]),
        ({"a": 50_000, "b": 50_005}, []),
        ({"a": 49_990, "b": 500, "c": -1}, [("a", 49_991, 50_000), ("c", 0, 49_900), ("b", 501, 49_900)]),
    ],
)
def test_loads(watermarks, expected):
    assert (
        summarize_loads(plan_loads(build_update(dict.fromkeys(watermarks, ()), 50_000, 49_900), watermarks))
        == expected
    )


def test_tables_of_a_finalized_copy_follow_the_head_during_a_long_load():
    watermarks = {"a": 49_990, "b": -1}
    update = build_update(dict.fromkeys(watermarks, ()), 50_000, 50_000)
    assert summarize_loads(plan_loads(update, watermarks)) == [("a", 49_991, 50_000), ("b", 0, 50_000)]


def test_table_that_has_reached_the_head_keeps_following_once_finality_overtakes_it():
    watermarks = {"a": 49_998, "b": -1}
    update = build_update(dict.fromkeys(watermarks, ()), 50_000, 49_999)
    loads = plan_loads(update, watermarks, has_reached_head=True)
    assert summarize_loads(loads) == [("a", 49_999, 50_000), ("b", 0, 49_999)]


def test_table_is_loaded_through_its_own_last_block_and_a_calls_table_alone():
    update = build_update(dict.fromkeys("abcdef", ()))
    update.tables[2].last_block, update.tables[3].last_block = 995, 990
    update.tables[4].is_call = update.tables[5].is_call = True

    loads = plan_loads(update, dict.fromkeys("abcdef", 990))

    assert summarize_loads(loads) == [("c", 991, 995), ("ab", 991, 1000), ("e", 991, 1000), ("f", 991, 1000)]


def test_range_is_replaced_only_below_the_last_block_and_in_a_calls_table_alone():
    update = build_update({name: [(10, 20)] for name in "abcd"})
    update.tables[2].is_call, update.tables[3].last_block = True, 19

    watermarks, replacements = plan_correction(update, dict.fromkeys("abcd", 990))

    assert watermarks == {"a": 990, "b": 990, "c": 990, "d": 9}
    assert summarize_loads(replacements) == [("ab", 10, 20), ("c", 10, 20)]
