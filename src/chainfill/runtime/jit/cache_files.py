"""Numba's cache files, with checksums. A power loss can leave them empty or torn, which must be a miss."""

import pickle
from pathlib import Path
from typing import Any

import xxhash
from numba.core.caching import IndexDataCacheFile

_CHECKSUM_SIZE = 8


class CheckedCacheFiles(IndexDataCacheFile):  # type: ignore[misc]
    """The checksum covers Numba's version and the source stamp, so an outdated file is a miss too."""

    def _load_index(self) -> Any:
        return self._read_value(self._index_path) or {}

    def _save_index(self, overloads: Any) -> None:
        self._write_value(self._index_path, overloads)

    def _load_data(self, name: str) -> Any:
        return self._read_value(self._data_path(name))

    def _save_data(self, name: str, data: Any) -> None:
        self._write_value(self._data_path(name), data)

    def _compute_checksum(self, content: bytes) -> bytes:
        seed = xxhash.xxh3_64_intdigest(f"{self._version} {self._source_stamp}".encode())
        return xxhash.xxh3_64_digest(content, seed)

    def _read_value(self, path: str) -> Any:
        try:
            stored = Path(path).read_bytes()
        except FileNotFoundError:
            return None
        checksum, content = stored[:_CHECKSUM_SIZE], stored[_CHECKSUM_SIZE:]
        return pickle.loads(content) if checksum == self._compute_checksum(content) else None

    def _write_value(self, path: str, value: Any) -> None:
        content = self._dump(value)
        with self._open_for_write(path) as file:
            file.write(self._compute_checksum(content) + content)
