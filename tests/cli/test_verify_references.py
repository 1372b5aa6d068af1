"""`chainfill verify` trusts nothing that is stored, and needs no optional field of its reference."""

import re
import threading

import pytest
from typer.testing import CliRunner

from chainfill.cli import verify_steps
from chainfill.cli.main import app
from chainfill.rpc.errors import RpcError
from chainfill.testbed.http import request_json
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_discovery_repair import (
    CHILD_SOURCES,
    HEAD_BLOCK,
    ROOT_SOURCES,
    add_creation,
    start_chain,
)
from tests.end_to_end.test_repair import run_repair
from tests.harness.configs import disable_block_check


def run_verify(indexer, config_path, *arguments):
    arguments = ["verify", str(config_path), "--url", indexer.api.url, *arguments]
    return CliRunner().invoke(app, arguments, catch_exceptions=False)


@pytest.mark.parametrize("is_false_child", [False, True], ids=["omitted child", "false child"])
def test_printed_repairs_correct_a_child_whose_creation_event_is_stored_right(testbed, is_false_child):
    def set_creation(is_present):
        chain.remove_logs(101)
        if is_present:
            add_creation(chain)

    chain = start_chain(testbed)
    set_creation(not is_false_child)
    # The block check would correct the child before `verify` can report it.
    config = disable_block_check(chain.format_config("main")) + ROOT_SOURCES
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    set_creation(is_false_child)
    apply_config(testbed, indexer, config + CHILD_SOURCES, "--wait")
    set_creation(not is_false_child)
    (config_path := testbed.directory / "verified.toml").write_text(config + CHILD_SOURCES)

    for arguments in (["--rpc-url", chain.url], ["--receipts"]):
        result = run_verify(indexer, config_path, *arguments)
        assert result.exit_code == 1
        assert f"{'unexpected' if is_false_child else 'missing'} child: block 101" in result.stdout
    for first_block, last_block in re.findall(r"--from-block (\d+) --to-block (\d+)", result.stdout):
        assert run_repair(indexer, "main", first_block, last_block).returncode == 0
    assert run_verify(indexer, config_path, "--rpc-url", chain.url).exit_code == 0


def test_timestamps_come_from_headers_if_the_logs_of_the_reference_have_none(testbed):
    chain, reference = start_chain(testbed), start_chain(testbed)
    get_logs, get_timestamp = reference._eth_getlogs, reference.get_timestamp
    reference._eth_getlogs = lambda fields: [log | {"blockTimestamp": None} for log in get_logs(fields)]
    reference.get_timestamp = lambda number: get_timestamp(number) + (number == 100)
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + ROOT_SOURCES))
    indexer.wait_for_watermark(HEAD_BLOCK)

    result = run_verify(indexer, indexer.config_path, "--rpc-url", reference.url)

    assert re.findall(r"^\w+ \((\w+)\): block (\d+)", result.stdout, re.MULTILINE) == [
        ("block_timestamp", "100")
    ]


@pytest.mark.parametrize("arguments", [[], ["--receipts"]], ids=["logs", "receipts"])
def test_reference_that_answers_only_for_headers_is_an_error(testbed, monkeypatch, arguments):
    chain, reference, is_finished = start_chain(testbed), start_chain(testbed), threading.Event()
    testbed.call_on_exit(is_finished.set)
    reference._eth_getlogs = reference._eth_getblockreceipts = lambda *_: is_finished.wait()
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + ROOT_SOURCES))
    indexer.wait_for_watermark(HEAD_BLOCK)
    monkeypatch.setattr(verify_steps, "STALL_TIMEOUT_SECONDS", 0)

    with pytest.raises(RpcError, match=r"Cannot read the reference: .*time"):
        run_verify(indexer, indexer.config_path, "--rpc-url", reference.url, *arguments)


def test_receipts_that_fail_their_root_are_never_the_reference(testbed, monkeypatch):
    settings = {"chain.block_count": 300, "chain.event_count": 1_500, "chain.block_time": 0}
    simulator = testbed.start_simulator("small", settings, arguments=["--endpoint", "default"] * 2)
    honest_url, damaged_url = simulator.chain.get_status()["rpc_urls"]
    text = re.sub(r"rpc_urls = \[[^]]*]", f'rpc_urls = ["{honest_url}"]', simulator.config_path.read_text())
    simulator.config_path.write_text(text)
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_status(lambda status: (status["finalized_block"] or 0) >= 200, "block 200 to be final")
    monkeypatch.setattr(verify_steps, "STALL_TIMEOUT_SECONDS", 0)
    arguments = "--to-block", "200", "--receipts", "--rpc-url", damaged_url

    def damage_receipts(share):
        provider = {"receipt_damage_share": share}
        request_json(f"{simulator.chain.url}/control/sim/provider", {"endpoint": 1}, provider)

    damage_receipts(0.2)
    result = run_verify(indexer, simulator.config_path, *arguments)
    assert "sim: 0 differences" in result.stdout and "proven complete for 201 of 201 blocks" in result.stdout
    damage_receipts(1)
    with pytest.raises(RpcError, match=r"Cannot read the reference: .*(receiptsRoot|bloom)"):
        run_verify(indexer, simulator.config_path, *arguments)
