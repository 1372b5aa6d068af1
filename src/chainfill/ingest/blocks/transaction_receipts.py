"""A block's receipts from one call for each transaction.

They stay JSON text until a thread scans them, batch by batch. No step holds the GIL for a whole block.
"""

import contextlib
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.parser.irregular import decode_json
from chainfill.rpc.parser.receipts import Receipts, convert_receipts
from chainfill.rpc.parser.responses import RECEIVE_BYTES, MalformedResponseError, ResponseParser
from chainfill.runtime.offloading import run_kernels

TRANSACTION_METHOD = "eth_getTransactionReceipt"
TRANSACTIONS_PER_BATCH = 100


def build_receipt_call(transaction_hash: str) -> Call:
    return Call(TRANSACTION_METHOD, (transaction_hash,), is_raw=True)


def has_receipt(result: CallResult) -> bool:
    return isinstance(result.value, msgspec.Raw)


def is_oversized(result: CallResult) -> bool:
    """Whether the receipt exceeds the provider's limit on a response, or that of the transport."""
    return result.failure is not None and result.failure.outcome is Outcome.TOO_MANY_RESULTS


class ReceiptCollector:
    """Takes the results of a block's transactions in any order."""

    def __init__(self) -> None:
        self.failures: dict[int, CallResult] = {}
        """By transaction index, the last result of those without a receipt."""
        self.served_indexes: list[int] = []
        self._parts: list[Receipts] = []

    async def add_results(self, indexes: Iterable[int], results: Sequence[CallResult]) -> None:
        texts = []
        for index, result in zip(indexes, results, strict=True):
            if has_receipt(result):
                self.failures.pop(index, None)
                self.served_indexes.append(index)
                texts.append(result.value)
            else:
                self.failures[index] = result
        if texts:
            self._parts.append(await run_kernels(sum(map(len, texts)), _parse_texts, texts))

    async def take_receipts(self) -> Receipts:
        """Return the served receipts in the order of their transactions."""
        parts, self._parts = self._parts or [convert_receipts([])], []
        byte_count = sum(part.table.nbytes + part.logs.nbytes for part in parts)
        return await run_kernels(byte_count, _merge_parts, parts, self.served_indexes)


def _parse_texts(texts: Sequence[msgspec.Raw]) -> Receipts:
    parser = ResponseParser(is_raw=True)
    for index, text in enumerate(memoryview(item) for item in texts):
        parser.add_chunk(b"," if index else b'{"result":[')
        for start in range(0, len(text), RECEIVE_BYTES):
            parser.add_chunk(bytes(text[start : start + RECEIVE_BYTES]))
    parser.add_chunk(b"]}")
    with contextlib.suppress(MalformedResponseError):
        [reply] = parser.finish()
        if reply.receipts is not None and len(reply.receipts.table) == len(texts):
            return reply.receipts
    return convert_receipts(list(map(_decode_receipt, texts)))


def _decode_receipt(text: msgspec.Raw) -> object:
    """An unreadable one becomes a receipt with an invalid log."""
    with contextlib.suppress(ValueError):
        return decode_json(bytes(text))
    return {}


def _merge_parts(parts: Sequence[Receipts], indexes: Sequence[int]) -> Receipts:
    invalid_logs = tuple(log for part in parts for log in part.invalid_logs)
    table = np.concatenate([part.table for part in parts])
    merged = Receipts(table, LogBatch.concatenate([part.logs for part in parts]), invalid_logs)
    keys = np.array(indexes, np.int64)
    if (np.diff(keys) > 0).all():
        return merged
    logs = merged.logs.take(keys[merged.receipt_rows].argsort(kind="stable"))
    return Receipts(table[keys.argsort()], logs, invalid_logs)
