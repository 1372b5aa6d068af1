"""Providers that have every event, but resemble pruned ones or lack some evidence."""

from dataclasses import replace

from tests.scenarios.chain import OWN, TOPIC, ZERO_HASH, Chain, Scattered, format_hash
from tests.scenarios.commitments import compute_bloom, format_bloom
from tests.scenarios.faults import (
    ADDRESS_REQUIRED,
    ERIGON_PRUNED,
    FULL_BLOOM,
    FULL_BLOOMS,
    GETH_PRUNED,
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    UNSUPPORTED,
    ZERO_BLOOMS,
    After,
    Alter,
    Backend,
    Delay,
    During,
    EditHeaders,
    EditReceipts,
    Error,
    IgnoreTopics,
    Lag,
    Redirect,
    Reply,
    Route,
    Since,
    Stage,
    cap_range,
    match_all,
    prune_silently,
    refuse_below,
    replace_blooms,
)
from tests.scenarios.scenario import EXACT, STALLED, WITH_ROOT, WITHOUT_ROOT, Endpoint, Scenario
from tests.scenarios.table.common import (
    BOUNDARY,
    SHORT_CHAIN,
    SKIPPING_CHAIN,
    UNLINKED_PARENTS,
    lack_headers_below,
    set_parent_hash,
)

FIRST_BLOCK_REPLIES = {"null": None, "error": GETH_PRUNED}
LATE_CHAIN = Chain(first_block=BOUNDARY)
SPARSE_CHAIN = Chain(30_000, own=Scattered(1_500), other=(), has_state_roots=False)
EVENT_BLOOM = compute_bloom([OWN, TOPIC])
UNRELATED_BLOOM = (f"0x{'ef' * 20}", f"0x{'ef' * 32}")
NO_OLD_HEADERS = lack_headers_below(BOUNDARY)


def add_bloom_bits(bloom, predicate):
    return EditHeaders(
        lambda header: {"logsBloom": format_bloom(int(header["logsBloom"], 16) | bloom)}, predicate
    )


def require_history_start_block(row):
    """Return a row that may stall, and one that has the setting which the stall names."""
    vouched_row = replace(row, name=f"{row.name}_vouched", endpoint_options={"history_start_block": 0})
    return replace(row, expected=STALLED), vouched_row


