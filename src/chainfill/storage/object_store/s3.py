"""Objects in an S3 bucket, with failover between equivalent gateways."""

import asyncio
import itertools
import math
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from datetime import timedelta
from functools import partial
from typing import Any, TypeVar

import obstore
from obstore.exceptions import BaseError
from obstore.store import S3Store as Gateway

from chainfill.settings import S3Location, get_replica_timeout
from chainfill.storage.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.object_store.interface import ObjectStore

Result = TypeVar("Result")

MIN_READ_HEDGE_DELAY = 0.5
"""Seconds without an answer after which the next gateway is asked too."""
MAX_READ_HEDGE_DELAY = 5.0
READ_HEDGE_QUANTILE = 0.95
"""The delay follows this quantile of the read times: on a saturated link, a fixed one doubles every read."""
WRITE_TIMEOUT_MARGIN = 4.0
"""Added to the time that Garage waits for a paused replica, since a second upload is costly."""
MAX_WRITE_TIMEOUT_FACTOR = 64
HEDGE_BYTES_PER_SECOND = 10e6
MAX_ATTEMPTS = 3
"""Gateways fail alike when the store is overloaded, and trying all of them would multiply its load."""
MAX_BUSY_RETRIES = 3
CONCURRENT_DELETIONS = 16
OPERATION_TIMEOUT = 30.0
TIMEOUT_BYTES_PER_SECOND = 250e3
INTERRUPTED_READ_DELAYS = (0.5, 1.0, 2.0)
"""Seconds before each repetition of a read whose body was cut off."""
FAILOVER_DURATION = 10.0
"""Seconds for which a gateway that another has overtaken is asked last."""


async def _download_object(gateway: Gateway, key: str, options: Any) -> bytes:
    try:
        response = await obstore.get_async(gateway, key, options=options)
    except (BaseError, FileNotFoundError) as error:
        # obstore's exception classes tell neither a missing key from a missing bucket, nor a bad range.
        if "NoSuchKey" in str(error) or "version is deleted" in str(error):
            raise MissingObjectError(key) from None
        if "416 Range Not Satisfiable" in str(error):
            return b""
        raise
    try:
        return bytes(await response.buffer_async())
    except BaseError:
        # Garage sends the headers before it finds that no replica has an intact block.
        raise CorruptObjectError(key, "the S3 gateways have the key, but cannot send the content") from None


def _summarize_error(error: Exception) -> str:
    return str(error).partition("\n\nDebug source")[0]


def _connect_gateway(location: S3Location, endpoint: str | None, max_retries: int = 0) -> Gateway:
    options: dict[str, Any] = {
        "region": location.region,
        "endpoint": endpoint,
        "access_key_id": location.access_key_id,
        "secret_access_key": location.secret_access_key,
        # Google Cloud Storage refuses DeleteObjects. Every S3 API has DeleteObject.
        "disable_bulk_delete": True,
    }
    return Gateway(
        location.bucket,
        client_options={"allow_http": True, "connect_timeout": "3s", "timeout": "1h"},
        retry_config={
            "max_retries": max_retries,
            "retry_timeout": timedelta(seconds=OPERATION_TIMEOUT),
        },
        **{name: value for name, value in options.items() if value is not None},
    )


