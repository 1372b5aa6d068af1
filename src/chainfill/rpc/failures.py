"""Classifies the error of a call. Neither HTTP status nor code identifies a refusal, so the text decides.

A class is only a first guess, which `limit_search` overrules if the request keeps failing.
"""

import re
import zlib
from dataclasses import dataclass
from typing import Any

import msgspec

from chainfill.rpc.endpoints.permits import Outcome

MAX_MESSAGE_LENGTH = 400
PRUNED_HISTORY_CODE = 4444
METHOD_NOT_FOUND_CODE = -32601

# The first match wins.
_PATTERNS = [
    (outcome, re.compile(pattern))
    for outcome, pattern in (
        (
            Outcome.PRUNED,
            r"pruned|history.{0,20}(unavailable|not available)|earliest available|no historical"
            r"|older than \d|failed to get logs for block|receipts? not available",
        ),
        (Outcome.BATCH_TOO_LARGE, r"in batch triggered"),
        (Outcome.QUERY_TOO_SLOW, r"(query|request) timeout"),
        (
            Outcome.QUOTA_EXCEEDED,
            r"monthly|daily|payment required|unauthori[sz]ed|invalid api.?key|key is inactive"
            r"|chain is not available|reached the free tier|(?<!range )limit for your current plan",
        ),
        (
            Outcome.RATE_LIMITED,
            r"\brate\b|rate.?limit|too many requests|per second|/sec|throttl|slow down|over capacity"
            r"|^limit exceeded$|the quota|too much load|request limit reached|queue size",
        ),
        (Outcome.BATCH_TOO_LARGE, r"batch"),
        (
            Outcome.UNKNOWN_BLOCK,
            r"beyond (current|latest|head)|in the future|unknown block|is out of range|ahead of current"
            r"|(block|header|receipts)( \w+)? not found|blocks? .{0,70}cannot be found|could not find block"
            r"|invalid block (range( params|$)|height)|unfinalized|last accepted block|null round"
            r"|(>|greater than) latest|height must be less|requested data not available",
        ),
        (
            Outcome.TOO_MANY_ADDRESSES,
            r"(max|many|\d|number of) (addresses|filters|topics)|address count"
            r"|(body|length|entity) too large",
        ),
        (
            Outcome.ADDRESS_REQUIRED,
            r"(specify|provide|require|without).{0,20}address|address.{0,20}(required|mandatory)",
        ),
        (Outcome.RANGE_TOO_WIDE, r"number of requested blocks"),
        (
            Outcome.TOO_MANY_RESULTS,
            r"\bresults\b|(many|max|\d) logs|logs matched|response (size|(is )?too (big|large))"
            r"|paginat|query exceeds limit",
        ),
        (Outcome.RANGE_TOO_WIDE, r"\branges?\b|(many|\d|requested) blocks|blocks distance|smaller than size"),
        (Outcome.QUERY_TOO_SLOW, r"timed? ?out"),
        (
            Outcome.UNSUPPORTED_METHOD,
            r"method.{0,60}(not (found|exist|available|supported|allowed|enabled|whitelisted)|disabled)"
            r"|(unsupported|unknown|allowed to access) method|not included in your current plan",
        ),
        (
            Outcome.UNAVAILABLE,
            r"internal (server )?error|unavailable|bad gateway|backend|no server|head block not available",
        ),
    )
]
_NUMBER = r"(\d[\d,]*)(k\b)?"
_STATED_LIMIT = re.compile(
    r"(?:limit(?:ed)?|distance|max(?:imum)?|more than|at most|up to|over|greater than|filter:"
    r"|exceeds(?= \d)|smaller than|\d >)"
    rf"[^\d\[]{{0,40}}{_NUMBER}(?![\dx])(?! ?(?:bytes|[kmg]i?b))"
)
_RESULT_LIMIT = re.compile(rf"\b{_NUMBER} (?:logs|results)")
_UNCAPPED_RANGE = re.compile(rf"\b{_NUMBER} block range and no limit")
_HEX_HINT = re.compile(r"\[0x([0-9a-f]+), ?0x([0-9a-f]+)\]")
_DECIMAL_HINT = re.compile(r"with the range (\d+)-(\d+)")
_DATA_HINT = re.compile(r'"from":"0x([0-9a-f]+)".{0,40}"to":"0x([0-9a-f]+)"')
_DELAY = re.compile(
    r'(?:backoff_seconds":|try_again_in":"?|(?:retry|try again) (?:in|after) )'
    r"(?:(\d+)m(?!s))?(\d+(?:\.\d+)?)? ?(ms|milli)?"
)
_VARIABLE_PART = re.compile(r"^HTTP \d+, (?=code)|(?<!HTTP )(?<!code )(?<![\w-])[\w-]*\d[\w.,-]*")


