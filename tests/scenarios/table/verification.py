"""No kind of omission survives an honest second endpoint, or `required_assurance = "proven"`."""

from dataclasses import replace

from tests.scenarios.chain import FACTORY, OWN, ZERO_HASH, Chain, Scattered
from tests.scenarios.faults import (
    ERIGON_PRUNED,
    FULL_BLOOMS,
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    Alter,
    Backend,
    Delay,
    During,
    EditLogs,
    Omit,
    Route,
    Stage,
    cap_range,
    cap_silently,
    lose_logs,
    prune_silently,
    refuse_below,
    replace_blooms,
)
from tests.scenarios.scenario import (
    EXACT,
    RECHECKED,
    STALLED,
    WITH_ROOT,
    WITHOUT_ROOT,
    Endpoint,
    Outcome,
    Scenario,
)
from tests.scenarios.table.common import lack_headers_below, omit_blocks

CHAIN = Chain(
    800, own=[*range(3, 800, 10)] * 2, other=Scattered(4), has_state_roots=False, has_fresh_senders=True
)
RARE_BLOCKS = range(53, 800, 100)
"""One in each range that `RANGE_CAP` allows, so that the faulty endpoint serves some of them."""
RANGE_CAP = cap_range(100)


def is_rare(log, _):
    return log.block in RARE_BLOCKS


def is_rare_single(log, _):
    return log.block in RARE_BLOCKS and log.address == OWN and log.row % 2


def is_rare_call(call):
    return call.block in RARE_BLOCKS


def add_false_logs(logs, call):
    false_logs = (replace(log, index=99, row=log.row + 10**6) for log in logs if is_rare_single(log, call))
    return sorted([*logs, *false_logs], key=lambda log: (log.block, log.index))


QUERY_OMISSIONS = {
    "rare_blocks": [Omit(is_rare)],
    "rare_logs": [Omit(is_rare_single)],
    "rare_logs_of_address_filters": [Omit(lambda log, call: call.addresses and is_rare_single(log, call))],
    "rare_logs_of_topic_filters": [Omit(lambda log, call: call.topics and is_rare_single(log, call))],
    "rare_logs_of_wide_ranges": [Omit(lambda log, call: len(call.blocks) > 10 and is_rare_single(log, call))],
    "rare_logs_on_one_backend": [Backend(0.5, Omit(is_rare_single))],
    "rare_logs_are_altered": [Alter(is_rare_single, {"data": ZERO_HASH})],
    "hole": [omit_blocks(range(330, 370))],
    "irregular_cap": [Backend(0.5, cap_silently(13, "partition"))],
    "trailing_index": [During(Stage.BACKFILL, omit_blocks(range(700, 801)), seconds=20)],
    "rare_blocks_with_zero_blooms": [Omit(is_rare), replace_blooms(0, is_rare_call)],
}
"""The receipts have these logs."""
TOTAL_OMISSIONS = {
    "rare_blocks_and_their_receipts": [lose_logs(is_rare)],
    "rare_logs_also_in_receipts": [Omit(is_rare_single, Route.DATA)],
    "rare_logs_are_altered_also_in_receipts": [Alter(is_rare_single, {"data": ZERO_HASH}, Route.DATA)],
    "rare_blocks_without_receipt_methods": [Omit(is_rare), NO_RECEIPTS],
    "pruned_contract": [prune_silently(300, OWN)],
    "pruned_contract_and_old_headers": [prune_silently(300, OWN), lack_headers_below(500)],
    "pruned_with_emptied_receipts": [Omit(lambda log, _: log.block < 300, Route.DATA), FULL_BLOOMS],
    "pruned_with_an_unknown_error": [
        Omit(lambda log, _: log.block < 300),
        refuse_below(300, ERIGON_PRUNED, Route.RECEIPTS),
    ],
}
SPECIAL_OMISSIONS = {
    "creation": ([Omit(lambda log, _: log.address == FACTORY)], replace(CHAIN, child=range(335, 800, 10))),
    "system_logs": (
        [Omit(lambda log, _: log.is_system, Route.RANGE)],
        replace(CHAIN, system=range(77, 800, 100)),
    ),
}
OMISSIONS = {
    name: (faults, CHAIN) for name, faults in (QUERY_OMISSIONS | TOTAL_OMISSIONS).items()
} | SPECIAL_OMISSIONS
UNDECIDABLE_WITHOUT_ROOT = "rare_logs_also_in_receipts", "rare_logs_are_altered_also_in_receipts"
SKIPPED_INDEX = Omit(lambda log, _: log.block in RARE_BLOCKS and log.index == 0, Route.DATA)
"""The receipts then start at `logIndex` 1, which tells this omission from another endpoint's false log."""
OWN_CHAIN = replace(CHAIN, other=())
PROVEN, RECHECK_REQUIRED = ({"required_assurance": level} for level in ("proven", "rechecked"))

