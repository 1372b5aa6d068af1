"""The reasons for which a query is refused. Every interface reports them under these codes."""

from typing import ClassVar

from chainfill.metastore.manifest import Change
from chainfill.metastore.timestamp_requests import TimestampRequest
from chainfill.runtime.errors import ChainfillError


class QueryError(ChainfillError):
    code: ClassVar[str]
    http_status: ClassVar[int]

    def __init__(self, message: str, **details: int | str | None) -> None:
        super().__init__(message)
        self.details = details


class InvalidRequestError(QueryError):
    """A parameter is bad or unknown."""

    code = "invalid_request"
    http_status = 400


class UnknownChainError(QueryError):
    """The config has no chain of that name."""

    code = "unknown_chain"
    http_status = 404


class ReorgError(QueryError):
    """A reorg, a repair, a config change or a restore has changed events that the client has read."""

    code = "reorg"
    http_status = 409

    def __init__(self, change: Change, resume_cursor: str | None = None) -> None:
        ancestor_block, reason = change.ancestor_block, change.reason.value
        message = f"The blocks above {ancestor_block} were rolled back ({reason}). Discard their events " + (
            "and continue with cursor=resume_cursor." if resume_cursor else "and read again without cursor."
        )
        super().__init__(message, ancestor_block=ancestor_block, reason=reason, resume_cursor=resume_cursor)


class IncompleteRangeError(QueryError):
    """The range reaches past the watermark."""

    code = "incomplete_range"
    http_status = 503


class MissingTimestampsError(IncompleteRangeError):
    """The response needs timestamps above the timestamp frontier."""

    def __init__(self, request: TimestampRequest, watermark: int | None) -> None:
        super().__init__(
            f"The timestamp of block {request.blocks[0]} is not fetched yet. Retry, raise timeout, "
            "or set to_block to the status's timestamp_frontier.",
            watermark=watermark,
            missing_timestamp_block=request.blocks[0],
        )
        self.request = request

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.request, self.details["watermark"])


class MissingDerivedRowsError(MissingTimestampsError):
    """The response needs transaction fields or results of calls. Readers wait for them as for timestamps."""

    def __init__(self, request: TimestampRequest, watermark: int | None, is_call: bool) -> None:
        subject, name = ("contract calls", "call") if is_call else ("transaction fields", "transaction")
        IncompleteRangeError.__init__(
            self,
            f"The {subject} of block {request.blocks[0]} are not fetched yet. Retry, raise timeout, or set "
            f"to_block to the status's {name}_frontier. If that stays, see its derived_stall_reason.",
            watermark=watermark,
            **{f"missing_{name}_block": request.blocks[0]},
        )
        self.request, self._is_call = request, is_call

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.request, self.details["watermark"], self._is_call)


class StaleHeadError(QueryError):
    """The range includes unfinalized blocks that no provider confirmed in time."""

    code = "stale_head"
    http_status = 503


class UnavailableError(QueryError):
    """A store cannot be reached, or the server is overloaded."""

    code = "unavailable"
    http_status = 503
