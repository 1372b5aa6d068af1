"""Finds the logs that an endpoint had pruned without an error before it served their blocks.

Only the header's bloom shows them then. On some chains a failed transaction has bloom bits and no receipt
too. They have no usable root, and pruning differs in that it leaves no older log of the source.
"""

from collections.abc import Sequence
from contextlib import aclosing
from dataclasses import replace

import numpy as np
from msgspec import UNSET

from chainfill.ingest.blocks.block_readings import query_by_range, read_routes
from chainfill.ingest.blocks.receipts_reader import get_profile
from chainfill.ingest.recheck.source_blooms import has_source_bloom
from chainfill.model.config.model import MAX_BLOCK, Source
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.protocol import VerificationTask
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import Contradiction
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import compute_logs_bloom
from chainfill.storage import BlobStore
from chainfill.storage.record_content import read_record_rows
from chainfill.worker.tasks.verification.findings import Findings

MIN_BLOCK_COUNT = 3
"""Without a usable root, one block is no evidence if the endpoint has older logs of other contracts."""


class PrunedSourceCheck:
    def __init__(
        self,
        task: VerificationTask,
        blobs: BlobStore,
        matcher: Matcher,
        findings: Findings,
        client: EndpointClient,
    ) -> None:
        self._task = task
        self._blobs = blobs
        self._matcher = matcher
        self._findings = findings
        self._client = client
        self._first_event_blocks: dict[str, int] = {}
        self._pruned_blocks = dict(task.pruned_blocks)
        """Both are by source fingerprint."""

    async def check_block(
        self,
        header: BlockHeader,
        receipt_logs: LogBatch,
        queried_logs: LogBatch | None,
        stored: Sequence[LogBatch],
    ) -> None:
        """The block has no complete receipts. A node that refuses its query has not served it as empty."""
        vouched_block, number = self._client.endpoint.history_start_block, header.number
        if queried_logs is None or (vouched_block is not UNSET and vouched_block <= number):
            return
        known_logs = [receipt_logs, queried_logs, *stored]
        sources = self.list_unserved_sources(header, known_logs)
        if any(event.argument_filter for source in sources for event in source.events):
            # A bloom does not show at which position a log has a value, so the excluded logs may explain it.
            filters = self._findings.settler.build_filters(self._client, number)
            wider = await query_by_range(
                self._client, [replace(item, arguments=()) for item in filters], number
            )
            sources = [] if wider is None else self.list_unserved_sources(header, [*known_logs, wider.logs])
        for source in sources:
            if await self._is_pruned(source, number):
                reason = f"the bloom of block {number} shows a log of {source.name} that it does not serve"
                self._findings.add_contradiction(
                    self._task.endpoint_index, Contradiction(number, reason, needs_refetch=True)
                )

    def list_unserved_sources(self, header: BlockHeader, known_logs: Sequence[LogBatch]) -> list[Source]:
        """Return the sources of which the bloom shows a log that `known_logs` lack."""
        known_bits, child_sets = (
            compute_logs_bloom(LogBatch.concatenate(known_logs)),
            self._matcher.child_sets,
        )
        return [
            source
            for source in self._matcher.definition.sources
            if source.start_block <= header.number <= source.end_block
            and has_source_bloom(header, known_bits, source, child_sets.get(source.fingerprint))
        ]

    async def _find_first_event_block(self, source: Source) -> int:
        """Return `MAX_BLOCK` if the source has no stored event."""
        if source.fingerprint not in self._first_event_blocks:
            blocks = [MAX_BLOCK]
            for record in (
                item for item in self._task.earliest_records if source.fingerprint in item.sources
            ):
                mask = np.uint64(1 << record.sources.index(source.fingerprint))
                async with aclosing(read_record_rows(self._blobs, record)) as batches:
                    async for rows in batches:
                        if len(numbers := rows.block_number[rows.source_mask & mask != 0]):
                            blocks.append(numbers.item(0))
                            break
            self._first_event_blocks[source.fingerprint] = min(blocks)
        return self._first_event_blocks[source.fingerprint]

    async def _is_pruned(self, source: Source, number: int) -> bool:
        """A node that has pruned only since the backfill also lacks the oldest log that it has served."""
        # Where receipts reproduce the root, a failed transaction has one too.
        has_root = (await get_profile(self._client)).receipt_encoding is not None
        if number >= await self._find_first_event_block(source) and not has_root:
            return False
        limits = self._client.limits
        known = limits.lowest_reference_log or limits.highest_reference_log
        control_block = min(
            self._first_event_blocks[source.fingerprint], known.block_number if known else MAX_BLOCK
        )
        if control_block == MAX_BLOCK or not await self._has_receipts(control_block):
            return False
        if await self._has_receipts(number):
            return False
        numbers = sorted({*self._pruned_blocks.get(source.fingerprint, ()), number})[-MIN_BLOCK_COUNT:]
        self._pruned_blocks[source.fingerprint] = self._findings.report.pruned_blocks[source.fingerprint] = (
            numbers
        )
        return has_root or control_block > number or len(numbers) >= MIN_BLOCK_COUNT

    async def _has_receipts(self, number: int) -> bool:
        routes = await read_routes(
            self._client, self._findings.settler.build_filters(self._client, number), number
        )
        return routes.receipts is not None and routes.receipts.is_complete
