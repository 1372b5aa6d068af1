"""Sizes tasks from the call density that earlier ones have measured nearby. No I/O and no clock."""

import math
from bisect import bisect_left, insort
from typing import NamedTuple

from chainfill.model.config.model import ChainDefinition
from chainfill.protocol import Task, TaskStatus

TASK_CALLS = 48
TASK_OVERHEAD_RATIO = 16
"""Calls per filter of a task, since the first and the last response of each filter are partly empty."""
PACED_TASK_SCALE, RATE_LIMITED_TASK_SCALE = 12, 32
"""While calls are paced, and under a known rate limit, they are scarcer than workers, so tasks are longer."""
RATE_LIMIT_MEMORY_SECONDS = 3.0
"""While a rate is being learned, pacing comes and goes. Each pause would cut all work into short tasks."""
MAX_UNGATED_TASK_CALLS = 720
MAX_UNGATED_TASK_BYTES = 1 << 30
"""Without and with a known rate limit, they bound the logs of one task that wait for the frontier."""
MAX_TASK_OVERSIZE = 2.5
SPAN_GROWTH = 16
"""A task spans at most this many times the longest earlier one, since density and caps can surprise."""
MIN_SPLIT_CALLS = 4
LASTING_SPARE_SECONDS = 2.5
"""One slow response leaves part of a known rate unused for less than this."""
SPLIT_CALLS, SPLIT_CALLS_PER_FILTER = 6, 2
"""About what one more task costs. Under a rate limit a task is split once as many calls have gone unused."""
SPLIT_CHECK_CALLS = 16
"""Under a range cap, the gaps at the ends of a task may also need their own checks."""
MIN_SPLIT_GAIN = 4
"""A task with less than this many times those calls left needs more unused ones."""
IDLE_MEMORY_SECONDS = 20.0
DENSITY_MEMORY_CALLS = 500
PRIOR_DENSITY_CALLS = 60
"""In the density of one task, that of all tasks counts as this many calls."""
MIN_BACKLOG_BLOCKS = 10_000
"""This many blocks may need far more calls than their task has estimated so far."""
BACKLOG_SHARE = 0.02
"""Under a rate limit they must also be this share of the chain."""
MIN_BUCKET_BITS = 10
MAX_BUCKET_COUNT = 16_384
"""Each keeps the last status within its blocks. Beyond this many, they are widened."""
MIN_LARGE_BACKFILL_CALLS = 10_000
CALLS_PER_SPECULATIVE_TASK = 200
"""A larger backfill may run one task for this many further calls while its rate limit is unknown.
If a limit then shows, the ends of those short tasks have cost a few percent of all calls."""
SMALL_WORKER_COUNT = 16
MIN_ACCEPTED_CALLS = 100
ACCEPTED_CALLS_PER_TASK = 15
"""A low rate limit shows within `MIN_ACCEPTED_CALLS`. Until one shows, accepted calls earn further tasks."""
MIN_UNLIMITED_CALLS = 1_000
"""After this many calls without a rate limit, the cores count as scarcer than the calls."""
TASKS_PER_ADDITIONAL_WORKER = 2
"""Workers beyond `SMALL_WORKER_COUNT` suggest a provider that can feed them, so they get tasks at once."""
MIN_SPECULATIVE_TASK_BLOCKS = 50_000
"""A short chain cut into hundreds of tasks took up to a tenth more calls once its rate limit showed."""
MAX_DISCOVERY_TASK_COUNT = 16


class BackfillLoad(NamedTuple):
    has_rate_limit: bool
    is_paced: bool
    worker_count: int
    task_count: int
    block_count: int
    """From the watermark to the end of the backfill."""
    call_count: int = 0
    """Made so far."""
    has_spare_rate: bool = True
    idle_rate: float = 0.0
    """The calls per second that go unused while no request waits."""
    range_cap: int | None = None


class MeanDensity:
    """Calls per block over the last few hundred calls. A single burst or empty epoch hardly moves it."""

    def __init__(self) -> None:
        self.call_count = self.block_count = 0.0

    def add(self, call_count: float, block_count: int) -> None:
        decay = math.exp(-call_count / DENSITY_MEMORY_CALLS)
        self.call_count = decay * self.call_count + call_count
        self.block_count = decay * self.block_count + block_count

    def get_value(self, prior: float = 0.0) -> float:
        """Return `prior` if nothing is measured. If positive, it counts as `PRIOR_DENSITY_CALLS`."""
        if not self.block_count:
            return prior
        prior_calls, prior_blocks = (PRIOR_DENSITY_CALLS, PRIOR_DENSITY_CALLS / prior) if prior else (0, 0.0)
        return (self.call_count + prior_calls) / max(1.0, self.block_count + prior_blocks)


