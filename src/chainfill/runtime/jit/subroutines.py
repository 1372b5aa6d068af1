"""Subroutines: functions that are compiled as part of the kernels that call them.

Numba would optimize each one and generate its machine code, and do both again inside every caller. Here a
subroutine stays LLVM IR until it is linked into a kernel. See journal/kernel-compilation.md.
"""

from collections.abc import Callable
from typing import Any, cast

import numba
from numba import types
from numba.core.codegen import JITCodeLibrary
from numba.core.compiler import Compiler
from numba.core.registry import CPUDispatcher
from numba.extending import intrinsic

from chainfill.runtime.jit.kernels import COMMON_OPTIONS, Function


class _IrLibrary(JITCodeLibrary):  # type: ignore[misc]
    def _optimize_functions(self, module: Any) -> None:
        pass

    def _optimize_final_module(self) -> None:
        pass

    def _finalize_final_module(self) -> None:
        self._finalized = True


class _SubroutineCompiler(Compiler):  # type: ignore[misc]
    def compile_extra(self, function: Callable[..., Any]) -> Any:
        self.state.flags.no_compile = True
        self.state.library = _IrLibrary(self.state.targetctx.codegen(), function.__qualname__)
        return super().compile_extra(function)


class _Subroutine(CPUDispatcher):  # type: ignore[misc]
    def __init__(self, function: Callable[..., Any], is_inlined: bool) -> None:
        options = {"no_cpython_wrapper": True, "no_rewrites": True, "forceinline": is_inlined}
        super().__init__(function, targetoptions=COMMON_OPTIONS | options, pipeline_class=_SubroutineCompiler)

    def __call__(self, *arguments: Any) -> Any:
        """A call from Python is interpreted."""
        return self.py_func(*arguments)

    def get_call_template(self, arguments: Any, keywords: Any) -> Any:
        """Compile once for all constant `arguments`, where Numba would compile once per constant."""
        return super().get_call_template([types.unliteral(argument) for argument in arguments], keywords)

    def add_overload(self, result: Any) -> None:
        """Callers find an overload by its entry point. Without machine code, its descriptor is that key."""
        self.targetctx.insert_user_function(result.fndesc, result.fndesc, [result.library])
        self.overloads[tuple(result.signature.args)] = result._replace(entry_point=result.fndesc)


def subroutine(function: Function) -> Function:
    return cast(Function, _Subroutine(function, is_inlined=False))


def inline_subroutine(function: Function) -> Function:
    """Like `subroutine`, and always inlined."""
    return cast(Function, _Subroutine(function, is_inlined=True))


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
