"""Logs that only some queries omit, so that another query or the receipts have them."""

from dataclasses import replace

from tests.scenarios.chain import Chain, Scattered
from tests.scenarios.faults import (
    FULL_BLOOMS,
    GETH_PRUNED,
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    ZERO_BLOOMS,
    After,
    Alter,
    Backend,
    During,
    EditLogs,
    Omit,
    Reply,
    Route,
    Stage,
    Times,
    cap_range,
    cap_results,
    cap_silently,
    lose_logs,
    match_all,
    replace_blooms,
)
from tests.scenarios.scenario import EXACT, RECHECKED, STALLED, WITHOUT_ROOT, Endpoint, Scenario
from tests.scenarios.table.common import SHORT_CHAIN, format_foreign_hash, omit_across, omit_blocks

CHAIN = Chain(3_000, own=Scattered(15))
SPARSE_CHAIN = Chain(3_000, own=Scattered(200), other=())
BURST_CHAIN = Chain(3_000, own=[*range(1, 20), *range(1_500, 1_650), *range(2_980, 3_001)], other=())
MAX_RANGE = 300
RANGE_FAULTS = {
    "wide_ranges_are_empty": lambda log, call: len(call.blocks) > MAX_RANGE,
    "wide_ranges_lack_some_logs": lambda log, call: len(call.blocks) > MAX_RANGE and log.block % 3 == 1,
    "only_the_first_blocks": lambda log, call: log.block in call.blocks[MAX_RANGE:],
    "only_the_last_blocks": lambda log, call: log.block in call.blocks[:-MAX_RANGE],
    "ranges_from_block_0_are_empty": lambda log, call: call.block == 0,
}
FILTER_FAULTS = {
    "only_the_first_addresses": lambda log, call: call.addresses and log.address not in call.addresses[:20],
    "many_topics_give_nothing": lambda log, call: len(call.topics) > 4,
    "address_index_lacks_logs": lambda log, call: call.addresses and log.row % 8 == 0,
    "topic_index_lacks_old_logs": lambda log, call: call.topics and log.block < 1_200,
}
WIDE_RANGES_LACK_HALF = Omit(lambda log, call: len(call.blocks) > 100 and log.block % 2)
FEW_LOGS_CHAIN = Chain(1_500, own=[700, 1_003, 1_201, 1_400], other=())


def omit_system_logs(predicate=match_all):
    return Omit(lambda log, call: log.is_system and (call.route == Route.RANGE or not predicate(call)))


