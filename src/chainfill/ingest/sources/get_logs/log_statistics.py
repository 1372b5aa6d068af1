"""Measures how a task's logs are spread over blocks, topics and contracts. No I/O and no clock."""

import math
from collections import Counter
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
PRIOR_LOG_COUNT = 25
"""A few logs say little, so earlier knowledge counts as this many."""

Key = TypeVar("Key")


class LogStatistics(Struct):
    densities: dict[str, float] = field(default_factory=dict)
    """Matching logs per block, by demand key."""
    decoy_ratios: dict[str, float] = field(default_factory=dict)
    """Decoys of a source's topics per matching log of all sources, by demand key."""
    topic_shares: dict[bytes, float] = field(default_factory=dict)
    errors: ForecastErrors = field(default_factory=ForecastErrors)
    range_count: int = 0
    sentinel_events: list[SentinelEvent] = field(default_factory=list)

    @property
    def total_density(self) -> float:
        return max(sum(self.densities.values()), MIN_DENSITY)

    def estimate_density(self, group: Group) -> float | None:
        """Estimate the logs per block that all filters of `group` return."""
        if not any(demand.key in self.densities for demand in group.demands):
            return None
        density = sum(self.densities.get(demand.key, 0.0) for demand in group.demands)
        if group.is_scan:
            decoy_ratio = sum(self.decoy_ratios.get(demand.key, 0.0) for demand in group.demands)
            density += decoy_ratio * self.total_density
        return density

    def select_source_filters(self, demands: Sequence[SourceFilter]) -> "LogStatistics":
        """Return a copy without the measurements of other demands."""
        keys = {demand.key for demand in demands}
        topics = {topic for demand in demands for topic in demand.topics or ()}
        return LogStatistics(
            {key: density for key, density in self.densities.items() if key in keys},
            {key: ratio for key, ratio in self.decoy_ratios.items() if key in keys},
            {topic: share for topic, share in self.topic_shares.items() if topic in topics},
            msgspec.structs.replace(self.errors),
            self.range_count,
            list(self.sentinel_events),
        )


class LogMeter:
    """Updates `statistics`, which start as those of another task."""

    def __init__(
        self, demands: Sequence[SourceFilter], pending_discovery_mask: int, statistics: LogStatistics
    ) -> None:
        statistics = self.statistics = statistics.select_source_filters(demands)
        if statistics.range_count > MEASUREMENT_LIFETIME:
            statistics.decoy_ratios, statistics.range_count = {}, 0
        self._demands = demands
        self._ungated_demands = [
            demand for demand in demands if pending_discovery_mask >> demand.source_index & 1
        ]
        """Their decoys pass for matches until the frontier arrives."""
        self._topics = {topic for demand in demands for topic in demand.topics or ()}
        self._decoy_densities: dict[bytes | None, float] = {}
        """By topic. None stands for any topic, which is what a demand with an anonymous event scans for."""
        self._scanned_demands: set[SourceFilter] = set()
        """Those whose decoys were measured since the last range."""
        self._address_keys = np.empty(0, np.uint64)
        """Of the last range's logs."""

    @property
    def lacks_decoy_ratios(self) -> bool:
        """Whether the densities include an unknown share of decoys."""
        return any(demand.key not in self.statistics.decoy_ratios for demand in self._ungated_demands)

    def estimate_list_share(self, addresses: NDArray[np.uint8], list_count: int) -> tuple[float, float]:
        """Return the share of the logs that one of `list_count` lists gets, and its relative error."""
        log_count = int(np.isin(self._address_keys, _get_address_keys(addresses)).sum()) + PRIOR_LOG_COUNT
        return log_count / (len(self._address_keys) + list_count * PRIOR_LOG_COUNT), 1 / math.sqrt(log_count)

    def record_decoys(
        self, group: Group, log_filter: LogFilter, logs: LogBatch, masks: NDArray[np.uint64], block_count: int
    ) -> None:
        """Measure the complete `logs` of one filter of a scan. `masks` is zero for dropped rows."""
        stride = len(logs) // SAMPLE_ROW_COUNT + 1
        decoys = logs.take(np.flatnonzero(masks[::stride] == 0) * stride)
        counts = _count_topics(decoys, log_filter.topics or self._topics)
        weight = (len(logs) + 1) / (len(logs) + PRIOR_LOG_COUNT)
        ungated_keys = {demand.key for demand in self._ungated_demands}
        self._scanned_demands.update(demand for demand in group.demands if demand.key not in ungated_keys)
        for topic, count in [*counts.items(), (None, len(decoys))]:
            _update_average(self._decoy_densities, topic, count * stride / block_count, weight)

    def record_ungated_decoys(self, logs: LogBatch, masks: NDArray[np.uint64]) -> None:
        """Measure the `logs` of an earlier range. `masks` has their matches with complete child sets."""
        statistics, old_share = self.statistics, self._estimate_match_share()
        decoy_masks = logs.source_mask[masks == 0]
        weight = (len(logs) + 1) / (len(logs) + SAMPLE_ROW_COUNT)
        for demand in self._ungated_demands:
            ratio = _count_rows(decoy_masks, demand) / (len(logs) - len(decoy_masks) + 1)
            _update_average(statistics.decoy_ratios, demand.key, ratio, weight)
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
        weight = (log_count + 1) / (log_count + len(self._address_keys) + PRIOR_LOG_COUNT)
        self._address_keys = _get_address_keys(logs.address)
        match_share = self._estimate_match_share()
        for demand in self._demands:
            density = match_share * (_count_rows(masks, demand) * stride + 0.01) / block_count
            _update_average(statistics.densities, demand.key, density, weight)
        for demand in self._scanned_demands:
            decoy_density = sum(self._decoy_densities.get(topic, 0.0) for topic in demand.topics or (None,))
            statistics.decoy_ratios[demand.key] = decoy_density / statistics.total_density
        self._scanned_demands.clear()
        if len(masks) >= SAMPLE_ROW_COUNT // 4:
            for topic, count in _count_topics(logs, self._topics, stride).items():
                _update_average(statistics.topic_shares, topic, count / len(masks), weight / 2)

    def _estimate_match_share(self) -> float:
        """Estimate the share of the kept logs that will still match once the frontier arrives."""
        ratios = self.statistics.decoy_ratios
        return 1 / (1 + sum(ratios.get(demand.key, 0.0) for demand in self._ungated_demands))


def _count_rows(masks: NDArray[np.uint64], demand: SourceFilter) -> int:
    return int(np.count_nonzero(masks & np.uint64(1 << demand.source_index)))


def _count_topics(logs: LogBatch, topics: Iterable[bytes], stride: int = 1) -> dict[bytes, int]:
    """Count every `stride`th row by its first topic."""
    prefixes = logs.topics.reshape(-1, 128).view(np.uint64)[::stride, 0]
    counts = Counter(prefixes.tolist())
    return {topic: counts[int.from_bytes(topic[:8], "little")] for topic in topics}


def _get_address_keys(addresses: NDArray[np.uint8]) -> NDArray[np.uint64]:
    """Return the last 8 bytes of each address, since the first ones may have been mined to be zero."""
    return addresses[:, 12:].view(np.uint64).flatten()


def _update_average(averages: dict[Key, float], key: Key, value: float, weight: float) -> None:
    averages[key] = weight * value + (1 - weight) * averages.get(key, value)
