"""JSON-RPC errors and their codes."""

from chainfill.api.responses import RateLimitedError
from chainfill.query.errors import InvalidRequestError, QueryError

# JSON-RPC 2.0 and EIP-1474
PARSE_ERROR = -32700
INVALID_REQUEST = -32600
METHOD_NOT_FOUND = -32601
INVALID_PARAMS = -32602
INVALID_INPUT = -32000
RESOURCE_UNAVAILABLE = -32002
LIMIT_EXCEEDED = -32005


class TooManyResultsError(InvalidRequestError):
    """The logs do not fit in one response."""

    code = "too_many_results"


class UnknownMethodError(InvalidRequestError):
    """The method is not one that an index can answer."""

    code = "unknown_method"


class FilterNotFoundError(InvalidRequestError):
    """It has geth's code and message. viem creates its filter again after this code, and after no other."""

    code = "filter_not_found"

    def __init__(self, reason: str = "The id is unknown on this node, expired, or of another key.") -> None:
        super().__init__("filter not found", reason=reason)


_ERROR_CODES: dict[type[QueryError], int] = {
    TooManyResultsError: LIMIT_EXCEEDED,
    RateLimitedError: LIMIT_EXCEEDED,
    UnknownMethodError: METHOD_NOT_FOUND,
    FilterNotFoundError: INVALID_INPUT,
}


def create_error_reply(call_id: object, code: int, message: str, **fields: object) -> dict[str, object]:
    return {"jsonrpc": "2.0", "id": call_id, "error": {"code": code, "message": message, **fields}}


def create_query_error_reply(call_id: object, error: QueryError) -> dict[str, object]:
    default_code = INVALID_PARAMS if isinstance(error, InvalidRequestError) else RESOURCE_UNAVAILABLE
    code = _ERROR_CODES.get(type(error), default_code)
    message = (
        str(error)
        .replace("to_block=watermark", "a toBlock up to eth_blockNumber")
        .replace("to_block", "toBlock")
    )
    return create_error_reply(call_id, code, message, data={"code": error.code, **error.details})
