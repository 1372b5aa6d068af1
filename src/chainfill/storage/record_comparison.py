"""Finds where a record that was fetched again differs from the stored one."""

import dataclasses
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec.structs import replace

from chainfill.metastore.change_feed import limit_values, unite_values
from chainfill.metastore.coverage import BlockSet, limit_ranges
from chainfill.metastore.manifest import Change, ChangeReason, ManifestEntry, ObjectBlob, RecordKind
from chainfill.metastore.operations import MAX_RETIRED_RANGES, ChildSetChange, RecordDifference, RemovedLog
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError
from chainfill.storage.record_content import align_rows, read_record_children, read_record_rows
from chainfill.storage.row_summary import compute_child_digests

LOST_CHILDREN_DESCRIPTION = "lost children differ from those fetched again"
MAX_REMOVED_LOGS = 16

_SourceBits = dict[str, tuple[int, int]]
"""By fingerprint, a source's bit in the stored record and in the fetched one."""


class _Row(NamedTuple):
    block_number: int
    transaction_index: int
    log_index: int
    block_hash: bytes
    transaction_hash: bytes
    address: bytes
    topics: tuple[bytes, ...]
    data: bytes


class _HashChanges:
    """Where the hashes differ on which derived rows depend."""

    def __init__(self) -> None:
        self.replaced_blocks = BlockSet()
        self._has_fork = False

    def compare_logs(self, stored: LogBatch, fetched: LogBatch) -> None:
        old, new = (
            set(
                zip(
                    logs.block_number.tolist(),
                    map(bytes, logs.block_hash),
                    logs.transaction_index.tolist(),
                    map(bytes, logs.transaction_hash),
                    strict=True,
                )
            )
            for logs in (stored, fetched)
        )
        block_hashes = {number: block_hash for number, block_hash, *_ in new}
        for number, block_hash, *_ in sorted(old - new):
            self.replaced_blocks.add(number, number)
            self._has_fork |= block_hashes.get(number, block_hash) != block_hash

    def list_forked_ranges(self) -> tuple[tuple[int, int], ...]:
        """Beside a block with another hash, one that has lost all of its logs may have another too."""
        return limit_ranges(self.replaced_blocks if self._has_fork else (), MAX_RETIRED_RANGES)


async def compare_records(
    blobs: BlobStore, stored: ManifestEntry, fetched: ManifestEntry, first_block: int = 0
) -> RecordDifference:
    """Compare the sources of `fetched`. A lost blob counts as changed unless a digest proves otherwise.

    The rows of `fetched` below `first_block` are copies, and show nothing about the endpoint's history.
    """
    if stored.content_digest and stored.content_digest == fetched.content_digest:
        return RecordDifference()
    bits = {key: (stored.sources.index(key), bit) for bit, key in enumerate(fetched.sources) if key}
    try:
        difference = await _compare_rows(blobs, stored, fetched, bits, first_block)
    except (MissingObjectError, CorruptObjectError):
        changes = (
            Change(
                ChangeReason.REPAIR,
                stored.first_block - 1,
                stored.last_block,
                frozenset(bits),
                kind=stored.kind,
            ),
        )
        difference = RecordDifference(changes, is_presumed=True)
    if stored.kind is RecordKind.EVENTS or not difference.changes:
        return difference
    change = await _compare_children(blobs, stored, fetched, bits)
    return replace(
        difference, child_set_change=change and replace(change, is_forked=bool(difference.forked_ranges))
    )


async def _compare_rows(
    blobs: BlobStore, stored: ManifestEntry, fetched: ManifestEntry, bits: _SourceBits, first_block: int
) -> RecordDifference:
    """Return one change for each source whose rows differ."""
    changes: dict[str, Change] = {}
    log_blocks: dict[str, tuple[tuple[int, int], ...]] = {}
    first_fetched_block = MAX_BLOCK
    hash_changes = _HashChanges()
    removed_logs: dict[int, RemovedLog] = {}
    removed: set[tuple[int, int]] = set()
    added: set[tuple[int, int]] = set()
    async for batches in align_rows([read_record_rows(blobs, record) for record in (stored, fetched)]):
        served = batches[1].slice_blocks(first_block, fetched.last_block)
        first_fetched_block = int(served.block_number.min(initial=first_fetched_block))
        for fingerprint, source_bits in bits.items():
            old, new = map(_select_source_rows, batches, source_bits)
            removed.update(_list_own_timestamps(old, new))
            added.update(_list_own_timestamps(new, old))
            replaced, retimed = _find_changed_rows(old, new)
            if replaced:
                hash_changes.compare_logs(old, batches[1])
                numbers = sorted({row.block_number for row in replaced} - removed_logs.keys())
                logs = _find_removed_logs(old, new, numbers, first_fetched_block)
                logs = islice(logs, MAX_REMOVED_LOGS - len(removed_logs))
                removed_logs.update((log.block_number, log) for log in logs)
                ranges = {(row.block_number, row.block_number) for row in replaced}
                log_blocks[fingerprint] = limit_ranges(
                    [*log_blocks.get(fingerprint, ()), *ranges], MAX_RETIRED_RANGES
                )
            if rows := sorted(replaced | retimed):
                change = changes.get(fingerprint) or Change(
                    ChangeReason.REPAIR,
                    rows[0].block_number - 1,
                    sources=frozenset([fingerprint]),
                    addresses=frozenset(),
                    topics=frozenset(),
                    kind=stored.kind,
                )
                changes[fingerprint] = _extend_change(change, rows)
    return RecordDifference(
        tuple(changes.values()),
        None,
        frozenset(removed),
        frozenset(added),
        changed_log_blocks=log_blocks,
        removed_logs=tuple(removed_logs.values()),
        replaced_ranges=limit_ranges(hash_changes.replaced_blocks, MAX_RETIRED_RANGES),
        forked_ranges=hash_changes.list_forked_ranges(),
    )


