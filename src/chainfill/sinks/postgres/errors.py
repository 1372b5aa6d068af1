"""Sorts PostgreSQL's errors by their SQLSTATE: retry everything, retry one table, or exit."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import psycopg

_MISSING_OBJECT_STATES = ("3F000", "42P01")
"""A schema or table that the user has dropped. The next connection creates it again."""
_TEMPORARY_STATES = (
    "08",  # Connection exception
    "25",  # Invalid transaction state: the transaction's timeouts, and a primary that is now a standby
    "26",  # Invalid statement name: a pooler has changed the session
    "40",  # Transaction rollback
    "53",  # Insufficient resources
    "55",  # Object not in prerequisite state
    "57",  # Operator intervention
    "58",  # System error
    "72",  # Snapshot failure
    "F0001",  # Lock file exists
    *_MISSING_OBJECT_STATES,
)
_BLOCKING_STATES = (
    "0A",  # Feature not supported
    "23001",  # A user's foreign key restricts the deletion
    "23503",  # The same
    "2B",  # Dependent objects
    "40P01",  # Deadlock
    "42",  # Access rule violation: a privilege, a name that is taken, a column that the user has dropped
    "55",  # A lock, or a publication without replica identity
)
"""In a statement on one table, these concern only that table, and last until its user ends them."""
_REJECTED_LOGIN = re.compile(
    r"FATAL: .*(permission denied|authentication failed|does not exist|not permitted|pg_hba\.conf)"
)
_POSTPONED_LOGIN = re.compile(r"FATAL: .*(the database system is|too many|remaining connection slots)")


class ConcurrentWriteError(Exception):
    """The stored state is not the cached one: another sink has written, or a standby has taken over."""


class BlockedTableError(Exception):
    def __init__(self, table_name: str, cause: psycopg.Error) -> None:
        super().__init__(describe_error(cause))
        self.table_name = table_name
        self.cause = cause


class AbandonedRowsError(Exception):
    """A blocked table may have rows of an abandoned branch, so no table can have those of the new one."""


def describe_error(error: Exception) -> str:
    return " ".join(str(error).split())


@contextmanager
def detect_blocked_table(table_name: str) -> Iterator[None]:
    """For statements that touch only `table_name`."""
    try:
        yield
    except psycopg.Error as error:
        state = error.sqlstate or ""
        if state.startswith(_BLOCKING_STATES) and state not in _MISSING_OBJECT_STATES:
            raise BlockedTableError(table_name, error) from error
        raise


def is_temporary_error(error: psycopg.Error) -> bool:
    """libpq gives a failed login no SQLSTATE. With several hosts, all must have rejected it."""
    if error.sqlstate is not None:
        return error.sqlstate.startswith(_TEMPORARY_STATES)
    attempts = re.findall(r"^- host.*", str(error), re.MULTILINE) or [str(error)]
    return isinstance(error, psycopg.OperationalError) and not all(map(_REJECTED_LOGIN.search, attempts))


def is_login_postponed(error: psycopg.Error) -> bool:
    """Tell whether a server has answered that it is starting, or has no free connection."""
    return _POSTPONED_LOGIN.search(str(error)) is not None
