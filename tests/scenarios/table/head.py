"""Faults in new blocks, which the leader reads as they arrive."""

from dataclasses import replace

from tests.scenarios.chain import OWN, SECOND, ZERO_HASH, Chain, format_hash
from tests.scenarios.faults import (
    INTERNAL_ERROR,
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    ZERO_BLOOMS,
    Alter,
    Backend,
    Cycle,
    Delay,
    During,
    EditHeaders,
    EditReceipts,
    HttpStatus,
    Lag,
    Omit,
    Reply,
    Route,
    Since,
    Stage,
    Times,
    cap_silently,
    lose_logs,
)
from tests.scenarios.scenario import EXACT, RECHECKED, STALLED, WITH_ROOT, WITHOUT_ROOT, Endpoint, Scenario
from tests.scenarios.table.common import HEAD_CHAIN, LATE_BLOCK, format_foreign_hash, omit_blocks, until_block

NEW_BLOCKS = range(301, 321)
RECEIPT_METHODS = {
    "block_receipts": [],
    "transaction_receipts": [NO_BLOCK_RECEIPTS],
    "no_receipts": [NO_RECEIPTS],
}
OWN_CHAIN = replace(HEAD_CHAIN, other=())
LOGLESS_CHAIN = replace(OWN_CHAIN, logless=range(321))
FAST_CHAIN = Chain(400, own=[*range(1, 401)] * 6, other=(), block_seconds=0.125, finality_depth=64)
LONG_CHAIN = Chain(360, own=[*range(1, 361)] * 3, other=(), finality_depth=64)
SYSTEM_CHAIN = replace(OWN_CHAIN, system=range(250, 321, 3), finality_depth=64)
ALTERED_NEW_LOGS = Alter(lambda log, _: log.block > 300 and log.index == 1, {"data": ZERO_HASH}, Route.DATA)


def follow(name, expected, faults, chain=OWN_CHAIN, **options):
    return Scenario(name, expected, faults, chain, new_block_count=chain.last_block - 300, **options)


def is_late(log, _):
    """The last two of the three logs of `LATE_BLOCK`."""
    return log.block == LATE_BLOCK and log.index > 0


def is_late_call(call):
    return call.block == LATE_BLOCK


def for_6_seconds(*faults):
    return until_block(LATE_BLOCK + 3, *faults)


