"""Each mistake of an operator ends the command with one message that names it."""

import os
import signal
import socket
import subprocess

import pytest

from chainfill.testbed.processes import CHAINFILL_COMMAND
from tests.harness.scripted_chain import build_address

ADDRESS = build_address("factory")
CONFIG = """
[chains.main]
chain_id = 424242
rpc_urls = ["RPC_URL"]

[sources.Factory]
events = ["event Created(address child)"]
chains.main = { addresses = ["ADDRESS"], start_block = 3 }

[sources.Child]
events = ["event Ping(uint256 value)"]
factories = [{ source = "Factory", event = "Created", parameter = "child" }]
""".replace("ADDRESS", ADDRESS)
CHILD_EVENTS = 'events = ["event Ping(uint256 value)"]'

# Text of the valid config, its replacement, and the fragments that the message must contain.
MISTAKES = {
    "toml_syntax": ("chain_id = 424242", "chain_id = ", ["chainfill.toml", "line 3"]),
    "unknown_key": ("start_block", "strat_block", ["chainfill.toml", "strat_block"]),
    "missing_key": ("chain_id = 424242", "", ["chainfill.toml", "chain_id"]),
    "wrong_type": ("chain_id = 424242", 'chain_id = "main"', ["chainfill.toml", "chain_id"]),
    "short_address": (ADDRESS, ADDRESS[:-1], ["chainfill.toml", "addresses", ADDRESS[:-1]]),
    "unknown_chain": ("chains.main = {", "chains.mian = {", ["chainfill.toml", "mian"]),
    "unknown_type": ("uint256 value", "uint257 value", ["chainfill.toml", "Child", "uint257"]),
    "unknown_parent": ('source = "Factory"', 'source = "Factroy"', ["chainfill.toml", "Factroy"]),
    "unknown_parameter": ('parameter = "child"', 'parameter = "pool"', ["chainfill.toml", "pool"]),
    "missing_abi_file": (CHILD_EVENTS, 'abi = "absent.json"', ["absent.json"]),
    "abi_file_is_not_json": (CHILD_EVENTS, 'abi = "page.html"', ["page.html", "JSON"]),
    "unset_variable": ("RPC_URL", "${CHAINFILL_UNSET_URL}", ["chainfill.toml", "CHAINFILL_UNSET_URL"]),
    "wrong_chain_id": ("424242", "8453", ["8453", "424242"]),
}


@pytest.fixture
def chain(testbed):
    return testbed.start_scripted_chain(head_block=20)


def assert_refused(indexer, *fragments):
    result = subprocess.run(
        [*CHAINFILL_COMMAND, *indexer.arguments], capture_output=True, text=True, timeout=90
    )
    output = result.stdout + result.stderr
    assert result.returncode > 0, output
    assert "Traceback" not in output
    assert len(output.splitlines()) <= 5, output
    for fragment in fragments:
        assert fragment in result.stderr


@pytest.mark.parametrize("mistake", MISTAKES)
def test_config_mistake(testbed, chain, mistake):
    valid_text, replacement, fragments = MISTAKES[mistake]
    (testbed.directory / "page.html").write_text("<html>Not found</html>")
    config = CONFIG.replace(valid_text, replacement).replace("RPC_URL", chain.url)

    assert_refused(testbed.create_indexer(testbed.write_config(config)), *fragments)


def test_missing_config_file(testbed):
    assert_refused(testbed.create_indexer(testbed.directory / "absent.toml"), "absent.toml")


@pytest.mark.parametrize("mode", ["run", "cluster"])
def test_unreachable_endpoint(testbed, mode):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        host = f"127.0.0.1:{closed_socket.getsockname()[1]}"
        config_path = testbed.write_config(CONFIG.replace("RPC_URL", f"http://{host}"))

        assert_refused(testbed.create_indexer(config_path, mode), host)


@pytest.mark.parametrize(("mode", "port_offset"), [("run", 0), ("cluster", 0), ("cluster", 2)])
def test_busy_port(testbed, chain, mode, port_offset):
    indexer = testbed.create_indexer(testbed.write_config(CONFIG.replace("RPC_URL", chain.url)), mode)
    busy_port = indexer.port + port_offset

    with socket.create_server(("127.0.0.1", busy_port)):
        assert_refused(indexer, str(busy_port), "in use")


def test_port_stays_reserved_while_no_api_process_listens(testbed, chain):
    config_path = testbed.write_config(CONFIG.replace("RPC_URL", chain.url))
    first = testbed.start_indexer(config_path)
    os.kill(first.process.pid, signal.SIGSTOP)  # It cannot replace its API processes.
    testbed.call_on_exit(first.kill)
    first.signal_processes("api")

    assert_refused(
        testbed.create_indexer(config_path, name="second", port=first.port), str(first.port), "in use"
    )


def test_second_instance_on_the_same_data_directory(testbed, chain):
    config_path = testbed.write_config(CONFIG.replace("RPC_URL", chain.url))
    first = testbed.start_indexer(config_path)
    first.wait_for_head()
    processes = first.list_processes()

    assert_refused(testbed.create_indexer(config_path), str(first.data_directory))

    chain.head_block += 5
    first.wait_for_watermark(chain.head_block)
    assert first.list_processes() == processes
