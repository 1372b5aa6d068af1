"""What the rows of several subjects share."""

from tests.scenarios.chain import ZERO_HASH, Chain, Scattered, format_block_hash
from tests.scenarios.faults import EditHeaders, Omit, Route, When, refuse_below

BOUNDARY = 2_400
"""Of the pruned blocks or of a shard, on a chain of the default length."""
SHORT_CHAIN = Chain(1_200)
"""For faults whose only way around takes a call for each block."""
HEAD_CHAIN = Chain(320, own=[*range(1, 321)] * 3, other=Scattered(2))
NEW_BLOCK_COUNT = 20
LATE_BLOCK = 305
"""One of the new blocks of `HEAD_CHAIN`."""
SKIPPING_CHAIN = Chain(3_000, skipped={number for number in range(1, 2_900) if number % 5 in (1, 2)})
UNLINKED_PARENTS = EditHeaders({"parentHash": format_block_hash(2**40)}, lambda call: 0 < call.block < 2_900)


def lack_headers_below(first_block, reply=None):
    return refuse_below(first_block, reply, Route.HEADER)


def set_parent_hash(block_number, parent_hash=ZERO_HASH):
    return EditHeaders({"parentHash": parent_hash}, lambda call: call.block == block_number)


def omit_blocks(blocks, route=Route.LOGS):
    return Omit(lambda log, _: log.block in blocks, route)


def omit_across(boundary):
    """A range that starts below `boundary` ends there."""
    return Omit(lambda log, call: call.block < boundary <= log.block, Route.RANGE)


def until_block(block_number, *faults):
    """`faults` end when `block_number` arrives."""
    return When(lambda call: call.head_block < block_number, *faults)


def format_foreign_hash(log):
    return {"blockHash": format_block_hash(log.block + 2**40)}
