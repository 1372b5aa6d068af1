"""The filters of a node, in files that all its API processes use.

Rules:

- One poll at a time has a filter, by `flock`. A killed process releases the lock, and a paused one delays
  only the filters that it has.
- From before a poll's changes are written until the kernel has its whole response, the file is marked as
  pending. Nobody can tell what the client of such a file has received, so its filter is deleted.
- The lock is kept until the client's machine has acknowledged that response. If it never does, the filter is
  deleted too. If the process is killed meanwhile, the kernel goes on sending.
- The header, the criteria and each chunk of sent logs have a checksum. A damaged filter is deleted.
- Files are not synced. They are valid only until the machine restarts, and a copy of them is never valid.
"""

import asyncio
import contextlib
import fcntl
import os
import re
import secrets
import shutil
import struct
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from chainfill.api.auth.access import KEY_SLOT_COUNT, Client
from chainfill.api.file_checksums import append_checksum, strip_checksum
from chainfill.api.jsonrpc_state.delivery import Delivery
from chainfill.api.jsonrpc_state.errors import FilterNotFoundError
from chainfill.api.jsonrpc_state.sent_logs import LogChunk, SentLogs, compute_history_limit
from chainfill.api.jsonrpc_state.watch_state import WatchState
from chainfill.api.responses import RateLimitedError
from chainfill.query.errors import UnavailableError
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task

EXPIRY_SECONDS = 3600.0
"""Since the last poll. ethers polls only after a new block, and never creates a filter again."""
REPLACEABLE_SECONDS = 300.0
"""A client at its quota loses the filters that it has not polled for this long, which is geth's expiry."""
SWEEP_INTERVAL_SECONDS = 10.0
LOCK_TIMEOUT_SECONDS = 2.0
LOCK_RETRY_SECONDS = 0.005
MAX_FILTERS_PER_ADDRESS = 10_000
MAX_FILTERS_PER_NODE = 50_000
MAX_NODE_BYTES = 2 << 30
HEADER_BYTES = 1024
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

_FILTER_ID = re.compile(r"0x([1-9a-f][0-9a-f]{5})([0-9a-f]{26})")
"""The client's slot, with a leading 1 that survives a conversion to a number, and 104 random bits."""
_SLOT_OFFSET = 0x100000
_SIZE = struct.Struct("<I")
_PENDING, _SETTLED = b"P", b"S"


class _Header(msgspec.Struct, array_like=True):
    chain_key: str
    key_digest: bytes | None
    criteria_size: int
    history_size: int
    dropped_block: int
    state: WatchState


def _get_key_digest(client: Client) -> bytes | None:
    return None if client.key is None else client.key.digest


def _encode_header(mark: bytes, header: _Header) -> bytes:
    data = append_checksum(msgspec.msgpack.encode(header))
    return mark + _SIZE.pack(len(data)) + data


def _encode_chunk(chunk: LogChunk) -> bytes:
    data = append_checksum(b"\n".join(chunk.logs))
    return data + _SIZE.pack(len(data))


def _check_content(path: Path, data: bytes) -> bytes:
    """Return `data` without its checksum, or delete the filter and raise `FilterNotFoundError`."""
    if (content := strip_checksum(data)) is None:
        path.unlink(missing_ok=True)
        raise FilterNotFoundError("The filter's file is damaged, or is from an earlier release.")
    return content


@contextlib.contextmanager
def _convert_disk_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"Cannot use the filter's file: {error.strerror}") from None


