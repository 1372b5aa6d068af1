"""An endpoint serves a false log for a while. Evidence or an operator's repair removes it afterwards."""

import itertools
from dataclasses import replace

from tests.scenarios.chain import CREATION_TOPIC, FACTORY, OWN, POLYGON_CHAIN_ID, TOPIC, Chain, Log
from tests.scenarios.faults import (
    ADDRESS_REQUIRED,
    NO_RECEIPTS,
    After,
    Alter,
    Delay,
    During,
    EditLogs,
    Omit,
    Reply,
    Route,
    Since,
    Stage,
    When,
    prune_silently,
)
from tests.scenarios.scenario import (
    BOTH_VARIANTS,
    DETECTED,
    EXACT,
    RECHECKED,
    STALLED,
    WITH_ROOT,
    WITHOUT_ROOT,
    Endpoint,
    Outcome,
    Scenario,
)
from tests.scenarios.table.late_evidence import OUTAGES

FALSE_BLOCK = 205
CHAIN = Chain(400, own=range(7, 400, 10), other=range(5, 400, 10), child=[153, 253, 303])
"""The only transaction of `FALSE_BLOCK` has a log of an undeclared contract."""
FAULT_SECONDS = 60
FALSE_EVENT = Log(FALSE_BLOCK, 10**6, 900, 900, OWN, (TOPIC,), False)
FALSE_CREATION = replace(FALSE_EVENT, address=FACTORY, topics=(CREATION_TOPIC,)).change(
    data=f"0x{'01' + 'd0' * 19:0>64}"
)
FALSE_LOGS = {
    "event_of_a_listed_transaction": replace(FALSE_EVENT, index=1, transaction_index=0),
    "creation_of_a_listed_transaction": replace(FALSE_CREATION, index=1, transaction_index=0),
}
"""The root refutes these."""
LISTED_EVENT, LISTED_CREATION = FALSE_LOGS.values()
ADMITTED_EVENT = replace(LISTED_EVENT, block=207)
"""Its transaction has a true event of the same contract."""
FAR_INDEX = {"transactionIndex": hex(900)}
EARLY_CREATION = replace(LISTED_CREATION, block=5)
SYSTEM_LOGS = {
    "event_of_no_transaction": FALSE_EVENT,
    "creation_of_no_transaction": FALSE_CREATION,
    "system_event": replace(FALSE_EVENT, index=1, transaction_index=1),
    "system_creation": replace(FALSE_CREATION, index=1, transaction_index=1),
}
"""Nothing tells these from true ones that the endpoint has lost."""


def add_log(log, route=Route.LOGS):
    def edit_logs(logs, call):
        is_requested = (
            log.block in call.blocks
            and log.address in (call.addresses or [log.address])
            and log.topics[0] in (call.topics or log.topics)
        )
        return sorted([*logs, log], key=lambda item: (item.block, item.index)) if is_requested else logs

    return EditLogs(edit_logs, route)


def start_at_block_check(*faults):
    """The backfill and the recheck are right, so it is a verification that stores the false log."""
    fault = After(lambda call: call.route == Route.HASH and call.block == FALSE_BLOCK, *faults)
    return During(Stage.BACKFILL, fault, seconds=FAULT_SECONDS)


def end_at_examination(log):
    """Only the block's hash shows `log`, and no longer once admission examines its omission."""
    reads = []

    def is_active(call):
        if call.route == Route.HASH and call.block == FALSE_BLOCK:
            reads.append(call.addresses in ((), (log.address,)) and len(call.topics) < 2)
        return call.stage == Stage.BACKFILL and not any(reads[2:])

    return start_at_block_check(When(is_active, add_log(log, Route.HASH)))


def withhold_receipts(read_count):
    """After `read_count` reads of them, the repair cannot remove the false log from its other segments."""
    counter = itertools.count()
    fault = When(
        lambda call: (
            call.route == Route.BLOCK_RECEIPTS and call.block == FALSE_BLOCK and next(counter) >= read_count
        ),
        Reply(None, Route.RECEIPTS),
    )
    return [During(Stage.RESTART, fault, seconds=30), Reply(None, Route.TRANSACTION_RECEIPT)]


def add_to_queries(log, indexes):
    """`indexes` selects among the queries of the block of `log`, in their order."""
    counter = itertools.count()
    return When(
        lambda call: call.route in Route.LOGS and log.block in call.blocks and next(counter) in indexes,
        add_log(log),
    )


