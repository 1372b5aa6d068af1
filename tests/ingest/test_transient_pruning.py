"""An endpoint that has looked pruned serves its history again."""

import asyncio

import pytest

from chainfill.rpc.endpoints import pool
from chainfill.rpc.endpoints.audit_findings import AuditReport, HistoryReport, Omission
from chainfill.rpc.endpoints.audit_ledger import AuditLedger
from tests.ingest.faulty_node import FaultyNode, StalledError, fetch_logs, open_nodes, refuse, run_backfill
from tests.rpc.fake_provider import list_batch_keys


@pytest.fixture(autouse=True)
def shorten_probe_interval(monkeypatch):
    monkeypatch.setattr(pool, "HISTORY_PROBE_INTERVAL", 0.2)


async def test_history_start_without_an_omission_is_audited_again():
    node = FaultyNode(10, 10, head_block=2_000)
    async with open_nodes(node) as (client, permits), asyncio.timeout(25):
        await run_backfill(client, permits, node.head_block)
        # An audit repeats the `history_start` that it began with, also if another one has cured it meanwhile.
        client.report(audit=AuditReport(history=HistoryReport(history_start=2_001, audited_from=0)))
        assert list_batch_keys(await fetch_logs(client, 0, 2_000)) == node.list_keys(0, 2_000)


async def test_refusal_of_pruned_blocks_makes_no_response_of_an_earlier_term_suspect():
    node = FaultyNode(10, 10, head_block=2_000)
    node.corrupt = lambda logs, first_block, _: (
        refuse("pruned history unavailable") if first_block < 500 else logs
    )
    async with open_nodes(node) as (client, permits), asyncio.timeout(25):
        with pytest.raises(StalledError, match="refuses the logs"):
            await run_backfill(client, permits, node.head_block)
        client.report(permit_id=1, served_ranges=((1_000, 1_500),))
        assert permits.list_trust_states("test")[0].list_suspect_ranges() == []


def test_audit_that_began_before_an_omission_does_not_lower_the_history_start():
    ledger = AuditLedger()
    ledger.record_audit(AuditReport(omission=Omission(500, "it is pruned")))
    ledger.record_audit(AuditReport(history=HistoryReport(audited_from=0)))
    assert ledger.history_start == 501
