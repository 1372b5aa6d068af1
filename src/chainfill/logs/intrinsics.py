"""Decorators and intrinsics for kernels that consist of many small functions.

Numba optimizes a function again inside each of its callers, so compile time grows with the number of
specializations and with inlining. The decorators keep both small (journal/log-parser.md).

Numba invalidates a cached kernel only when the kernel's own file changes. After editing a subroutine in
another file, touch that of the kernel.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import CPUDispatcher
from numba.extending import intrinsic

Function = TypeVar("Function", bound=Callable[..., Any])

# Without the Numba runtime a function cannot allocate, and using an array costs no atomic reference count.
_OPTIONS = {"_nrt": False, "error_model": "numpy", "no_cfunc_wrapper": True}


class _Subroutine(CPUDispatcher):  # type: ignore[misc]
    """Compiles once for all constant arguments, where Numba would compile once per constant."""

    def get_call_template(self, args: Any, kws: Any) -> Any:
        return super().get_call_template([types.unliteral(argument) for argument in args], kws)


def _create_subroutine(function: Function, **options: bool) -> Function:
    options = {"nopython": True, "no_cpython_wrapper": True, "no_rewrites": True, **options}
    return cast(Function, _Subroutine(function, targetoptions=_OPTIONS | options))


def nonallocating_kernel(function: Function) -> Function:
    """Like `chainfill.jit.kernel`, for a function that creates no arrays."""
    return cast(Function, numba.njit(cache=True, nogil=True, **_OPTIONS)(function))


def subroutine(function: Function) -> Function:
    """Compile `function` as part of the kernels that call it. Python code must not call it."""
    return _create_subroutine(function, forceinline=False)


def inline_subroutine(function: Function) -> Function:
    """Like `subroutine`, and always inlined."""
    return _create_subroutine(function, forceinline=True)


def kernel_part(function: Function) -> Function:
    """Insert `function` into its caller before compiling. For a large function with one call site."""
    return cast(Function, numba.njit(inline="always")(function))


def _type_prevent_inlining(_: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        for attribute in ("noinline", "optsize", "cold"):
            builder.function.attributes.add(attribute)
        return context.get_dummy_value()

    return types.none(), generate


prevent_inlining: Callable[[], None] = intrinsic(_type_prevent_inlining)
"""Mark the calling subroutine as one that is off the hot path: never inlined, and optimized for size."""


def emit_prefetch(builder: Any, address: Any) -> Any:
    function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    options = map(cgutils.int32_t, (0, 3, 1))  # For reading, into all cache levels, as data.
    builder.call(function, [builder.inttoptr(address, cgutils.voidptr_t), *options])
    return address


def _type_prefetch_row(_: Any, array: Any, row: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        fields = context.make_array(array)(context, builder, arguments[0])
        offset = builder.mul(arguments[1], builder.extract_value(fields.strides, 0))
        emit_prefetch(builder, builder.add(builder.ptrtoint(fields.data, offset.type), offset))
        return context.get_dummy_value()

    return types.none(array, types.int64), generate


prefetch_row: Callable[[Any, int], None] = intrinsic(_type_prefetch_row)
"""(array, row): start loading the beginning of `array[row]` into the cache. Safe for any `row`."""
