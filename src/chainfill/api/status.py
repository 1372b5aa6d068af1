"""Descriptions of a chain's state for the status routes and the metrics."""

import asyncio
import contextlib
import math
import shutil
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from typing import Any

import msgspec

from chainfill.api import models
from chainfill.api.context import Chain, Context
from chainfill.api.source_warnings import list_source_warnings
from chainfill.metastore.assurance import LEVEL_MARKS
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.derived import get_frontier, list_timeline_specs
from chainfill.metastore.manifest import PRUNE_REASON, RecordKind
from chainfill.metastore.progress import ChainProgress
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.model.abi import get_parameter
from chainfill.model.abi.model import Parameter
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, FactoryRule, Source
from chainfill.query.errors import UnavailableError
from chainfill.query.event_counter import OutdatedSnapshotError
from chainfill.query.snapshots import MAX_LIVE_LAG_BLOCKS
from chainfill.query.sql.tables import EventTable, list_tables

SYNCHRONIZE_TIMEOUT_SECONDS = 0.5
EVENT_COUNT_TIMEOUT_SECONDS = 2.0
MAX_LISTED_ROLLBACKS = 20
FULL_DISK_BYTES = 1 << 20

BlockRanges = list[tuple[int, int]]


async def synchronize_chain(chain: Chain) -> bool:
    """Return whether the log could be read in time."""
    try:
        async with asyncio.timeout(SYNCHRONIZE_TIMEOUT_SECONDS):
            await chain.reader.replica.synchronize(is_batched=True)
    except Exception as error:
        if not isinstance(error, MetadataUnavailableError | TimeoutError):
            chain.boundary.record_failure(error)
        return False
    return True


@contextlib.asynccontextmanager
async def report_current_state(chain: Chain) -> AsyncIterator[None]:
    """Read the log first, so that the watermark does not seem to fall when a client changes servers.

    A node that is cut off still reports its stall, but only from a process that knows all it has reported.
    """
    replica, reported = chain.reader.replica, chain.reported
    if not await synchronize_chain(chain) and chain.boundary.failure_reason is None:
        if math.isinf(replica.get_read_age()):
            raise UnavailableError(
                f"This server has not loaded the metadata of chain {chain.name} yet."
            ) from None
        if reported.list_unreached_reports():
            raise UnavailableError("The metadata store cannot be reached.") from None
    yield
    reported.record_state()


async def _get_chain_progress(context: Context, chain: Chain) -> ChainProgress | None:
    progress = await context.progress.get_progress()
    return progress.chains.get(chain.name) if progress else None


def _get_newest_definition(chain: Chain) -> ChainDefinition:
    reader = chain.reader
    return (
        reader.replica.state.query_definitions[-1]
        if reader.has_current_config
        else reader.configured_definition
    )


def _get_stored_definition(chain: Chain) -> ChainDefinition:
    """Return the newest one in the commit log, where alone a definition has the parts that it reuses."""
    definitions = chain.reader.replica.state.query_definitions
    return definitions[-1] if definitions else chain.reader.configured_definition


def _find_saved_ranges(state: ChainState, definition: ChainDefinition) -> BlockRanges:
    """Return the blocks whose events are saved for every source that has started by then."""
    saved = BlockSet()
    saved.add(min(source.start_block for source in definition.sources), MAX_BLOCK)
    for first, last in state.coverage.find_missing_blocks(definition.parts):
        saved.remove(first, last)
    return list(saved)


def _get_saved_fraction(
    state: ChainState, definition: ChainDefinition, progress: ChainProgress | None
) -> float:
    """Return the saved share of the work, or of the blocks while the leader has no estimate."""
    if progress is not None and progress.saved_fraction is not None:
        return progress.saved_fraction
    ends = [definition.end_block, state.head_report.head_block if state.head_report else None]
    last_block = min((end for end in ends if end is not None), default=None)
    if last_block is None:
        return 0.0
    block_count = last_block + 1 - min(source.start_block for source in definition.sources)
    saved_count = sum(last + 1 - first for first, last in _find_saved_ranges(state, definition))
    return 1.0 if saved_count >= block_count else saved_count / block_count


async def describe_chain(context: Context, chain: Chain) -> models.ChainStatus:
    progress = await context.progress.get_progress()
    chain_progress = progress.chains.get(chain.name) if progress else None
    async with report_current_state(chain):
        child_count = await chain.count_children()
        deadline = asyncio.get_running_loop().time() + EVENT_COUNT_TIMEOUT_SECONDS
        while True:
            status = _build_chain_status(context, chain, chain_progress, child_count)
            with contextlib.suppress(OutdatedSnapshotError):
                await _add_event_counts(chain, status, deadline)
                break
    if progress:
        masks = progress.topic_counts.get(chain.reader.replica.chain_key, {})
        status.source_warnings = list_source_warnings(chain.reader.replica.state, masks)
    leader_reason = progress.failure_reasons.get(chain.reader.replica.chain_key) if progress else None
    if reason := chain.boundary.failure_reason or leader_reason:
        return msgspec.structs.replace(status, state="stalled", stall_reason=reason)
    if status.state == "stalled" and _is_disk_full(context):
        # A leader whose metadata is on that disk cannot commit the cause.
        status.stall_reason = f"The disk of node {context.settings.node} is full. {status.stall_reason}"
    return status


