"""Keeps a delayed deletion from removing a copy that has since become needed. No I/O and no clock.

A leader deletes a surplus copy on the evidence of an inventory. Before the request arrives, a later leader
may have had the node confirm that copy, committed it, and deleted another one instead.
"""

from chainfill.storage.object_store.replicated.messages import InventoryVersion


class DeletionFence:
    def __init__(self, process_id: str) -> None:
        self.version = InventoryVersion(process_id, 0)
        self._confirmation_numbers: dict[str, int] = {}

    def record_confirmation(self, key: str) -> None:
        self.version = InventoryVersion(self.version.process_id, self.version.confirmation_count + 1)
        self._confirmation_numbers[key] = self.version.confirmation_count

    def admit_deletion(self, key: str, version: InventoryVersion | None) -> bool:
        """Return whether the copy may be deleted. `version` is None for garbage, which stays garbage."""
        if version is not None and (
            version.process_id != self.version.process_id
            or version.confirmation_count < self._confirmation_numbers.get(key, 0)
        ):
            return False
        self._confirmation_numbers.pop(key, None)
        return True
