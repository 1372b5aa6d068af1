"""Downloads an export as several block ranges at once, which spreads it over the API processes.

Only finalized blocks are divided. Every request names the same anchor, so the server refuses it if a
rollback has reached those blocks, and the parts cannot come from different branches.
"""

import math
import threading
from collections import deque
from collections.abc import Callable, Generator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlencode

from chainfill.cli.api_requests import open_response, request_json
from chainfill.errors import ChainfillError
from chainfill.settings import count_usable_cores

MAX_CONCURRENT_PARTS = 12
PART_BYTES = 48 << 20
FIRST_PART_EVENTS = 100_000
"""At the chain's average density, before any filter."""
MIN_PART_BYTES = PART_BYTES // 8
"""A smaller part counts as this size, which bounds the growth of the next ranges."""
COPY_BYTES = 1 << 20


class _Part(NamedTuple):
    path: Path
    row_count: int
    next_block_count: int
    """Of a part of `PART_BYTES` at the same density."""


class PartedExport:
    def __init__(
        self,
        url: str,
        api_key: str | None,
        chain_path: str,
        filters: Mapping[str, object],
        from_block: int,
        to_block: str,
    ) -> None:
        """Resolve `to_block`. Raises `ApiRequestError` if the server refuses the range or the filters."""
        self._url, self._api_key, self._path = url, api_key, f"{chain_path}/events"
        self._first_block = from_block
        status = request_json(url, api_key, chain_path)
        probe = {**filters, "from_block": from_block, "to_block": to_block, "limit": 1}
        page = request_json(url, api_key, f"{self._path}?{urlencode(probe, doseq=True)}")
        self.last_block: int = page["to_block"]
        if from_block > self.last_block:
            raise ChainfillError(f"--from-block {from_block} is above {to_block} block {self.last_block}.")
        self._config_version: str = page["config_version"]
        self._anchor_block = min(self.last_block, status["finalized_block"] or 0)
        self._parameters = {
            **filters,
            "branch_epoch": status["branch_epoch"],
            "anchor_block": self._anchor_block,
        }
        block_count = (status["watermark"] or 0) + 1 - status["start_block"]
        event_count = status["saved_event_count"] if status["event_count"] is None else status["event_count"]
        self._first_part_blocks = max(1, block_count * FIRST_PART_EVENTS // max(1, event_count))
        self._has_ended = threading.Event()
        self.concurrency = min(count_usable_cores(), MAX_CONCURRENT_PARTS)
        self.row_count = 0

    def download_parts(
        self, directory: Path, options: Mapping[str, str], convert: Callable[[Path], int]
    ) -> Generator[Path]:
        """Yield at least one file, in block order. Each is deleted when the next is requested.

        `convert` may rewrite a complete response, and returns its row count. Parts wait on disk, since
        the server disconnects a client that stops reading.
        """

        def prepare_part(first_block: int, last_block: int) -> _Part:
            path = directory / str(first_block)
            self._download_part({**options, "from_block": first_block, "to_block": last_block}, path)
            blocks_per_byte = (last_block + 1 - first_block) / max(path.stat().st_size, MIN_PART_BYTES)
            return _Part(path, convert(path), math.ceil(PART_BYTES * blocks_per_byte))

        pending: deque[Future[_Part]] = deque()
        first_block, part_blocks = self._first_block, self._first_part_blocks
        executor = ThreadPoolExecutor(self.concurrency)
        try:
            while pending or first_block <= self.last_block:
                while len(pending) < 2 * self.concurrency and first_block <= self.last_block:
                    # After sparse blocks, a few wide parts could otherwise hold most of the events.
                    share = (self.last_block - first_block) // (4 * self.concurrency)
                    last_block = first_block + min(part_blocks, max(share, self._first_part_blocks)) - 1
                    last_block = self.last_block if last_block >= self._anchor_block else last_block
                    pending.append(executor.submit(prepare_part, first_block, last_block))
                    first_block = last_block + 1
                path, row_count, part_blocks = pending.popleft().result()
                self.row_count += row_count
                yield path
                path.unlink()
        finally:
            self._has_ended.set()
            executor.shutdown(cancel_futures=True)

    def _download_part(self, parameters: Mapping[str, object], path: Path) -> None:
        target = f"{self._path}?{urlencode({**self._parameters, **parameters}, doseq=True)}"
        buffer = memoryview(bytearray(COPY_BYTES))
        with open_response(self._url, self._api_key, target) as response, path.open("wb") as file:
            if response.headers["Chainfill-Config-Version"] != self._config_version:
                raise ChainfillError("The server's config changed during the export. Retry.")
            # A read raises unless the final chunk arrives, which states that the range is complete.
            while size := response.readinto(buffer):
                if self._has_ended.is_set():
                    raise InterruptedError("the export has ended")
                file.write(buffer[:size])
