"""How each provider words its refusals. The texts are those of the real clients and services."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class ErrorTemplate:
    """Strings are `str.format` templates over the values of a `RefusalError`."""

    code: int | None
    """None sends `message` as a plain-text body."""
    message: str
    status: int = 200
    data: Any = None


class _TemplateValues(dict[str, object]):
    def __missing__(self, key: str) -> object:
        """A text of `error_texts` may name a value that its reason does not have."""
        return 0


class RefusalError(Exception):
    def __init__(self, reason: str, **values: object) -> None:
        super().__init__(reason)
        self.reason = reason
        self.values = _TemplateValues(values)


@dataclass(frozen=True)
class Dialect:
    errors: dict[str, ErrorTemplate]
    """By reason, where it differs from `DEFAULT_ERRORS`."""
    counts_range_as_difference: bool = False
    """The range limit in its text is on `toBlock - fromBlock`, one less than the number of blocks."""
    wraps_batch_refusal: bool = False
    """The refusal of a batch that is too large is a one-element array."""
    limits_batch_members: bool = False
    """A batch over the rate limit is HTTP 200 with errors in its members."""

    def format_error(
        self, refusal: RefusalError, overrides: Mapping[str, ErrorTemplate] | None = None
    ) -> tuple[int, dict[str, Any] | str]:
        """The HTTP status, and the JSON-RPC error object or a plain-text body."""
        template = {**DEFAULT_ERRORS, **self.errors, **(overrides or {})}[refusal.reason]
        message = template.message.format_map(refusal.values)
        if template.code is None:
            return template.status, message
        error = {"code": template.code, "message": message}
        if template.data is not None:
            error["data"] = _fill_template(template.data, refusal.values)
        return template.status, error


def _fill_template(template: Any, values: dict[str, object]) -> Any:
    if isinstance(template, dict):
        return {key: _fill_template(value, values) for key, value in template.items()}
    # A template that is only the name of a value keeps that value's type.
    return values[template] if template in values else template.format_map(values)


DEFAULT_ERRORS = {
    "parse": ErrorTemplate(-32700, "parse error"),
    "invalid_request": ErrorTemplate(-32600, "invalid request"),
    "invalid_params": ErrorTemplate(-32602, "invalid argument: {detail}"),
    "method": ErrorTemplate(-32601, "the method {method} does not exist/is not available"),
    "internal": ErrorTemplate(-32603, "internal error"),
    "range": ErrorTemplate(-32602, "exceed maximum block range {limit}"),
    "results": ErrorTemplate(-32002, "request timed out"),
    "response_size": ErrorTemplate(-32003, "response too large"),
    "addresses": ErrorTemplate(-32000, "exceed max addresses or topics per search position"),
    "topics": ErrorTemplate(-32000, "exceed max topics"),
    "address_required": ErrorTemplate(-32701, "Please specify an address in your request"),
    "body": ErrorTemplate(None, "content length too large ({size}>{limit})", 413),
    "batch": ErrorTemplate(-32600, "batch too large"),
    "batch_response": ErrorTemplate(-32003, "response too large"),
    "batch_method": ErrorTemplate(-32005, "method {method} in batch triggered rate limit"),
    "no_batches": ErrorTemplate(-32600, "batch requests are not supported"),
    "beyond_head": ErrorTemplate(-32602, "block range extends beyond current head block"),
    "reversed_range": ErrorTemplate(-32000, "invalid block range params"),
    "unknown_block": ErrorTemplate(-32000, "unknown block"),
    "skipped_block": ErrorTemplate(12, "requested epoch was a null round ({first})"),
    "below_first_block": ErrorTemplate(-32000, "height {first} is not available, lowest height is {limit}"),
    "pruned": ErrorTemplate(4444, "pruned history unavailable"),
    "reverted": ErrorTemplate(3, "execution reverted", data="0x"),
    "missing_state": ErrorTemplate(-32000, "missing trie node (path ) state is not available, not found"),
    "header_not_found": ErrorTemplate(-32000, "header not found"),
    "not_canonical": ErrorTemplate(-32000, "hash is not currently canonical"),
    "finalized": ErrorTemplate(-32000, "{tag} block not found"),
    "rate": ErrorTemplate(429, "Too Many Requests", 429),
    "quota": ErrorTemplate(402, "Payment Required", 402),
}

_ALCHEMY_HINT = "this block range should work: [{first:#x}, {hint:#x}]"
_ALCHEMY_RESULTS = ErrorTemplate(
    -32602,
    "Log response size exceeded. You can make eth_getLogs requests with up to a 2K block range and no limit"
    " on the response size, or you can request any block range with a cap of 10K logs in the response."
    f" Based on your parameters and the response size limit, {_ALCHEMY_HINT}",
    400,
)
_ALCHEMY = Dialect(
    {
        "range": ErrorTemplate(
            -32600,
            "You can make eth_getLogs requests with up to a {limit} block range."
            f" Based on your parameters, {_ALCHEMY_HINT}",
            400,
        ),
        "results": _ALCHEMY_RESULTS,
        "response_size": _ALCHEMY_RESULTS,
        "rate": ErrorTemplate(
            429,
            "Your app has exceeded its compute units per second capacity. If you have retries enabled,"
            " you can safely ignore this message.",
            429,
        ),
        "quota": ErrorTemplate(-32600, "Monthly capacity limit exceeded.", 403),
    },
    limits_batch_members=True,
)

DIALECTS = {
    "geth": Dialect({}, counts_range_as_difference=True, wraps_batch_refusal=True),
    "reth": Dialect(
        {
            "range": ErrorTemplate(-32602, "query exceeds max block range {limit}"),
            "topics": ErrorTemplate(-32602, "query exceeds max topics per position {limit}"),
            "results": ErrorTemplate(
                -32602, "query exceeds max results {limit}, retry with the range {first}-{hint}"
            ),
            "response_size": ErrorTemplate(
                -32008, "Response is too big", data="Exceeded max limit of {limit}"
            ),
            "beyond_head": ErrorTemplate(
                -32602, "block range extends beyond current head block: requested {last}, head {head}"
            ),
            "pruned": ErrorTemplate(
                4444, "pruned history unavailable: requested {first}, earliest available {limit}"
            ),
            "finalized": ErrorTemplate(-32001, "block not found: {tag}"),
        },
        counts_range_as_difference=True,
    ),
    "erigon": Dialect(
        {
            "range": ErrorTemplate(
                -32602, "query block range exceeds server limit, narrow your filter: {limit}"
            ),
            "results": ErrorTemplate(-32602, "query returns too many logs, narrow your filter: {limit}"),
            "addresses": ErrorTemplate(
                -32602, "query exceeds the maximum of {limit} addresses or topics per search position"
            ),
            "batch": ErrorTemplate(
                -32000,
                "batch limit {limit} exceeded (can increase by --rpc.batch.limit)."
                " Requested batch of size: {size}",
            ),
            "beyond_head": ErrorTemplate(
                -32000,
                "requested block range [{first}, {last}] is beyond latest executed block {head}"
                " (node is still syncing)",
            ),
            "unknown_block": ErrorTemplate(-32000, "block not found: {hash}"),
        },
        counts_range_as_difference=True,
    ),
    "nethermind": Dialect(
        {
            "range": ErrorTemplate(
                -32602,
                "Block range {size} exceeds the maximum of {limit} blocks per logs request."
                " Use a narrower range.",
            ),
            "results": ErrorTemplate(
                -32005, "Too many logs requested. Max logs per response is {limit}.", 503
            ),
            "batch": ErrorTemplate(-32005, "Batch size limit exceeded", 503),
            "rate": ErrorTemplate(-32005, "Too many requests", 503),
            "beyond_head": ErrorTemplate(-32602, "requested block range is in the future"),
            "pruned": ErrorTemplate(4444, "Pruned history unavailable"),
        }
    ),
    "alchemy": _ALCHEMY,
    "alchemy-free": _ALCHEMY,
    "infura": Dialect(
        {
            "range": ErrorTemplate(-32602, "range {size} exceeds limit of {limit}"),
            "results": ErrorTemplate(
                -32005,
                "query returned more than {limit} results."
                " Try with this block range [0x{first:X}, 0x{hint:X}].",
                data={"from": "0x{first:X}", "limit": "limit", "to": "0x{hint:X}"},
            ),
            "addresses": ErrorTemplate(
                -32005, "This query contains {size} filters. The current limit is {limit}."
            ),
            "rate": ErrorTemplate(429, "Too Many Requests", 429, {"rate": {"backoff_seconds": "delay"}}),
        }
    ),
    "quicknode": Dialect(
        {
            "range": ErrorTemplate(-32614, "eth_getLogs is limited to a {limit:,} range", 413),
            "rate": ErrorTemplate(-32007, "{limit:g}/second request limit reached", 429),
        }
    ),
    "proxyd": Dialect(
        {
            "range": ErrorTemplate(-32602, "block range greater than {limit} max", 400),
            "results": ErrorTemplate(-32015, "gateway timeout", 504),
            "response_size": ErrorTemplate(-32020, "backend response too large", 500),
            "body": ErrorTemplate(-32021, "request body too large", 413),
            "batch": ErrorTemplate(-32014, "too many RPC calls in batch request", 413),
            "beyond_head": ErrorTemplate(-32019, "block is out of range", 400),
            "rate": ErrorTemplate(-32016, "over rate limit", 429),
            "internal": ErrorTemplate(-32011, "no backend is currently healthy to serve traffic", 503),
        }
    ),
    # Invented: no text names its cause or its limit, so a client has to learn both from behavior.
    "unknown": Dialect(
        {
            reason: ErrorTemplate(-31000 - index, f"operation declined (policy P{index})")
            for index, reason in enumerate(
                ("range", "results", "response_size", "addresses", "body", "batch", "beyond_head", "rate"), 1
            )
        },
        limits_batch_members=True,
    ),
}
