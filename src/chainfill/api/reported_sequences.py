"""The states in which the API processes of a node last described a chain, so that no query sees an older one.

Each process has a slot with a checksum in a shared file. A slot is only a hint that the commit log may be
ahead of this process. A read of the log that starts after the slot was seen settles that. So a slot that is
damaged, or that is left from another log, costs one wait and changes no answer.
"""

import contextlib
import os
import struct
import time
from pathlib import Path
from typing import NamedTuple

from chainfill.api.file_checksums import CHECKSUM_BYTES, append_checksum, strip_checksum
from chainfill.metastore.replica import ChainReplica
from chainfill.model.config.model import MAX_BLOCK
from chainfill.query.errors import UnavailableError
from chainfill.query.snapshots import BlockTag
from chainfill.runtime.boot_clock import read_boot_clock

SLOT_COUNT = 64
CATCH_UP_TIMEOUT_SECONDS = 1.0
POLL_SECONDS = 0.05

_CONTENT = struct.Struct("<Qqqq16s")
"""The id of the last entry's writer, which differs between logs, and then the fields of `_Report`."""
_SLOT_SIZE = _CONTENT.size + CHECKSUM_BYTES
_EMPTY_SLOT = bytes(_SLOT_SIZE)


class _Report(NamedTuple):
    sequence: int
    watermark: int
    finalized_block: int
    config_version: bytes | None
    """None in a damaged slot."""
    observation_time: float
    """When this process first saw the slot, on the boot clock."""


def _decode_slot(slot: bytes) -> _Report:
    # The slots of earlier releases are shorter.
    if (content := strip_checksum(slot)) is None or len(content) != _CONTENT.size:
        return _Report(MAX_BLOCK, MAX_BLOCK, -1, None, read_boot_clock())
    _, sequence, watermark, finalized_block, config_version = _CONTENT.unpack(content)
    return _Report(sequence, watermark, finalized_block, config_version.rstrip(b"\0"), read_boot_clock())


class ReportedSequences:
    """The file is opened for each use, since the cache directory may be deleted at any time."""

    def __init__(self, path: Path, process_name: str, replica: ChainReplica) -> None:
        """A process writes the slot of the number that ends `process_name`."""
        self._path = path
        self._replica = replica
        self._slot = int(process_name.removeprefix(process_name.rstrip("0123456789")) or 0) % SLOT_COUNT
        self._file_content = b""
        self._reports: dict[bytes, _Report] = {}
        """By the bytes of their slots."""
        self._overdue_reports: list[_Report] = []
        """Those that the replica had not reached when a wait timed out."""
        self._load_reports()

    def record_state(self) -> None:
        """A disk error weakens the other processes' checks, but does not fail the response."""
        content = _CONTENT.pack(*self._replica.state.last_entry, *self._get_active_state())
        with contextlib.suppress(OSError):
            try:
                descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            except FileNotFoundError:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            with open(descriptor, "wb", buffering=0):
                os.pwrite(descriptor, append_checksum(content), self._slot * _SLOT_SIZE)

    def list_unreached_reports(self) -> list[_Report]:
        return list(filter(self._is_unreached, self._load_reports()))

    def read_highest_sequence(self) -> int:
        """Ignores the slots that a later read of the log has refuted."""
        sequence = self._replica.state.sequence
        reports = (
            item for item in self._load_reports() if item.sequence <= sequence or self._is_unreached(item)
        )
        return max((report.sequence for report in reports), default=0)

    async def wait_for_replica(self) -> None:
        """Wait until the replica has the state of every status that the node has sent.

        A process that is cut off waits once. Then `check_state` refuses the reads that would see less.
        """
        reports, deadline = self.list_unreached_reports(), time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
        while any(item not in self._overdue_reports for item in filter(self._is_unreached, reports)):
            if time.monotonic() >= deadline:
                self._overdue_reports = list(filter(self._is_unreached, {*self._overdue_reports, *reports}))
                return
            await self._replica.wait_for_change(POLL_SECONDS)

    def check_state(self, to_block: int | BlockTag) -> None:
        """Raise `UnavailableError` if a status had a later config, or a higher block for a tag."""
        for report in filter(self._is_unreached, self._overdue_reports):
            watermark, finalized_block, config_version = self._get_active_state()
            if report.config_version not in (None, config_version):
                subject = "config"
            elif to_block in ("latest", "watermark") and watermark < report.watermark:
                subject = "watermark"
            elif to_block == "finalized" and finalized_block < report.finalized_block:
                subject = "finalized block"
            else:
                continue
            raise UnavailableError(
                "This API process cannot read the metadata store, and is behind the "
                f"{subject} that its node has reported."
            )

    def _get_active_state(self) -> tuple[int, int, bytes]:
        """Return the watermark and its finalized part, or -1 for each, and the config version."""
        state = self._replica.state
        if (definition := state.query_definition) is None:
            return -1, -1, b""
        snapshot = state.get_snapshot(definition)
        return (
            -1 if snapshot.watermark is None else snapshot.watermark,
            -1 if snapshot.finalized_block is None else snapshot.finalized_block,
            definition.version.encode(),
        )

    def _is_unreached(self, report: _Report) -> bool:
        if report.sequence <= self._replica.state.sequence:
            return False
        return read_boot_clock() - self._replica.get_read_age() < report.observation_time

    def _load_reports(self) -> list[_Report]:
        content = b""
        with contextlib.suppress(OSError), open(self._path, "rb", buffering=0) as file:
            content = file.read(SLOT_COUNT * _SLOT_SIZE)
        if content != self._file_content:
            slots = {content[start : start + _SLOT_SIZE] for start in range(0, len(content), _SLOT_SIZE)}
            self._reports = {
                slot: self._reports.get(slot) or _decode_slot(slot) for slot in slots - {_EMPTY_SLOT}
            }
            self._file_content = content
        return list(self._reports.values())
