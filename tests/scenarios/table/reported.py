"""Behaviour that is reported of real nodes and providers."""

from dataclasses import replace

from tests.scenarios.chain import OWN, SECOND, TOPIC, Chain, Scattered, format_hash, format_transaction_hash
from tests.scenarios.commitments import compute_bloom, format_bloom
from tests.scenarios.faults import (
    ADDRESS_REQUIRED,
    COSMOS_PRUNED,
    ERIGON_PRUNED,
    FULL_BLOOMS,
    GETH_PRUNED,
    INTERNAL_ERROR,
    UNKNOWN_BLOCK,
    All,
    Alter,
    Backend,
    During,
    EditHeaders,
    EditLogs,
    Error,
    Lag,
    Omit,
    Reply,
    ReplyError,
    Route,
    Since,
    Stage,
    cap_range,
    cap_silently,
    match_all,
    prune_silently,
    refuse_below,
    replace_blooms,
)
from tests.scenarios.scenario import EXACT, RECHECKED, STALLED, WITHOUT_ROOT, Endpoint, Scenario
from tests.scenarios.table.common import (
    BOUNDARY,
    HEAD_CHAIN,
    LATE_BLOCK,
    NEW_BLOCK_COUNT,
    SHORT_CHAIN,
    format_foreign_hash,
    omit_blocks,
    until_block,
)

BUSY_CHAIN = Chain(other=Scattered(0.7), logless=Scattered(3), has_state_roots=False)
PRUNING_ERRORS = {"geth": GETH_PRUNED, "erigon": ERIGON_PRUNED, "cosmos": COSMOS_PRUNED}
RETAINED_CHAIN = replace(BUSY_CHAIN, last_block=2_000, own=range(7, 2_000, 7))
REPORT_CHAIN = Chain(600, own=Scattered(1.5), other=Scattered(1), logless=Scattered(3), has_state_roots=False)
STATE_SYNC_CHAIN = replace(REPORT_CHAIN, system=range(4, 601, 16))
NULL_ROUNDS = range(3, 6_000, 7)
NULL_ROUND = Error("requested epoch was a null round")


def prune_like_erigon(error):
    """Only a query without conditions, and the receipts, show that blocks are pruned."""
    return All(
        prune_silently(BOUNDARY),
        refuse_below(BOUNDARY, error, Route.RECEIPTS),
        Reply(error, Route.LOGS, lambda call: call.block < BOUNDARY and not call.addresses + call.topics),
    )


def refuse_other_blocks(logs, _):
    if any(log.block < 1_500 and log.block % 7 for log in logs):
        raise ReplyError(GETH_PRUNED)
    return logs


def follow_report(name, faults, report, chain=REPORT_CHAIN, **options):
    """A backfill and ten new blocks are exact."""
    return Scenario(name, EXACT, faults, chain, report, new_block_count=10, **options)


