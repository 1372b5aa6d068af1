"""A restart with a rotated provider key, and the node's own access to its API."""

import contextlib
import os
import subprocess

import pytest

from chainfill.cli.api_options import DEFAULT_API_URL, resolve_api_access
from chainfill.testbed.processes import CHAINFILL_COMMAND
from tests.end_to_end.test_apply import apply_config
from tests.harness.scripted_chain import build_address, build_log

CONTRACT = build_address("contract")
SOURCE = '[sources.{0}]\nevents = ["{0}()"]\nchains.main = {{ addresses = ["' + CONTRACT + '"] }}\n'


@pytest.mark.parametrize("is_applied", [False, True])
def test_rotated_url_loses_no_source(testbed, is_applied):
    revoked, rotated = (
        testbed.start_scripted_chain(head_block=head_block, finality_depth=10) for head_block in (100, 200)
    )
    for chain in (revoked, rotated):
        chain.add_log(20, build_log(CONTRACT, "Ping()"))
        chain.add_log(30, build_log(CONTRACT, "Pong()"))
    rotated.add_log(150, build_log(CONTRACT, "Pong()"))
    config = revoked.format_config("main") + SOURCE.format("Ping")
    full_config = config + SOURCE.format("Pong")
    path = testbed.write_config((config if is_applied else full_config).replace(revoked.url, "${RPC_URL}"))
    indexer = testbed.start_indexer(path, environment={"RPC_URL": revoked.url})
    indexer.wait_for_head()
    if is_applied:
        apply_config(testbed, indexer, full_config, "--wait")

    assert indexer.stop() == 0
    indexer.environment["RPC_URL"] = rotated.url
    indexer.start()
    if is_applied:
        # The file lacks the applied source, so nothing of it counts.
        assert "rpc_urls changed" in indexer.wait_for_watermark(100)["config_warning"]
        apply_config(testbed, indexer, full_config.replace(revoked.url, rotated.url))
    indexer.wait_for_watermark(200)

    assert [event["block_number"] for event in indexer.api.list_events(to_block=190)] == [20, 30, 150]


def test_commands_on_the_node_need_no_api_key(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    chain.add_log(20, build_log(CONTRACT, "Ping()"))
    config_path = testbed.write_config(chain.format_config("main") + SOURCE.format("Ping"))
    indexer = testbed.start_indexer(config_path)
    indexer.wait_for_head()
    url, data_option = indexer.api_urls[0], f"--data-dir={indexer.data_directory}"

    def run_command(*arguments):
        command = [*CHAINFILL_COMMAND, *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, cwd=testbed.directory)

    assert run_command("keys", "create", "alice", data_option).stdout.startswith("cf_")
    assert "HTTP 401" in run_command("status", "--url", url).stderr

    assert "main: live" in run_command("status", data_option).stdout
    assert "HTTP 401" in run_command("status", data_option, "--api-key=unknown").stderr
    # The key of a data directory is not sent to any other URL, here one with a path prefix.
    assert "HTTP 401" in run_command("status", data_option, "--url", f"{url}/v1/..").stderr

    os.symlink(indexer.data_directory, testbed.directory / "chainfill-data")
    assert "main: live" in run_command("status").stdout
    assert "main: live" in run_command("status", "--url", url.replace("127.0.0.1", "localhost")).stdout
    assert run_command("export", "events.ndjson", "--url", url).returncode == 0
    assert len((testbed.directory / "events.ndjson").read_text().splitlines()) == 1

    indexer.stop()
    with contextlib.chdir(testbed.directory):
        assert resolve_api_access(None, None, None) == (DEFAULT_API_URL, None)
