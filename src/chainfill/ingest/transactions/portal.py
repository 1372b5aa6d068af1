"""Gets transaction fields from a portal, which returns the transactions of a range's logs in one stream.

A value counts only under the stored block hash, and only if an endpoint agrees on a sample of the response.
What the portal does not give is left to the endpoints.
"""

import contextlib
import logging
import math
import random
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from chainfill.ingest.sources.portal.client import PortalClient, PortalError
from chainfill.ingest.sources.portal.messages import PortalCounts
from chainfill.ingest.transactions.downloader import Downloader
from chainfill.ingest.transactions.responses import Transaction, read_portal_transaction
from chainfill.ingest.transactions.routes import list_methods
from chainfill.model.config.derived import TransactionField
from chainfill.model.config.model import Endpoint
from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import LogFilter

logger = logging.getLogger(__name__)

MIN_TRANSACTION_COUNT = 16
MAX_BLOCKS_PER_TRANSACTION = 100_000
MAX_EXCESS_FACTOR = 32
"""A stream ends once it has had this many times the needed transactions, as for a sparse lookup."""
PAUSE_SECONDS, REFUSAL_PAUSE_SECONDS = 5.0, 300.0
MAX_SAMPLE_INTERVAL = 16
"""In responses. The interval doubles with each sample that agrees."""
_FIELD_KEYS = {"value": "value", "gas_used": "gasUsed", "effective_gas_price": "effectiveGasPrice"}


class _Header(msgspec.Struct):
    number: int
    hash: str


class _Line(msgspec.Struct):
    header: _Header
    transactions: list[dict[str, Any]] = []


_line_decoder = msgspec.json.Decoder(_Line)


class PortalTransactions:
    def __init__(self, portal: Endpoint, fields: Sequence[TransactionField], download: Downloader) -> None:
        self._portal = portal
        self._fields = fields
        self._download = download
        self._pause_end_time = -math.inf
        self._available_blocks, self._availability_end_time = range(0), -math.inf
        self._sample_interval, self._unsampled_count = 1, 0

    async def add_values(self, logs: LogBatch, transactions: Sequence[Transaction], priority: int) -> None:
        """`logs` has one log of each of `transactions`."""
        rows = [index for index, item in enumerate(transactions) if list_methods(item, self._fields)]
        if len(rows) < MIN_TRANSACTION_COUNT or time.monotonic() < self._pause_end_time:
            return
        copies = {(item.block_hash, item.hash): replace(item, values={}) for item in transactions}
        try:
            async with PortalClient(self._portal, PortalCounts()) as client:
                await self._read_streams(client, logs.take(rows), copies)
        except PortalError as error:
            delay = REFUSAL_PAUSE_SECONDS if error.retry_after is None else error.retry_after
            self._pause_end_time = time.monotonic() + max(delay, PAUSE_SECONDS)
            logger.info("The endpoints serve the transactions in place of %s: %s", self._portal.label, error)
        complete = [item for item in copies.values() if not list_methods(item, self._fields)]
        if complete and await self._check_sample(random.choice(complete), priority):
            for transaction in transactions:
                transaction.values = (
                    copies[transaction.block_hash, transaction.hash].values | transaction.values
                )

    async def _read_streams(
        self, client: PortalClient, logs: LogBatch, transactions: dict[tuple[str, str], Transaction]
    ) -> None:
        if (
            logs.block_number.item(-1) not in self._available_blocks
            and time.monotonic() > self._availability_end_time
        ):
            self._available_blocks = await client.fetch_available_blocks()
            self._availability_end_time = time.monotonic() + REFUSAL_PAUSE_SECONDS
        logs = logs.slice_blocks(self._available_blocks.start, self._available_blocks.stop - 1)
        if len(logs) < MIN_TRANSACTION_COUNT or np.ptp(logs.block_number) > MAX_BLOCKS_PER_TRANSACTION * len(
            logs
        ):
            return
        keys = ["hash", "from", "to", *(key for name, key in _FIELD_KEYS.items() if name in self._fields)]
        topics = None if not logs.topic_count.all() else np.unique(logs.topics[:, 0], axis=0)
        log_filter = LogFilter(
            None if topics is None else tuple(map(bytes, topics)), np.unique(logs.address, axis=0)
        )
        allowed_count = MAX_EXCESS_FACTOR * len(logs)
        while logs:
            blocks = range(logs.block_number.item(0), logs.block_number.item(-1) + 1)
            last_block = blocks.start - 1
            async with contextlib.aclosing(client.stream_transactions(log_filter, blocks, keys)) as texts:
                async for text in texts:
                    for line in _decode_lines(text):
                        for item in line.transactions:
                            key = line.header.hash.lower(), str(item.get("hash")).lower()
                            if key in transactions:
                                read_portal_transaction(item, transactions[key])
                        last_block, allowed_count = line.header.number, allowed_count - len(line.transactions)
                    if allowed_count < 0:
                        return
            if last_block < blocks.start:
                raise PortalError(f"its response for block {blocks.start} has no line")
            logs = logs.slice_blocks(last_block + 1, blocks[-1])

    async def _check_sample(self, sample: Transaction, priority: int) -> bool:
        """If no endpoint has the sample, as after pruning, the portal is the only source."""
        self._unsampled_count += 1
        if self._unsampled_count < self._sample_interval:
            return True
        self._unsampled_count = 0
        fetched = Transaction(sample.block_number, sample.block_hash, sample.hash)
        with contextlib.suppress(RpcError):
            await self._download([fetched], self._fields, priority)
        if names := [
            key for key in self._fields if fetched.values.get(key, sample.values[key]) != sample.values[key]
        ]:
            self._pause_end_time = math.inf
            logger.warning(
                "%s and the endpoints differ in %s of transaction %s, so it serves no more transactions",
                self._portal.label,
                ", ".join(names),
                sample.hash,
            )
            return False
        self._sample_interval = min(2 * self._sample_interval, MAX_SAMPLE_INTERVAL)
        return True


def _decode_lines(text: bytes) -> list[_Line]:
    try:
        return _line_decoder.decode_lines(text)
    except msgspec.DecodeError as error:
        raise PortalError(f"a line is malformed: {error}") from None
