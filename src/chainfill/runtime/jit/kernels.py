"""Kernels: functions that are compiled on first use, are cached on disk and release the GIL."""

import contextlib
import fcntl
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar, cast

from llvmlite import binding
from numba.core import event
from numba.core.caching import CompileResultCacheImpl, FunctionCache
from numba.core.compiler_lock import global_compiler_lock
from numba.core.registry import CPUDispatcher
from numba.core.runtime import rtsys

from chainfill.runtime.jit.cache_files import CheckedCacheFiles
from chainfill.runtime.jit.source_hash import hash_sources

Function = TypeVar("Function", bound=Callable[..., Any])

# Without the Numba runtime a function cannot allocate, and using an array costs no atomic reference count.
COMMON_OPTIONS = {"nopython": True, "error_model": "numpy", "no_cfunc_wrapper": True, "_nrt": False}


class CacheMissError(Exception):
    """A kernel is not in the cache, and `forbid_compilation` is active."""


class _KernelSerializer(CompileResultCacheImpl):  # type: ignore[misc]
    """Omits what only a compiled caller would need, which takes over half of the time to load a kernel."""

    def reduce(self, result: Any) -> Any:
        (name, kind, (object_code, _)), *fields, environments = super().reduce(result)
        # Numba reads the name of the entry point from the bitcode.
        module = f'define void @"{result.fndesc.llvm_cpython_wrapper_name}"() {{ ret void }}'
        library = name, kind, (object_code, binding.parse_assembly(module).as_bitcode())
        # Unpickling an environment imports its module, which may be a part of Numba's compiler.
        return library, *fields, tuple(environment for environment in environments if environment.consts)


class _KernelCache(FunctionCache):  # type: ignore[misc]
    """Numba checks only the kernel's own file, but subroutines and constants of others are compiled in."""

    _impl_class = _KernelSerializer

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        self._cache_file = CheckedCacheFiles(
            self.cache_path, self._impl.filename_base, hash_sources(function.__code__.co_filename)
        )

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        """Numba would first import its whole compiler, but machine code needs only the runtime."""
        rtsys.initialize(target_context)
        return self._load_overload(signature, target_context)

    def save_overload(self, signature: Any, result: Any) -> None:
        """Numba writes the index first, and reuses the names of outdated data files, so delete those."""
        if not self._cache_file._load_index():
            for path in Path(self.cache_path).glob(f"{self._impl.filename_base}.*.nbc"):
                path.unlink(missing_ok=True)
        super().save_overload(signature, result)

    @contextlib.contextmanager
    def lock_entry(self) -> Iterator[None]:
        """Let one process compile while the others wait for its result, if the file system has locks."""
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(OSError):
                lock_path = Path(self.cache_path, f"{self._impl.filename_base}.lock")
                fcntl.lockf(stack.enter_context(lock_path.open("ab")), fcntl.LOCK_EX)
            yield


class _Kernel(CPUDispatcher):  # type: ignore[misc]
    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function, targetoptions=COMMON_OPTIONS | {"nogil": True})
        self._cache = _KernelCache(function)

    def compile(self, signature: Any) -> Any:
        """Loading takes no file lock, so a paused process can delay only a first start."""
        with global_compiler_lock:
            with contextlib.suppress(CacheMissError), forbid_compilation():
                return super().compile(signature)
            with self._cache.lock_entry():
                return super().compile(signature)


class _CompilationGuard(event.Listener):  # type: ignore[misc]
    def on_start(self, compilation: Any) -> None:
        raise CacheMissError(compilation.data["dispatcher"].__qualname__)

    def on_end(self, compilation: Any) -> None:
        pass


def kernel(function: Function) -> Function:
    """`function` cannot create arrays: its caller allocates the output."""
    return cast(Function, _Kernel(function))


@contextlib.contextmanager
def forbid_compilation() -> Iterator[None]:
    """Make the call of a kernel that is not in the cache raise `CacheMissError`."""
    with event.install_listener("numba:compile", _CompilationGuard()):
        yield