class S3Store(ObjectStore):
    is_exclusive = False

    def __init__(self, location: S3Location) -> None:
        self._writers = [_connect_gateway(location, endpoint) for endpoint in location.endpoints or [None]]
        self._gateways = self._writers
        # With another gateway at hand, moving on is quicker than a retry.
        if len(self._writers) == 1:
            self._gateways = [_connect_gateway(location, next(iter(location.endpoints), None), max_retries=3)]
        self._write_timeout_factor = 1.0
        self._turns = itertools.count()
        self._avoid_until = [0.0] * len(self._gateways)
        self._read_hedge_delay = MIN_READ_HEDGE_DELAY
        self._quorum_timeout = WRITE_TIMEOUT_MARGIN + get_replica_timeout(len(self._gateways))

    async def put(self, key: str, data: bytes) -> None:
        """Make one attempt on one gateway. A caller that tries again must use a new key.

        Two writes of one key can lose an acknowledged object in Garage: the later version deletes the earlier
        one, and is then aborted because its request was cancelled. See journal/object-store-ingest.md.
        """
        index = self._choose_gateways()[0]
        timeout = self._write_timeout_factor * (self._quorum_timeout + len(data) / HEDGE_BYTES_PER_SECOND)
        try:
            async with asyncio.timeout(timeout):
                await obstore.put_async(self._writers[index], key, data, use_multipart=False)
        except (BaseError, OSError) as error:
            self._avoid_until[index] = time.monotonic() + FAILOVER_DURATION
            if isinstance(error, TimeoutError):
                # The link may only be slow.
                self._write_timeout_factor = min(2 * self._write_timeout_factor, MAX_WRITE_TIMEOUT_FACTOR)
                raise ObjectStoreError(key, f"the S3 gateway did not answer within {timeout:.0f} s") from None
            raise ObjectStoreError(key, f"the S3 gateway failed: {_summarize_error(error)}") from None
        self._write_timeout_factor = max(1.0, 0.95 * self._write_timeout_factor)

    async def get(self, key: str) -> bytes:
        return await self._read(key, {}, 16 << 20)

    async def get_range(self, key: str, start: int, stop: int) -> bytes:
        return await self._read(key, {"range": (start, stop)}, stop - start) if start < stop else b""

    async def delete(self, keys: Sequence[str]) -> None:
        async def delete_objects(gateway: Gateway, batch: Sequence[str]) -> None:
            deletions = (obstore.delete_async(gateway, key) for key in batch)
            for error in await asyncio.gather(*deletions, return_exceptions=True):
                # Google Cloud Storage, unlike S3, reports an absent key.
                if error is not None and "NoSuchKey" not in str(error):
                    raise error

        for start in range(0, len(keys), CONCURRENT_DELETIONS):
            batch = keys[start : start + CONCURRENT_DELETIONS]
            await self._request(batch[0], partial(delete_objects, batch=batch), self._quorum_timeout)

    async def list_keys(self, prefix: str) -> list[str]:
        async def list_objects(gateway: Gateway) -> list[str]:
            stream = obstore.list(gateway, prefix.rstrip("/") or None, chunk_size=1000)
            return sorted([entry["path"] async for entries in stream for entry in entries])

        return await self._request(prefix, list_objects, self._quorum_timeout, 32 << 20)

    async def _read(self, key: str, options: Any, size: int) -> bytes:
        """A network fault also cuts a body off, so an object is corrupt only if every attempt ends so."""
        try:
            return await self._read_once(key, options, size)
        except CorruptObjectError as first_error:
            error: ObjectStoreError = first_error
        for delay in INTERRUPTED_READ_DELAYS:
            await asyncio.sleep(delay)
            try:
                return await self._read_once(key, options, size)
            except CorruptObjectError:
                continue
            except ObjectStoreError as other_error:
                error = other_error
        raise error

    async def _read_once(self, key: str, options: Any, size: int) -> bytes:
        start_time, delay = time.monotonic(), self._read_hedge_delay
        data = await self._request(key, partial(_download_object, key=key, options=options), delay, size)
        was_hedged = time.monotonic() - start_time > delay + size / HEDGE_BYTES_PER_SECOND
        delay = self._read_hedge_delay * math.exp(0.1 * (was_hedged - (1 - READ_HEDGE_QUANTILE)))
        self._read_hedge_delay = min(max(delay, MIN_READ_HEDGE_DELAY), MAX_READ_HEDGE_DELAY)
        return data

    async def _request(
        self, key: str, operation: Callable[[Gateway], Awaitable[Result]], hedge_delay: float, size: int = 0
    ) -> Result:
        """Run the idempotent `operation` on one gateway after another, until one succeeds."""
        timeout = OPERATION_TIMEOUT + size / TIMEOUT_BYTES_PER_SECOND
        try:
            async with asyncio.timeout(timeout):
                return await self._hedge(operation, hedge_delay + size / HEDGE_BYTES_PER_SECOND)
        except TimeoutError:
            raise ObjectStoreError(key, f"no S3 gateway answered within {timeout:.0f} s") from None
        except (BaseError, OSError) as error:
            raise ObjectStoreError(
                key, f"all S3 gateways failed; the last with: {_summarize_error(error)}"
            ) from None

    def _choose_gateways(self) -> list[int]:
        """Requests take turns: one can't carry the reads of an API server."""
        now, count = time.monotonic(), len(self._gateways)
        turn = next(self._turns)
        indexes = [(turn + offset) % count for offset in range(count)]
        indexes.sort(key=lambda index: self._avoid_until[index] > now)
        return indexes[:MAX_ATTEMPTS]

    async def _retry_while_busy(
        self, operation: Callable[[Gateway], Awaitable[Result]], index: int
    ) -> Result:
        """Garage reports a timeout of its own RPCs like a lost quorum or a damaged block, but not at once."""
        replica_timeout = get_replica_timeout(len(self._gateways))
        for _ in range(MAX_BUSY_RETRIES):
            start_time = time.monotonic()
            try:
                return await operation(self._gateways[index])
            except (BaseError, CorruptObjectError):
                if time.monotonic() - start_time < replica_timeout:
                    raise
            await asyncio.sleep(random.uniform(0, replica_timeout))
        return await operation(self._gateways[index])

    async def _hedge(self, operation: Callable[[Gateway], Awaitable[Result]], hedge_delay: float) -> Result:
        gateway_count = len(self._gateways)
        order = self._choose_gateways()
        untried = list(order)
        damage_count = 0
        attempts: dict[asyncio.Future[Result], int] = {}
        try:
            while True:
                if untried:
                    index = untried.pop(0)
                    attempts[asyncio.ensure_future(self._retry_while_busy(operation, index))] = index
                finished, _ = await asyncio.wait(
                    attempts, timeout=hedge_delay if untried else None, return_when=asyncio.FIRST_COMPLETED
                )
                for attempt in finished:
                    index = attempts.pop(attempt)
                    error = attempt.exception()
                    if not isinstance(error, ObjectStoreError):
                        for overtaken in order[: order.index(index) + (error is not None)]:
                            self._avoid_until[overtaken] = time.monotonic() + FAILOVER_DURATION
                    # One gateway's report of damage is not believed: its node may have lost its disk.
                    damage_count += isinstance(error, ObjectStoreError)
                    if error is None or damage_count > min(gateway_count // 2, 1):
                        return attempt.result()
                    if not attempts and not untried:
                        raise ConnectionError(str(error))
        finally:
            for attempt in attempts:
                if not attempt.cancel() and not attempt.cancelled():
                    attempt.exception()  # Marks it as retrieved.
