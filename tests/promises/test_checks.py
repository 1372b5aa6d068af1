"""Each check accepts a right answer and rejects a wrong one, on a chain with one reorg.

Branch 0 has blocks 0 to 10. At time 100, branch 1 replaces those above 7. Each block has one event,
whose checksum is its branch and whose address id is its block.
The provider has finalized block 5, and block 10 from `finality_time`.
The events of odd blocks belong to a source that the initial config lacks.
"""

import math

import pytest
from msgspec.structs import replace

from tests.promises.availability import Availability
from tests.promises.checks import Checker, Report
from tests.promises.config_timeline import ConfigTimeline
from tests.promises.consumers import PollConsumer
from tests.promises.history import (
    COMMAND_TIMEOUT_FAILURE,
    ChainAction,
    ConsumerCopy,
    Exchange,
    Fault,
    InitialConfig,
    LogFault,
    Operation,
    ProviderSample,
    SinkSnapshot,
    SinkTable,
    create_aggregate_rows,
    create_group_row,
)
from tests.promises.log_faults import AffectedRows
from tests.promises.phases import count_faults
from tests.promises.promises import Promise
from tests.promises.reported_watermarks import ReportedWatermarks
from tests.promises.truth import Block, BlockTree, Branch, Item, ProviderTimeline, Reorg, Truth


def create_rows(first_block, last_block, branch=0):
    return [(number, 0, 0, branch, number) for number in range(first_block, last_block + 1)]


def create_event(row):
    number = row[0]
    values = {
        "source": "Added" if number % 2 else "Pool",
        "config": "full" if number % 2 else "initial",
        "table": "added_swap" if number % 2 else "pool_swap",
        "address": f"0xa{number}",
        "transaction_hash": f"0xb{number}",
        "block_timestamp": 60 * number,
        "args.amount": str(number),
        "args.id": "0xd",
    }
    return Item(row[:3], {"decoded": row, "raw": row, "postgres": row}, values)


def find_broken_promises(
    exchanges, finality_time=math.inf, operations=(), log_faults=(), copies=(), snapshots=(), **options
):
    def create_branch(index, parent, fork_block, head_block):
        events = list(map(create_event, create_rows(fork_block + 1, head_block, index)))
        return Branch(parent, fork_block, head_block, events)

    branches = {0: create_branch(0, None, -1, 10), 1: create_branch(1, 0, 7, 11)}
    truth = Truth(branches, [Reorg(100, 7, 0, 10, 1, 11)], {"old": Block(0, 10), "new": Block(1, 11)})
    samples = [
        ProviderSample(time, time, 10 if time < 100 else 11, 5 if time < finality_time else 10)
        for time in range(200)
    ]
    tree, report = BlockTree(truth), Report()
    initial_config = InitialConfig("initial", [("Pool", "Swap", ["args.amount"])])
    configs = ConfigTimeline(initial_config, [item for item in exchanges if item.interface == "status"])
    checker = Checker(
        tree,
        ProviderTimeline(truth, tree, samples, 0),
        configs,
        report,
        operations,
        [AffectedRows(fault, truth) for fault in log_faults],
        **options,
    )
    for copy in copies:
        checker.check_copy(copy)
    for snapshot in snapshots:
        checker.check_snapshot(snapshot)
    for exchange in exchanges:
        checker.check_exchange(exchange)
    return report.broken_promises


def create_page(time, rows, to_block, request=(), label=None, interface="events", **response):
    request = {"from_block": 6, "to_block": "watermark"} | dict(request)
    response = {"to_block": to_block, "finalized_block": 5} | response
    return Exchange("pager", interface, 0, request, time, time, 1, 200, response, rows, label)


def create_message(time, message_type, rows=(), **fields):
    response = {"type": message_type} | fields
    return Exchange("stream", "stream", 0, {"from_block": 6}, time, time, 1, 200, response, list(rows))


def create_status(epoch, watermark, block_hash, event_count, config_version="full", **fields):
    status = {"branch_epoch": epoch, "watermark": watermark, "watermark_hash": block_hash}
    status |= {"finalized_block": 5, "last_error": None, "last_error_time": None}
    status |= {"pending_config_version": None, "rollback_count": epoch} | fields
    status |= {"event_count": event_count, "config_version": config_version}
    return Exchange("status", "status", 0, {}, 101, 101, 0, 200, status)


