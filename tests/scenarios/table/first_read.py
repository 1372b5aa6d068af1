"""One endpoint has a transient fault in the fetch, while the other omits rare logs from every route.

Only the first one's recheck can then find the logs that its fetch lacks.
"""

from tests.scenarios.chain import Chain, Scattered
from tests.scenarios.faults import (
    After,
    Backend,
    During,
    HttpStatus,
    Lag,
    Reply,
    Route,
    Stage,
    Times,
    cap_range,
    cap_results,
    cap_silently,
)
from tests.scenarios.scenario import EXACT, RECHECKED, WITHOUT_ROOT, Endpoint, Scenario
from tests.scenarios.table.common import omit_blocks

NO_BLOCK_CHECK = {"block_check_calls_per_second": 0}
RARE_BLOCKS = [2_450, 3_330, 4_270, 5_880]
CHAINS = {
    "sparse": (
        Chain(6_000, own=[20, 700, *RARE_BLOCKS], other=Scattered(50), has_state_roots=False),
        cap_range(500),
    ),
    "dense": (Chain(6_000, own=range(2, 6_000, 2), other=(), has_state_roots=False), cap_results(200)),
}


def is_late_query(call):
    return call.route == Route.RANGE and 3_000 < call.block < 5_000 and len(call.blocks) > 20


def list_transient_faults():
    """Some of them have a state, so each row needs its own."""
    return {
        "no_fault": [],
        "a_lagging_backend": [Backend(0.3, Lag(2_000))],
        "a_rare_lagging_backend": [Backend(0.03, Lag(2_000))],
        "a_backend_that_joins_late": [After(is_late_query, Backend(0.3, Lag(2_000)))],
        "an_older_database_for_a_while": [
            After(is_late_query, During(Stage.BACKFILL, Lag(2_000), seconds=8))
        ],
        "rare_empty_responses": [Backend(0.03, Reply([], Route.RANGE))],
        "a_hidden_cap_that_begins_late": [After(is_late_query, cap_silently(100))],
    }


def build_row(chain_name, fault_name, is_first):
    chain, cap = CHAINS[chain_name]
    faults = [[*list_transient_faults()[fault_name], cap], [omit_blocks(RARE_BLOCKS, Route.DATA), cap]][
        :: 1 if is_first else -1
    ]
    return Scenario(
        f"{'first' if is_first else 'second'}_endpoint_has_{fault_name}_on_a_{chain_name}_chain",
        # Under "fetched", the faulty endpoint is then the only one that reads the later blocks.
        RECHECKED if fault_name == "an_older_database_for_a_while" else EXACT,
        faults[0],
        chain,
        variants=WITHOUT_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        other_endpoints=[Endpoint(*faults[1], **NO_BLOCK_CHECK)],
        timeout_seconds=120,
    )


ROWS = [
    build_row(chain_name, fault_name, is_first)
    for chain_name in CHAINS
    for fault_name in list_transient_faults()
    for is_first in (True, False)
]


def omit_block_once(number):
    """It hits the recheck instead if the other endpoint has made the fetch. Then no read has the log."""

    def is_fetch(call):
        is_filtered = call.route == Route.RANGE and call.addresses and call.topics
        return bool(is_filtered) and number in call.blocks and 20 < len(call.blocks) <= 400

    return Times(1, is_fetch, omit_blocks([number], Route.RANGE))


def build_single_omission_row(name, late_index, revealing_blocks=()):
    """The endpoint `late_index` starts late, so the other one makes the fetch."""
    (chain, cap), numbers = CHAINS["dense"], range(2_450, 5_900, 340)
    faults = [
        [*map(omit_block_once, numbers), cap],
        [omit_blocks({*numbers, *revealing_blocks}, Route.DATA), cap],
    ]
    if late_index is not None:
        faults[late_index].append(
            During(Stage.BACKFILL, Reply(HttpStatus(503), Route.BLOCKS | Route.OTHER), seconds=12)
        )
    return Scenario(
        f"{'recheck' if late_index == 0 else 'fetch'}_omits_a_log_that_{name}_never_has",
        EXACT,
        faults[0],
        chain,
        variants=WITHOUT_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        other_endpoints=[Endpoint(*faults[1], **NO_BLOCK_CHECK)],
        chain_options={"required_assurance": "rechecked"},
        timeout_seconds=120,
    )


ROWS += [
    build_single_omission_row("the_other_endpoint", 1),
    build_single_omission_row("the_other_endpoint", 0),
    build_single_omission_row("an_endpoint_with_known_omissions", None, range(10, 2_000, 50)),
]
