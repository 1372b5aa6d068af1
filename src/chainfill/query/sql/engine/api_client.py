"""An engine's calls to the API process that has sent the query."""

import itertools
from collections import deque
from collections.abc import Callable, Generator, Iterable
from threading import Lock

import msgspec

from chainfill.query.readers.frames import Buffer
from chainfill.query.sql import messages


class ApiClient:
    """Thread-safe, as `call` must be."""

    def __init__(self, call: Callable[[messages.Call], Buffer]) -> None:
        self._call = call
        self._scan_ids = itertools.count()
        self._closed_scan_ids: deque[int] = deque()
        self._lock = Lock()
        self.prefers_direct_scans = False
        self.has_refused_scan = False

    def describe_tables(self, references: messages.References) -> list[messages.TableSchema]:
        if not references.tables and not references.reads_catalog:
            return []
        return msgspec.msgpack.decode(self._call(references), type=list[messages.TableSchema])

    def pin_chains(self, names: list[str]) -> None:
        self._call(messages.RequiredChains(names))

    def send_output(self, content: bytes) -> None:
        self._call(messages.Output(content))

    def read_direct_scan(self, scan: messages.Scan) -> Generator[Buffer]:
        """Yield all its rows at once, or set `has_refused_scan` and end the query with an error."""
        if self.has_refused_scan or not (frame := self._call(messages.DirectScan(scan))):
            self.has_refused_scan = True
            raise OverflowError(f"{scan.table} has too many rows for a direct scan.")
        yield frame

    def read_scans(self, scans: Iterable[messages.Scan]) -> Generator[Buffer]:
        """Yield the partitions of two scans in turn, so that the readers are not idle between them."""
        waiting = map(self.read_scan, scans)
        active = deque(itertools.islice(waiting, 2))
        while active:
            if frame := next(active[0], None):
                active.rotate()
                yield frame
            else:
                active.popleft()
                active.extend(itertools.islice(waiting, 1))

    def read_scan(self, scan: messages.Scan) -> Generator[Buffer]:
        """Yield each partition."""
        with self._lock:
            scan_id = next(self._scan_ids)
            closed_scan_ids = [self._closed_scan_ids.pop() for _ in range(len(self._closed_scan_ids))]
        try:
            frame = self._call(messages.OpenScan(scan_id, scan, closed_scan_ids))
            while frame:
                yield frame
                frame = self._call(messages.ReadScan(scan_id))
        finally:
            # The garbage collector may run this within another call, so it makes none.
            self._closed_scan_ids.append(scan_id)
