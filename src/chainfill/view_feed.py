"""The bodies of a view's `/changes`, which API servers and sinks exchange."""

from typing import Annotated, Literal

from msgspec import Meta, Raw, Struct

MAX_REQUESTED_KEYS = 2000


class ViewColumn(Struct, frozen=True):
    name: str
    type: str
    """As in `/v1/sql`."""
    is_key: bool
    """It is a grouping column."""


class ViewUpdateRequest(Struct, forbid_unknown_fields=True):
    cursor: str | None = None
    """`poll_cursor` or `next_cursor` of an update, or `resume_cursor` of a 409. None asks for all."""
    to_block: Literal["latest", "watermark", "finalized"] = "latest"
    timeout: Annotated[float, Meta(ge=0, le=300)] = 2.0
    """Also the time to wait for a block after that of a `poll_cursor`."""
    keys: Annotated[list[bytes], Meta(max_length=MAX_REQUESTED_KEYS)] | None = None
    """Send only these groups, as they were at `cursor`."""


class ViewGroup(Struct, array_like=True, gc=False):
    key: bytes
    block_number: int
    """A change of the events through this block may make `row` void."""
    row: Raw
    """An object, or null if HAVING excludes the group."""


class ViewUpdate(Struct):
    columns: list[ViewColumn]
    groups: list[ViewGroup]
    next_cursor: str | None
    poll_cursor: str
    """For a copy that has applied all pages."""
    to_block: int