@dataclass(frozen=True, slots=True)
class Failure:
    outcome: Outcome
    message: str
    stated_limit: int | None = None
    suggested_range: tuple[int, int] | None = None
    retry_after: float = 0.0
    uncapped_range: int = 0

    @property
    def signature(self) -> int:
        """Equal for errors that differ only in numbers, request ids, or the status that a batch hides."""
        return zlib.crc32(_VARIABLE_PART.sub("", self.message).encode(errors="replace"))


def classify_error(error: Any, status: int = 200, retry_after: float = 0.0) -> Failure:
    """Classify the `error` member of a reply that arrived with HTTP `status`."""
    fields = error if isinstance(error, dict) else {"message": error}
    code = fields.get("code")
    message = str(fields.get("message", ""))
    if fields.get("data") is not None:
        message += " " + msgspec.json.encode(fields["data"]).decode()
    message = " ".join(message[: 4 * MAX_MESSAGE_LENGTH].split())
    text = message.lower()
    retry_after = max(retry_after, _parse_delay(text))
    outcome = _choose_outcome(text, code, status, retry_after)
    prefix = (f"HTTP {status}, " if status != 200 else "") + (
        f"code {code}, " if isinstance(code, int) else ""
    )
    return Failure(
        outcome,
        prefix + message,
        _parse_stated_limit(text, outcome),
        _parse_suggested_range(text),
        retry_after,
        _parse_count(_UNCAPPED_RANGE.search(text)) or 0,
    )


def classify_http_error(status: int, body: str, retry_after: float) -> Failure:
    """Classify a response that is not JSON-RPC, such as a gateway's error page."""
    if status == 200:
        return Failure(Outcome.UNAVAILABLE, f"malformed response: {body}")
    # The words of a web page say nothing about the query.
    text = "HTML page" if body.lstrip().startswith("<") else body
    failure = classify_error(text, status, retry_after)
    if failure.outcome is Outcome.UNKNOWN_ERROR and status >= 500:
        return Failure(Outcome.UNAVAILABLE, failure.message, retry_after=retry_after)
    return failure


def _choose_outcome(text: str, code: Any, status: int, retry_after: float) -> Outcome:
    outcome = next((outcome for outcome, pattern in _PATTERNS if pattern.search(text)), None)
    if code == PRUNED_HISTORY_CODE:
        return Outcome.PRUNED
    if status in (401, 402) or outcome is Outcome.QUOTA_EXCEEDED:
        return Outcome.QUOTA_EXCEEDED
    if 429 in (status, code) or (retry_after and outcome is None):
        return Outcome.RATE_LIMITED
    if outcome is not None:
        return outcome
    if code == METHOD_NOT_FOUND_CODE:
        return Outcome.UNSUPPORTED_METHOD
    return Outcome.QUERY_TOO_SLOW if status == 504 else Outcome.UNKNOWN_ERROR


def _parse_stated_limit(text: str, outcome: Outcome) -> int | None:
    match = None
    if outcome is Outcome.TOO_MANY_RESULTS:
        match = _RESULT_LIMIT.search(text)
        if match is None and re.search(r"response (size|(is )?too)", text):
            return None
    return _parse_count(match or _STATED_LIMIT.search(text))


def _parse_count(match: re.Match[str] | None) -> int | None:
    if match is None:
        return None
    limit = int(match[1].replace(",", "")) * (1000 if match[2] else 1)
    return limit if 0 < limit < 1 << 32 else None


def _parse_suggested_range(text: str) -> tuple[int, int] | None:
    for pattern, base in ((_HEX_HINT, 16), (_DATA_HINT, 16), (_DECIMAL_HINT, 10)):
        if match := pattern.search(text):
            return int(match[1], base), int(match[2], base)
    return None


def _parse_delay(text: str) -> float:
    match = _DELAY.search(text)
    if match is None:
        return 0.0
    return 60 * int(match[1] or 0) + float(match[2] or 0) / (1000 if match[3] else 1)
