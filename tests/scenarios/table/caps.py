"""Responses that are cut at a hidden count, and counts that only look like one."""

import itertools
from dataclasses import replace

from tests.scenarios.chain import OWN, Chain, Scattered
from tests.scenarios.faults import (
    CAP_ORDERS,
    NO_RECEIPTS,
    Backend,
    Cycle,
    EditLogs,
    Error,
    Fault,
    Reply,
    ReplyError,
    Route,
    Since,
    Stage,
    cap_range,
    cap_silently,
)
from tests.scenarios.scenario import EXACT, RECHECKED, STALLED, WITHOUT_ROOT, Scenario

BURST_CHAIN = Chain(
    4_000, own=[*range(20, 4_000, 20), *[*range(2_300, 2_340)] * 30, *[3_100] * 240], other=()
)
DENSE_CHAIN = Chain(2_000, own=Scattered(0.5), other=())
CONSTANT_CHAIN = Chain(70, own=[*range(1, 71)] * 50, second=range(3, 71, 5), other=())


def cap_by_address(count):
    """The rare contract's logs are dropped first."""

    def cut_logs(logs, _):
        return sorted(sorted(logs, key=lambda log: log.address != OWN)[:count], key=lambda log: log.row)

    return EditLogs(cut_logs, Route.RANGE)


