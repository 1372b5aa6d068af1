"""An untimed backfill that fills the kernel cache, so that no timed run includes a compilation."""

import tempfile
import time
from pathlib import Path

from chainfill.testbed.indexer import Indexer, Mode
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.timeline import ChainTimeline, follow_backfill

TIMEOUT_SECONDS = 900


def compile_kernels(mode: Mode, executable: Path | None = None) -> None:
    with (
        tempfile.TemporaryDirectory(prefix="chainfill-warm-up-") as name,
        Simulator(Path(name), "small", {"chain.block_time": 0.2}) as simulator,
        Indexer(simulator.config_path, Path(name), mode, worker_count=1, executable=executable) as indexer,
    ):
        timeline = ChainTimeline(indexer.get_clients(), simulator.chain)
        indexer.start(wait=False)
        follow_backfill([timeline], time.time(), TIMEOUT_SECONDS, indexer.process.check_running)
