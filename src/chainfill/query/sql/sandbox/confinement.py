"""Restricts a process to computing and to the descriptors that it has, with a seccomp filter.

DuckDB has no privilege boundary of its own, and its security guide asks for one of the operating system.
"""

import errno
import fcntl
import logging
import os
import termios
from collections.abc import Callable

logger = logging.getLogger(__name__)

_CLONE_THREAD = 0x10000
_ALLOWED_CALLS = """
    brk mmap munmap mremap mprotect madvise membarrier
    futex set_robust_list rseq sched_yield sched_getaffinity getcpu getpid gettid exit exit_group
    rt_sigaction rt_sigprocmask rt_sigreturn sigaltstack restart_syscall setitimer
    clock_gettime clock_getres gettimeofday nanosleep clock_nanosleep getrandom getrusage getpriority sysinfo
    read write writev sendto recvfrom recvmsg poll ppoll getsockname getsockopt fstat close
"""


def prepare_confinement() -> Callable[[], None]:
    """Return a function that confines all threads of the process that calls it, irreversibly."""
    try:
        import pyseccomp as seccomp
    except RuntimeError as error:
        logger.warning("SQL runs without a system call filter. Install libseccomp: %s", error)
        return lambda: None

    def confine_process() -> None:
        rules = seccomp.SyscallFilter(seccomp.ERRNO(errno.EPERM))
        rules.set_attr(seccomp.Attr.CTL_TSYNC, 1)
        for name in _ALLOWED_CALLS.split():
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
        try:
            rules.load()
        except OSError as error:
            logger.warning("SQL runs without a system call filter, which the kernel rejected: %s", error)

    return confine_process
