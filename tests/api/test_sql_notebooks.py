"""Parameters, Arrow, `wide_integers` and the table `children`, through the API and the commands."""

import io
import json
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet
import pytest

from chainfill.query.derived_tables import children_table
from chainfill.runtime.errors import ChainfillError
from tests.api.scripted_leader import POOL_A, POOL_B
from tests.api.test_sql import fetch_error, fetch_rows, list_swaps, post_query
from tests.cli.test_export import run_command
from tests.model.logs.builders import format_hex

pytestmark = pytest.mark.slow


async def download_result(server, query, **fields):
    async with server.request("/v1/sql", "POST", body={"query": query, **fields}) as response:
        assert response.status == 200, await response.text()
        return await response.read()


async def test_children_table_equals_the_route_before_and_after_a_reorg(server, leader, monkeypatch):
    async def check_children(count):
        result = await post_query(server, "SELECT * EXCLUDE (block_timestamp, chain) FROM test.children")
        names = [column["name"] for column in result["columns"]]
        rows = [dict(zip(names, row, strict=True)) for row in result["rows"]]
        expected = [{name: child[name] for name in names} for child in await server.list_items("children")]
        assert [row | {"args": json.loads(row["args"])} for row in rows] == expected
        assert len(rows) == count

    monkeypatch.setattr(children_table, "PAGE_ROWS", 2)
    await check_children(3)
    pool_a, pool_b = format_hex(POOL_A), format_hex(POOL_B)
    for predicate, expected in {
        f"address = '0x{pool_b[2:].upper()}'": [pool_b],
        "creation_block BETWEEN 2 AND 9 AND source = 'Pool' AND chain = 'test'": [pool_a],
        "source IN ('Factory', 'Pool') AND finalized": [pool_a, pool_b],
        "parent = 'none'": [],
    }.items():
        rows = await fetch_rows(server, f"SELECT address FROM children WHERE {predicate}")
        assert [address for (address,) in rows] == expected
    assert await fetch_rows(server, "SELECT count(*) FROM children", to_block=9) == [[1]]
    joined = "SELECT count(*) FROM Pool_Swap JOIN children USING (address) WHERE creation_block > 2"
    assert await fetch_rows(server, joined) == [
        [sum(swap["address"] != pool_a for swap in list_swaps(leader))]
    ]
    await leader.reorganize(102, 9)
    await server.wait_for_status(watermark=111)
    await check_children(2)


async def test_files_have_the_requested_type_for_wide_integers(server, leader, tmp_path):
    query = "SELECT $1::BIGNUM AS wide, [{'sum': $1::HUGEINT}] AS nested, 7 AS narrow"
    value = 1 - 10**38
    for form, expected in {"text": str(value), "decimal": Decimal(value), "double": -1e38}.items():
        fields = {"parameters": [value], "wide_integers": form}
        stream = await download_result(server, query, format="arrow", **fields)
        file = await download_result(server, query, format="parquet", **fields)
        for table in pa.ipc.open_stream(stream).read_all(), pyarrow.parquet.read_table(io.BytesIO(file)):
            assert table.to_pylist() == [{"wide": expected, "nested": [{"sum": expected}], "narrow": 7}]
            assert type(table["wide"][0].as_py()) is type(expected)
    for file_format in ("arrow", "parquet", "csv"):
        fields = {"format": file_format, "wide_integers": "decimal", "parameters": [value - 1]}
        assert f"value {value - 1}. wide_integers" in (await fetch_error(server, query, **fields))["message"]
    assert "needs the format" in (await fetch_error(server, "SELECT 1", wide_integers="double"))["message"]
    assert await fetch_rows(server, query, format="json", parameters=[1]) == [["1", [{"sum": "1"}], 7]]
    for parameters in ({}, {"format": "arrow", "event": "Swap"}, {"format": "parquet"}):
        error = await server.get_error("events", 400, wide_integers="decimal", **parameters)
        assert "wide_integers" in error["message"]

    amounts = [float(swap["args"]["amount"]) for swap in list_swaps(leader)]
    await run_command(server.url, "export", tmp_path / "a.parquet", "--event=Swap", "--wide-integers=double")
    assert pyarrow.parquet.read_table(tmp_path / "a.parquet")["amount"].to_pylist() == amounts
    options = ["--sql", "SELECT amount, $note AS note FROM Pool_Swap LIMIT $count", "--wide-integers=double"]
    await run_command(server.url, "export", tmp_path / "b.arrow", *options, "-p", "count=2", "-p", "note=0x1")
    rows = pa.ipc.open_stream((tmp_path / "b.arrow").read_bytes()).read_all().to_pylist()
    assert rows == [{"amount": amount, "note": "0x1"} for amount in amounts[:2]]
    options = ["--sql", "SELECT amount * 1e30 FROM Pool_Swap", "--wide-integers=decimal"]
    with pytest.raises(ChainfillError, match="holds 38 digits"):
        await run_command(server.url, "export", tmp_path / "c.csv", *options)
    assert not (tmp_path / "c.csv").exists()
