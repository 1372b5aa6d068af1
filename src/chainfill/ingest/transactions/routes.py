"""Chooses the calls that get a block's missing fields at the least weight. No I/O and no clock."""

from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

from chainfill.ingest.transactions.responses import BLOCK, BLOCK_RECEIPTS, RECEIPT, TRANSACTION, Transaction
from chainfill.model.config.derived import TransactionField
from chainfill.rpc.calls import Call

BLOCK_METHODS = (BLOCK, BLOCK_RECEIPTS)
_RECEIPT_METHODS = (RECEIPT, BLOCK_RECEIPTS)
_TRANSACTION_METHODS = (TRANSACTION, BLOCK)
_ADDRESS_METHODS = (TRANSACTION, RECEIPT, BLOCK, BLOCK_RECEIPTS)
"""Of equal weights the first wins, which has the smaller response."""


class Route(NamedTuple):
    method: str
    transactions: Sequence[Transaction]
    """Of one block."""

    def build_calls(self) -> list[Call]:
        """A block is named by its number, which every node accepts. Its hash is checked in the response."""
        if self.method in BLOCK_METHODS:
            number = hex(self.transactions[0].block_number)
            return [Call(self.method, (number, True) if self.method == BLOCK else (number,))]
        return [Call(self.method, (transaction.hash,)) for transaction in self.transactions]


def list_methods(transaction: Transaction, fields: Collection[TransactionField]) -> tuple[str, ...]:
    """Return the methods of which the transaction needs one next, or none if it is complete."""
    missing = [name for name in fields if name not in transaction.values]
    if "gas_used" in missing or ("effective_gas_price" in missing and not transaction.lacks_receipt_price):
        return _RECEIPT_METHODS
    if "value" in missing or "effective_gas_price" in missing:
        return _TRANSACTION_METHODS
    if "to" in missing and transaction.methods_without_recipient:
        return _TRANSACTION_METHODS if RECEIPT in transaction.methods_without_recipient else _RECEIPT_METHODS
    return _ADDRESS_METHODS if missing else ()


def choose_route(
    transactions: Sequence[Transaction],
    fields: Collection[TransactionField],
    get_weight: Callable[[str], float],
    tried_methods: Mapping[Transaction, Collection[str]],
    avoided_methods: Collection[str] = (),
) -> Route | None:
    """Return the next calls for some of a block's `transactions`, or None if no call can add a field.

    `avoided_methods` come last. The block itself is the last resort, since it shows which are system logs.
    """
    needs = {item: methods for item in transactions if (methods := list_methods(item, fields))}
    for methods in (_RECEIPT_METHODS, _TRANSACTION_METHODS, _ADDRESS_METHODS):
        pending = [item for item in needs if needs[item] is methods]
        routes = [
            Route(method, untried)
            for method in methods
            if (untried := [item for item in pending if method not in tried_methods[item]])
        ]
        if routes:
            return min(routes, key=lambda route: (route.method in avoided_methods, _weigh(route, get_weight)))
    unexplained = [item for item in needs if BLOCK not in tried_methods[item]]
    return Route(BLOCK, unexplained) if unexplained else None


def count_block_calls(
    transaction_count: int, fields: Collection[TransactionField], get_weight: Callable[[str], float]
) -> dict[str, int]:
    """Return the calls by method that `choose_route` makes for a block, if every method works."""
    groups: list[tuple[str, ...]] = (
        [_RECEIPT_METHODS] if {"gas_used", "effective_gas_price"} & {*fields} else []
    )
    groups += [_TRANSACTION_METHODS] if "value" in fields else []
    counts = {method: 1 if method in BLOCK_METHODS else transaction_count for method in _ADDRESS_METHODS}
    chosen = (
        min(methods, key=lambda name: get_weight(name) * counts[name])
        for methods in groups or [_ADDRESS_METHODS]
    )
    return {method: counts[method] for method in chosen}


def _weigh(route: Route, get_weight: Callable[[str], float]) -> float:
    return get_weight(route.method) * (1 if route.method in BLOCK_METHODS else len(route.transactions))
