"""Decides which rows a sink deletes and loads. No I/O and no clock.

Each table has its own watermark, so the others follow the head while one is loaded again.
"""

from collections.abc import Mapping
from typing import NamedTuple

from chainfill.table_feed import ChainUpdate, TableUpdate

NO_WATERMARK = -1


class Load(NamedTuple):
    tables: list[TableUpdate]
    first_block: int
    last_block: int


class Correction(NamedTuple):
    watermarks: dict[str, int]
    """By table name. The rows above them are deleted."""
    replacements: list[Load]
    """Ranges below the watermarks, whose rows are replaced in the same transaction."""


def plan_correction(update: ChainUpdate, watermarks: Mapping[str, int]) -> Correction:
    """Return what brings the tables with `watermarks` to the state of `update`.

    Only finalized ranges are replaced, since a rollback must not wait for rows that may be refused.
    """
    finalized_block = NO_WATERMARK if update.finalized_block is None else update.finalized_block
    corrected = {}
    replacements: dict[tuple[int, int], Load] = {}
    for table in update.tables:
        watermark = watermarks.get(table.name, NO_WATERMARK)
        for change in table.changed_blocks:
            if (
                change.last_block is None
                or change.last_block >= watermark
                or change.last_block > finalized_block
            ):
                watermark = min(watermark, change.first_block - 1)
                break
            blocks = change.first_block, change.last_block
            replacements.setdefault(blocks, Load([], *blocks)).tables.append(table)
        corrected[table.name] = watermark
    return Correction(corrected, list(replacements.values()))


def plan_loads(update: ChainUpdate, watermarks: Mapping[str, int]) -> list[Load]:
    """Return the next range of the most advanced tables, and then that of the least advanced ones."""
    if update.to_block is None or not watermarks:
        return []
    levels = sorted(set(watermarks.values()))
    loads = []
    for level in dict.fromkeys([levels[-1], levels[0]]):
        # Tables that reach another one's watermark share its scans from there on.
        last_block = min([update.to_block, *(other for other in levels if other > level)])
        finalized_block = update.finalized_block
        # A reorg of its end would void a long load.
        if finalized_block is not None and level < finalized_block < last_block:
            last_block = finalized_block
        if level < last_block:
            tables = [table for table in update.tables if watermarks[table.name] == level]
            loads.append(Load(tables, level + 1, last_block))
    return loads
