"""The change feed: which of the events that a consumer has read were changed later. No I/O and no clock.

Each log entry that changes such events raises the feed's epoch, which the API calls `branch_epoch`. Tasks
and child sets follow `ChainState.branch_epoch` instead, so a repair or a config change voids none of them.

The feed is bounded. The oldest changes above finality are dropped, since they cannot affect a block that
was finalized when it was read. The oldest changes of finalized blocks are merged, and never dropped.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter
from typing import Annotated, NamedTuple, TypeVar

from msgspec import Meta, Struct
from msgspec.structs import replace

from chainfill.metastore.manifest import Change, ChangeReason, RecordKind
from chainfill.model.config.model import MAX_BLOCK

MAX_UNFINALIZED_ENTRIES = 16_384
MAX_FINALIZED_ENTRIES = 4096
MAX_STORED_VALUES = 16
"""A stored change with more addresses or topics applies to all of them."""
MAX_REWRITES = 3
"""Each cursor carries them."""

_get_epoch = attrgetter("epoch")
ValueT = TypeVar("ValueT", str, bytes)


class FeedEntry(Struct, frozen=True, array_like=True, gc=False):
    epoch: int
    change: Change


class Rewrite(Struct, frozen=True, array_like=True):
    """The lowest ancestor of the changes below finality since the previous `Rewrite`, through `epoch`."""

    epoch: int
    ancestor_block: Annotated[int, Meta(ge=-1)]


class LostEpochs(Struct, frozen=True, array_like=True):
    """The epochs that a restore skipped. Consumers may have seen them, but their changes are unknown."""

    backup_epoch: int
    restored_epoch: int
    finalized_block: int


class FeedPosition(NamedTuple):
    """The state in which a consumer read its events."""

    epoch: int
    finalized_block: int | None = None
    """A block that was finalized then, if known."""
    rewrites: tuple[Rewrite, ...] | None = None
    """`ChangeFeed.rewrites` of then, if known. They tell what the restore of an older backup has undone."""


class Scope(NamedTuple):
    """A superset of the rows that a consumer has read. None stands for all values."""

    first_block: int = 0
    last_block: int = MAX_BLOCK
    sources: frozenset[str] | None = None
    addresses: frozenset[bytes] | None = None
    topics: frozenset[bytes] | None = None
    kind: RecordKind = RecordKind.EVENTS

    def is_affected_by(self, change: Change) -> bool:
        if change.ancestor_block >= self.last_block or change.last_block < self.first_block:
            return False
        return (
            change.kind in (None, self.kind)
            and _can_intersect(change.sources, self.sources)
            and _can_intersect(change.addresses, self.addresses)
            and _can_intersect(change.topics, self.topics)
        )


class ChangeFeed(Struct, frozen=True):
    epoch: int = 0
    unfinalized_entries: tuple[FeedEntry, ...] = ()
    """Changes above the finalized block of their time."""
    finalized_entries: tuple[FeedEntry, ...] = ()
    dropped_entry: FeedEntry | None = None
    """The union of the entries that `unfinalized_entries` no longer has."""
    rewrites: tuple[Rewrite, ...] = ()
    """A summary of `finalized_entries`, ascending in both fields."""
    lost_epochs: tuple[LostEpochs, ...] = ()

    @property
    def change_count(self) -> int:
        """How often the epoch has risen."""
        return self.epoch - sum(item.restored_epoch - item.backup_epoch - 1 for item in self.lost_epochs)

    def append_changes(self, changes: Sequence[Change], finalized_block: int | None) -> "ChangeFeed":
        """Return the feed with `changes` as its next epoch. `finalized_block` is the one before them."""
        epoch = self.epoch + 1
        unfinalized, finalized = list(self.unfinalized_entries), list(self.finalized_entries)
        dropped, rewrites = self.dropped_entry, self.rewrites
        for change in changes:
            stored = replace(change, addresses=limit_values(change.addresses))
            entry = FeedEntry(epoch, replace(stored, topics=limit_values(change.topics)))
            if finalized_block is None or change.ancestor_block >= finalized_block:
                unfinalized.append(entry)
            else:
                finalized.append(entry)
                rewrites = _append_rewrite(rewrites, Rewrite(epoch, change.ancestor_block))
        while len(unfinalized) > MAX_UNFINALIZED_ENTRIES:
            dropped = _merge_entries(dropped or unfinalized[0], unfinalized.pop(0))
        while len(finalized) > MAX_FINALIZED_ENTRIES:
            finalized[:2] = [_merge_entries(*finalized[:2])]
        return ChangeFeed(epoch, tuple(unfinalized), tuple(finalized), dropped, rewrites, self.lost_epochs)

    def append_restore(
        self, min_epoch: int, changes: Sequence[Change], finalized_block: int | None
    ) -> "ChangeFeed":
        """Continue at `min_epoch`, which exceeds every epoch that may have followed the backup.

        `changes` are the blocks that the backup lacks.
        """
        epoch = max(min_epoch, self.epoch + 1)
        feed = replace(self, epoch=epoch - 1).append_changes(changes, MAX_BLOCK)
        lost = LostEpochs(self.epoch, epoch, -1 if finalized_block is None else finalized_block)
        # A backup that is restored later may have changes of any block that this one lacks.
        return replace(feed, rewrites=(Rewrite(epoch, -1),), lost_epochs=(*self.lost_epochs, lost))

    def list_changes(self, position: FeedPosition) -> Iterator[Change]:
        """Yield changes that cover all that has changed since `position`."""
        for entries in (self.finalized_entries, self.unfinalized_entries):
            start_index = bisect_right(entries, position.epoch, key=_get_epoch)
            yield from (entry.change for entry in entries[start_index:])
        if self.dropped_entry is not None and position.epoch < self.dropped_entry.epoch:
            change = self.dropped_entry.change
            yield replace(change, ancestor_block=max(change.ancestor_block, position.finalized_block or -1))
        for lost in self.lost_epochs:
            if lost.backup_epoch < position.epoch < lost.restored_epoch:
                rewrites = (Rewrite(position.epoch, -1),) if position.rewrites is None else position.rewrites
                undone = (item.ancestor_block for item in rewrites if item.epoch > lost.backup_epoch)
                yield Change(ChangeReason.RESTORE, min([lost.finalized_block, *undone]))


def find_deepest_change(changes: Iterable[Change], scope: Scope) -> Change | None:
    """Return the change that a consumer of `scope` has to go back to, or None if it can continue."""
    # A reorg keeps its true ancestor. Any other change is of no concern below the scope.
    lowest_block = scope.first_block - 1
    clipped = (
        change
        if change.reason is ChangeReason.REORG or change.ancestor_block >= lowest_block
        else replace(change, ancestor_block=lowest_block)
        for change in changes
    )
    return min(filter(scope.is_affected_by, clipped), key=attrgetter("ancestor_block"), default=None)


def unite_values(left: frozenset[ValueT] | None, right: frozenset[ValueT] | None) -> frozenset[ValueT] | None:
    return None if left is None or right is None else left | right


def _can_intersect(left: frozenset[ValueT] | None, right: frozenset[ValueT] | None) -> bool:
    return left is None or right is None or not left.isdisjoint(right)


def limit_values(values: frozenset[bytes] | None) -> frozenset[bytes] | None:
    return None if values is None or len(values) > MAX_STORED_VALUES else values


def _merge_entries(earlier: FeedEntry, later: FeedEntry) -> FeedEntry:
    first, second = earlier.change, later.change
    # Cursors skip config entries, because they name their definition.
    reason = second.reason if first.reason is ChangeReason.CONFIG else first.reason
    change = Change(
        reason,
        min(first.ancestor_block, second.ancestor_block),
        max(first.last_block, second.last_block),
        unite_values(first.sources, second.sources),
    )
    return FeedEntry(later.epoch, change)


def _append_rewrite(rewrites: Sequence[Rewrite], rewrite: Rewrite) -> tuple[Rewrite, ...]:
    result = [*(item for item in rewrites if item.ancestor_block < rewrite.ancestor_block), rewrite]
    if len(result) > 1 and result[-2].epoch == rewrite.epoch:
        del result[-1]
    if len(result) > MAX_REWRITES:
        result[:2] = [Rewrite(result[1].epoch, result[0].ancestor_block)]
    return tuple(result)
