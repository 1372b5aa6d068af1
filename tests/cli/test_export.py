"""`chainfill export` and `chainfill sql` against an API server."""

import asyncio
import csv
import itertools
import json
import socket
from dataclasses import replace
from threading import Thread

import duckdb
import pyarrow.parquet
import pytest
from typer.testing import CliRunner

from chainfill.abi import EventRenderer, parse_signature
from chainfill.cli import export_parts
from chainfill.cli.main import app
from chainfill.cli.sql import format_table
from chainfill.errors import ChainfillError
from chainfill.query.sql.export import write_file
from chainfill.query.sql.parquet_concatenation import concatenate_parquet
from chainfill.query.sql.tables import EventTable
from tests.abi.generators import encode_log
from tests.api.conftest import deployment, leader, server  # noqa: F401
from tests.logs.builders import build_batch

# ruff: noqa: F811


async def run_command(url, *arguments):
    arguments = [*map(str, arguments), "--url", url]
    return await asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)


def read_csv(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


@pytest.mark.parametrize("first_part_events", [3, 100_000], ids=["many parts", "one part"])
async def test_every_format_holds_the_exact_events(server, leader, tmp_path, monkeypatch, first_part_events):
    monkeypatch.setattr(export_parts, "FIRST_PART_EVENTS", first_part_events)
    monkeypatch.setattr(export_parts, "MAX_CONCURRENT_PARTS", 2)
    for name in ("swaps.parquet", "swaps.csv", "swaps.ndjson"):
        await run_command(server.url, "export", tmp_path / name, "--event", "Swap", "--from-block", 5)
    expected = leader.list_events(5, sources=["Pool"])
    assert [json.loads(line) for line in (tmp_path / "swaps.ndjson").read_text().splitlines()] == expected
    rows = pyarrow.parquet.read_table(tmp_path / "swaps.parquet").to_pylist()
    for event, row, line in zip(expected, rows, read_csv(tmp_path / "swaps.csv"), strict=True):
        for name in ("block_number", "log_index", "transaction_hash", "address", "finalized", *event["args"]):
            assert row[name] == (event | event["args"])[name]
            assert line[name] == str(row[name]).lower()

    await run_command(server.url, "export", tmp_path / "all.parquet", "--to-block", "finalized")
    rows = pyarrow.parquet.read_table(tmp_path / "all.parquet").to_pylist()
    assert [(row["event"], json.loads(row["args"])) for row in rows] == [
        (event["event"], event["args"]) for event in leader.list_events(0, 100)
    ]

    await run_command(server.url, "export", tmp_path / "none.parquet", "--event", "Swap", "--to-block", 1)
    assert pyarrow.parquet.read_table(tmp_path / "none.parquet")["amount"].to_pylist() == []


async def test_refused_export_leaves_the_existing_file(server, tmp_path):
    path = tmp_path / "output" / "events.csv"
    path.parent.mkdir()
    path.write_text("previous")
    with pytest.raises(ChainfillError, match="--overwrite"):
        await run_command(server.url, "export", path)
    with pytest.raises(ChainfillError, match="unknown event 'Missing'"):
        await run_command(server.url, "export", path, "--overwrite", "--event", "Missing")
    assert {item: item.read_text() for item in path.parent.iterdir()} == {path: "previous"}


@pytest.mark.parametrize("suffix", ["ndjson", "parquet"])
async def test_aborted_response_leaves_no_file(tmp_path, suffix):
    def answer_requests():
        for reply in [json_reply] * (2 + (suffix == "parquet")) + [aborted_reply]:
            with listener.accept()[0] as connection:
                connection.recv(1 << 16)
                connection.sendall(b"HTTP/1.1 200 OK\r\n" + reply)

    # An Arrow stream that stops between two messages is valid, so only HTTP shows that it was cut off.
    chunk = EventRenderer.arrow_schema.serialize().to_pybytes() if suffix == "parquet" else b"{}\n"
    numbers = ("watermark", "finalized_block", "to_block", "start_block", "branch_epoch", "event_count")
    fields = dict.fromkeys(numbers, 0) | {"sources": [], "config_version": "a"}
    json_reply = b"Connection: close\r\n\r\n" + json.dumps(fields).encode()
    aborted_reply = b"Chainfill-Config-Version: a\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n" % (
        len(chunk),
        chunk,
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        Thread(target=answer_requests, daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(ChainfillError, match="ended its response early"):
            await run_command(url, "export", tmp_path / f"events.{suffix}", "--chain", "test")
    assert not list(tmp_path.iterdir())


def test_concatenated_parquet_files_are_read_by_pyarrow_and_duckdb(tmp_path):
    row = {f"column{index}": "text" for index in range(20)}
    rows = [{**row, "number": number, "nested": [{"flag": number % 3 == 0}]} for number in range(3000)]
    table, paths = pyarrow.Table.from_pylist(rows), []
    for start, stop in itertools.pairwise([0, 0, 1, 2000, 2000, 3000]):
        paths.append(tmp_path / str(len(paths)))
        pyarrow.parquet.write_table(table[start:stop], paths[-1], 100, write_page_index=False)
    with (path := tmp_path / "all.parquet").open("wb") as output:
        concatenate_parquet(paths, output)
    assert pyarrow.parquet.read_table(path).to_pylist() == rows
    assert duckdb.read_parquet(str(path)).to_arrow_table().to_pylist() == rows


def test_csv_keeps_formulas_as_text_and_undecodable_logs_raw(tmp_path):
    event = parse_signature("Named(string name, int256 amount, uint8[] codes)")
    names = ["=1+1", " @x", "-2", "'quoted", 'a,"b"\nc']
    logs = [encode_log(event, [name, -5, [1, 2]]) for name in names]
    batch = EventRenderer([("S", [event])]).to_arrow(build_batch([*logs, replace(logs[0], data=b"\1")]), 0)
    path = tmp_path / "events.csv"
    assert write_file([batch], EventTable("test", "S_Named", "S", (event,), event), path, "csv") == 6
    *rows, undecodable = read_csv(path)
    assert [row["name"] for row in rows] == ["'=1+1", "' @x", "'-2", "''quoted", names[-1]]
    assert {(row["amount"], row["codes"], row["raw_data"]) for row in rows} == {("-5", "[1,2]", "")}
    assert (undecodable["raw_data"], json.loads(undecodable["raw_topics"])) == (
        "0x01",
        [f"0x{event.topic0.hex()}"],
    )


async def test_sql_prints_a_table_or_the_refusal(server):
    query = "SELECT block_number AS block, amount FROM Pool_Swap LIMIT 1"
    result = await run_command(server.url, "sql", query, "--to-block", 20)
    assert result.stdout.splitlines() == [
        "block                amount",
        "-----  --------------------",
        "    2  80000000000000000000",
    ]
    assert "1 row, test through block 20" in result.stderr
    with pytest.raises(ChainfillError, match="missing_table"):
        await run_command(server.url, "sql", "FROM missing_table")


def test_table_shows_control_characters_as_escapes():
    result = {"columns": [{"name": "name", "type": "VARCHAR"}], "rows": [["\x1b[2J\x9b"], [None]]}
    assert format_table(result).splitlines()[2:] == ['"\\u001b[2J\\u009b"', "NULL"]
