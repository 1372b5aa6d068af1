"""Requests for the timestamps and derived rows that queries wait for. A query repeats one that is lost."""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import suppress

import msgspec
from msgspec import Struct

from chainfill.metastore.store import (
    WATCH_RETRY_SECONDS,
    MetadataStore,
    MetadataUnavailableError,
    get_key_range,
)

MAX_REQUESTED_BLOCKS = 1024
SLOT_COUNT = 100
"""Bounds the requests in the store while there is no leader. One transaction can delete all of them."""
POLL_SECONDS = 30.0


class TimestampRequest(Struct, frozen=True):
    blocks: tuple[int, ...]
    """In the order in which the query needs them."""
    from_time: int | None = None
    to_time: int | None = None
    """The query's time filter, which makes the blocks outside it unnecessary."""
    timeline_key: str = ""
    """Of the derived timeline whose rows are missing. Empty for timestamps."""


def _get_signal_key(chain_key: str) -> str:
    return f"timestamp_requests/{chain_key}"


async def submit_timestamp_request(store: MetadataStore, chain_key: str, request: TimestampRequest) -> None:
    key = _get_signal_key(chain_key)
    slot_key = f"{key}/{secrets.randbelow(SLOT_COUNT)}"
    with suppress(MetadataUnavailableError):
        await store.transact({}, {slot_key: msgspec.msgpack.encode(request), key: secrets.token_bytes(8)})


async def receive_timestamp_requests(store: MetadataStore, chain_key: str) -> AsyncIterator[TimestampRequest]:
    """Yield and delete the requests as they arrive."""
    key, signal = _get_signal_key(chain_key), b""
    while True:
        await store.wait_for_value(key, signal.__ne__, POLL_SECONDS)
        try:
            signal = await store.get(key) or b""
            items = await store.get_prefix(f"{key}/")
            for _, value in items:
                yield msgspec.msgpack.decode(value, type=TimestampRequest)
            if items:
                await store.transact({}, {}, [get_key_range(slot_key) for slot_key, _ in items])
        except MetadataUnavailableError:
            await asyncio.sleep(WATCH_RETRY_SECONDS)
