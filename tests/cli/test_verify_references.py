"""`chainfill verify` trusts nothing that is stored, and needs no optional field of its reference."""

import re

import pytest
from typer.testing import CliRunner

from chainfill.cli.main import app
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_discovery_repair import (
    CHILD_SOURCES,
    HEAD_BLOCK,
    ROOT_SOURCES,
    add_creation,
    start_chain,
)
from tests.end_to_end.test_repair import run_repair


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
    config = chain.format_config("main") + ROOT_SOURCES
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