def cap_with_estimated_hint(count):
    """The suggested range assumes a constant density."""

    def check_count(logs, call):
        if len(logs) > count:
            last_block = call.block + max(0, len(call.blocks) * count // len(logs) - 1)
            hint = f"Try with this block range [{call.block:#x}, {last_block:#x}]."
            raise ReplyError(Error(f"query returned more than {count} results. {hint}", -32_005))
        return logs

    return EditLogs(check_count, Route.RANGE)


class LateCaps(Fault):
    """The caps follow each other. The first begins at a random one of the responses that exceed it.

    Each but the last cuts `cut_count` responses. A count of None stands for no cap.
    """

    def __init__(self, counts, order, cut_count=3):
        self._counts, self._order, self._cut_count = list(counts), order, cut_count
        self._numbers, self._first_number = itertools.count(), None

    def edit_logs(self, logs, call):
        count = self._counts[0]
        if call.route != Route.RANGE or count is None or len(logs) <= count:
            return logs
        self._first_number = self._first_number or call.random.randint(40, 70)
        if (number := next(self._numbers) - self._first_number) < 0:
            return logs
        if (number + 1) % self._cut_count == 0 and len(self._counts) > 1:
            del self._counts[0]
        return CAP_ORDERS[self._order](logs, count)


class CutTwice(Fault):
    """A rarely used backend cuts the 30th response above `count`, and then one query for known blocks."""

    def __init__(self, count):
        self._count, self._served_ranges, self._is_done = count, [], False

    def edit_logs(self, logs, call):
        if call.route != Route.RANGE or len(logs) <= self._count or self._is_done:
            return logs
        self._is_done = any(
            call.blocks[0] in blocks and call.blocks[-1] in blocks for blocks in self._served_ranges[30:]
        )
        self._served_ranges.append(call.blocks)
        is_cut = self._is_done or len(self._served_ranges) == 30
        return CAP_ORDERS["inner"](logs, self._count) if is_cut else logs


def build_late_cap_row(name, counts, order, *faults, cut_count=3, **options):
    """Without a recheck, only the backfill can notice a loss in time."""
    return Scenario(
        f"late_{order}_{name}",
        EXACT,
        [LateCaps(counts, order, cut_count), cap_range(50), *faults],
        Chain(6_000, own=Scattered(0.7), other=Scattered(5)),
        chain_options={"recheck": False},
        is_recheck_possible=False,
        **options,
    )


def build_round_chain(round_block):
    return Chain(440, own=[*range(20, 441, 20), *[round_block] * 50], other=())


ROWS = [
    *(Scenario(f"{order}_of_199", EXACT, [cap_silently(199, order)], BURST_CHAIN) for order in CAP_ORDERS),
    Scenario(
        "partition_of_500_on_half_of_the_backends",
        EXACT,
        [Backend(0.5, cap_silently(500, "partition"))],
        BURST_CHAIN,
    ),
    Scenario(
        "partition_of_77_begins_beside_empty_responses",
        EXACT,
        [Since(Stage.RESTART, cap_silently(77, "partition"), Backend(0.4, Reply([], Route.RANGE)))],
        Chain(50_000, own=Scattered(1, 47_000), other=()),
        restart_block=48_000,
        chain_options={"recheck": False},
        is_recheck_possible=False,
        max_call_count=30_000,
    ),
    Scenario(
        "inner_of_200_on_a_backend_beside_estimated_hints",
        EXACT,
        [Backend(0.1, cap_silently(200, "inner", Route.RANGE)), cap_with_estimated_hint(200)],
        Chain(
            own=[n for n in range(1, 6_000) for _ in range(4 if n % 600 < 150 else n % 3 == 0)],
            other=Scattered(9),
        ),
        endpoint_options={"max_requests_per_second": 100},
    ),
    Scenario("inner_of_500_on_a_dense_chain", EXACT, [cap_silently(500, "inner")], DENSE_CHAIN),
    build_late_cap_row("stays", [59], "partition"),
    build_late_cap_row("falls_after_one_response", [66, 50], "inner", cut_count=1),
    build_late_cap_row("falls_in_steps", [67, 61, 53, 44], "inner", cut_count=2),
    build_late_cap_row("falls_in_steps", [67, 61, 53, 44], "suffix", cut_count=2),
    build_late_cap_row("rises", [47, 66], "partition"),
    replace(
        build_late_cap_row("ends", [47, None], "partition", cut_count=24),
        expected=RECHECKED,
        timeout_seconds=60,
    ),
    build_late_cap_row(
        "under_a_rate_limit", [59], "partition", endpoint_options={"max_requests_per_second": 25}
    ),
    replace(
        build_late_cap_row("cuts_one_response_and_a_later_repetition", [], "inner"),
        faults=[CutTwice(47), cap_range(50)],
        variants=WITHOUT_ROOT,
        timeout_seconds=90,
    ),
    Scenario(
        "late_inner_cuts_one_response",
        RECHECKED,
        [LateCaps([47, None], "inner", cut_count=1), cap_range(50)],
        Chain(6_000, own=Scattered(0.7), other=Scattered(5)),
    ),
    Scenario(
        "partition_of_77_begins_after_larger_responses",
        EXACT,
        [Since(Stage.RESTART, cap_silently(77, "partition"))],
        DENSE_CHAIN,
        restart_block=1_000,
    ),
    Scenario(
        "partition_of_77_on_a_sparse_chain",
        EXACT,
        [cap_silently(77, "partition")],
        replace(BURST_CHAIN, own=[*range(20, 4_000, 20), *[*range(2_300, 2_340)] * 20]),
        max_call_count=10_000,
    ),
    Scenario(
        "two_backends_differ_by_a_block",
        EXACT,
        [cap_by_address(1_050), Cycle([0, 1], cap_by_address(1_000))],
        CONSTANT_CHAIN,
    ),
    Scenario(
        "two_backends_differ_by_a_block_and_the_lower_answers_first",
        EXACT,
        [cap_by_address(1_050), Cycle([1, 0], cap_by_address(1_000))],
        CONSTANT_CHAIN,
        chain_options={"recheck": False},
        is_recheck_possible=False,
    ),
    Scenario(
        "three_backends_differ_by_a_block",
        RECHECKED,
        [cap_by_address(1_000), Cycle([0, 1, 1], cap_by_address(950)), Cycle([0, 0, 1], cap_by_address(900))],
        CONSTANT_CHAIN,
    ),
    Scenario(
        "round_counts_without_receipts",
        EXACT,
        [NO_RECEIPTS],
        replace(BURST_CHAIN, own=[*range(20, 4_000, 20), *[*range(2_301, 2_307)] * 50]),
    ),
    Scenario(
        "round_count_without_receipts_near_a_log", EXACT, [NO_RECEIPTS, cap_range(10)], build_round_chain(115)
    ),
    Scenario(
        "round_count_without_receipts_far_from_any_log",
        STALLED,
        [NO_RECEIPTS, cap_range(10)],
        build_round_chain(110),
    ),
    Scenario(
        "random_prefix",
        EXACT,
        [
            Backend(0.3, EditLogs(lambda logs, call: logs[: call.random.randint(0, len(logs))], Route.RANGE)),
            cap_range(500),
        ],
    ),
    Scenario(
        "logs_from_beyond_the_cut",
        EXACT,
        [EditLogs(lambda logs, _: logs[:333] + logs[-2:] if len(logs) > 400 else logs)],
        DENSE_CHAIN,
    ),
    Scenario(
        "suffix_with_the_logs_of_the_first_block",
        EXACT,
        [
            EditLogs(
                lambda logs, call: [log for log in logs[:-100] if log.block == call.block] + logs[-100:],
                Route.RANGE,
            ),
            cap_range(4),
        ],
        Chain(150, own=[*range(2, 150, 2)] * 60, other=()),
    ),
    Scenario(
        "new_cap_is_below_the_logs_of_one_block",
        EXACT,
        [Since(Stage.RESTART, cap_silently(37))],
        Chain(2_000, own=[*range(1, 1_000), *[1_500] * 60, 1_600], other=()),
        restart_block=1_000,
    ),
]
