"""Query parameters: one table for validation and for the OpenAPI description."""

import contextlib
import math
from collections.abc import Collection
from dataclasses import dataclass
from datetime import UTC, date, datetime
from typing import Any, get_args

import xxhash
from aiohttp import web

from chainfill.metastore.manifest import RecordKind
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.query.children import ChildFilter, build_child_filter
from chainfill.query.cursors import Cursor, decode_cursor
from chainfill.query.errors import InvalidRequestError
from chainfill.query.export.formats import CONTENT_TYPES
from chainfill.query.filters import EventFilter, build_event_filter
from chainfill.query.selection import Selection
from chainfill.query.snapshots import DEFAULT_TIMEOUT_SECONDS, Anchor, BlockTag, RangeRequest
from chainfill.query.sql.messages import WideIntegers
from chainfill.query.transactions.senders import SENDER_PARAMETER, add_senders
from chainfill.storage.cache.lru import LruCache

DEFAULT_LIMIT = 100
MAX_LIMIT = 10_000
MAX_TIMEOUT_SECONDS = 300
MAX_UNIX_TIME = 2**40
MAX_BRANCH_EPOCH = 2**48
ARGUMENT_PREFIX = "args."
BLOCK_TAGS: tuple[BlockTag, ...] = get_args(BlockTag)
FILTER_CACHE_BYTES = 16 << 20
FILTER_BYTES_PER_CHARACTER = 64

_event_filters: LruCache[EventFilter] = LruCache(FILTER_CACHE_BYTES)
"""By the `id` of its definition, which a filter keeps alive, and by `filter_key`."""


@dataclass(frozen=True)
class Parameter:
    description: str
    schema: dict[str, Any]
    is_filter: bool = False

    @property
    def is_repeatable(self) -> bool:
        return bool(self.schema["type"] == "array")


def _describe_filter(description: str) -> Parameter:
    return Parameter(f"{description} Repeat for OR.", {"type": "array", "items": {"type": "string"}}, True)


def _describe_choice(description: str, *choices: str) -> Parameter:
    return Parameter(description, {"type": "string", "enum": list(choices), "default": choices[0]})


PARAMETERS = {
    "from_block": Parameter("First block, inclusive.", {"type": "integer", "minimum": 0}),
    "to_block": Parameter(
        "Last block, inclusive: a number, `latest`, `watermark` or `finalized`.",
        {"type": "string", "default": "latest"},
    ),
    "from_time": Parameter("Earliest block time: Unix seconds or ISO 8601.", {"type": "string"}, True),
    "to_time": Parameter("Latest block time: Unix seconds or ISO 8601.", {"type": "string"}, True),
    "source": _describe_filter("Source name."),
    "event": _describe_filter("Event name or signature."),
    "address": _describe_filter("Contract address, in any letter case."),
    "parent": _describe_filter("Address of the contract that created the child."),
    "transaction_hash": _describe_filter("Transaction hash."),
    SENDER_PARAMETER: _describe_filter("Sender of the transaction, for sources with that transaction field."),
    "order": _describe_choice("Order by block, transaction index and log index.", "asc", "desc"),
    "limit": Parameter(
        "Maximum size of a JSON page.",
        {"type": "integer", "minimum": 1, "maximum": MAX_LIMIT, "default": DEFAULT_LIMIT},
    ),
    "cursor": Parameter(
        "`next_cursor` or `poll_cursor` of the previous page, or the change feed's `cursor`.",
        {"type": "string"},
    ),
    "timeout": Parameter(
        "Seconds to wait for the range to become complete before refusing.",
        {"type": "number", "minimum": 0, "maximum": MAX_TIMEOUT_SECONDS, "default": DEFAULT_TIMEOUT_SECONDS},
    ),
    "anchor_block": Parameter(
        "Refuse with 409 if events through this finalized block have changed since `branch_epoch`.",
        {"type": "integer", "minimum": 0},
    ),
    "branch_epoch": Parameter(
        "From the chain's status. Goes with `anchor_block`.", {"type": "integer", "minimum": 0}
    ),
    "access_token": Parameter(
        "An API key, for a browser's `EventSource`, which cannot send `Authorization`.", {"type": "string"}
    ),
    "format": _describe_choice("`json` is one page. The others stream the range.", "json", *CONTENT_TYPES),
    "decode": _describe_choice("With `format=arrow`, `false` leaves `args` null.", "true", "false"),
    "wide_integers": _describe_choice(
        "The type of integers above 64 bits in Parquet or CSV of one event. `decimal` fails above 38 digits.",
        *get_args(WideIntegers),
    ),
}

