"""Function declarations, for contract calls."""

import re

from msgspec import Struct

from chainfill.model.abi.errors import AbiError
from chainfill.model.abi.model import Event
from chainfill.model.abi.signatures import Structs, parse_signature, remove_comments

_DECLARATION = re.compile(
    r"\s*(?:function\s+)?(?P<inputs>[^\s(]+\s*\(.*?\))(?:\s*\b(?:external|public|view|pure|nonpayable|payable"
    r"|constant|virtual|override)\b)*\s*returns\s*(?P<outputs>\(.*\))\s*;?\s*",
    re.DOTALL,
)
_DATA_LOCATION = re.compile(r"(?<=[\s\])])(?:memory|calldata)\b")


class Function(Struct, frozen=True):
    """Call data and return data have the encoding of a log's data, so the decoder of events reads both."""

    inputs: Event
    outputs: Event

    @property
    def selector(self) -> bytes:
        return self.inputs.topic0[:4]


def parse_function(text: str, structs: Structs | None = None) -> Function:
    """Parse a declaration as Solidity writes it. `function`, the modifiers and the semicolon are optional."""
    match = _DECLARATION.fullmatch(_DATA_LOCATION.sub("", remove_comments(text)))
    if match is None:
        raise AbiError(
            'expected a declaration with its outputs, such as "decimals() returns (uint8 decimals)"'
        )
    inputs = parse_signature(f"event {match['inputs']}", structs)
    outputs = parse_signature(f"event {inputs.name}{match['outputs']}", structs)
    if any(parameter.indexed for parameter in inputs.parameters + outputs.parameters):
        raise AbiError("a function has no indexed parameters")
    if not outputs.parameters:
        raise AbiError("the function must return at least one value")
    return Function(inputs, outputs)
