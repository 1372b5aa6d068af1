"""Request counters of the API processes that share a port. A scrape reaches any one of them."""

import asyncio
import contextlib
import time
from bisect import bisect_left
from pathlib import Path
from urllib.parse import quote

import msgspec
from msgspec import Struct

from chainfill.api.file_checksums import append_checksum, strip_checksum

LATENCY_BOUNDS_SECONDS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0)
PUBLISH_INTERVAL_SECONDS = 1.0
MAX_AGE_SECONDS = 60.0


class ProcessCounters(Struct):
    process: str
    unix_time: float = 0.0
    stream_count: int = 0
    waiting_count: int = 0
    response_counts: dict[tuple[str, str], int] = {}
    """By route and outcome."""
    latency_counts: dict[str, list[int]] = {}
    """By route, one count per bound and one for the rest."""
    latency_sums: dict[str, float] = {}


class RequestMetrics:
    def __init__(self, process: str, directory: Path) -> None:
        self.counters = ProcessCounters(process)
        self._path = directory / f"{quote(process, safe='')}.counters"

    def record_response(self, route: str, outcome: str, seconds: float | None) -> None:
        counters = self.counters
        counters.response_counts[route, outcome] = counters.response_counts.get((route, outcome), 0) + 1
        if seconds is not None:
            if route not in counters.latency_counts:
                counters.latency_counts[route] = [0] * (len(LATENCY_BOUNDS_SECONDS) + 1)
            counters.latency_counts[route][bisect_left(LATENCY_BOUNDS_SECONDS, seconds)] += 1
            counters.latency_sums[route] = counters.latency_sums.get(route, 0.0) + seconds

    def _write_counters(self, data: bytes) -> None:
        temporary_path = self._path.with_suffix(".tmp")
        with contextlib.suppress(OSError):
            self._path.parent.mkdir(parents=True, exist_ok=True)
            temporary_path.write_bytes(append_checksum(data))
            temporary_path.replace(self._path)

    async def publish(self, stream_count: int, waiting_count: int) -> None:
        counters = self.counters
        counters.unix_time, counters.stream_count, counters.waiting_count = (
            time.time(),
            stream_count,
            waiting_count,
        )
        await asyncio.to_thread(self._write_counters, msgspec.msgpack.encode(counters))

    def read_all(self) -> list[ProcessCounters]:
        """Return this process's counters and the recently published ones of the others."""
        others = []
        for path in sorted(set(self._path.parent.glob("*.counters")) - {self._path}):
            with contextlib.suppress(OSError, msgspec.DecodeError):
                content = strip_checksum(path.read_bytes()) or b""
                others.append(msgspec.msgpack.decode(content, type=ProcessCounters))
        return [self.counters, *(item for item in others if time.time() - item.unix_time < MAX_AGE_SECONDS)]
