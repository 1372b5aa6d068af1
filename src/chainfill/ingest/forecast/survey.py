"""Samples a chain: its head, its provider's caps, its children and the density of its logs."""

import random
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from chainfill.ingest.forecast.contract_calls import CallKeys, list_call_keys
from chainfill.ingest.forecast.portal_survey import PortalSurvey, survey_portal
from chainfill.ingest.forecast.sampler import Sampler
from chainfill.ingest.forecast.transactions import count_transaction_calls
from chainfill.ingest.forecast.windows import Caps, Window, WindowSampler
from chainfill.metastore.coverage import split_by_depth
from chainfill.model.config.model import (
    DEFAULT_FINALITY_DEPTH,
    MAX_BLOCK,
    ChainConfig,
    ChainDefinition,
    Endpoint,
)
from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet, Matcher
from chainfill.rpc.anchored_calls import read_header
from chainfill.rpc.calls import Call
from chainfill.rpc.errors import ChainIdMismatchError, RpcError
from chainfill.rpc.headers import BlockHeader, BlockReference, build_header_call
from chainfill.rpc.log_filter import LogFilter, build_event_filter, build_head_filter, pack_addresses
from chainfill.rpc.parser.values import parse_quantity
from chainfill.rpc.transport.http import RpcTransport
from chainfill.storage import SegmentWriter

RECENT_BLOCK_DISTANCES = (10, 100, 1_000)
DISCOVERY_STRATUM_COUNT = 36
CAP_CALL_COUNT, CAP_SEARCH_COUNT = 5, 3
"""A burst beside one window is refused long before the window reaches the cap, so several are widened."""
RETRY_SHARE = 0.3
"""Of the remaining calls, for the windows that are refused."""
MAX_ENCODED_ROWS = 200_000
TYPICAL_WINDOW_COUNT = 3
ALL_SOURCES = -1


class LogCounts(NamedTuple):
    """Of one window."""

    log_count: int
    """All that the sampling filter has returned."""
    event_count: int
    """Those of the known contracts."""
    candidate_count: int
    """Those that are events if all other contracts in the window are children."""
    block_count: int
    """The blocks of the candidates."""
    has_timestamps: bool
    call_keys: CallKeys = ()
    transaction_calls: Mapping[str, int] = {}
    """By method."""


@dataclass
class Survey:
    endpoint: Endpoint
    head_block: int
    blocks: range
    """The finalized ones that the backfill covers."""
    unfinalized_count: int
    block_seconds: float | None
    bloom_match_share: float
    receipt_call_count: float
    """For one block."""
    caps: Caps = field(default_factory=Caps)
    creation_count: float = 0
    children: list[tuple[int, float]] = field(default_factory=list)
    """The first block of each stratum of the discovery, and the children that it adds."""
    known_child_share: float = 1.0
    is_scan: bool = False
    """The sampling filter has no addresses."""
    listed_share: float = 1.0
    """Of all contracts, those in the sampling filter."""
    windows: list[tuple[Window, LogCounts]] = field(default_factory=list)
    bytes_per_event: float = 0.0
    refused_rate: float | None = None
    call_count: int = 0
    portal: PortalSurvey | None = None


async def survey_chain(chain: ChainConfig, transport: RpcTransport, generator: random.Random) -> Survey:
    """Sample the first endpoint that can give samples. Raises `RpcError`."""
    errors, call_count = [], 0
    for endpoint in chain.endpoints:
        sampler = Sampler(chain.definition, endpoint, transport, call_count)
        try:
            survey = await _survey_head(sampler)
            if survey.blocks:
                log_filter = await _survey_history(sampler, WindowSampler(sampler, generator), survey)
                if chain.portal:
                    survey.portal = await survey_portal(
                        chain.portal, survey.blocks, log_filter, _find_typical_block(survey)
                    )
        except ChainIdMismatchError:
            raise
        except RpcError as error:
            errors.append(str(error))
            call_count = sampler.call_count
        else:
            survey.refused_rate, survey.call_count = sampler.refused_rate, sampler.call_count
            return survey
    raise RpcError(f"chains.{chain.definition.name}.rpc_urls cannot be sampled: {'; '.join(errors)}")


