"""Turns DuckDB's errors into messages for the author of a query."""

import re

from chainfill.query.sql.messages import MEMORY_LIMIT_MESSAGE

_FUNCTION_ERROR = re.compile(r"Python exception occurred while executing the UDF\S*( '\w+':)? ValueError: ")


def format_error(error: Exception) -> str:
    message = _FUNCTION_ERROR.sub("", str(error).partition("\n\nAt:")[0])
    if message.startswith("Out of Memory Error"):
        return MEMORY_LIMIT_MESSAGE
    if message.startswith("Catalog Error: Table with name"):
        # The database has only the tables that the query names, so DuckDB would suggest its own.
        return f"{message.splitlines()[0]} A table is named SOURCE_EVENT, and SHOW TABLES lists them."
    return message
