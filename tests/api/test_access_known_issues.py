"""Expected failures of docs/known-issues.md under overload, and with keys and secrets."""

import asyncio
import contextlib
from types import SimpleNamespace

import psutil
import pytest

from chainfill.api.admission.control import AdmissionControl
from chainfill.api.auth import access, keys
from chainfill.model.config.model import ApiConfig
from chainfill.query.errors import UnavailableError
from chainfill.runtime.fairness.accounts import Account, current_account
from tests.api.test_access import build_headers
from tests.api.test_slow_and_keyless_clients import open_streams
from tests.harness.known_issues import check_expected, mark_known_issue

SETTINGS = SimpleNamespace(bind_host="127.0.0.1", local_api_key=None)


def create_key_client(key_id):
    return access.Client(f"key {key_id}", keys.ApiKey(key_id, f"key{key_id}", b"", 100, 100, 0.0))


@mark_known_issue("All keys share one budget for their unread responses")
def test_slow_readers_leave_room_for_a_large_result_of_another_key(tmp_path):
    def hold_response(key_id):
        with contextlib.suppress(UnavailableError):
            control.open_request(create_key_client(key_id), is_stream=False).hold_response(8 << 20)
            return True
        return False

    control = access.AccessControl(SETTINGS, ApiConfig(), tmp_path / "quotas")
    assert all(map(hold_response, range(1, 16)))

    check_expected(hold_response(16), "a key without any unread response is refused")


@mark_known_issue("A key's load shows only once its requests have run")
async def test_light_key_is_admitted_when_many_keys_start_an_overload_together(tmp_path):
    async def run_lookup(client):
        current_account.set(Account(client.name, 0.0))
        async with control.admit_lookup():
            await asyncio.Event().wait()

    control, light_client = AdmissionControl(tmp_path, 1), create_key_client(1)
    assert not control.is_overloaded(light_client)
    tasks = [asyncio.create_task(run_lookup(create_key_client(2 + index % 100))) for index in range(1000)]
    await asyncio.sleep(0)

    is_refused = control.is_overloaded(light_client)

    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    check_expected(not is_refused, "the first request of a key is refused")


@mark_known_issue("Each address may take 90% of what the others leave")
def test_keyless_clients_leave_a_stream_for_a_key(tmp_path):
    control = access.AccessControl(SETTINGS, ApiConfig(public=True), tmp_path / "quotas")
    with contextlib.ExitStack() as stack:
        counts = [open_streams(stack, control, access.Client(f"192.0.2.{index}")) for index in range(8)]
        assert counts[0] < access.MAX_STREAMS_PER_PROCESS

        stream_count = open_streams(stack, control, create_key_client(1))

    check_expected(stream_count, f"addresses have taken {counts} streams, and a key gets none")


@pytest.mark.slow
@mark_known_issue("On loopback without keys, SQL runs although libseccomp is missing")
async def test_sql_never_runs_without_a_system_call_filter(server, tmp_path, monkeypatch):
    (directory := tmp_path / "modules").mkdir()
    (directory / "pyseccomp.py").write_text('raise RuntimeError("Unable to find libseccomp")')
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")

    async with server.request("/v1/sql", "POST", body={"query": "SELECT 1", "timeout": 120}) as response:
        assert response.status == 200 or "libseccomp" in await response.text()

    check_expected(response.status != 200, "the query has run")


@mark_known_issue("The API has no TLS")
async def test_server_beyond_loopback_takes_no_key_in_clear_text(deployment, leader):
    await leader.save_blocks(0, 100)
    token = await keys.create_key(deployment.store, "alice", 100, 100)
    server = await deployment.start_server(bind_host="0.0.0.0")

    async with server.request("", headers=build_headers(token)) as response:
        check_expected(response.status != 200, f"{response.url.scheme}:// has accepted a key")


@pytest.mark.slow
@mark_known_issue("All processes run as one user")
def test_api_process_cannot_read_the_secret(testbed):
    source = '[sources.Token]\nevents = ["Ping()"]\nchains.main.addresses = "*"\n'
    chain = testbed.start_scripted_chain(head_block=10)
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + source))
    user_ids = {psutil.Process(entry["pid"]).uids().effective for entry in indexer.list_processes("api")}
    assert user_ids

    owner_id = (indexer.data_directory / "secret").stat().st_uid

    check_expected(owner_id not in user_ids, "an API process runs as the owner of the file `secret`")
