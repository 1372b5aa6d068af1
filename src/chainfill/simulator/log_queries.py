"""`eth_getLogs`: the caps that refuse a query, and the faults that corrupt its answer."""

import asyncio
import time
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from chainfill.simulator.blocks import find_block_by_hash, resolve_number
from chainfill.simulator.chain import BranchView
from chainfill.simulator.dialects import DIALECTS, RefusalError
from chainfill.simulator.filters import FilterParameters, LogFilter, build_filter
from chainfill.simulator.generator import BLOCK, BRANCH, CONTRACT, KEY, Rows
from chainfill.simulator.irregularities import render_endpoint_logs
from chainfill.simulator.log_faults import FilterShape, find_faults
from chainfill.simulator.runtime import Backend
from chainfill.simulator.timeline import ORPHAN_BRANCH

MAX_UNCAPPED_RESULTS = 500_000
STALL_POLL_SECONDS = 0.02
MAX_INLINE_BLOCKS = 20_000
"""A wider query runs on a thread, so that it does not delay the node's other responses."""


@dataclass(frozen=True)
class RenderedLogs:
    result: memoryview
    stream_status: str | None = None


@dataclass(frozen=True)
class _Query:
    backend: Backend
    view: BranchView
    log_filter: LogFilter
    first_block: int
    last_block: int

    def refuse(self, reason: str, last_valid_block: int, **values: object) -> RefusalError:
        hint = {
            "valid": last_valid_block,
            "repeat": self.last_block,
            "wide": min(self.last_block - 1, 3 * last_valid_block - 2 * self.first_block + 2),
        }[self.backend.provider.hint]
        return RefusalError(reason, first=self.first_block, hint=max(hint, self.first_block), **values)


def _resolve_range(backend: Backend, parameters: FilterParameters) -> tuple[BranchView, int, int]:
    if parameters.block_hash is not None:
        if parameters.from_block is not None or parameters.to_block is not None:
            raise RefusalError("invalid_params", detail="cannot specify both blockHash and fromBlock/toBlock")
        reference = find_block_by_hash(backend, parameters.block_hash)
        if reference is None:
            raise RefusalError("unknown_block", hash=parameters.block_hash)
        return reference[0], reference[1], reference[1]
    first_block = resolve_number(backend, parameters.from_block or "latest")
    last_block = resolve_number(backend, parameters.to_block or "latest")
    if first_block is None or last_block is None:
        raise RefusalError("finalized", tag="finalized")
    if first_block > last_block:
        raise RefusalError("reversed_range")
    return backend.view, first_block, last_block


def build_endpoint_filter(backend: Backend, parameters: FilterParameters, shape: FilterShape) -> LogFilter:
    log_filter = build_filter(backend.view.chain, parameters)
    if backend.provider.log_numbering.restarts_log_index:
        log_filter = replace(log_filter, selection=replace(log_filter.selection, restarts_log_index=True))
    if faults := find_faults(backend.provider, "logs", shape):
        log_filter = LogFilter(
            log_filter.selection, (partial(backend.apply_faults, faults), *log_filter.transforms)
        )
    return log_filter


def _check_request_caps(query: _Query, shape: FilterShape) -> None:
    provider, address_count, size = query.backend.provider, shape.address_count, shape.block_count
    if provider.require_address and not address_count:
        raise RefusalError("address_required")
    if provider.max_addresses is not None and address_count > provider.max_addresses:
        raise RefusalError("addresses", size=address_count, limit=provider.max_addresses)
    if provider.max_topics is not None and shape.topic_count > provider.max_topics:
        raise RefusalError("topics", size=shape.topic_count, limit=provider.max_topics)
    if provider.max_block_range is not None and size > provider.max_block_range:
        limit = provider.max_block_range - DIALECTS[provider.dialect].counts_range_as_difference
        raise query.refuse("range", query.first_block + provider.max_block_range - 1, size=size, limit=limit)


