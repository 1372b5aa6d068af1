"""Reads of directories that a running process changes."""

import contextlib
import glob


def count_segment_bytes(directory):
    """A file that is deleted after it was listed counts as absent."""
    byte_count = 0
    # `Path.rglob` raises if a subdirectory is deleted meanwhile.
    for name in glob.iglob("**/*.parquet", root_dir=directory, recursive=True, include_hidden=True):
        with contextlib.suppress(FileNotFoundError):
            byte_count += (directory / name).stat().st_size
    return byte_count
