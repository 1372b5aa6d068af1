"""Compares the stored events of every finalized block with one endpoint, slowly and behind the backfill.

The position is in the endpoint's ledger, so the next leader continues from it.
See journal/bug-faults-between-samples.md.
"""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from contextlib import aclosing, suppress
from typing import NamedTuple

import numpy as np

from chainfill.coordinator.maintenance.check_rate import CheckRate
from chainfill.coordinator.maintenance.suspect_ranges import list_due_ranges
from chainfill.ingest.audit.block_check import BlockReader, CheckedBlock, has_source_bloom
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, SampledHeader, build_bloom_omission
from chainfill.ingest.audit.verdicts import MIN_INCOMPLETE_COUNT, Verdict, find_missing_logs
from chainfill.ingest.blocks.other_log_hashes import is_log_of_block
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source
from chainfill.model.logs import LogBatch
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.audit_findings import AuditReport, Omission, Workaround
from chainfill.rpc.endpoints.audit_ledger import AuditLedger
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_content import read_block_rows, read_record_rows

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.5
RETRY_SECONDS = 10.0
PRIORITY = MAX_BLOCK
MAX_REPAIR_COUNT = 3
MAX_UNREPAIRED_BLOCK_COUNT = 3
"""The routes then differ throughout, and further repairs would only keep the watermark down."""
MAX_ABSENT_HEADER_COUNT = 64
"""After this many blocks in a row without a header, the endpoint's first header is found by bisection."""


class _Finding(NamedTuple):
    block_number: int
    missing_logs: LogBatch
    """Empty if only the block's bloom shows them."""