ROWS = [
    *(
        Scenario(
            f"second_endpoint_{name}",
            EXACT,
            [*faults, RANGE_CAP],
            chain,
            other_endpoints=[Endpoint(RANGE_CAP)],
            timeout_seconds=120,
            # Without a root, nothing shows which of two self-consistent endpoints has the right data.
            expected_without_root=STALLED if name in UNDECIDABLE_WITHOUT_ROOT else None,
        )
        for name, (faults, chain) in OMISSIONS.items()
    ),
    *(
        Scenario(
            f"proven_{name}",
            STALLED if name in TOTAL_OMISSIONS else EXACT,
            faults,
            chain,
            variants=WITH_ROOT,
            chain_options=PROVEN,
        )
        for name, (faults, chain) in OMISSIONS.items()
    ),
    *(
        Scenario(f"proven_{name}", STALLED, *OMISSIONS[name], variants=WITHOUT_ROOT, chain_options=PROVEN)
        for name in ("rare_logs", "rare_logs_also_in_receipts", "pruned_with_emptied_receipts")
    ),
    Scenario(
        "proven_beside_an_honest_endpoint",
        EXACT,
        *OMISSIONS["rare_logs_also_in_receipts"],
        variants=WITH_ROOT,
        chain_options=PROVEN,
        other_endpoints=[Endpoint(Delay(0.1, Route.BLOCKS))],
    ),
    Scenario(
        "proven_without_block_receipts",
        EXACT,
        [Omit(is_rare), NO_BLOCK_RECEIPTS],
        CHAIN,
        variants=WITH_ROOT,
        chain_options=PROVEN,
        new_block_count=10,
    ),
    Scenario(
        "rechecked_beside_an_honest_endpoint",
        EXACT,
        [Omit(is_rare_single), RANGE_CAP],
        CHAIN,
        chain_options=RECHECK_REQUIRED,
        other_endpoints=[Endpoint(RANGE_CAP)],
    ),
    Scenario(
        "honest_endpoint_is_added_later",
        RECHECKED,
        [Omit(is_rare_single, Route.DATA), RANGE_CAP],
        CHAIN,
        other_endpoints=[Endpoint(RANGE_CAP, is_added=True)],
        restart_block=790,
        is_every_query_wrong=True,
        exact_variants=WITH_ROOT,
        expected_without_root=RECHECKED | {Outcome.WITHDRAWN},
    ),
    *(
        Scenario(
            f"receipts_skip_a_log_index_{name}",
            expected,
            [*faults, RANGE_CAP],
            OWN_CHAIN,
            variants=WITHOUT_ROOT,
            other_endpoints=[endpoint],
            restart_block=790 if endpoint.is_added else None,
            is_every_query_wrong=expected is RECHECKED,
            timeout_seconds=120,
        )
        for name, expected, faults, endpoint in (
            ("beside_an_honest_endpoint", EXACT, [SKIPPED_INDEX], Endpoint(RANGE_CAP)),
            ("until_an_honest_one_is_added", RECHECKED, [SKIPPED_INDEX], Endpoint(RANGE_CAP, is_added=True)),
            ("on_an_added_endpoint", EXACT, [], Endpoint(SKIPPED_INDEX, RANGE_CAP, is_added=True)),
        )
    ),
    Scenario(
        "second_endpoint_across_restarts",
        EXACT,
        [Omit(is_rare_single), RANGE_CAP],
        CHAIN,
        other_endpoints=[Endpoint(RANGE_CAP)],
        restart_delays=(3, 3, 3),
    ),
    Scenario(
        "second_endpoint_has_false_logs",
        RECHECKED,
        [RANGE_CAP],
        CHAIN,
        other_endpoints=[Endpoint(RANGE_CAP, EditLogs(add_false_logs))],
    ),
    Scenario(
        "faulty_endpoint_is_added_later",
        EXACT,
        [RANGE_CAP],
        CHAIN,
        other_endpoints=[Endpoint(Omit(is_rare_single, Route.DATA), RANGE_CAP, is_added=True)],
        restart_block=790,
        expected_without_root=STALLED,
    ),
    Scenario(
        "altering_endpoint_is_added_later",
        EXACT,
        [RANGE_CAP],
        CHAIN,
        other_endpoints=[
            Endpoint(Alter(is_rare_single, {"data": ZERO_HASH}, Route.DATA), RANGE_CAP, is_added=True)
        ],
        restart_block=790,
        expected_without_root=STALLED,
    ),
]
