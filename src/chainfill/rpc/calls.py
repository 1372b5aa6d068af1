"""One JSON-RPC call and its result."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec

from chainfill.model.logs import LogBatch
from chainfill.rpc.failures import Failure
from chainfill.rpc.parser.irregular import InvalidLog
from chainfill.rpc.parser.receipts import Receipts

LARGE_REQUEST_BYTES = 2048
PADDED_LATEST_TAG = msgspec.Raw(b'"latest"'.ljust(LARGE_REQUEST_BYTES))
"""It fills a packet, as a query with many addresses does. A link may lose only such packets."""
_BLOCK_METHODS = ("eth_getBlockReceipts", "eth_getBlockByNumber", "eth_getBlockByHash")


class Call(NamedTuple):
    method: str
    params: Sequence[Any]
    is_raw: bool = False
    """A result that is an object stays JSON text, as `msgspec.Raw`. All calls of a request must agree."""

    @property
    def is_indivisible(self) -> bool:
        """Whether it asks for one block or one raw receipt, so that no narrower call has the same data."""
        if self.method != "eth_getLogs":
            return self.is_raw or self.method in _BLOCK_METHODS
        query = self.params[0]
        return "blockHash" in query or query.get("fromBlock") == query.get("toBlock")


PADDED_HEAD_CALL = Call("eth_getBlockByNumber", (PADDED_LATEST_TAG, False))


@dataclass(frozen=True, slots=True)
class CallResult:
    value: Any = None
    logs: LogBatch | None = None
    """Set instead of `value` when the result is an array of logs or of receipts."""
    failure: Failure | None = None
    is_empty_array: bool = False
    receipt_count: int = 0
    invalid_logs: Sequence[InvalidLog] = ()
    """`logs` lacks these malformed logs that no source needs, so they may not explain a block's bloom."""
    numbering_reference: LogBatch | None = None
    """All logs of the block, if `logs` were selected from them and not served for their own filter."""
    receipts: Receipts | None = None
    receipts_text: memoryview | None = None
    """The JSON of `receipts`, only on a chain with transaction fields."""

    @property
    def invalid_log_count(self) -> int:
        return len(self.invalid_logs)

    @property
    def raw_log_count(self) -> int:
        """The count that a hidden cap applies to."""
        return len(self.logs or ()) + self.invalid_log_count
