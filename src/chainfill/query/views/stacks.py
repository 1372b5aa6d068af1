"""Which layers answer for a block, and which are merged. No I/O and no clock."""

from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import Protocol, TypeVar

SIZE_FACTOR = 3
MIN_SEPARATE_ROWS = 2048
"""A layer is merged with the next one unless it has this many rows more than `SIZE_FACTOR` times its rows.
So a row is rewritten a logarithmic number of times, and a stack has a logarithmic number of layers."""
SPAN_FACTOR = 4
"""An unfinalized layer has at most this many blocks for each block above it. A reorg, or a read of a recent
block, therefore computes only a few times as many blocks as it is deep."""


class BlockSpan(Protocol):
    first_block: int
    last_block: int
    row_count: int


SpanT = TypeVar("SpanT", bound=BlockSpan)


def choose_stack(layers: Iterable[SpanT], last_block: int) -> tuple[SpanT, ...]:
    """Return the fewest adjacent layers from block 0 that end as near below or at `last_block` as any do."""
    stacks: dict[int, tuple[SpanT, ...]] = {-1: ()}
    for layer in sorted(layers, key=attrgetter("last_block")):
        if layer.last_block > last_block or (base := stacks.get(layer.first_block - 1)) is None:
            continue
        if layer.last_block not in stacks or len(base) + 1 < len(stacks[layer.last_block]):
            stacks[layer.last_block] = (*base, layer)
    return stacks[max(stacks)]


def get_stack_end(stack: Sequence[BlockSpan]) -> int:
    return stack[-1].last_block if stack else -1


def plan_merges(stack: Sequence[SpanT], finalized_block: int) -> list[list[SpanT]]:
    """Return the runs of adjacent layers that should become one each."""
    runs: list[list[SpanT]] = []
    for layer in stack:
        runs.append([layer])
        while len(runs) > 1 and _should_merge(runs[-2], runs[-1], finalized_block, get_stack_end(stack)):
            runs[-2:] = [runs[-2] + runs[-1]]
    return [run for run in runs if len(run) > 1]


def _should_merge(
    older: Sequence[BlockSpan], newer: Sequence[BlockSpan], finalized_block: int, head_block: int
) -> bool:
    last_block = newer[-1].last_block
    if last_block > max(finalized_block, head_block - (last_block + 1 - older[0].first_block) / SPAN_FACTOR):
        return False
    older_rows, newer_rows = (sum(layer.row_count for layer in run) for run in (older, newer))
    return older_rows <= SIZE_FACTOR * newer_rows + MIN_SEPARATE_ROWS