def create_poll(time, rows, removed_rows=()):
    poll = Exchange("log filter", "log filter", 0, {"from_block": 6}, time, time, 1, 200, {}, rows)
    return replace(poll, removed_rows=list(removed_rows))


def create_refusal(status, request=(), **error):
    return Exchange("pager", "events", 0, dict(request), 101, 101, 1, status, {"error": error})


def create_rpc_refusal(code, address, block):
    request = {"address": address, "from_block": block, "to_block": 10}
    return replace(create_refusal(200, request, code=code), interface="rpc")


def create_aggregate(event_count, total):
    rows = create_aggregate_rows(10, event_count, total)
    return create_page(99, rows, 10, {"sum": "args.amount"}, interface="sql aggregate")


def create_groups(total):
    rows = [create_group_row("0xa6", 6, 1, total, 6, 6, 1)]
    return create_page(99, rows, 6, {"sum": "args.amount"}, interface="sql groups")


def create_view_groups(total):
    request = {"table": "pool_totals", "sum": "args.amount"}
    return create_page(99, [create_group_row("0xa6", 6, 1, total, 6, 6)], 6, request, interface="view")


def create_snapshot(pool_rows, added_rows, watermarks=(10, 10), **fields):
    """Each table gets the rows of its own source from its list."""
    tables = {}
    for index, (name, rows) in enumerate([("pool_swap", pool_rows), ("added_swap", added_rows)]):
        table_rows = [row for row in rows if row[0] % 2 == index]
        tables[name] = SinkTable(
            watermarks[index], len(table_rows), [row for row in table_rows if row[0] >= 6]
        )
    return replace(SinkSnapshot(150, 101, "full", min(watermarks), 5, 6, tables), **fields)


OLD, NEW = create_rows(6, 10), create_rows(6, 7) + create_rows(8, 11, branch=1)
OLD_PAGE, OLD_MESSAGE = create_page(99, OLD, 10), create_message(99, "events", OLD, to_block=10)
INITIAL_MESSAGE = create_message(99, "events", OLD[:3:2], to_block=8)
FULL_MESSAGE = create_message(99, "events", OLD[3:], to_block=10)
DESCENDING = {"order": "desc"}
FULL_STATUS = create_status(0, 10, "old", 11)

