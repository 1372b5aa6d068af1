"""Each key's total usage over all nodes, in the metadata store."""

from collections.abc import Mapping
from operator import add
from typing import NamedTuple

import msgspec

from chainfill.metastore.store import MetadataStore

USAGE_PREFIX = "api_keys/usage/"
KEYS_PER_SHARD = 1024


class Usage(NamedTuple):
    request_count: float = 0
    rejected_count: float = 0
    """Of those requests, by a quota or an overload."""
    cpu_seconds: float = 0
    byte_count: float = 0


_shard_decoder = msgspec.msgpack.Decoder(dict[int, Usage])


async def read_usage(store: MetadataStore) -> dict[int, Usage]:
    """Return the usage by key id."""
    shards = [_shard_decoder.decode(value) for _, value in await store.get_prefix(USAGE_PREFIX)]
    return {key_id: usage for shard in shards for key_id, usage in shard.items()}


async def add_usage(store: MetadataStore, shard_index: int, increments: Mapping[int, Usage]) -> None:
    """`increments` are by key id, and each id divided by `KEYS_PER_SHARD` must be `shard_index`."""
    shard_key = f"{USAGE_PREFIX}{shard_index}"
    while True:
        value = await store.get(shard_key)
        shard = {} if value is None else _shard_decoder.decode(value)
        for key_id, increment in increments.items():
            shard[key_id] = Usage(*map(add, shard.get(key_id, Usage()), increment))
        if await store.transact({shard_key: value}, {shard_key: msgspec.msgpack.encode(shard)}):
            return
