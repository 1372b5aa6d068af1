"""Explains a fall of the watermark that no rollback explains. No I/O and no clock."""

from collections.abc import Iterable
from typing import NamedTuple

from chainfill.metastore.manifest import (
    AddRecord,
    AppendBlocks,
    LinkEntry,
    Mutation,
    ReportHead,
    SetAssurance,
    SetFinalized,
)


class ChainError(NamedTuple):
    reason: str
    unix_time: float


def may_lower_watermark(mutations: Iterable[Mutation]) -> bool:
    """Only the frequent mutations are exempt, so that a new kind is examined by default."""
    return not all(
        isinstance(item, ReportHead | LinkEntry | AddRecord | AppendBlocks | SetFinalized)
        or (isinstance(item, SetAssurance) and not item.passes)
        for item in mutations
    )


def describe_fall(previous_block: int, saved_block: int, wrong_block: int, suspect_block: int) -> str:
    """`wrong_block` and `suspect_block` are the lowest of their kind. `saved_block` is -1 if none is."""
    if wrong_block <= min(previous_block, suspect_block):
        cause = f"verification has found wrong logs in block {wrong_block}"
    elif suspect_block <= previous_block:
        cause = (
            f"the blocks from {suspect_block} on are being repaired, because an endpoint has omitted logs "
            "or their creation events are damaged or have changed"
        )
    elif saved_block < previous_block:
        cause = f"the saved blocks from {saved_block + 1} on were lost or discarded, and are fetched again"
    else:
        cause = "some saved blocks no longer have the `required_assurance`, and are verified again"
    return f"the watermark has fallen from block {previous_block}: {cause}"
