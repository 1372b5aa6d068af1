"""A fenced, gap-free log of opaque payloads with checkpoints, on top of a metadata store.

Keys under `log/<name>/`: `head` (the last sequence number), `entry/<sequence>`, `checkpoint` (a manifest)
and `part/<sequence>/<term>/<index>`. Truncation never removes the last entry, so a read that finds no
entry proves that the reader is up to date. All values but `head` have a checksum.
"""

import asyncio
import io
import itertools
import zlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import msgspec

from chainfill.metastore.batched_writes import get_batched_writes
from chainfill.metastore.checksums import DamagedMetadataError, add_checksum, remove_checksum
from chainfill.metastore.election import Leadership, NotLeaderError
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError, get_prefix_range

__all__ = ["LOG_PREFIX", "MAX_PAYLOAD_BYTES", "CommitLog", "LogTail", "NotLeaderError", "list_log_names"]

LOG_PREFIX = "log/"
MAX_PAYLOAD_BYTES = 1 << 20
PART_BYTES = 1 << 19
"""Small enough that a part delays concurrent appends by only milliseconds."""
MIN_COMPRESSED_BYTES = 4 << 20
"""Of a checkpoint. A smaller one takes only milliseconds to read."""
PAGE_ENTRY_COUNT = 64
MIN_PAGE_ENTRY_COUNT = 4
PAGE_PART_COUNT = 4
RETAINED_ENTRY_COUNT = 256
RETRY_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class LogTail:
    checkpoint: bytes | None
    """Set if entries that the reader needs were truncated. `entries` then follow it."""
    checkpoint_sequence: int
    entries: list[tuple[int, bytes]]


class _Manifest(msgspec.Struct, frozen=True, omit_defaults=True):
    sequence: int
    term: int
    part_count: int
    is_compressed: bool = False
    """With zlib, from format 4 on."""


def _encode_head(sequence: int) -> bytes | None:
    return str(sequence).encode() if sequence else None


def _join_chunks(chunks: Iterator[bytes], min_size: int) -> bytes:
    """Consume `chunks` until the result has `min_size` bytes, or to their end."""
    output = io.BytesIO()
    for chunk in chunks:
        output.write(chunk)
        if output.tell() >= min_size:
            break
    return output.getvalue()


def _compress_chunks(chunks: Iterator[bytes]) -> tuple[bytes, int]:
    """Return their compressed form if that is smaller, or else their concatenation, and their total size."""
    compressor, output, size = zlib.compressobj(1), io.BytesIO(), 0
    while block := _join_chunks(chunks, PART_BYTES):
        output.write(compressor.compress(block))
        size += len(block)
    output.write(compressor.flush())
    compressed = output.getvalue()
    return compressed if len(compressed) < size else zlib.decompress(compressed), size