ROWS = [
    *(
        Scenario(
            f"pruned_filters_are_empty_{name}_error",
            STALLED,
            [prune_like_erigon(error)],
            BUSY_CHAIN,
            "erigontech/erigon#16042",
        )
        for name, error in PRUNING_ERRORS.items()
    ),
    Scenario(
        "pruned_filters_are_empty_in_a_catch_up",
        STALLED,
        [Since(Stage.RESTART, prune_like_erigon(ERIGON_PRUNED))],
        BUSY_CHAIN,
        "erigontech/erigon#16042",
        restart_block=1_000,
    ),
    Scenario(
        "pruned_filters_are_empty_beside_an_archive",
        EXACT,
        [prune_like_erigon(ERIGON_PRUNED)],
        BUSY_CHAIN,
        "erigontech/erigon#16042",
        other_endpoints=[Endpoint()],
    ),
    *(
        Scenario(
            f"pruned_with_{name}_error",
            STALLED,
            [refuse_below(BOUNDARY, error)],
            BUSY_CHAIN,
            f"the history expiry of {name}",
        )
        for name, error in PRUNING_ERRORS.items()
    ),
    *(
        Scenario(
            f"pruned_below_the_start_block_{name}_error",
            EXACT,
            [refuse_below(BOUNDARY, error)],
            BUSY_CHAIN,
            f"the history expiry of {name}",
            start_block=BOUNDARY,
        )
        for name, error in PRUNING_ERRORS.items()
    ),
    *(
        Scenario(
            f"saved_blocks_expire_with_{name}_error",
            EXACT,
            [Since(Stage.RESTART, refuse_below(BOUNDARY, error))],
            BUSY_CHAIN,
            f"the history expiry of {name}",
            restart_block=5_400,
            new_block_count=5,
            is_recheck_possible=False,
        )
        for name, error in PRUNING_ERRORS.items()
    ),
    Scenario("pruned_silently", STALLED, [prune_silently(BOUNDARY)], BUSY_CHAIN, "paradigmxyz/reth#27002"),
    Scenario(
        "declared_contract_is_pruned_silently",
        STALLED,
        [prune_silently(BOUNDARY, OWN)],
        BUSY_CHAIN,
        "paradigmxyz/reth#27002",
    ),
    Scenario(
        "only_the_declared_contract_is_retained",
        EXACT,
        [
            EditLogs(refuse_other_blocks),
            Reply(GETH_PRUNED, Route.RECEIPTS, lambda call: call.block < 1_500 and call.block % 7),
        ],
        RETAINED_CHAIN,
        "reth's --prune.receiptslogfilter",
        endpoint_options={"history_start_block": 0},
    ),
    Scenario(
        "only_the_declared_contract_is_retained_without_the_setting",
        STALLED,
        [
            EditLogs(refuse_other_blocks),
            Reply(GETH_PRUNED, Route.RECEIPTS, lambda call: call.block < 1_500 and call.block % 7),
        ],
        RETAINED_CHAIN,
        "reth's --prune.receiptslogfilter",
    ),
    Scenario(
        "log_index_has_a_hole",
        EXACT,
        [omit_blocks(range(500, 800))],
        SHORT_CHAIN,
        "ethereum/go-ethereum#18198",
    ),
    Scenario(
        "log_index_lacks_one_block",
        EXACT,
        [omit_blocks([700])],
        replace(SHORT_CHAIN, own=range(7, 1_200, 7)),
        "ethereum/go-ethereum#21770",
    ),
    Scenario(
        "log_index_lacks_rare_blocks_beside_an_honest_endpoint",
        RECHECKED,
        [omit_blocks(range(500, 30_000, 1_000)), cap_range(1_000)],
        Chain(30_000, own=range(5, 30_000, 5), other=Scattered(10)),
        "base/node#487",
        other_endpoints=[Endpoint(cap_range(1_000))],
        timeout_seconds=120,
    ),
    Scenario(
        "responses_are_empty_at_random",
        EXACT,
        [Backend(0.4, Reply([], Route.LOGS)), cap_range(500)],
        report="base/node#487",
    ),
    Scenario(
        "backend_lags_far",
        EXACT,
        [Backend(0.4, Lag(1_500)), cap_range(500)],
        report="ethereum/go-ethereum#24078",
    ),
    Scenario(
        "backend_is_empty_for_ranges_beyond_its_head",
        EXACT,
        [Backend(0.4, Lag(5_000), Reply([], Route.RANGE, lambda call: call.blocks.stop > 5_001))],
        report="proxyd in consensus mode",
    ),
    *(
        Scenario(f"hidden_cap_of_{count}", EXACT, [cap_silently(count)], report=report)
        for count, report in ((100, "ethers-io/ethers.js#1389"), (256, "vechain/vechain-sdk-js#1049"))
    ),
    Scenario(
        "node_syncs_again",
        EXACT,
        [During(Stage.RESTART, Lag(1_500), seconds=20)],
        report="ponder-sh/ponder#2221",
        restart_block=3_000,
    ),
    Scenario(
        "logs_are_unordered",
        EXACT,
        [EditLogs(lambda logs, call: call.random.sample(logs, len(logs)))],
        report="moonbeam-foundation/moonbeam#1130",
        new_block_count=10,
    ),
    Scenario(
        "log_index_restarts_in_each_transaction",
        EXACT,
        [Alter(match_all, {"logIndex": "0x0"}, Route.DATA)],
        BUSY_CHAIN,
        "0xPolygon/cdk-erigon#452",
        new_block_count=10,
    ),
    Scenario(
        "endpoints_number_logs_differently",
        EXACT,
        [cap_range(200)],
        BUSY_CHAIN,
        "erigontech/erigon#16491",
        other_endpoints=[
            Endpoint(
                cap_range(200),
                Alter(
                    match_all,
                    lambda log: {"transactionIndex": hex(log.transaction_index + 1_000)},
                    Route.DATA,
                ),
            )
        ],
    ),
    Scenario(
        "receipts_number_logs_differently",
        EXACT,
        [Alter(match_all, lambda log: {"logIndex": hex(log.index + 1_000)})],
        HEAD_CHAIN,
        "sei-protocol/sei-chain#2153",
        new_block_count=10,
    ),
    Scenario(
        "state_sync_logs_are_outside_the_receipts",
        EXACT,
        [],
        replace(HEAD_CHAIN, own=Scattered(2), system=range(16, 321, 16)),
        "0xPolygon/bor#432",
        new_block_count=NEW_BLOCK_COUNT,
        max_lag_blocks=5,
    ),
    Scenario(
        "system_logs_are_served_only_by_hash",
        EXACT,
        [Omit(lambda log, _: log.is_system, Route.RANGE)],
        Chain(410, own=range(5, 400, 6), other=(), system=range(16, 401, 16)),
        "nanoreth#78",
    ),
    Scenario(
        "one_bloom_is_zero",
        EXACT,
        [replace_blooms(0, lambda call: call.block in (150, LATE_BLOCK))],
        HEAD_CHAIN,
        "l2beat/l2beat#10113",
        new_block_count=NEW_BLOCK_COUNT,
    ),
    Scenario(
        "blooms_are_of_the_previous_block",
        EXACT,
        [
            EditHeaders(
                lambda header: {
                    "logsBloom": format_bloom(
                        compute_bloom([OWN, TOPIC]) * (int(header["number"], 16) % 5 == 1)
                    )
                }
            )
        ],
        replace(HEAD_CHAIN, own=range(5, 321, 5), other=()),
        "cosmos/ethermint#247",
        new_block_count=NEW_BLOCK_COUNT,
    ),
    *(
        Scenario(
            f"null_rounds_are_{name}",
            EXACT,
            [Reply(reply, Route.HEADER, lambda call: call.block in NULL_ROUNDS), cap_range(500), *faults],
            Chain(skipped=NULL_ROUNDS),
            "Filecoin",
            new_block_count=10,
        )
        for name, reply, faults in (
            ("null", None, []),
            (
                "refused",
                NULL_ROUND,
                [
                    Reply(
                        NULL_ROUND,
                        Route.RANGE,
                        lambda call: call.block in NULL_ROUNDS or call.blocks[-1] in NULL_ROUNDS,
                    )
                ],
            ),
        )
    ),
    Scenario(
        "logs_never_have_the_header_hash",
        EXACT,
        [Alter(match_all, format_foreign_hash, Route.DATA)],
        HEAD_CHAIN,
        "XinFinOrg/XDPoSChain#229",
        new_block_count=10,
    ),
    Scenario(
        "address_is_required", EXACT, [ADDRESS_REQUIRED], BUSY_CHAIN, "public endpoints", new_block_count=10
    ),
    Scenario(
        "new_block_has_no_logs_at_first",
        EXACT,
        [until_block(LATE_BLOCK + 2, omit_blocks([LATE_BLOCK]))],
        HEAD_CHAIN,
        "ponder-sh/ponder#1852",
        new_block_count=NEW_BLOCK_COUNT,
    ),
    Scenario(
        "new_receipts_have_no_logs_at_first",
        EXACT,
        [FULL_BLOOMS, until_block(LATE_BLOCK + 1, omit_blocks([LATE_BLOCK], Route.DATA))],
        HEAD_CHAIN,
        "filecoin-project/lotus#12078",
        new_block_count=NEW_BLOCK_COUNT,
    ),
    Scenario(
        "transaction_is_listed_in_two_blocks",
        EXACT,
        [
            EditHeaders(
                lambda header: {
                    "transactions": [*header["transactions"], format_transaction_hash(LATE_BLOCK - 1, 0)]
                },
                lambda call: call.block == LATE_BLOCK,
            )
        ],
        HEAD_CHAIN,
        "crypto-org-chain/cronos#1263",
        new_block_count=NEW_BLOCK_COUNT,
        max_lag_blocks=7,
    ),
    Scenario(
        "log_replica_stays_on_an_abandoned_branch",
        EXACT,
        [
            FULL_BLOOMS,
            Reply(None, Route.BLOCK_RECEIPTS, lambda call: call.is_by_hash),
            until_block(
                310,
                omit_blocks(range(275, 278)),
                Reply(UNKNOWN_BLOCK, Route.HASH, lambda call: call.block in range(275, 278)),
            ),
        ],
        replace(HEAD_CHAIN, block_seconds=0.5, finality_depth=20),
        "a gateway with a replica for logs",
        new_block_count=55,
    ),
    Scenario(
        "failed_transactions_have_blooms_and_no_receipts",
        EXACT,
        [],
        Chain(failed=Scattered(30, 100, 5_900)),
        "Ethermint",
        variants=WITHOUT_ROOT,
    ),
    Scenario(
        "first_state_sync_log_is_in_a_new_block",
        EXACT,
        [],
        replace(HEAD_CHAIN, own=range(2, 321, 2), other=range(321), system=[LATE_BLOCK]),
        "0xPolygon/bor#432",
        new_block_count=NEW_BLOCK_COUNT,
    ),
    Scenario(
        "first_state_sync_log_is_beside_an_event",
        EXACT,
        [],
        replace(HEAD_CHAIN, system=[LATE_BLOCK]),
        "0xPolygon/bor#432",
        new_block_count=NEW_BLOCK_COUNT,
    ),
    Scenario(
        "one_new_bloom_is_stale",
        EXACT,
        [replace_blooms(compute_bloom([SECOND]), lambda call: call.block == LATE_BLOCK)],
        HEAD_CHAIN,
        "l2beat/l2beat#10113",
        new_block_count=NEW_BLOCK_COUNT,
    ),
    follow_report(
        "queries_without_an_address_get_one_log",
        [EditLogs(lambda logs, call: logs if call.addresses else logs[:1])],
        "oasisprotocol/oasis-web3-gateway#142",
    ),
    follow_report(
        "wide_ranges_lack_some_blocks",
        [Omit(lambda log, call: len(call.blocks) > 100 and log.block % 2)],
        "NethermindEth/nethermind#1980",
    ),
    follow_report(
        "wide_ranges_are_empty",
        [Omit(lambda _, call: len(call.blocks) > 100)],
        "filecoin-project/ref-fvm#1206",
    ),
    follow_report(
        "filters_find_nothing_in_a_tenth",
        [omit_blocks(range(240, 300))],
        "openethereum/parity-ethereum#11005",
    ),
    follow_report(
        "topic_filters_omit_state_sync_logs",
        [Omit(lambda log, call: log.is_system and call.topics)],
        "erigontech/erigon#16339",
        STATE_SYNC_CHAIN,
    ),
    follow_report(
        "state_sync_logs_have_index_0",
        [Alter(lambda log, _: log.is_system, {"logIndex": "0x0"})],
        "erigontech/erigon#17249",
        STATE_SYNC_CHAIN,
    ),
    follow_report(
        "receipts_are_null",
        [Reply(None, Route.RECEIPTS)],
        "hiero-ledger/hiero-json-rpc-relay#5695",
        replace(REPORT_CHAIN, own=[*range(3, 601, 3), *[301] * 50]),
    ),
    follow_report(
        "receipts_have_other_transaction_hashes",
        [Alter(match_all, lambda log: {"transactionHash": format_hash(5, log.row)}, Route.RECEIPTS)],
        "loomnetwork/loomchain#1514",
    ),
    *(
        follow_report(
            f"two_headers_are_{name}",
            [Reply(reply, Route.HEADER, lambda call: call.block in (300, 591))],
            report,
        )
        for name, reply, report in (
            ("null", None, "aurora-is-near/aurora-engine#624"),
            ("errors", INTERNAL_ERROR, "cosmos/evm#1107"),
        )
    ),
    follow_report(
        "alternative_topics_match_nothing",
        [Omit(lambda _, call: len(call.topics) > 1)],
        "skalenetwork/skaled#1030",
        topic_count=3,
    ),
    follow_report(
        "to_block_is_exclusive",
        [Omit(lambda log, call: log.block == call.blocks[-1], Route.RANGE)],
        "filecoin-project/ref-fvm#1285",
    ),
    follow_report("logs_are_repeated", [EditLogs(lambda logs, _: logs * 2)], "filecoin-project/ref-fvm#1350"),
    follow_report(
        "hash_filters_without_an_address_are_empty",
        [Omit(lambda _, call: not call.addresses, Route.HASH)],
        "evmos/ethermint#861",
    ),
    follow_report("hash_filters_fail", [Reply(INTERNAL_ERROR, Route.HASH)], "okx/exchain#619"),
    follow_report(
        "block_receipts_have_one_log_each",
        [Omit(lambda log, _: log.index > 0, Route.BLOCK_RECEIPTS)],
        "hiero-ledger/hiero-json-rpc-relay#5043",
        replace(REPORT_CHAIN, has_shared_transactions=True),
    ),
    follow_report(
        "block_receipts_fail", [Reply(INTERNAL_ERROR, Route.BLOCK_RECEIPTS)], "sei-protocol/sei-chain#1815"
    ),
    follow_report("block_receipts_are_empty", [Reply([], Route.BLOCK_RECEIPTS)], "paradigmxyz/reth#7626"),
    follow_report(
        "headers_by_hash_are_null",
        [Reply(None, Route.HEADER, lambda call: call.is_by_hash)],
        "crypto-org-chain/cronos#856",
    ),
]