CASES = {
    "two pages": ([create_page(99, OLD[:2], 10, next_cursor="c"), create_page(99, OLD[2:], 10)], None),
    "descending pages": (
        [
            create_page(101, NEW[:2:-1], 11, DESCENDING, next_cursor="c"),
            create_page(101, NEW[2::-1], 11, DESCENDING),
        ],
        None,
    ),
    "missing last event": ([create_page(99, OLD[:-1], 10)], Promise.COMPLETE),
    "empty answer": ([create_page(99, [], 10)], Promise.COMPLETE),
    "wrong order": ([create_page(99, OLD[::-1], 10)], Promise.COMPLETE),
    "changed event": ([create_page(99, [*OLD[:-1], (10, 0, 0, 9, 10)], 10)], Promise.COMPLETE),
    "event on two pages": (
        [create_page(99, OLD[:2], 10, next_cursor="c"), create_page(99, OLD[1:], 10)],
        Promise.COMPLETE,
    ),
    "event between two pages": (
        [create_page(99, OLD[:2], 10, next_cursor="c"), create_page(99, OLD[3:], 10)],
        Promise.COMPLETE,
    ),
    "shortened range": ([create_page(99, OLD[:-1], 9, {"to_block": 10})], Promise.RANGE),
    "end moves": (
        [create_page(98, OLD[:2], 10, next_cursor="c"), create_page(99, OLD[2:4], 9)],
        Promise.RANGE,
    ),
    "end moves in a reorg": (
        [create_page(99, OLD[:2], 10, next_cursor="c"), create_page(101, NEW[2:], 11)],
        None,
    ),
    "old latest": ([create_page(99, OLD[:-1], 9, {"to_block": "latest"})], Promise.LATEST),
    "abandoned for 4.9 s": ([create_page(104.9, OLD, 10)], None),
    "abandoned for 5.1 s": ([create_page(105.1, OLD, 10)], Promise.FRESH),
    "mixed page": ([create_page(101, OLD[:3] + NEW[3:5], 10)], Promise.ONE_BRANCH),
    "mixed pages": ([OLD_PAGE, create_page(101, NEW[-1:], 11)], Promise.ONE_BRANCH),
    "early finalized_block": ([create_page(99, OLD, 10, finalized_block=6)], Promise.LABELED),
    "early label": ([create_page(99, OLD, 10, label=6)], Promise.LABELED),
    "right ancestor": ([OLD_PAGE, create_refusal(409, code="reorg", reason="reorg", ancestor_block=7)], None),
    "high ancestor": (
        [OLD_PAGE, create_refusal(409, code="reorg", reason="reorg", ancestor_block=8)],
        Promise.ANCESTOR,
    ),
    "rollback without a reason": ([create_refusal(409, code="reorg", ancestor_block=7)], Promise.REFUSALS),
    "server error": ([create_refusal(500)], Promise.REFUSALS),
    "rollback": (
        [
            OLD_MESSAGE,
            create_message(101, "rollback", reason="reorg", ancestor_block=7),
            create_message(101, "events", NEW[2:], to_block=11),
        ],
        None,
    ),
    "removed logs": ([create_poll(99, OLD), create_poll(101, NEW[2:], OLD[:1:-1])], None),
    "removed oldest first": ([create_poll(99, OLD), create_poll(101, NEW[2:], OLD[2:])], Promise.REMOVED),
    "log is not removed": ([create_poll(99, OLD), create_poll(101, NEW[3:], OLD[:2:-1])], Promise.ONE_BRANCH),
    "log between two polls": ([create_poll(98, OLD[:2]), create_poll(99, OLD[3:])], Promise.COMPLETE),
    "log in two polls": ([create_poll(98, OLD[:2]), create_poll(99, OLD[1:])], Promise.COMPLETE),
    "poll confirms abandoned logs": ([create_poll(99, OLD), create_poll(106, [])], Promise.FRESH),
    "late removal": ([create_poll(99, OLD), create_poll(106, [], OLD[-1:])], None),
    "late removal with an abandoned log": (
        [create_poll(99, OLD), create_poll(106, OLD[-1:], OLD[-1:])],
        Promise.FRESH,
    ),
    "poll after a late removal": (
        [create_poll(99, OLD), create_poll(106, [], OLD[-1:]), create_poll(107, [])],
        Promise.FRESH,
    ),
    "proven above rechecked": (
        [create_status(0, 10, "old", 11, proven_block=6, rechecked_block=5)],
        Promise.ASSURED,
    ),
    "rechecked_block falls": (
        [create_status(0, 10, "old", 11, rechecked_block=block) for block in (6, 5)],
        Promise.ASSURED,
    ),
    "rechecked_block falls in a rollback": (
        [create_status(epoch, 10, "old", 11, rechecked_block=6 - epoch) for epoch in (0, 1)],
        None,
    ),
    "no rollback": ([OLD_MESSAGE, create_message(101, "events", NEW[-1:], to_block=11)], Promise.ONE_BRANCH),
    "stale heartbeat": ([OLD_MESSAGE, create_message(106, "heartbeat", to_block=10, stale=True)], None),
    "fresh heartbeat": (
        [OLD_MESSAGE, create_message(106, "heartbeat", to_block=10, stale=False)],
        Promise.FRESH,
    ),
    "watermark falls in a reorg": ([create_status(0, 10, "old", 11), create_status(1, 7, None, 8)], None),
    "watermark falls": ([create_status(0, 10, "old", 11), create_status(0, 7, None, 8)], Promise.MONOTONIC),
    "watermark falls in a failover": (
        [create_status(0, 10, "old", 11), create_status(500, 7, None, 8, rollback_count=0)],
        Promise.MONOTONIC,
    ),
    "failover loses a rollback": (
        [create_status(1, 7, None, 8), create_status(500, 7, None, 8, rollback_count=0)],
        Promise.MONOTONIC,
    ),
    "finalized block falls in a repair": (
        [
            create_status(0, 10, "old", 11),
            create_status(1, 4, None, 5, finalized_block=4, last_error="repair"),
        ],
        None,
    ),
    "finalized block falls with an error that returns": (
        [
            create_status(0, 10, "old", 11, last_error="repair"),
            create_status(0, 10, "old", 11),
            create_status(1, 4, None, 5, finalized_block=4, last_error="repair"),
        ],
        Promise.FINALITY,
    ),
    "finalized block falls": (
        [create_status(0, 10, "old", 11), create_status(1, 4, None, 5, finalized_block=4)],
        Promise.FINALITY,
    ),
    "null count": ([create_status(0, 10, "old", None)], Promise.COUNTS),
    "wrong count": ([create_status(0, 10, "old", 10)], Promise.COUNTS),
    "wrong hash": ([create_status(0, 10, "new", 11)], Promise.COUNTS),
    "unfinalized event in a finalized stream": (
        [replace(OLD_MESSAGE, request={"from_block": 6, "to_block": "finalized"}, first_unfinalized_label=6)],
        Promise.LABELED,
    ),
    "no logs for a block hash": (
        [create_page(99, [], 10, {"block_hash": "0xc"}, interface="rpc")],
        Promise.COMPLETE,
    ),
    "comparison with a hash": ([create_page(99, [], 10, {"args.id.gte": "0"})], None),
    "right sum": ([create_aggregate(5, 40)], None),
    "wrong sum": ([create_aggregate(5, 41)], Promise.COMPLETE),
    "right group": ([create_groups(6)], None),
    "wrong group": ([create_groups(12)], Promise.COMPLETE),
    "right view": ([create_view_groups(6)], None),
    "wrong view": ([create_view_groups(12)], Promise.VIEW),
    "overload": ([create_refusal(503, code="unavailable")], None),
    "overload without Retry-After": (
        [
            replace(
                create_refusal(503), response={"error": {"code": "unavailable"}, "lacks_retry_after": True}
            )
        ],
        Promise.REFUSALS,
    ),
    "rollback without its restore": (
        [create_refusal(409, code="reorg", reason="restore", ancestor_block=7)],
        Promise.REFUSALS,
    ),
    "rollback without its repair": (
        [create_refusal(409, code="reorg", reason="repair", ancestor_block=7)],
        Promise.REFUSALS,
    ),
    "logs are unavailable": ([create_rpc_refusal(-32002, "0xa6", 6)], None),
    "few logs are too many": ([create_rpc_refusal(-32005, "0xa6", 6)], Promise.REFUSALS),
    "unknown address is uncovered": ([create_rpc_refusal(-32602, "0xa99", 6)], None),
    "initial source is uncovered": ([create_rpc_refusal(-32602, "0xa6", 6)], Promise.REFUSALS),
    "added source is uncovered": ([create_rpc_refusal(-32602, "0xa7", 7)], None),
    "added source is uncovered after the switch": (
        [FULL_STATUS, create_rpc_refusal(-32602, "0xa7", 7), FULL_STATUS],
        Promise.REFUSALS,
    ),
    "initial config": ([create_page(99, OLD[::2], 10, config_version="initial")], None),
    "initial config after the switch": (
        [FULL_STATUS, create_page(101, OLD[::2], 10, config_version="initial"), FULL_STATUS],
        Promise.CONFIG,
    ),
    "added source is unknown after the switch": (
        [FULL_STATUS, create_refusal(400, {"source": "Added"}, code="invalid_request"), FULL_STATUS],
        Promise.REFUSALS,
    ),
    "added source is missing": ([create_page(99, OLD[::2], 10, config_version="full")], Promise.COMPLETE),
    "sources change between pages": (
        [
            create_page(99, OLD[:1], 10, next_cursor="c", config_version="initial"),
            create_page(99, OLD[1:], 10, config_version="full"),
        ],
        Promise.COMPLETE,
    ),
    "announced config": (
        [INITIAL_MESSAGE, create_message(99, "config", config_version="full"), FULL_MESSAGE],
        None,
    ),
    "config skips an event": (
        [INITIAL_MESSAGE, create_message(99, "config", config_version="full", to_block=10)],
        Promise.COMPLETE,
    ),
    "unannounced config": ([INITIAL_MESSAGE, FULL_MESSAGE], Promise.COMPLETE),
    "count of the initial config": ([create_status(0, 10, "old", 6, "initial")], None),
    "count without the added source": ([create_status(0, 10, "old", 6)], Promise.COUNTS),
    "added source is unknown": ([create_refusal(400, {"source": "Added"}, code="invalid_request")], None),
    "initial source is unknown": (
        [create_refusal(400, {"source": "Pool"}, code="invalid_request")],
        Promise.REFUSALS,
    ),
    "command hangs": (
        [Exchange("", "csv file", 0, {}, 99, response={"failure": COMMAND_TIMEOUT_FAILURE})],
        Promise.REFUSALS,
    ),
    "command crashes": (
        [Exchange("", "ndjson file", 0, {}, 99, response={"failure": "Traceback"})],
        Promise.REFUSALS,
    ),
}


