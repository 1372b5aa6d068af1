"""The layer files of one view, which the API processes of a node share."""

import asyncio
import fcntl
import os
import time
from collections.abc import AsyncIterator, Collection, Iterable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

import pyarrow as pa

from chainfill.query.views.layers import SUFFIX, DamagedLayerError, Layer

RETENTION_SECONDS = 30.0
"""A layer that is not in the newest stack is kept this long after its last use."""
TEMPORARY_FILE_SECONDS = 900.0
MIN_LOCK_POLL_SECONDS = 0.002
MAX_LOCK_POLL_SECONDS = 0.05
LOCK_POLL_SHARE = 0.05
"""Of the time waited so far."""


class LayerDirectory:
    def __init__(self, path: Path, schema: pa.Schema) -> None:
        self.path = path
        self.schema = schema
        self._layers: dict[str, Layer] = {}

    def list_layers(self) -> list[Layer]:
        """A file is represented by the same object in each call."""
        layers = {}
        with suppress(FileNotFoundError):
            for name in os.listdir(self.path):
                if layer := self._layers.get(name):
                    layers[name] = layer
                elif name.endswith(SUFFIX):
                    with suppress(FileNotFoundError, DamagedLayerError):
                        layers[name] = Layer(self.path / name, self.schema)
        self._layers = layers
        return [layer for layer in layers.values() if not layer.is_damaged]

    def mark_used(self, layers: Iterable[Layer]) -> None:
        now = time.monotonic()
        for layer in layers:
            if now > layer.touch_time + RETENTION_SECONDS / 3:
                layer.touch_time = now
                with suppress(OSError):
                    os.utime(layer.path)

    def delete_unused_files(self, kept_layers: Collection[Layer]) -> None:
        kept_paths = {layer.path for layer in kept_layers}
        for pattern, seconds in ((f"*{SUFFIX}", RETENTION_SECONDS), ("*.tmp", TEMPORARY_FILE_SECONDS)):
            for path in self.path.glob(pattern):
                with suppress(FileNotFoundError):
                    if path not in kept_paths and path.stat().st_mtime < time.time() - seconds:
                        path.unlink()


@asynccontextmanager
async def hold_lock(path: Path, timeout: float) -> AsyncIterator[bool]:
    """Yield whether the lock was free within `timeout`. It only prevents duplicate work.

    So a caller may go on without it, and a paused process holds up no other for longer than that.
    """
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        start_time = time.monotonic()
        while not (is_held := _try_lock(file.fileno())) and time.monotonic() < start_time + timeout:
            seconds = LOCK_POLL_SHARE * (time.monotonic() - start_time)
            await asyncio.sleep(min(max(MIN_LOCK_POLL_SECONDS, seconds), MAX_LOCK_POLL_SECONDS))
        yield is_held


@asynccontextmanager
async def hold_lock_in_turn(path: Path, timeout: float) -> AsyncIterator[bool]:
    """`hold_lock` with a turnstile, so that a process which releases it cannot overtake one that waits."""
    async with AsyncExitStack() as stack:
        deadline = time.monotonic() + timeout
        async with hold_lock(path.with_suffix(".turnstile"), timeout):
            is_held = await stack.enter_async_context(hold_lock(path, deadline - time.monotonic()))
        yield is_held


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
