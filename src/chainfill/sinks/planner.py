"""Decides which rows a sink deletes and loads. No I/O and no clock.

Each table has its own watermark, so the others follow the head while one is loaded again.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from operator import attrgetter
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from chainfill.table_feed import ChainUpdate, ChangedBlocks, TableUpdate

NO_WATERMARK = -1
ALL_BLOCKS = ChangedBlocks(0, None)
MAX_SHARED_BLOCKS = 10_000
"""A longer range is loaded table by table, so that the database can use a core for each."""


class Load(NamedTuple):
    tables: list[TableUpdate]
    first_block: int
    last_block: int

    @property
    def block_count(self) -> int:
        return self.last_block - self.first_block + 1


class Backlog(NamedTuple):
    """The corrections that a table lacks, because it was blocked."""

    last_block: int = NO_WATERMARK
    """The table has no row above it, and is right through it except in `changed_blocks`."""
    changed_blocks: tuple[ChangedBlocks, ...] = ()
    """In the order of their first blocks, none of which is above `last_block`. They may overlap."""

    @property
    def watermark(self) -> int:
        return self.changed_blocks[0].first_block - 1 if self.changed_blocks else self.last_block

    def add_changes(self, changes: Iterable[ChangedBlocks]) -> "Backlog":
        ranges = dict.fromkeys((*self.changed_blocks, *changes))
        relevant = (item for item in ranges if item.first_block <= self.last_block)
        return Backlog(self.last_block, tuple(sorted(relevant, key=attrgetter("first_block"))))

    def truncate(self, last_block: int) -> "Backlog":
        """Return the backlog after the rows above `last_block` are deleted."""
        return Backlog(min(last_block, self.last_block)).add_changes(self.changed_blocks)

    def advance_first_range(self, last_block: int) -> "Backlog":
        """Return the backlog after the first range is replaced through `last_block`."""
        first, *others = self.changed_blocks
        if last_block != first.last_block:
            others.append(ChangedBlocks(last_block + 1, first.last_block))
        return Backlog(self.last_block).add_changes(others)


class Correction(NamedTuple):
    watermarks: dict[str, int]
    """By table name. The rows above them are deleted."""
    replacements: list[Load]
    """Ranges below the watermarks, whose rows are replaced in the same transaction."""


def _get_request_key(table: TableUpdate) -> str:
    """One request has the rows of several event tables, or of one `[calls]` table."""
    return table.name if table.is_call else ""


def plan_correction(update: ChainUpdate, watermarks: Mapping[str, int]) -> Correction:
    """Return what brings the tables with `watermarks` to the state of `update`.

    Only finalized ranges with their derived data are replaced, since a rollback must not wait for rows.
    """
    finalized_block = NO_WATERMARK if update.finalized_block is None else update.finalized_block
    corrected = {}
    replacements: dict[tuple[int, int, str], Load] = {}
    for table in update.tables:
        watermark = watermarks.get(table.name, NO_WATERMARK)
        end_block = finalized_block if table.last_block is UNSET else min(finalized_block, table.last_block)
        for change in table.changed_blocks:
            if change.last_block is None or change.last_block >= watermark or change.last_block > end_block:
                watermark = min(watermark, change.first_block - 1)
                break
            blocks = change.first_block, change.last_block
            replacements.setdefault((*blocks, _get_request_key(table)), Load([], *blocks)).tables.append(
                table
            )
        corrected[table.name] = watermark
    return Correction(corrected, list(replacements.values()))


def is_awaiting_blocks(update: ChainUpdate, backlog: Backlog) -> bool:
    """Tell whether a changed range can't be read yet, as after a repair, and has later rows above it."""
    to_block = NO_WATERMARK if update.to_block is None else update.to_block
    last_blocks = (change.last_block for change in backlog.changed_blocks)
    return any(block is not None and to_block < block < backlog.last_block for block in last_blocks)


def plan_backlog_step(
    update: ChainUpdate, table: TableUpdate, backlog: Backlog, max_block_count: int
) -> tuple[Load, bool]:
    """Return the next blocks to delete, and whether their rows are loaded again in the same transaction."""
    changed_table = replace(table, changed_blocks=list(backlog.changed_blocks))
    watermarks, replacements = plan_correction(
        replace(update, tables=[changed_table]), {table.name: backlog.last_block}
    )
    if (watermark := watermarks[table.name]) < backlog.last_block or not replacements:
        return Load(
            [table], max(watermark, backlog.last_block - max_block_count) + 1, backlog.last_block
        ), False
    _, first_block, last_block = replacements[0]
    return Load([table], first_block, min(last_block, first_block + max_block_count - 1)), True


def plan_loads(
    update: ChainUpdate, watermarks: Mapping[str, int], has_reached_head: bool = False
) -> list[Load]:
    """Return what the tables in `watermarks` lack, the most urgent first. Each is one transaction."""
    shared: list[Load] = []
    separate: list[Load] = []
    groups: defaultdict[tuple[int, int, str], list[TableUpdate]] = defaultdict(list)
    for table in update.tables:
        if table.name in watermarks and update.to_block is not None:
            last_block = (
                update.to_block if table.last_block is UNSET else min(update.to_block, table.last_block)
            )
            groups[watermarks[table.name], last_block, _get_request_key(table)].append(table)
    for (watermark, last_block, _), tables in sorted(groups.items()):
        if last_block <= watermark:
            continue
        if last_block - watermark <= MAX_SHARED_BLOCKS:
            shared.append(Load(tables, watermark + 1, last_block))
            continue
        if update.finalized_block is not None and update.finalized_block - watermark > MAX_SHARED_BLOCKS:
            last_block = min(last_block, update.finalized_block)  # A reorg of its end would void a long load.
        separate += [Load([table], watermark + 1, last_block) for table in tables]
    return (
        shared + separate if has_reached_head or is_following_head(update, watermarks) else separate or shared
    )


def is_following_head(update: ChainUpdate, watermarks: Mapping[str, int]) -> bool:
    """Tell whether a table is at the head, so that a long load must not delay the next update."""
    watermark, finalized_block = max(watermarks.values(), default=NO_WATERMARK), update.finalized_block or 0
    if update.to_block == finalized_block:
        return watermark > max(finalized_block - MAX_SHARED_BLOCKS, NO_WATERMARK)
    return watermark > finalized_block
