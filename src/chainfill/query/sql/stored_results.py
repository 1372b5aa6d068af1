"""Partial results that a storage node keeps for a moment, so that it can merge them before they are sent."""

import secrets
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from chainfill.query.errors import UnavailableError
from chainfill.query.readers.frames import Buffer

MIN_STORED_BYTES = 64 << 10
EXPIRY_SECONDS = 60.0
"""A cancelled query or a hedge leaves results behind. One that is needed later is computed again."""


class StoredResult(NamedTuple):
    node: str
    name: str
    size: int


class ResultStore(NamedTuple):
    """Shared by the readers of a node."""

    node: str
    directory: Path

    def store_result(self, content: Buffer) -> StoredResult | Buffer:
        """Return `content` itself if it is small, or cannot be written."""
        if len(content) >= MIN_STORED_BYTES:
            for path in self.directory.glob("*.result"):
                with suppress(FileNotFoundError):
                    if path.stat().st_mtime < time.time() - EXPIRY_SECONDS:
                        path.unlink()
            with suppress(OSError):
                (path := self.directory / f"{secrets.token_hex(16)}.result").write_bytes(content)
                return StoredResult(self.node, path.name, len(content))
        return content

    def take_result(self, result: StoredResult) -> bytes:
        path = self.directory / result.name
        with suppress(OSError):
            content = path.read_bytes()
            path.unlink()
            if len(content) == result.size:
                return content
        raise UnavailableError(f"Node {self.node} no longer has the partial result {result.name}.")