class Measurements:
    """What the tasks of one kind have reported."""

    def __init__(self) -> None:
        self.longest_span = 0
        self.finished_count = 0
        self.mean_density = MeanDensity()
        self._density_sum = 0.0
        self._bucket_bits = MIN_BUCKET_BITS
        self._buckets: list[int] = []
        self._statuses: dict[int, TaskStatus] = {}

    def add(self, status: TaskStatus) -> None:
        bucket = status.next_block >> self._bucket_bits
        if bucket in self._statuses:
            self._density_sum -= self._statuses[bucket].calls_per_block
        else:
            insort(self._buckets, bucket)
        self._statuses[bucket] = status
        self._density_sum += status.calls_per_block
        while len(self._buckets) > MAX_BUCKET_COUNT:
            self._bucket_bits += 1
            self._statuses = {key >> 1: item for key, item in self._statuses.items()}
            self._buckets = sorted(self._statuses)
            self._density_sum = sum(item.calls_per_block for item in self._statuses.values())

    def estimate_calls(self, block_count: int) -> float:
        return block_count * self._density_sum / max(1, len(self._statuses))

    def find_nearest(self, block_number: int) -> TaskStatus | None:
        bucket = block_number >> self._bucket_bits
        index = bisect_left(self._buckets, bucket)
        neighbours = self._buckets[max(0, index - 1) : index + 1]
        return self._statuses[min(neighbours, key=lambda entry: abs(entry - bucket))] if neighbours else None