def _find_searched_range(query: _Query, by_hash: bool) -> tuple[int, int] | None:
    """The blocks that the backend really searches, or None if it answers `[]` without a search."""
    backend, provider = query.backend, query.backend.provider
    first_block, last_block = query.first_block, query.last_block
    if last_block > backend.head and not by_hash:
        if provider.beyond_head == "error":
            raise RefusalError("beyond_head", first=first_block, last=last_block, head=backend.head)
        if provider.beyond_head == "empty":
            return None
        last_block = backend.head
    lowest_block = query.view.chain.settings.first_block
    if first_block < lowest_block:
        if provider.below_first_block == "error":
            raise RefusalError("below_first_block", first=first_block, limit=lowest_block)
        if backend.draw_fault(provider.below_first_block == "empty"):
            return None
    if first_block < provider.pruned_before:
        if provider.pruned_answer == "error":
            raise RefusalError("pruned", first=first_block, limit=provider.pruned_before)
        backend.increment_counter("faults_injected")
        if provider.pruned_answer == "empty":
            return None
        first_block = provider.pruned_before
    is_finalized_range = not by_hash and last_block <= backend.finalized_block
    if backend.draw_fault(provider.empty_share if is_finalized_range else provider.head_empty_share):
        return None
    return first_block, last_block


def _search_logs(query: _Query, first_block: int, last_block: int) -> Rows:
    provider = query.backend.provider
    is_uncapped = query.last_block - query.first_block < provider.uncapped_block_range
    limit = MAX_UNCAPPED_RESULTS if is_uncapped else provider.max_results
    if provider.hidden_result_cap is not None and provider.hidden_result_cap <= limit:
        # One whole block more than the cap, so that the truncation can fall inside a block.
        limit = provider.hidden_result_cap + query.view.chain.max_block_rows
        if provider.hidden_cap_order == "contract":
            limit = max(limit, MAX_UNCAPPED_RESULTS)
        return query.log_filter.select_rows(query.view, first_block, last_block, limit)[0]
    rows, next_block = query.log_filter.select_rows(query.view, first_block, last_block, limit)
    if next_block <= last_block:
        raise query.refuse("results", next_block - 1, limit=limit)
    return rows


def _cut_start(query: _Query, rows: Rows, is_pruned: bool) -> Rows:
    provider = query.backend.provider
    cut_count = max(len(rows) - (provider.cut_start_results or len(rows)), 0)
    if not cut_count and not is_pruned:
        return rows
    query.backend.increment_counter("faults_injected", cut_count > 0)
    rows = rows[cut_count:]
    block, limit = query.first_block, 2 * query.view.chain.max_block_rows
    added = query.log_filter.select_rows(query.view, block, block, limit)[0][
        : provider.added_first_block_logs
    ]
    return np.concatenate([added[~np.isin(added[:, KEY], rows[:, KEY])], rows])


def _render_no_logs(backend: Backend) -> memoryview:
    return memoryview(b"null" if "null_for_no_logs" in backend.provider.irregularities else b"[]")


def _find_stray_rows(query: _Query) -> Rows:
    """Unfiltered logs of the blocks at and just outside both ends of the range."""
    blocks = {query.first_block - 1, query.first_block, query.last_block, query.last_block + 1}
    parts = [
        query.view.generate_block(block)[:2] for block in sorted(blocks) if 0 <= block <= query.backend.head
    ]
    return np.concatenate([query.view.generate_block(0), *parts])


