"""The commit log entries from which the API processes of a node last described a chain."""

import time
from pathlib import Path

from chainfill.api.shared_memory import map_shared_file
from chainfill.metastore.replica import ChainReplica

SLOT_COUNT = 64
CATCH_UP_TIMEOUT_SECONDS = 1.0


class ReportedSequences:
    """Each process writes the slot of the number that ends its name."""

    def __init__(self, path: Path, process_name: str) -> None:
        self._sequences = map_shared_file(path, 8 * SLOT_COUNT).cast("q")
        self._slot = int(process_name.removeprefix(process_name.rstrip("0123456789")) or 0) % SLOT_COUNT
        self._unreached_sequence = 0

    def record_sequence(self, sequence: int) -> None:
        self._sequences[self._slot] = sequence

    def read_highest_sequence(self) -> int:
        return max(self._sequences)

    async def wait_for_replica(self, replica: ChainReplica) -> int:
        """Wait until `replica` has the watermark and the config of every status that the node has sent.

        Return the sequence number that it needs for that.
        A process that is cut off waits once, and then keeps serving the finalized ranges that it has.
        """
        sequence, deadline = self.read_highest_sequence(), time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
        while replica.state.sequence < sequence != self._unreached_sequence:
            await replica.wait_for_change(deadline - time.monotonic())
            if time.monotonic() >= deadline:
                self._unreached_sequence = sequence
        return sequence
