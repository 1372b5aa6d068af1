"""A *pass* is the comparison of all saved blocks with one endpoint by one method. No I/O and no clock.

The blocks that a pass has compared are in the commit log. What this module keeps is only about its pace.
"""

import math
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from chainfill.metastore.coverage import BlockSet
from chainfill.model.config.model import MAX_BLOCK, Endpoint
from chainfill.protocol import VerificationMethod, VerificationReport
from chainfill.storage.errors import is_storage_error

MIN_RETRY_SECONDS = 1.0
MAX_RETRY_SECONDS = 60.0
MIN_DEFERRAL_SECONDS = 10.0
DEFERRAL_GROWTH = 4
MAX_URGENT_DEFERRAL_SECONDS = 30.0
MAX_UNDECIDED_DELAY_SECONDS = 6 * 3600.0
UNDECIDED_BLOCKS_PER_TASK = 8
SKIP_GROWTH = 16
RETAINED_FAILURES = 1024
SILENCE_SECONDS = 20.0
"""The level waits no longer than this for an endpoint that compares nothing."""
AWAITED_RETRY_SECONDS = 4.0
"""Until then it is tried this often, so that only its own fault can end the wait."""
STUCK_SECONDS = 5.0
UNANSWERED_SECONDS = 10.0
"""The nodes of a stuck pass call all endpoints. If none answers for this long, the fault is the nodes'."""
SLOW_SPEED_SHARE = 1 / 8
SLOW_WAIT_SECONDS = 30.0
"""A warning names an endpoint with less than that share of the fastest one's speed, if it needs this long."""


def get_pass_name(method: VerificationMethod, endpoints: Sequence[Endpoint], index: int) -> str:
    """A new key for the same host continues the pass, unless the host has several endpoints."""
    hosts = [endpoint.label.partition("#")[0] for endpoint in endpoints]
    endpoint = endpoints[index]
    is_shared = Counter(hosts)[hosts[index]] > 1
    return f"{method} {(endpoint.stored_label or endpoint.label) if is_shared else hosts[index]}"


