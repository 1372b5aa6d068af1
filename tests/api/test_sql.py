import asyncio
import json
import os
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

import pytest

from chainfill.api.auth import keys
from chainfill.api.sql_session import SqlSession
from chainfill.query.sql.engine.statement import find_references, parse_statement
from chainfill.query.sql.sandbox.connection import MAX_NICENESS, SandboxConnection
from chainfill.runtime.fairness.accounts import get_ticket
from tests.api.deployment import find_bulk_service, list_confined_processes
from tests.api.scripted_leader import (
    GENESIS_TIME,
    POOL_A,
    POOL_B,
    POOL_NAME,
    TOKEN_SOURCE_TEXT,
    WALLETS,
    build_config,
)
from tests.api.test_access import build_headers, wait_for_response
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.harness.waiting import wait_until_async
from tests.model.logs.builders import format_hex
from tests.query.sql.local_engine import LocalEngine

pytestmark = pytest.mark.slow

MAX_UINT256 = 2**256 - 1
ENDLESS_QUERY = "SELECT max(hash(i)) FROM range(1000000000000000) AS r(i)"


async def post_query(server, query, expected_status=200, **fields):
    return await server.get("/v1/sql", expected_status, method="POST", body={"query": query, **fields})


async def fetch_rows(server, query, **fields):
    return (await post_query(server, query, **fields))["rows"]


async def fetch_error(server, query, expected_status=400, **fields):
    return (await post_query(server, query, expected_status, **fields))["error"]


def list_swaps(leader, **options):
    return leader.list_events(sources=["Pool"], **options)


def sum_amounts(leader):
    return str(sum(int(event["args"]["amount"]) for event in list_swaps(leader)))


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%d %H:%M:%S")


async def test_tables_hold_the_events_with_types_and_finality(server, leader):
    result = await post_query(server, "SELECT * FROM test.Pool_Swap")
    names = [column["name"] for column in result["columns"]]
    assert [dict(zip(names, row, strict=True)) for row in result["rows"]] == [
        {
            **{name: event[name] for name in names if name in event},
            **event["args"],
            "block_timestamp": format_time(event["block_timestamp"]),
            "chain": "test",
            "decode_error": None,
            "raw_topics": None,
            "raw_data": None,
        }
        for event in list_swaps(leader)
    ]
    assert {"name": "amount", "type": "BIGNUM"} in result["columns"]
    assert (result["to_block"], result["finalized_block"]) == ({"test": 110}, {"test": 100})
    assert result["config_version"] == {"test": (await server.get("events"))["config_version"]}

    sources = (await server.get("sources"))["sources"]
    assert await fetch_rows(server, f"SELECT DISTINCT name FROM {sources[0]['events'][0]['table']}") == [
        [POOL_NAME]
    ]
    assert await fetch_rows(server, "SHOW TABLES") == [
        ["test", "Factory_PoolCreated"],
        ["test", "Pool_Swap"],
        ["test", "events"],
    ]
    joined = "SELECT pool, count(*) FROM pool_swap s JOIN factory_poolcreated ON s.address = pool GROUP BY 1"
    assert dict(await fetch_rows(server, joined)) == Counter(event["address"] for event in list_swaps(leader))


