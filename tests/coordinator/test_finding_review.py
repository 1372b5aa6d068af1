"""A finding about a log that may be true must not end."""

import asyncio
from unittest import mock

import pytest

from chainfill.coordinator.maintenance.repair import finding_review
from chainfill.ingest.blocks.block_readings import BlockRoutes, QueriedLogs
from chainfill.model.chain_profile import ChainProfile
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.verification.verdicts import Consistent, Proven, VerifiedBlock
from tests.model.logs.builders import Log, build_batch

ORDINARY, SYSTEM = (
    Log(5, index, index, data=b"%d" % index, transaction_hash=bytes([index]) * 32) for index in range(2)
)
HEADER = BlockHeader(5, bytes(32), bytes(32), 0, transaction_count=1)
REFERENCE = build_reference_log(build_batch([SYSTEM]), 0, 2)


def build_routes(queried_log, verdict):
    receipts = VerifiedBlock(HEADER, verdict, build_batch([ORDINARY]))
    return BlockRoutes(HEADER, QueriedLogs(build_batch([queried_log]), False), None, receipts)


@pytest.mark.parametrize(("queried_log", "is_absent"), [(SYSTEM, False), (ORDINARY, True)])
def test_logs_that_the_routes_show_together_are_not_absent(monkeypatch, queried_log, is_absent):
    routes = build_routes(queried_log, Proven())
    monkeypatch.setattr(finding_review, "read_routes", mock.AsyncMock(return_value=routes))
    assert (asyncio.run(finding_review._read_absence(None, REFERENCE)) is routes) == is_absent


@pytest.mark.parametrize(
    ("verdict", "saved_block", "is_refuted"),
    [(Consistent(True), 4, False), (Consistent(True), 5, True), (Proven(), 4, True)],
)
def test_only_the_root_refutes_a_log_of_an_unsaved_block(verdict, saved_block, is_refuted):
    state, client = mock.Mock(definitions=[None]), mock.Mock()
    state.get_saved_block.return_value, state.assurance.has_wrong_block.return_value = saved_block, False
    client.limits.profile = ChainProfile()
    review = finding_review.FindingReview(state, *(mock.Mock() for _ in range(6)))
    assert review._is_refuted(client, build_routes(ORDINARY, verdict), REFERENCE, []) == is_refuted
