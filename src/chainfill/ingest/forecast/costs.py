"""Turns a survey into the expected calls, time and disk. No I/O and no clock.

The factors are ratios that backfills of simulated chains have shown. See journal/plan-command.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec import UNSET, Struct
from numpy.typing import NDArray

from chainfill.ingest.forecast.contract_calls import estimate_key_count
from chainfill.ingest.forecast.survey import Survey
from chainfill.ingest.sources.portal.admission import explain_unused_portal
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import ChainConfig, ChainDefinition
from chainfill.rpc.endpoints.limits import MAX_RESULTS
from chainfill.verification.profiles import get_known_profile, is_known_chain

LOGS, HEADERS, CHAIN_ID = "eth_getLogs", "eth_getBlockByNumber", "eth_chainId"
BLOCK_RECEIPTS, SINGLE_RECEIPTS = "eth_getBlockReceipts", "eth_getTransactionReceipt"
SECONDS_PER_DAY = 86_400
UNLIKELY_SHARE = 0.15
SPARSE_LOG_COUNT = 3
"""A response with fewer logs proves little, and needs further calls."""


class Estimate(Struct, frozen=True):
    low: float
    expected: float
    high: float

    def __add__(self, other: "Estimate") -> "Estimate":
        return Estimate(self.low + other.low, self.expected + other.expected, self.high + other.high)

    def __mul__(self, other: "Estimate | float") -> "Estimate":
        other = other if isinstance(other, Estimate) else Estimate(other, other, other)
        return Estimate(self.low * other.low, self.expected * other.expected, self.high * other.high)


ZERO, ONE = Estimate(0, 0, 0), Estimate(1, 1, 1)
RESULT_CAP_OVERHEAD = Estimate(1.05, 1.45, 2.3)
RANGE_CAP_OVERHEAD = Estimate(1.0, 1.35, 2.2)
SPARSE_RANGE_OVERHEAD = Estimate(1.05, 1.7, 3.0)
RECHECK_OVERHEAD = Estimate(1.0, 1.1, 1.5)
HEADERS_PER_QUERY = Estimate(0.01, 0.05, 0.25)
QUERIES_PER_PROVEN_BLOCK = Estimate(1, 1, 1.24)
"""By hash. The margin is measured, see journal/bug-plan-omits-queries-by-hash.md."""
WINDOWS_PER_BLOCK = Estimate(1 / 100, 1 / 25, 1 / 4)
"""A backfill from receipts reads 4 to 100 blocks at a time."""
FIXED_CALLS = {LOGS: Estimate(15, 120, 500), HEADERS: Estimate(15, 70, 500), CHAIN_ID: Estimate(2, 9, 30)}
FIXED_RECEIPTS = Estimate(0, 8, 30)
HEAD_VARIATION = Estimate(0.7, 1, 1.4)
DISK_VARIATION = Estimate(0.75, 1, 1.3)
START_SECONDS = Estimate(1, 4, 10)
CPU_SECONDS_PER_EVENT = Estimate(1 / 700_000, 1 / 300_000, 1 / 100_000)
PORTAL_STREAM_COUNT = Estimate(30, 7, 2)
"""What each bound of the time is divided by. It also covers the error of the one sampled stream."""
PORTAL_START_SECONDS = Estimate(3, 12, 30)
PORTAL_CALLS, PORTAL_CALLS_PER_SECOND = Estimate(40, 200, 500), Estimate(2, 6, 12)
LIVE_POLLS_PER_SECOND = 1 / 0.6
FINALITY_POLLS_PER_SECOND = 1 / 3
IDLE_POLL_SECONDS = 2.9
FAST_BLOCK_SECONDS, BLOCKS_PER_FAST_POLL, MIN_POLL_SECONDS = 0.22, 3.75, 0.3
FAST_FINALITY_POLLS_PER_SECOND = 1 / 8
SUBSCRIPTION_POLLS_PER_SECOND = 1 / 2

Calls = dict[str, Estimate]
"""By method."""


class PortalForecast(Struct):
    """The backfill with the portal. The other figures of a `Forecast` are those without it."""

    label: str
    first_block: int
    last_block: int
    download_bytes: Estimate
    calls: Estimate
    """To the endpoints."""
    seconds: Estimate


class Forecast(Struct):
    chain: str
    endpoint: str
    sample_call_count: int
    first_block: int
    last_block: int
    """Of the finalized blocks."""
    head_block: int
    max_block_range: int | None
    max_results: int | None
    child_count: int
    event_count: Estimate
    disk_bytes: Estimate
    """Of one copy."""
    backfill_calls: Calls
    backfill_weight: Estimate
    calls_per_second: float | None
    """The rate behind `backfill_seconds`. None if no limit is known."""
    rate_origin: str | None
    backfill_seconds: Estimate
    recheck_calls: Calls
    transaction_calls: Calls
    """For the transaction fields of the finalized blocks, without the portal."""
    contract_calls: Calls
    """Of `eth_call` for the finalized blocks, by the name of their table."""
    head_calls_per_day: Calls
    portal: PortalForecast | None
    notes: list[str]


def sum_estimates(estimates: Iterable[Estimate]) -> Estimate:
    return sum(estimates, ZERO)


def select_maximum(first: Estimate, second: Estimate) -> Estimate:
    return Estimate(
        max(first.low, second.low), max(first.expected, second.expected), max(first.high, second.high)
    )


def estimate_total(values: NDArray[np.float64], scales: NDArray[np.float64]) -> Estimate:
    """Sum `values`, each of which was extrapolated by its scale from one window.

    Neighbours differ by at least the sampling error. A missed burst makes the sum too low and that error
    look small, so the upper bound is further away.
    """
    total, unread_shares = float(values.sum()), 1 - 1 / scales
    if not unread_shares.any():
        return ONE * total
    variance = float((np.diff(values) ** 2 * unread_shares[1:]).sum() / 2) if len(values) > 2 else total**2
    error = math.sqrt(variance + float((values * (scales - 1)).sum())) / max(total, 1e-9)
    high = total * (1 + 3 * error + 0.3 * float(unread_shares.mean()))
    return Estimate(total * math.exp(-2.2 * error), total, high)


class _History:
    """The backfill's blocks, by stratum."""

    def __init__(self, survey: Survey, definition: ChainDefinition) -> None:
        self._survey = survey
        windows = survey.windows
        self.scales = np.array([window.scale for window, _ in windows], float)
        self.widths = np.array([len(window.stratum) for window, _ in windows], float)
        counts = np.array([item[:4] for _, item in windows], float).reshape(-1, 4).T * self.scales
        self.logs, known, candidates = counts[:3] / survey.listed_share
        self.event_blocks = counts[3]
        share = survey.known_child_share
        # A few children have most logs, so the fewer are known, the less their events say about the others'.
        match_share = (
            min(1, known.sum() / max(share * candidates.sum(), 1e-9)) ** share if survey.is_scan else 1
        )
        self.events = known if share == 1 else candidates * match_share
        # An unbiased estimate exceeds its mean n-fold with a probability of at most 1/n.
        lowest = known * max(1, UNLIKELY_SHARE / max(share, 1e-9)) * survey.listed_share
        lowest *= min(1, self.events.sum() / max(lowest.sum(), 1))
        self.event_bounds = (lowest, candidates / math.sqrt(survey.listed_share))
        self.has_wildcard = any(source.matches_any_address for source in definition.sources)
        blocks, added = np.array(sorted(survey.children), float).reshape(-1, 2).T
        ends = blocks.searchsorted([window.stratum.stop for window, _ in windows])
        declared_count = len({address for source in definition.sources for address in source.addresses})
        self.address_counts = declared_count + np.concatenate([[0], added.cumsum()])[ends]

    def estimate_events(self) -> Estimate:
        return self._estimate_by_events(self.event_bounds[0], self.events, self.event_bounds[1])

    def count_address_lists(self) -> float:
        """Return the mean number of queries for one block, which is 1 if a query needs no addresses."""
        if not (self._survey.caps.requires_address and len(self.widths)):
            return 1
        counts = np.maximum(1, np.ceil(self.address_counts / self._survey.caps.max_addresses))
        return float(np.average(counts, weights=self.widths))

    def estimate_queries(self, has_overhead: bool) -> Estimate:
        """Without `has_overhead`, the fewest calls that the caps allow."""
        variants = [
            self._count_queries(events)
            for events in (self.event_bounds[0], self.events, self.event_bounds[1])
        ]
        if not has_overhead:
            return self._estimate_by_events(*variants)
        caps, queries = self._survey.caps, variants[1]
        is_range_capped = self.events < queries * (caps.max_results or MAX_RESULTS) / 2
        is_range_capped &= caps.max_range is not None
        is_sparse = is_range_capped & (self.logs < SPARSE_LOG_COUNT * queries)
        shares = queries / max(float(queries.sum()), 1e-9)
        overhead = (
            RESULT_CAP_OVERHEAD * float(shares[~is_range_capped].sum())
            + RANGE_CAP_OVERHEAD * float(shares[is_range_capped & ~is_sparse].sum())
            + SPARSE_RANGE_OVERHEAD * float(shares[is_sparse].sum())
        )
        return self._estimate_by_events(*variants) * overhead

    def _estimate_by_events(self, *variants: NDArray[np.float64]) -> Estimate:
        low, expected, high = (estimate_total(values, self.scales) for values in variants)
        return Estimate(min(low.low, expected.low), expected.expected, max(high.high, expected.high))

    def _count_queries(self, events: NDArray[np.float64]) -> NDArray[np.float64]:
        """Take the cheaper plan in each stratum: address lists, or a scan by topics."""
        survey, caps = self._survey, self._survey.caps
        max_results = min(caps.max_results or MAX_RESULTS, MAX_RESULTS)
        min_counts = self.widths / (caps.max_range or math.inf)

        def count_responses(
            log_counts: NDArray[np.float64], list_counts: NDArray[np.float64]
        ) -> NDArray[np.float64]:
            counts: NDArray[np.float64] = np.maximum(log_counts / max_results, list_counts * min_counts)
            if caps.uncapped_range:
                uncapped = np.maximum(
                    list_counts * self.widths / caps.uncapped_range, log_counts / MAX_RESULTS
                )
                counts = np.minimum(counts, uncapped)
            return counts

        listed = count_responses(events, np.maximum(1, np.ceil(self.address_counts / caps.max_addresses)))
        scanned = count_responses(self.logs, np.ones(len(events)))
        if self.has_wildcard:
            return scanned
        if survey.children:
            discovery = survey.creation_count / max_results * self.widths / self.widths.sum()
            listed += np.maximum(discovery, min_counts)
        if caps.requires_address:
            return listed
        # Without a scan among the samples, one is taken to return no logs of other contracts.
        return np.minimum(listed, scanned) if survey.is_scan or survey.children else listed


