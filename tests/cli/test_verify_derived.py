"""`chainfill verify` compares transaction fields and call results, and names those that it cannot."""

import re

import pytest

from chainfill.cli.verify_derived import MAX_PART_EVENTS, join_parts
from chainfill.cli.verify_steps import StoredChain
from chainfill.runtime.errors import ChainfillError
from tests.cli.test_verify_references import run_verify
from tests.harness.scripted_chain import RpcError, build_address, build_log, compute_hash

TOKEN, REVERTING_OWNER = build_address("token"), build_address(7)
SOURCES = f"""
[sources.Token]
events = ["Paid(address indexed owner)"]
chains.main.addresses = ["{TOKEN}"]
transaction_fields = ["from"]
""" + "".join(
    f'[calls.{timing}]\nsource = "Token"\nevent = "Paid"\narguments = ["owner"]\nat = "{timing}"\n'
    'function = "balanceOf(address) returns (uint256 balance)"\n'
    for timing in ("every_event", "first_event", "latest")
)


class Node:
    """Its senders and balances are those of every other `Node`, except in the blocks of `changes`."""

    def __init__(self, testbed):
        self.chain = chain = testbed.start_scripted_chain(head_block=200, finality_depth=50)
        self.changes, self._list_receipts = {}, chain._eth_getblockreceipts
        chain._eth_getblockreceipts, chain._eth_call = self._get_receipts, self._execute_call
        chain._eth_getcode = lambda *_: "0x60"
        for block_number, owner in [(10, 1), (20, 7), (30, 1), (40, 2)]:
            chain.add_log(block_number, build_log(TOKEN, "Paid(address)", [build_address(owner)]))

    def _get_receipts(self, reference):
        is_changed = self.changes.get(self.chain._resolve_block(reference)) == "sender"
        receipts = self._list_receipts(reference)
        return receipts and [item | {"from": build_address(f"sender {is_changed}")} for item in receipts]

    def _execute_call(self, call, block):
        number = self.chain._resolve_block(block if isinstance(block, str) else block["blockHash"])
        if number is None or self.changes.get(number) == "pruned":
            raise RpcError("header not found" if number is None else "missing trie node")
        if not call.get("to"):
            return f"0x{number:064x}"
        if call["data"].endswith(REVERTING_OWNER[2:]):
            raise RpcError("execution reverted")
        return compute_hash(call["data"], number, self.changes.get(number))


def test_derived_rows_are_compared_or_named(testbed):
    node, reference = Node(testbed), Node(testbed)
    indexer = testbed.start_indexer(testbed.write_config(node.chain.format_config("main") + SOURCES))
    indexer.wait_for_status(
        lambda status: status["call_frontier"] == status["transaction_frontier"] == 200, "all derived rows"
    )
    arguments = indexer, indexer.config_path, "--rpc-url", reference.chain.url

    result = run_verify(*arguments)
    assert result.exit_code == 0
    assert result.stdout.splitlines()[1:] == [
        "transaction_fields: 0 differences in 4 rows.",
        "calls.every_event: 0 differences in 4 rows.",
        "calls.first_event: 0 differences in 3 rows.",
        'calls.latest: not compared, since the rows of at = "latest" belong to no block.',
    ]

    reference.changes = {20: "sender", 40: "balance"}
    result = run_verify(*arguments)
    assert result.exit_code == 1
    assert re.findall(r"^different (.*): block (\d+)", result.stdout, re.MULTILINE) == [
        ("(transaction_from)", "20"),
        ("row of calls.every_event", "40"),
        ("row of calls.first_event", "40"),
    ]
    assert "chainfill repair main --from-block 20 --to-block 40" in result.stdout
    result = run_verify(*arguments, "--events-only")
    assert result.exit_code == 0 and result.stdout.count("not compared") == 4

    reference.changes = {10: "pruned"}
    with pytest.raises(ChainfillError, match="Not all rows could be compared"):
        run_verify(*arguments)
    assert run_verify(*arguments, "--from-block", "15").exit_code == 0


def test_row_that_a_first_event_table_lacks_is_reported_once(testbed, monkeypatch):
    def read_without_block_10(self, table_name, *blocks):
        lines = read_call_rows(self, table_name, *blocks).splitlines(keepends=True)
        return b"".join(
            line for line in lines if table_name != "first_event" or not re.search(rb',"?10"?,', line)
        )

    node, read_call_rows = Node(testbed), StoredChain.read_call_rows
    sources = SOURCES.replace("transaction_fields", "chains.main.start_block = 5\ntransaction_fields")
    indexer = testbed.start_indexer(testbed.write_config(node.chain.format_config("main") + sources))
    indexer.wait_for_status(lambda status: status["call_frontier"] == 200, "all calls")
    monkeypatch.setattr(StoredChain, "read_call_rows", read_without_block_10)

    for first_block, expected in (5, ["10"]), (15, ["30"]), (35, []):
        result = run_verify(indexer, indexer.config_path, "--from-block", str(first_block))
        assert re.findall(r"^missing row of calls.first_event: block (\d+)", result.stdout, re.M) == expected
        assert result.exit_code == len(expected)


def test_parts_cover_each_event_and_no_unchecked_block():
    counts = {
        (0, 4): 0,
        (5, 9): 1,
        (10, 19): 0,
        (20, 29): 2,
        (50, 59): 1,
        (60, 69): MAX_PART_EVENTS,
        (80, 89): 0,
    }
    assert list(join_parts(counts)) == [(5, 29), (50, 59), (60, 69)]
