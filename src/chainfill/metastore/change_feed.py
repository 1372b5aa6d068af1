"""The change feed: which of the events that a consumer has read were changed later. No I/O and no clock.

Each log entry that changes such events raises the feed's epoch, which the API calls `branch_epoch`. Tasks
and child sets follow `ChainState.branch_epoch` instead, so a repair or a config change voids none of them.

The feed is bounded. Of the oldest changes above finality it keeps only the ancestors, since they cannot
affect a block that was finalized when it was read.
The oldest changes of finalized blocks are merged, and never dropped.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from operator import attrgetter
from typing import Annotated, NamedTuple, TypeVar

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace

from chainfill.metastore.log_history import EntryId
from chainfill.metastore.manifest import Change, ChangeReason, RecordKind
from chainfill.model.config.model import MAX_BLOCK

MAX_UNFINALIZED_ENTRIES = 16_384
MAX_FINALIZED_ENTRIES = 4096
MAX_DROPPED_ANCESTORS = 1 << 18
"""Each takes 16 bytes. An older anchor is refused if the oldest of them lies below its block."""
MAX_STORED_VALUES = 16
"""A stored change with more addresses or topics applies to all of them."""
MIN_EPOCH_GAP = 1 << 20
"""More changes than a log has between a backup and its restore."""
MAX_EPOCH_GAPS = 1024
"""An anchor from before this many terms is assumed not to come from lost entries."""
MAX_REWRITES = 3
"""Each cursor carries them."""

_get_epoch = attrgetter("epoch")
_DROPPED_ANCESTOR = np.dtype([("epoch", "<i8"), ("ancestor_block", "<i8")])
ValueT = TypeVar("ValueT", str, bytes)


class FeedEntry(Struct, frozen=True, array_like=True, gc=False):
    epoch: int
    change: Change


class Rewrite(Struct, frozen=True, array_like=True):
    """The lowest ancestor of the changes below finality since the previous `Rewrite`, through `epoch`."""

    epoch: int
    ancestor_block: Annotated[int, Meta(ge=-1)]


class LostEpochs(Struct, frozen=True, array_like=True):
    """Epochs of a lost or of another log. Consumers may have seen them, but their changes are unknown."""

    backup_epoch: int
    restored_epoch: int
    finalized_block: int
    reason: ChangeReason = ChangeReason.RESTORE


class EpochGap(Struct, frozen=True, array_like=True):
    """The start of a term, whose leader cannot know whether the log has lost entries before it."""

    previous_epoch: int
    next_epoch: int
    last_block: int
    """Only a lost entry can have had a higher watermark or finalized block in `previous_epoch`."""


class FeedPosition(NamedTuple):
    """The state in which a consumer read its events."""

    epoch: int
    finalized_block: int | None = None
    """A block that was finalized then, if known."""
    rewrites: tuple[Rewrite, ...] | None = None
    """`ChangeFeed.rewrites` of then, if known. They tell what the restore of an older backup has undone."""
    log_id: str | None = None
    """`ChangeFeed.log_id` of then, if known."""
    entry: EntryId | None = None
    """`ChainState.last_data_entry` of then, if known."""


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
    log_id: str = ""
    """Random, and kept by a restore. Empty in a log that began in format 1 or 2."""
    dropped_ancestors: bytes = b""
    """The epochs and ancestors behind `dropped_entry` that no later one undercuts, in ascending order."""
    epoch_gaps: tuple[EpochGap, ...] = ()
    skipped_epoch_count: int = 0
    """The sum over all gaps, including those that `epoch_gaps` no longer has."""

    @property
    def change_count(self) -> int:
        """How often the epoch has risen, other than at the start of a term."""
        lost_count = sum(item.restored_epoch - item.backup_epoch - 1 for item in self.lost_epochs)
        return self.epoch - lost_count - self.skipped_epoch_count

    def skip_epochs(self, next_epoch: int, last_block: int) -> "ChangeFeed":
        """Return the feed with another `EpochGap`."""
        gap = EpochGap(self.epoch, next_epoch, last_block)
        return replace(
            self,
            epoch=next_epoch,
            epoch_gaps=(*self.epoch_gaps, gap)[-MAX_EPOCH_GAPS:],
            skipped_epoch_count=self.skipped_epoch_count + next_epoch - self.epoch,
        )

    def list_anchor_losses(self, epoch: int, block_number: int) -> Iterator[Change]:
        """Yield a change if only a lost entry can have reported `block_number` in `epoch`."""
        gap = self._find_gap(epoch)
        if gap and gap.previous_epoch == epoch and block_number > gap.last_block:
            yield Change(ChangeReason.RESTORE, gap.last_block)

    def _find_gap(self, epoch: int) -> EpochGap | None:
        """Return the last one whose `previous_epoch` is at most `epoch`."""
        index = bisect_right(self.epoch_gaps, epoch, key=attrgetter("previous_epoch"))
        return self.epoch_gaps[index - 1] if index else None

    def append_changes(self, changes: Sequence[Change], finalized_block: int | None) -> "ChangeFeed":
        """Return the feed with `changes` as its next epoch. `finalized_block` is the one before them."""
        epoch = self.epoch + 1
        unfinalized, finalized = list(self.unfinalized_entries), list(self.finalized_entries)
        dropped, ancestors, rewrites = self.dropped_entry, self.dropped_ancestors, self.rewrites
        for change in changes:
            entry = FeedEntry(epoch, _limit_change(change))
            if finalized_block is None or change.ancestor_block >= finalized_block:
                unfinalized.append(entry)
            else:
                finalized.append(entry)
                rewrites = _append_rewrite(rewrites, Rewrite(epoch, change.ancestor_block))
        while len(unfinalized) > MAX_UNFINALIZED_ENTRIES:
            if dropped is not None and not ancestors:
                ancestors = _append_ancestor(ancestors, dropped)
            ancestors = _append_ancestor(ancestors, unfinalized[0])
            dropped = _merge_entries(dropped or unfinalized[0], unfinalized.pop(0))
        while len(finalized) > MAX_FINALIZED_ENTRIES:
            finalized[:2] = [_merge_entries(*finalized[:2])]
        return replace(
            self,
            epoch=epoch,
            unfinalized_entries=tuple(unfinalized),
            finalized_entries=tuple(finalized),
            dropped_entry=dropped,
            dropped_ancestors=ancestors,
            rewrites=rewrites,
        )

    def start_log(self, log_id: str, min_epoch: int, reason: ChangeReason) -> "ChangeFeed":
        """See `StartLog`."""
        feed = replace(self, log_id=log_id or self.log_id)
        if not min_epoch:
            return feed
        lost = LostEpochs(-1 if log_id else self.epoch, min_epoch, -1, reason)
        return replace(feed, epoch=min_epoch, lost_epochs=(*self.lost_epochs, lost))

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
        if position.log_id not in (None, self.log_id):
            yield Change(ChangeReason.RESTORE, -1)
            return
        for entries in (self.finalized_entries, self.unfinalized_entries):
            start_index = bisect_right(entries, position.epoch, key=_get_epoch)
            yield from (entry.change for entry in entries[start_index:])
        if self.dropped_entry is not None and position.epoch < self.dropped_entry.epoch:
            change = self.dropped_entry.change
            lowest_block = position.finalized_block or -1
            if position.finalized_block is None and self.dropped_ancestors:
                ancestors = np.frombuffer(self.dropped_ancestors, _DROPPED_ANCESTOR)
                index = min(bisect_right(ancestors["epoch"], position.epoch), len(ancestors) - 1)
                lowest_block = int(ancestors["ancestor_block"][index])
            yield replace(change, ancestor_block=max(change.ancestor_block, lowest_block))
        for lost in self.lost_epochs:
            if lost.backup_epoch < position.epoch < lost.restored_epoch:
                rewrites = (Rewrite(position.epoch, -1),) if position.rewrites is None else position.rewrites
                undone = (item.ancestor_block for item in rewrites if item.epoch > lost.backup_epoch)
                yield Change(lost.reason, min([lost.finalized_block, *undone]))
        if (gap := self._find_gap(position.epoch)) and gap.previous_epoch < position.epoch < gap.next_epoch:
            yield Change(ChangeReason.RESTORE, -1)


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


def limit_changes(changes: Iterable[Change], max_count: int) -> tuple[Change, ...]:
    """Return at most `max_count` changes of bounded size that cover `changes`, which have one reason."""
    limited = list(dict.fromkeys(map(_limit_change, changes)))
    if len(limited) > max_count:
        limited[max_count - 1 :] = [reduce(_unite_changes, limited[max_count - 1 :])]
    return tuple(limited)


def _limit_change(change: Change) -> Change:
    return replace(change, addresses=limit_values(change.addresses), topics=limit_values(change.topics))


def _unite_changes(first: Change, second: Change) -> Change:
    return Change(
        first.reason,
        min(first.ancestor_block, second.ancestor_block),
        max(first.last_block, second.last_block),
        unite_values(first.sources, second.sources),
        limit_values(unite_values(first.addresses, second.addresses)),
        limit_values(unite_values(first.topics, second.topics)),
        first.kind if first.kind == second.kind else None,
        unite_values(first.versions, second.versions),
    )


def _append_ancestor(data: bytes, entry: FeedEntry) -> bytes:
    ancestors = np.frombuffer(data, _DROPPED_ANCESTOR)
    kept_count = bisect_right(ancestors["ancestor_block"], entry.change.ancestor_block - 1)
    added = np.array([(entry.epoch, entry.change.ancestor_block)], _DROPPED_ANCESTOR)
    ancestors = np.concatenate([ancestors[:kept_count], added])
    if len(ancestors) > MAX_DROPPED_ANCESTORS:
        ancestors["ancestor_block"][1] = ancestors["ancestor_block"][0]
        ancestors = ancestors[1:]
    return ancestors.tobytes()


def _merge_entries(earlier: FeedEntry, later: FeedEntry) -> FeedEntry:
    first, second = earlier.change, later.change
    # Cursors skip config entries, because they name their definition.
    reason = second.reason if first.reason is ChangeReason.CONFIG else first.reason
    if reason is ChangeReason.CONFIG and (first.versions or second.versions):
        reason = ChangeReason.REPAIR
    change = replace(_unite_changes(first, second), reason=reason, addresses=None, topics=None)
    return FeedEntry(later.epoch, replace(change, kind=None, versions=None))


def _append_rewrite(rewrites: Sequence[Rewrite], rewrite: Rewrite) -> tuple[Rewrite, ...]:
    result = [*(item for item in rewrites if item.ancestor_block < rewrite.ancestor_block), rewrite]
    if len(result) > 1 and result[-2].epoch == rewrite.epoch:
        del result[-1]
    if len(result) > MAX_REWRITES:
        result[:2] = [Rewrite(result[1].epoch, result[0].ancestor_block)]
    return tuple(result)