def _find_typical_block(survey: Survey) -> int:
    """Return a block from which the next few windows have about the mean density of logs."""
    densities = np.array([counts.log_count / len(window.blocks) for window, counts in survey.windows])
    sums = np.convolve(densities, np.ones(TYPICAL_WINDOW_COUNT))[TYPICAL_WINDOW_COUNT - 1 :]
    return survey.windows[int(np.abs(sums / TYPICAL_WINDOW_COUNT - densities.mean()).argmin())][
        0
    ].stratum.start


async def _fetch_header(sampler: Sampler, block: BlockReference) -> BlockHeader | None:
    return read_header(await sampler.call(build_header_call(block)), 0)


async def _check_chain_id(sampler: Sampler) -> None:
    definition, result = sampler.definition, await sampler.call(Call("eth_chainId", ()))
    try:
        chain_id = parse_quantity(result.value)
    except ValueError:
        cause = result.failure.message if result.failure else "eth_chainId returned no number"
        raise sampler.build_error(cause) from None
    if chain_id != definition.chain_id:
        expected = f"chains.{definition.name}.chain_id is {definition.chain_id}"
        raise ChainIdMismatchError(f"{sampler.endpoint.label}: it serves chain id {chain_id}, but {expected}")


async def _survey_head(sampler: Sampler) -> Survey:
    definition = sampler.definition
    await _check_chain_id(sampler)
    if (head := await _fetch_header(sampler, "latest")) is None:
        raise sampler.build_error("it has no latest block")
    depth = definition.finality_depth
    if depth is None:
        finalized = await _fetch_header(sampler, "finalized")
        depth = DEFAULT_FINALITY_DEPTH if finalized is None else max(0, head.number - finalized.number)
    headers = [head]
    for number in sorted(
        {max(1, head.number - distance) for distance in RECENT_BLOCK_DISTANCES}, reverse=True
    ):
        if number < head.number and (header := await _fetch_header(sampler, number)) is not None:
            headers.append(header)
    block_count, seconds = head.number - headers[-1].number, head.timestamp - headers[-1].timestamp
    log_filter = build_head_filter(definition.sources)
    match_count = sum(
        header.has_transactions
        and (header.logs_bloom is None or log_filter.may_match_bloom(header.logs_bloom))
        for header in headers
    )
    receipts = await sampler.call(Call("eth_getBlockReceipts", (hex(headers[len(headers) // 2].number),)))
    transaction_count = float(np.mean([header.transaction_count or 0 for header in headers]))
    first_block = min(source.start_block for source in definition.sources)
    last_block = min(head.number, _get_end_block(definition))
    blocks = range(first_block, min(last_block, head.number - depth) + 1)
    return Survey(
        sampler.endpoint,
        head.number,
        blocks,
        max(0, last_block - first_block + 1 - len(blocks)),
        seconds / block_count if block_count and seconds > 0 else None,
        match_count / len(headers),
        1 if receipts.failure is None else transaction_count,
    )


def _get_end_block(definition: ChainDefinition) -> int:
    end_block = MAX_BLOCK if definition.end_block is None else definition.end_block
    return min(end_block, max(source.end_block for source in definition.sources))


async def _survey_history(sampler: Sampler, windows: WindowSampler, survey: Survey) -> LogFilter:
    """Return the filter of the samples."""
    definition, caps = sampler.definition, windows.caps
    survey.caps = caps
    await windows.find_request_caps(survey.blocks)
    matcher = Matcher(
        definition, {item.fingerprint: ChildSet() for item in definition.sources if item.factories}
    )
    if matcher.child_sets:
        await _survey_children(windows, matcher, survey)
    log_filter = _build_sampling_filter(matcher, survey)
    encoded_batches: list[LogBatch] = []

    def count_logs(logs: LogBatch) -> LogCounts:
        masks = matcher.match(logs, ALL_SOURCES)
        event_count = int(np.count_nonzero(masks))
        if survey.known_child_share < 1:
            child_mask = sum(bool(item.factories) << index for index, item in enumerate(definition.sources))
            masks |= matcher.match_events(logs, child_mask)
        rows = logs.select(masks)
        if sum(map(len, encoded_batches)) < MAX_ENCODED_ROWS:
            encoded_batches.append(rows)
        block_count = len(np.unique(rows.block_number))
        has_timestamps, call_keys = bool(rows.block_timestamp.all()), list_call_keys(definition, rows)
        calls = count_transaction_calls(definition, rows, sampler.endpoint.get_weight)
        return LogCounts(len(logs), event_count, len(rows), block_count, has_timestamps, call_keys, calls)

    sampler.reserved_count = 0 if caps.max_results else CAP_CALL_COUNT * CAP_SEARCH_COUNT
    stratum_count = max(1, int((1 - RETRY_SHARE) * sampler.remaining_count))
    survey.windows = await windows.sample_strata(log_filter, survey.blocks, stratum_count, count_logs)
    sampler.reserved_count = 0
    fullest = sorted(survey.windows, key=lambda item: -item[1].log_count)[:CAP_SEARCH_COUNT]
    for window, _ in fullest:
        blocks = range(survey.blocks.start, window.blocks.stop)
        await windows.search_result_cap(log_filter, blocks, len(window.blocks), CAP_CALL_COUNT)
    windows.infer_result_cap()
    if row_count := sum(map(len, encoded_batches)):
        writer = SegmentWriter()
        for rows in sorted(filter(None, encoded_batches), key=lambda rows: rows.block_number[0]):
            writer.append(_number_rows(rows))
        survey.bytes_per_event = len(writer.finish().data) / row_count
    return log_filter


def _number_rows(rows: LogBatch) -> LogBatch:
    """The writer needs ascending positions, which no check has ensured for a sample."""
    rows = rows.take(np.lexsort((rows.log_index, rows.transaction_index, rows.block_number)))
    rows.log_index[:] = np.arange(len(rows)) - rows.block_number.searchsorted(rows.block_number)
    return rows


async def _survey_children(windows: WindowSampler, matcher: Matcher, survey: Survey) -> None:
    sources, caps = matcher.definition.sources, windows.caps
    rules = [rule for source in sources for rule in source.factories]
    addresses = build_head_filter([sources[rule.parent_index] for rule in rules]).addresses
    if addresses is None and caps.requires_address:
        addresses = pack_addresses({item for rule in rules for item in sources[rule.parent_index].addresses})
    is_listed = addresses is not None and (caps.requires_address or len(addresses) <= caps.max_addresses)
    log_filter = build_event_filter(
        [rule.event for rule in rules],
        addresses[: caps.max_addresses] if addresses is not None and is_listed else None,
    )
    blocks = survey.blocks
    whole = None if caps.max_range else await windows.try_window(log_filter, blocks)
    if whole is not None and whole[0] == blocks:
        samples = [(Window(blocks, blocks), whole[1])]
    else:
        samples = await windows.sample_strata(log_filter, blocks, DISCOVERY_STRATUM_COUNT, LogBatch.copy)
    for window, logs in samples:
        survey.creation_count += window.scale * len(logs)
        for depth_mask in split_by_depth(matcher.definition, ALL_SOURCES):
            children = matcher.find_children(logs, depth_mask)[1]
            for index in np.unique(children.source_index):
                added = children.take(children.source_index == index)
                matcher.child_sets[sources[index].fingerprint].add(added.address, added.block_number)
            if window.scale == 1:
                survey.children += [(block, 1) for block in children.block_number.tolist()]
            else:
                survey.children.append((window.stratum.start, window.scale * len(children)))
    if any(window.scale > 1 for window, _ in samples):
        known_count = sum(map(len, matcher.child_sets.values()))
        survey.known_child_share = known_count / (1 + sum(count for _, count in survey.children))


def _build_sampling_filter(matcher: Matcher, survey: Survey) -> LogFilter:
    """List the addresses if the backfill can, since other contracts may have far more logs."""
    sources, caps = matcher.definition.sources, survey.caps
    events = [event for source in sources for event in source.events]
    declared = pack_addresses({address for source in sources for address in source.addresses})
    addresses = np.concatenate(
        [declared, *(item.get_addresses(MAX_BLOCK) for item in matcher.child_sets.values())]
    )
    is_complete = survey.known_child_share == 1 and not any(item.matches_any_address for item in sources)
    if len(addresses) and (caps.requires_address or (is_complete and len(addresses) <= caps.max_addresses)):
        listed = addresses[:: -(-len(addresses) // caps.max_addresses)]
        address_count = len(declared) + sum(count for _, count in survey.children)
        survey.listed_share = (
            1.0 if is_complete and len(listed) == len(addresses) else len(listed) / address_count
        )
        return build_event_filter(events, listed)
    survey.is_scan = True
    return build_event_filter(events, None)
