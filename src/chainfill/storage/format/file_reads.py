"""System calls and checksums for kernels, which would otherwise return to Python for every small read."""

import ctypes
from collections.abc import Callable
from importlib import import_module

from llvmlite import binding
from numba import types

from chainfill.runtime.jit import subroutine

# The extension module of `xxhash` exports xxHash's C API. On x86, a variant picks the widest vectors.
_library = ctypes.CDLL(import_module("xxhash._xxhash").__file__)
_xxh3 = getattr(_library, "XXH3_64bits_dispatch", _library.XXH3_64bits)
binding.add_symbol("chainfill_xxh3", ctypes.cast(_xxh3, ctypes.c_void_p).value)

hash_range: Callable[[int, int], int] = types.ExternalFunction(
    "chainfill_xxh3", types.int64(types.intp, types.intp)
)
"""(address, size) -> `layout.compute_checksum` of those bytes, as a signed integer."""
_pread: Callable[[int, int, int, int], int] = types.ExternalFunction(
    "pread", types.intp(types.intc, types.intp, types.intp, types.int64)
)


@subroutine
def read_range(descriptor: int, output: int, size: int, offset: int) -> bool:
    """Return whether all `size` bytes were read to the address `output`."""
    return _pread(descriptor, output, size, offset) == size
