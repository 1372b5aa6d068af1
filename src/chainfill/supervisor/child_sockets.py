"""Shuts down TCP connections of a child process that has no command for it."""

import contextlib
import ctypes
import errno
import os
import socket
import sys

import psutil

# The same on all architectures. Python has no wrapper for the second, and some builds lack the first.
_SYS_PIDFD_OPEN = 434
_SYS_PIDFD_GETFD = 438
_libc = ctypes.CDLL(None, use_errno=True)


def _call_kernel(*arguments: int) -> int:
    if sys.platform != "linux":
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))
    if (result := int(_libc.syscall(*map(ctypes.c_long, arguments)))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def shut_down_connections(pid: int, remote_address: tuple[str, int]) -> None:
    """Make the reads and writes of process `pid` fail on its connections to the IP address and port.

    Raises `OSError` before Linux 5.6, and in a container that forbids `pidfd_getfd`.
    """
    pidfd = _call_kernel(_SYS_PIDFD_OPEN, pid, 0)
    try:
        for connection in psutil.Process(pid).net_connections("tcp"):
            if connection.raddr == remote_address:
                with (
                    socket.socket(fileno=_call_kernel(_SYS_PIDFD_GETFD, pidfd, connection.fd, 0)) as copy,
                    contextlib.suppress(OSError),
                ):
                    # The process may have reused the descriptor since it was listed.
                    if copy.getpeername()[:2] == remote_address:
                        copy.shutdown(socket.SHUT_RDWR)
    except psutil.Error as error:
        raise OSError(str(error)) from error
    finally:
        os.close(pidfd)