class BlockChecker:
    def __init__(
        self,
        state: ChainState,
        blobs: BlobStore,
        children: ChildIndex,
        client: ChainClient,
        permits: LocalPermitSource,
        endpoint_index: int,
        call_when_verified: Callable[[Callable[[], None], bool], None],
        has_work: Callable[[], bool],
    ) -> None:
        self._state = state
        self._blobs = blobs
        self._children = children
        self._client = client
        self._permits = permits
        self._index = endpoint_index
        self._call_when_verified = call_when_verified
        self._has_work = has_work
        self._name = client.chain.definition.name
        self._rate = CheckRate(client.chain.endpoints[endpoint_index].block_check_calls_per_second)
        self._repair_counts: Counter[int] = Counter()
        """By block number."""
        self._first_event_blocks: dict[str, int] = {}
        self._pruned_blocks: defaultdict[str, set[int]] = defaultdict(set)
        """Both are by source fingerprint."""
        self._absent_header_count = self._unrepaired_count = 0

    async def run(self) -> None:
        while not self._rate.is_disabled and self._unrepaired_count < MAX_UNREPAIRED_BLOCK_COUNT:
            if (definition := self._state.definition) and (blocks := self._list_due_blocks(definition)):
                await self._run_step(definition, blocks)
            else:
                await asyncio.sleep(POLL_SECONDS)

    @property
    def _ledger(self) -> AuditLedger:
        return self._permits.list_trust_states(self._name)[self._index].audit

    def _list_due_blocks(self, definition: ChainDefinition) -> range:
        """Return the unchecked blocks, or none while the chain or the endpoint has other work."""
        state, ledger = self._state, self._ledger
        if (last_block := state.get_finalized_block(state.get_saved_block(definition))) is None:
            return range(0)
        # The blocks above a rollback are fetched anew, and so are those of a source that returns.
        ledger.checked_blocks = {
            source.fingerprint: min(
                ledger.checked_blocks.get(source.fingerprint, source.start_block - 1), last_block
            )
            for source in definition.sources
        }
        has_findings = list_due_ranges(state, state.suspect_ranges.ranges) or any(
            stats.list_suspect_ranges() for stats in self._permits.list_trust_states(self._name)
        )
        if self._has_work() or has_findings or state.pending_definition or state.stall_reason:
            return range(0)
        status = self._permits.describe_endpoints(self._name)[self._index]
        is_due = self._rate.is_due(time.monotonic())
        if not (is_due and status.is_healthy and self._permits.has_spare_rate(self._name)):
            return range(0)
        first_blocks = (self._get_next_block(source) for source in definition.sources)
        return range(min(first_blocks), min(last_block, status.head_block or last_block) + 1)

    def _get_next_block(self, source: Source) -> int:
        block = max(source.start_block, self._ledger.checked_blocks[source.fingerprint] + 1)
        return block if block <= source.end_block else MAX_BLOCK

    def _create_reader(self, definition: ChainDefinition, endpoint_index: int) -> BlockReader:
        client = self._client.select_endpoint(endpoint_index, PRIORITY)
        client.limits = self._permits.describe_endpoints(self._name)[endpoint_index].limits
        return BlockReader(client, definition.sources)

    async def _run_step(self, definition: ChainDefinition, blocks: range) -> None:
        start_time, ledger, branch_epoch = time.monotonic(), self._ledger, self._state.branch_epoch
        status = self._permits.describe_endpoints(self._name)[self._index]
        self._rate.update_rate(status, ledger.check_call_count, start_time)
        reader = self._create_reader(definition, self._index)
        try:
            next_block = await self._check_blocks(reader, definition, blocks)
        except ObjectStoreError as error:
            logger.warning("Cannot check block %d of chain %s: %s", blocks.start, self._name, error)
            next_block = blocks.start
            await asyncio.sleep(RETRY_SECONDS)
        ledger.check_call_count += reader.client.call_count
        if not self._state.is_abandoned(branch_epoch, next_block - 1):
            ledger.checked_blocks = {
                key: max(block, next_block - 1) for key, block in ledger.checked_blocks.items()
            }
        await asyncio.sleep(
            max(0.0, start_time + max(1, reader.client.call_count) / self._rate.rate - time.monotonic())
        )

    async def _check_blocks(self, reader: BlockReader, definition: ChainDefinition, blocks: range) -> int:
        """Check the first of `blocks`, and return the first that is still due. Raises `ObjectStoreError`."""
        limits = reader.client.limits
        if blocks.start < (first_block := max(limits.history_start, limits.audit.workaround.first_block)):
            return min(first_block, blocks.stop)
        window = blocks[: self._rate.block_count]
        checked = await reader.read_blocks(window)
        # Blocks that the endpoint cannot serve are left out, unless it serves none at present.
        if reader.client.has_skipped_calls or (
            len(checked) < len(window) and not await reader.has_header(blocks[-1])
        ):
            await asyncio.sleep(RETRY_SECONDS)
            return blocks.start
        self._absent_header_count = 0 if checked else self._absent_header_count + len(window)
        if self._absent_header_count >= MAX_ABSENT_HEADER_COUNT:
            self._absent_header_count = 0
            return max(window.stop, await reader.find_first_header(blocks))
        if (finding := await self._compare_blocks(reader, definition, checked.values())) is None:
            return window.stop
        return finding.block_number + (not await self._report_finding(reader, definition, finding))

    async def _compare_blocks(
        self, reader: BlockReader, definition: ChainDefinition, checked: Collection[CheckedBlock]
    ) -> _Finding | None:
        """Return the lowest block in which the store lacks a log."""
        checked = sorted(checked, key=lambda item: item[0].header.number)
        pruned = [item for item in checked if reader.reader.judge_block(item[1]) is Verdict.PRUNED]
        logs = LogBatch.concatenate([reading.logs for _, reading in checked])
        if not (logs or pruned):
            return None
        await self._children.synchronize(self._state.build_child_snapshot(definition))
        matcher, findings = self._children.create_matcher(definition), []
        blocks = range(checked[0][0].header.number, checked[-1][0].header.number + 1)
        all_sources = (1 << len(definition.sources)) - 1
        logs = logs.select(matcher.match(logs, all_sources))
        for record in self._state.get_records(RecordKind.EVENTS, blocks[0], blocks[-1]) if logs else ():
            mask = sum(
                1 << bit for bit, item in enumerate(definition.sources) if item.fingerprint in record.sources
            )
            expected = logs.take((logs.source_mask & np.uint64(mask)) != 0)
            if expected := expected.slice_blocks(record.first_block, record.last_block):
                stored = await read_block_rows(self._blobs, record, blocks)
                stored = stored.take((stored.source_mask & _get_record_mask(record, definition.sources)) != 0)
                if missing := find_missing_logs(expected, stored):
                    number = int(missing.block_number.min())
                    findings.append(_Finding(number, missing.take(missing.block_number == number)))
        for sampled, reading in pruned:
            number = sampled.header.number
            for source in definition.sources:
                if (
                    source.start_block <= number <= source.end_block
                    and has_source_bloom(reading, source, matcher.child_sets.get(source.fingerprint))
                    and await self._is_source_pruned(reader, sampled, source)
                ):
                    return min([*findings, _Finding(number, LogBatch.empty())], key=_get_block_number)
        return min(findings, key=_get_block_number, default=None)

    async def _is_source_pruned(self, reader: BlockReader, sampled: SampledHeader, source: Source) -> bool:
        """On some chains a failed transaction has bloom bits and no receipt, as if it were pruned.

        Pruning differs in that it leaves no older log of the source. If it leaves some of other contracts,
        one block is no evidence.
        """
        number = sampled.header.number
        if self._first_event_blocks.get(source.fingerprint, MAX_BLOCK) <= number:
            return False
        if lowest_row := await self._read_lowest_row(source):
            self._first_event_blocks[source.fingerprint] = first_block = lowest_row.block_number.item(0)
            if first_block <= number:
                return False
        if not await reader.is_pruned(sampled, lowest_row):
            return False
        (numbers := self._pruned_blocks[source.fingerprint]).add(number)
        known = reader.client.limits.lowest_reference_log
        return known is None or known.block_number > number or len(numbers) >= MIN_INCOMPLETE_COUNT

    async def _read_lowest_row(self, source: Source) -> LogBatch:
        records = self._state.get_records(RecordKind.EVENTS)
        for record in sorted(records, key=lambda record: record.first_block):
            if mask := _get_record_mask(record, [source]):
                async with aclosing(read_record_rows(self._blobs, record)) as batches:
                    async for batch in batches:
                        if rows := batch.take((batch.source_mask & mask) != 0):
                            return rows.slice(0, 1)
        return LogBatch.empty()

    async def _report_finding(
        self, reader: BlockReader, definition: ChainDefinition, finding: _Finding
    ) -> bool:
        """Have the block repaired, if the finding repeats. Return whether to check the block again."""
        number, label = finding.block_number, reader.client.endpoint.label
        if self._repair_counts[number] >= MAX_REPAIR_COUNT:
            self._unrepaired_count += 1
            logger.error(
                "No repair of chain %s adds the logs that %s has in block %d", self._name, label, number
            )
            return False
        # The endpoint may be on another network, and a rollback or a repair may have replaced the rows.
        is_verified = asyncio.Event()
        self._call_when_verified(is_verified.set, True)
        await is_verified.wait()
        if definition is not self._state.definition or not self._list_due_blocks(definition):
            return True
        checked = await reader.read_blocks([number])
        if (repeated := await self._compare_blocks(reader, definition, checked.values())) is None:
            return True
        if not await self._is_on_stored_branch(reader, checked[number][0].header, repeated.missing_logs):
            await asyncio.sleep(RETRY_SECONDS)
            return True
        self._repair_counts[number] += 1
        logger.warning("Chain %s lacks logs of block %d that %s shows", self._name, number, label)
        if repeated.missing_logs:
            await self._diagnose_endpoints(definition, repeated)
        else:
            reader.client.report(audit=AuditReport(omission=build_bloom_omission(number)))
        self._ledger.record_query((number, number), is_outdated=True)
        return True

    async def _is_on_stored_branch(self, reader: BlockReader, header: BlockHeader, logs: LogBatch) -> bool:
        """Both were read by number, perhaps from a backend that has stopped on an abandoned branch."""
        for row in np.unique(logs.block_hash, axis=0, return_index=True)[1] if logs else ():
            log = build_reference_log(logs, int(row))
            if log.block_hash != header.hash and not await is_log_of_block(reader.client, log, header.hash):
                return False
        number, get_anchor = header.number, self._client.get_anchor
        if stored_hash := self._state.header_chain.get_hash(number):
            return stored_hash == header.hash
        if get_anchor is None or (anchor := get_anchor(self._index, number)) is None:
            return False
        if anchor.number < number:
            anchor = Anchor(self._state.blocks[0].number, self._state.blocks[0].hash)
        with suppress(RpcError):
            # A gateway may split a batch, and send only the anchor to a healthy backend.
            for _ in range(CONFIRMATION_COUNT):
                hashes = await self._client.fetch_anchored_hashes([number], anchor, self._index, PRIORITY)
                if hashes != {number: header.hash}:
                    return False
            return True
        return False

    async def _diagnose_endpoints(self, definition: ChainDefinition, finding: _Finding) -> None:
        """Report a fault of each endpoint that may have served the block, so that the repair avoids it."""
        number, start_block = finding.block_number, min(source.start_block for source in definition.sources)
        readers = [
            self._create_reader(definition, index)
            for index, status in enumerate(self._permits.describe_endpoints(self._name))
            if status.is_healthy and status.limits.history_start <= number
        ]
        omissions = await asyncio.gather(
            *(reader.diagnose_missing_logs(finding.missing_logs, start_block) for reader in readers)
        )
        if self._repair_counts[number] > 1 and not any(omissions):
            # The fault is not random, and depends on something that only the workers' queries have.
            reason = f"a repair has not added a log of block {number}"
            omission = Omission(number, reason, workaround=Workaround(boundaries=(number, number + 1)))
            omissions = [omission for _ in readers]
        for reader, found in zip(readers, omissions, strict=True):
            reader.client.report(
                audit=AuditReport(reader.client.call_count, omission=found),
                omission_count=int(not any(omissions)),
            )


def _get_block_number(finding: _Finding) -> int:
    return finding.block_number


def _get_record_mask(record: ManifestEntry, sources: Collection[Source]) -> np.uint64:
    fingerprints = {source.fingerprint for source in sources}
    return np.uint64(sum(1 << bit for bit, key in enumerate(record.sources) if key in fingerprints))