_COMMON = ("from_block", "to_block", "from_time", "to_time", "source", "address", "timeout")
_ANCHOR = ("branch_epoch", "anchor_block")
_EVENT_FILTERS = (*_COMMON, "event", "transaction_hash", SENDER_PARAMETER)
STREAM_PARAMETERS = (*_EVENT_FILTERS, "access_token")
EVENT_PARAMETERS = (
    *_EVENT_FILTERS,
    "order",
    "limit",
    "cursor",
    "format",
    "decode",
    "wide_integers",
    *_ANCHOR,
)
CHANGE_PARAMETERS = ("to_block", "cursor", "timeout")
CALL_PARAMETERS = ("from_block", "to_block", "timeout", *_ANCHOR)
VIEW_PARAMETERS = ("to_block", "order", "limit", "cursor", "timeout")
CHILD_PARAMETERS = (*_COMMON, "parent", "order", "limit", "cursor")


def check_no_parameters(request: web.Request) -> None:
    for name in request.query:
        raise InvalidRequestError(f"Unknown parameter {name!r}. This path takes none.")


class Query:
    """The validated parameters of one request."""

    def __init__(
        self, request: web.Request, allowed_names: Collection[str], takes_any_filter: bool = False
    ) -> None:
        self._path = request.path
        self._allowed_names = allowed_names
        self._values: dict[str, list[str]] = {}
        takes_arguments = "source" in allowed_names
        for name, value in request.query.items():
            values = self._values.setdefault(name, [])
            values.append(value)
            is_argument = takes_arguments and name.startswith(ARGUMENT_PREFIX)
            if is_argument or (takes_any_filter and name not in allowed_names):
                continue
            if name not in allowed_names:
                known_names = ", ".join([*allowed_names, *["args.NAME"] * takes_arguments])
                raise InvalidRequestError(f"Unknown parameter {name!r}. The parameters are {known_names}.")
            if len(values) > 1 and not PARAMETERS[name].is_repeatable:
                raise InvalidRequestError(f"{name} is given more than once.")
        self.descending = self.get_choice("order") == "desc"
        filters = [
            (name, sorted({value.lower() for value in values}))
            if name in ("address", "parent", "transaction_hash", SENDER_PARAMETER)
            else (name, sorted(set(values)))
            for name, values in sorted(self._values.items())
            if name not in allowed_names or PARAMETERS[name].is_filter
        ]
        self.filter_key = ascii(filters)
        """Equal for queries with the same filters."""
        self.digest = xxhash.xxh32_intdigest(ascii((self._path, self.descending, self.filter_key)).encode())

    def __contains__(self, name: str) -> bool:
        return name in self._values

    def get_values(self, name: str) -> list[str]:
        return self._values.get(name, [])

    def get_other_filters(self) -> dict[str, list[str]]:
        return {name: values for name, values in self._values.items() if name not in self._allowed_names}

    def get_choice(self, name: str) -> str:
        choices = PARAMETERS[name].schema["enum"]
        value: str = self._values.get(name, choices)[0]
        if value not in choices:
            raise InvalidRequestError(f"{name} must be one of {', '.join(choices)}, not {value!r}.")
        return value

    def _get_integer(
        self, name: str, default: int, minimum: int, maximum: int, alternatives: str = ""
    ) -> int:
        if name not in self._values:
            return default
        text = self._values[name][0]
        if not (text.isascii() and text.isdigit() and len(text) < 20 and minimum <= int(text) <= maximum):
            bounds = "a block number" if maximum == MAX_BLOCK else f"an integer from {minimum} to {maximum}"
            raise InvalidRequestError(f"{name} must be {bounds}{alternatives}, not {text!r}.")
        return int(text)

    def get_limit(self) -> int:
        return self._get_integer("limit", DEFAULT_LIMIT, 1, MAX_LIMIT)

    def get_to_block(self) -> int | BlockTag:
        text = self._values.get("to_block", ["latest"])[0]
        for tag in BLOCK_TAGS:
            if text == tag:
                return tag
        return self._get_integer("to_block", 0, 0, MAX_BLOCK, ", latest, watermark or finalized")

    def get_timeout(self) -> float:
        if "timeout" not in self._values:
            return DEFAULT_TIMEOUT_SECONDS
        text = self._values["timeout"][0]
        try:
            timeout = float(text)
        except ValueError:
            timeout = math.nan
        if not 0 <= timeout <= MAX_TIMEOUT_SECONDS:
            raise InvalidRequestError(f"timeout must be 0 to {MAX_TIMEOUT_SECONDS} seconds, not {text!r}.")
        return timeout

    def _get_time(self, name: str) -> int | None:
        if name not in self._values:
            return None
        text = self._values[name][0]
        if text.isdigit():
            with contextlib.suppress(ValueError):
                if len(text) == len("YYYYMMDD"):
                    raise InvalidRequestError(
                        f"{name}={text} could be a date or Unix seconds. "
                        f"Write the date as {date.fromisoformat(text)}, or the seconds as 0{text}."
                    )
            return self._get_integer(name, 0, 0, MAX_UNIX_TIME, " (Unix seconds)")
        try:
            date_time = datetime.fromisoformat(text)
        except ValueError:
            raise InvalidRequestError(
                f"{name} must be Unix seconds or ISO 8601 (with + written as %2B), not {text!r}."
            ) from None
        seconds = date_time.replace(tzinfo=date_time.tzinfo or UTC).timestamp()
        return math.ceil(seconds) if name == "from_time" else math.floor(seconds)

    def _get_shared_filters(self) -> dict[str, Any]:
        from_time, to_time = self._get_time("from_time"), self._get_time("to_time")
        if from_time is not None and to_time is not None and from_time > to_time:
            raise InvalidRequestError(f"from_time ({from_time}) is after to_time ({to_time}).")
        arguments = {
            name.removeprefix(ARGUMENT_PREFIX): values
            for name, values in self._values.items()
            if name.startswith(ARGUMENT_PREFIX)
        }
        return {
            "sources": self.get_values("source"),
            "addresses": self.get_values("address"),
            "arguments": arguments,
            "from_time": from_time,
            "to_time": to_time,
        }

    def select_events(self) -> Selection[EventFilter]:
        filters, filter_key = self._get_shared_filters(), self.filter_key
        events, hashes = self.get_values("event"), self.get_values("transaction_hash")

        def build_filter(definition: ChainDefinition) -> EventFilter:
            if (event_filter := _event_filters.get(key := (id(definition), filter_key))) is None:
                event_filter = build_event_filter(
                    definition, events=events, transaction_hashes=hashes, **filters
                )
                event_filter = add_senders(event_filter, self.get_values(SENDER_PARAMETER))
                if not hashes:
                    _event_filters.put(key, event_filter, FILTER_BYTES_PER_CHARACTER * len(filter_key))
            return event_filter

        return Selection(build_filter, filters["sources"], filters["addresses"])

    def select_children(self) -> Selection[ChildFilter]:
        filters, parents = self._get_shared_filters(), self.get_values("parent")
        return Selection(
            lambda definition: build_child_filter(definition, parents=parents, **filters),
            filters["sources"],
            parents,
            RecordKind.CHILDREN,
        )

    def _get_cursor(self) -> Cursor | None:
        return decode_cursor(self._values["cursor"][0], self.digest) if "cursor" in self._values else None

    def _get_anchor(self) -> Anchor | None:
        if ("branch_epoch" in self._values) != ("anchor_block" in self._values):
            raise InvalidRequestError("branch_epoch and anchor_block go together.")
        if "branch_epoch" not in self._values:
            return None
        return Anchor(
            self._get_integer("branch_epoch", 0, 0, MAX_BRANCH_EPOCH),
            self._get_integer("anchor_block", 0, 0, MAX_BLOCK),
        )

    def get_range_request(self) -> RangeRequest:
        first_block, to_block = self._get_integer("from_block", 0, 0, MAX_BLOCK), self.get_to_block()
        if isinstance(to_block, int) and first_block > to_block:
            raise InvalidRequestError(f"from_block ({first_block}) is above to_block ({to_block}).")
        return RangeRequest(
            first_block,
            to_block,
            self.descending,
            self._get_cursor(),
            self.get_timeout(),
            self._get_anchor(),
        )