async def test_predicates_that_reach_the_indexes_select_the_right_rows(server, leader):
    pool_a, pool_b, wallet = format_hex(POOL_A), format_hex(POOL_B), format_hex(WALLETS[1])
    swaps = list_swaps(leader)
    cases = {
        f"address = '0x{POOL_A.hex().upper()}'": lambda e: e["address"] == pool_a,
        f"address IN ('{pool_a}', '{pool_b}')": lambda e: e["address"] in (pool_a, pool_b),
        f"address = '{pool_b}' OR sender = '{wallet}'": lambda e: pool_b == e["address"] or wallet in str(e),
        f"address <> '{pool_a}' AND sender = '{wallet}'": lambda e: (
            pool_a != e["address"] and wallet in str(e)
        ),
        f"transaction_hash = '{swaps[5]['transaction_hash']}'": lambda e: (
            swaps[5]["transaction_hash"] in str(e)
        ),
        "address = '0x12'": lambda e: False,
        "block_number > 48 AND block_number < 103": lambda e: 48 < e["block_number"] < 103,
        "block_number < 5 OR block_number > 108": lambda e: not 5 <= e["block_number"] <= 108,
        "block_number < -5": lambda e: False,
        "block_timestamp < '1960-01-01'": lambda e: False,
        "block_timestamp > '9999-01-01'": lambda e: False,
        "block_timestamp BETWEEN '-infinity' AND 'infinity'": lambda e: True,
        "block_number = 500": lambda e: False,
        f"block_timestamp >= '{format_time(GENESIS_TIME + 100)}.5'": lambda e: e["block_number"] > 50,
        f"block_timestamp <= '{format_time(GENESIS_TIME + 100)}'": lambda e: e["block_number"] <= 50,
        "NOT finalized AND amount < -950000000000000000000": lambda e: e["block_number"] > 105,
    }
    for predicate, is_expected in cases.items():
        rows = await fetch_rows(server, f"SELECT block_number, log_index FROM Pool_Swap WHERE {predicate}")
        assert rows == [[e["block_number"], e["log_index"]] for e in swaps if is_expected(e)], predicate
        assert await fetch_rows(server, f"SELECT count(*) FROM Pool_Swap WHERE {predicate}") == [[len(rows)]]
    for first_block in (21, 22, 40, 100):
        query = f"SELECT count(*) FROM Pool_Swap WHERE block_number >= {first_block}"
        assert await fetch_rows(server, query, to_block=20) == [[0]]