def _add_calls(*parts: Calls) -> Calls:
    calls: Calls = defaultdict(lambda: ZERO)
    for part in parts:
        for method, estimate in part.items():
            calls[method] += estimate
    return {method: estimate for method, estimate in calls.items() if estimate.high}


def _estimate_receipts(survey: Survey, block_count: Estimate) -> Calls:
    method = BLOCK_RECEIPTS if survey.receipt_call_count == 1 else SINGLE_RECEIPTS
    return {method: block_count * survey.receipt_call_count}


def _estimate_block_reads(survey: Survey, block_count: float) -> Calls:
    """Few blooms were sampled."""
    share = survey.bloom_match_share
    matching = Estimate(share / 2, share, min(1, share + 0.4)) * block_count
    return _add_calls({HEADERS: ONE * block_count}, _estimate_receipts(survey, matching))


def _estimate_system_log_queries(definition: ChainDefinition, survey: Survey, history: _History) -> Estimate:
    """No root covers them. Each window gets a range query, and on most chains each block one by hash."""
    block_count, chain_id = len(survey.blocks), definition.chain_id
    queries = select_maximum(WINDOWS_PER_BLOCK * block_count, history.estimate_queries(has_overhead=True))
    if is_known_chain(chain_id) and not get_known_profile(chain_id).has_logs_outside_root:
        return queries
    return queries + QUERIES_PER_PROVEN_BLOCK * (block_count * history.count_address_lists())


