"""System calls and checksums for kernels, which would otherwise return to Python for every small read."""

import ctypes
from collections.abc import Callable
from importlib import import_module

from llvmlite import binding
from numba import types

from chainfill.runtime.jit import subroutine
from chainfill.runtime.memory import allocate_pair

# The extension module of `xxhash` exports xxHash's C API. On x86, a variant picks the widest vectors.
_library = ctypes.CDLL(import_module("xxhash._xxhash").__file__)
_xxh3 = getattr(_library, "XXH3_64bits_dispatch", _library.XXH3_64bits)
binding.add_symbol("chainfill_xxh3", ctypes.cast(_xxh3, ctypes.c_void_p).value)

hash_range: Callable[[int, int], int] = types.ExternalFunction(
    "chainfill_xxh3", types.int64(types.intp, types.intp)
)
"""(address, size) -> `layout.compute_checksum` of those bytes, as a signed integer."""

for _name in ("reset", "update", "digest"):
    _function = getattr(_library, f"XXH3_64bits_{_name}_dispatch", getattr(_library, f"XXH3_64bits_{_name}"))
    binding.add_symbol(f"chainfill_xxh3_{_name}", ctypes.cast(_function, ctypes.c_void_p).value)

HASH_STATE_SIZE = 1024
"""Room for an `XXH3_state_t`, which has 576 bytes and must be aligned to 64."""
reset_hash: Callable[[int], int] = types.ExternalFunction("chainfill_xxh3_reset", types.intc(types.intp))
update_hash: Callable[[int, int, int], int] = types.ExternalFunction(
    "chainfill_xxh3_update", types.intc(types.intp, types.intp, types.intp)
)
"""(state, address, size)"""
finish_hash: Callable[[int], int] = types.ExternalFunction("chainfill_xxh3_digest", types.int64(types.intp))

_preadv2: Callable[[int, int, int, int, int], int] = types.ExternalFunction(
    "preadv2", types.intp(types.intc, types.intp, types.intc, types.int64, types.intc)
)

READ_FLAGS_SHIFT = 32
"""A descriptor has the flags of `preadv2` from this bit on."""


@subroutine
def read_range(descriptor: int, output: int, size: int, offset: int) -> bool:
    """Return whether all `size` bytes were read to the address `output`."""
    return (
        _preadv2(descriptor, allocate_pair(output, size), 1, offset, descriptor >> READ_FLAGS_SHIFT) == size
    )
