"""The body of `/changes`, which API servers write and sinks read."""

from typing import Literal

from msgspec import UNSET, Struct, UnsetType

ColumnType = Literal["bigint", "numeric", "boolean", "text", "timestamptz", "jsonb"]


class TableColumn(Struct, frozen=True):
    name: str
    type: ColumnType


class ChangedBlocks(Struct, frozen=True):
    first_block: int
    last_block: int | None
    """None for all later blocks."""


class TableUpdate(Struct):
    name: str
    source: str
    event: str
    columns: list[TableColumn]
    """Those of `format=copy`, in its order."""
    changed_blocks: list[ChangedBlocks]
    """Ascending and disjoint. The rows that a consumer has read from these blocks are void."""
    last_block: int | UnsetType = UNSET
    """Set if the table's derived data ends below `to_block`. It is -1 if there is none."""
    is_call: bool | UnsetType = UNSET
    """True for a `[calls]` table. Its rows come from `/calls/{name}`, and are not logs."""


class ChainUpdate(Struct):
    tables: list[TableUpdate]
    cursor: str
    to_block: int | None
    finalized_block: int | None
    branch_epoch: int
    config_version: str
    is_current: bool = True
    """False while the chain is stalled or below its head, or the server has no fresh head for it."""
    reorg_block: int | None = None
    """The first block whose hash may have changed since the cursor. The tables' `changed_blocks` cover it."""
    views: list[str] = []
    """Their names. Each has a `/changes` of its own."""
    view_blocks: dict[str, int] = {}
    """The last readable block, or -1, of each view whose transaction fields end below `to_block`."""