def build_row(name, faults, expected=RECHECKED, **options):
    return Scenario(name, expected, faults, CHAIN, is_every_query_wrong=expected != EXACT, **options)


WITHHELD_RECEIPTS = When(lambda call: call.block == FALSE_BLOCK, Reply(None, Route.RECEIPTS))
REPAIR = {"repair_delay": FAULT_SECONDS + 5}
RECHECK_REQUIRED = {"required_assurance": "rechecked"}
RESTART = {"restart_block": 390}
POLYGON_CHAIN = replace(CHAIN, chain_id=POLYGON_CHAIN_ID)
NO_SYSTEM_LOGS = Omit(lambda log, _: log.is_system)
CONTRADICTIONS = (
    ("system_event", CHAIN, BOTH_VARIANTS, add_log(SYSTEM_LOGS["system_event"]), []),
    ("system_event_of_polygon", POLYGON_CHAIN, WITH_ROOT, add_log(SYSTEM_LOGS["system_event"]), []),
    ("event_without_receipts", CHAIN, WITHOUT_ROOT, add_log(ADMITTED_EVENT, Route.DATA), [NO_RECEIPTS]),
    (
        "only_log_without_receipts",
        replace(CHAIN, other=(), logless=[FALSE_BLOCK]),
        WITHOUT_ROOT,
        add_log(replace(LISTED_EVENT, index=0), Route.DATA),
        [NO_RECEIPTS],
    ),
    (
        "event_without_unfiltered_queries",
        CHAIN,
        WITHOUT_ROOT,
        add_log(ADMITTED_EVENT, Route.DATA),
        [NO_RECEIPTS, ADDRESS_REQUIRED],
    ),
    (
        "event_with_another_transaction_hash",
        CHAIN,
        BOTH_VARIANTS,
        add_log(LISTED_EVENT.change(transactionHash="0x" + "ab" * 32)),
        [],
    ),
)