@dataclass(eq=False)
class Pass:
    method: VerificationMethod
    endpoint_index: int
    name: str
    task_count: int = 0
    failed_nodes: set[str] = field(default_factory=set)
    """Its tasks have failed on these since it has last compared blocks."""
    call_weight: float = 0.0
    block_count: int = 0
    busy_seconds: float = 0.0
    silent_seconds: float = 0.0
    """For how long it has had work and has compared none of it, while no fault of the cluster has shown."""
    is_silent: bool = False
    """Whether the level is raised without this pass."""
    outage_age: float = math.inf
    """The seconds since its nodes last reached no endpoint."""
    tail: tuple[int, float] = MAX_BLOCK, -math.inf
    """The highest block that could be verified when the pass last reached it, and that time."""
    history_end: int = MAX_BLOCK
    """The first such block. Later ones are new, and each endpoint reads them within seconds."""
    prefix_time: float = -math.inf
    """When it has last got a short task at the end of the saved prefix, while a fetch extended that."""
    growing_ranges: list[tuple[int, int]] = field(default_factory=list)
    """Saved blocks that are too few for a task, and whose next block is not saved yet."""
    is_unavailable: bool = False
    """It has work, but its endpoint is unhealthy or lacks the blocks."""
    retry_time: float = -math.inf
    excess_rates: dict[str, tuple[float, float, float, bool]] = field(default_factory=dict)
    pruned_blocks: dict[str, list[int]] = field(default_factory=dict)
    task_row_count: int = 0
    """These three only pass from one task to the next."""
    history_start: int = 0
    """The highest result of `VerificationTask.searches_history`."""
    has_searched: bool = False
    """Until then it has one task at a time, since a query across pruned blocks may pass for an omission."""
    undecided: BlockSet = field(default_factory=BlockSet)
    undecided_reason: str = ""
    failures: deque[tuple[range, str]] = field(default_factory=lambda: deque(maxlen=RETAINED_FAILURES))
    """The last blocks that it has deferred, each with the reason."""
    deferred: BlockSet = field(default_factory=BlockSet)
    """It has failed on these blocks, and goes on with others first."""
    _retried: BlockSet = field(default_factory=BlockSet)
    """It has failed on these blocks, and has then compared others."""
    _stuck_seconds: float = 0.0
    _has_endpoint_failed: bool = False
    """During `silent_seconds`. A task that merely hangs may be waiting for the storage nodes."""
    _failed_seconds: float = 0.0
    """Since `_has_endpoint_failed` was set."""
    _awaited_block: tuple[int, float] = -1, -math.inf
    """A block that its endpoint has trailed, and since when."""
    _trailed_blocks: tuple[tuple[int, int], ...] = ()
    _next_undecided_block: int = 0
    _undecided_delay: float = 0.0
    _undecided_time: float = -math.inf
    _failure_count: int = 0
    _deferral_count: int = 0
    _deferral_time: float = 0.0

    @property
    def blocks_per_second(self) -> float:
        return self.block_count / max(self.busy_seconds, 1e-3)

    @property
    def is_failing(self) -> bool:
        return self._failure_count > 0

    @property
    def lacked_blocks(self) -> BlockSet:
        """Those that have failed before and after a success, and those that its endpoint trails for long.

        Other failures may be of one short outage.
        """
        other_blocks = BlockSet(self._retried.list_gaps(0, MAX_BLOCK))
        failed = (gap for blocks in self.deferred for gap in other_blocks.list_gaps(*blocks))
        return BlockSet([*failed, *self._trailed_blocks])

    @property
    def is_stuck(self) -> bool:
        return self._stuck_seconds > STUCK_SECONDS

    @property
    def needs_probe(self) -> bool:
        """Whether its silence depends on the responses that its nodes get from any endpoint."""
        is_calling = bool(self.task_count or self.is_failing) and not self.is_unavailable
        return is_calling and self.is_stuck and not self.is_silent

    def is_slow(self, remaining_block_count: int, highest_speed: float) -> bool:
        return (
            not self.is_silent
            and self.busy_seconds > SILENCE_SECONDS
            and self.blocks_per_second
            < min(SLOW_SPEED_SHARE * highest_speed, remaining_block_count / SLOW_WAIT_SECONDS)
        )

    def record_served_block(self, served_block: int, last_block: int, now: float) -> None:
        """An endpoint that always trails by an hour makes progress too, but must not delay every block."""
        if served_block >= min(self._awaited_block[0], last_block):
            self._awaited_block = last_block if served_block < last_block else -1, now
        is_overdue = now - self._awaited_block[1] > SILENCE_SECONDS
        self._trailed_blocks = ((served_block + 1, MAX_BLOCK),) * is_overdue

    def end_silence(self) -> None:
        """Its endpoint has compared other blocks. That shows nothing about those that it is waiting for."""
        if not (self.task_count or self.is_unavailable or self.is_failing):
            self._stuck_seconds = 0.0
            self._restart_silence()

    def record_no_work(self) -> None:
        """The blocks on which it has failed have got their level without it."""
        if not (self.task_count or self.deferred):
            self._failure_count = 0

    def record_elapsed_time(self, seconds: float, counts_silence: bool, is_healthy: bool) -> None:
        self.busy_seconds += seconds * bool(self.task_count)
        self.outage_age += seconds
        if self.task_count or self.is_unavailable or self.is_failing:
            self._stuck_seconds += seconds
            self.silent_seconds += seconds * counts_silence
            self._has_endpoint_failed |= self.is_unavailable or not is_healthy
            self._failed_seconds += seconds * self._has_endpoint_failed

    def decide_silence(self, response_age: float | None, latency: float) -> None:
        """`response_age` is the seconds since any endpoint has answered its nodes. None if it has no node.

        A failure counts against the endpoint only once a later call of those nodes has got a response.
        Such a call may take `latency` seconds.
        """
        if response_age is not None and min(response_age, self._stuck_seconds) > UNANSWERED_SECONDS + latency:
            self.record_internal_failure(0, MAX_BLOCK)
            # Deferred blocks would get no attempt in the `SILENCE_SECONDS` after the outage.
            self.deferred, self._deferral_count, self.outage_age = BlockSet(), 0, 0.0
        has_evidence = self._failed_seconds > (response_age or 0.0) + MIN_RETRY_SECONDS
        self.is_silent |= has_evidence and self.silent_seconds > SILENCE_SECONDS

    def record_internal_failure(self, first_block: int, last_block: int) -> None:
        """A task has left these blocks because of its worker or the storage. Earlier evidence still holds."""
        self._retried.remove(first_block, last_block)
        if not self.is_silent:
            self._restart_silence()

    def record_report(self, report: VerificationReport, is_proof_required: bool, now: float) -> None:
        self.call_weight += report.call_weight
        self.task_row_count = report.task_row_count or self.task_row_count
        self.history_start = max(self.history_start, report.history_start)
        self.excess_rates |= report.excess_rates
        self.pruned_blocks |= report.pruned_blocks
        for number, self.undecided_reason in sorted(report.undecided_blocks.items(), reverse=True):
            self.undecided.add(number, number)
        if (blocks := report.compared_blocks) is None:
            return
        failed = report.unconfirmed_ranges
        for confirmed in BlockSet(failed).list_gaps(*blocks):
            self.undecided.remove(*confirmed)
            self._retried.remove(*confirmed)
        if is_proof_required:
            failed = BlockSet(report.proven_ranges).list_gaps(*blocks)
        elif self.method is VerificationMethod.BLOCK_CHECK:
            failed = []  # It leaves out the blocks that its endpoint cannot serve.
        reason = report.unproven_reason if is_proof_required else "no read has the stored logs"
        for first_block, last_block in failed:
            self._defer_blocks(first_block, last_block, reason or "it is not proven", now)
        if failed == [blocks]:
            self._has_endpoint_failed = True
            self._back_off(now)
        else:
            self.block_count += blocks[1] - blocks[0] + 1
            self._stuck_seconds, self._failure_count = 0.0, 0
            self._restart_silence()
            self._deferral_count *= bool(self._retried)
            self.failed_nodes.clear()

    def record_failure(self, first_block: int, last_block: int, reason: str, now: float) -> None:
        """A task has left these blocks. Ever more of them are skipped, as a pruned range needs."""
        if is_storage_error(reason):
            self.record_internal_failure(first_block, last_block)
        else:
            self._has_endpoint_failed = True
        if self._failure_count:
            block_count = SKIP_GROWTH ** min(self._failure_count - 1, 8)
            self._defer_blocks(first_block, min(last_block, first_block + block_count - 1), reason, now)
        self._back_off(now)

    def take_undecided_block(self, undecided: BlockSet, now: float) -> int | None:
        """Return the next block to prove again, since its receipts may have been damaged only for a while."""
        if not undecided:
            self._undecided_delay = 0.0
        elif (
            not self._undecided_delay or undecided.find_first_present(self._next_undecided_block) > MAX_BLOCK
        ):
            delay = max(DEFERRAL_GROWTH * self._undecided_delay, MIN_DEFERRAL_SECONDS)
            self._undecided_delay = min(delay, MAX_UNDECIDED_DELAY_SECONDS)
            self._next_undecided_block, self._undecided_time = 0, now + self._undecided_delay
        elif now >= self._undecided_time:
            number = undecided.find_first_present(self._next_undecided_block)
            self._next_undecided_block = number + UNDECIDED_BLOCKS_PER_TASK
            return number
        return None

    def find_failure(self, block_number: int) -> str | None:
        return next((reason for blocks, reason in reversed(self.failures) if block_number in blocks), None)

    def _restart_silence(self) -> None:
        self.silent_seconds = self._failed_seconds = 0.0
        self.is_silent = self._has_endpoint_failed = False

    def _back_off(self, now: float) -> None:
        is_awaited = self.method is VerificationMethod.RECHECK and not self.is_silent
        max_seconds = AWAITED_RETRY_SECONDS if is_awaited else MAX_RETRY_SECONDS
        self.retry_time = now + min(MIN_RETRY_SECONDS * 2 ** min(self._failure_count, 8), max_seconds)
        self._failure_count += 1

    def _defer_blocks(self, first_block: int, last_block: int, reason: str, now: float) -> None:
        if not self.deferred:
            self._deferral_time = now
        self.deferred.add(first_block, last_block)
        # The watermark waits for the lowest failure, so higher ones must not displace it.
        if len(self.failures) < RETAINED_FAILURES or first_block <= self.deferred.find_first_present(0):
            self.failures.append((range(first_block, last_block + 1), reason))

    def resume_deferred_blocks(self, now: float, is_urgent: bool) -> bool:
        """Return whether any are due. Each round waits longer, so hopeless blocks cost few calls."""
        delay = MIN_DEFERRAL_SECONDS * DEFERRAL_GROWTH ** min(self._deferral_count, 16)
        if self.deferred and now - self._deferral_time >= min(
            delay, MAX_URGENT_DEFERRAL_SECONDS if is_urgent else delay
        ):
            for blocks in () if self.is_failing else self.deferred:
                self._retried.add(*blocks)
            self.deferred, self._deferral_count, self._failure_count = BlockSet(), self._deferral_count + 1, 0
            return True
        return False
