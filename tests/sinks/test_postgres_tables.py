"""The names, types and values of the copy, and the command's messages."""

import contextlib
import subprocess
from decimal import Decimal

import psycopg

from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.scripted_chain import build_address, build_log

CONTRACT = build_address(0)
LONG_NAME = "Long" * 20
TYPES = [
    "uint256",
    "int256",
    "uint64",
    "int64",
    "bool",
    "string",
    "bytes",
    "(string,uint256)[]",
    "fixed128x2",
]
EVENTS = [
    "Mixed(address indexed from, uint256 xmin, int256 Signed, uint64 u, int64 i, bool flag, string text, "
    "bytes raw, (string note, uint256 amount)[] items, fixed128x2 price)",
    "Ping(uint8 first)",
    f"{LONG_NAME}A()",
    f"{LONG_NAME}B()",
]
TEXTS = ["", 'a,"b"\n\\.\n\r\\N', "'); DROP TABLE x; --", "\\u0000 é😀", "nul\0"]


def build_config(chain, events=EVENTS, source_names=("Token",)):
    sources = (
        f'[sources.{name}]\nevents = {events}\nchains.main.addresses = ["{CONTRACT}"]\n'
        for name in source_names
    )
    return chain.format_config("main") + "".join(sources)


def add_ping(chain, block_number):
    chain.add_log(block_number, build_log(CONTRACT, "Ping(uint8)", types=["uint8"], values=[block_number]))


def run_sink(*arguments):
    return subprocess.run(
        [*CHAINFILL_COMMAND, "sink", "postgres", *arguments], capture_output=True, text=True, timeout=60
    )


def test_values_are_exact(testbed, copy):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    signature, logs = f"Mixed(address,{','.join(TYPES)})", []
    for text in TEXTS:
        values = [
            2**256 - 1,
            -(2**255),
            2**64 - 1,
            -(2**63),
            True,
            text,
            b"\0\1",
            [(text, 2**200)],
            Decimal("-1.25"),
        ]
        logs.append(chain.add_log(5, build_log(CONTRACT, signature, [CONTRACT], types=TYPES, values=values)))
    chain.add_log(6, build_log(CONTRACT, signature, [CONTRACT], types=["uint8"], values=[1]))
    chain.add_log(7, build_log(CONTRACT, f"{LONG_NAME}B()"))
    indexer = testbed.start_indexer(
        testbed.write_config(build_config(chain, source_names=["Token", "Alias"]))
    )
    copy.run_query("ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'")
    copy.start_sink(indexer.api.url)
    copy.wait_for_status(indexer.wait_for_watermark(100))

    *rows, undecodable = copy.run_query("SELECT * FROM main.Token_Mixed ORDER BY block_number, log_index")
    for row, text, log in zip(rows, TEXTS, logs, strict=True):
        stored_text = text.replace("\0", "\ufffd")
        expected = {
            "from": CONTRACT,
            "xmin_argument": 2**256 - 1,
            "signed": -(2**255),
            "u": 2**64 - 1,
            "i": -(2**63),
            "flag": True,
            "text": stored_text,
            "raw": "0x0001",
            "items": [{"note": stored_text, "amount": str(2**200)}],
            "price": Decimal("-1.25"),
            "raw_topics": log["topics"] if "\0" in text else None,
            "raw_data": log["data"] if "\0" in text else None,
        }
        assert {name: row[name] for name in expected} == expected
        assert row["block_timestamp"].timestamp() == chain.get_timestamp(5)
    assert undecodable["decode_error"] and undecodable["raw_data"] and undecodable["items"] is None
    _, tables = copy.read_snapshot("main")
    assert tables["alias_mixed"] == tables["token_mixed"]
    assert sorted(len(rows) for name, (_, rows) in tables.items() if name.startswith("token_long")) == [0, 1]


def test_nul_in_an_array_loads_into_a_sql_ascii_database(testbed, copy):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    chain.add_log(5, build_log(CONTRACT, "Notes(string[])", types=["string[]"], values=[["a\0"]]))
    indexer = testbed.start_indexer(testbed.write_config(build_config(chain, ["Notes(string[] notes)"])))
    query = "UPDATE pg_database SET encoding = pg_char_to_encoding('SQL_ASCII') RETURNING datname"
    assert copy.run_query(query)
    sink = copy.start_sink(indexer.api.url)
    indexer.wait_for_watermark(100)

    def read_notes():
        sink.check_running()
        connection = psycopg.connect(copy.server.url, client_encoding="UTF8")
        with contextlib.suppress(psycopg.errors.UndefinedTable), connection:
            return connection.execute("SELECT notes FROM main.token_notes").fetchall()

    assert wait_until(read_notes, "the row") == [(["a\ufffd"],)]


def test_changes_keep_views_and_unchanged_rows(testbed, copy):
    chain = testbed.start_scripted_chain(head_block=200, finality_depth=10)
    for block_number in 5, 150, 195:
        add_ping(chain, block_number)
    indexer = testbed.start_indexer(testbed.write_config(build_config(chain)))
    copy.start_sink(indexer.api.url, "--finalized")

    def read_pings(column):
        status = indexer.wait_for_status(lambda status: status["finalized_block"] == 190, "finality")
        copy.wait_for_status({**status, "watermark": 190})
        return [
            row["value"]
            for row in copy.run_query(f"SELECT {column} AS value FROM main.token_ping ORDER BY block_number")
        ]

    versions = read_pings("xmin::text")
    add_ping(chain, 50)
    assert run_repair(indexer, "main", 50, 50).returncode == 0
    assert read_pings("xmin::text")[::2] == versions

    copy.run_query("CREATE VIEW ping_count AS SELECT count(*) FROM main.token_ping")
    apply_config(testbed, indexer, build_config(chain, ["Ping(uint8 second)"]), "--wait")
    assert read_pings("second") == [5, 50, 150]
    assert copy.run_query("SELECT * FROM ping_count") == [{"count": 3}]

    copy.kill_sinks()
    copy.run_query("DROP TABLE main.token_ping CASCADE")
    copy.start_sink(indexer.api.url, "--finalized")
    assert read_pings("second") == [5, 50, 150]


def test_refusals_name_their_cause(testbed, copy):
    chain = testbed.start_scripted_chain(head_block=20)
    url = testbed.start_indexer(testbed.write_config(build_config(chain))).api.url
    copy.run_query("CREATE SCHEMA main; CREATE TABLE main.token_ping AS SELECT 1 AS kept")
    for arguments, message in [
        (["secret-password", "--url", url], "DSN must be"),
        ([copy.server.url + "_other", "--url", url], '"postgres_other" does not exist'),
        ([copy.server.url, "--url", url, "--chain", "base"], "Unknown chain 'base'. The chains are: main"),
        ([copy.server.url, "--url", url], '"token_ping" already exists'),
    ]:
        result = run_sink(*arguments)
        assert result.returncode == 1 and message in result.stderr, result.stderr
        assert "Traceback" not in result.stderr and "secret-password" not in result.stderr
    assert copy.run_query("SELECT * FROM main.token_ping") == [{"kept": 1}]