def _add_wrong_rows(query: _Query, rows: Rows) -> Rows:
    """Add repeated, stray and orphaned logs, and shuffle."""
    backend, provider = query.backend, query.backend.provider
    if provider.duplicate_share or provider.unordered:
        backend.increment_counter("faults_injected")
        random = np.random.default_rng(backend.runtime.random.getrandbits(64))
        rows = rows.repeat(1 + (random.random(len(rows)) < provider.duplicate_share), axis=0)
        if provider.unordered:
            rows = random.permutation(rows)
    if backend.draw_fault(provider.stray_share):
        strays = _find_stray_rows(query)
        strays = strays[~np.isin(strays[:, KEY], rows[:, KEY])]
        is_before = strays[:, BLOCK] <= query.first_block
        rows = np.concatenate([strays[is_before], rows, strays[~is_before]])
    if len(rows) and backend.draw_fault(provider.removed_share):
        index = backend.runtime.random.randrange(len(rows))
        orphans = rows[rows[:, BLOCK] == rows[index, BLOCK]]
        orphans[:, BRANCH] = ORPHAN_BRANCH
        orphans[:, KEY] ^= ORPHAN_BRANCH
        rows = np.concatenate([rows[:index], orphans, rows[index:]])
    return rows


async def _wait_for_stalls(query: _Query) -> None:
    backend = query.backend
    target = "discovery" if query.log_filter.selection.creations_only else "events"
    for stall in backend.provider.stalls:
        overlaps = query.first_block <= stall.last_block and stall.first_block <= query.last_block
        if overlaps and stall.target in ("all", target):
            deadline = backend.runtime.start_stall(backend.endpoint_index, stall)
            backend.increment_counter("stalled_requests", time.time() < deadline)
            # Removing the stall from the settings releases its requests early.
            while (
                time.time() < deadline
                and stall in backend.runtime.get_provider(backend.endpoint_index).stalls
            ):
                await asyncio.sleep(STALL_POLL_SECONDS)


async def get_logs(backend: Backend, parameters: FilterParameters) -> RenderedLogs:
    provider = backend.provider
    if parameters.block_hash is not None and provider.block_hash_filter == "error":
        raise RefusalError("invalid_params", detail="unknown field blockHash")
    if provider.block_hash_filter == "ignored":
        parameters.block_hash = None
    view, first_block, last_block = _resolve_range(backend, parameters)
    shape = FilterShape(
        first_block,
        last_block - first_block + 1,
        len(parameters.get_addresses()),
        parameters.count_topics(),
        by_hash=parameters.block_hash is not None,
    )
    query = _Query(backend, view, build_endpoint_filter(backend, parameters, shape), first_block, last_block)
    _check_request_caps(query, shape)
    searched_range = _find_searched_range(query, shape.by_hash)
    if searched_range is None:
        return RenderedLogs(_render_no_logs(backend))
    if last_block - first_block < MAX_INLINE_BLOCKS:
        rows = _search_logs(query, *searched_range)
    else:
        rows = await asyncio.to_thread(_search_logs, query, *searched_range)
    await _wait_for_stalls(query)

    if provider.dropped_share:
        is_kept = rows[:, KEY] & 0xFFFFFF >= provider.dropped_share * 0x1000000
        backend.increment_counter("faults_injected", int(not is_kept.all()))
        rows = rows[is_kept]
    rows = _cut_start(query, rows, is_pruned=searched_range[0] > first_block)
    is_truncated = len(rows) > (provider.hidden_result_cap or len(rows))
    backend.increment_counter("faults_injected", is_truncated)
    if is_truncated and provider.hidden_cap_order == "contract":
        rows = rows[np.sort(rows[:, CONTRACT].argsort(kind="stable")[: provider.hidden_result_cap])]
    rows = rows[: provider.hidden_result_cap]
    served_rows = _add_wrong_rows(query, rows)
    if len(served_rows):
        result = render_endpoint_logs(view.chain, provider, provider.log_numbering, served_rows)
    else:
        result = _render_no_logs(backend)
    if provider.max_response_bytes is not None and len(result) > provider.max_response_bytes and len(rows):
        fitting_count = len(rows) * provider.max_response_bytes * 9 // (10 * len(result))
        raise query.refuse(
            "response_size", int(rows[fitting_count, BLOCK]) - 1, limit=provider.max_response_bytes
        )
    backend.record_served_logs(view, rows, searched_range[1])
    return RenderedLogs(
        result, ("truncated" if is_truncated else "complete") if provider.stream_status else None
    )
