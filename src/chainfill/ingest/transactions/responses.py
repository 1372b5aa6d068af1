"""Reads transaction fields from receipts and transactions. No I/O and no clock.

A value counts only if its object names the log's transaction hash and the log's block hash.
"""

import contextlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec

from chainfill.model.config.derived import TransactionField
from chainfill.rpc.parser.values import parse_bytes

FieldValue = bytes | int | None

BLOCK_RECEIPTS, RECEIPT = "eth_getBlockReceipts", "eth_getTransactionReceipt"
BLOCK, TRANSACTION = "eth_getBlockByNumber", "eth_getTransactionByHash"
_ADDRESS_SIZE, _WORD_SIZE = 20, 32


@dataclass(slots=True, eq=False)
class Transaction:
    """One that has emitted stored logs, and what is known about it so far."""

    block_number: int
    block_hash: str
    hash: str
    """Both are lower-case hex with 0x."""
    values: dict[TransactionField, FieldValue] = field(default_factory=dict)
    lacks_receipt_price: bool = False
    """Its receipt has no `effectiveGasPrice`, so that is the transaction's `gasPrice`."""
    methods_without_recipient: frozenset[str] = frozenset()
    """`RECEIPT` and `TRANSACTION`, if that object has no key `to`. `to` is null only if both have none."""
    lacking_endpoints: dict[int, bool] = field(default_factory=dict)
    """By index, those that have served its block without it (True), or will never serve the block (False)."""
    errors: dict[str, str] = field(default_factory=dict)
    """The last one of each endpoint, by its label."""

    @property
    def is_absent(self) -> bool:
        return any(self.lacking_endpoints.values())

    @property
    def has_system_hash(self) -> bool:
        """Nodes give logs outside of any transaction a zero hash, or that of their block."""
        return self.hash == self.block_hash or int(self.hash, 16) == 0


class _Receipt(msgspec.Struct, rename="camel", gc=False):
    transaction_hash: Any = None
    block_hash: Any = None
    sender: Any = msgspec.field(name="from", default=None)
    to: Any = msgspec.UNSET
    contract_address: Any = None
    gas_used: Any = None
    effective_gas_price: Any = None
    logs: msgspec.Raw = msgspec.Raw()


_receipts_decoder = msgspec.json.Decoder(list[_Receipt | None])


def read_block_receipts(text: bytes | memoryview, transactions: Sequence[Transaction]) -> None:
    """`text` is the JSON array of a block's receipts."""
    with contextlib.suppress(msgspec.DecodeError):
        by_hash = {item.hash: item for item in transactions if not item.has_system_hash}
        for receipt in filter(None, _receipts_decoder.decode(text)):
            if transaction := by_hash.get(str(receipt.transaction_hash).lower()):
                _apply_receipt(receipt, transaction)


def read_receipt(value: Any, transaction: Transaction) -> None:
    read_block_receipts(msgspec.json.encode([value]), [transaction])


def read_block(value: Any, transactions: Sequence[Transaction], endpoint_index: int) -> None:
    """`value` is a block with full transactions."""
    if not isinstance(value, dict) or not isinstance(items := value.get("transactions"), list):
        return
    block_hash = str(value.get("hash")).lower()
    by_hash = {_get_hash(item): item for item in items}
    # A node that has pruned the block's body may list no transaction.
    is_complete = bool(items) or _read_integer(value.get("gasUsed")) == 0
    for transaction in transactions:
        if transaction.block_hash != block_hash:
            continue
        if isinstance(item := by_hash.get(transaction.hash), dict):
            _apply_transaction(item, transaction)
        if item is None and is_complete:
            transaction.lacking_endpoints[endpoint_index] = True


def get_last_transaction_hash(block: Any) -> str | None:
    hashes = _list_hashes(block)
    return hashes[-1] if hashes else None


def has_complete_list(block: Any, last_receipt: Any, absent: Sequence[Transaction]) -> bool:
    """Tell whether `block` lists none of `absent`, and every transaction that has used gas.

    An omitted one would leave a gap in the indexes, or gas that the last receipt does not count.
    """
    if not isinstance(block, dict) or str(block.get("hash")).lower() != absent[0].block_hash:
        return False
    hashes, gas_used = _list_hashes(block), _read_integer(block.get("gasUsed"))
    if not hashes or not isinstance(last_receipt, dict):
        return not hashes and gas_used == 0
    return (
        {item.hash for item in absent}.isdisjoint(hashes)
        and str(last_receipt.get("blockHash")).lower() == absent[0].block_hash
        and _read_integer(last_receipt.get("transactionIndex")) == len(hashes) - 1
        and gas_used is not None
        and _read_integer(last_receipt.get("cumulativeGasUsed")) == gas_used
    )


