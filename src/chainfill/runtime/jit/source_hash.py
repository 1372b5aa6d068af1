"""A hash of a source file and of all modules of this package that it imports, directly or not."""

import re
from functools import cache
from pathlib import Path

import xxhash

_IMPORT_PATTERN = re.compile(r"\nfrom (chainfill[\w.]*) import (\([^)]*\)|.*)")
_SOURCE_ROOT = Path(__file__).parents[3]


@cache
def hash_sources(file_name: str) -> int:
    hashes: dict[Path, int] = {}
    pending_paths = [Path(file_name)]
    while pending_paths:
        if (path := pending_paths.pop()) not in hashes:
            hashes[path], imported_paths = _read_source(path)
            pending_paths += imported_paths
    return sum(hashes.values())


@cache
def _read_source(path: Path) -> tuple[int, list[Path]]:
    """Return the hash of the file at `path`, and the files of its top-level imports."""
    text = path.read_text("utf-8")
    imported_paths = []
    for module, names in _IMPORT_PATTERN.findall(text):
        base = _SOURCE_ROOT.joinpath(*module.split("."))
        if not base.is_dir():
            imported_paths.append(base.with_suffix(".py"))
            continue
        for name in re.findall(r"(\w+)(?: as \w+)?", names):
            submodule = base / f"{name}.py"
            imported_paths.append(submodule if submodule.exists() else base / "__init__.py")
    return xxhash.xxh3_64_intdigest(text.encode()), imported_paths