ROWS = [
    Scenario("plain", EXACT, new_block_count=5, max_call_count=2_000),
    Scenario(
        "rate_limit_and_range_cap_cost_little_more_than_the_floor",
        EXACT,
        [cap_range(100)],
        Chain(100_000, own=Scattered(4), other=()),
        variants=WITH_ROOT,
        endpoint_options={"max_requests_per_second": 200},
        chain_options={"recheck": False},
        is_recheck_possible=False,
        max_call_count=1_500,  # The floor is 1,000, and the overlaps add 50.
    ),
    Scenario(
        "range_cap",
        EXACT,
        [cap_range(50)],
        Chain(own=Scattered(300), other=Scattered(1)),
        max_call_count=5_000,
    ),
    Scenario("sparse_chain", EXACT, [], SPARSE_CHAIN),
    Scenario(
        "sparse_chain_with_a_range_cap", EXACT, [cap_range(500)], replace(SPARSE_CHAIN, has_state_roots=True)
    ),
    Scenario(
        "late_deployment",
        EXACT,
        [],
        Chain(own=Scattered(40, 4_000), has_state_roots=False),
        max_call_count=5_000,
    ),
    Scenario("first_log_is_late", EXACT, [], Chain(own=Scattered(7, BOUNDARY), other=Scattered(3, BOUNDARY))),
    Scenario("one_log", EXACT, [], Chain(own=[4_006], other=(), has_state_roots=False)),
    Scenario(
        "receipts_root_is_absent",
        EXACT,
        [EditHeaders({"receiptsRoot": None})],
        Chain(chain_id=1),
        variants=WITHOUT_ROOT,
        new_block_count=10,
    ),
    Scenario(
        "receipts_root_is_zero",
        EXACT,
        [EditHeaders({"receiptsRoot": ZERO_HASH})],
        variants=WITHOUT_ROOT,
        new_block_count=10,
    ),
    Scenario("chain_id_of_ethereum", EXACT, [], Chain(chain_id=1), new_block_count=10),
    Scenario(
        "root_is_usable_only_in_new_blocks",
        EXACT,
        [EditHeaders({"receiptsRoot": format_hash(3, 0)}, lambda call: call.block < BOUNDARY)],
        variants=WITH_ROOT,
    ),
    Scenario(
        "old_receipts_have_an_unknown_type",
        EXACT,
        [EditReceipts({"type": "0x55"}, lambda call: call.block < BOUNDARY)],
    ),
    Scenario(
        "receipts_have_only_hashes_and_logs",
        EXACT,
        [EditReceipts(dict.fromkeys(["type", "status", "cumulativeGasUsed", "logsBloom"]))],
        new_block_count=10,
    ),
    Scenario("no_block_receipts", EXACT, [NO_BLOCK_RECEIPTS], new_block_count=10),
    Scenario("no_receipts", EXACT, [NO_RECEIPTS], new_block_count=10),
    Scenario(
        "receipts_are_refused_in_unknown_words",
        EXACT,
        [Reply(Error("no handler for this procedure"), Route.RECEIPTS)],
        new_block_count=10,
    ),
    Scenario("no_receipts_and_no_blooms", EXACT, [NO_RECEIPTS, ZERO_BLOOMS]),
    Scenario(
        "evidence_disappears_after_the_backfill",
        EXACT,
        [Since(Stage.RESTART, NO_RECEIPTS, FULL_BLOOMS, lack_headers_below(900))],
        SHORT_CHAIN,
        restart_block=1_190,
    ),
    Scenario(
        "pruned_silently_after_the_backfill",
        EXACT,
        [Since(Stage.RESTART, prune_silently(900))],
        SHORT_CHAIN,
        restart_block=1_190,
        is_recheck_possible=False,
    ),
    Scenario(
        "receipts_have_other_transaction_hashes",
        EXACT,
        [
            Since(
                Stage.RESTART,
                Alter(
                    lambda log, _: log.block < 1_000, {"transactionHash": f"0x{'ab' * 32}"}, Route.RECEIPTS
                ),
            )
        ],
        SHORT_CHAIN,
        restart_block=1_190,
    ),
    Scenario(
        "old_receipts_are_null",
        STALLED,
        [refuse_below(200, None, Route.RECEIPTS)],
        Chain(400, own=range(400), other=[*range(400)] * 17),
    ),
    Scenario(
        "old_receipts_are_null_and_an_address_is_required",
        STALLED,
        [refuse_below(500, None, Route.RECEIPTS), ADDRESS_REQUIRED],
        SHORT_CHAIN,
        address_count=8,
    ),
    Scenario(
        "old_blooms_match_by_chance",
        STALLED,
        [
            refuse_below(500, None, Route.RECEIPTS),
            ADDRESS_REQUIRED,
            add_bloom_bits(compute_bloom([f"0x{1_001:040x}"]) | 2**50 - 1, match_all),
        ],
        SHORT_CHAIN,
        address_count=3_000,
    ),
    Scenario(
        "old_receipts_are_null_with_history_start_block",
        EXACT,
        [refuse_below(500, None, Route.RECEIPTS), ADDRESS_REQUIRED],
        SHORT_CHAIN,
        endpoint_options={"history_start_block": 0},
    ),
    Scenario("blooms_are_zero", EXACT, [ZERO_BLOOMS], new_block_count=10),
    Scenario("blooms_are_full", EXACT, [FULL_BLOOMS], new_block_count=10),
    Scenario("old_blooms_are_zero", EXACT, [replace_blooms(0, lambda call: call.block < BOUNDARY)]),
    Scenario("old_blooms_are_full", EXACT, [replace_blooms(FULL_BLOOM, lambda call: call.block < BOUNDARY)]),
    *(
        Scenario(
            f"{name}_old_blooms_have_extra_bits",
            EXACT,
            [
                add_bloom_bits(
                    EVENT_BLOOM, lambda call, step=step: call.block < BOUNDARY and not call.block % step
                )
            ],
        )
        for name, step in (("few", 100), ("all", 1))
    ),
    Scenario(
        "blooms_with_extra_bits_have_a_transaction_without_logs",
        STALLED,
        [add_bloom_bits(EVENT_BLOOM, lambda call: not call.block % 2)],
        Chain(2_000, other=[*range(2_000)] * 2, logless=range(0, 2_000, 4)),
    ),
    Scenario(
        "failed_transactions_are_only_in_old_blocks",
        STALLED,
        [],
        Chain(
            own=[1_401],
            other=Scattered(20),
            failed=range(200, 4_000, 5),
            failed_bloom=UNRELATED_BLOOM,
            has_state_roots=False,
            has_fresh_senders=True,
        ),
        variants=WITHOUT_ROOT,
    ),
    Scenario(
        "failed_transactions_are_among_the_events",
        EXACT,
        [],
        Chain(1_500, own=[700, 1_003, 1_201, 1_400], other=[5], failed=[300, 800, 900, 1_100]),
        variants=WITHOUT_ROOT,
    ),
    Scenario(
        "two_failed_transactions_precede_a_quiet_contract",
        EXACT,
        [],
        Chain(
            own=range(2_500, 6_000, 1_000),
            other=range(7, 6_000, 20),
            failed=[500, 1_500],
            has_state_roots=False,
        ),
        variants=WITHOUT_ROOT,
    ),
    Scenario(
        "failed_transactions_are_below_the_first_event",
        STALLED,
        [],
        Chain(1_500, own=[700, 1_003, 1_201, 1_400], other=[5], failed=[200, 300, 400]),
        variants=WITHOUT_ROOT,
    ),
    Scenario(
        "failed_transactions_with_history_start_block",
        EXACT,
        [],
        Chain(1_500, own=[700, 1_003, 1_201, 1_400], other=[5], failed=[200, 300, 400]),
        variants=WITHOUT_ROOT,
        endpoint_options={"history_start_block": 0},
    ),
    Scenario(
        "last_transaction_has_no_receipt_and_no_bloom",
        STALLED,
        [ZERO_BLOOMS],
        Chain(600, own=range(1, 400, 7), other=(), failed=[450]),
        variants=WITHOUT_ROOT,
    ),
    Scenario(
        "transaction_without_a_receipt_precedes_a_log",
        EXACT,
        [ZERO_BLOOMS],
        Chain(600, own=[*range(1, 400, 7), 550], other=(), failed=[450]),
        variants=WITHOUT_ROOT,
    ),
    *(
        Scenario(
            f"every_block_lacks_a_receipt_{name}",
            EXACT,
            faults,
            Chain(2_000, own=range(50, 1_700, 50), other=(), failed=range(50, 1_700, 50), failed_bloom=()),
            variants=WITHOUT_ROOT,
        )
        for name, faults in (("with_blooms", []), ("without_blooms", [ZERO_BLOOMS, NO_BLOCK_RECEIPTS]))
    ),
    *(
        Scenario(
            f"chain_starts_late_{name}",
            EXACT,
            [refuse_below(BOUNDARY, reply, Route.HEADER), refuse_below(BOUNDARY, reply or [], Route.RANGE)],
            LATE_CHAIN,
        )
        for name, reply in FIRST_BLOCK_REPLIES.items()
    ),
    Scenario(
        "chain_starts_at_block_1",
        EXACT,
        [set_parent_hash(1, None), refuse_below(1, Error("no such height"), Route.RANGE)],
        Chain(first_block=1),
    ),
    Scenario(
        "chain_starts_late_with_an_empty_parent_hash", EXACT, [set_parent_hash(BOUNDARY, "0x")], LATE_CHAIN
    ),
    Scenario(
        "chain_starts_late_beside_a_lagging_backend", EXACT, [Backend(0.3, Lag(BOUNDARY + 5))], LATE_CHAIN
    ),
    *require_history_start_block(Scenario("old_headers_are_null", EXACT, [NO_OLD_HEADERS])),
    *require_history_start_block(
        Scenario(
            "only_old_headers_are_refused",
            EXACT,
            [Reply(GETH_PRUNED, Route.HEADER, lambda call: 0 < call.block < BOUNDARY)],
        )
    ),
    *(
        row
        for number in (1_800, 2_500)
        for row in require_history_start_block(
            Scenario(
                f"old_headers_are_null_deployment_at_{number}",
                EXACT,
                [NO_OLD_HEADERS],
                Chain(own=range(number, 6_000, 2), other=range(1, 6_000)),
                start_block=1_200,
            )
        )
    ),
    Scenario(
        "old_headers_are_null_deployment_at_the_first_one",
        STALLED,
        [NO_OLD_HEADERS],
        Chain(own=[1, *range(BOUNDARY, 6_000, 2)], other=()),
    ),
    Scenario(
        "old_headers_are_null_first_log_is_late",
        STALLED,
        [NO_OLD_HEADERS],
        Chain(own=Scattered(7, 1_000), other=Scattered(3, 1_000)),
    ),
    Scenario(
        "old_headers_are_null_with_history_start_block",
        EXACT,
        [NO_OLD_HEADERS],
        Chain(own=Scattered(7, 3_000), other=Scattered(3, 3_000)),
        endpoint_options={"history_start_block": 0},
    ),
    Scenario(
        "old_headers_are_null_around_a_large_block",
        STALLED,
        [NO_OLD_HEADERS],
        Chain(own=[*range(1, 6_000, 7), *[1_000] * 400]),
    ),
    Scenario(
        "old_headers_are_null_above_the_last_log",
        STALLED,
        [NO_OLD_HEADERS, cap_range(100)],
        Chain(3_000, own=Scattered(1, 1, 1_000), other=()),
    ),
    *(
        Scenario(
            f"headers_of_a_catch_up_are_refused_{name}",
            expected,
            [Since(Stage.RESTART, Reply(error, Route.HEADER, lambda call: 200 < call.block < 2_500))],
            Chain(3_000, own=range(3_001)),
            restart_block=100,
        )
        for name, error, expected in (
            ("as_pruned", GETH_PRUNED, EXACT),
            ("in_unknown_words", Error("Archive requests require a personal token"), EXACT),
        )
    ),
    Scenario(
        "history_is_refused_for_a_while",
        EXACT,
        [During(Stage.BACKFILL, refuse_below(BOUNDARY, GETH_PRUNED), seconds=10)],
        timeout_seconds=400,
    ),
    Scenario(
        "history_is_empty_for_a_while",
        EXACT,
        [During(Stage.BACKFILL, prune_silently(BOUNDARY), seconds=10)],
        timeout_seconds=400,
    ),
    Scenario(
        "other_logs_have_no_block_hash",
        EXACT,
        [Alter(lambda log, _: log.address != OWN and log.row % 2, {"blockHash": None}, Route.DATA)],
        Chain(1_500, Scattered(2), Scattered(0.5)),
        max_call_count=3_000,
    ),
    *(
        Scenario(
            f"other_logs_have_null_data_in_{route.name.lower()}",
            EXACT,
            [Alter(lambda log, _: log.address != OWN, {"data": None}, route)],
            Chain(1_500, Scattered(2), Scattered(0.5)),
            max_call_count=3_000,
        )
        for route in (Route.LOGS, Route.RECEIPTS)
    ),
    Scenario(
        "logs_of_a_block_share_a_position",
        EXACT,
        [Alter(match_all, {"logIndex": "0x0", "transactionIndex": "0x0"}, Route.DATA)],
        Chain(300, own=[*range(2, 301, 2)] * 2, other=()),
    ),
    Scenario(
        "topic_conditions_are_ignored",
        EXACT,
        [IgnoreTopics()],
        Chain(1_000, own=range(1, 1_000, 4), other=(), anonymous=range(1, 1_000, 16)),
    ),
    Scenario(
        "second_endpoint_is_pruned", EXACT, other_endpoints=[Endpoint(refuse_below(BOUNDARY, ERIGON_PRUNED))]
    ),
    Scenario(
        "second_endpoint_is_pruned_silently",
        EXACT,
        [cap_range(200)],
        other_endpoints=[Endpoint(prune_silently(BOUNDARY), cap_range(200))],
    ),
    Scenario(
        "second_endpoint_refuses_logs", EXACT, other_endpoints=[Endpoint(Reply(UNSUPPORTED, Route.LOGS))]
    ),
    Scenario("second_endpoint_hangs_on_logs", EXACT, other_endpoints=[Endpoint(Delay(3_600, Route.LOGS))]),
    Scenario(
        "skipped_numbers_have_the_previous_header",
        EXACT,
        [Redirect(lambda number: number - (number % 1_000 == 999)), cap_range(1_000)],
        Chain(own=Scattered(800), other=(), skipped=range(999, 6_000, 1_000)),
    ),
    Scenario("first_numbers_are_skipped_and_parents_are_unlinked", EXACT, [UNLINKED_PARENTS], SKIPPING_CHAIN),
    Scenario(
        "range_cap_has_an_unknown_text_and_some_requests_hang",
        EXACT,
        [
            Reply(Error("declined"), Route.RANGE, lambda call: len(call.blocks) > 500),
            Backend(0.15, Delay(1_000, Route.RANGE)),
        ],
        Chain(20_000, own=Scattered(50)),
        chain_options={"recheck": False},
        is_recheck_possible=False,
        timeout_seconds=40,
    ),
    Scenario(
        "sparse_chain_skips_numbers_without_parent_links_and_a_backend_lags",
        EXACT,
        [
            UNLINKED_PARENTS,
            cap_range(200),
            After(lambda call: len(call.blocks) > 100, Backend(0.2, Lag(2_000))),
        ],
        replace(SKIPPING_CHAIN, own=[5, 700, *[*range(2_950, 3_001)] * 8], other=()),
    ),
    Scenario(
        "numbers_below_the_first_block_have_its_header",
        EXACT,
        [Redirect(lambda number: max(number, BOUNDARY))],
        LATE_CHAIN,
    ),
    Scenario(
        "any_address_although_one_is_required",
        EXACT,
        [ADDRESS_REQUIRED],
        Chain(300),
        address_count=None,
        new_block_count=5,
    ),
    Scenario(
        "blooms_match_by_two_logs_that_are_pruned_after_the_backfill",
        EXACT,
        [Since(Stage.RESTART, prune_silently(1_100))],
        Chain(
            1_500,
            own=[700, 1_003, 1_201, 1_400],
            other=[5, 200, 300, 400],
            anonymous=[200, 300, 400],
            has_other_topics=False,
        ),
        restart_block=1_490,
        is_recheck_possible=False,
    ),
    *(
        Scenario(
            f"{position}_endpoint_answers_logs_with_{name}",
            EXACT,
            first_faults,
            other_endpoints=[Endpoint(*second_faults)],
        )
        for name, error in (
            ("a_limit", Error("limit exceeded", -32_005)),
            ("a_rate_limit", Error("rate limit exceeded", 429)),
        )
        for position, first_faults, second_faults in (
            ("first", [Reply(error, Route.LOGS)], []),
            ("second", [], [Reply(error, Route.LOGS)]),
        )
    ),
    *require_history_start_block(
        Scenario(
            "old_headers_and_receipts_fail_in_unknown_words",
            EXACT,
            [Reply(Error("data is gone"), Route.HEADER | Route.RECEIPTS, lambda call: 0 < call.block < 400)],
            Chain(600),
        )
    ),
]
