"""Prometheus metrics: the chains and the cluster as this server sees them, and this node's requests."""

import asyncio
from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import get_args

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from chainfill.api import models
from chainfill.api.context import CONTEXT, Chain, Context
from chainfill.api.request_metrics import LATENCY_BOUNDS_SECONDS, ProcessCounters
from chainfill.api.routes.status import describe_cluster
from chainfill.api.status import describe_chain
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ChangeReason
from chainfill.metastore.progress import Progress
from chainfill.query.errors import UnavailableError
from chainfill.query.snapshots import IndexingState
from chainfill.runtime.fairness.accounts import create_charged_task

Samples = Iterable[tuple[list[str], float | None]]

STATUS_GAUGES = {
    "head_block": ("head_block", "Latest block that a provider reported."),
    "watermark_block": ("watermark", "Block through which all events are saved."),
    "finalized_block": ("finalized_block", "Finalized part of the watermark."),
    "rechecked_block": ("rechecked_block", "Every block through this one is rechecked or proven."),
    "proven_block": ("proven_block", "Every block through this one is proven by its receiptsRoot."),
    "discovery_frontier_block": ("discovery_frontier", "Block through which all children are known."),
    "timestamp_frontier_block": ("timestamp_frontier", "Every event through this block has its timestamp."),
    "transaction_frontier_block": ("transaction_frontier", "Block through which transactions are fetched."),
    "call_frontier_block": ("call_frontier", "Block through which all contract calls have their results."),
    "events": ("event_count", "Events at or below the watermark."),
    "saved_events": ("saved_event_count", "Saved events, also those above the watermark."),
    "children": ("child_count", "Discovered child contracts."),
    "repaired_blocks_total": (
        "repaired_block_count",
        "Blocks that the verification has found wrong and repaired.",
    ),
    "saved_ratio": ("saved_fraction", "Share of the backfill's work that is saved."),
    "backfill_remaining_seconds": ("estimated_seconds_left", "Estimated time to the end of the backfill."),
}
ENDPOINT_METRICS = {
    "endpoint_healthy": ("is_healthy", "1 if the endpoint is in use."),
    "endpoint_budget_requests_per_second": ("requests_per_second", "Current rate budget."),
    "endpoint_refused_calls_total": ("refused_count", "Calls refused for their rate."),
    "endpoint_errors_total": ("error_count", "Calls that failed."),
    "endpoint_omissions_total": ("omission_count", "Answers that proved to lack logs."),
}
PORTAL_METRICS = {
    "portal_streams": ("stream_count", "Tasks that read from the portal."),
    "portal_requests_total": ("request_count", "Requests sent."),
    "portal_refused_requests_total": ("refused_count", "Requests refused for their rate."),
    "portal_errors_total": ("error_count", "Requests that failed."),
    "portal_bytes_total": ("byte_count", "Compressed bytes received."),
    "portal_logs_total": ("log_count", "Logs received."),
    "portal_samples_total": ("sample_count", "Windows in which an endpoint has agreed."),
}
CALL_METRICS = {
    "endpoint_calls_total": ("count", "Calls sent."),
    "endpoint_call_weight_total": ("weight", "Their cost, in eth_getLogs calls."),
}

routes = web.RouteTableDef()


class _MetricList(Collector):
    def __init__(self, metrics: list[Metric]) -> None:
        self._metrics = metrics

    def collect(self) -> list[Metric]:
        return self._metrics


def _create_metric(name: str, description: str, labels: list[str], samples: Samples) -> Metric:
    family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    metric = family(f"chainfill_{name}", description, labels=labels)
    for label_values, value in samples:
        if value is not None:
            metric.add_metric(label_values, float(value))
    return metric


async def _describe_readable_chains(context: Context) -> list[models.ChainStatus]:
    """A chain whose state is unknown has no series. Zeros would look like lost data and a counter reset."""

    async def describe_if_readable(chain: Chain) -> models.ChainStatus | None:
        try:
            return await describe_chain(context, chain)
        except UnavailableError:
            return None

    tasks = [create_charged_task(describe_if_readable(chain)) for chain in context.chains.values()]
    return list(filter(None, await asyncio.gather(*tasks)))


def _count_error_rollbacks(state: ChainState) -> int:
    """A repair that changes no child has no entry in `rollbacks`."""
    errors = [entry for entry in state.rollbacks if entry.is_error]
    entries = state.feed.finalized_entries
    repair_epochs = {entry.epoch for entry in entries if entry.change.reason is ChangeReason.REPAIR}
    return len(errors) + len(repair_epochs - {entry.feed_epoch or entry.epoch for entry in errors})


