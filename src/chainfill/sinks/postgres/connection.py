"""Opens the sink's connections to PostgreSQL."""

from collections.abc import Iterator
from contextlib import contextmanager

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from chainfill.runtime.errors import ChainfillError
from chainfill.sinks.postgres.schema import Connection

_DEFAULT_PARAMETERS: dict[str, str | int] = {
    "application_name": "chainfill",
    "connect_timeout": 10,
    "keepalives_idle": 4,
    "keepalives_interval": 2,
    "tcp_user_timeout": 20_000,  # No keepalive is sent while data is unacknowledged.
}


def open_connection(dsn: str, min_timeout_ms: int = 0) -> Connection:
    """`min_timeout_ms` raises `tcp_user_timeout`, unless `dsn` turns that off."""
    try:
        parameters = conninfo_to_dict(dsn)
    except psycopg.ProgrammingError:
        # The message of libpq quotes the text, which may hold a password.
        raise ChainfillError(
            "DSN must be postgresql://USER:PASSWORD@HOST:PORT/DATABASE, or `key=value` pairs."
        ) from None
    parameters = {**_DEFAULT_PARAMETERS, **parameters, "client_encoding": "UTF8"}
    if (timeout := str(parameters["tcp_user_timeout"])).isdecimal() and 0 < int(timeout) < min_timeout_ms:
        parameters["tcp_user_timeout"] = min_timeout_ms
    conninfo = make_conninfo("", **parameters)
    # Behind a transaction pooler, neither a prepared statement nor a setting outlives its transaction.
    connection = psycopg.connect(conninfo, autocommit=True, prepare_threshold=None)
    connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
    return connection


@contextmanager
def detect_lost_connection(connection: Connection) -> Iterator[None]:
    """Raise `OperationalError` in place of an error of the driver, if `connection` no longer answers.

    A pooler adds its own error to that of a terminated session, and psycopg expects only one result.
    """
    try:
        yield
    except (ValueError, psycopg.Error) as error:
        if not isinstance(error, psycopg.OperationalError) and getattr(error, "sqlstate", None) is None:
            try:
                connection.execute("SELECT 1")
            except psycopg.Error:
                raise psycopg.OperationalError("the connection to PostgreSQL is lost") from error
        raise
