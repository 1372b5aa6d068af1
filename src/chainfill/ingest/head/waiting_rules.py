"""How long a new block waits if no root proves it. No I/O and no clock.

A node may serve a header before the block's logs, and its answers then look like those of an honest node for
another block. Only time tells them apart. Rules:

- A block for whose lack of logs nothing vouches is served from a read that starts `SECOND_READ_SECONDS` after
  the endpoint has shown it.
- Without receipts, a block waits for a log of its last transaction or of a later block. Once such waits have
  added no log, and none ever has, the second read replaces them.
- A block with a `Defect` waits until a later block is indexed, and for `DEFECT_SECONDS` unless an earlier
  block has kept the defect. If settled blocks have it, the chain does, and a second read suffices.
"""

from collections import deque
from enum import Enum

from chainfill.rpc.headers import BlockHeader

SECOND_READ_SECONDS = 2.5
"""Short enough for the poll of such a block to be fresh when it is committed."""
DEFECT_SECONDS = 60.0
FINALIZED_DEFECT_SECONDS = 30.0
MIN_IDLE_WAITS = 3
MAX_TRACKED_BLOCKS = 10_000


class Defect(Enum):
    """Why a block may lack logs. Honest nodes of some chains show each of them for ever."""

    NO_RECEIPTS = "its receipts are not available"
    PARTIAL = "its header shows transactions or logs that are not served"
    NO_CONTENT = "it has transactions, but neither logs nor receipts"


class WaitingRules:
    """Of one endpoint."""

    def __init__(self) -> None:
        self._heads: deque[tuple[int, float]] = deque()
        """Rising block numbers, and when each was first shown. Only the first may be long ago."""
        self._waits: dict[bytes, tuple[float, int]] = {}
        """By block hash, when the block was first refused and how many logs it then had."""
        self._idle_wait_count = 0
        self._has_gained_logs = False

    def record_head(self, number: int, now: float) -> None:
        if not self._heads or number > self._heads[-1][0]:
            self._heads.append((number, now))
        while len(self._heads) > 1 and self._heads[1][1] < now - SECOND_READ_SECONDS:
            self._heads.popleft()

    def forget_heads(self) -> None:
        """After a reorg, a block that is not above an earlier head may still be new."""
        self._heads.clear()

    def get_second_read_time(self, number: int, now: float) -> float:
        shown_time = next((time for head_block, time in self._heads if head_block >= number), now)
        return shown_time + SECOND_READ_SECONDS

    def record_wait(self, header: BlockHeader, log_count: int, now: float) -> float:
        """Return for how many seconds the block has waited."""
        if len(self._waits) > MAX_TRACKED_BLOCKS:
            del self._waits[next(iter(self._waits))]
        return now - self._waits.setdefault(header.hash, (now, log_count))[0]

    def record_indexed_block(self, header: BlockHeader, log_count: int) -> None:
        """A later log, or one of its last transaction, shows that the block has `log_count` logs."""
        if (wait := self._waits.pop(header.hash, None)) is not None:
            self._idle_wait_count += 1
            self._has_gained_logs |= log_count > wait[1]

    def needs_later_log(self, waited_seconds: float) -> bool:
        is_indexed_at_once = self._idle_wait_count >= MIN_IDLE_WAITS and not self._has_gained_logs
        return waited_seconds < DEFECT_SECONDS and not is_indexed_at_once


def has_defect_expired(defect: Defect, waited_seconds: float, is_finalized: bool) -> bool:
    if defect is Defect.NO_CONTENT:  # A backend on an abandoned branch answers like that too.
        return is_finalized and waited_seconds >= FINALIZED_DEFECT_SECONDS
    return waited_seconds >= DEFECT_SECONDS
