import gc
import platform
import subprocess
import sys
import weakref

import pytest

from chainfill.runtime.heap import COLLECTION_INTERVAL_BYTES, Heap

# Each process has its own heap, so the result does not depend on other tests.
PROGRAM = """
import sys
import psutil
from chainfill.runtime.heap import Heap

heap = Heap(int(sys.argv[1]))
blocks = [b"x" * (1 << 20) for _ in range(64)]
del blocks[::2]
size = psutil.Process().memory_info().rss
heap.trim_if_large()
print((size - psutil.Process().memory_info().rss) / (1 << 20))
"""


@pytest.mark.slow
@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="needs glibc")
@pytest.mark.parametrize(("max_resident_bytes", "released_mebibytes"), [(1 << 30, 0), (32 << 20, 32)])
def test_gaps_are_released_only_above_the_limit(max_resident_bytes, released_mebibytes):
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, str(max_resident_bytes)])
    assert float(output) == pytest.approx(released_mebibytes, abs=4)


def test_old_reference_cycles_are_freed_as_responses_are_parsed():
    def cycle():
        pass

    cycle.itself = cycle
    reference = weakref.ref(cycle)
    gc.collect()  # Moves it to the oldest generation.
    del cycle
    Heap().record_parsed_bytes(COLLECTION_INTERVAL_BYTES)
    assert reference() is None
