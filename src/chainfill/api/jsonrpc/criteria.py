"""A parsed filter object, with what its users share."""

import contextlib
import functools
import hashlib

import msgspec

from chainfill.api.context import Chain
from chainfill.api.jsonrpc.coverage import LateChildError, RpcFilter, UncoveredFilterError, check_coverage
from chainfill.api.jsonrpc.objects import FilterObject, decode_alternatives
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import MAX_BLOCK
from chainfill.query.children import load_children
from chainfill.query.filters import EventFilter, build_event_filter
from chainfill.query.selection import Selection

MAX_CACHED_BYTES = 4096
CACHE_SIZE = 4096


class Criteria:
    """Of one chain."""

    def __init__(self, fields: FilterObject) -> None:
        self.fields = fields
        self.log_filter = log_filter = RpcFilter(
            decode_alternatives(fields.address), [decode_alternatives(item) for item in fields.topics or ()]
        )
        addresses = [f"0x{address.hex()}" for address in log_filter.addresses]
        self._selection = Selection(
            lambda definition: build_event_filter(definition, addresses=addresses, topics=log_filter.topics)
        )
        self._covered_version: object = None
        self._covered_block = 0

    @functools.cached_property
    def digest(self) -> bytes:
        """Of the addresses and topics."""
        return hashlib.sha256(msgspec.msgpack.encode(self.log_filter)).digest()

    def create_selection(self) -> Selection[EventFilter]:
        """A selection also has the state of one cursor, so only its filters are shared."""
        return Selection(self._selection.get_filter)

    async def check_coverage(self, chain: Chain, snapshot: Snapshot, first_block: int) -> int:
        """Return the block through which every matching log from `first_block` on is indexed.

        Raises `UncoveredFilterError` if those of `first_block` are not.
        """
        definition = snapshot.definition
        version = definition.cache_key, snapshot.feed_position.log_id, snapshot.feed_position.epoch
        if version == self._covered_version and first_block >= self._covered_block:
            return MAX_BLOCK
        last_block = -1
        with contextlib.suppress(UncoveredFilterError):
            last_block = check_coverage(definition, {}, self.log_filter, first_block)
        if last_block < MAX_BLOCK:
            watermark = -1 if snapshot.watermark is None else snapshot.watermark
            await load_children(chain.children, snapshot, min(first_block, watermark))
            child_sets = chain.children.get_child_sets(definition)
            try:
                last_block = check_coverage(definition, child_sets, self.log_filter, first_block)
            except LateChildError as error:
                if not (is_shown := await chain.deployments.check_children(error.children)):
                    error.is_undecided = is_shown is None
                    raise
                last_block = error.last_block
        if last_block == MAX_BLOCK:
            self._covered_version, self._covered_block = version, first_block
        return last_block


@functools.lru_cache(maxsize=CACHE_SIZE)
def _load_cached_criteria(chain_key: str, data: bytes) -> Criteria:
    return Criteria(msgspec.json.decode(data, type=FilterObject))


def load_criteria(chain_key: str, data: bytes) -> Criteria:
    """`data` is a `FilterObject` as JSON."""
    load = _load_cached_criteria if len(data) <= MAX_CACHED_BYTES else _load_cached_criteria.__wrapped__
    return load(chain_key, data)
