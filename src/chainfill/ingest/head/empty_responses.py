"""When an `eth_getLogs` response beside complete receipts is repeated. No I/O and no clock.

Only that response shows the logs outside the receipts, and a backend may answer `[]` or end early. The
matching logs of the receipts are its witnesses. See journal/proving-new-blocks.md.
"""

MAX_REPEAT_COUNT = 8
EMPTY_REPEAT_COUNT = 5
"""For an empty response without a witness, from an endpoint that is in doubt."""
DOUBT_READ_COUNT = 256
"""An endpoint is in doubt for this many reads after a response has ended before a witness."""


class EmptyResponses:
    """Of one endpoint."""

    def __init__(self) -> None:
        self._doubt_read_count = 0
        self._max_repeat_count = MAX_REPEAT_COUNT

    @property
    def is_in_doubt(self) -> bool:
        return self._doubt_read_count > 0

    def needs_repeat(
        self, last_log_block: int, last_witness_block: int, repeat_count: int, has_omitted_logs: bool
    ) -> bool:
        """Record a response. Either block number is -1 if there is no such log."""
        if last_log_block < last_witness_block:
            self._doubt_read_count = DOUBT_READ_COUNT
            if repeat_count < self._max_repeat_count:
                return True
            self._max_repeat_count //= 2  # The fault may be permanent.
            return False
        self._doubt_read_count = max(0, self._doubt_read_count - (repeat_count == 0))
        if last_log_block >= 0:
            self._max_repeat_count = MAX_REPEAT_COUNT
            return False
        is_doubtful = self.is_in_doubt or has_omitted_logs
        return is_doubtful and repeat_count < min(EMPTY_REPEAT_COUNT, self._max_repeat_count)
