"""Each check accepts a right answer and rejects a wrong one, on a chain with one reorg.

Branch 0 has blocks 0 to 10. At time 100, branch 1 replaces those above 7. Each block has one event,
whose checksum is its branch. The provider has finalized block 5, and block 10 from `finality_time`.
"""

import math

import pytest

from tests.promises.checks import Checker, Report
from tests.promises.history import Exchange, ProviderSample
from tests.promises.promises import Promise
from tests.promises.truth import Block, BlockTree, Branch, ProviderTimeline, Reorg, Truth


def create_rows(first_block, last_block, branch=0):
    return [(number, 0, 0, branch) for number in range(first_block, last_block + 1)]


def find_broken_promises(exchanges, finality_time=math.inf):
    def create_branch(index, parent, fork_block, head_block):
        rows = [
            (row, ("Pool", "Swap", "0xa", "0xb")) for row in create_rows(fork_block + 1, head_block, index)
        ]
        return Branch(parent, fork_block, head_block, {"events": rows})

    branches = {0: create_branch(0, None, -1, 10), 1: create_branch(1, 0, 7, 11)}
    truth = Truth(branches, [Reorg(100, 7, 0, 10, 1, 11)], {"old": Block(0, 10), "new": Block(1, 11)})
    samples = [
        ProviderSample(time, time, 10 if time < 100 else 11, 5 if time < finality_time else 10)
        for time in range(200)
    ]
    tree, report = BlockTree(truth), Report()
    checker = Checker(tree, ProviderTimeline(truth, tree, samples, 0), report)
    for exchange in exchanges:
        checker.check_exchange(exchange)
    return report.broken_promises


def create_page(time, rows, to_block, request=(), label=None, **response):
    request = {"from_block": 6, "to_block": "watermark"} | dict(request)
    response = {"to_block": to_block, "finalized_block": 5} | response
    return Exchange("pager", "events", 0, request, time, time, 1, 200, response, rows, label)


def create_message(time, message_type, rows=(), **fields):
    response = {"type": message_type} | fields
    return Exchange("stream", "stream", 0, {"from_block": 6}, time, time, 1, 200, response, list(rows))


def create_status(epoch, watermark, block_hash, event_count):
    status = {"branch_epoch": epoch, "watermark": watermark, "watermark_hash": block_hash}
    return Exchange("status", "status", 0, {}, 101, 101, 0, 200, status | {"event_count": event_count})


def create_refusal(status, **error):
    return Exchange("pager", "events", 0, {}, 101, 101, 1, status, {"error": error})


OLD, NEW = create_rows(6, 10), create_rows(6, 7) + create_rows(8, 11, branch=1)
OLD_PAGE, OLD_MESSAGE = create_page(99, OLD, 10), create_message(99, "events", OLD, to_block=10)
DESCENDING = {"order": "desc"}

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
    "changed event": ([create_page(99, [*OLD[:-1], (10, 0, 0, 9)], 10)], Promise.COMPLETE),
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
    "right ancestor": ([OLD_PAGE, create_refusal(409, code="reorg", ancestor_block=7)], None),
    "high ancestor": ([OLD_PAGE, create_refusal(409, code="reorg", ancestor_block=8)], Promise.ANCESTOR),
    "server error": ([create_refusal(500)], Promise.REFUSALS),
    "rollback": (
        [
            OLD_MESSAGE,
            create_message(101, "rollback", ancestor_block=7),
            create_message(101, "events", NEW[2:], to_block=11),
        ],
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
    "wrong count": ([create_status(0, 10, "old", 10)], Promise.COUNTS),
    "wrong hash": ([create_status(0, 10, "new", 11)], Promise.COUNTS),
}


@pytest.mark.parametrize(("exchanges", "expected_promise"), CASES.values(), ids=CASES)
def test_history_breaks_only_the_expected_promise(exchanges, expected_promise):
    assert find_broken_promises(exchanges) == ({expected_promise} if expected_promise else set())


@pytest.mark.parametrize(("finality_time", "expected_promises"), [(90, set()), (110, {Promise.RANGE})])
def test_finalized_end_moves_late_only_after_a_reorg_below_finality(finality_time, expected_promises):
    first_page = create_page(150, OLD[:2], 10, next_cursor="c", finalized_block=10)
    exchanges = [first_page, create_page(151, NEW[2:], 11)]
    assert find_broken_promises(exchanges, finality_time) == expected_promises
