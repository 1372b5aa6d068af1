"""The evidence that a block range is complete."""

from enum import IntEnum
from typing import Literal

AssuranceName = Literal["fetched", "rechecked", "proven"]
DEFAULT_ASSURANCE: AssuranceName = "rechecked"
"""Of a chain without `required_assurance`, unless it has `recheck = false`."""


class AssuranceLevel(IntEnum):
    """Each level includes the lower ones. The values are stored."""

    FETCHED = 0
    """The range proof, on an admitted endpoint."""
    RECHECKED = 1
    """A later, independent read agrees."""
    PROVEN = 2
    """Each block's receipts reproduce its `receiptsRoot`, or its bloom excludes the sources."""

    @classmethod
    def from_name(cls, name: AssuranceName) -> "AssuranceLevel":
        return cls[name.upper()]
