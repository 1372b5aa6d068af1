"""Failures in event declarations, logs and filter values."""

from chainfill.runtime.errors import ChainfillError


class AbiError(ChainfillError):
    """An ABI file, event signature or type is invalid."""


class ArgumentError(ChainfillError):
    """A filter value or operator does not apply to the type of the argument."""
