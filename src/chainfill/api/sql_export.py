"""The whole result of a SQL query as one streamed response."""

import contextlib
import logging
from collections.abc import Iterator

import msgspec
from aiohttp import web

from chainfill.api.responses import (
    abort_body,
    begin_body,
    drain_connection,
    end_body,
    reset_connection,
    write_chunk,
)
from chainfill.api.sql_session import SqlSession
from chainfill.query.errors import QueryError

logger = logging.getLogger(__name__)

MAX_WRITE_BYTES = 256 << 10
"""The branches are confirmed before each write."""


def abort_with_error(request: web.Request, error: QueryError) -> None:
    body = {"error": {"code": error.code, "message": str(error), **error.details}}
    abort_body(request, b"\n%b\n" % msgspec.json.encode(body))


class SqlExport:
    def __init__(self, request: web.Request, content_type: str) -> None:
        self.response = web.StreamResponse()
        self.response.content_type = content_type
        self._request = request

    async def send_content(self, session: SqlSession, content: bytes) -> None:
        """The headers wait for the first call, so that an early failure is an error response."""
        for start in range(0, len(content) or 1, MAX_WRITE_BYTES):
            await session.confirm_branches()
            if not self.response.prepared:
                ranges = (f"{chain.name}={pinned.last_block}" for chain, pinned in session.pins.items())
                self.response.headers["Chainfill-To-Blocks"] = ", ".join(ranges)
                await begin_body(self._request, self.response)
            write_chunk(self._request, memoryview(content)[start : start + MAX_WRITE_BYTES])
            await drain_connection(self._request)

    async def finish_response(self, session: SqlSession) -> None:
        await self.send_content(session, b"")
        await end_body(self._request)

    @contextlib.contextmanager
    def abort_on_error(self) -> Iterator[None]:
        """A response that has begun ends with the error as a line of JSON, and without its final chunk."""
        try:
            yield
        except BaseException as error:
            if not self.response.prepared:
                raise
            if isinstance(error, QueryError):
                abort_with_error(self._request, error)
            else:
                reset_connection(self._request)
            if not isinstance(error, QueryError | TimeoutError | ConnectionError):
                raise
            logger.info("Aborted the export of a SQL query: %r", error)
