"""Event declarations, and the decoding of logs.

The decoding modules are imported on first use, so that loading a config needs neither Numba nor pyarrow.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from chainfill.model.abi.arguments import (
    check_argument,
    encode_topic,
    find_argument,
    get_parameter,
    get_topic_index,
)
from chainfill.model.abi.errors import AbiError, ArgumentError
from chainfill.model.abi.files import load_abi
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.signatures import format_event, parse_signature
from chainfill.model.abi.types import format_type, get_value_slice, is_hashed

if TYPE_CHECKING:
    from chainfill.model.abi.renderer import EventRenderer
    from chainfill.model.abi.selection import compare_argument, extract_addresses
else:
    _LAZY_MODULES = {
        "EventRenderer": "renderer",
        "compare_argument": "selection",
        "extract_addresses": "selection",
    }

    def __getattr__(name: str) -> object:
        if name not in _LAZY_MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        globals()[name] = getattr(import_module(f"{__name__}.{_LAZY_MODULES[name]}"), name)
        return globals()[name]


__all__ = [
    "AbiError",
    "ArgumentError",
    "Event",
    "EventRenderer",
    "Parameter",
    "check_argument",
    "compare_argument",
    "encode_topic",
    "extract_addresses",
    "find_argument",
    "format_event",
    "format_type",
    "get_parameter",
    "get_topic_index",
    "get_value_slice",
    "is_hashed",
    "load_abi",
    "parse_signature",
]