@pytest.mark.parametrize(("exchanges", "expected_promise"), CASES.values(), ids=CASES)
def test_history_breaks_only_the_expected_promise(exchanges, expected_promise):
    assert find_broken_promises(exchanges) == ({expected_promise} if expected_promise else set())


@pytest.mark.parametrize(("finality_time", "expected_promises"), [(90, set()), (110, {Promise.RANGE})])
def test_finalized_end_moves_late_only_after_a_reorg_below_finality(finality_time, expected_promises):
    first_page = create_page(150, OLD[:2], 10, next_cursor="c", finalized_block=10)
    exchanges = [first_page, create_page(151, NEW[2:], 11)]
    assert find_broken_promises(exchanges, finality_time) == expected_promises


@pytest.mark.parametrize(
    "filters",
    [
        {"address": ["0xA8", "0xa9"]},
        {"args.amount": ["9", "8"]},
        {"args.amount.gte": "8", "args.amount.lte": "9"},
        {"from_time": 480, "to_time": "1970-01-01T00:09:00"},
    ],
)
def test_filter_admits_exactly_blocks_8_and_9(filters):
    assert not find_broken_promises([create_page(99, create_rows(8, 9), 10, filters)])
    for first_block, last_block in [(7, 9), (8, 10), (8, 8), (9, 9)]:
        page = create_page(99, create_rows(first_block, last_block), 10, filters)
        assert find_broken_promises([page]) == {Promise.COMPLETE}


