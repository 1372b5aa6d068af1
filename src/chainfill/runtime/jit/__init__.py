"""The decorators that compile functions with Numba. Python calls kernels, and kernels call subroutines."""

from chainfill.runtime.jit.kernels import CacheMissError, forbid_compilation, kernel
from chainfill.runtime.jit.subroutines import inline_subroutine, kernel_part, prevent_inlining, subroutine

__all__ = [
    "CacheMissError",
    "forbid_compilation",
    "inline_subroutine",
    "kernel",
    "kernel_part",
    "prevent_inlining",
    "subroutine",
]
