"""Faults in the blocks that arrive while the indexer is down, and log indexes that trail the headers."""

from dataclasses import replace

from tests.scenarios.chain import SECOND, Chain, Scattered
from tests.scenarios.faults import (
    ADDRESS_REQUIRED,
    FULL_BLOOM,
    INTERNAL_ERROR,
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    ZERO_BLOOMS,
    Backend,
    Delay,
    During,
    Error,
    Lag,
    Omit,
    OmitReceipts,
    Reply,
    Route,
    Since,
    Stage,
    cap_range,
    lose_logs,
    replace_blooms,
)
from tests.scenarios.scenario import EXACT, RECHECKED, STALLED, WITHOUT_ROOT, Scenario
from tests.scenarios.table.common import omit_blocks

RESTART_BLOCK, INDEXED_BLOCK, EVENT_BLOCK, LAST_BLOCK = 1_000, 1_600, 1_657, 2_000
CHAIN = Chain(LAST_BLOCK, own=Scattered(3), other=Scattered(3))
TRAILING_CHAIN = Chain(
    LAST_BLOCK,
    own=[*range(50, INDEXED_BLOCK, 100), EVENT_BLOCK],
    other=[*range(3, LAST_BLOCK, 7), *[EVENT_BLOCK] * 8],
)
QUIET_CHAIN = replace(TRAILING_CHAIN, other=range(3, RESTART_BLOCK, 7))
SPARSE_CHAIN = Chain(30_000, own=range(900, 30_000, 1_000), other=(), has_state_roots=False)
LAG_SECONDS = 20


def is_late(log, _):
    return log.block > INDEXED_BLOCK


def is_late_call(call):
    return call.block > INDEXED_BLOCK


def catch_up(name, expected, faults, chain=CHAIN, **options):
    """`faults` begin at the restart."""
    return Scenario(
        name, expected, [Since(Stage.RESTART, *faults)], chain, restart_block=RESTART_BLOCK, **options
    )


def trail(name, late_faults, traits=(), chain=TRAILING_CHAIN, **options):
    """The log index ends at `INDEXED_BLOCK` for `LAG_SECONDS`, and `late_faults` last as long."""
    faults = [*traits, During(Stage.RESTART, Omit(is_late), *late_faults, seconds=LAG_SECONDS)]
    return Scenario(f"index_trails_{name}", EXACT, faults, chain, restart_block=RESTART_BLOCK, **options)


def trail_at_first_start(name, expected, faults, chain=SPARSE_CHAIN, indexed_block=25_700):
    omit_late_logs = Omit(lambda log, _: log.block > indexed_block)
    faults = [During(Stage.BACKFILL, omit_late_logs, seconds=LAG_SECONDS), *faults]
    return Scenario(f"index_trails_at_the_first_start_{name}", expected, faults, chain)


def refuse_scans(error):
    return Reply(error, Route.LOGS, lambda call: not call.addresses)


ADDRESS_OMISSION = Omit(lambda log, call: call.addresses and 1_050 < log.block < 1_550 and log.block % 3)
LATE_RECEIPTS = OmitReceipts(is_late)
LATE_BLOOMS = replace_blooms(0, is_late_call)