@pytest.mark.parametrize(
    ("time", "missing_block", "expected_promises"),
    [(60, 7, set()), (60, 9, set()), (60, 8, {Promise.COMPLETE}), (71, 7, {Promise.COMPLETE})],
)
def test_log_fault_excuses_only_its_blocks_and_children_until_the_repair(
    time, missing_block, expected_promises
):
    fault = LogFault("add-child", 7, 7, start=50, end=70, false_children=["0x9"])
    page = create_page(time, [row for row in OLD if row[0] != missing_block], 10)
    assert find_broken_promises([page], log_faults=[fault]) == expected_promises


@pytest.mark.parametrize(
    ("rows", "config_version", "expected_promises"),
    [
        (create_rows(0, 10), "full", set()),
        (create_rows(0, 10)[::2], "initial", set()),
        (create_rows(0, 10)[::2], "full", {Promise.COPY}),
        (create_rows(1, 10), "full", {Promise.COPY}),
        (create_rows(0, 7) + create_rows(7, 10), "full", {Promise.COPY}),
        (create_rows(0, 8) + create_rows(9, 10, branch=1), "full", {Promise.COPY}),
    ],
)
def test_copy_must_equal_one_chain_even_during_a_log_fault(rows, config_version, expected_promises):
    copy = ConsumerCopy("poll consumer", "repair", 101, "events", {}, 10, config_version, rows)
    fault = LogFault("omit", 0, 10, start=0, end=200)
    assert find_broken_promises([], log_faults=[fault], copies=[copy]) == expected_promises


@pytest.mark.parametrize(
    ("operation", "expected_promises"),
    [
        (Operation("restore", 90, 102), set()),
        (Operation("restore", 90, 100), {Promise.FINALITY}),
        (Operation("apply", 90, 102), {Promise.FINALITY}),
    ],
)
def test_finalized_block_falls_without_an_error_only_in_a_restore(operation, expected_promises):
    statuses, _ = CASES["finalized block falls"]
    assert find_broken_promises(statuses, operations=[operation]) == expected_promises


