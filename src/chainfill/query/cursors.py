"""Cursors hold all that is needed to continue a read, so any API server accepts them."""

import base64
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta, Struct

from chainfill.metastore.change_feed import FeedPosition, Rewrite
from chainfill.metastore.log_history import EntryId
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import MAX_BLOCK
from chainfill.query.errors import InvalidRequestError
from chainfill.query.positions import AFTER_LAST, Position
from chainfill.query.selection import FilterT, Selection

_Block = Annotated[int, Meta(ge=-1, le=MAX_BLOCK + 1)]
_Index = Annotated[int, Meta(ge=-1, le=AFTER_LAST)]


class Cursor(Struct, frozen=True, array_like=True, gc=False):
    query_digest: int
    """Of the chain, the filters and the order."""
    config_version: str
    source_digest: int
    """Of the fingerprints of the sources that the query reads."""
    branch_epoch: Annotated[int, Meta(ge=0)]
    covered_block: _Block
    """The highest block that the earlier pages covered."""
    first_block: _Block
    last_block: _Block | None
    """The `to_block` of the earlier pages, or None for a cursor that follows the chain."""
    after: tuple[_Block, _Index, _Index, _Index]
    # The cursors of format 1 end here.
    first_covered_block: _Block = 0
    """Above `first_block` in descending order, and in a stream that started at the head."""
    finalized_block: _Block | None = None
    rewrites: tuple[Rewrite, ...] | None = None
    # The cursors of format 2 end here.
    log_id: str = ""
    entry: EntryId | None = None

    @property
    def feed_position(self) -> FeedPosition:
        return FeedPosition(self.branch_epoch, self.finalized_block, self.rewrites, self.log_id, self.entry)

    @property
    def position(self) -> Position:
        return Position(*self.after)

    def move(self, after: Position, snapshot: Snapshot, selection: Selection[FilterT]) -> "Cursor":
        """Return a cursor that has the rows of `snapshot` through `after`, and follows the chain."""
        definition = snapshot.definition
        is_same_config = definition.version == self.config_version
        epoch, finalized_block, rewrites, log_id, _ = snapshot.feed_position
        return msgspec.structs.replace(
            self,
            config_version=definition.version,
            source_digest=self.source_digest if is_same_config else selection.get_source_digest(definition),
            branch_epoch=epoch,
            covered_block=after.block_number,
            last_block=None,
            after=after,
            first_covered_block=min(self.first_covered_block, after.block_number + 1),
            finalized_block=finalized_block,
            rewrites=rewrites,
            log_id=log_id or "",
            entry=choose_entry(snapshot, after, self.entry),
        )


def choose_entry(snapshot: Snapshot, after: Position, previous_entry: EntryId | None) -> EntryId | None:
    """A cursor above the watermark of `snapshot` keeps the entry of the state from which it has its rows."""
    is_ahead = snapshot.watermark is None or after.block_number > snapshot.watermark
    return previous_entry if is_ahead and previous_entry else snapshot.feed_position.entry


TokenT = TypeVar("TokenT", bound=Struct)


def encode_cursor(cursor: Struct) -> str:
    return base64.urlsafe_b64encode(msgspec.msgpack.encode(cursor)).rstrip(b"=").decode()


def decode_token(text: str, token_type: type[TokenT], parameter: str = "cursor") -> TokenT:
    try:
        return msgspec.msgpack.decode(base64.urlsafe_b64decode(text + "=="), type=token_type)
    except (ValueError, RecursionError, msgspec.DecodeError):
        raise InvalidRequestError(f"{parameter} is not a value that this API returned.") from None


def decode_cursor(text: str, query_digest: int, parameter: str = "cursor") -> Cursor:
    cursor = decode_token(text, Cursor, parameter)
    if cursor.query_digest != query_digest:
        raise InvalidRequestError(
            f"{parameter} belongs to another query. Repeat the chain, filters and order that returned it."
        )
    return cursor
