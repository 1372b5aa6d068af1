"""Loads the kernels of some roles. Those that the cache lacks are first compiled on all cores.

`python -m chainfill.supervisor.kernel_loading` fills the cache for all roles.
"""

import contextlib
import gc
import logging
import multiprocessing
import os
import time
from collections.abc import Collection
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from itertools import chain, zip_longest

from chainfill.query import warm_up as query_warm_up
from chainfill.query.sql.narrow_rows import warm_up_narrow_rows
from chainfill.query.sql.tables import warm_up_tables
from chainfill.runtime.jit import CacheMissError, forbid_compilation
from chainfill.runtime.parent_exit import exit_with_parent
from chainfill.settings import count_usable_cores
from chainfill.supervisor.topology import ProcessRole, Role, ScanRole
from chainfill.worker import warm_up as worker_warm_up

logger = logging.getLogger(__name__)

_STEPS: dict[ProcessRole, query_warm_up.Steps] = {
    Role.API: query_warm_up.WARM_UP_STEPS,
    Role.COORDINATOR: (query_warm_up.warm_up_decoding, *worker_warm_up.WARM_UP_STEPS),
    ScanRole.INDEX: query_warm_up.WARM_UP_STEPS,
    ScanRole.LOOKUP: query_warm_up.WARM_UP_STEPS,
    ScanRole.TASK: (*query_warm_up.WARM_UP_STEPS, warm_up_tables, warm_up_narrow_rows),
    Role.WORKER: worker_warm_up.WARM_UP_STEPS,
}


def load_kernels(role: ProcessRole, node_roles: Collection[Role]) -> None:
    """Load the kernels of `role`. After a cache miss, compile those of all `node_roles` in one pass."""
    try:
        with forbid_compilation():
            _run_steps(role)
    except CacheMissError:
        compile_kernels([role, *node_roles])
        _run_steps(role)


def compile_kernels(roles: Collection[ProcessRole]) -> None:
    """Fill the cache from forked processes. Their errors are ignored, and recur when the kernel is called."""
    step_lists = [_STEPS[role] for role in _STEPS if role in roles]
    # Interleaved, so that the slowest steps of every role start first.
    steps = dict.fromkeys(filter(None, chain(*zip_longest(*step_lists))))
    process_count = min(count_usable_cores(), len(steps))
    logger.info("Compiling kernels for this CPU on %d cores; later starts skip this", process_count)
    start_time = time.monotonic()
    context = multiprocessing.get_context("fork")
    with (
        contextlib.suppress(BrokenExecutor),
        ProcessPoolExecutor(process_count, context, exit_with_parent, (os.getpid(),)) as pool,
    ):
        for step in steps:
            pool.submit(step)
    logger.info("Compiled the kernels in %.1f s", time.monotonic() - start_time)


def _run_steps(role: ProcessRole) -> None:
    for step in _STEPS.get(role, ()):
        step()


if __name__ == "__main__":
    gc.disable()
    compile_kernels(list(_STEPS))