ROWS = [
    catch_up(
        "topics_lack_half",
        EXACT,
        [
            Omit(lambda log, call: call.topics and RESTART_BLOCK < log.block < 1_990 and log.row % 2),
            cap_range(10),
        ],
        Chain(LAST_BLOCK, Scattered(0.5), Scattered(1)),
    ),
    catch_up("every_query_lacks_half_of_the_last_blocks", EXACT, [omit_blocks(range(1_901, 2_001, 2))]),
    catch_up(
        "every_query_lacks_half_except_in_the_last_blocks", EXACT, [omit_blocks(range(1_001, 1_936, 2))]
    ),
    catch_up("addresses_lack_logs", EXACT, [ADDRESS_OMISSION]),
    catch_up(
        "addresses_lack_logs_and_scans_hang",
        EXACT,
        [ADDRESS_OMISSION, Delay(3_600, Route.RANGE, lambda call: not call.addresses)],
    ),
    catch_up("addresses_lack_logs_and_are_required", STALLED, [ADDRESS_OMISSION, ADDRESS_REQUIRED]),
    catch_up(
        "rare_addresses_lack_logs_and_scans_time_out",
        STALLED,
        [ADDRESS_OMISSION, refuse_scans(Error("query timed out")), NO_BLOCK_RECEIPTS],
        replace(CHAIN, own=Scattered(50)),
    ),
    catch_up(
        "addresses_lack_logs_and_only_blooms_show_it",
        STALLED,
        [ADDRESS_OMISSION, ADDRESS_REQUIRED, NO_RECEIPTS],
    ),
    catch_up("only_blooms_can_check_it", EXACT, [ADDRESS_REQUIRED, NO_RECEIPTS]),
    catch_up("scans_hang", EXACT, [Delay(3_600, Route.RANGE, lambda call: not call.addresses)]),
    *(
        catch_up(
            f"quiet_contract_is_omitted_beside_a_busy_one_{name}",
            STALLED,
            [Omit(lambda log, _: log.address == SECOND), ADDRESS_REQUIRED, *faults],
            Chain(LAST_BLOCK, own=range(1, 2_001), second=range(1_100, 1_900, 40), other=()),
        )
        for name, faults in (("with_receipts", []), ("without_receipts", [NO_RECEIPTS]))
    ),
    catch_up(
        "failed_transactions_with_a_required_address",
        EXACT,
        [ADDRESS_REQUIRED, NO_BLOCK_RECEIPTS],
        Chain(LAST_BLOCK, own=range(100, 2_001, 100), other=(), failed=range(1_150, 1_800, 100)),
        variants=WITHOUT_ROOT,
    ),
    catch_up(
        "last_log_stays_out_of_the_index",
        EXACT,
        [omit_blocks([1_990])],
        Chain(LAST_BLOCK, own=[*range(5, 1_980, 10), 1_990], other=()),
    ),
    catch_up(
        "address_lists_give_nothing",
        EXACT,
        [Omit(lambda _, call: len(call.addresses) != 1)],
        Chain(LAST_BLOCK, own=Scattered(20), other=()),
        address_count=3,
    ),
    *(
        catch_up(
            f"{name}_begins_on_some_backends",
            EXACT,
            [Backend(0.4, fault), cap_range(100)],
            Chain(3_000, own=[1, 2_045, 2_055, 2_950, *range(170, 3_000, 330)], other=()),
        )
        for name, fault in (
            ("lag", Lag(2_050)),
            ("emptiness", Reply([], Route.RANGE)),
            ("pruning", Omit(lambda log, _: log.block < 2_050, Route.RANGE)),
            ("index_lag", Omit(lambda log, _: log.block >= 2_050, Route.RANGE)),
        )
    ),
    trail("alone", []),
    trail("with_receipts", [LATE_RECEIPTS]),
    trail("and_an_address_is_required", [], [ADDRESS_REQUIRED]),
    trail("with_receipts_and_an_address_is_required", [LATE_RECEIPTS], [ADDRESS_REQUIRED]),
    trail("with_blooms", [LATE_BLOOMS]),
    trail("with_blooms_and_receipts", [LATE_BLOOMS, LATE_RECEIPTS]),
    trail("and_a_bloom_is_full", [], [replace_blooms(FULL_BLOOM, lambda call: call.block == EVENT_BLOCK)]),
    trail("without_block_receipts", [], [NO_BLOCK_RECEIPTS]),
    trail("without_receipts", [], [NO_RECEIPTS]),
    trail(
        "and_a_header_is_refused",
        [Reply(INTERNAL_ERROR, Route.HEADER, lambda call: call.block == EVENT_BLOCK)],
    ),
    trail(
        "and_receipts_are_refused_without_blooms",
        [Reply(Error("block not found"), Route.RECEIPTS, is_late_call)],
        [ZERO_BLOOMS],
    ),
    trail("on_a_quiet_chain", [], chain=QUIET_CHAIN),
    trail("far", [], chain=replace(TRAILING_CHAIN, last_block=10_000, other=range(3, 10_000, 50))),
    catch_up("index_never_catches_up_without_blooms", EXACT, [Omit(is_late), ZERO_BLOOMS], TRAILING_CHAIN),
    Scenario(
        "index_trails_on_most_backends",
        EXACT,
        [During(Stage.RESTART, Backend(0.9, Omit(is_late), LATE_RECEIPTS), seconds=LAG_SECONDS)],
        TRAILING_CHAIN,
        restart_block=RESTART_BLOCK,
    ),
    *(
        trail(
            f"and_blocks_have_only_one_receipt_{name}",
            [LATE_RECEIPTS],
            traits,
            replace(QUIET_CHAIN, logless=[EVENT_BLOCK]),
        )
        for name, traits in (("with_blooms", []), ("without_blooms", [ZERO_BLOOMS]))
    ),
    *(
        Scenario(
            f"index_ends_inside_the_last_block_{name}",
            EXACT,
            [
                *traits,
                During(
                    Stage.RESTART,
                    lose_logs(lambda log, _: log.block == EVENT_BLOCK and log.index),
                    seconds=LAG_SECONDS,
                ),
            ],
            replace(QUIET_CHAIN, own=[*QUIET_CHAIN.own, EVENT_BLOCK]),
            restart_block=RESTART_BLOCK,
        )
        for name, traits in (
            ("with_blooms", []),
            ("without_blooms_and_block_receipts", [ZERO_BLOOMS, NO_BLOCK_RECEIPTS]),
        )
    ),
    trail("without_blooms_and_block_receipts", [], [ZERO_BLOOMS, NO_BLOCK_RECEIPTS], QUIET_CHAIN),
    trail("with_receipts_and_no_blooms", [LATE_RECEIPTS], [ZERO_BLOOMS], QUIET_CHAIN),
    trail("under_a_narrow_range_cap", [], [cap_range(5)], QUIET_CHAIN),
    *(
        trail(
            f"below_many_empty_blocks_{name}",
            [],
            chain=replace(QUIET_CHAIN, last_block=6_000, has_state_roots=has_state_roots),
        )
        for name, has_state_roots in (("with_state_roots", True), ("without_state_roots", False))
    ),
    trail_at_first_start(
        "without_blooms", EXACT, [ZERO_BLOOMS], Chain(LAST_BLOCK, own=Scattered(10), other=()), 1_900
    ),
    trail_at_first_start("far", EXACT, []),
    trail_at_first_start(
        "far_with_receipts",
        EXACT,
        [
            During(Stage.BACKFILL, OmitReceipts(lambda log, _: log.block > 25_700), seconds=LAG_SECONDS),
            cap_range(500),
        ],
    ),
    trail_at_first_start("far_without_receipts", EXACT, [NO_RECEIPTS]),
    *(
        trail_at_first_start(
            f"below_many_empty_blocks_{name}",
            expected,
            [cap_range(5_000)],
            replace(SPARSE_CHAIN, last_block=100_000, has_state_roots=has_state_roots),
        )
        for name, has_state_roots, expected in (
            ("with_state_roots", True, EXACT),
            ("without_state_roots", False, RECHECKED),
        )
    ),
    catch_up(
        "failed_transaction_is_the_last",
        STALLED,
        [],
        Chain(LAST_BLOCK, own=range(5, 1_980, 10), other=(), failed=[1_990]),
        variants=WITHOUT_ROOT,
    ),
    catch_up(
        "quiet_chain",
        EXACT,
        [],
        Chain(9_000, own=Scattered(10, 1, RESTART_BLOCK), other=(), has_state_roots=False),
        max_call_count=25_000,
    ),
    catch_up(
        "million_empty_blocks",
        EXACT,
        [],
        Chain(1_000_000, own=Scattered(10, 1, RESTART_BLOCK), other=()),
        max_call_count=10_000,
    ),
    Scenario(
        "index_trails_across_restarts",
        EXACT,
        [During(Stage.BACKFILL, Omit(is_late), seconds=LAG_SECONDS)],
        TRAILING_CHAIN,
        restart_delays=(3, 6),
    ),
    Scenario(
        "later_fault_reveals_a_rare_earlier_one_across_restarts",
        RECHECKED,
        [
            Omit(
                lambda log, call: (
                    call.addresses and (log.block == 503 or (log.block > RESTART_BLOCK and log.row % 4 == 0))
                )
            )
        ],
        replace(CHAIN, own=range(3, LAST_BLOCK, 5)),
        restart_block=RESTART_BLOCK,
        restart_delays=(3, 3),
    ),
]
