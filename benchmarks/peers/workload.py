"""The simulated chain that every indexer reads, and checksums that compare decoded tables with its truth.

The peers store no hashes or timestamps, so the simulator's digest does not apply to them. A table's
checksum has, for each column, the sum of value * weight. The weight depends on the log's position.
"""

from collections import Counter, defaultdict
from functools import cached_property

import numpy as np

from chainfill.simulator.catalog import EVENTS, Kind
from chainfill.simulator.chain import Chain
from chainfill.simulator.columns import compute_columns
from chainfill.simulator.generator import EVENT
from chainfill.simulator.profiles import resolve_profiles
from chainfill.simulator.timeline import Segment
from chainfill.simulator.truth import Scope, count_by_block

RATE_LIMIT = ["provider.requests_per_second=200", "provider.latency_ms=30"]
CHAINS = {
    "smooth": ("full", 0.0101, []),
    "bursty": ("full,bursty", 0.0045, []),
    "result-cap": (
        "bursty",
        1,
        ["chain.block_count=4000000", "chain.event_count=6500000", "provider.max_results=1000", *RATE_LIMIT],
    ),
    "range-cap": (
        "bursty",
        1,
        [
            "chain.block_count=16000000",
            "chain.event_count=1000000",
            "provider.max_block_range=2000",
            *RATE_LIMIT,
        ],
    ),
}
"""Profiles, scale and settings: about 20 million events on 404,000 blocks, 9 million on 180,000, and two
chains whose floors are about 6,500 and 8,000 calls."""
SETTINGS = [
    'chain.factories=["v2"]',
    "chain.block_time=0",
    "chain.reorg_interval=0",
    "provider.latency_ms=0",
    "provider.tail_share=0",
]
SHAPES = {index: shape for index, shape in enumerate(EVENTS) if shape.kind in (Kind.V2Factory, Kind.V2Pair)}
BLOCK_MULTIPLIER = 1009
WEIGHT_MODULUS = 65521


def sum_weighted_rows(weights, rows):
    """`rows` holds big-endian integers. The sums of their 32-bit limbs fit 64 bits up to 65,536 rows."""
    total = 0
    for start in range(0, len(rows), 1 << 16):
        limbs = np.ascontiguousarray(rows[start : start + (1 << 16)]).view(">u4").astype(np.uint64)
        limb_sums = (weights[start : start + (1 << 16)] @ limbs).tolist()
        total += sum(limb_sum << (32 * index) for index, limb_sum in enumerate(reversed(limb_sums)))
    return total


def compute_checksum(shape, block_numbers, log_indexes, addresses, words):
    """`words` has the shape (logs, parameters, 32), with the indexed parameters first."""
    positions = block_numbers.astype(np.uint64) * BLOCK_MULTIPLIER + log_indexes.astype(np.uint64)
    weights = positions % WEIGHT_MODULUS + 1
    checksum = Counter(
        row_count=len(weights), position=int(positions.sum()), address=sum_weighted_rows(weights, addresses)
    )
    for index, parameter in enumerate(shape.topic_parameters + shape.data_parameters):
        checksum[parameter.name] = sum_weighted_rows(weights, words[:, index])
    return checksum


def build_checksum_query(shape):
    """`compute_checksum` in SQL. PostgreSQL 16 and later cast hexadecimal text to numeric."""
    position = f'("blockNumber"::bigint * {BLOCK_MULTIPLIER} + "logIndex")'
    columns = ["address", *(parameter.name for parameter in shape.parameters)]
    sums = (f"""'{name}', sum("{name}"::numeric * ({position} % {WEIGHT_MODULUS} + 1))""" for name in columns)
    fields = ", ".join([f"'row_count', count(*), 'position', sum{position}", *sums])
    return f'SELECT json_strip_nulls(json_build_object({fields})) FROM "{shape.name}"'


class Workload:
    """`fraction` scales the blocks, events and pairs alike, so the density stays the same."""

    def __init__(self, chain_name, seed, fraction):
        self.seed = seed
        self.profile, scale, own_settings = CHAINS[chain_name]
        self.settings = [*SETTINGS, *own_settings]
        self.scale = scale * fraction
        (settings,) = resolve_profiles(self.profile, self.scale, self.settings)
        self.provider = settings.providers[0]
        self.last_block = settings.chain.block_count
        self._scope = Scope(Chain(seed, settings).get_view((Segment(0, 0),)), 0, self.last_block)

    @cached_property
    def checksums(self):
        """The expected checksum of each table."""
        checksums = defaultdict(Counter)
        for rows in self._scope.iterate_events():
            for event_index, shape in SHAPES.items():
                logs = compute_columns(self._scope.view.chain.seed, rows[rows[:, EVENT] == event_index])
                topics = logs.topics[:, 1 : 1 + len(shape.topic_parameters)]
                data = logs.data[: logs.data_offsets[-1]].reshape(len(topics), len(shape.data_parameters), 32)
                words = np.concatenate([topics, data], axis=1)
                checksums[shape.name].update(
                    compute_checksum(shape, logs.block_number, logs.log_index, logs.address, words)
                )
        return checksums

    @property
    def event_count(self):
        return sum(checksum["row_count"] for checksum in self.checksums.values())

    def compare_checksums(self, checksums):
        """Return "exact", or a description of the differences."""
        differences = []
        for name, expected in self.checksums.items():
            if row_difference := checksums[name]["row_count"] - expected["row_count"]:
                differences.append(f"{name} {row_difference:+} rows")
            elif checksums[name] != expected:
                differences.append(f"{name} has wrong values")
        return ", ".join(differences) or "exact"

    def find_widest_range(self, event_indexes):
        """The most blocks that are within the result cap anywhere, for a topic scan of `event_indexes`."""
        view = self._scope.view
        counts = np.zeros(self.last_block + 1, np.int64)
        for rows in view.iterate_rows(0, self.last_block, view.chain.everything):
            count_by_block(rows[np.isin(rows[:, EVENT], event_indexes)], 0, counts)
        totals = np.concatenate([[0], np.cumsum(counts)])
        stops = np.searchsorted(totals, totals + self.provider.max_results, side="right") - 1
        widths = stops - np.arange(len(totals))
        max_width = self.provider.max_block_range or self.last_block + 1
        return int(widths[stops <= self.last_block].min(initial=max_width))
