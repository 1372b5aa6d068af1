"""Definitions of the data that is derived from a chain's events: transaction fields, calls and views."""

from typing import Literal, get_args

from msgspec import Struct

from chainfill.model.abi.functions import Function
from chainfill.model.abi.model import Event

TransactionField = Literal["from", "to", "value", "gas_used", "effective_gas_price"]
TRANSACTION_FIELDS: tuple[TransactionField, ...] = get_args(TransactionField)
CallTiming = Literal["first_event", "every_event", "latest"]
EMITTER: tuple[int, ...] = ()
"""In place of the path of an event's parameter, it stands for the contract that has emitted the log."""


class CallDefinition(Struct, frozen=True):
    """One `[calls.NAME]` table on one chain."""

    name: str
    fingerprint: str
    """16 hex digits over all that decides its rows, the source's fingerprint included, and over no name."""
    source_name: str
    event: Event
    contracts: tuple[tuple[int, ...] | bytes, ...]
    """Each is the path of a parameter of `event`, or a fixed address."""
    argument_paths: tuple[tuple[int, ...], ...]
    argument_names: tuple[str, ...]
    function: Function
    timing: CallTiming = "first_event"


class ViewDefinition(Struct, frozen=True):
    """One `[views.NAME]` table on one chain."""

    name: str
    sql: str
    table_names: tuple[str, ...] = ()
    """The event tables that it reads, in lower case."""
