"""A fork in the history, whose receipts fit its own headers, does not stay."""

from tests.scenarios.chain import format_block_hash
from tests.scenarios.commitments import compute_receipts_root, format_bloom
from tests.scenarios.faults import EditHeaders, Route
from tests.scenarios.scenario import DETECTED, RECHECKED, STALLED, WITH_ROOT, Endpoint, Scenario
from tests.scenarios.table.common import omit_blocks
from tests.scenarios.table.verification import CHAIN, PROVEN


def serve_empty_fork(blocks):
    """Every read by number gets a branch without transactions in place of `blocks`."""

    def edit_header(header):
        number = int(header["number"], 16)
        parent_hash = header["parentHash"] if number == blocks[0] else format_block_hash(number - 1 + 2**40)
        return {
            "hash": format_block_hash(number + 2**40),
            "parentHash": parent_hash,
            "transactions": [],
            "gasUsed": "0x0",
            "logsBloom": format_bloom(0),
            "receiptsRoot": compute_receipts_root([]),
        }

    return [
        EditHeaders(edit_header, lambda call: call.block in blocks and not call.is_by_hash),
        omit_blocks(blocks, Route.RANGE),
    ]


ROWS = [
    Scenario(
        "old_fork_on_the_only_endpoint",
        DETECTED,
        serve_empty_fork(range(401, 425)),
        CHAIN,
        is_every_query_wrong=True,
    ),
    Scenario(
        "old_fork_until_an_honest_endpoint_is_added",
        RECHECKED,
        serve_empty_fork(range(401, 425)),
        CHAIN,
        other_endpoints=[Endpoint(is_added=True)],
        restart_block=790,
        is_every_query_wrong=True,
    ),
    Scenario(
        "proven_old_fork",
        STALLED,
        serve_empty_fork(range(401, 425)),
        CHAIN,
        variants=WITH_ROOT,
        chain_options=PROVEN,
    ),
]