def _estimate_head_calls(chain: ChainConfig, survey: Survey) -> Calls:
    if (seconds := survey.block_seconds) is None:
        return {}
    blocks = 1 / seconds
    polls = min(LIVE_POLLS_PER_SECOND, 1 / IDLE_POLL_SECONDS + 2 * blocks)
    finality_polls = min(FINALITY_POLLS_PER_SECOND, blocks / 2)
    if seconds < FAST_BLOCK_SECONDS:
        polls = 1 / max(BLOCKS_PER_FAST_POLL * seconds, MIN_POLL_SECONDS)
        finality_polls = FAST_FINALITY_POLLS_PER_SECOND
    calls, steps = _estimate_block_reads(survey, blocks), min(blocks, polls)
    if any(endpoint.websocket_url is not UNSET for endpoint in chain.endpoints):
        polls, steps = SUBSCRIPTION_POLLS_PER_SECOND + FINALITY_POLLS_PER_SECOND, blocks
        calls = _add_calls(calls, {HEADERS: ONE * polls})
    else:
        # A poll is the header of its newest block.
        calls = _add_calls(calls, {HEADERS: ONE * (polls - steps + finality_polls), CHAIN_ID: ONE * steps})
    calls = _add_calls(calls, {LOGS: ONE * steps})
    return {method: estimate * HEAD_VARIATION * SECONDS_PER_DAY for method, estimate in calls.items()}


