"""The JSON of the receipts that the head follower has just read, from which transaction fields are taken."""

from typing import Any

from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.parser.receipts import BLOCK_HASH

MAX_BYTES = 64 << 20
SINGLE_RECEIPT_BYTES = 4096
"""An estimate for one that is decoded."""


class RecentReceipts:
    def __init__(self) -> None:
        self._entries: dict[tuple[str, str], tuple[Any, int]] = {}
        """The result and its size, by chain and by the hash of its block or transaction, oldest first."""
        self._size = 0

    def add_result(self, chain_name: str, call: Call, result: CallResult) -> None:
        if result.receipts is not None and result.receipts_text is not None and len(result.receipts.table):
            block_hash = result.receipts.table[0, BLOCK_HASH : BLOCK_HASH + 4].tobytes()
            text = bytes(result.receipts_text)
            self._add_entry((chain_name, f"0x{block_hash.hex()}"), text, len(text))
        elif call.method == "eth_getTransactionReceipt" and isinstance(result.value, dict):
            # The receipt of a block's system calls may have the block's hash, which is the other kind of key.
            is_block_key = call.params[0] == str(result.value.get("blockHash")).lower()
            if not is_block_key:
                self._add_entry((chain_name, call.params[0]), result.value, SINGLE_RECEIPT_BYTES)

    def take_result(self, chain_name: str, hash_text: str) -> Any:
        """Remove and return the text of a block's receipts, or a transaction's decoded receipt, or None."""
        result, size = self._entries.pop((chain_name, hash_text), (None, 0))
        self._size -= size
        return result

    def _add_entry(self, key: tuple[str, str], result: Any, size: int) -> None:
        self.take_result(*key)
        self._entries[key] = result, size
        self._size += size
        while self._size > MAX_BYTES:
            self.take_result(*next(iter(self._entries)))
