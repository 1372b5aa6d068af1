"""The edits of a query's constants and casts hold on real processes."""

import pytest
from eth_abi import encode

from chainfill.testbed.http import HttpError
from tests.end_to_end.test_timestamps import run_sql
from tests.harness.scripted_chain import build_address, build_log

TOKEN, MIXED_CASE_ADDRESS = build_address(0), "0x" + "aB" * 20


def test_constants_keep_their_case_and_offset(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    data = encode(["string", "string"], [MIXED_CASE_ADDRESS, "2024-05-01 00:30:00+02:00"])
    chain.add_log(20, build_log(TOKEN, "Sent(string,string)") | {"data": f"0x{data.hex()}"})
    source = '[sources.Token]\nevents = ["Sent(string memo, string due)"]\n'
    config = f'{chain.format_config("test")}{source}chains.test.addresses = ["{TOKEN}"]\n'
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(100, chain="test")
    for predicate in (
        f"""s."x y" = '{MIXED_CASE_ADDRESS}'""",
        "due::TIMESTAMP = '2024-04-30 22:30:00'",
        "TRY_CAST(replace(due, '+', ' +') AS TIMESTAMP) = '2024-04-30 22:30:00'",
        "block_timestamp = (block_timestamp + INTERVAL 9 HOUR || '+09:00')::TIMESTAMP",
    ):
        query = f"SELECT count(*) FROM (SELECT *, {{'x y': memo}} AS s FROM Token_Sent) WHERE {predicate}"
        assert run_sql(indexer, query, to_block=50) == [[1]], predicate
    for query in (
        "SELECT hour(cast_to_type('2024-05-01 00:30:00' || '+02', block_timestamp)) FROM Token_Sent",
        "PIVOT Token_Sent ON block_timestamp IN ('2024-05-01') USING count(*) GROUP BY chain",
    ):
        with pytest.raises(HttpError, match="Cast "):
            run_sql(indexer, query, to_block=50)
    query = "PIVOT Token_Sent ON block_number IN (20, 21) USING count(*) GROUP BY chain"
    assert run_sql(indexer, query, to_block=50) == [["test", 1, 0]]
    query = "UNPIVOT (SELECT memo, due FROM Token_Sent) ON TRY_CAST(COLUMNS(*) AS TIMESTAMP)"
    assert run_sql(indexer, query, to_block=50) == [["due", "2024-04-30 22:30:00"]]
