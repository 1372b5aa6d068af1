"""The JSON of the receipts that the head follower has just read, from which transaction fields are taken."""

from typing import Any

import msgspec

from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.parser.irregular import decode_json
from chainfill.rpc.parser.receipts import BLOCK_HASH

MAX_BYTES = 64 << 20


class RecentReceipts:
    def __init__(self) -> None:
        self._entries: dict[tuple[str, str], tuple[bytes, bool]] = {}
        """By chain and by block or transaction hash, oldest first: the text, and whether it is a block's."""
        self._size = 0

    def add_result(self, chain_name: str, call: Call, result: CallResult) -> None:
        if result.receipts is not None and result.receipts_text is not None and len(result.receipts.table):
            block_hash = result.receipts.table[0, BLOCK_HASH : BLOCK_HASH + 4].tobytes()
            self._add_entry((chain_name, f"0x{block_hash.hex()}"), result.receipts_text, is_block=True)
        elif call.method == "eth_getTransactionReceipt" and isinstance(result.value, msgspec.Raw):
            self._add_entry((chain_name, call.params[0]), memoryview(result.value), is_block=False)

    def take_result(self, chain_name: str, hash_text: str) -> Any:
        """Remove and return the text of a block's receipts, or a transaction's decoded receipt, or None."""
        text, is_block = self._remove_entry((chain_name, hash_text))
        return (text if is_block else decode_json(text)) if text else None

    def _remove_entry(self, key: tuple[str, str]) -> tuple[bytes, bool]:
        text, is_block = self._entries.pop(key, (b"", False))
        self._size -= len(text)
        return text, is_block

    def _add_entry(self, key: tuple[str, str], text: memoryview, is_block: bool) -> None:
        self._remove_entry(key)
        if len(text) <= MAX_BYTES:
            self._entries[key] = bytes(text), is_block
            self._size += len(text)
        while self._size > MAX_BYTES:
            self._remove_entry(next(iter(self._entries)))
