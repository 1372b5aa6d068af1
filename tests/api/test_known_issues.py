"""Expected failures of docs/known-issues.md in the API server."""

import contextlib
from types import SimpleNamespace

import pytest

from chainfill.api.auth import keys
from chainfill.api.auth.access import AccessControl, Client
from chainfill.metastore.manifest import DerivedPage, ObjectBlob
from chainfill.query.derived_tables import call_table
from chainfill.query.errors import UnavailableError
from chainfill.query.sql.sandbox.connection import SandboxConnection
from chainfill.runtime.fairness.accounts import get_ticket
from chainfill.runtime.fairness.errors import OverloadedError
from tests.api.log_clients import CallError, FilterClient
from tests.api.scripted_leader import build_config
from tests.api.test_access import build_headers
from tests.api.test_log_filters import SWAPS, list_logs, repair_blocks
from tests.harness.known_issues import KnownIssueError, check_expected, mark_known_issue

MAX_PROCESS_BYTES = 512 << 20


@mark_known_issue("Unread responses are limited for each client, and not for the process")
async def test_unread_pages_of_many_clients_stay_within_the_memory_of_a_process(tmp_path):
    settings = SimpleNamespace(bind_host="127.0.0.1", local_api_key=None)
    access, page_bytes, held_bytes = (
        AccessControl(settings, build_config().api, tmp_path / "quotas"),
        6 << 20,
        0,
    )
    async with contextlib.AsyncExitStack() as requests:
        for index in range(600):
            with contextlib.suppress(UnavailableError, OverloadedError):
                request = await requests.enter_async_context(access.open_request(Client(str(index)), False))
                request.hold_response(page_bytes)
                held_bytes += page_bytes

    check_expected(0 < held_bytes <= MAX_PROCESS_BYTES, f"{held_bytes >> 20} MiB of pages were admitted")


@mark_known_issue("A partition has 65,536 rows, whatever their size")
def test_partition_of_a_calls_table_stays_within_the_memory_of_a_process():
    pages = [DerivedPage(index, index, ObjectBlob(str(index), 30 << 20, 0), 1_000) for index in range(100)]

    partitions = list(call_table._group_pages(pages))

    assert [page for partition in partitions for page in partition] == pages
    byte_count = max(sum(page.blob.size for page in partition) for partition in partitions)
    check_expected(byte_count <= MAX_PROCESS_BYTES // 4, f"a partition has {byte_count >> 20} MiB")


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