class FilterFile(SentLogs):
    """A locked filter. The file has a header, the criteria, and the sent chunks, each before its size."""

    def __init__(self, path: Path, descriptor: int, header: _Header, history_limit: int) -> None:
        super().__init__(header.dropped_block)
        self.state = header.state
        self.criteria = _check_content(path, os.pread(descriptor, header.criteria_size, HEADER_BYTES))
        self._path = path
        self._descriptor = descriptor
        self._header = header
        self._history_limit = history_limit
        self._history_offset = HEADER_BYTES + header.criteria_size
        self._unloaded_size = header.history_size

    def _load_older_chunk(self) -> bool:
        if not self._unloaded_size:
            return False
        size_offset = self._history_offset + self._unloaded_size - _SIZE.size
        with _convert_disk_errors():
            size = int.from_bytes(os.pread(self._descriptor, _SIZE.size, size_offset), "little")
            data = os.pread(self._descriptor, size, size_offset - size) if size < self._unloaded_size else b""
            self._prepend_chunk(LogChunk(_check_content(self._path, data).split(b"\n")))
        self._unloaded_size -= size + _SIZE.size
        return True

    def _write_bytes(self, data: bytes, offset: int) -> None:
        while data:
            count = os.pwrite(self._descriptor, data, offset)
            data, offset = data[count:], offset + count

    def save_changes(self, has_logs: bool) -> None:
        """With `has_logs`, the filter stays pending until `set_pending`."""
        header = self._header
        # Dropping chunks rewrites the others, so it waits until that halves the file.
        if self._unloaded_size + self._byte_count > 2 * self._history_limit:
            while self._byte_count <= self._history_limit and self._load_older_chunk():
                pass
            self.drop_oldest(self._history_limit)
            self._unloaded_size = 0
        with _convert_disk_errors():
            if self._chunks or self._unloaded_size != header.history_size:
                data = b"".join(map(_encode_chunk, self._chunks))
                self._write_bytes(_PENDING, 0)
                self._write_bytes(data, self._history_offset + self._unloaded_size)
                if (size := self._unloaded_size + len(data)) < header.history_size:
                    os.ftruncate(self._descriptor, self._history_offset + size)
                header.history_size = size
            header.dropped_block, header.state = self.dropped_block, self.state
            self._write_bytes(_encode_header(_PENDING if has_logs else _SETTLED, header), 0)

    def set_pending(self, is_pending: bool) -> None:
        with contextlib.suppress(OSError):
            self._write_bytes(_PENDING if is_pending else _SETTLED, 0)

    def delete(self) -> None:
        with _convert_disk_errors():
            self._path.unlink(missing_ok=True)

    def close(self) -> None:
        os.close(self._descriptor)


def _set_pending(files: list[FilterFile], is_pending: bool) -> None:
    for file in files:
        file.set_pending(is_pending)


def _delete_idle_files(directory: Path, max_idle_seconds: float) -> list[int]:
    """Return the sizes of the other files."""
    sizes = []
    for entry in os.scandir(directory):
        with contextlib.suppress(FileNotFoundError):
            if time.time() - (status := entry.stat()).st_mtime > max_idle_seconds:
                os.unlink(entry)
            else:
                sizes.append(status.st_size)
    return sizes