def _estimate_transaction_calls(survey: Survey, history: _History) -> Calls:
    samples = [counts.transaction_calls for _, counts in survey.windows]
    return {
        method: estimate_total(history.scales * [item.get(method, 0) for item in samples], history.scales)
        * Estimate(1, 1, 1 / survey.listed_share)
        for method in sorted({method for item in samples for method in item})
    }


def _estimate_contract_calls(definition: ChainDefinition, survey: Survey, history: _History) -> Calls:
    calls = {}
    for index, call in enumerate(definition.calls or () if survey.windows else ()):
        samples = [counts.call_keys[index] for _, counts in survey.windows]
        if call.timing == "every_event":
            counts = np.array(list(map(len, samples))) * history.scales / survey.listed_share
            calls[call.name] = estimate_total(counts, history.scales)
        else:
            calls[call.name] = Estimate(*estimate_key_count(samples, history.scales.tolist()))
    return calls


def _choose_rate(
    chain: ChainConfig, survey: Survey, given_rate: float | None
) -> tuple[float | None, str | None]:
    if given_rate is not None:
        return given_rate, "--rate"
    rates = {item.account or item.label: item.max_requests_per_second for item in chain.endpoints}
    configured_rate = sum(rate or math.inf for rate in rates.values())
    if survey.refused_rate is not None and survey.refused_rate * len(rates) < 0.8 * configured_rate:
        return survey.refused_rate * len(rates), "refusals"
    return (configured_rate, "max_requests_per_second") if configured_rate < math.inf else (None, None)


def _list_notes(
    chain: ChainConfig, survey: Survey, lacks_timestamps: bool, unused_reason: str | None
) -> list[str]:
    portal_problem = unused_reason or (survey.portal and survey.portal.error)
    is_sampled = any(window.scale > 1 for window, _ in survey.windows)
    notes = {
        "The calls and the time include the recheck, which required_assurance demands.": (
            chain.definition.required_level is AssuranceLevel.RECHECKED
        ),
        "Only some creation events were sampled, so logs of other contracts may be counted as events.": (
            survey.known_child_share < 1
        ),
        "No sample had an event, so rare ones may be missed.": is_sampled
        and not any(counts.candidate_count for _, counts in survey.windows),
        "The logs lack timestamps. Their headers are fetched after the events, and are included above.": (
            lacks_timestamps
        ),
        f"The portal would not be used: {portal_problem}.": portal_problem,
        "The other endpoints are assumed to have the same caps.": len(chain.endpoints) > 1,
        "The block time is unknown, so the calls at the head are too.": survey.block_seconds is None,
    }
    return [note for note, is_due in notes.items() if is_due]


def _sum_weights(survey: Survey, calls: Calls) -> Estimate:
    return sum_estimates(item * survey.endpoint.get_weight(method) for method, item in calls.items())


