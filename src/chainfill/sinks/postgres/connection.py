"""Opens the sink's connections to PostgreSQL."""

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from chainfill.runtime.errors import ChainfillError
from chainfill.sinks.postgres.schema import Connection

_DEFAULT_PARAMETERS: dict[str, str | int] = {
    "application_name": "chainfill",
    "connect_timeout": 10,
    "keepalives_idle": 4,
    "keepalives_interval": 2,
}
_SESSION_SETTINGS = """
SET TimeZone = 'UTC';
SET default_transaction_isolation = 'read committed';
SET statement_timeout = 0;
SET tcp_keepalives_idle = 4;
SET tcp_keepalives_interval = 2
"""
"""The server's keepalives release the lock of a sink whose machine has lost power."""


def open_connection(dsn: str) -> Connection:
    try:
        parameters = conninfo_to_dict(dsn)
    except psycopg.ProgrammingError:
        # The message of libpq quotes the text, which may hold a password.
        raise ChainfillError(
            "DSN must be postgresql://USER:PASSWORD@HOST:PORT/DATABASE, or `key=value` pairs."
        ) from None
    conninfo = make_conninfo("", **{**_DEFAULT_PARAMETERS, **parameters, "client_encoding": "UTF8"})
    connection = psycopg.connect(conninfo, autocommit=True)
    connection.execute(_SESSION_SETTINGS)
    return connection
