"""Which endpoint has served each block of a task. See journal/fetch-counts-as-a-read.md."""

from collections import defaultdict
from collections.abc import Sequence

from chainfill.metastore.assurance import get_fetch_mark
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.operations import FetchOrigin
from chainfill.model.config.model import Endpoint
from chainfill.rpc.endpoints.observations import ReadBlocks
from chainfill.rpc.endpoints.permits import (
    CallReport,
    ExchangeReport,
    ObservationReport,
    Permit,
    PermitRequest,
    PermitSource,
    lowers_trust,
)

MAX_ORIGIN_COUNT = 2
"""Of one record. Every endpoint rechecks its other blocks."""


class FetchOrigins:
    """The `PermitSource` of one task, whose log queries it keeps on one endpoint."""

    def __init__(self, source: PermitSource, endpoints: Sequence[Endpoint]) -> None:
        self._source = source
        self._endpoints = endpoints
        self._endpoint_index: int | None = None
        self._moving_permit_id: int | None = None
        """If its response is used, the task stays on that endpoint. A mere check moves nothing."""
        self._served_blocks: defaultdict[int, BlockSet] = defaultdict(BlockSet)
        """By endpoint index, those of the responses that were used, with any filter."""
        self._faulty_indexes: set[int] = set()

    async def acquire(self, request: PermitRequest) -> Permit:
        if not request.is_log_query:
            return await self._source.acquire(request)
        request.preferred_endpoint = preferred_index = self._endpoint_index
        permit = await self._source.acquire(request)
        if permit.probe_from_block is None and self._endpoint_index is None:
            self._endpoint_index = permit.endpoint_index
        elif preferred_index == self._endpoint_index != permit.endpoint_index:
            self._moving_permit_id = permit.permit_id
        return permit

    def report(self, report: CallReport) -> None:
        if isinstance(report, ExchangeReport):
            for blocks in report.served_ranges:
                self._served_blocks[report.endpoint_index].add(*blocks)
            if report.served_ranges and report.permit_id == self._moving_permit_id:
                self._endpoint_index, self._moving_permit_id = report.endpoint_index, None
        elif isinstance(report, ObservationReport):
            for item in report.observations:
                if isinstance(item, ReadBlocks):
                    self._served_blocks[report.endpoint_index].add(item.first_block, item.last_block)
        if lowers_trust(report):
            self._faulty_indexes.add(report.endpoint_index)
        self._source.report(report)

    def list_origins(self, first_block: int, last_block: int) -> tuple[FetchOrigin, ...]:
        """Return the longest ranges of these fetched blocks that rest on one endpoint, which had no fault."""
        origins = []
        for index in self._served_blocks.keys() - self._faulty_indexes:
            shared = BlockSet(
                blocks
                for other_index, served in self._served_blocks.items()
                if other_index != index
                for blocks in served.list_overlaps(first_block, last_block)
            )
            origins += [
                FetchOrigin(get_fetch_mark(self._endpoints[index]), *gap)
                for blocks in self._served_blocks[index].list_overlaps(first_block, last_block)
                for gap in shared.list_gaps(*blocks)
            ]
        origins.sort(key=lambda origin: origin.first_block - origin.last_block)
        return tuple(origins[:MAX_ORIGIN_COUNT])