def _collect_chains(context: Context, statuses: list[models.ChainStatus]) -> Iterator[Metric]:
    for name, (field, description) in STATUS_GAUGES.items():
        yield _create_metric(name, description, ["chain"], (([s.chain], getattr(s, field)) for s in statuses))
    states = (([s.chain, state], s.state == state) for s in statuses for state in get_args(IndexingState))
    yield _create_metric("chain_state", "1 for the chain's current state.", ["chain", "state"], states)
    warnings = (([s.chain], s.verification_warning is not None) for s in statuses)
    yield _create_metric("verification_blocked", "1 if the verification cannot go on.", ["chain"], warnings)
    blocks = (([s.chain, view.name], view.built_block) for s in statuses for view in s.views)
    yield _create_metric("view_built_block", "The node has the view through it.", ["chain", "view"], blocks)
    names = {status.chain for status in statuses}
    replicas = [([name], chain.reader.replica) for name, chain in context.chains.items() if name in names]
    change_counts = ((labels, replica.state.feed.change_count) for labels, replica in replicas)
    yield _create_metric("rollbacks_total", "Changes of events that were readable.", ["chain"], change_counts)
    errors = ((labels, _count_error_rollbacks(replica.state)) for labels, replica in replicas)
    yield _create_metric(
        "error_rollbacks", "Retained rollbacks of finalized or wrong data.", ["chain"], errors
    )
    read_ages = (([name], chain.reader.replica.get_read_age()) for name, chain in context.chains.items())
    yield _create_metric(
        "metadata_read_age_seconds", "Time since the last read of the log.", ["chain"], read_ages
    )
    sizes = ((labels, replica.state.inline_bytes) for labels, replica in replicas)
    yield _create_metric("inline_bytes", "Event data held in the metadata store.", ["chain"], sizes)


def _collect_cluster(cluster: models.ClusterStatus, progress: Progress | None) -> Iterator[Metric]:
    yield _create_metric("has_leader", "1 if a coordinator leads.", [], [([], cluster.leader is not None)])
    yield _create_metric("leader_term", "Rises with each election.", [], [([], cluster.term)])
    terms = (([name, item.node], item.term) for name, item in cluster.chain_leaders.items())
    yield _create_metric(
        "chain_leader_term", "The term of the node that leads the chain.", ["chain", "node"], terms
    )
    workers = (([node], count) for node, count in cluster.worker_counts.items())
    yield _create_metric("workers", "Workers connected to the leader.", ["node"], workers)
    seconds = (([name], value) for name, value in (progress.worker_seconds if progress else {}).items())
    description = "Time of the workers that have tasks, by what they do or wait for."
    yield _create_metric("worker_seconds_total", description, ["activity"], seconds)
    replicas = (([item.role, item.address], item.healthy) for item in cluster.replicas)
    description = "1 if the store replica answers and holds every copy that it should."
    yield _create_metric("replica_healthy", description, ["role", "address"], replicas)
    counts: Samples = [([], cluster.under_replicated_segment_count)]
    yield _create_metric("under_replicated_segment_count", "Segments that may lack a copy.", [], counts)
    chains = progress.chains if progress else {}
    endpoints = [([name, item["label"]], item) for name, chain in chains.items() for item in chain.endpoints]
    for name, (field, description) in ENDPOINT_METRICS.items():
        samples = ((labels, item[field]) for labels, item in endpoints)
        yield _create_metric(name, description, ["chain", "endpoint"], samples)
    portals = [([name], chain.portal) for name, chain in chains.items() if chain.portal]
    healthy = ((labels, portal.warning is None) for labels, portal in portals)
    yield _create_metric("portal_healthy", "1 unless the status has a portal_warning.", ["chain"], healthy)
    for name, (field, description) in PORTAL_METRICS.items():
        yield _create_metric(
            name, description, ["chain"], ((key, getattr(item, field)) for key, item in portals)
        )
    for name, (field, description) in CALL_METRICS.items():
        calls = (
            ([*labels, entry["method"], entry["purpose"]], entry[field])
            for labels, item in endpoints
            for entry in item.get("calls", ())
        )
        yield _create_metric(name, description, ["chain", "endpoint", "method", "purpose"], calls)


def _collect_requests(processes: list[ProcessCounters]) -> Iterator[Metric]:
    counts = (([p.process, *key], count) for p in processes for key, count in p.response_counts.items())
    yield _create_metric(
        "api_responses_total",
        "Responses by outcome: ok or an error code.",
        ["process", "route", "outcome"],
        counts,
    )
    streams = (([item.process], item.stream_count) for item in processes)
    yield _create_metric("api_streams", "Open event streams.", ["process"], streams)
    waiting = (([item.process], item.waiting_count) for item in processes)
    yield _create_metric("api_queued_requests", "Requests that wait for admission.", ["process"], waiting)
    latency = HistogramMetricFamily(
        "chainfill_api_response_seconds",
        "Time to a response that is not streamed.",
        labels=["process", "route"],
    )
    bounds = [*map(str, LATENCY_BOUNDS_SECONDS), "+Inf"]
    for item in processes:
        for route, bucket_counts in item.latency_counts.items():
            buckets = list(zip(bounds, accumulate(bucket_counts), strict=True))
            latency.add_metric([item.process, route], buckets, item.latency_sums[route])
    yield latency


@routes.get("/metrics")
async def get_metrics(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    statuses, cluster = await asyncio.gather(_describe_readable_chains(context), describe_cluster(context))
    metrics = [
        *_collect_chains(context, statuses),
        *_collect_cluster(cluster, await context.progress.get_progress()),
        *_collect_requests(context.metrics.read_all()),
    ]
    return web.Response(
        body=generate_latest(_MetricList(metrics)), headers={"Content-Type": CONTENT_TYPE_LATEST}
    )