def add_log_checksums(items: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return `items`, which contain results of `CommitLog.export_items`, as they are stored."""
    return {
        key: add_checksum(key, value) if key.startswith(LOG_PREFIX) and not key.endswith("/head") else value
        for key, value in items.items()
    }


async def list_log_names(store: MetadataStore, name_prefix: str = "") -> list[str]:
    """Return the names of the logs that start with `name_prefix`, with one read of one key for each."""
    names = []
    start, end = get_prefix_range(LOG_PREFIX + name_prefix)
    while items := await store.get_range(start, end, limit=1):
        names.append(items[0][0].split("/")[1])
        start = get_prefix_range(f"{LOG_PREFIX}{names[-1]}/")[1]
    return names


class CommitLog:
    def __init__(self, store: MetadataStore, name: str) -> None:
        self._store = store
        self._writes = get_batched_writes(store)
        self._name = name
        self._prefix = f"{LOG_PREFIX}{name}/"
        self._head_key = self._prefix + "head"
        self._manifest_key = self._prefix + "checkpoint"
        self._page_entry_count = MIN_PAGE_ENTRY_COUNT

    async def append(
        self, leadership: Leadership, sequence: int, payload: bytes, puts: dict[str, bytes] | None = None
    ) -> None:
        """Commit entry `sequence`, which must follow the last one, in one transaction with `puts`.

        Raises `NotLeaderError` if it cannot. The entry may then still be committed, but not after the
        next leader has been elected.
        """
        if len(payload) > MAX_PAYLOAD_BYTES:
            raise ValueError(f"payload has {len(payload)} bytes, over the limit of {MAX_PAYLOAD_BYTES}")
        key = self._get_entry_key(sequence)
        conditions = {self._head_key: _encode_head(sequence - 1)}
        puts = {**(puts or {}), self._head_key: b"%d" % sequence, key: payload}
        await self._write(leadership, conditions, puts, key)

    async def read(self, after_sequence: int) -> LogTail:
        """Return everything after `after_sequence` that was committed before this call."""
        tail = LogTail(None, 0, [])
        last_sequence = after_sequence
        end_key = get_prefix_range(self._prefix + "entry/")[1]
        while True:
            start_key = self._get_entry_key(last_sequence + 1)
            limit = self._page_entry_count
            # Entries differ 10,000-fold in size, and etcd can't send a page of many large ones in time.
            self._page_entry_count = max(MIN_PAGE_ENTRY_COUNT, limit // 4)
            items = await self._store.get_range(start_key, end_key, limit)
            if sum(len(payload) for _, payload in items) < MAX_PAYLOAD_BYTES:
                self._page_entry_count = min(PAGE_ENTRY_COUNT, 2 * limit)
            if items and items[0][0] != start_key:
                tail = await self._read_checkpoint()
                if tail.checkpoint_sequence <= last_sequence:
                    raise DamagedMetadataError(start_key)
                last_sequence = tail.checkpoint_sequence
                continue
            for sequence, (key, value) in enumerate(items, last_sequence + 1):
                if key != self._get_entry_key(sequence):
                    raise DamagedMetadataError(self._get_entry_key(sequence))
                tail.entries.append((sequence, remove_checksum(key, value)))
            last_sequence += len(items)
            if len(items) < limit:
                return tail

    async def read_last_sequence(self) -> int:
        return int(await self._store.get(self._head_key) or 0)

    async def check_store_id(self) -> None:
        await self._store.check_store_id()

    async def wait_for_entries(self, after_sequence: int, timeout: float) -> bool:
        """Return True when an entry after `after_sequence` is likely to exist, or False after `timeout`."""
        return await self._store.wait_for_value(
            self._head_key, lambda head: int(head) > after_sequence, timeout
        )

    async def write_checkpoint(
        self, leadership: Leadership, sequence: int, payload: bytes | Iterator[bytes]
    ) -> int:
        """Store `payload` as the state after the committed entry `sequence`, and truncate the log.

        Return its uncompressed size, or 0 if a later checkpoint exists.
        """
        previous = await self._store.get(self._manifest_key)
        if previous is not None and self._decode_manifest(previous).sequence >= sequence:
            return 0
        chunks = iter([payload]) if isinstance(payload, bytes) else payload
        stored = _join_chunks(chunks, MIN_COMPRESSED_BYTES)
        if (size := len(stored)) >= MIN_COMPRESSED_BYTES:
            stored, size = await asyncio.to_thread(_compress_chunks, itertools.chain([stored], chunks))
        manifest, parts = self._split_checkpoint(sequence, leadership.term, stored, len(stored) < size)
        # The manifest condition keeps a delayed write from restoring what a later checkpoint deleted.
        conditions = {self._manifest_key: previous}
        for key, part in parts:
            await self._write(leadership, conditions, {key: part}, key)
        first_retained = max(sequence - RETAINED_ENTRY_COUNT + 1, 1)
        obsolete_ranges = [
            (self._get_entry_key(0), self._get_entry_key(first_retained)),
            (self._prefix + "part/", self._get_part_key(manifest, 0)),
        ]
        puts = {self._manifest_key: msgspec.json.encode(manifest)}
        await self._write(leadership, conditions, puts, self._manifest_key, obsolete_ranges)
        return size

    async def export_items(self) -> dict[str, bytes]:
        """Return the store items of the log. The store must not change meanwhile: see `open_snapshot`."""
        tail = await self.read(0)
        items = {self._get_entry_key(sequence): payload for sequence, payload in tail.entries}
        if tail.checkpoint is not None:
            manifest, parts = self._split_checkpoint(tail.checkpoint_sequence, 0, tail.checkpoint)
            items[self._manifest_key] = msgspec.json.encode(manifest)
            items.update(parts)
            # Readers detect truncation by a gap before the first entry, so there must be one.
            key = self._get_entry_key(tail.checkpoint_sequence)
            if (payload := await self._store.get(key)) is None:
                raise DamagedMetadataError(key)
            items[key] = remove_checksum(key, payload)
        items[self._head_key] = b"%d" % (tail.entries[-1][0] if tail.entries else tail.checkpoint_sequence)
        return items

    def append_to_items(self, items: dict[str, bytes], payload: bytes) -> None:
        """Add an entry to `items`, which contain the result of `export_items`."""
        sequence = int(items[self._head_key]) + 1
        items |= {self._head_key: b"%d" % sequence, self._get_entry_key(sequence): payload}

    def _get_entry_key(self, sequence: int) -> str:
        return f"{self._prefix}entry/{sequence:020d}"

    def _get_part_key(self, manifest: _Manifest, index: int) -> str:
        return f"{self._prefix}part/{manifest.sequence:020d}/{manifest.term:020d}/{index:06d}"

    def _split_checkpoint(
        self, sequence: int, term: int, payload: bytes, is_compressed: bool = False
    ) -> tuple[_Manifest, Iterator[tuple[str, bytes]]]:
        offsets = range(0, len(payload), PART_BYTES)
        manifest = _Manifest(sequence, term, len(offsets), is_compressed)
        return manifest, (
            (self._get_part_key(manifest, index), payload[offset : offset + PART_BYTES])
            for index, offset in enumerate(offsets)
        )

    def _decode_manifest(self, record: bytes) -> _Manifest:
        return msgspec.json.decode(remove_checksum(self._manifest_key, record), type=_Manifest)

    async def _read_checkpoint(self) -> LogTail:
        previous_record = None
        while True:
            record = await self._store.get(self._manifest_key)
            if record is None:
                raise MetadataUnavailableError(f"Commit log {self._name} is truncated and has no checkpoint")
            if record == previous_record:
                raise DamagedMetadataError(self._prefix + "part/")
            manifest, previous_record = self._decode_manifest(record), record
            parts = []
            for index in range(0, manifest.part_count, PAGE_PART_COUNT):
                items = await self._store.get_range(
                    self._get_part_key(manifest, index), self._get_part_key(manifest, index + PAGE_PART_COUNT)
                )
                parts += [remove_checksum(key, part) for key, part in items]
            # Parts are missing only if a newer checkpoint has replaced this one meanwhile.
            if len(parts) == manifest.part_count:
                payload = b"".join(parts)
                if manifest.is_compressed:
                    payload = await asyncio.to_thread(zlib.decompress, payload)
                return LogTail(payload, manifest.sequence, [])

    async def _write(
        self,
        leadership: Leadership,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        outcome_key: str,
        delete_ranges: Sequence[tuple[str, str]] = (),
    ) -> None:
        """Repeat a fenced transaction until its outcome is known, which `outcome_key` of `puts` shows."""
        puts, is_retry = add_log_checksums(puts), False
        while not (leadership.has_ended or leadership.is_interrupted()):
            try:
                fenced = {**leadership.conditions, **conditions}
                if await (
                    self._store.transact(fenced, puts, delete_ranges)
                    if delete_ranges
                    else self._writes.transact(self._name, fenced, puts)
                ):
                    return
                if is_retry and await self._store.get(outcome_key) == puts[outcome_key]:
                    return
                break
            except MetadataUnavailableError:
                is_retry = True
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        raise NotLeaderError(f"Term {leadership.term} can no longer write {outcome_key}")
