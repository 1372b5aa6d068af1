"""`[calls]` tables through a stall, a reorg, `repair`, `apply` and lost objects, in SQL and in the copy."""

import shutil

import pytest
from eth_hash.auto import keccak

from chainfill.testbed.http import HttpError, request_json
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_prune import run_prune
from tests.end_to_end.test_repair import run_repair
from tests.harness.scripted_chain import RpcError, build_address, build_log, compute_hash

TOKEN, REVERTING_OWNER = build_address("token"), build_address(7)
TIMINGS = "first_event", "every_event", "latest"
LATEST_SELECTOR = f"0x{keccak(b'latest(address)')[:4].hex()}"
REVERT_REASON = "reverted: no\ufffdowner"


class Ledger:
    """A token whose balances differ in every block, except for the function `latest`."""

    def __init__(self, chain):
        self.chain, self.payments, self.call_count, self.pruned_blocks = chain, [], 0, ()
        chain._eth_call, chain._eth_getcode = self._execute_call, lambda address, block: "0x60"

    def format_config(self, timings=TIMINGS, events=("Paid(address indexed owner)",), output="balance"):
        tables = (
            f'[calls.{timing}]\nsource = "Token"\nevent = "Paid"\narguments = ["owner"]\nat = "{timing}"\n'
            f'function = "{timing}(address) returns (uint256 {output})"\n'
            for timing in timings
        )
        source = f'[sources.Token]\nevents = {list(events)}\nchains.main.addresses = ["{TOKEN}"]\n'
        return self.chain.format_config("main") + source + "".join(tables)

    def add_payment(self, block_number, owner):
        self.payments.append((block_number, build_address(owner)))
        self.chain.add_log(block_number, build_log(TOKEN, "Paid(address)", [build_address(owner)]))

    def list_expected_rows(self, timing):
        rows = {}
        for number, owner in sorted(self.payments):
            block = "latest" if timing == "latest" else self.chain.get_block_hash(number)
            balance, error = int(compute_hash(owner, block), 16), None
            if owner == REVERTING_OWNER:
                balance, error = None, REVERT_REASON
            rows.setdefault((owner, number * (timing == "every_event")), (number, owner, balance, error))
        return sorted(rows.values())

    def _execute_call(self, call, block):
        owner, block = f"0x{call['data'][-40:]}", block if isinstance(block, str) else block["blockHash"]
        if (number := self.chain._resolve_block(block)) is None:
            raise RpcError("header for hash not found")
        block = self.chain.get_block_hash(number)
        if number in self.pruned_blocks:
            raise RpcError("missing trie node")
        self.call_count += 1
        if owner == REVERTING_OWNER:
            raise RpcError("execution reverted: no\0owner")
        return compute_hash(owner, "latest" if call["data"].startswith(LATEST_SELECTOR) else block)


def test_calls_follow_every_change(testbed, copy):
    chain = testbed.start_scripted_chain(head_block=200, finality_depth=50)
    ledger = Ledger(chain)

    def run_sql(query, timeout=120, **fields):
        body = {"query": query, "timeout": timeout, **fields}
        return request_json(f"{indexer.api.url}/v1/sql", body=body, timeout=180)["rows"]

    def check_tables(timings=TIMINGS, output="balance"):
        head_hash = chain.get_block_hash(chain.head_block)
        indexer.wait_for_status(lambda status: status["watermark_hash"] == head_hash, "the head")
        for timing in timings:
            expected = ledger.list_expected_rows(timing)
            query = f"SELECT block_number::INT, owner, {output}, call_error FROM main.{timing} ORDER BY 1, 2"
            assert [(*row[:2], row[2] and int(row[2]), row[3]) for row in run_sql(query)] == expected
            wait_for_copy(timing, output, query, expected)

    def wait_for_copy(name, column, query, expected):
        wait_until(lambda: read_copy(name, column, query) == expected, f"{name} in the copy", 120)

    def read_copy(name, column, query):
        copy.sinks[-1].check_running()
        columns = "SELECT 1 FROM information_schema.columns WHERE table_name = %s AND column_name = %s"
        return copy.run_query(columns, name, column) and [
            tuple(row.values()) for row in copy.run_query(query)
        ]

    for index in range(600):
        ledger.add_payment(20 + index // 4, index % 400)
    ledger.pruned_blocks = [100]
    indexer = testbed.start_indexer(testbed.write_config(ledger.format_config()))
    copy.start_sink(indexer.api.url)

    status = indexer.wait_for_status(
        lambda status: (
            status["call_frontier"] == 99 and (status["derived_stall_reason"] or "").count("block 100") == 2
        ),
        "the stall",
    )
    assert status["watermark"] == 200 and "archive endpoint" in status["derived_stall_reason"]
    check_tables(["latest"])
    assert run_sql("SELECT count(*)::INT FROM first_event", to_block=99) == [[320]]
    assert run_sql("SELECT count(*)::INT FROM every_event WHERE block_number >= 101") == [[276]]
    for timing in TIMINGS[:2]:
        with pytest.raises(HttpError, match="contract calls of block 100"):
            run_sql(f"FROM {timing}", timeout=0)
    ledger.pruned_blocks = ()
    check_tables()
    assert indexer.api.get_status()["call_frontier"] == 200

    ledger.add_payment(201, "moved")
    ledger.add_payment(202, "dropped")
    chain.head_block = 203
    check_tables()
    with chain._lock:
        chain.reorganize(200)
        del ledger.payments[-2:]
        ledger.add_payment(203, "moved")
    check_tables()

    ledger.add_payment(10, "moved")
    assert run_repair(indexer, "main", 10, 10).returncode == 0
    check_tables()

    call_count = ledger.call_count
    events = "Paid(address indexed owner)", "Closed()"
    apply_config(testbed, indexer, ledger.format_config(TIMINGS[:2], events, "amount"), "--wait")
    check_tables(TIMINGS[:2], "amount")
    assert ledger.call_count == call_count
    assert "call results of an earlier config" in run_prune(indexer, "--yes")
    wait_until(lambda: "call results" not in run_prune(indexer), "the prune", 120)
    wait_until(lambda: not read_copy("latest", "owner", "SELECT 1"), "the drop of the table", 120)

    indexer.stop()
    paths = list((indexer.data_directory / "objects").rglob("*.derived"))
    assert paths
    for path in paths:
        path.unlink()
    shutil.rmtree(indexer.data_directory / "cache", ignore_errors=True)
    indexer.config_path.write_text(ledger.format_config(TIMINGS[:2], events, "amount"))
    indexer.start()

    def is_readable():
        try:
            return run_sql("SELECT count(*) FROM first_event, every_event")
        except HttpError as error:
            assert error.status == 503
            return False

    wait_until(is_readable, "the repair of the lost objects", 120)
    check_tables(TIMINGS[:2], "amount")
