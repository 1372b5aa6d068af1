"""The fields of a transaction. They follow from its hash, so each branch has its own."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.chain import Chain
from chainfill.simulator.columns import compute_router, compute_sender
from chainfill.simulator.receipts_root import GAS_PER_TRANSACTION

GAS_PRICE = 1_000_000_000


class TransactionFields(NamedTuple):
    sender: str
    recipient: str
    value: int
    gas_used: int = GAS_PER_TRANSACTION
    effective_gas_price: int = GAS_PRICE

    def to_json(self) -> dict[str, str]:
        """Return the member `transaction` of an event in the indexer's API."""
        names = "from", "to", "value", "gas_used", "effective_gas_price"
        return dict(zip(names, map(str, self), strict=True))


def read_hash_key(transaction_hash: NDArray[np.uint8]) -> int:
    return int.from_bytes(transaction_hash[:8].tobytes(), signed=True)


def compute_fields(chain: Chain, transaction_key: int) -> TransactionFields:
    """`transaction_key` is the first word of the hash. A quarter have a value, half of them above 64 bits."""
    key = int(transaction_key)
    return TransactionFields(
        chain.format_address(compute_sender(key)),
        chain.format_address(compute_router(key)),
        0 if key % 4 else abs(key) << key % 8 * 4,
    )
