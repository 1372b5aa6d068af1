"""Verification corrects `logIndex` and `transactionIndex`, and gives each block one numbering."""

from dataclasses import replace

from tests.scenarios.chain import OWN, Chain
from tests.scenarios.faults import NO_RECEIPTS, Alter, During, Lag, Route, Stage
from tests.scenarios.scenario import EXACT, RECHECKED, Endpoint, Scenario
from tests.scenarios.table.common import until_block
from tests.scenarios.table.verification import CHAIN, RANGE_CAP, is_rare

SHARED_CHAIN = Chain(800, own=[*range(3, 800, 10)] * 2, has_shared_transactions=True)
WRONG_INDEXES = {
    "log_index": lambda log: {"logIndex": hex(log.index + 40)},
    "zero_log_index": lambda _: {"logIndex": "0x0"},
    "transaction_index": lambda log: {"transactionIndex": hex(40 - log.transaction_index)},
}
SHIFT = WRONG_INDEXES["log_index"]


def build_row(name, expected, faults, chain=CHAIN, **options):
    """While a row's first endpoint gives wrong indexes, no other has the blocks."""
    options |= {"compares_indexes": True, "is_every_query_wrong": expected == RECHECKED}
    return Scenario(name, expected, [*faults, RANGE_CAP], chain, **options)


def build_added_endpoint_row(name, expected, faults, other_faults=(), chain=CHAIN, **options):
    endpoints = [Endpoint(*other_faults, RANGE_CAP, is_added=True)]
    return build_row(name, expected, faults, chain, other_endpoints=endpoints, restart_block=790, **options)


ROWS = [
    *(
        build_added_endpoint_row(f"wrong_{name}", RECHECKED, [Alter(is_rare, fields)])
        for name, fields in WRONG_INDEXES.items()
    ),
    build_added_endpoint_row("wrong_also_in_receipts", RECHECKED, [Alter(is_rare, SHIFT, Route.DATA)]),
    build_added_endpoint_row(
        "all_indexes_are_wrong", RECHECKED, [Alter(lambda log, _: log.block < 780, SHIFT)]
    ),
    build_added_endpoint_row(
        "logs_of_a_transaction_are_swapped",
        RECHECKED,
        [Alter(is_rare, lambda log: {"logIndex": hex(40 - log.index)})],
        chain=SHARED_CHAIN,
    ),
    build_row(
        "wrong_in_new_blocks",
        RECHECKED,
        [Alter(lambda log, _: log.block in (763, 783), SHIFT)],
        other_endpoints=[Endpoint(RANGE_CAP, until_block(800, Lag(750)))],
        new_block_count=50,
    ),
    *(
        build_row(
            f"wrong_for_a_while{name}",
            RECHECKED,
            [During(Stage.BACKFILL, Alter(is_rare, WRONG_INDEXES["transaction_index"])), *faults],
            restart_block=790,
            report="0xsoniclabs/sonic#554",
        )
        for name, faults in (("", []), ("_without_receipts", [NO_RECEIPTS]))
    ),
    build_added_endpoint_row("faulty_endpoint_is_added", EXACT, [], [Alter(is_rare, SHIFT, Route.DATA)]),
    Scenario(
        "added_endpoint_numbers_by_transaction",
        EXACT,
        [RANGE_CAP],
        replace(CHAIN, own=[*range(1, 780)] * 2),
        report="hiero-ledger/hiero-json-rpc-relay#303",
        other_endpoints=[
            Endpoint(
                Alter(lambda log, _: log.address == OWN, {"logIndex": "0x0"}, Route.DATA),
                RANGE_CAP,
                is_added=True,
            )
        ],
        restart_block=790,
        compares_indexes=True,
    ),
]