@pytest.mark.parametrize("end_time", [102, 100])
def test_a_log_fault_excuses_no_fall_of_the_finalized_block_without_an_error(end_time):
    statuses, _ = CASES["finalized block falls"]
    fault = LogFault("add", 5, 6, start=90, end=end_time)
    assert find_broken_promises(statuses, log_faults=[fault]) == {Promise.FINALITY}


@pytest.mark.parametrize(("error_time", "expected_promises"), [(95, set()), (50, {Promise.FINALITY})])
def test_finalized_block_falls_in_a_repair_only_with_a_new_error(error_time, expected_promises):
    statuses = [
        create_status(0, 10, "old", 11, last_error="repair", last_error_time=50),
        create_status(1, 4, None, 5, finalized_block=4, last_error="repair", last_error_time=error_time),
    ]
    assert find_broken_promises(statuses, operations=[Operation("repair", 90, 102)]) == expected_promises


@pytest.mark.parametrize(
    ("counts", "expected_promises"), [([None, 8, None], set()), ([None, None, None], {Promise.COUNTS})]
)
def test_event_count_does_not_stay_null_after_a_config_change(counts, expected_promises):
    statuses = [create_status(1, 7, None, 4, "initial")]
    for time, count in zip((110, 150, 190), counts, strict=True):
        statuses.append(replace(create_status(1, 7, None, count), sent=time, received=time))
    assert find_broken_promises(statuses) == expected_promises


@pytest.mark.parametrize(
    ("options", "expected_promises"),
    [
        ({"operations": [Operation("repair", 90, 95)]}, set()),
        ({"operations": [Operation("repair", 102, 105)]}, {Promise.REFUSALS}),
        ({"damage_time": 90}, set()),
        ({"damage_time": 102}, {Promise.REFUSALS}),
    ],
)
def test_repair_rollback_needs_an_earlier_cause(options, expected_promises):
    refusals, _ = CASES["rollback without its repair"]
    assert find_broken_promises(refusals, **options) == expected_promises


@pytest.mark.parametrize(
    ("source", "expected_rollbacks"), [("Pool", [("repair", 8)]), ("Other", [("repair", 8), ("repair", 9)])]
)
def test_rollback_is_needless_below_the_change_or_for_an_unchanged_source(source, expected_rollbacks):
    consumer = PollConsumer(None, None, {"source": source})
    consumer.rollbacks = [("reorg", 2), ("repair", 8), ("repair", 9)]
    assert consumer.pop_needless_rollbacks(10, ["Other"]) == expected_rollbacks


def test_fault_counts_once_in_the_phase_of_its_start():
    samples = [ProviderSample(0, 0, 10_000, 9_900)]
    statuses = [
        replace(create_status(0, watermark, None, 0), received=time)
        for time, watermark in [(10, 5_000), (20, 9_800), (30, 9_999)]
    ]
    faults = [Fault("kill api", [0], start, start) for start in (5, 15, 25)]
    faults += [Fault("pause node", [node], 35 + node, 40, schedule_index=1) for node in (0, 1)]
    assert count_faults(faults, statuses, samples) == {
        ("kill api", "backfill"): 2,
        ("kill api", "switch"): 1,
        ("pause node", "live"): 1,
    }


@pytest.mark.parametrize(
    ("block", "expected_promises"), [(5, {Promise.COMPLETE}), (8, set()), (11, {Promise.COMPLETE})]
)
def test_log_fault_excuses_only_an_aggregate_over_its_blocks(block, expected_promises):
    fault = LogFault("add", block, block, start=0, end=200)
    assert find_broken_promises([create_aggregate(5, 41)], log_faults=[fault]) == expected_promises


@pytest.mark.parametrize(("proven_block", "expected_promises"), [(7, set()), (8, {Promise.COUNTS})])
def test_omission_excuses_no_count_once_its_blocks_are_proven(proven_block, expected_promises):
    status = create_status(0, 10, "old", 10, proven_block=proven_block, rechecked_block=10)
    fault = LogFault("omit", 8, 8, start=0, end=200)
    assert find_broken_promises([status], log_faults=[fault]) == expected_promises