async def test_wide_arithmetic_is_exact_or_refused(server, leader):
    amounts = [int(event["args"]["amount"]) for event in list_swaps(leader)]
    total = sum(amounts)
    query = f"""
        SELECT sum(amount), sum(abs(amount)), abs(sum(amount)), min(amount), sum(amount + {MAX_UINT256}),
            bignum_multiply(sum(amount), {MAX_UINT256}), bignum_divide(sum(amount), 7),
            bignum_remainder(sum(amount), 7), sum(block_number)
        FROM Pool_Swap"""
    expected = [total, sum(map(abs, amounts)), -total, min(amounts), total + len(amounts) * MAX_UINT256]
    expected += [total * MAX_UINT256, -(-total // 7), -(-total % 7)]
    expected.append(sum(event["block_number"] for event in list_swaps(leader)))
    assert await fetch_rows(server, query) == [list(map(str, expected))]

    query = "SELECT abs(amount), abs(-1.5) FROM Pool_Swap GROUP BY abs(amount) ORDER BY 1 DESC LIMIT 1"
    result = await post_query(server, query)
    assert (result["columns"][0]["name"], result["rows"]) == ("abs(amount)", [[str(-min(amounts)), "1.5"]])
    query = "SELECT amount::DOUBLE * 2, amount / 1e18, CAST(amount AS DOUBLE) % 2, [amount]"
    query += " FROM Pool_Swap LIMIT 1"
    assert await fetch_rows(server, query) == [[16e19, 80.0, 0.0, [str(amounts[0])]]]

    query = """
        SELECT a > 1e18, a = 1e18, 1e18 < a, a BETWEEN -1.5e3 AND 1e18, a IN (1e18, 1e60), a::DOUBLE = 1e18
        FROM (SELECT '1000000000000000001'::BIGNUM AS a)"""
    assert await fetch_rows(server, query) == [[True, False, True, False, False, True]]

    for expression in (
        "amount > 10 ** log_index",
        "(SELECT count(*) FROM Pool_Swap JOIN (SELECT 0.5e0 AS bound) ON amount > bound)",
        "amount // sqrt(log_index)",
        "(amount / 3)::BIGNUM",
    ):
        error = await fetch_error(server, f"SELECT 'é', {expression} FROM Pool_Swap")
        assert "would round" in error["message"], expression
    assert "out of range" in (await fetch_error(server, "SELECT amount::BIGINT FROM Pool_Swap"))["message"]


async def test_queries_cannot_write_or_leave_the_database(server, tmp_path):
    (tmp_path / "input.csv").write_text("column\nprivate")
    for query in (
        f"SELECT * FROM read_text('{tmp_path}/input.csv')",
        f"SELECT * FROM '{tmp_path}/input.csv'",
        f"SELECT * FROM query('FROM read_csv(''{tmp_path}/input.csv'')')",
        f"COPY (SELECT 1) TO '{tmp_path}/output.csv'",
        f"ATTACH '{tmp_path}/output.db'",
        "SELECT 1; SET enable_external_access = true",
        "CREATE TABLE t AS SELECT 1",
        "SELECT * FROM enable_logging()",
        "SELECT * FROM datasets",
        "SELEC 1",
        "",
    ):
        error = await fetch_error(server, query)
        assert error["code"] == "invalid_request" and "private" not in error["message"]
    assert not list(tmp_path.glob("output*"))
    assert "`limit`" in (await fetch_error(server, "SELECT 1", limit=1))["message"]
    assert (await fetch_error(server, "SELECT 1", 404, to_block={"other": 1}))["code"] == "unknown_chain"


async def test_limits_refuse_a_query_and_the_next_one_works(deployment):
    limits = "[api]\nsql_timeout_seconds = 4\nsql_memory_mib = 64\nsql_max_rows = 10\nsql_threads = 1"
    server = await deployment.start_server(build_config(limits))
    assert len(await fetch_rows(server, "FROM range(10)")) == 10
    for query, message in {
        "FROM range(1000000000000)": "more than 10 rows",
        "SELECT count(DISTINCT i) FROM range(1000000000) AS r(i)": "memory limit",
        ENDLESS_QUERY: "time limit",
    }.items():
        assert message in (await fetch_error(server, query))["message"]
    assert await fetch_rows(server, "SELECT ';' -- a\n; -- b") == [[";"]]


async def test_running_query_leaves_lookups_alone_and_ends_with_its_request(server):
    async def list_busy_engines():
        return [worker for worker in list_confined_processes() if worker.cpu_times().user > 0.5]

    request = asyncio.create_task(post_query(server, ENDLESS_QUERY))
    (process,) = await wait_until_async(list_busy_engines, timeout=120)
    assert len((await server.get("events", limit=5))["events"]) == 5
    assert not request.done()
    request.cancel()
    await wait_until_async(lambda: not process.is_running(), "the end of the engine", timeout=10)


@pytest.mark.parametrize(
    ("query", "expected_chain"),
    [
        ("FROM Base.Pool_Swap", "base"),
        ('FROM "base"."Pool_Swap"', "base"),
        ("FROM -- not only on base.\nPool_Swap", None),
        ("FROM /* also base.*/Pool_Swap", None),
    ],
)
def test_only_a_qualifier_restricts_a_table_to_one_chain(query, expected_chain):
    references = find_references(parse_statement(LocalEngine().database.parser, query)).tables
    assert [chain or None for chain, name in references if name == "pool_swap"] == [expected_chain]


async def test_incomplete_range_is_refused(deployment, leader):
    await leader.save_blocks(0, 49)
    server = await deployment.start_server()
    await server.wait_for_status(watermark=49)
    query = "SELECT max(block_number) FROM Pool_Swap"
    for to_block in ("latest", {"test": 50}):
        error = await fetch_error(server, query, 503, to_block=to_block, timeout=0)
        assert (error["code"], error["watermark"]) == ("incomplete_range", 49)
    assert await fetch_rows(server, query, to_block="watermark") == [[48]]
    assert await fetch_rows(server, query, to_block={"test": 20}) == [[20]]
    assert (await fetch_rows(server, "DESCRIBE Pool_Swap"))[0][:2] == ["block_number", "BIGINT"]


@pytest.mark.parametrize("step", ["_pin_chain", "_answer_calls"], ids=["before the scan", "after the result"])
async def test_reorg_during_a_query_gives_the_new_branch(server, leader, monkeypatch, step):
    query, old_sum = "SELECT sum(amount) FROM Pool_Swap", sum_amounts(leader)
    assert await fetch_rows(server, query) == [[old_sum]]
    run_step = getattr(SqlSession, step)

    async def run_step_and_reorganize(session, *arguments):
        result = await run_step(session, *arguments)
        monkeypatch.setattr(SqlSession, step, run_step)
        await leader.reorganize(102, length=9)
        await server.wait_for_status(state="live", watermark=111)
        # `latest` trails the watermark until a report confirms the new branch, which a number waits for.
        await server.get("events", from_block=111, to_block=111, timeout=60)
        return result

    monkeypatch.setattr(SqlSession, step, run_step_and_reorganize)
    rows = await fetch_rows(server, query)

    assert sum_amounts(leader) != old_sum
    assert rows == [[sum_amounts(leader)]]


async def test_unconfirmed_head_is_refused_and_finalized_blocks_stay_readable(server, leader):
    query = "SELECT max(block_number) FROM Pool_Swap"
    leader.is_reporting = False
    await asyncio.sleep(5.1)
    assert (await fetch_error(server, query, 503, timeout=0))["code"] == "stale_head"
    assert await fetch_rows(server, query, to_block="finalized") == [[100]]


async def test_missing_object_is_an_error_and_never_fewer_rows(server, deployment):
    for path in deployment.objects.path.rglob("*.parquet"):
        path.unlink()
    error = await fetch_error(server, "SELECT count(*) FROM Pool_Swap", 503)
    assert "fetched again" in error["message"]


@pytest.mark.usefixtures("server")
async def test_table_of_a_pending_source_is_refused_while_the_others_answer(deployment, leader):
    config = build_config(TOKEN_SOURCE_TEXT)
    await leader.propose_config(config)
    server = await deployment.start_server(config)
    assert await fetch_rows(server, "SELECT sum(amount) FROM Pool_Swap") == [[sum_amounts(leader)]]
    assert (await fetch_error(server, "FROM Token_Transfer", 503, timeout=0))["code"] == "incomplete_range"


async def test_unknown_table_error_refers_to_the_list_of_tables(server):
    message = (await fetch_error(server, "SELECT * FROM swap"))["message"]
    assert "swap does not exist" in message and message.endswith("SHOW TABLES lists them.")


async def test_error_that_cuts_a_character_is_reported(server):
    error = await fetch_error(server, "SELECT strftime(block_timestamp, '%Y %月') FROM events")
    assert "%Y %月" in error["message"]


async def test_events_table_has_every_event_as_the_api_labels_it(server, leader):
    names = ["block_number", "log_index", "address", "source", "event", "finalized"]
    result = await post_query(server, f"SELECT {', '.join(names)}, args FROM test.events")
    assert [[*row[:-1], json.loads(row[-1])] for row in result["rows"]] == [
        [event[name] for name in (*names, "args")] for event in leader.list_events()
    ]
    assert result["columns"][-1] == {"name": "args", "type": "JSON"}
    query = "SELECT sum((args->>'amount')::BIGNUM) FROM events WHERE event = 'Swap' AND source = 'Pool'"
    assert await fetch_rows(server, query) == [[sum_amounts(leader)]]
    query = "SELECT count(*) FROM events WHERE event IN ('PoolCreated', 'Unknown') AND args IS NOT NULL"
    assert await fetch_rows(server, query) == [[3]]


@pytest.mark.usefixtures("server")
async def test_query_that_excludes_a_dead_chain_is_answered(deployment, leader):
    dead_chain = f"""
        [chains.dead]
        chain_id = 78
        rpc_urls = ["http://127.0.0.1:1"]
        [sources.Factory.chains.dead]
        addresses = ["{format_hex(POOL_A)}"]"""
    server = await deployment.start_server(build_config(dead_chain))
    count = "SELECT count(*) FROM Pool_Swap"
    for query in (
        f"{count} WHERE chain = 'test'",
        f"{count} WHERE chain <> 'dead' AND block_number >= 0",
        f"{count} WHERE upper(chain) IN ('TEST', 'BASE')",
        f"{count} WHERE (chain = 'test' AND log_index >= 0) OR (chain = 'base' AND log_index = 1)",
        f"{count} s JOIN Factory_PoolCreated USING (chain) WHERE s.address = pool AND chain = 'test'",
        "SELECT n FROM (SELECT chain, count(*) AS n FROM Pool_Swap GROUP BY 1) WHERE chain = 'test'",
        "SELECT count(*) FROM events WHERE chain = 'test' AND event = 'Swap'",
        "WITH events AS (FROM test.Pool_Swap) SELECT count(*) FROM events",
    ):
        result = await post_query(server, query)
        assert (result["rows"], result["to_block"]) == ([[len(list_swaps(leader))]], {"test": 110}), query
    for query in (count, f"{count} WHERE chain = 'dead'", f"{count} WHERE chain = 'test' OR log_index = 1"):
        assert (await fetch_error(server, query, 503, timeout=0))["code"] == "incomplete_range"
    assert await fetch_rows(server, count, chain="test") == [[len(list_swaps(leader))]]
    assert "does not exist" in (await fetch_error(server, "FROM test.events", chain="dead"))["message"]
    assert (await fetch_error(server, count, 404, chain="other"))["code"] == "unknown_chain"


def search_memory(process, content):
    with open(f"/proc/{process.pid}/mem", "rb", buffering=0) as memory:
        for region in process.memory_maps(grouped=False):
            start, stop = (int(address, 16) for address in region.addr.split("-"))
            if region.perms.startswith("rw") and region.rss:
                for offset in range(start, stop, 1 << 24):
                    if content in os.pread(
                        memory.fileno(), min(stop - offset, (1 << 24) + len(content)), offset
                    ):
                        return True
    return False


async def test_processes_that_run_sql_are_confined_and_hold_no_secret(server, deployment, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secret := "secret-of-the-bucket")
    monkeypatch.setattr("chainfill.api.sql_session.MAX_DIRECT_SCANS", 0)
    assert await fetch_rows(server, "SELECT count(*) > 0 FROM Pool_Swap WHERE log_index > 0") == [[True]]
    # Whatever has the node's settings has the paths in them.
    secrets = secret.encode(), deployment.metadata.path.name.encode()
    assert all(search_memory(find_bulk_service(), content) for content in secrets)
    processes = list_confined_processes()
    assert len(processes) >= 2
    for process in processes:
        assert "Seccomp:\t2" in Path(f"/proc/{process.pid}/status").read_text()
        assert not any(search_memory(process, content) for content in secrets)
        targets = [os.readlink(path) for path in Path(f"/proc/{process.pid}/fd").iterdir()]
        assert all(target.startswith(("socket:", "pipe:")) for target in targets)


async def test_query_sees_nothing_of_an_earlier_one(server):
    for query in ("SELECT missing FROM test.Pool_Swap", "SELECT sum(error('private')::INT) FROM Pool_Swap"):
        await fetch_error(server, query)
    await fetch_rows(server, "SELECT count(*) FROM test.events")
    names = "SELECT view_name FROM duckdb_views UNION ALL SELECT table_name FROM duckdb_tables"
    for _ in range(3):
        assert await fetch_rows(server, names) == []


async def test_endless_queries_of_one_key_neither_block_nor_outrank_those_of_another(server, deployment):
    async def post_with_key(token, query):
        async with server.request("/v1/sql", "POST", build_headers(token), {"query": query}) as response:
            return (await response.json()).get("rows")

    async def has_two_demoted_engines():
        return sum(process.nice() == MAX_NICENESS for process in list_confined_processes()) >= 2

    heavy, light = [await keys.create_key(deployment.store, name, 1000, max_streams=1) for name in "ab"]
    await wait_for_response(server, 401, "unknown")
    await wait_until_async(lambda: post_with_key(light, "SELECT 1"), timeout=120)
    requests = [asyncio.create_task(post_with_key(heavy, ENDLESS_QUERY)) for _ in range(6)]
    try:
        await wait_until_async(has_two_demoted_engines, timeout=25)
        assert await post_with_key(light, "SELECT 1") == [[1]]
        assert await has_two_demoted_engines()
    finally:
        for request in requests:
            request.cancel()


@mark_known_issue("A confined process serves one key after another")
async def test_sql_process_serves_only_one_key(deployment, server, monkeypatch):
    clients_by_pid, initialize = {}, SandboxConnection.__init__

    def record_client(connection, reader, writer, pid):
        clients_by_pid.setdefault(pid, set()).add(get_ticket().client)
        initialize(connection, reader, writer, pid)

    tokens = [await keys.create_key(deployment.store, f"key{index}", 100, 100) for index in range(16)]
    server = await deployment.start_server()
    monkeypatch.setattr(SandboxConnection, "__init__", record_client)
    for token in tokens:
        body = {"query": "SELECT 1", "timeout": 120}
        await server.get("/v1/sql", method="POST", body=body, headers=build_headers(token))

    clients = [names - {""} for names in clients_by_pid.values()]
    assert len(set().union(*clients)) == len(tokens)
    check_expected(max(map(len, clients)) == 1, f"{len(clients)} processes served {len(tokens)} keys")
