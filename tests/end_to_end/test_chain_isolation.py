"""An exception in one chain stalls it with its reason, and interrupts no process and no other chain."""

from pathlib import Path

import pytest

from chainfill.cli.status import fetch_statuses
from tests.harness.scripted_chain import build_address, build_log

FAULTS_DIRECTORY = Path(__file__).parents[1] / "harness" / "chain_faults"
CONTRACT = build_address("contract")
PROVIDER_KEY = "s3cretProviderKey"


@pytest.mark.parametrize(
    ("fault", "mode"),
    [
        *((fault, "run") for fault in ("leader", "progress", "dispatcher", "task", "view")),
        ("replica", "cluster"),
    ],
)
def test_exception_stalls_only_its_own_chain(testbed, fault, mode):
    healthy, faulty = (testbed.start_scripted_chain(head_block=5000, finality_depth=10) for _ in range(2))
    config = healthy.format_config("healthy")
    config += faulty.format_config("faulty").replace(faulty.url, faulty.url + "/${PROVIDER_KEY}")
    config += '[sources.Contract]\nevents = ["Ping()"]\n'
    for name, chain in {"healthy": healthy, "faulty": faulty}.items():
        config += f'chains.{name} = {{ addresses = ["{CONTRACT}"] }}\n'
        for block_number in (20, 5005):
            chain.add_log(block_number, build_log(CONTRACT, "Ping()"))
    fault_path = testbed.directory / "fault"
    fault_path.write_text(fault)
    environment = {
        "PYTHONPATH": str(FAULTS_DIRECTORY),
        "CHAINFILL_FAULT_FILE": str(fault_path),
        "PROVIDER_KEY": PROVIDER_KEY,
    }
    indexer = testbed.start_indexer(testbed.write_config(config), mode, environment=environment)

    def assert_follows_head(name, chain):
        chain.head_block = 5020
        indexer.wait_for_watermark(5020, chain=name)
        assert indexer.wait_for_head(chain=name)["stall_reason"] is None
        events = indexer.get_clients(name)[0].list_events(to_block=5010)
        assert [event["block_number"] for event in events] == [20, 5005]

    reason = f"RuntimeError: fault in {fault}"
    indexer.wait_for_status(lambda status: reason in (status["stall_reason"] or ""), reason, 60, "faulty")
    assert [status["chain"] for status in fetch_statuses(indexer.api_urls[0], None)] == ["healthy", "faulty"]
    assert_follows_head("healthy", healthy)

    fault_path.write_text("")
    assert_follows_head("faulty", faulty)
    log = indexer.log_path.read_text()
    assert "Unexpected error" not in log
    assert PROVIDER_KEY not in log
    assert mode == "cluster" or log.count("leads term") == 2
