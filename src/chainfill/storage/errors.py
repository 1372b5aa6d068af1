"""Failures of the object store and of the objects in it."""

from chainfill.runtime.errors import ChainfillError


class ObjectStoreError(ChainfillError):
    """An operation on the object `key` failed."""

    def __init__(self, key: str, reason: str) -> None:
        super().__init__(key, reason)
        self.key = key
        self.reason = reason

    def __str__(self) -> str:
        return f"object {self.key}: {self.reason}"


class MissingObjectError(ObjectStoreError):
    """The store answered that the object does not exist."""

    def __init__(self, key: str, reason: str = "not found in the object store") -> None:
        super().__init__(key, reason)


class CorruptObjectError(ObjectStoreError):
    """The stored bytes do not have the checksum that the record gives."""


def is_storage_error(message: str) -> bool:
    """Tell whether `message` is that of an `ObjectStoreError`, as a worker of any release reports it."""
    return message.startswith("object ")
