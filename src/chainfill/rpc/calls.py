"""One JSON-RPC call and its result."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from chainfill.model.logs import LogBatch
from chainfill.rpc.failures import Failure
from chainfill.rpc.parser.irregular import InvalidLog
from chainfill.rpc.parser.receipts import Receipts


class Call(NamedTuple):
    method: str
    params: Sequence[Any]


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
