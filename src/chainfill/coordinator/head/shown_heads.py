"""The heads that an endpoint's responses, or its subscription, have shown. No I/O and no clock."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from chainfill.metastore.manifest import BlockId
from chainfill.rpc.headers import BlockHeader

MAX_HEAD_COUNT = 128
MAX_SAMPLE_COUNT = 32
MAX_POLL_COUNT = 16
LONG_SAMPLE_FACTOR = 4
EVIDENCE_SECONDS = 60.0
"""How long a sign of several backends, or of another chain id, is remembered."""
MIN_LAG_BLOCKS = 32
MIN_CALL_BUDGET = 4
MAX_CALL_BUDGET = 512


class Poll(NamedTuple):
    start_time: float
    after_sequence: int
    """Of the last entry that was committed at `start_time`."""


class Regression(NamedTuple):
    """An endpoint has gone back to a lower or an earlier head."""

    previous: BlockHeader
    header: BlockHeader
    time: float
    is_recurrence: bool
    """It had shown `header` before."""
    is_recession: bool
    """`header` is an ancestor of `previous`."""


@dataclass(eq=False, slots=True)
class ShownHead:
    header: BlockHeader
    source: "HeadSource"
    first_time: float
    last_time: float
    last_poll: Poll | None = None
    is_assumed: bool = False
    """It is the stored tip, which every endpoint is taken to have when a term starts."""
    is_gone: bool = False
    """Enough responses have lacked it, so no backend seems to have it any more."""
    gone_time: float = -math.inf
    is_reported: bool = False
    """Only a worker has seen it, which may reach a backend that polls do not."""
    return_time: float = -math.inf
    """When it was shown although it was gone."""
    finalized_block: int = -1
    """That of `source` when it last showed this head. A later tag may be of a branch that has replaced it."""
    confirmed_base: BlockId | None = None
    """The base of a handover that a read beside this head has confirmed."""

    def record_poll(self, poll: Poll) -> None:
        self.last_poll = max(self.last_poll or poll, poll)


@dataclass(eq=False)
class HeadSource:
    label: str
    endpoint_index: int
    is_subscription: bool = False
    heads: dict[bytes, ShownHead] = field(default_factory=dict)
    """By hash, the most recently shown one last."""
    last_head: ShownHead | None = None
    sample_count: int = MAX_SAMPLE_COUNT
    """So many responses without a head show that it is gone. Fewer under a low rate limit."""
    rate: float = math.inf
    """In calls a second."""
    request_times: deque[float] = field(
        default_factory=lambda: deque(maxlen=LONG_SAMPLE_FACTOR * MAX_SAMPLE_COUNT)
    )
    """The start of each answered request."""
    regressions: deque[Regression] = field(default_factory=lambda: deque(maxlen=2 * MAX_HEAD_COUNT))
    resume_time: float = -math.inf
    """When it has last gone on with a head from which it had receded, as only several backends do."""
    is_awaited: bool = True
    """Its first poll of this term is running. For one that was silent before, only until that is overdue."""
    is_silent: bool = False
    """Its last poll has failed, or hangs. That poll may be of an earlier term."""
    is_overdue: bool = False
    """A poll takes much longer than the last one, so the other endpoints confirm blocks without it."""
    shown_running_time: float = -math.inf
    """Of `last_head`, or of the first poll unless it was silent before. By `get_running_time`."""
    retry_running_time: float = -math.inf
    """When another endpoint has last recovered from an outage that this one has shared."""
    polls: deque[Poll] = field(default_factory=lambda: deque(maxlen=MAX_POLL_COUNT))
    answer_times: dict[float, float] = field(default_factory=dict)
    """By `first_time` of a recent head, when a poll has last returned it, less any pause meanwhile."""
    is_sampling: bool = False
    """After a time without responses, several requests look for the backends behind the URL."""
    ready_time: float = -math.inf
    """When that has last ended."""
    identified_time: float = -math.inf
    """The start of the last check of its chain id that has passed."""
    other_id_time: float = -math.inf
    finalized_block: int = -1
    """Of its last `finalized` tag."""
    has_finalized_fork: bool = False
    """`last_head` leaves the followed branch below the block that this endpoint itself has finalized."""
    has_other_genesis: bool = False
    compared_time: float = -math.inf
    """The start of the last comparison of one of its heads that has no stored hash at its height."""
    link_failure_time: float = math.inf
    log_failure_time: float = math.inf
    """Since when all its reads of ancestors, and of logs, have failed."""

    _ordered_head: ShownHead | None = None
    """Like `last_head`, but without the responses that may have been overtaken."""

    @property
    def call_budget(self) -> int:
        """The calls that a stage may queue, since a poll waits for their permits."""
        return int(min(max(MIN_CALL_BUDGET, self.rate / 2), MAX_CALL_BUDGET))

    def record_head(
        self,
        header: BlockHeader,
        request_time: float,
        now: float,
        is_ancestor: Callable[[BlockHeader, BlockHeader], bool],
    ) -> ShownHead:
        last, known = self._ordered_head, self.heads.get(header.hash)
        is_known = known is not None and known.first_time <= request_time
        if known and known.is_reported and last and last.last_time < known.first_time:
            is_known = False  # A worker has only seen the new head before the next poll.
        head = self.last_head = self._add_head(header, now)
        if head.is_gone:
            # An older request may have reached the node before it left this head.
            head.is_gone, head.return_time = (
                False,
                now if request_time >= head.gone_time else head.return_time,
            )
        if self.regressions and (item := self.regressions[-1]).is_recession and item.time <= request_time:
            is_resumed = item.previous.hash in (header.hash, header.parent_hash) and last is not head
            self.resume_time = now if is_resumed else self.resume_time
        # Requests overlap, so only a head from before `request_time` is known to be the earlier one.
        is_later = last is None or last.first_time <= request_time
        is_higher = last is None or header.number > last.header.number
        if last and last is not head and is_later and (is_known or header.number < last.header.number):
            is_recession = is_ancestor(header, last.header)
            self.regressions.append(Regression(last.header, header, now, is_known, is_recession))
        self._ordered_head = head if is_later or is_higher else last
        head.header, head.is_assumed, head.is_reported = header, False, False
        head.finalized_block = self.finalized_block
        self.request_times.append(request_time)
        return head

    def record_answer(self, head: ShownHead, answer_time: float) -> None:
        times = self.answer_times
        times[head.first_time] = max(times.pop(head.first_time, answer_time), answer_time)
        if len(times) > MAX_POLL_COUNT:
            del times[next(iter(times))]

    def record_reported_head(self, header: BlockHeader, now: float) -> None:
        """Record the response to a worker. It may be old, so it revives no head."""
        if header.hash not in self.heads:
            self._add_head(header, now).is_reported = True

    def _add_head(self, header: BlockHeader, now: float) -> ShownHead:
        head = self.heads.pop(header.hash, None) or ShownHead(header, self, now, now)
        self.heads[header.hash], head.last_time = head, now
        if len(self.heads) > MAX_HEAD_COUNT:
            del self.heads[next(iter(self.heads))]
        return head

    def clear_heads(self) -> None:
        self.heads, self.last_head, self._ordered_head = {}, None, None

    def is_gateway(self, now: float) -> bool:
        return len(self.regressions) > 1 and now - self.regressions[-2].time < EVIDENCE_SECONDS

    def list_regressions(self, now: float) -> list[Regression]:
        return [item for item in self.regressions if now - item.time < EVIDENCE_SECONDS]

    def count_responses(self, since: float) -> int:
        return sum(request_time >= since for request_time in self.request_times)

    def find_lagging_block(self, max_block: int, now: float) -> int:
        """Return the highest recent head through `max_block` of a backend that is far behind, or -1."""
        heads = [head for head in self.heads.values() if now - head.last_time < EVIDENCE_SECONDS]
        for head in sorted(heads, key=lambda head: head.header.number, reverse=True):
            number, last_time = head.header.number, max(head.last_time, self.ready_time)
            earlier = (other.header.number for other in heads if other.first_time <= last_time)
            if number <= max_block and not head.is_assumed and number + MIN_LAG_BLOCKS <= max(earlier):
                return number
        return -1
