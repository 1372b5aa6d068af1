"""Which blocks of a task count as one endpoint's read."""

from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.metastore.operations import FetchOrigin
from chainfill.model.config.model import Endpoint
from chainfill.rpc.endpoints.observations import Omission, ReadBlocks, Truncation
from chainfill.rpc.endpoints.permits import (
    EndpointLimits,
    ExchangeReport,
    ObservationReport,
    Permit,
    PermitRequest,
)
from chainfill.worker.tasks.fetch_origins import FetchOrigins

ENDPOINTS = [Endpoint(f"http://host{index}", f"host{index}") for index in range(2)]


def create_origins(*reports):
    origins = FetchOrigins(Mock(), ENDPOINTS)
    for report in reports:
        origins.report(report)
    return origins


def build_report(endpoint_index, *ranges):
    return ExchangeReport("test", endpoint_index, served_ranges=ranges)


def test_block_counts_only_for_the_one_endpoint_that_has_served_it():
    origins = create_origins(
        build_report(0, (0, 40), (40, 100)),
        ObservationReport("test", 1, (ReadBlocks(10, 10),)),
        build_report(1, (90, 200)),
    )
    assert set(origins.list_origins(5, 300)) == {
        FetchOrigin("fetch host0", 11, 89),
        FetchOrigin("fetch host1", 101, 200),
    }


@pytest.mark.parametrize(
    "fault",
    [
        ObservationReport("test", 0, (Omission(),)),
        ObservationReport("test", 0, (Truncation(100),)),
        ExchangeReport("test", 0, missing_block=500),
    ],
)
def test_fault_voids_all_of_its_endpoints_blocks(fault):
    origins = create_origins(build_report(0, (0, 100)), build_report(1, (90, 200)), fault)
    assert origins.list_origins(0, 200) == (FetchOrigin("fetch host1", 101, 200),)


async def test_log_queries_prefer_the_endpoint_whose_response_was_used_last():
    source = Mock(acquire=AsyncMock())
    origins, preferred_indexes = FetchOrigins(source, ENDPOINTS), []
    for permit_id, (index, ranges) in enumerate([(1, ()), (0, ()), (0, ((0, 9),)), (0, ())]):
        source.acquire.return_value = Permit(permit_id, index, 1, EndpointLimits())
        await origins.acquire(request := PermitRequest("test", 0, is_log_query=True))
        origins.report(ExchangeReport("test", index, permit_id, served_ranges=ranges))
        preferred_indexes.append(request.preferred_endpoint)
    assert preferred_indexes == [None, 1, 1, 0]