def count_log_contents(logs: LogBatch) -> Counter[int]:
    """Return the number of logs for each digest of an address, topics and data."""
    return Counter(
        xxhash.xxh3_64_intdigest(
            b"".join([logs.address[row], logs.topic_count[row], *logs.get_topics(row), logs.get_data(row)])
        )
        for row in range(len(logs))
    )


def _find_removed_logs(
    stored: LogBatch, fetched: LogBatch, numbers: Iterable[int], first_fetched_block: int
) -> Iterator[RemovedLog]:
    """Yield one for each of the blocks `numbers` that has any."""
    for number in numbers:
        logs = stored.slice_blocks(number, number)
        kept_counts = count_log_contents(fetched.slice_blocks(number, number))
        for digest in islice(count_log_contents(logs) - kept_counts, 1):
            is_served = first_fetched_block <= number
            yield RemovedLog(number, bytes(logs.block_hash[0]), digest, kept_counts[digest], is_served)


def _list_own_timestamps(logs: LogBatch, other: LogBatch) -> Iterator[tuple[int, int]]:
    """Yield the block and timestamp of the rows in whose block `other` has a row without one."""
    untimed_blocks = other.block_number[other.block_timestamp == 0]
    rows = (logs.block_timestamp != 0) & np.isin(logs.block_number, untimed_blocks)
    # Two records with the same untimed rows are served alike.
    if not np.array_equal(logs.block_timestamp, other.block_timestamp):
        yield from zip(logs.block_number[rows].tolist(), logs.block_timestamp[rows].tolist(), strict=True)


def find_first_changed_block(old: LogBatch, new: LogBatch, serves_null_timestamps: bool) -> int | None:
    """Return the first block whose logs differ in more than their sources."""
    old, new = (dataclasses.replace(logs, source_mask=np.zeros(len(logs), np.uint64)) for logs in (old, new))
    blocks = [row.block_number for rows in _find_changed_rows(old, new) for row in rows]
    if serves_null_timestamps:
        blocks += (block for block, _ in (*_list_own_timestamps(old, new), *_list_own_timestamps(new, old)))
    return min(blocks, default=None)


def _extend_change(change: Change, rows: list[_Row]) -> Change:
    addresses = frozenset(row.address for row in rows)
    topics = frozenset(topic for row in rows for topic in row.topics[:1])
    return replace(
        change,
        last_block=rows[-1].block_number,
        addresses=limit_values(unite_values(change.addresses, addresses)),
        topics=limit_values(unite_values(change.topics, topics if all(row.topics for row in rows) else None)),
    )


def _select_source_rows(logs: LogBatch, bit: int) -> LogBatch:
    return logs.select(logs.source_mask >> np.uint64(bit) & np.uint64(1))


def _find_changed_rows(stored: LogBatch, fetched: LogBatch) -> tuple[set[_Row], set[_Row]]:
    """Return the rows that only one batch has, and those that differ only in their timestamp."""
    if stored == fetched:
        return set(), set()
    old, new = _map_timestamps(stored), _map_timestamps(fetched)
    # A timestamp of 0 is unknown, which depends on the endpoint and not on the log.
    retimed = {row for row in old.keys() & new.keys() if 0 != old[row] != new[row] != 0}
    return old.keys() ^ new.keys(), retimed


def _map_timestamps(logs: LogBatch) -> dict[_Row, int]:
    rows = map(
        _Row,
        logs.block_number.tolist(),
        logs.transaction_index.tolist(),
        logs.log_index.tolist(),
        map(bytes, logs.block_hash),
        map(bytes, logs.transaction_hash),
        map(bytes, logs.address),
        (tuple(logs.get_topics(row)) for row in range(len(logs))),
        map(logs.get_data, range(len(logs))),
    )
    return dict(zip(rows, logs.block_timestamp.tolist(), strict=True))


async def _compare_children(
    blobs: BlobStore, stored: ManifestEntry, fetched: ManifestEntry, bits: _SourceBits
) -> ChildSetChange | None:
    """Return the lowest change."""
    match stored.children, fetched.children:
        case ObjectBlob() as left, ObjectBlob() as right if left.checksum == right.checksum:
            return None
    after = await read_record_children(blobs, fetched)
    try:
        before = await read_record_children(blobs, stored)
    except (MissingObjectError, CorruptObjectError):
        digests = compute_child_digests(after, len(fetched.sources))
        if stored.child_digests and all(
            stored.child_digests[old] == digests[new] for old, new in bits.values()
        ):
            return None
        return ChildSetChange(min(bits), stored.first_block, LOST_CHILDREN_DESCRIPTION)
    changes = []
    for fingerprint, (stored_bit, fetched_bit) in bits.items():
        old, new = _list_announcements(before, stored_bit), _list_announcements(after, fetched_bit)
        if old != new:
            block_number, address = announcement = min(old ^ new)
            verb = "missed" if announcement in new else "had a false"
            changes.append(
                ChildSetChange(fingerprint, block_number, f"discovery {verb} child 0x{address.hex()}")
            )
    return min(changes, key=lambda change: change.block_number, default=None)


def _list_announcements(children: Children, source_index: int) -> set[tuple[int, bytes]]:
    rows = children.take(children.source_index == source_index)
    return set(zip(rows.block_number.tolist(), map(bytes, rows.address), strict=True))
