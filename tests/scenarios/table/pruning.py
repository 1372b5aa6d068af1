"""Endpoints that lack old logs on every route, mostly without an error."""

from dataclasses import replace

from tests.scenarios.chain import CHILD, OWN, Chain, Scattered
from tests.scenarios.faults import (
    ADDRESS_REQUIRED,
    ERIGON_PRUNED,
    FULL_BLOOMS,
    GETH_PRUNED,
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    ZERO_BLOOMS,
    Backend,
    Cycle,
    Error,
    Omit,
    Redirect,
    Route,
    When,
    cap_range,
    cap_results,
    lose_logs,
    prune_silently,
    refuse_below,
)
from tests.scenarios.scenario import (
    DETECTED,
    EXACT,
    RECHECKED,
    STALLED,
    UNDECIDABLE,
    WITH_ROOT,
    Endpoint,
    Scenario,
)
from tests.scenarios.table.common import (
    BOUNDARY,
    SHORT_CHAIN,
    SKIPPING_CHAIN,
    UNLINKED_PARENTS,
    lack_headers_below,
    set_parent_hash,
)

SPARSE_CHAIN = Chain(30_000, own=Scattered(300), other=(), has_state_roots=False)
FRESH_CHAIN = Chain(own=Scattered(10), other=Scattered(20), has_state_roots=False, has_fresh_senders=True)
SHARED_BLOCKS = range(150, 6_000, 300)
PRUNED, OWN_PRUNED = prune_silently(BOUNDARY), prune_silently(BOUNDARY, OWN)
NO_OLD_HEADERS = lack_headers_below(BOUNDARY)


def build_busy_chain(log_count):
    return Chain(160, own=range(1, 161), other=[*range(1, 161)] * log_count)