ROWS = [
    *(
        follow(
            f"log_{index}_is_only_in_{method}",
            EXACT,
            [
                *RECEIPT_METHODS[method],
                Omit(lambda log, _, index=index: (log.block, log.index) == (LATE_BLOCK, index)),
            ],
        )
        for method in ("block_receipts", "transaction_receipts")
        for index in (0, 2)
    ),
    *(
        follow(
            f"logs_and_{method}_trail",
            EXACT,
            [
                *RECEIPT_METHODS[method],
                for_6_seconds(
                    Omit(is_late), Reply(None, Route.RECEIPTS, lambda call: call.block >= LATE_BLOCK)
                ),
            ],
        )
        for method in ("block_receipts", "transaction_receipts")
    ),
    follow("logs_and_receipts_lack_the_last_transactions", EXACT, [for_6_seconds(lose_logs(is_late))]),
    follow(
        "only_the_bloom_shows_a_late_log",
        EXACT,
        [NO_RECEIPTS, for_6_seconds(Omit(lambda log, _: log.block == LATE_BLOCK and log.address == SECOND))],
        replace(OWN_CHAIN, second=[LATE_BLOCK]),
    ),
    Scenario(
        "first_block_after_a_restart_trails",
        EXACT,
        [
            During(
                Stage.RESTART,
                Omit(lambda log, _: log.block == 320 and log.index),
                Reply(None, Route.RECEIPTS, lambda call: call.block == 320),
                seconds=8,
            )
        ],
        OWN_CHAIN,
        restart_block=318,
    ),
    *(
        follow(
            f"block_without_a_bloom_has_{name}_receipts_at_first",
            EXACT,
            [
                ZERO_BLOOMS,
                for_6_seconds(
                    omit_blocks([LATE_BLOCK]),
                    Reply(reply, Route.BLOCK_RECEIPTS, is_late_call),
                    Reply(None, Route.TRANSACTION_RECEIPT, is_late_call),
                ),
            ],
            replace(OWN_CHAIN, own=[10, 10, LATE_BLOCK, LATE_BLOCK]),
        )
        for name, reply in (("null", None), ("empty", []))
    ),
    follow(
        "index_ends_inside_a_block_without_receipts",
        EXACT,
        [NO_RECEIPTS, for_6_seconds(Omit(lambda log, _: (log.block, log.index) > (LATE_BLOCK, 0)))],
    ),
    follow(
        "block_is_indexed_after_later_ones_without_receipts",
        RECHECKED,
        [NO_RECEIPTS, for_6_seconds(Omit(is_late))],
        is_every_query_wrong=True,
    ),
    follow("last_transactions_have_no_logs_and_no_receipts", EXACT, [NO_RECEIPTS], LOGLESS_CHAIN),
    follow(
        "last_transactions_have_no_logs_and_receipts_are_empty",
        EXACT,
        [Reply([], Route.BLOCK_RECEIPTS), Reply(None, Route.TRANSACTION_RECEIPT)],
        LOGLESS_CHAIN,
    ),
    *(
        follow(
            f"receipts_become_{name}",
            EXACT,
            [
                Since(Stage.HEAD, Reply(reply, Route.RECEIPTS)),
                for_6_seconds(Omit(lambda log, _: (log.block, log.index) > (LATE_BLOCK, 0))),
            ],
            max_lag_blocks=8,
        )
        for name, reply in (("null", None), ("errors", INTERNAL_ERROR))
    ),
    follow(
        "index_and_receipts_stop_for_100_seconds",
        EXACT,
        [until_block(355, lose_logs(lambda log, _: log.block >= LATE_BLOCK and log.index))],
        LONG_CHAIN,
    ),
    follow(
        "block_is_indexed_90_seconds_after_later_ones",
        EXACT,
        [until_block(350, lose_logs(is_late))],
        LONG_CHAIN,
        expected_without_root=RECHECKED,
        is_every_query_wrong=True,
        exact_variants=WITH_ROOT,
    ),
    follow(
        "some_transactions_never_have_receipts",
        EXACT,
        [],
        replace(OWN_CHAIN, failed=range(0, 321, 4), failed_bloom=()),
        variants=WITHOUT_ROOT,
        max_lag_blocks=5,
    ),
    *(
        follow(f"receipts_get_http_{status}", EXACT, [Reply(HttpStatus(status), Route.RECEIPTS)])
        for status in (403, 429)
    ),
    follow("receipts_are_slower_than_the_chain", EXACT, [NO_BLOCK_RECEIPTS, Delay(3, Route.RECEIPTS)]),
    follow(
        "receipts_are_slow_and_the_index_trails",
        EXACT,
        [Delay(3, Route.RECEIPTS), until_block(320, Omit(lambda log, _: (log.block, log.index) > (317, 0)))],
    ),
    follow("hash_filters_return_one_log", EXACT, [cap_silently(1, route=Route.HASH)]),
    follow(
        "hash_filters_return_one_log_without_receipts",
        RECHECKED,
        [cap_silently(1, route=Route.HASH), NO_RECEIPTS],
    ),
    follow(
        "topic_filters_lack_half",
        EXACT,
        [Since(Stage.HEAD, Omit(lambda log, call: call.topics and log.block in NEW_BLOCKS and log.row % 2))],
    ),
    follow(
        "topic_filters_always_lack_half_without_receipts",
        RECHECKED,
        [Omit(lambda log, call: call.topics and log.row % 2), NO_RECEIPTS],
    ),
    follow(
        "cap_begins_on_a_fast_chain",
        EXACT,
        [Since(Stage.HEAD, cap_silently(37))],
        replace(FAST_CHAIN, own=[*FAST_CHAIN.own, *[343] * 40]),
    ),
    follow(
        "round_count_without_receipts",
        EXACT,
        [NO_RECEIPTS],
        replace(OWN_CHAIN, own=[*range(20, 321, 20), *[LATE_BLOCK] * 100]),
    ),
    follow(
        "malformed_logs_count_towards_a_cap",
        EXACT,
        [
            Alter(lambda log, _: log.address != OWN and log.index < 10, {"data": "0x1"}),
            cap_silently(100, "suffix", Route.HASH),
        ],
        replace(OWN_CHAIN, own=[20, LATE_BLOCK], other=[LATE_BLOCK] * 200, has_shared_transactions=True),
    ),
    follow(
        "logs_trail_on_a_chain_with_system_logs",
        EXACT,
        [for_6_seconds(omit_blocks([LATE_BLOCK]))],
        replace(OWN_CHAIN, system=range(1, 321)),
    ),
    follow(
        "every_block_exceeds_a_hidden_cap",
        EXACT,
        [cap_silently(100)],
        replace(OWN_CHAIN, own=[20, *[*NEW_BLOCKS] * 150]),
    ),
    follow(
        "cap_of_inner_logs_with_slow_receipts",
        EXACT,
        [Since(Stage.HEAD, cap_silently(77, "inner"), Delay(3, Route.RECEIPTS))],
        FAST_CHAIN,
    ),
    follow(
        "ranges_are_of_another_branch",
        EXACT,
        [Since(Stage.HEAD, Alter(lambda log, _: log.block > 300, format_foreign_hash, Route.RANGE))],
        replace(FAST_CHAIN, finality_depth=200),
    ),
    follow("responses_are_empty_at_random", EXACT, [Backend(0.4, Reply([], Route.LOGS))]),
    follow("backend_lags", EXACT, [Backend(0.2, Lag(290))]),
    follow(
        "queries_without_an_address_lack_half",
        EXACT,
        [Omit(lambda log, call: not call.addresses and log.row % 2)],
        HEAD_CHAIN,
    ),
    *(
        follow(
            f"logs_and_receipts_{name}{suffix}", expected, [fault], variants=WITH_ROOT, other_endpoints=others
        )
        for name, fault in (
            ("lack_one_log", Omit(lambda log, _: (log.block, log.index) == (LATE_BLOCK, 1), Route.DATA)),
            (
                "alter_one_log",
                Alter(
                    lambda log, _: (log.block, log.index) == (LATE_BLOCK, 1), {"data": ZERO_HASH}, Route.DATA
                ),
            ),
        )
        for suffix, expected, others in (
            ("", STALLED, []),
            ("_beside_an_honest_endpoint", EXACT, [Endpoint(Delay(0.1, Route.BLOCKS))]),
        )
    ),
    follow(
        "logs_and_receipts_lack_one_log_past_finality",
        EXACT,
        [until_block(350, Omit(lambda log, _: (log.block, log.index) == (LATE_BLOCK, 1), Route.DATA))],
        replace(LONG_CHAIN, finality_depth=8),
        variants=WITH_ROOT,
    ),
    follow(
        "only_queries_alter_one_log",
        EXACT,
        [Alter(lambda log, _: (log.block, log.index) == (LATE_BLOCK, 1), {"data": ZERO_HASH})],
        variants=WITH_ROOT,
    ),
    follow(
        "receipts_are_damaged_on_some_backends",
        EXACT,
        [Since(Stage.HEAD, Backend(0.4, Omit(lambda log, _: log.index == 1, Route.DATA)))],
        variants=WITH_ROOT,
    ),
    follow(
        "source_of_any_address_lacks_half",
        EXACT,
        [Omit(lambda log, call: not call.addresses and log.block > 300 and log.row % 2)],
        HEAD_CHAIN,
        address_count=None,
    ),
    follow(
        "rejected_block_is_finalized_across_a_restart",
        EXACT,
        [until_block(350, lose_logs(is_late))],
        replace(LONG_CHAIN, finality_depth=8),
        variants=WITH_ROOT,
        restart_delays=(45,),
    ),
    follow(
        "roots_become_unusable",
        STALLED,
        [EditHeaders({"receiptsRoot": format_hash(3, 0)}, lambda call: call.block >= LATE_BLOCK)],
        LONG_CHAIN,
        variants=WITH_ROOT,
    ),
    follow(
        "new_receipt_type_appears", EXACT, [EditReceipts({"type": "0x55"}, is_late_call)], max_lag_blocks=5
    ),
    follow(
        "receipts_lose_their_status",
        EXACT,
        [Since(Stage.HEAD, EditReceipts({"status": None, "cumulativeGasUsed": None}))],
        max_lag_blocks=5,
    ),
    follow(
        "receipts_have_the_wrong_gas",
        STALLED,
        [EditReceipts({"cumulativeGasUsed": "0x1"}, is_late_call)],
        LONG_CHAIN,
    ),
    follow(
        "block_without_receipts_is_completed_across_a_restart",
        RECHECKED,
        [NO_RECEIPTS, until_block(310, Omit(is_late))],
        restart_delays=(18,),
        is_every_query_wrong=True,
    ),
    follow(
        "late_block_follows_one_that_never_has_all_receipts",
        RECHECKED,
        [until_block(350, lose_logs(is_late))],
        replace(LONG_CHAIN, failed=[302], failed_bloom=()),
        variants=WITHOUT_ROOT,
        is_every_query_wrong=True,
    ),
    follow(
        "roots_become_unusable_with_the_setting",
        EXACT,
        [EditHeaders({"receiptsRoot": format_hash(3, 0)}, lambda call: call.block >= LATE_BLOCK)],
        variants=WITH_ROOT,
        chain_options={"receipts_root": False},
    ),
    Scenario(
        "address_filters_omit_the_system_logs_of_the_first_read",
        EXACT,
        [
            Omit(lambda log, call: log.is_system and call.addresses),
            During(Stage.BACKFILL, Delay(1, Route.HEADER, lambda call: call.block < 200), seconds=5),
        ],
        replace(SYSTEM_CHAIN, system=range(1, 321, 3)),
    ),
    follow(
        "address_filters_omit_system_logs_and_a_backend_trails",
        EXACT,
        [
            Omit(lambda log, call: log.is_system and call.addresses, Route.RANGE),
            Times(1, lambda call: call.route in Route.LOGS and 306 in call.blocks, Reply([], Route.LOGS)),
        ],
        replace(OWN_CHAIN, own=range(1, 304), other=range(321), system=[*range(1, 200, 3), 306, 306]),
    ),
    Scenario(
        "first_read_of_system_logs_is_empty",
        EXACT,
        [Times(3, lambda call: call.route == Route.RANGE and 320 in call.blocks, Reply([], Route.RANGE))],
        replace(SYSTEM_CHAIN, system=range(260, 321, 3)),
    ),
    *(
        follow(
            f"first_system_log_{name}_meets_empty_responses",
            EXACT,
            [Since(Stage.HEAD, Cycle([True, True, False], Reply([], Route.LOGS), route=Route.HASH))],
            replace(OWN_CHAIN, own=own, other=range(321), system=[306, 307, 311]),
        )
        for name, own in (("beside_events", OWN_CHAIN.own), ("without_events", range(1, 304)))
    ),
    follow(
        "first_system_log_is_omitted_at_first",
        EXACT,
        [for_6_seconds(Omit(lambda log, _: log.is_system))],
        replace(OWN_CHAIN, system=[LATE_BLOCK]),
        variants=WITH_ROOT,
    ),
    follow(
        "chain_with_a_known_id_has_system_logs",
        EXACT,
        [],
        replace(FAST_CHAIN, chain_id=97, block_seconds=0.5, finality_depth=200, system=[310, 385, 399]),
        variants=WITH_ROOT,
    ),
    Scenario(
        "finalized_backlog_of_a_dense_chain_is_proven",
        EXACT,
        [Since(Stage.RESTART, Omit(lambda log, _: (log.block, log.index) == (321, 50), Route.RANGE))],
        Chain(360, own=[20, *[*range(285, 361)] * 110], other=(), has_shared_transactions=True),
        variants=WITH_ROOT,
        restart_block=300,
    ),
    follow(
        "system_logs_are_known_from_another_endpoint",
        EXACT,
        [Since(Stage.HEAD, Delay(2, Route.BLOCKS))],
        replace(SYSTEM_CHAIN, own=range(1, 250), other=range(321)),
        other_endpoints=[
            Endpoint(
                During(Stage.BACKFILL, Delay(2, Route.BLOCKS)),
                Since(Stage.HEAD, until_block(LATE_BLOCK + 3, Reply([], Route.LOGS))),
            )
        ],
    ),
    follow(
        "fast_endpoint_without_receipts_alters_logs_beside_a_slower_one",
        EXACT,
        [NO_RECEIPTS, ALTERED_NEW_LOGS],
        other_endpoints=[Endpoint(Delay(0.15, Route.BLOCKS))],
        variants=WITH_ROOT,
    ),
    follow(
        "endpoint_with_receipts_hangs_beside_one_without",
        EXACT,
        [NO_RECEIPTS],
        other_endpoints=[Endpoint(Since(Stage.HEAD, Delay(100, Route.BLOCKS)))],
        max_lag_blocks=4,
    ),
]