def _list_hashes(block: Any) -> list[str]:
    items = block.get("transactions") if isinstance(block, dict) else None
    return list(map(_get_hash, items)) if isinstance(items, list) else []


def _get_hash(item: Any) -> str:
    """`item` is a transaction or its hash."""
    return str(item.get("hash") if isinstance(item, dict) else item).lower()


def read_transaction(value: Any, transaction: Transaction) -> None:
    if isinstance(value, dict):
        hashes = str(value.get("hash")).lower(), str(value.get("blockHash")).lower()
        if hashes == (transaction.hash, transaction.block_hash):
            _apply_transaction(value, transaction)


def read_portal_transaction(item: dict[str, Any], transaction: Transaction) -> None:
    """A value that the portal lacks stays missing."""
    _apply_addresses(item.get("from"), item.get("to", msgspec.UNSET), transaction)
    _apply_gas(item.get("gasUsed"), item.get("effectiveGasPrice"), transaction)
    if (value := _read_integer(item.get("value"))) is not None:
        transaction.values["value"] = value.to_bytes(_WORD_SIZE)


def _apply_receipt(receipt: _Receipt, transaction: Transaction) -> None:
    # On some chains, such as XDC, logs have another block hash than their receipt and their header.
    if str(receipt.block_hash).lower() != transaction.block_hash and not any(
        str(log.get("blockHash")).lower() == transaction.block_hash for log in _decode_logs(receipt.logs)
    ):
        return
    if receipt.to is msgspec.UNSET:
        _record_absent_recipient(RECEIPT, receipt.contract_address, transaction)
    _apply_addresses(receipt.sender, receipt.to, transaction)
    _apply_gas(receipt.gas_used, receipt.effective_gas_price, transaction)
    transaction.lacks_receipt_price |= receipt.effective_gas_price is None


def _apply_gas(gas_used: Any, price: Any, transaction: Transaction) -> None:
    if (gas_used := _read_integer(gas_used)) is not None and gas_used < 1 << 63:
        transaction.values["gas_used"] = gas_used
    if (price := _read_integer(price)) is not None:
        transaction.values["effective_gas_price"] = price.to_bytes(_WORD_SIZE)


def _decode_logs(text: msgspec.Raw) -> Iterable[dict[str, Any]]:
    with contextlib.suppress(msgspec.DecodeError):
        return msgspec.json.decode(text, type=list[dict[str, Any]])
    return ()


def _apply_transaction(item: dict[str, Any], transaction: Transaction) -> None:
    """A type of transaction without a value or a price, such as a deposit, may lack the key."""
    if not _apply_addresses(item.get("from"), item.get("to", msgspec.UNSET), transaction):
        return
    if "to" not in item:
        _record_absent_recipient(TRANSACTION, item.get("creates"), transaction)
    keys: dict[TransactionField, str] = {"value": "value", "effective_gas_price": "gasPrice"}
    for name, key in keys.items():
        number = _read_integer(item.get(key))
        if (number is not None or item.get(key) is None) and (
            name == "value" or transaction.lacks_receipt_price
        ):
            transaction.values.setdefault(name, None if number is None else number.to_bytes(_WORD_SIZE))


def _record_absent_recipient(method: str, created_address: Any, transaction: Transaction) -> None:
    """Call if the object of `method` has no key `to`."""
    transaction.methods_without_recipient |= {method}
    if created_address or len(transaction.methods_without_recipient) == 2:
        transaction.values.setdefault("to", None)


def _apply_addresses(sender: Any, recipient: Any, transaction: Transaction) -> bool:
    """Return whether both are valid. `recipient` is null for a contract creation, and unset if unknown."""
    try:
        values: dict[TransactionField, FieldValue] = {"from": _read_address(sender)}
        if recipient is not msgspec.UNSET:
            values["to"] = None if recipient in (None, "", "0x") else _read_address(recipient)
    except ValueError:
        return False
    transaction.values |= values
    return True


def _read_address(value: Any) -> bytes:
    is_xdc_form = isinstance(value, str) and value.startswith("xdc")
    return parse_bytes(f"0x{value[3:]}" if is_xdc_form else value, _ADDRESS_SIZE)


def _read_integer(value: Any) -> int | None:
    """Return None unless it is a uint256, as hex with 0x, as decimal text or as a JSON integer."""
    if isinstance(value, str):
        with contextlib.suppress(ValueError):
            value = int(value, 16 if value[:2] in ("0x", "0X") else 10)
    return value if type(value) is int and 0 <= value < 1 << 256 else None
