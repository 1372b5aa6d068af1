"""`chainfill export` and `chainfill sql` against an API server."""

import asyncio
import csv
import json
import os
import socket
from datetime import date
from threading import Thread

import pyarrow.parquet
import pytest
from typer.testing import CliRunner

from chainfill.cli.main import app
from chainfill.cli.sql import format_table
from chainfill.query.readers import partitions
from chainfill.runtime.errors import ChainfillError
from tests.api.conftest import deployment, leader, server  # noqa: F401
from tests.api.scripted_leader import build_config
from tests.harness.waiting import wait_until_async
from tests.query.sql.local_engine import has_landlock

# ruff: noqa: F811


async def run_command(url, *arguments):
    arguments = [*map(str, arguments), "--url", url]
    return await asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)


def read_csv(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


@pytest.mark.slow
@pytest.mark.parametrize("partition_rows", [3, 100_000], ids=["many partitions", "one partition"])
async def test_every_format_holds_the_exact_events(server, leader, tmp_path, monkeypatch, partition_rows):
    monkeypatch.setattr(partitions, "MIN_PARTITION_ROWS", partition_rows)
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


@pytest.mark.parametrize("options", [[], ["--overwrite"]])
async def test_file_is_on_the_disk_before_it_gets_its_name(server, tmp_path, monkeypatch, options):
    def record_sync(descriptor):
        status = os.fstat(descriptor)
        synced.append((status.st_ino, status.st_size, path.exists()))

    path, synced = tmp_path / "events.ndjson", []
    monkeypatch.setattr(os, "fsync", record_sync)
    await run_command(server.url, "export", path, *options)
    assert (path.stat().st_ino, path.stat().st_size, False) in synced
    assert any(inode == tmp_path.stat().st_ino and has_name for inode, _, has_name in synced)


async def test_refused_export_leaves_the_existing_file(server, tmp_path):
    path = tmp_path / "output" / "events.csv"
    path.parent.mkdir()
    path.write_text("previous")
    with pytest.raises(ChainfillError, match="--overwrite"):
        await run_command(server.url, "export", path)
    with pytest.raises(ChainfillError, match="unknown event 'Missing'"):
        await run_command(server.url, "export", path, "--overwrite", "--event", "Missing")
    assert {item: item.read_text() for item in path.parent.iterdir()} == {path: "previous"}


async def test_aborted_response_leaves_no_file(tmp_path):
    def answer_request():
        with listener.accept()[0] as connection:
            connection.recv(1 << 16)
            headers = b"HTTP/1.1 200 OK\r\nChainfill-To-Block: 5\r\nTransfer-Encoding: chunked\r\n\r\n"
            connection.sendall(headers + b"3\r\n{}\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        Thread(target=answer_request, daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(ChainfillError, match="ended its response early"):
            await run_command(url, "export", tmp_path / "events.ndjson", "--chain", "test")
    assert not list(tmp_path.iterdir())


async def test_file_that_appears_during_an_export_is_kept(tmp_path):
    def answer_request():
        with listener.accept()[0] as connection:
            connection.recv(1 << 16)
            path.write_text("other export")
            headers = b"Chainfill-To-Block: 5\r\nChainfill-Config-Version: 1\r\nContent-Length: 3"
            connection.sendall(b"HTTP/1.1 200 OK\r\n%b\r\n\r\n{}\n" % headers)

    path = tmp_path / "events.ndjson"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        Thread(target=answer_request, daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(ChainfillError, match="--overwrite"):
            await run_command(url, "export", path, "--chain", "test")
    assert {item: item.read_text() for item in tmp_path.iterdir()} == {path: "other export"}


async def test_file_is_complete_when_it_gets_its_name(server, tmp_path):
    path = tmp_path / "events.ndjson"
    export = asyncio.create_task(run_command(server.url, "export", path))
    while not (path.exists() or export.done()):
        await asyncio.sleep(0)
    first_size = path.stat().st_size
    await export
    assert first_size == path.stat().st_size > 0


@pytest.mark.slow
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


@pytest.mark.slow
async def test_query_result_is_exact_in_every_format(server, leader, tmp_path):
    query = """
        SELECT sum(amount) AS net, count(*) AS n, count(*) > 0 AS n, DATE '2024-05-01' AS day,
            [min(amount)] AS "a,b", '=1,"2"' || chr(10) AS text, '-5' AS digits,
            '' AS empty, NULL::INT AS nothing
        FROM Pool_Swap"""
    amounts = [int(event["args"]["amount"]) for event in leader.list_events(sources=["Pool"])]
    expected = {"net": str(sum(amounts)), "n": len(amounts), "n_2": True, "day": "2024-05-01"}
    expected |= {"a,b": [str(min(amounts))], "text": '=1,"2"\n', "digits": "-5", "empty": "", "nothing": None}
    for suffix in ("parquet", "csv", "ndjson"):
        result = await run_command(server.url, "export", tmp_path / f"sums.{suffix}", "--sql", query)
        assert "test through block 110" in result.stderr
        await run_command(server.url, "export", tmp_path / f"none.{suffix}", "--sql", "SELECT 1 AS a LIMIT 0")
    assert json.loads((tmp_path / "sums.ndjson").read_text()) == expected
    assert pyarrow.parquet.read_table(tmp_path / "sums.parquet").to_pylist() == [
        expected | {"day": date(2024, 5, 1)}
    ]
    texts = {"n": str(len(amounts)), "n_2": "true", "a,b": json.dumps(expected["a,b"]), "nothing": ""}
    assert read_csv(tmp_path / "sums.csv") == [expected | texts | {"text": "'" + expected["text"]}]
    assert pyarrow.parquet.read_table(tmp_path / "none.parquet").to_pydict() == {"a": []}
    assert [(tmp_path / f"none.{suffix}").read_text() for suffix in ("csv", "ndjson")] == ["a\n", ""]


@pytest.mark.slow
@pytest.mark.usefixtures("server")
async def test_query_result_may_exceed_the_limits_on_rows_and_memory(deployment, leader, tmp_path):
    server = await deployment.start_server(build_config("[api]\nsql_memory_mib = 64\nsql_threads = 2"))
    query = "SELECT i, transaction_hash || block_hash AS hashes FROM Pool_Swap, range(5000) AS r(i)"
    await run_command(server.url, "export", tmp_path / "large.parquet", "--sql", query)
    rows = pyarrow.parquet.read_table(tmp_path / "large.parquet")
    assert (len(rows), rows.nbytes > 96 << 20) == (5000 * len(leader.list_events(sources=["Pool"])), True)


@pytest.mark.slow
@pytest.mark.skipif(not has_landlock(), reason="the kernel has no Landlock")
async def test_sort_that_exceeds_the_memory_limit_spills_and_leaves_no_file(deployment, tmp_path):
    async def has_no_spill_file():
        return not any(deployment.directory.glob("cache/api/*/spill/*/*"))

    server = await deployment.start_server(build_config("[api]\nsql_memory_mib = 64\nsql_threads = 1"))
    query = "SELECT i, repeat('x', 100) || i AS text FROM range(1000000) AS r(i) ORDER BY i DESC"
    await run_command(server.url, "export", tmp_path / "sorted.parquet", "--sql", query)
    assert pyarrow.parquet.read_table(tmp_path / "sorted.parquet")["i"].to_pylist() == [*range(10**6)][::-1]
    async with server.request("/v1/sql", "POST", body={"query": query, "format": "csv"}) as response:
        assert await response.content.readline() == b"i,text\n" and not await has_no_spill_file()
    await wait_until_async(has_no_spill_file, timeout=60)


@pytest.mark.slow
@pytest.mark.parametrize("suffix", ["parquet", "csv", "ndjson"])
async def test_query_that_fails_after_many_rows_leaves_no_file(server, tmp_path, suffix):
    (directory := tmp_path / "output").mkdir()
    query = (
        "SELECT if(i < 900000, repeat('x', 50), error('row ' || i || ' is bad')) FROM range(1000000) AS r(i)"
    )
    with pytest.raises(ChainfillError, match="row 900000 is bad"):
        await run_command(server.url, "export", directory / f"rows.{suffix}", "--sql", query)
    assert not list(directory.iterdir())


@pytest.mark.slow
async def test_reorg_after_the_first_rows_gives_the_result_of_the_new_branch(server, leader, tmp_path):
    async def has_received_rows():
        return any(path.stat().st_size for path in tmp_path.glob(".chainfill-export-*/*"))

    query = """
        SELECT (SELECT sum(amount) FROM Pool_Swap) AS net FROM range(2000000) AS r(i)
        WHERE sleep_ms(if(i = 1990000, 1500, 0)) IS NULL"""
    command = asyncio.create_task(run_command(server.url, "export", tmp_path / "net.csv", "--sql", query))
    await wait_until_async(has_received_rows, timeout=120)
    await leader.reorganize(102, length=9)
    await command
    net = sum(int(event["args"]["amount"]) for event in leader.list_events(sources=["Pool"]))
    lines = (tmp_path / "net.csv").read_text().splitlines()
    assert (len(lines), set(lines)) == (2_000_001, {"net", str(net)})
