"""Expected failures of docs/known-issues.md in the API server."""

import pytest

from chainfill.api.auth import keys
from chainfill.query.sql.sandbox.connection import SandboxConnection
from chainfill.runtime.fairness.accounts import get_ticket
from tests.api.log_clients import CallError, FilterClient
from tests.api.test_access import build_headers
from tests.api.test_log_filters import SWAPS, list_logs, repair_blocks
from tests.harness.known_issues import KnownIssueError, check_expected, mark_known_issue


@mark_known_issue("A filter without fromBlock keeps no finalized logs from before its start")
async def test_filter_without_from_block_continues_after_a_repair_of_older_logs(server, leader):
    client = await FilterClient.create([server], SWAPS)
    await client.read_history(server, SWAPS | {"fromBlock": hex(90)})

    await repair_blocks(leader, 95)
    await leader.mine_blocks(1)

    try:
        await client.wait_for_logs(list_logs(leader, 90))
    except CallError as error:
        assert error.message == "filter not found"
        raise KnownIssueError(error.data) from None


@pytest.mark.slow
@mark_known_issue("A confined process serves one key after another")
async def test_sql_process_serves_only_one_key(deployment, server, monkeypatch):
    clients_by_pid, initialize = {}, SandboxConnection.__init__

    def record_client(connection, reader, writer, pid):
        clients_by_pid.setdefault(pid, set()).add(get_ticket().client)
        initialize(connection, reader, writer, pid)

    tokens = [await keys.create_key(deployment.store, f"key{index}", 100, 100) for index in range(16)]
    server = await deployment.start_server()
    monkeypatch.setattr(SandboxConnection, "__init__", record_client)
    for token in tokens:
        body = {"query": "SELECT 1", "timeout": 120}
        await server.get("/v1/sql", method="POST", body=body, headers=build_headers(token))

    clients = [names - {""} for names in clients_by_pid.values()]
    assert len(set().union(*clients)) == len(tokens)
    check_expected(max(map(len, clients)) == 1, f"{len(clients)} processes served {len(tokens)} keys")