ROWS = [
    Scenario("all_logs", STALLED, [PRUNED]),
    Scenario("all_logs_with_a_range_cap", STALLED, [PRUNED, cap_range(500)]),
    Scenario(
        "all_logs_of_a_sparse_chain",
        STALLED,
        [prune_silently(12_000)],
        Chain(30_000, own=Scattered(1_500), other=()),
    ),
    Scenario(
        "whole_responses",
        STALLED,
        [PRUNED, refuse_below(BOUNDARY, [], Route.RANGE)],
        Chain(own=Scattered(300), other=()),
    ),
    Scenario("one_contract_with_a_range_cap", STALLED, [OWN_PRUNED, cap_range(500)]),
    Scenario(
        "most_contracts_of_a_busy_chain",
        STALLED,
        [lose_logs(lambda log, _: log.block < BOUNDARY and not log.address.startswith("0x01"))],
        Chain(own=range(500, 6_000, 1_000), other=Scattered(0.5)),
    ),
    Scenario(
        "one_block_above_the_start_block",
        STALLED,
        [prune_silently(1_201)],
        replace(SPARSE_CHAIN, own=range(300, 30_000, 300)),
        start_block=1_190,
    ),
    *(
        Scenario(f"headers_too_{name}", STALLED, [PRUNED, lack_headers_below(BOUNDARY, reply)])
        for name, reply in (("null", None), ("error", GETH_PRUNED))
    ),
    Scenario("receipts_are_emptied", STALLED, [Omit(lambda log, _: log.block < BOUNDARY, Route.DATA)]),
    Scenario(
        "receipts_are_emptied_and_blooms_are_full",
        DETECTED,
        [Omit(lambda log, _: log.block < BOUNDARY, Route.DATA), FULL_BLOOMS],
        exact_variants=WITH_ROOT,
        expected_without_root=UNDECIDABLE,
        journal="undecidable-omissions.md",
        is_every_query_wrong=True,
    ),
    Scenario("receipts_are_null", STALLED, [PRUNED, refuse_below(BOUNDARY, None, Route.RECEIPTS)]),
    Scenario("without_receipt_methods", STALLED, [PRUNED, NO_RECEIPTS]),
    Scenario("without_block_receipts", STALLED, [PRUNED, NO_BLOCK_RECEIPTS]),
    Scenario("without_blooms", STALLED, [PRUNED, ZERO_BLOOMS]),
    Scenario("one_contract_without_receipt_methods", STALLED, [OWN_PRUNED, NO_RECEIPTS]),
    Scenario(
        "both_endpoints", STALLED, [PRUNED], other_endpoints=[Endpoint(refuse_below(BOUNDARY, ERIGON_PRUNED))]
    ),
    Scenario(
        "above_history_start_block",
        STALLED,
        [refuse_below(BOUNDARY, ERIGON_PRUNED)],
        endpoint_options={"history_start_block": 0},
    ),
    Scenario(
        "below_history_start_block", STALLED, [PRUNED], endpoint_options={"history_start_block": BOUNDARY}
    ),
    Scenario(
        "all_but_the_last_150_blocks",
        STALLED,
        [When(lambda call: not call.is_by_hash, refuse_below(5_850, GETH_PRUNED))],
    ),
    Scenario(
        "with_skipped_numbers_and_unlinked_parents",
        STALLED,
        [PRUNED, NO_OLD_HEADERS, UNLINKED_PARENTS],
        SKIPPING_CHAIN,
    ),
    Scenario("first_parent_hash_is_null", STALLED, [PRUNED, NO_OLD_HEADERS, set_parent_hash(BOUNDARY, None)]),
    Scenario(
        "all_but_block_1",
        STALLED,
        [lose_logs(lambda log, _: 1 < log.block < BOUNDARY), NO_OLD_HEADERS],
        Chain(own=Scattered(7), other=[1]),
    ),
    Scenario("hole", STALLED, [lose_logs(lambda log, _: BOUNDARY < log.block < 2_800)]),
    Scenario(
        "hole_after_many_bursts",
        STALLED,
        [lose_logs(lambda log, _: 33_500 < log.block < 34_700), cap_range(1_000)],
        Chain(40_000, own=[n for n in range(0, 40_000, 12) if n % 4_000 < 2_800], other=range(1, 40_000, 2)),
    ),
    Scenario(
        "hole_of_one_contract_after_many_bursts",
        STALLED,
        [lose_logs(lambda log, _: log.address == OWN and 3_300 < log.block < 3_450), cap_range(100)],
        Chain(4_000, own=[n for n in range(0, 4_000, 6) if n % 500 < 400], other=range(1, 4_000, 2)),
    ),
    *(
        Scenario(
            f"hole_of_one_contract_after_many_bursts_under_a_rate_limit_{name}",
            STALLED,
            [
                lose_logs(lambda log, _: log.address == OWN and 3_300 < log.block < 3_450),
                cap_range(100),
                *faults,
            ],
            Chain(4_000, own=[n for n in range(0, 4_000, 6) if n % 500 < 400], other=range(1, 4_000, 2)),
            endpoint_options={"max_requests_per_second": 200},
        )
        for name, faults in (("with_blooms", []), ("with_some_zero_blooms", [Backend(0.3, ZERO_BLOOMS)]))
    ),
    Scenario(
        "hole_after_many_bursts_with_saturated_blooms_under_a_rate_limit",
        STALLED,
        [lose_logs(lambda log, _: 3_300 < log.block < 3_450), cap_range(100), FULL_BLOOMS],
        Chain(4_000, own=[n for n in range(0, 4_000, 6) if n % 500 < 400], other=range(1, 4_000, 2)),
        endpoint_options={"max_requests_per_second": 25},
    ),
    Scenario("sparse_chain_without_state_roots", STALLED, [prune_silently(10_000)], SPARSE_CHAIN),
    Scenario(
        "sparse_chain_with_a_range_cap", STALLED, [prune_silently(10_000), cap_range(500)], SPARSE_CHAIN
    ),
    Scenario(
        "contract_that_shares_no_block",
        STALLED,
        [prune_silently(5_800, OWN)],
        Chain(own=range(2, 6_000, 3), other=range(1, 6_000, 3)),
    ),
    *(
        Scenario(
            f"contract_in_1_of_{own}_blocks_beside_1_of_{other}",
            STALLED,
            [OWN_PRUNED],
            Chain(own=Scattered(own), other=Scattered(other)),
        )
        for own, other in ((20, 20), (60, 3), (40, 200))
    ),
    Scenario(
        "hole_in_a_history_that_is_sparser_than_the_head",
        STALLED,
        [lose_logs(lambda log, _: BOUNDARY < log.block < 3_400)],
        Chain(own=[*range(25, 5_900, 25), *range(5_900, 6_000)], other=()),
    ),
    Scenario(
        "first_three_logs",
        STALLED,
        [lose_logs(lambda log, _: log.row < 3)],
        Chain(own=Scattered(40), other=(), has_state_roots=False),
    ),
    Scenario(
        "first_of_two_logs",
        STALLED,
        [prune_silently(4_000), cap_range(500)],
        Chain(own=[3_404, 5_006], other=(), has_state_roots=False),
    ),
    Scenario(
        "contract_whose_transactions_have_other_logs",
        STALLED,
        [Omit(lambda log, _: log.address == OWN and log.block < BOUNDARY, Route.DATA)],
        Chain(
            own=SHARED_BLOCKS,
            other=[*SHARED_BLOCKS, *range(7, 6_000, 20)],
            has_shared_transactions=True,
            has_state_roots=False,
        ),
    ),
    Scenario(
        "contract_in_the_oldest_blocks",
        STALLED,
        [prune_silently(300, OWN)],
        Chain(3_000, own=range(4, 3_000, 4), other=range(3, 3_000, 3)),
    ),
    Scenario(
        "hole_of_one_contract",
        STALLED,
        [lose_logs(lambda log, _: log.address == OWN and BOUNDARY < log.block < 3_000)],
        Chain(own=Scattered(5)),
    ),
    Scenario(
        "below_a_first_transaction", STALLED, [PRUNED], replace(FRESH_CHAIN, own=Scattered(120), other=())
    ),
    Scenario(
        "contract_below_a_first_transaction",
        STALLED,
        [prune_silently(4_000, OWN), cap_range(100)],
        FRESH_CHAIN,
    ),
    Scenario(
        "whole_contract_on_a_chain_that_has_become_quiet",
        STALLED,
        [prune_silently(6_001, OWN)],
        replace(FRESH_CHAIN, own=range(200, 4_000, 5), other=Scattered(20, 1, 5_000)),
    ),
    Scenario(
        "rare_event_with_a_frequent_other_contract",
        STALLED,
        [lose_logs(lambda log, _: log.block < 4_000 and not log.block % 5)],
        replace(FRESH_CHAIN, own=[1_400], other=[*range(200, 4_000, 5), *range(1, 6_000, 20)]),
    ),
    *(
        Scenario(
            f"contract_among_{count}_logs_a_block",
            expected,
            [prune_silently(90, OWN), refuse_below(90, None, Route.RECEIPTS), *faults],
            build_busy_chain(count),
        )
        for count, faults, expected in (
            (17, [], STALLED),
            (100, [], STALLED),
            (101, [cap_results(300)], STALLED),
        )
    ),
    *(
        Scenario(
            f"contract_with_a_required_address_{name}",
            STALLED,
            [prune_silently(500, OWN), refuse_below(500, None, Route.RECEIPTS), ADDRESS_REQUIRED, *faults],
            Chain(900, own=range(2, 901, 2), second=range(1, 901), other=()),
            address_count=8,
        )
        for name, faults in (("with_headers", []), ("without_headers", [lack_headers_below(500)]))
    ),
    Scenario(
        "first_block_of_each_range_is_served",
        STALLED,
        [Omit(lambda log, call: call.block < log.block < BOUNDARY), NO_OLD_HEADERS, cap_range(500)],
        Chain(own=[*range(1, 800), 1_800, *range(BOUNDARY, 6_000, 10)], other=()),
        start_block=1_200,
    ),
    *(
        Scenario(
            f"contract_beside_a_kept_one_in_1_of_{step}_blocks",
            STALLED,
            [OWN_PRUNED, NO_OLD_HEADERS],
            Chain(own=range(2, 6_000, 2), second=range(777, 6_000, step), other=()),
            start_block=1_200,
        )
        for step in (1, 1_000)
    ),
    Scenario(
        "contract_well_below_the_first_header",
        STALLED,
        [prune_silently(1_800, OWN), NO_OLD_HEADERS],
        Chain(own=range(2, 6_000, 2), second=range(777, 6_000), other=()),
        start_block=1_200,
    ),
    Scenario(
        "contract_with_narrow_ranges_and_no_headers",
        STALLED,
        [prune_silently(600, OWN), lack_headers_below(600), cap_range(10)],
        Chain(800, own=range(1, 801), other=range(1, 801)),
        start_block=300,
    ),
    Scenario(
        "half_of_the_backends_refuse",
        EXACT,
        [Backend(0.5, refuse_below(5_000, GETH_PRUNED, Route.RANGE)), cap_range(500)],
        Chain(own=[8, *range(5_800, 6_000, 10)], other=()),
    ),
    Scenario("half_of_the_backends_are_silent", EXACT, [Backend(0.5, PRUNED), cap_range(500)]),
    Scenario(
        "silent_backend_beside_a_result_cap",
        EXACT,
        [Cycle([1, 1, 0], Omit(lambda log, call: call.block < log.block < 1_000)), cap_results(500)],
        Chain(2_000, own=Scattered(0.5)),
    ),
    Scenario(
        "one_log_below_a_first_transaction",
        DETECTED,
        [prune_silently(4_000)],
        replace(FRESH_CHAIN, own=[3_404, 5_006], other=()),
    ),
    Scenario(
        "one_log_far_below_the_next",
        DETECTED,
        [prune_silently(4_000)],
        Chain(200_000, own=[1_004, 120_006], other=(), has_state_roots=False),
        max_call_count=150_000,
        is_every_query_wrong=True,
    ),
    Scenario(
        "quiet_contract",
        DETECTED,
        [OWN_PRUNED],
        Chain(own=range(500, 6_000, 1_000), other=range(7, 6_000, 20), has_state_roots=False),
        expected_without_root=UNDECIDABLE,
        journal="undecidable-omissions.md",
        is_every_query_wrong=True,
    ),
    Scenario(
        "one_log_until_an_archive_is_added",
        RECHECKED,
        [prune_silently(900)],
        Chain(1_500, own=[700, 1_003, 1_201, 1_400], other=()),
        other_endpoints=[Endpoint(is_added=True)],
        restart_block=1_490,
    ),
    Scenario(
        "child",
        DETECTED,
        [prune_silently(700, CHILD), ADDRESS_REQUIRED],
        replace(SHORT_CHAIN, child=range(100, 1_200, 10)),
        is_every_query_wrong=True,
    ),
    Scenario(
        "numbers_below_the_first_header_have_that_header",
        STALLED,
        [PRUNED, Redirect(lambda number: max(number, BOUNDARY))],
    ),
    Scenario(
        "contract_with_a_required_address_and_transaction_receipts",
        STALLED,
        [prune_silently(500, OWN), refuse_below(500, None, Route.BLOCK_RECEIPTS), ADDRESS_REQUIRED],
        Chain(900, own=range(2, 901, 2), second=range(1, 901), other=()),
        address_count=3,
    ),
    Scenario("across_restarts", STALLED, [PRUNED], restart_delays=(1, 2, 5)),
    Scenario(
        "error_reads_like_a_rate_limit",
        STALLED,
        [refuse_below(400, Error("rate limit exceeded"), Route.DATA)],
        Chain(600),
    ),
    Scenario(
        "error_of_receipts_reads_like_a_rate_limit",
        STALLED,
        [refuse_below(400, Error("rate limit exceeded"), Route.RECEIPTS), prune_silently(400)],
        Chain(600),
    ),
]
