"""`Receipts`: the receipts of one block, as a table and a batch of logs."""

import contextlib
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.rpc.parser.irregular import InvalidLog, convert_receipt_logs
from chainfill.rpc.parser.values import parse_bytes, parse_quantity

ABSENT = -1
"""The value of a quantity that is absent, null or unreadable. Such a hash or bloom is zero."""

(
    TYPE,
    STATUS,
    CUMULATIVE_GAS,
    DEPOSIT_NONCE,
    DEPOSIT_VERSION,
    BASE_FEE,
    BLOCK_NUMBER,
    TRANSACTION_INDEX,
    LOG_COUNT,
) = range(9)
TRANSACTION_HASH, BLOCK_HASH, STATE_ROOT, BLOOM = range(LOG_COUNT + 1, LOG_COUNT + 17, 4)
"""The first of the columns that hold these bytes."""
ROW_LENGTH = BLOOM + 32

QUANTITY_KEYS = (
    "type",
    "status",
    "cumulativeGasUsed",
    "depositNonce",
    "depositReceiptVersion",
    "baseFee",
    "blockNumber",
    "transactionIndex",
)
"""By column."""
_BYTE_KEYS = {"transactionHash": 32, "blockHash": 32, "root": 32, "logsBloom": 256}


class Receipts(NamedTuple):
    table: NDArray[np.int64]
    """Contiguous and writable, with `ROW_LENGTH` columns and one row per receipt."""
    logs: LogBatch
    """Each receipt's `LOG_COUNT` logs in turn, in response order."""
    invalid_logs: tuple[InvalidLog, ...] = ()
    """`logs` lacks them, unless `is_assumed_empty`."""

    @property
    def transaction_hashes(self) -> NDArray[np.int64]:
        return self.table[:, TRANSACTION_HASH : TRANSACTION_HASH + 4]

    @property
    def receipt_rows(self) -> NDArray[np.int64]:
        """The row in `table` of each log."""
        return np.repeat(np.arange(len(self.table)), self.table[:, LOG_COUNT])

    def select(self, is_selected: NDArray[np.bool_]) -> "Receipts":
        if is_selected.all():
            return self
        logs = self.logs.take(is_selected[self.receipt_rows])
        return Receipts(self.table[is_selected], logs, self.invalid_logs)


def convert_receipts(values: Sequence[Any]) -> Receipts:
    """Read decoded JSON, in any form that has only one meaning. The scanner reads the standard form."""
    receipts = [value for value in values if isinstance(value, dict)]
    logs, log_counts, invalid_logs = convert_receipt_logs(receipts)
    table = np.empty((len(receipts), ROW_LENGTH), np.int64)
    for row, receipt, log_count in zip(table, receipts, log_counts, strict=True):
        row[:TRANSACTION_HASH] = *(_read_quantity(receipt, key) for key in QUANTITY_KEYS), log_count
        content = b"".join(_read_bytes(receipt, key, size) for key, size in _BYTE_KEYS.items())
        row[TRANSACTION_HASH:] = np.frombuffer(content, np.int64)
    return Receipts(table, logs, tuple(invalid_logs))


def _read_quantity(receipt: Mapping[str, Any], key: str) -> int:
    if isinstance(value := receipt.get(key), bool) and key == "status":
        return int(value)
    if value is not None:
        with contextlib.suppress(ValueError):
            return parse_quantity(value)
    return ABSENT


def _read_bytes(receipt: Mapping[str, Any], key: str, size: int) -> bytes:
    with contextlib.suppress(ValueError):
        return parse_bytes(receipt.get(key), size)
    return bytes(size)
