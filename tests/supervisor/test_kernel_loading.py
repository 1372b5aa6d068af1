"""The parallel compilation of a first start."""

import os
import subprocess
import sys

import pytest

pytestmark = pytest.mark.slow

LOAD_FROM_CACHE = """
from chainfill.runtime.jit import forbid_compilation
from chainfill.query import warm_up as query_warm_up
from chainfill.worker import warm_up as worker_warm_up

with forbid_compilation():
    for step in query_warm_up.WARM_UP_STEPS + worker_warm_up.WARM_UP_STEPS:
        step()
"""


def test_forked_processes_fill_an_empty_cache_for_all_roles(tmp_path):
    def run_python(*arguments):
        environment = {**os.environ, "NUMBA_CACHE_DIR": str(tmp_path)}
        return subprocess.run([sys.executable, *arguments], env=environment, capture_output=True, text=True)

    assert "CacheMissError" in run_python("-c", LOAD_FROM_CACHE).stderr
    run_python("-m", "chainfill.supervisor.kernel_loading").check_returncode()
    result = run_python("-c", LOAD_FROM_CACHE)
    assert result.returncode == 0, result.stderr


LOAD_COORDINATOR = """
from chainfill.storage.format.decoder import _decode_segment
from chainfill.supervisor.kernel_loading import Role, load_kernels

load_kernels(Role.COORDINATOR, [])
assert _decode_segment.signatures
"""


def test_coordinator_loads_the_row_decoder_before_it_leads():
    subprocess.run([sys.executable, "-c", LOAD_COORDINATOR], check=True)