OLD_CHAIN, NEW_CHAIN = create_rows(0, 10), create_rows(0, 7) + create_rows(8, 10, branch=1)
SNAPSHOTS = {
    "one branch": (create_snapshot(NEW_CHAIN, NEW_CHAIN), True),
    "one table is loading": (create_snapshot(NEW_CHAIN, NEW_CHAIN[:4], (10, 3)), True),
    "two branches": (create_snapshot(NEW_CHAIN, OLD_CHAIN), False),
    "early row is missing": (create_snapshot(NEW_CHAIN[1:], NEW_CHAIN), False),
    "last row is missing": (create_snapshot(NEW_CHAIN[:-1], NEW_CHAIN), False),
    "row above the watermark": (create_snapshot(NEW_CHAIN, NEW_CHAIN, (10, 8)), False),
    "table is missing": (create_snapshot([], [], tables={"other": SinkTable(10, 0, [])}), False),
    "removed source": (create_snapshot(NEW_CHAIN, NEW_CHAIN, config_version="initial"), False),
    "early finalized_block": (create_snapshot(NEW_CHAIN, NEW_CHAIN, finalized_block=6), False),
    "abandoned after updated_at": (create_snapshot(OLD_CHAIN, OLD_CHAIN, update_time=99), True),
    "abandoned before updated_at": (create_snapshot(OLD_CHAIN, OLD_CHAIN, update_time=120), False),
}


@pytest.mark.parametrize(("snapshot", "is_valid"), SNAPSHOTS.values(), ids=SNAPSHOTS)
def test_sink_snapshot_must_be_one_chain_through_its_watermarks(snapshot, is_valid):
    assert find_broken_promises([], snapshots=[snapshot]) == (set() if is_valid else {Promise.SINK})


@pytest.mark.parametrize(
    ("level", "expected_promises"), [("fetched", set()), ("rechecked", set()), ("proven", {Promise.REQUIRED})]
)
def test_watermark_must_have_the_required_assurance(level, expected_promises):
    status = create_status(0, 10, "old", 11, proven_block=9, rechecked_block=10)
    assert find_broken_promises([status], required_assurance=level) == expected_promises


@pytest.mark.parametrize(
    ("to_block", "later_epoch", "faults", "expected_promises"),
    [
        (10, 0, [], set()),
        (9, 0, [], {Promise.REPORTED}),
        (9, 1, [], set()),
        (9, 0, [Fault("pause metadata", [0], 90, 95)], set()),
        (9, 0, [Fault("kill sink", [], 90, 95)], {Promise.REPORTED}),
    ],
)
def test_query_must_see_the_watermark_of_an_earlier_status(to_block, later_epoch, faults, expected_promises):
    statuses = [
        replace(create_status(epoch, 10, "old", 11), sent=time, received=time)
        for epoch, time in [(0, 97), (later_epoch, 99)]
    ]
    page = create_page(98, create_rows(6, to_block), to_block)
    watermarks = ReportedWatermarks(statuses, faults)
    assert find_broken_promises([page], reported_watermarks=watermarks) == expected_promises


def test_availability_leaves_out_the_backfill_faults_and_outages():
    live_status = replace(create_status(0, 10, "old", 11, state="live"), received=20)
    outage = [ChainAction("http outage", 80, 80), ChainAction("end of outage", 85, 85)]
    availability = Availability([Fault("kill api", [0], 50, 55)], [], outage, [live_status])
    for time in (10, 40, 52, 64, 70, 82, 94):
        availability.add_exchange(create_page(time, OLD, 10))
    availability.add_exchange(create_refusal(503, code="stale_head"))
    availability.add_exchange(create_refusal(409, code="reorg"))
    assert availability.outcome_counts == {"other reads": {"answered": 2, "stale_head": 1}}


@pytest.mark.parametrize(
    ("level", "null_seconds", "expected_promises"),
    [("fetched", 0, {Promise.COUNTS}), ("rechecked", 59, set()), ("rechecked", 61, {Promise.COUNTS})],
)
def test_count_may_be_null_for_a_while_under_a_required_assurance(level, null_seconds, expected_promises):
    status = create_status(0, 7, None, None, rechecked_block=7)
    statuses = [status, replace(status, sent=101 + null_seconds, received=101 + null_seconds)]
    assert find_broken_promises(statuses, required_assurance=level) == expected_promises