ROWS = [
    *(
        build_row(f"{name}_is_refuted", [During(Stage.BACKFILL, add_log(log))], variants=WITH_ROOT, **RESTART)
        for name, log in FALSE_LOGS.items()
    ),
    *(
        build_row(
            f"{name}_is_refused",
            [During(Stage.BACKFILL, add_log(log))],
            frozenset({Outcome.WITHDRAWN}),
            variants=WITHOUT_ROOT,
            **RESTART,
        )
        for name, log in FALSE_LOGS.items()
    ),
    build_row(
        "root_refutes_a_log_that_is_still_served",
        [add_log(FALSE_LOGS["event_of_a_listed_transaction"])],
        variants=WITH_ROOT,
    ),
    *(
        row
        for name, log in (FALSE_LOGS | SYSTEM_LOGS).items()
        for options in [REPAIR | {"exact_variants": WITH_ROOT if name in FALSE_LOGS else ()}]
        for row in (
            build_row(f"{name}_is_repaired", [start_at_block_check(add_log(log))], **options),
            build_row(
                f"{name}_is_repaired_after_a_restart",
                [start_at_block_check(add_log(log))],
                restart_delays=(FAULT_SECONDS,),
                **options,
            ),
            build_row(
                f"{name}_is_repaired_beside_an_honest_endpoint",
                [start_at_block_check(add_log(log))],
                EXACT,
                other_endpoints=[Endpoint()],
                **REPAIR,
            ),
        )
    ),
    *(
        build_row(
            f"finding_about_{name}_ends", [end_at_examination(log)], EXACT, min_hold_seconds=20, **options
        )
        for name, log, options in (
            ("a_repaired_event_of_no_transaction", FALSE_EVENT, REPAIR),
            ("a_repaired_creation_of_no_transaction", FALSE_CREATION, REPAIR),
            ("a_repaired_creation_of_a_listed_transaction", LISTED_CREATION, REPAIR),
            ("a_repaired_event", SYSTEM_LOGS["system_event"], REPAIR),
            ("a_repaired_creation", SYSTEM_LOGS["system_creation"], REPAIR),
        )
    ),
    *(
        build_row(
            f"finding_about_{name}_ends",
            [end_at_examination(log), During(Stage.BACKFILL, WITHHELD_RECEIPTS, seconds=12)],
            EXACT,
            min_hold_seconds=20,
            variants=WITH_ROOT,
            **options,
        )
        for name, log, options in (
            ("a_refuted_event", LISTED_EVENT, {}),
            ("a_refuted_creation", LISTED_CREATION, {}),
            ("a_refuted_creation_of_an_earlier_leader", LISTED_CREATION, {"restart_delays": (14,)}),
        )
    ),
    *(
        build_row(
            f"repair_stalls_after_{count}_reads_of_receipts",
            [During(Stage.BACKFILL, add_log(SYSTEM_LOGS["system_creation"])), *withhold_receipts(count)],
            chain_options={"required_assurance": "fetched"},
            variants=WITH_ROOT,
            repair_delay=1,
            **RESTART,
        )
        for count in (2, 3, 4)
    ),
    build_row(
        "creation_is_repaired_without_receipts",
        [start_at_block_check(add_log(FALSE_CREATION)), NO_RECEIPTS],
        endpoint_options={"history_start_block": 0},
        **REPAIR,
    ),
    *(
        build_row(
            f"repair_ends_a_finding_about_an_unsaved_block_from_queries_{indexes.start}_to_{indexes.stop}",
            [During(Stage.BACKFILL, add_to_queries(EARLY_CREATION, indexes), seconds=15), NO_RECEIPTS],
            EXACT,
            endpoint_options={"history_start_block": 0},
            variants=WITH_ROOT,
            repair_delay=20,
        )
        for indexes in (range(6), range(7, 12), range(15, 20), range(15, 45))
    ),
    *(
        Scenario(
            f"{name}_is_in_the_receipts_of_endpoint_{index}",
            EXACT,
            faults[index],
            CHAIN,
            other_endpoints=[Endpoint(*faults[1 - index])],
            expected_without_root=STALLED,
        )
        for name, log in FALSE_LOGS.items()
        for faults in [([add_log(log, Route.DATA)], [])]
        for index in range(2)
    ),
    *(
        Scenario(
            f"disputed_{name}_is_repaired",
            EXACT,
            [During(Stage.BACKFILL, add_log(log, Route.DATA), seconds=FAULT_SECONDS)],
            CHAIN,
            other_endpoints=[Endpoint()],
            variants=WITHOUT_ROOT,
            **REPAIR,
        )
        for name, log in FALSE_LOGS.items()
    ),
    *(
        Scenario(
            f"{name}_is_served_by_endpoint_{index}",
            expected,
            faults[index],
            CHAIN,
            other_endpoints=[Endpoint(*faults[1 - index])],
            expected_without_root=DETECTED,
        )
        for name, expected, fault in (
            ("event_that_the_bloom_admits", RECHECKED, add_log(ADMITTED_EVENT, Route.DATA)),
            ("event_of_no_transaction", DETECTED, add_log(FALSE_EVENT)),
        )
        for faults in [([fault], [])]
        for index in range(2)
    ),
    *(
        Scenario(
            f"{name}_{'of_a_new_block_' * is_new}is_served_beside_an_honest_endpoint",
            STALLED,
            [fault],
            replace(chain, last_block=215) if is_new else chain,
            variants=variants,
            other_endpoints=[Endpoint(*other_faults)],
            chain_options=RECHECK_REQUIRED,
            new_block_count=15 * is_new,
            timeout_seconds=90 if is_new else 30,
        )
        for name, chain, variants, fault, other_faults in CONTRADICTIONS
        for is_new in (False, True)
    ),
    *(
        Scenario(
            f"dispute_outlasts_an_outage_of_the_honest_endpoint{suffix}",
            STALLED,
            [add_log(SYSTEM_LOGS["system_event"])],
            replace(CHAIN, system=range(3, 400, 10)),
            variants=WITH_ROOT,
            other_endpoints=[Endpoint(When(is_down, OUTAGES["errors"]))],
            chain_options=RECHECK_REQUIRED,
            restart_delays=restart_delays,
            min_hold_seconds=40,
            timeout_seconds=60,
        )
        for suffix, restart_delays, is_down in (
            ("", (), lambda call: 5 < call.seconds < 17),
            ("_and_a_restart", (17,), lambda call: 15 < call.seconds < 35),
        )
    ),
    *(
        Scenario(
            f"endpoint_without_receipts_omits_{name}",
            expected,
            [],
            replace(CHAIN, own=[*CHAIN.own, 207]),
            variants=WITHOUT_ROOT,
            other_endpoints=[Endpoint(NO_RECEIPTS, Omit(predicate))],
            timeout_seconds=60,
        )
        # Only a gap in `logIndex` or the bloom tells an omission from the other endpoint's false log.
        for name, expected, predicate in (
            ("a_first_log", EXACT, lambda log, _: (log.block, log.index) == (207, 0)),
            ("a_block", EXACT, lambda log, _: log.block == 207),
            (
                "a_log_from_filtered_queries",
                EXACT,
                lambda log, call: (log.block, log.index) == (207, 1) and call.topics,
            ),
            ("a_last_log", STALLED, lambda log, _: (log.block, log.index) == (207, 1)),
        )
    ),
    Scenario(
        "removal_of_the_endpoint_that_lacks_a_system_log_ends_the_refusal",
        EXACT,
        [],
        replace(CHAIN, system=[FALSE_BLOCK]),
        other_endpoints=[Endpoint(NO_SYSTEM_LOGS, is_removed=True)],
        **RESTART,
    ),
    *(
        Scenario(
            f"{'first' if is_first else 'second'}_endpoint_lacks_{name}",
            expected,
            [NO_SYSTEM_LOGS] * is_first,
            replace(chain, last_block=230, system=range(first_block, 230, 10)),
            variants=WITH_ROOT,
            other_endpoints=[Endpoint(*[NO_SYSTEM_LOGS] * (not is_first))],
            chain_options=RECHECK_REQUIRED,
            new_block_count=30,
            timeout_seconds=90,
        )
        for name, chain, first_block, expected in (
            ("all_system_logs_of_polygon", POLYGON_CHAIN, 5, EXACT),
            ("the_first_system_log_in_a_new_block", CHAIN, FALSE_BLOCK, STALLED),
        )
        for is_first in (True, False)
    ),
    Scenario(
        "old_system_log_delays_no_new_block_beside_a_slow_endpoint",
        EXACT,
        [],
        replace(CHAIN, last_block=230, system=range(5, 200, 10)),
        variants=WITH_ROOT,
        other_endpoints=[Endpoint(Since(Stage.HEAD, Delay(3, Route.LOGS)))],
        chain_options=RECHECK_REQUIRED,
        new_block_count=30,
        max_lag_blocks=2,
    ),
    Scenario(
        "pruned_endpoint_disputes_no_system_log",
        EXACT,
        [Omit(lambda log, _: log.is_system, Route.RANGE)],
        replace(CHAIN, system=range(2, 400, 20)),
        other_endpoints=[Endpoint(prune_silently(300))],
    ),
    Scenario(
        "disputed_event_that_the_bloom_admits_is_repaired",
        EXACT,
        [During(Stage.BACKFILL, add_log(ADMITTED_EVENT, Route.DATA), seconds=FAULT_SECONDS)],
        CHAIN,
        other_endpoints=[Endpoint()],
        variants=WITHOUT_ROOT,
        **REPAIR,
    ),
    *(
        Scenario(
            f"added_endpoint_lacks_a_system_log_{name}",
            expected,
            [*faults],
            replace(chain, system=[FALSE_BLOCK] * count),
            other_endpoints=[Endpoint(NO_SYSTEM_LOGS, is_added=True)],
            min_hold_seconds=60,
            **RESTART,
        )
        for name, expected, chain, count, faults in (
            (
                "far_beyond_the_block",
                STALLED,
                POLYGON_CHAIN,
                1,
                [Alter(lambda log, _: log.is_system, FAR_INDEX)],
            ),
            ("after_20_others", EXACT, POLYGON_CHAIN, 21, []),
            ("on_an_unknown_chain", STALLED, CHAIN, 1, []),
        )
    ),
    Scenario(
        "refetch_removes_a_false_log_of_an_unfinalized_block",
        RECHECKED,
        # The block check finds the omission, so all blocks are fetched again. The chain has stopped.
        [
            During(Stage.BACKFILL, add_log(replace(ADMITTED_EVENT, block=2_997)), seconds=3),
            Omit(lambda log, _: log.block == 207, Route.RANGE),
        ],
        Chain(3_000, own=range(7, 3_000, 10), other=range(5, 3_000, 10)),
        variants=WITHOUT_ROOT,
        chain_options=RECHECK_REQUIRED,
        is_every_query_wrong=True,
        min_hold_seconds=10,
        timeout_seconds=20,
    ),
    build_row(
        "repair_keeps_the_events_of_pruned_blocks",
        [During(Stage.RESTART, prune_silently(250))],
        frozenset({Outcome.REPAIR_FAILED}),
        exact_variants=BOTH_VARIANTS,
        repair_delay=5,
        **RESTART,
    ),
]