class FilterStore:
    def __init__(self, directory: Path) -> None:
        self._root, self._boot_id = directory, BOOT_ID_PATH.read_text().strip()
        self._filter_counts: dict[str, int] = {}
        """By the name of the client's directory, as of the last sweep."""
        self._filter_count = self._byte_count = 0
        self._boundary = FaultBoundary("The release of a polled filter")

    def _find_directory(self) -> Path:
        """Its name differs in a copy of the cache. It is not kept, since the cache may be deleted."""
        if not self._root.is_dir():
            self._root.mkdir(parents=True, exist_ok=True)
        return self._root / f"{self._boot_id}-{self._root.parent.stat().st_ino}"

    def _sweep_files(self) -> None:
        directory = self._find_directory()
        for path in set(self._root.iterdir()) - {directory}:
            shutil.rmtree(path, ignore_errors=True)
        sizes = {path.name: _delete_idle_files(path, EXPIRY_SECONDS) for path in directory.glob("*")}
        self._filter_counts = {name: len(values) for name, values in sizes.items() if values}
        self._filter_count = sum(self._filter_counts.values())
        self._byte_count = sum(map(sum, sizes.values()))

    async def run(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._sweep_files)
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)

    async def _close_after_delivery(self, files: list[FilterFile], delivery: Delivery) -> None:
        try:
            with contextlib.closing(delivery):
                if await delivery.wait_for_kernel():
                    _set_pending(files, False)
                    if not await delivery.wait_for_acknowledgment():
                        _set_pending(files, True)
        finally:
            for file in files:
                file.close()

    def release_filters(self, files: list[FilterFile], delivery: Delivery) -> None:
        """Take over pending files whose response has been written to its transport."""
        if delivery.is_in_kernel():
            _set_pending(files, False)
        spawn_task(self._close_after_delivery(files, delivery), self._boundary)

    def create_filter(
        self,
        client: Client,
        chain_key: str,
        criteria: bytes,
        state: WatchState,
        sent_logs: LogChunk,
        dropped_block: int,
    ) -> str:
        """Return the id."""
        if self._filter_count >= MAX_FILTERS_PER_NODE or self._byte_count >= 2 * MAX_NODE_BYTES:
            raise UnavailableError("The node has its maximum number or size of filters.")
        quota = MAX_FILTERS_PER_ADDRESS if client.key is None else client.key.max_streams
        history = _encode_chunk(sent_logs) if sent_logs.logs else b""
        criteria = append_checksum(criteria)
        header = _Header(
            chain_key, _get_key_digest(client), len(criteria), len(history), dropped_block, state
        )
        with _convert_disk_errors():
            path = self._find_directory() / f"{_SLOT_OFFSET + client.slot:x}" / secrets.token_hex(13)
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            is_full = len(os.listdir(path.parent)) >= quota
            if is_full and len(_delete_idle_files(path.parent, REPLACEABLE_SECONDS)) >= quota:
                raise RateLimitedError(f"The quota is {quota} filters. Call eth_uninstallFilter.")
            path.write_bytes(_encode_header(_SETTLED, header).ljust(HEADER_BYTES) + criteria + history)
        self._filter_count += 1
        self._byte_count += HEADER_BYTES + len(criteria) + len(history)
        return f"0x{path.parent.name}{path.name}"

    def _find_path(self, client: Client, filter_id: str) -> Path:
        """A filter without a key works from any address."""
        if match := _FILTER_ID.fullmatch(filter_id):
            slot = int(match[1], 16) - _SLOT_OFFSET
            if slot == client.slot or (client.key is None and slot >= KEY_SLOT_COUNT):
                return self._find_directory() / match[1] / match[2]
        raise FilterNotFoundError

    async def open_filter(self, client: Client, chain_key: str, filter_id: str) -> FilterFile:
        with _convert_disk_errors(), contextlib.ExitStack() as stack:
            path = self._find_path(client, filter_id)
            try:
                descriptor = os.open(path, os.O_RDWR)
            except FileNotFoundError:
                raise FilterNotFoundError from None
            stack.callback(os.close, descriptor)
            await _lock_file(descriptor)
            data = os.pread(descriptor, HEADER_BYTES, 0)
            if not os.fstat(descriptor).st_nlink:
                raise FilterNotFoundError
            if data[:1] != _SETTLED:
                path.unlink(missing_ok=True)
                raise FilterNotFoundError("The response to an earlier poll may not have been delivered.")
            start = 1 + _SIZE.size
            content = _check_content(path, data[start : start + int.from_bytes(data[1:start], "little")])
            header = msgspec.msgpack.decode(content, type=_Header)
            if (header.chain_key, header.key_digest) != (chain_key, _get_key_digest(client)):
                raise FilterNotFoundError
            os.utime(descriptor)
            counts = self._filter_counts
            limit = compute_history_limit(
                MAX_NODE_BYTES - self._byte_count,
                MAX_NODE_BYTES // 2,
                len(counts),
                counts.get(path.parent.name, 1),
            )
            file = FilterFile(path, descriptor, header, limit)
            stack.pop_all()
            return file


async def _lock_file(descriptor: int) -> None:
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if time.monotonic() > deadline:
            raise UnavailableError("Another call for this filter is still running.")
        await asyncio.sleep(LOCK_RETRY_SECONDS)