def _is_disk_full(context: Context) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return shutil.disk_usage(context.settings.cache_directory).free < FULL_DISK_BYTES
    return False


async def _add_event_counts(chain: Chain, status: models.ChainStatus, deadline: float) -> None:
    """Complete `status`, which describes the current state. A count that takes too long stays None."""
    state = chain.reader.replica.state
    snapshots = list(map(state.get_snapshot, state.query_definitions))
    with contextlib.suppress(TimeoutError, UnavailableError):
        async with asyncio.timeout_at(deadline):
            status.event_count = (await chain.count_events(snapshots[0])).event_count if snapshots else 0
            for snapshot in snapshots[-1:]:
                status.saved_event_count -= (await chain.count_events(snapshot)).duplicate_count


def _build_chain_status(
    context: Context, chain: Chain, progress: ChainProgress | None, child_count: int | None
) -> models.ChainStatus:
    reader = chain.reader
    state, snapshot = reader.replica.state, reader.get_active_snapshot()
    newest = _get_newest_definition(chain)
    stored = _get_stored_definition(chain)
    active_version = snapshot.definition.version if snapshot else None
    watermark = snapshot.watermark if snapshot else None
    watermark_hash = None if watermark is None else state.get_watermark_hash(watermark)
    indexing_state, stall_reason = reader.get_indexing_state()
    is_at_end = indexing_state in ("live", "complete")
    errors = [(state.last_error.unix_time, state.last_error.reason)] if state.last_error else []
    errors += [progress.task_failure] if progress and progress.task_failure else []
    last_error_time, last_error = max(errors) if errors else (None, None)
    specs = list_timeline_specs(snapshot.definition) if snapshot else ()
    return models.ChainStatus(
        chain=chain.name,
        chain_id=newest.chain_id,
        state=indexing_state,
        stall_reason=stall_reason,
        head_block=state.head_report.head_block if state.head_report else None,
        discovery_frontier=snapshot.discovery_frontier if snapshot else None,
        timestamp_frontier=state.timestamps.get_frontier(watermark)
        if snapshot and snapshot.definition.block_timestamps
        else None,
        transaction_frontier=get_frontier(
            state.derived, [item for item in specs if not item.call], watermark
        ),
        call_frontier=get_frontier(state.derived, [item for item in specs if item.call], watermark),
        derived_stall_reason=progress.derived_stall_reason if progress else None,
        derived_warning=_describe_derived_lag(state),
        watermark=watermark,
        watermark_hash=f"0x{watermark_hash.hex()}" if watermark_hash else None,
        finalized_block=state.get_finalized_block(watermark),
        rechecked_block=state.get_assured_block(snapshot.definition, AssuranceLevel.RECHECKED)
        if snapshot
        else None,
        proven_block=state.get_assured_block(snapshot.definition, AssuranceLevel.PROVEN)
        if snapshot
        else None,
        branch_epoch=state.feed.epoch,
        rollback_count=state.feed.change_count,
        event_count=None,
        child_count=child_count,
        replication_factor=context.settings.replication_factor,
        start_block=min(source.start_block for source in newest.sources),
        end_block=newest.end_block,
        saved_event_count=state.get_snapshot(stored).saved_event_count,
        saved_fraction=_get_saved_fraction(state, stored, None if is_at_end else progress),
        events_per_second=progress.events_per_second if progress else None,
        estimated_seconds_left=progress.estimated_seconds_left if progress and not is_at_end else None,
        config_version=active_version,
        pending_config_version=None if newest.version == active_version else newest.version,
        config_warning=context.settings.read_config_warning(),
        last_error=last_error,
        last_error_time=last_error_time,
        verification_warning=progress.verification.warning if progress else None,
        repaired_block_count=state.assurance.repaired_block_count,
        finality_warning=state.get_finality_warning(),
        assurance_warning=progress.assurance_warning if progress else None,
        portal_state=progress.portal.state if progress and progress.portal else None,
        portal_warning=progress.portal.warning if progress and progress.portal else None,
        views=_describe_views(chain, snapshot.definition) if snapshot else [],
    )


def _describe_derived_lag(state: ChainState) -> str | None:
    """Name the timelines that are far below the watermark, and those that a config switch waits for."""
    active, pending = state.query_definition, state.pending_query_definition
    if active is None or (watermark := state.get_watermark(active)) is None:
        return None
    subjects = [(active, "so reads that need them wait or are refused")]
    if pending is not None and (state.get_watermark(pending) or 0) >= watermark - MAX_LIVE_LAG_BLOCKS:
        subjects.append((pending, "which the switch to the new config may wait for"))
    sentences = []
    for definition, effect in subjects:
        frontiers = {
            spec.label: get_frontier(state.derived, [spec], watermark) or 0
            for spec in list_timeline_specs(definition)
        }
        lagging = [
            f"{label} after block {block}"
            for label, block in frontiers.items()
            if watermark - block > MAX_LIVE_LAG_BLOCKS
        ]
        sentences += [f"not fetched yet: {', '.join(lagging)}, {effect}"] if lagging else []
    return "; ".join(sentences) or None


