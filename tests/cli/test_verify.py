"""`chainfill verify` against an indexer whose provider drops logs from the middle of its responses."""

import re

import pytest
from typer.testing import CliRunner

from chainfill.cli.main import app
from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.http import request_json


@pytest.fixture(scope="module")
def deployment(module_testbed):
    settings = {"chain.block_count": 1_500, "chain.event_count": 6_000, "chain.block_time": 0}
    simulator = module_testbed.start_simulator(
        "small,nested", settings, arguments=["--endpoint", "default"] * 3
    )
    chain = simulator.chain
    # The first endpoint's headers hide its omissions too. Otherwise the indexer would store every event.
    for index, provider in enumerate([{"log_faults": [{"share": 0.02}]}, {"dropped_share": 0.02}]):
        request_json(f"{chain.url}/control/sim/provider", {"endpoint": index}, provider)
    dropping_url, receipts_url, complete_url = chain.get_status()["rpc_urls"]
    text = re.sub(r"rpc_urls = \[[^]]*]", f'rpc_urls = ["{dropping_url}"]', simulator.config_path.read_text())
    simulator.config_path.write_text(text)
    verify_config_path = simulator.config_path.with_name("verify.toml")
    verify_config_path.write_text(text.replace(dropping_url, receipts_url))
    indexer = module_testbed.start_indexer(simulator.config_path)
    indexer.wait_for_status(
        lambda status: (status["finalized_block"] or 0) >= 1_400, "block 1,400 to be final"
    )

    def run_verify(*arguments):
        arguments = ["verify", verify_config_path, "--url", indexer.api.url, *arguments]
        return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)

    def list_missing_events(first_block, last_block):
        def list_keys(events):
            return {(event["block_number"], event["log_index"]) for event in events}

        blocks = {"from_block": first_block, "to_block": last_block}
        return sorted(list_keys(chain.list_events(**blocks)) - list_keys(indexer.api.list_events(**blocks)))

    return run_verify, list_missing_events, dropping_url, complete_url


@pytest.mark.parametrize("uses_receipts", [False, True])
def test_lists_exactly_the_missing_events(deployment, uses_receipts):
    run_verify, list_missing_events, _, complete_url = deployment
    result = run_verify(
        "--to-block", 1_400, *(["--receipts"] if uses_receipts else ["--rpc-url", complete_url])
    )

    expected = list_missing_events(0, 1_400)
    listed = re.findall(r"^missing: block (\d+), log (\d+) ", result.stdout, re.MULTILINE)
    assert len(expected) > 50
    assert [(int(block), int(index)) for block, index in listed] == expected[:100]
    assert f"sim: {len(expected):,} differences" in result.stdout
    assert f"chainfill repair sim --from-block {expected[0][0]} --to-block {expected[-1][0]}" in result.stdout
    assert ("proven complete for 1,401 of 1,401 blocks" in result.stdout) == uses_receipts
    assert result.exit_code == 1


def test_succeeds_where_the_reference_agrees(deployment):
    run_verify, _, dropping_url, _ = deployment
    result = run_verify("--rpc-url", dropping_url, "--to-block", 1_399, "--sample", 7, "--sample-blocks", 50)
    assert re.fullmatch(r"sim: 0 differences in [1-9][\d,]* events of 350 blocks.\n", result.stdout)
    assert result.exit_code == 0


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--to-block", 10**9], "above the last finalized block"),
        (["--from-block", 9, "--to-block", 8], "--from-block 9 is above"),
        (["--chain", "other"], "--chain must be one of: sim"),
        (["--rpc-url", "example"], "--rpc-url: expected a URL"),
    ],
)
def test_refuses_bad_options(deployment, arguments, message):
    with pytest.raises(ChainfillError, match=message):
        deployment[0](*arguments)