class TaskSizer:
    def __init__(self) -> None:
        self.discovery = Measurements()
        self.data = Measurements()
        self.is_rate_limited = False
        self.has_known_limit = False
        """It stays set while the limiter tests whether the limit has risen."""
        self.idle_calls = 0.0
        """Of a known rate, those that have gone unused since the last split."""
        self.task_scale = 1
        self._busy_time = -math.inf
        """When the rate was last used up, or not known."""
        self.is_spare_rate_transient = False
        self.discovery_task_count, self._data_task_count = 1, 0
        """The whole chain is divided among at least this many tasks of each kind."""
        self.ignores_slow_start = False
        """The rate is growing towards an unknown limit, and further tasks are cheap enough to risk."""
        self.is_limit_new = False
        """The last observation has ended that growth, since it was the first with a limit."""
        self.is_large_backfill = False
        """And it has no rate limit, so an idle worker costs more than the calls of a split."""
        self._limit_time = self._pacing_time = float("-inf")
        self._has_ignored_slow_start = False
        self._observation_time = math.inf
        self._range_cap: int | None = None

    @property
    def expects_high_rate(self) -> bool:
        """Whether a long chain has many workers, and no rate limit has shown."""
        return self._data_task_count > 0

    def observe_load(self, load: BackfillLoad, now: float) -> None:
        self.is_limit_new = load.has_rate_limit and self._has_ignored_slow_start
        self._has_ignored_slow_start &= not load.has_rate_limit
        self._limit_time = now if load.has_rate_limit else self._limit_time
        self._pacing_time = now if load.is_paced else self._pacing_time
        has_limit = now - self._limit_time <= RATE_LIMIT_MEMORY_SECONDS
        additional_count = 0 if has_limit else max(0, load.worker_count - SMALL_WORKER_COUNT)
        self.discovery_task_count = min(MAX_DISCOVERY_TASK_COUNT, 1 + additional_count // 2)
        self._data_task_count = min(
            TASKS_PER_ADDITIONAL_WORKER * additional_count, load.block_count // MIN_SPECULATIVE_TASK_BLOCKS
        )
        excess_calls = load.call_count + self.data.estimate_calls(load.block_count) - MIN_LARGE_BACKFILL_CALLS
        self.is_large_backfill = not has_limit and load.call_count > MIN_LARGE_BACKFILL_CALLS
        max_task_count = max(self._data_task_count, excess_calls / CALLS_PER_SPECULATIVE_TASK)
        if self._limit_time == -math.inf and load.call_count >= MIN_ACCEPTED_CALLS:
            max_task_count = max(max_task_count, load.call_count / ACCEPTED_CALLS_PER_TASK)
            self.is_large_backfill |= load.call_count > MIN_UNLIMITED_CALLS
        self.ignores_slow_start = not has_limit and load.task_count < max_task_count
        self._has_ignored_slow_start |= self.ignores_slow_start and not self.has_known_limit
        # Otherwise pacing counts as a limit, since the first rejected call can take many seconds to come.
        is_paced = now - self._pacing_time <= RATE_LIMIT_MEMORY_SECONDS
        self.is_rate_limited = has_limit or (is_paced and not self.ignores_slow_start)
        self._range_cap = load.range_cap
        self.has_known_limit = has_limit or (self.has_known_limit and is_paced)
        seconds, self._observation_time = max(0.0, now - self._observation_time), now
        idle_calls = self.idle_calls * math.exp(-seconds / IDLE_MEMORY_SECONDS) + seconds * load.idle_rate
        self.idle_calls = idle_calls if self.has_known_limit and load.task_count else 0.0
        self._busy_time = self._busy_time if load.has_rate_limit and load.has_spare_rate else now
        self.is_spare_rate_transient = load.has_rate_limit and now - self._busy_time < LASTING_SPARE_SECONDS

    def get_measurements(self, event_mask: int) -> Measurements:
        return self.data if event_mask else self.discovery

    def choose_end(
        self, measurements: Measurements, definition: ChainDefinition, first_block: int, last_block: int
    ) -> int:
        """Return the end of a task from `first_block`, in a backfill that ends at `last_block`."""
        span = max(definition.chunk_size, SPAN_GROWTH * measurements.longest_span)
        nearest = measurements.find_nearest(first_block)
        density = measurements.mean_density.get_value(1 / (self._range_cap or math.inf))
        if self.has_known_limit and density:
            span = min(span, max(1, int(self._get_task_calls(nearest or TaskStatus("", 0, 0)) / density)))
        elif nearest is not None and nearest.calls_per_block > 0:
            span = min(span, max(1, int(self._get_task_calls(nearest) / nearest.calls_per_block)))
        task_count = self.discovery_task_count if measurements is self.discovery else self._data_task_count
        if task_count > 1:
            block_count = last_block - min(source.start_block for source in definition.sources)
            span = min(span, max(definition.chunk_size, block_count // task_count))
        # A short remainder would cost a task of its own.
        return last_block if last_block - first_block < span * 1.25 else first_block + span - 1

    def is_worth_splitting(self, status: TaskStatus, is_forced: bool) -> bool:
        """Each filter starts anew after a split, and a task with more filters makes more calls at once."""
        if is_forced:
            # The lower half must cover the response that each filter has read ahead.
            return status.remaining_calls >= 2 * (status.calls_per_task + MIN_SPLIT_CALLS)
        min_calls = max(MIN_SPLIT_CALLS, status.calls_per_task**2 / 3 if self.is_rate_limited else 0)
        return status.remaining_calls >= min_calls

    def record_end(self, status: TaskStatus) -> None:
        """Under a range cap a task is one stream, whose share of the rate stays unused until a split."""
        if self.has_known_limit and self._range_cap is not None:
            self.idle_calls = max(self.idle_calls, self._estimate_split_calls(status))

    def take_idle_calls(self, status: TaskStatus, remaining_calls: float) -> bool:
        """Return whether the unused calls pay for a split of the task, and if so charge it to them."""
        split_calls = self._estimate_split_calls(status)
        if remaining_calls < split_calls * (1 if self._range_cap is None else 2):
            return False
        # The halves of a short task use little of the rate, so only a rate that stays idle justifies them.
        required_calls = split_calls * max(1, MIN_SPLIT_GAIN * split_calls / remaining_calls)
        if is_paid := self.idle_calls >= required_calls:
            self.idle_calls -= split_calls
        return is_paid

    def is_far_from_end(self, task: Task, status: TaskStatus) -> bool:
        has_many_blocks = status.last_block - status.next_block >= MIN_BACKLOG_BLOCKS
        if self.has_known_limit:
            # The last tasks leave much of the rate unused, and the head's calls are due anyway.
            has_many_blocks &= status.last_block - status.scanned_block > BACKLOG_SHARE * status.last_block
            return has_many_blocks or status.remaining_calls > 2 * (TASK_CALLS + status.calls_per_task)
        if self.is_rate_limited:
            return has_many_blocks or status.remaining_calls > TASK_CALLS
        is_unmeasured = status.next_block == task.first_block
        return has_many_blocks if is_unmeasured else status.remaining_calls > self._get_task_calls(status)

    def is_oversized(self, task: Task, status: TaskStatus, remaining_calls: float) -> bool:
        task_calls = self._get_task_calls(status)
        max_calls = MAX_TASK_OVERSIZE * task_calls
        fetched_share = (status.next_block - task.first_block) / (task.last_block + 1 - task.first_block)
        if task.pending_discovery_mask and not self.has_known_limit:
            max_calls = min(max_calls, self.task_scale * MAX_UNGATED_TASK_CALLS)
        elif status.waiting_bytes > max(0.25, fetched_share) * MAX_UNGATED_TASK_BYTES:
            return remaining_calls > TASK_CALLS and not task.replaces
        # Where calls are scarce, a task that starts in a burst must not be halved again and again.
        is_premature = self.has_known_limit and status.call_count < task_calls
        return remaining_calls > max_calls and not (task.replaces or is_premature)

    def _estimate_split_calls(self, status: TaskStatus) -> float:
        check_calls = SPLIT_CHECK_CALLS * (self._range_cap is not None)
        return SPLIT_CALLS + SPLIT_CALLS_PER_FILTER * status.calls_per_task + check_calls

    def _get_task_calls(self, nearest: TaskStatus) -> float:
        call_count = self.task_scale * max(TASK_CALLS, TASK_OVERHEAD_RATIO * nearest.calls_per_task)
        if self.has_known_limit:
            return call_count * RATE_LIMITED_TASK_SCALE
        return call_count * (PACED_TASK_SCALE if self.is_rate_limited else 1)