def _describe_views(chain: Chain, definition: ChainDefinition) -> list[models.ViewStatus]:
    return [
        models.ViewStatus(name, chain.views.find_built_block(definition, view), chain.views.errors.get(name))
        for name, view in chain.views.get_views(definition).items()
    ]


def _describe_rollbacks(state: ChainState) -> list[models.RollbackSummary]:
    return [
        models.RollbackSummary(
            entry.feed_epoch or entry.epoch, entry.ancestor_block, entry.depth, entry.reason, entry.unix_time
        )
        for entry in reversed(state.rollbacks[-MAX_LISTED_ROLLBACKS:])
        if entry.reason != PRUNE_REASON
    ]


def _sum_calls_by_purpose(endpoints: Sequence[dict[str, Any]]) -> dict[str, Any]:
    counts: Counter[str] = Counter()
    weights: dict[str, float] = {}
    for endpoint in endpoints:
        for entry in endpoint.get("calls", ()):
            counts[entry["purpose"]] += entry["count"]
            weights[entry["purpose"]] = round(weights.get(entry["purpose"], 0) + entry["weight"], 3)
    return {"calls_by_purpose": counts, "weight_by_purpose": weights}


async def describe_activity(context: Context, chain: Chain) -> models.ChainActivity:
    progress = await _get_chain_progress(context, chain)
    state, endpoints = chain.reader.replica.state, progress.endpoints if progress else []
    return models.ChainActivity(
        saved_ranges=_find_saved_ranges(state, _get_stored_definition(chain)),
        in_flight_ranges=progress.in_flight_ranges if progress else [],
        rollbacks=_describe_rollbacks(state),
        endpoints=[item | _sum_calls_by_purpose([item]) for item in endpoints],
        portal=progress.portal if progress else None,
        **_sum_calls_by_purpose(endpoints),
    )


def _describe_arguments(parameters: Sequence[Parameter]) -> list[models.Argument]:
    arguments = [models.Argument(item.name, item.type, item.indexed) for item in parameters]
    for argument, parameter in zip(arguments, parameters, strict=True):
        if parameter.components:
            argument.components = _describe_arguments(parameter.components)
    return arguments


def _describe_event(table: EventTable) -> models.EventDeclaration:
    event = table.event
    lists = zip((item for item in event.parameters if item.indexed), event.argument_filter, strict=False)
    kept_topics = {item.name: [f"0x{value.hex()}" for value in values] for item, values in lists if values}
    return models.EventDeclaration(
        name=event.name,
        signature=event.signature,
        topic0=None if event.anonymous else f"0x{event.topic0.hex()}",
        table=table.qualified_name,
        arguments=_describe_arguments(event.parameters),
        filter=kept_topics or msgspec.UNSET,
    )


def _describe_factory(definition: ChainDefinition, rule: FactoryRule) -> models.Factory:
    names = [get_parameter(rule.event, rule.path[: depth + 1]).name for depth in range(len(rule.path))]
    return models.Factory(definition.sources[rule.parent_index].name, rule.event.name, ".".join(names))


def _describe_source(state: ChainState, definition: ChainDefinition, source: Source) -> models.SourceStatus:
    parts = definition.list_parts(source)

    def get_prefix_end(*kinds: RecordKind) -> int | None:
        if state.tip is None:
            return None
        end = min(
            state.tip.number, *(state.coverage.get_prefix_end(kind, part) for kind in kinds for part in parts)
        )
        if RecordKind.EVENTS in kinds and (mark := LEVEL_MARKS.get(definition.required_level)):
            end = min(end, state.assurance.get_servable_end(mark, parts))
        return state.exclude_incomplete_blocks(end, source.start_block) if end >= source.start_block else None

    return models.SourceStatus(
        name=source.name,
        pending=definition is not state.query_definition,
        addresses="*" if source.matches_any_address else [f"0x{item.hex()}" for item in source.addresses],
        factories=[_describe_factory(definition, rule) for rule in source.factories],
        events=[_describe_event(table) for table in list_tables(definition) if table.source == source.name],
        transaction_fields=list(source.transaction_fields or ()),
        start_block=source.start_block,
        end_block=None if source.end_block == MAX_BLOCK else source.end_block,
        watermark=get_prefix_end(*RecordKind),
        discovery_frontier=get_prefix_end(RecordKind.CHILDREN),
        saved_event_count=state.get_snapshot(definition).count_events(parts),
    )


def describe_sources(chain: Chain) -> models.SourceList:
    """List the active sources, then those that a pending config adds or changes."""
    reader, state = chain.reader, chain.reader.replica.state
    definitions = state.query_definitions if reader.is_ready else [reader.configured_definition]
    sources: dict[tuple[str, str], models.SourceStatus] = {}
    for definition in definitions:
        for source in definition.sources:
            if (source.name, source.fingerprint) not in sources:
                sources[source.name, source.fingerprint] = _describe_source(state, definition, source)
    return models.SourceList(list(sources.values()), definitions[0].version)
