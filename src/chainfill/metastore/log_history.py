"""Tells whether a log still has an entry, since etcd may continue from an older disk. No I/O and no clock.

Sequence numbers and terms are then used again. The random id of an entry's writer is not.
"""

from typing import NamedTuple

from msgspec import Struct

RETAINED_WRITERS = 1024


class EntryId(NamedTuple):
    writer_id: int
    """0 for the entries of formats 1 and 2."""
    sequence: int


INITIAL_ENTRY = EntryId(0, 0)
"""Stands for the empty log."""


class LogHistory(Struct, frozen=True):
    first_entries: tuple[EntryId, ...] = (INITIAL_ENTRY,)
    """Of the last writers, in ascending order."""

    @property
    def writer_id(self) -> int:
        return self.first_entries[-1].writer_id

    def add_entry(self, entry: EntryId) -> "LogHistory":
        if entry.writer_id == self.writer_id:
            return self
        return LogHistory((*self.first_entries, entry)[-RETAINED_WRITERS:])

    def may_contain(self, entry: EntryId) -> bool:
        """True also for a later entry of the last writer, and for one before all retained writers."""
        writers = (item.writer_id for item in reversed(self.first_entries) if item.sequence <= entry.sequence)
        return next(writers, entry.writer_id) == entry.writer_id