ROWS = [
    *(Scenario(name, EXACT, [Omit(predicate)], SPARSE_CHAIN) for name, predicate in RANGE_FAULTS.items()),
    Scenario(
        "wide_ranges_are_empty_on_a_busy_chain",
        EXACT,
        [Omit(RANGE_FAULTS["wide_ranges_are_empty"])],
        Chain(3_000, own=Scattered(600)),
    ),
    *(
        Scenario(
            f"{name}_with_1_event_in_{spacing}_blocks",
            EXACT,
            [Omit(predicate)],
            Chain(3_000, own=Scattered(spacing), other=Scattered(10)),
            address_count=50,
            topic_count=6,
        )
        for name, predicate in FILTER_FAULTS.items()
        for spacing in (5, 100)
    ),
    Scenario(
        "wide_ranges_lack_half_and_responses_are_empty_at_random",
        EXACT,
        [WIDE_RANGES_LACK_HALF, Backend(0.3, Reply([], Route.RANGE)), cap_range(500)],
        replace(CHAIN, other=()),
    ),
    Scenario(
        "ranges_end_at_a_shard_boundary", EXACT, [omit_across(1_200)], replace(CHAIN, own=Scattered(100))
    ),
    Scenario(
        "wide_ranges_are_empty_and_all_logs_have_the_topic",
        EXACT,
        [Omit(RANGE_FAULTS["wide_ranges_are_empty"]), FULL_BLOOMS],
        Chain(3_000, own=[900, 2_100], other=Scattered(1), has_other_topics=False),
    ),
    Scenario(
        "single_addresses_give_nothing",
        EXACT,
        [Omit(lambda _, call: len(call.addresses) == 1)],
        SPARSE_CHAIN,
        address_count=3,
    ),
    Scenario(
        "ranges_lack_half_of_the_newest_third_of_a_long_sparse_history",
        EXACT,
        [Omit(lambda log, _: log.block > 2_800 and log.block % 2, Route.RANGE), cap_range(200)],
        Chain(4_200, own=Scattered(37), other=Scattered(9)),
        chain_options={"recheck": False},
        is_recheck_possible=False,
    ),
    Scenario(
        "ranges_lack_half_of_the_newest_third_of_a_bursty_history_under_a_rate_limit",
        EXACT,
        [Omit(lambda log, _: log.block > 4_000 and log.block % 2, Route.RANGE), cap_range(200)],
        Chain(6_000, own=[n for n in range(6_000) if n % 2_000 < 100 or n % 37 == 0], other=Scattered(9)),
        variants=WITHOUT_ROOT,
        endpoint_options={"max_requests_per_second": 40},
        chain_options={"recheck": False},
        is_recheck_possible=False,
        timeout_seconds=600,
    ),
    *(
        Scenario(
            f"queries_have_the_system_logs_and_half_of_the_others{name}",
            EXACT,
            [Omit(lambda log, _: log.row % 2 and not log.is_system), *faults],
            Chain(400, own=[*range(1, 401)] * 2, other=(), system=range(1, 400, 3)),
            chain_options={"recheck": False},
            is_recheck_possible=False,
        )
        for name, faults in (
            ("", []),
            (
                "_beside_a_backend_with_pruned_receipts",
                [Backend(0.3, Reply(GETH_PRUNED, Route.RECEIPTS, lambda call: 100 < call.block < 300))],
            ),
        )
    ),
    Scenario(
        "outage_at_the_start_is_followed_by_empty_responses",
        EXACT,
        [During(Stage.BACKFILL, Reply([], Route.LOGS), seconds=5), Backend(0.1, Reply([], Route.RANGE))],
        Chain(200_000, own=Scattered(20), other=()),
    ),
    Scenario(
        "outage_begins_during_the_search_for_a_workaround",
        EXACT,
        [
            Omit(lambda log, call: call.addresses and log.row % 2),
            After(
                lambda call: call.topics and not call.addresses, Times(300, match_all, Reply([], Route.RANGE))
            ),
        ],
        Chain(100_000, own=Scattered(20), other=Scattered(20)),
    ),
    Scenario(
        "every_query_lacks_half",
        EXACT,
        [Omit(lambda log, _: log.row % 2)],
        Chain(300, own=Scattered(0.2), other=()),
    ),
    Scenario(
        "all_routes_lack_a_quarter_beside_an_honest_endpoint",
        RECHECKED,
        [lose_logs(lambda log, _: log.row % 4 == 0), FULL_BLOOMS, cap_range(500)],
        Chain(3_000, own=Scattered(5), other=()),
        other_endpoints=[Endpoint(cap_range(500))],
    ),
    *(
        Scenario(
            f"{name}_on_{share}_percent_of_the_backends",
            EXACT,
            [Backend(share / 100, Omit(RANGE_FAULTS[name])), *faults],
            BURST_CHAIN,
        )
        for name, share, faults in (
            ("wide_ranges_are_empty", 50, []),
            ("wide_ranges_are_empty", 85, [cap_results(100)]),
            ("only_the_first_blocks", 50, [cap_results(100)]),
            ("only_the_last_blocks", 80, []),
        )
    ),
    *(
        Scenario(
            f"long_address_lists_are_cut_on_{share}_percent_of_the_backends",
            expected,
            [
                Backend(
                    share / 100,
                    Omit(lambda log, call: call.addresses and log.address not in call.addresses[:3]),
                ),
                cap_range(100),
            ],
            Chain(3_000, own=Scattered(10), other=()),
            address_count=8,
        )
        for share, expected in ((66, EXACT), (10, RECHECKED))
    ),
    Scenario(
        "wide_ranges_lack_inner_blocks_on_most_backends",
        EXACT,
        [Backend(0.95, Omit(lambda log, call: len(call.blocks) > 8 and log.block % 20 == 0))],
        Chain(600, own=Scattered(0.2), other=()),
    ),
    Scenario(
        "queries_without_an_address_get_one_log",
        EXACT,
        [EditLogs(lambda logs, call: logs if call.addresses else logs[:1])],
        CHAIN,
    ),
    Scenario(
        "wide_ranges_lack_half_of_a_sparse_filter",
        EXACT,
        [WIDE_RANGES_LACK_HALF],
        replace(CHAIN, own=Scattered(300)),
    ),
    Scenario(
        "wide_ranges_lack_half_without_blooms",
        EXACT,
        [WIDE_RANGES_LACK_HALF, ZERO_BLOOMS, cap_range(500)],
        Chain(3_000, own=Scattered(6), other=()),
    ),
    Scenario(
        "ranges_across_a_migration_are_empty",
        EXACT,
        [Omit(lambda _, call: 1_700 in call.blocks[1:]), cap_range(500)],
        CHAIN,
    ),
    Scenario(
        "system_logs_need_a_hash_and_no_condition",
        EXACT,
        [omit_system_logs(lambda call: not call.addresses + call.topics)],
        Chain(410, own=range(5, 400, 6), other=(), system=range(16, 401, 16)),
    ),
    Scenario(
        "system_logs_by_hash_are_first_seen_at_the_head",
        RECHECKED,
        [omit_system_logs()],
        Chain(380, system=[103, 373]),
        new_block_count=10,
        is_every_query_wrong=True,
    ),
    Scenario(
        "shard_boundary_and_a_hidden_cap",
        EXACT,
        [omit_across(1_000), cap_silently(100)],
        Chain(2_000, own=Scattered(1), other=()),
    ),
    Scenario(
        "shard_boundary_and_a_cap_of_inner_logs",
        RECHECKED,
        [omit_across(1_000), cap_silently(77, "partition")],
        Chain(2_000, own=Scattered(1), other=()),
    ),
    Scenario(
        "shard_boundary_and_empty_responses",
        EXACT,
        [omit_across(1_000), Backend(0.3, Reply([], Route.RANGE))],
        Chain(2_000, own=range(2_000), other=()),
    ),
    *(
        Scenario(
            f"{name}_lack_half_and_logs_have_other_hashes",
            EXACT,
            [Omit(predicate), Alter(match_all, format_foreign_hash, Route.DATA)],
            Chain(600, Scattered(0.5), Scattered(0.5)),
        )
        for name, predicate in (
            ("addresses", lambda log, call: call.addresses and log.block % 2),
            ("ranges", lambda log, call: call.route == Route.RANGE and log.block % 2),
        )
    ),
    *(
        Scenario(
            f"long_topic_lists_lack_half_{parity}",
            EXACT,
            [Omit(lambda log, call, parity=parity: len(call.topics) >= 5 and log.block // 2 % 2 == parity)],
            Chain(900, own=range(1, 901), other=()),
            topic_count=7,
        )
        for parity in (0, 1)
    ),
    Scenario("log_index_lacks_the_last_blocks", EXACT, [omit_blocks(range(1_000, 1_201))], SHORT_CHAIN),
    Scenario(
        "hole_in_the_log_index_without_receipts",
        STALLED,
        [omit_blocks(range(500, 800)), NO_RECEIPTS],
        SHORT_CHAIN,
    ),
    Scenario(
        "hole_in_the_log_index_without_block_receipts",
        STALLED,
        [omit_blocks(range(500, 800)), NO_BLOCK_RECEIPTS],
        SHORT_CHAIN,
    ),
    Scenario("every_query_is_empty", EXACT, [Reply([], Route.LOGS)], Chain(400)),
    Scenario(
        "every_query_is_empty_without_receipts", STALLED, [Reply([], Route.LOGS), NO_RECEIPTS], Chain(400)
    ),
    Scenario(
        "some_events_have_no_topics",
        EXACT,
        [Alter(lambda log, _: log.block % 500 == 1, {"topics": None})],
        replace(CHAIN, own=range(1, 3_000, 10)),
    ),
    Scenario(
        "some_events_have_no_topics_without_block_receipts",
        EXACT,
        [Alter(lambda log, _: log.block % 500 == 1, {"topics": []}), NO_BLOCK_RECEIPTS],
        replace(CHAIN, own=range(1, 3_000, 10)),
    ),
    Scenario(
        "one_system_log_is_served_only_by_hash",
        RECHECKED,
        [omit_system_logs()],
        replace(SHORT_CHAIN, system=[777]),
        is_every_query_wrong=True,
    ),
    Scenario(
        "sparse_range_is_empty_twice",
        RECHECKED,
        [
            Times(2, lambda call: call.route == Route.RANGE and 1_150 in call.blocks, Reply([], Route.RANGE)),
            cap_range(100),
        ],
        Chain(3_000, own=[1, 1_150, 2_950], other=(), has_state_roots=False),
    ),
    Scenario("one_block_is_only_in_receipts", EXACT, [omit_blocks([1_003])], FEW_LOGS_CHAIN),
    Scenario(
        "one_block_is_only_in_receipts_with_a_full_bloom",
        EXACT,
        [omit_blocks([1_003]), FULL_BLOOMS],
        replace(FEW_LOGS_CHAIN, other=[1_003] * 20),
    ),
    Scenario(
        "one_block_is_only_in_transaction_receipts",
        EXACT,
        [omit_blocks([1_003]), NO_BLOCK_RECEIPTS],
        replace(FEW_LOGS_CHAIN, other=[1_003] * 20),
    ),
    Scenario(
        "one_block_is_on_no_route_until_a_restart",
        RECHECKED,
        [
            During(
                Stage.BACKFILL,
                lose_logs(lambda log, _: log.block == 1_003),
                replace_blooms(0, lambda call: call.block == 1_003),
            )
        ],
        FEW_LOGS_CHAIN,
        restart_block=1_490,
        is_every_query_wrong=True,
    ),
    Scenario(
        "creation_of_a_child_is_omitted_until_a_restart",
        EXACT,
        [During(Stage.BACKFILL, omit_blocks([333]))],
        replace(SHORT_CHAIN, child=range(333, 1_200, 10)),
        restart_block=1_190,
    ),
]
