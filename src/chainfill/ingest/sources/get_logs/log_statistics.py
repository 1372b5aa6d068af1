"""Measures how a task's logs are spread over blocks, topics and contracts. No I/O and no clock."""

import math
from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec
import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from chainfill.ingest.source_filters import SourceFilter
from chainfill.ingest.sources.get_logs.density_forecast import MIN_DENSITY, ForecastErrors
from chainfill.ingest.sources.get_logs.plans import Group
from chainfill.ingest.sources.get_logs.range_sizer import INITIAL_BLOCK_COUNT
from chainfill.ingest.sources.get_logs.sentinel_events import SentinelEvent
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_filter import LogFilter

MEASUREMENT_LIFETIME = 1_000
"""Ranges after which a plan that was found worse counts as unmeasured, so that it is tried again."""
SAMPLE_ROW_COUNT = 512
SAMPLE_INTERVAL = 4
"""Ranges between samples of the addresses and topics, whose shares change slowly."""
PRIOR_LOG_COUNT = 25
"""A few logs say little, so earlier knowledge counts as this many."""

Key = TypeVar("Key")


class LogStatistics(Struct):
    densities: dict[str, float] = field(default_factory=dict)
    """Matching logs per block, by source filter key."""
    false_positive_ratios: dict[str, float] = field(default_factory=dict)
    """False positives of a source's topics per matching log of all sources, by source filter key."""
    topic_shares: dict[bytes, float] = field(default_factory=dict)
    errors: ForecastErrors = field(default_factory=ForecastErrors)
    range_count: int = 0
    sentinel_events: list[SentinelEvent] = field(default_factory=list)
    busiest_address_share: float = 0.0
    """Of the logs. No division into address lists makes the densest list any smaller."""

    @property
    def total_density(self) -> float:
        return max(sum(self.densities.values()), MIN_DENSITY)

    def estimate_density(self, group: Group) -> float | None:
        """Estimate the logs per block that all filters of `group` return."""
        if not any(source_filter.key in self.densities for source_filter in group.source_filters):
            return None
        density = sum(self.densities.get(source_filter.key, 0.0) for source_filter in group.source_filters)
        if group.is_scan:
            false_positive_ratio = sum(
                self.false_positive_ratios.get(source_filter.key, 0.0)
                for source_filter in group.source_filters
            )
            density += false_positive_ratio * self.total_density
        return density

    def select_source_filters(self, source_filters: Sequence[SourceFilter]) -> "LogStatistics":
        """Return a copy without the measurements of other source filters."""
        keys = {source_filter.key for source_filter in source_filters}
        topics = {topic for source_filter in source_filters for topic in source_filter.topics or ()}
        return LogStatistics(
            {key: density for key, density in self.densities.items() if key in keys},
            {key: ratio for key, ratio in self.false_positive_ratios.items() if key in keys},
            {topic: share for topic, share in self.topic_shares.items() if topic in topics},
            msgspec.structs.replace(self.errors),
            self.range_count,
            list(self.sentinel_events),
            self.busiest_address_share,
        )