def _forecast_portal(
    survey: Survey, history: _History, other_calls: Estimate, rate: float | None, cpu_seconds: Estimate
) -> PortalForecast | None:
    """`other_calls` are those that a portal does not save."""
    if (portal := survey.portal) is None or portal.error is not None:
        return None
    share, streams = len(portal.blocks) / len(survey.blocks), PORTAL_STREAM_COUNT
    stream_seconds = portal.seconds_per_block * len(portal.blocks)
    seconds = Estimate(1 / streams.low, 1 / streams.expected, 1 / streams.high) * stream_seconds
    seconds = select_maximum(seconds, cpu_seconds)
    calls = other_calls + PORTAL_CALLS + history.estimate_queries(has_overhead=True) * (1 - share)
    return PortalForecast(
        portal.label,
        portal.blocks[0],
        portal.blocks[-1],
        estimate_total(history.logs, history.scales) * DISK_VARIATION * (share * portal.bytes_per_log),
        calls + seconds * PORTAL_CALLS_PER_SECOND,
        select_maximum(seconds + PORTAL_START_SECONDS, calls * (1 / (rate or math.inf))),
    )


def build_forecast(chain: ChainConfig, survey: Survey, given_rate: float | None, core_count: int) -> Forecast:
    definition, history = chain.definition, _History(survey, chain.definition)
    events, level = history.estimate_events(), definition.required_level
    recheck: Calls = {}
    parts = [
        FIXED_CALLS,
        _estimate_receipts(survey, FIXED_RECEIPTS),
        _estimate_block_reads(survey, survey.unfinalized_count),
    ]
    fixed_calls = sum_estimates(_add_calls(*parts).values())
    lacks_timestamps = definition.block_timestamps and not all(
        item.has_timestamps for _, item in survey.windows
    )
    if level is AssuranceLevel.PROVEN:
        parts.append(_estimate_block_reads(survey, len(survey.blocks)))
        parts.append({LOGS: _estimate_system_log_queries(definition, survey, history)})
        lacks_timestamps = False
    else:
        queries = history.estimate_queries(has_overhead=True)
        parts.append({LOGS: queries, HEADERS: queries * HEADERS_PER_QUERY})
        if definition.recheck is not False or level is AssuranceLevel.RECHECKED:
            recheck = {
                LOGS: history.estimate_queries(has_overhead=False) * RECHECK_OVERHEAD * len(chain.endpoints)
            }
    if level is AssuranceLevel.RECHECKED:
        fixed_calls += recheck[LOGS]
        parts, recheck = [*parts, recheck], {}
    if lacks_timestamps:
        headers = estimate_total(history.event_blocks, history.scales)
        parts.append({HEADERS: headers * Estimate(not definition.timestamp_rules, 1, 1)})
        if level is AssuranceLevel.RECHECKED:  # The endpoints cannot confirm a portal's timestamps.
            fixed_calls += parts[-1][HEADERS]
    calls = _add_calls(*parts)
    weight = _sum_weights(survey, calls)
    rate, rate_origin = _choose_rate(chain, survey, given_rate)
    seconds = cpu_seconds = events * CPU_SECONDS_PER_EVENT * (1 / core_count)
    if rate is not None:
        paced = sum_estimates(calls.values()) if rate_origin == "max_requests_per_second" else weight
        paced *= (
            Estimate(0.6, 1, 1.7) * (1 / rate)
            if rate_origin == "refusals"
            else Estimate(1, 1.03, 1.2) * (1 / rate)
        )
        seconds = select_maximum(seconds, paced)
    unused_reason = explain_unused_portal(definition, None) if chain.portal else None
    return Forecast(
        chain=definition.name,
        endpoint=survey.endpoint.label,
        sample_call_count=survey.call_count,
        first_block=survey.blocks.start,
        last_block=survey.blocks.stop - 1,
        head_block=survey.head_block,
        max_block_range=survey.caps.max_range,
        max_results=survey.caps.max_results,
        child_count=round(sum(count for _, count in survey.children)),
        event_count=events,
        disk_bytes=events * DISK_VARIATION * survey.bytes_per_event,
        backfill_calls=calls,
        backfill_weight=weight,
        calls_per_second=rate,
        rate_origin=rate_origin,
        backfill_seconds=seconds + START_SECONDS,
        recheck_calls=_add_calls(recheck),
        transaction_calls=_estimate_transaction_calls(survey, history),
        contract_calls=_estimate_contract_calls(definition, survey, history),
        head_calls_per_day={} if definition.end_block is not None else _estimate_head_calls(chain, survey),
        portal=None if unused_reason else _forecast_portal(survey, history, fixed_calls, rate, cpu_seconds),
        notes=_list_notes(chain, survey, lacks_timestamps, unused_reason),
    )
