"""`transaction_fields` with real processes: on anvil against its own receipts, and through a portal."""

import contextlib
import re
import shutil

from psycopg.errors import UndefinedColumn, UndefinedTable

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.model.config.derived import TRANSACTION_FIELDS
from chainfill.testbed.postgres import PostgresServer
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_prune import run_prune
from tests.end_to_end.test_repair import run_repair
from tests.harness.anvil import Anvil
from tests.sinks.postgres_copy import PostgresCopy

CONFIG = """
[chains.local]
chain_id = 31337
rpc_urls = ["{url}"]

[sources.Token]
events = ["Transfer(address indexed from, address indexed to, uint256 value)"]
chains.local.addresses = "*"
transaction_fields = {fields}
"""
PAYABLE_ADDRESS = "0x" + "00" * 19 + "99"


def wait_for_transactions(indexer, head_hash):
    return indexer.wait_for_status(
        lambda status: (
            (status["watermark_hash"], status["transaction_frontier"]) == (head_hash, status["watermark"])
        ),
        "all transactions",
    )


def test_fields_equal_those_of_anvil_through_apply_and_a_reorg(testbed):
    anvil = Anvil(testbed.directory)
    testbed.call_on_exit(anvil.close)
    anvil.wait_until_ready()
    eth, transfer_topic = anvil.web3.eth, anvil.web3.keccak(text="Transfer(address,address,uint256)").hex()
    # It accepts a payment, and emits Transfer(0, 0, 0).
    anvil.call("anvil_setCode", PAYABLE_ADDRESS, f"0x5f5f7f{transfer_topic}60205fa300")

    def add_transactions(amount):
        token = anvil.deploy("ERC20", 10**30)
        anvil.transact(token.functions.transfer(eth.accounts[1], amount))
        anvil.call("evm_setAutomine", False)
        for index, sender in enumerate(eth.accounts[amount % 4 :][:3]):
            eth.send_transaction({"from": sender, "to": PAYABLE_ADDRESS, "value": amount * 10**19 + index})
        anvil.call("evm_mine")
        anvil.call("evm_setAutomine", True)

    def list_expected(fields):
        rows = []
        for log in eth.get_logs({"fromBlock": 0, "topics": [f"0x{transfer_topic}"]}):
            receipt = eth.get_transaction_receipt(log["transactionHash"])
            values = receipt["from"], receipt["to"], eth.get_transaction(log["transactionHash"])["value"]
            values += receipt["gasUsed"], receipt["effectiveGasPrice"]
            texts = (None if value is None else str(value).lower() for value in values)
            rows.append(
                {name: text for name, text in zip(TRANSACTION_FIELDS, texts, strict=True) if name in fields}
            )
        return rows

    def check_fields(fields):
        wait_for_transactions(indexer, eth.get_block("latest")["hash"].to_0x_hex())
        expected = list_expected(fields)
        assert [event["transaction"] for event in indexer.api.list_events(timeout=60)] == expected
        sent = indexer.api.list_events(timeout=60, **{"transaction.from": eth.accounts[2]})
        assert [event["transaction"] for event in sent] == [
            row for row in expected if row["from"] == eth.accounts[2].lower()
        ]
        columns = ", ".join(f'transaction_{name}::text AS "{name}"' for name in fields)
        query = f"SELECT {columns} FROM local.token_transfer ORDER BY block_number, log_index"
        wait_until(lambda: read_copy(query) == expected, "the fields in the copy", 120)

    def read_copy(query):
        copy.sinks[-1].check_running()
        with contextlib.suppress(UndefinedTable, UndefinedColumn):
            return copy.run_query(query)
        return None

    def format_config(fields):
        return CONFIG.format(url=anvil.url, fields=list(fields))

    add_transactions(1)
    anvil.call("anvil_mine", 100)
    add_transactions(2)
    indexer = testbed.start_indexer(testbed.write_config(format_config([])))
    with PostgresServer(testbed.directory) as server:
        copy = PostgresCopy(server, testbed.directory)
        testbed.call_on_exit(copy.kill_sinks)
        copy.start_sink(indexer.api.url)
        wait_until(lambda: read_copy("SELECT 1 FROM local.token_transfer"), "rows in the copy", 120)
        for fields in ("from", "gas_used"), TRANSACTION_FIELDS:
            output = apply_config(testbed, indexer, format_config(fields), "--wait")
            assert "transaction_fields of source Token changed" in output
            check_fields(fields)
        assert indexer.api.count_rollbacks() == 0
        assert None in [row["to"] for row in list_expected(fields)]

        snapshot_id = anvil.call("evm_snapshot")
        add_transactions(4)
        check_fields(fields)
        anvil.call("evm_revert", snapshot_id)
        add_transactions(5)
        anvil.call("evm_mine")
        check_fields(fields)

        rollback_count = indexer.api.count_rollbacks()
        assert run_repair(indexer, "local", 0, 10).returncode == 0
        assert indexer.api.count_rollbacks() == rollback_count > 0
        assert "transactions and call results of an earlier config" in run_prune(indexer, "--yes")
        wait_until(lambda: run_prune(indexer) == "Nothing to prune.\n", "the end of the prune")
        check_fields(fields)


def test_history_comes_from_the_portal_and_survives_a_restore_and_lost_pages(testbed):
    settings = {"chain.block_count": 3000, "chain.event_count": 6000, "chain.block_time": 0}
    simulator = testbed.start_simulator("small,portal", settings)
    fields = f"transaction_fields = {list(TRANSACTION_FIELDS)}\n"
    simulator.config_path.write_text(
        re.sub(r"\[sources\.\w+\]\n", lambda match: match[0] + fields, simulator.config_path.read_text())
    )
    chain, indexer = simulator.chain, testbed.start_indexer(simulator.config_path)
    expected = [event["transaction"] for event in chain.list_events(transactions=True)]

    def check_events():
        events = wait_until(
            lambda: indexer.api.get_if_available("events", limit=10_000, timeout=60), "a page"
        )
        assert [event["transaction"] for event in events["events"]] == expected

    wait_for_transactions(indexer, chain.get_status()["head_hash"])
    check_events()
    calls = wait_until(
        lambda: indexer.api.get("activity")["calls_by_purpose"].get("transactions"), "the counts"
    )
    assert calls < len({event["block_number"] for event in chain.list_events()}) / 2

    arguments = testbed.directory / "metadata.backup", indexer.data_directory, testbed.directory / "segments"
    back_up_metadata(*arguments)
    indexer.stop()
    shutil.rmtree(indexer.data_directory)
    (indexer.data_directory / "objects").mkdir(parents=True)
    restore_metadata(*arguments)
    paths = list((indexer.data_directory / "objects").rglob("*.derived"))
    assert paths
    max(paths, key=lambda path: path.stat().st_size).unlink()
    indexer.start()
    check_events()