class LogMeter:
    """Updates `statistics`, which start as those of another task."""

    def __init__(
        self, source_filters: Sequence[SourceFilter], pending_discovery_mask: int, statistics: LogStatistics
    ) -> None:
        statistics = self.statistics = statistics.select_source_filters(source_filters)
        if statistics.range_count > MEASUREMENT_LIFETIME:
            statistics.false_positive_ratios, statistics.range_count = {}, 0
        self._source_filters = source_filters
        self._ungated_source_filters = [
            source_filter
            for source_filter in source_filters
            if pending_discovery_mask >> source_filter.source_index & 1
        ]
        """Their false positives pass for matches until the frontier arrives."""
        self._topics = {topic for source_filter in source_filters for topic in source_filter.topics or ()}
        self._false_positive_densities: dict[bytes | None, float] = {}
        """By topic. None stands for any topic, which a source filter with an anonymous event scans for."""
        self._scanned_source_filters: set[SourceFilter] = set()
        """Those whose false positives were measured since the last range."""
        self._addresses = np.empty((0, 20), np.uint8)
        """A sample of the last range's logs."""
        self._log_count = 0

    @property
    def lacks_false_positive_ratios(self) -> bool:
        """Whether the densities include an unknown share of false positives."""
        return any(
            source_filter.key not in self.statistics.false_positive_ratios
            for source_filter in self._ungated_source_filters
        )

    def estimate_list_share(self, addresses: NDArray[np.uint8], list_count: int) -> tuple[float, float]:
        """Return the share of the logs that one of `list_count` lists gets, and its relative error."""
        log_count = (
            int(np.isin(_get_address_keys(self._addresses), _get_address_keys(addresses)).sum())
            + PRIOR_LOG_COUNT
        )
        return log_count / (len(self._addresses) + list_count * PRIOR_LOG_COUNT), 1 / math.sqrt(log_count)

    def record_false_positives(
        self, group: Group, log_filter: LogFilter, logs: LogBatch, masks: NDArray[np.uint64], block_count: int
    ) -> None:
        """Measure the complete `logs` of one filter of a scan. `masks` is zero for dropped rows."""
        stride = len(logs) // SAMPLE_ROW_COUNT + 1
        false_positives = logs.take(np.flatnonzero(masks[::stride] == 0) * stride)
        counts = _count_topics(false_positives, log_filter.topics or self._topics)
        weight = (len(logs) + 1) / (len(logs) + PRIOR_LOG_COUNT)
        ungated_keys = {source_filter.key for source_filter in self._ungated_source_filters}
        self._scanned_source_filters.update(
            source_filter for source_filter in group.source_filters if source_filter.key not in ungated_keys
        )
        for topic, count in [*counts.items(), (None, len(false_positives))]:
            _update_average(self._false_positive_densities, topic, count * stride / block_count, weight)

    def record_ungated_false_positives(self, logs: LogBatch, masks: NDArray[np.uint64]) -> None:
        """Measure the `logs` of an earlier range. `masks` has their matches with complete child sets."""
        statistics, old_share = self.statistics, self._estimate_match_share()
        false_positive_masks = logs.source_mask[masks == 0]
        weight = (len(logs) + 1) / (len(logs) + SAMPLE_ROW_COUNT)
        for source_filter in self._ungated_source_filters:
            ratio = _count_rows(false_positive_masks, source_filter) / (
                len(logs) - len(false_positive_masks) + 1
            )
            _update_average(statistics.false_positive_ratios, source_filter.key, ratio, weight)
        factor = self._estimate_match_share() / old_share
        statistics.densities = {key: factor * density for key, density in statistics.densities.items()}

    def record_range(self, logs: LogBatch, block_count: int) -> None:
        """Measure all kept logs of a range."""
        statistics = self.statistics
        statistics.range_count += 1
        if not statistics.densities and len(logs) < SAMPLE_ROW_COUNT:
            # A range ends at its last log, however many empty blocks the response had after it.
            block_count = max(block_count, INITIAL_BLOCK_COUNT)
        stride = len(logs) // SAMPLE_ROW_COUNT + 1
        masks = logs.source_mask[::stride]
        # The range between the responses of two filters may be far shorter than the one before.
        log_count = max(len(logs), statistics.total_density * block_count)
        weight = (log_count + 1) / (log_count + self._log_count + PRIOR_LOG_COUNT)
        self._log_count = len(logs)
        match_share = self._estimate_match_share()
        for source_filter in self._source_filters:
            density = match_share * (_count_rows(masks, source_filter) * stride + 0.01) / block_count
            _update_average(statistics.densities, source_filter.key, density, weight)
        for source_filter in self._scanned_source_filters:
            false_positive_density = sum(
                self._false_positive_densities.get(topic, 0.0) for topic in source_filter.topics or (None,)
            )
            statistics.false_positive_ratios[source_filter.key] = (
                false_positive_density / statistics.total_density
            )
        self._scanned_source_filters.clear()
        if len(self._addresses) >= SAMPLE_ROW_COUNT // 2 and statistics.range_count % SAMPLE_INTERVAL:
            return
        sample = logs.take(np.arange(0, len(logs), stride))
        self._addresses = sample.address.copy()
        if len(masks) >= SAMPLE_ROW_COUNT // 4:
            _, counts = np.unique(_get_address_keys(self._addresses), return_counts=True)
            statistics.busiest_address_share = int(counts.max()) / len(masks)
            for topic, count in _count_topics(sample, self._topics).items():
                _update_average(statistics.topic_shares, topic, count / len(masks), weight / 2)

    def _estimate_match_share(self) -> float:
        """Estimate the share of the kept logs that will still match once the frontier arrives."""
        ratios = self.statistics.false_positive_ratios
        return 1 / (
            1 + sum(ratios.get(source_filter.key, 0.0) for source_filter in self._ungated_source_filters)
        )


def _count_rows(masks: NDArray[np.uint64], source_filter: SourceFilter) -> int:
    return int(np.count_nonzero(masks & np.uint64(1 << source_filter.source_index)))


def _count_topics(logs: LogBatch, topics: Iterable[bytes]) -> dict[bytes, int]:
    """Count the rows by their first topic."""
    prefixes = logs.topics.reshape(-1, 128).view(np.uint64)[:, 0]
    prefixes, topics = np.sort(prefixes), list(topics)
    keys = np.frombuffer(b"".join(topics), np.uint64)[::4]
    counts = prefixes.searchsorted(keys, "right") - prefixes.searchsorted(keys)
    return dict(zip(topics, counts.tolist(), strict=True))


def _get_address_keys(addresses: NDArray[np.uint8]) -> NDArray[np.uint64]:
    """Return the last 8 bytes of each address, since the first ones may have been mined to be zero."""
    return addresses[:, 12:].view(np.uint64).flatten()


def _update_average(averages: dict[Key, float], key: Key, value: float, weight: float) -> None:
    averages[key] = weight * value + (1 - weight) * averages.get(key, value)
