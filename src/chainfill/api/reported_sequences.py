"""The commit log entries from which the API processes of a node last described a chain."""

import contextlib
import os
from pathlib import Path

_SEQUENCE_BYTES = 8


class ReportedSequences:
    """One file for each process. A disk error only weakens the check that it serves, so it is ignored."""

    def __init__(self, directory: Path, process_name: str) -> None:
        self._path = directory / process_name

    def record_sequence(self, sequence: int) -> None:
        with contextlib.suppress(OSError):
            self._path.parent.mkdir(parents=True, exist_ok=True)
            # Without truncation, a concurrent reader never finds the file empty.
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(sequence.to_bytes(_SEQUENCE_BYTES))

    def read_highest_sequence(self) -> int:
        with contextlib.suppress(OSError):
            return max((int.from_bytes(path.read_bytes()) for path in self._path.parent.iterdir()), default=0)
        return 0
