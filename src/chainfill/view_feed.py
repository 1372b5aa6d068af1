"""The bodies of a view's `/changes`, which API servers and sinks exchange."""

from typing import Annotated

from msgspec import Meta, Raw, Struct

MAX_REQUESTED_KEYS = 2000


class ViewColumn(Struct, frozen=True):
    name: str
    type: str
    """As in `/v1/sql`."""
    is_key: bool
    """It is a grouping column."""


class ViewUpdateRequest(Struct, forbid_unknown_fields=True):
    to_block: Annotated[int, Meta(ge=0, le=1 << 62)]
    """At least that of `cursor`."""
    cursor: str | None = None
    """`poll_cursor` or `next_cursor` of an update, or `resume_cursor` of a 409. None asks for all."""
    keys: Annotated[list[bytes], Meta(max_length=MAX_REQUESTED_KEYS)] | None = None
    """Asks for these groups, whether they have changed or not."""
    timeout: Annotated[float, Meta(ge=0, le=300)] = 2.0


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
    branch_epoch: int
