"""Restricts a process to computing and to the descriptors that it has, with a seccomp filter.

DuckDB has no privilege boundary of its own, and its security guide asks for one of the operating system.
"""

import errno
import fcntl
import logging
import os
import termios
from contextlib import suppress
from pathlib import Path

import landlock

logger = logging.getLogger(__name__)

_CLONE_THREAD = 0x10000
_ALLOWED_CALLS = """
    brk mmap munmap mremap mprotect madvise membarrier
    futex set_robust_list rseq sched_yield sched_getaffinity getcpu getpid gettid exit exit_group
    rt_sigaction rt_sigprocmask rt_sigreturn sigaltstack restart_syscall setitimer
    clock_gettime clock_getres gettimeofday nanosleep clock_nanosleep getrandom getrusage getpriority sysinfo
    read write writev sendto recvfrom recvmsg poll ppoll getsockname getsockopt fstat close
"""
_CGROUP_PATHS = ("/proc/self/cgroup", "/sys/fs/cgroup")
"""DuckDB does not open if it can see these files but not read them."""
_FILE_CALLS = """
    openat newfstatat stat access faccessat getdents64 statfs lseek pread64 pwrite64 ftruncate unlink unlinkat
"""


def import_seccomp() -> None:
    """The import runs `ldconfig`, so a parent does it for its children."""
    with suppress(RuntimeError):
        import pyseccomp  # noqa: F401


def confine_to_directory(directory: Path) -> tuple[bool, Path | None]:
    """`confine_process`, but let this thread and its new ones use `directory`. Also return it if they can."""
    import_seccomp()
    try:
        ruleset = landlock.Ruleset()
        ruleset.allow(directory)
        ruleset.allow(*filter(os.path.exists, _CGROUP_PATHS), rules=landlock.FSAccess.READ_FILE)
        ruleset.apply()
    except (landlock.LandlockError, OSError) as error:
        logger.warning("SQL exports cannot spill to disk without Landlock: %s", error)
        return confine_process(), None
    return confine_process(_FILE_CALLS), directory


def confine_process(extra_calls: str = "") -> bool:
    """Confine all threads, irreversibly. Return whether the system supports that."""
    try:
        import pyseccomp as seccomp

        rules = seccomp.SyscallFilter(seccomp.ERRNO(errno.EPERM))
        rules.set_attr(seccomp.Attr.CTL_TSYNC, 1)
        for name in f"{_ALLOWED_CALLS} {extra_calls}".split():
            rules.add_rule(seccomp.ALLOW, name)
        # The flags of `clone3` are in memory, which a filter cannot read. After ENOSYS, libc uses `clone`.
        rules.add_rule(seccomp.ERRNO(errno.ENOSYS), "clone3")
        for name, argument in (
            ("clone", seccomp.Arg(0, seccomp.MASKED_EQ, _CLONE_THREAD, _CLONE_THREAD)),
            ("tgkill", seccomp.Arg(0, seccomp.EQ, os.getpid())),
            ("ioctl", seccomp.Arg(1, seccomp.EQ, termios.FIONBIO)),
            ("fcntl", seccomp.Arg(1, seccomp.EQ, fcntl.F_DUPFD_CLOEXEC)),
        ):
            rules.add_rule(seccomp.ALLOW, name, argument)
        rules.load()
    except (RuntimeError, OSError) as error:
        logger.warning("Cannot confine SQL by a system call filter, which needs libseccomp: %s", error)
        return False
    return True
