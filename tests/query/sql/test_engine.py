"""The engine on stored chains, in this process."""

import json
from contextlib import closing, suppress
from dataclasses import replace
from random import Random

import duckdb
import numpy as np
import pytest
from msgspec.structs import replace as replace_struct

from chainfill.model.abi import parse_signature
from chainfill.model.abi.columns import ColumnDecoder
from chainfill.query.errors import InvalidRequestError
from chainfill.query.readers import partitions
from chainfill.query.sql.table_encoder import TableEncoder
from chainfill.query.sql.tables import EventTable, TableDecoder, create_chain_table, list_tables
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.model.abi.generators import (
    decode_with_reference,
    encode_log,
    generate_event,
    generate_event_log,
    generate_integer,
)
from tests.model.logs.builders import Log, build_batch
from tests.query.bulk.local_readers import LocalReaders
from tests.query.sql.local_engine import LocalEngine, LocalSession, use_local_fragments
from tests.query.stored_chain import StoredChain, parse_definition

SOURCES = """
[sources.my-pool]
events = [
    "Swap(address indexed sender, int256 amount, (uint256 fee, uint8 tier) detail)",
    "Swap(uint256 address, bool Address)",
    "Sent(address sender, string recipient, (string[] notes) detail)",
]
chains.test.addresses = ["0x0000000000000000000000000000000000000000"]
"""
SENDERS = [f"0x{index:040x}" for index in range(0xA0, 0xC0)]


@pytest.fixture
def run_query(tmp_path, monkeypatch):
    use_local_fragments(monkeypatch)

    def run(query, *chains):
        with closing(LocalSession(LocalReaders(tmp_path), chains)) as session:
            return json.loads(engine.run_query(query, session).rows)

    with closing(LocalEngine()) as engine:
        yield run


async def store_swaps(directory, definition, row_count):
    """Return the chain and its (sender, amount, fee) values. Most rows are in one block."""
    random = Random(definition.name)
    values = [
        (random.choice(SENDERS), generate_integer(random, 256, True), generate_integer(random, 256, False))
        for _ in range(row_count)
    ]
    event = definition.sources[0].events[0]
    blocks = sorted(random.choice([50, 50, random.randrange(100)]) for _ in values)
    logs = [
        encode_log(event, [sender, amount, (fee, 1)], block_number=block, log_index=index)
        for index, (block, (sender, amount, fee)) in enumerate(zip(blocks, values, strict=True))
    ]
    chain = StoredChain(directory, definition, 99)
    for first in range(0, 100, 20):
        await chain.add_record(
            [log for log in logs if first <= log.block_number < first + 20], first, first + 19
        )
    return chain, values


@pytest.mark.slow
async def test_divided_scan_returns_every_row_once_and_in_order(tmp_path, run_query, monkeypatch):
    monkeypatch.setattr(partitions, "MIN_PARTITION_ROWS", 100)
    monkeypatch.setattr(TableEncoder, "partition_bytes", 1)
    monkeypatch.setattr("chainfill.query.scan.scanner.BATCH_ROWS", 100)
    chain, values = await store_swaps(tmp_path, parse_definition(SOURCES), 8000)
    assert run_query("SELECT sender, amount, detail.fee FROM my_pool_Swap", chain) == [
        list(map(str, row)) for row in values
    ]
    query = "SELECT sender, sum(amount), sum(abs(amount)), min(amount), max(detail.fee) FROM my_pool_Swap"
    for senders in (SENDERS[:1], SENDERS[:3], SENDERS[:30]):
        expected = []
        for sender in senders:
            amounts, fees = zip(*(row[1:] for row in values if row[0] == sender), strict=True)
            expected.append(
                list(map(str, [sender, sum(amounts), sum(map(abs, amounts)), min(amounts), max(fees)]))
            )
        assert run_query(f"{query} WHERE sender IN {tuple(senders)} GROUP BY 1 ORDER BY 1", chain) == expected
    query = "SELECT count(*) FROM my_pool_Swap WHERE detail.fee > 1000 AND detail.tier = 1 AND amount <= -7"
    assert run_query(query, chain) == [[sum(fee > 1000 and amount <= -7 for _, amount, fee in values)]]


async def test_unqualified_table_spans_all_chains(tmp_path, run_query):
    definition = parse_definition(SOURCES)
    first, _ = await store_swaps(tmp_path, definition, 10)
    second, _ = await store_swaps(tmp_path, replace_struct(definition, name="arb-one", version="2"), 20)
    query = "SELECT chain, count(*) FROM {} GROUP BY 1 ORDER BY 1"
    assert run_query(query.format("my_pool_swap"), first, second) == [["arb-one", 20], ["test", 10]]
    table = list_tables(second.definition)[0]
    assert run_query(query.format(table.qualified_name), first, second) == [["arb-one", 20]]


@pytest.mark.slow
@pytest.mark.parametrize("name", ["memory", "temp", "System", "main"])
async def test_chain_can_have_a_name_that_duckdb_uses(tmp_path, run_query, name):
    definition = parse_definition(SOURCES)
    first, _ = await store_swaps(tmp_path, definition, 10)
    second, _ = await store_swaps(tmp_path, replace_struct(definition, name=name, version="2"), 20)
    table = list_tables(second.definition)[0].qualified_name
    assert run_query(f"SELECT count({table}.amount) FROM {table}", first, second) == [[20]]
    assert run_query("SELECT count(*) FROM my_pool_Swap", first, second) == [[30]]
    assert run_query(f"DESCRIBE {table}", first, second)[0][0] == "block_number"


async def test_checksummed_address_matches_hex_columns_and_strings(tmp_path, run_query):
    address, definition = "0x" + "aB" * 20, parse_definition(SOURCES)
    log = encode_log(
        definition.sources[0].events[2], [address.lower(), address, ([address],)], block_number=0
    )
    chain = StoredChain(tmp_path, definition, 0)
    await chain.add_record([log], 0, 0)
    predicates = [
        "sender = {0}",
        "recipient = {0}",
        "t.recipient IN ({0}, 'other')",
        "recipient IN [{0}]",
        "recipient LIKE {0}",
        "renamed = {0}",
        "lower(recipient) = {0}",
        "detail.notes[1] = {0}",
        "sender = {0} AND recipient = {0}",
    ]
    columns = ", ".join(predicates).format(f"'{address}'")
    query = f"SELECT {columns} FROM (SELECT *, recipient AS renamed FROM my_pool_Sent) AS t"
    assert run_query(query, chain) == [[True] * len(predicates)]


MIXED_CASE_ADDRESS = "0x" + "aB" * 20


@pytest.fixture
async def bridge_chain(tmp_path):
    """One log of each event. Every address and string is `MIXED_CASE_ADDRESS`."""
    definition = parse_definition("""
        [sources.Bridge]
        events = [
            "Sent(address sender, string recipient, string memo, (address owner, string target) route)",
            "Paid(address recipient, (uint8 a, uint8 A)[] levels)",
        ]
        chains.test.addresses = "*"
    """)
    (sent, paid), text, address = definition.sources[0].events, MIXED_CASE_ADDRESS, MIXED_CASE_ADDRESS.lower()
    logs = [
        encode_log(sent, [address, text, text, (address, text)], block_number=0, log_index=0),
        encode_log(paid, [address, [(1, 2)]], block_number=0, log_index=1),
    ]
    chain = StoredChain(tmp_path, definition, 0)
    await chain.add_record(logs, 0, 0)
    return chain


@pytest.mark.slow
@pytest.mark.parametrize("column", ["sender", "memo"])
@pytest.mark.parametrize(
    "query",
    [
        "FROM events WHERE args->>'{column}' = {text}",
        "FROM events WHERE json_extract_string(args, '$.{column}') = {text}",
        "FROM Bridge_Sent WHERE trim({column}) = {text}::VARCHAR",
        "FROM Bridge_Sent WHERE {column} = ANY([{text}])",
        "FROM Bridge_Sent WHERE {column} IN (VALUES ('x'), ({text}))",
        "FROM Bridge_Sent WHERE {column} BETWEEN {text} AND {text}",
        "FROM Bridge_Sent WHERE ({column}, 1) = ({text}, 1)",
        "FROM Bridge_Sent WHERE len(list_filter([{column}], lambda x: x = {text})) = 1",
        "FROM Bridge_Sent WHERE upper({column}) = {upper_text}",
        "FROM Bridge_Sent JOIN unnest([{text}]) AS u(value) ON value = {column}",
        "FROM Bridge_Sent, unnest([{column}]) AS u(value) WHERE value = {text}",
        "WITH w(value) AS (SELECT {text}) FROM Bridge_Sent, w WHERE value = {column} AND value = {text}",
        "FROM Bridge_Sent AS s WHERE EXISTS (FROM range(2) WHERE range = 1 AND s.{column} = {text})",
        "SELECT {column} = {text} AS is_match FROM Bridge_Sent GROUP BY {column} = {text} HAVING is_match",
        "SELECT max({column}) AS value FROM Bridge_Sent GROUP BY address HAVING value = {text}",
        "FROM Bridge_Sent QUALIFY first({column}) OVER (PARTITION BY address, memo) = {text}",
        "SELECT {column} FROM Bridge_Sent INTERSECT SELECT {text}",
        "FROM events WHERE {text} IN (args->>'{column}', args->>'absent')",
        "FROM Bridge_Sent WHERE ({column}, sender, memo) = ({text}, {text}, {text})",
        "WITH w(a) AS (SELECT {text}) SELECT a FROM Bridge_Sent JOIN w ON a = {column}"
        " UNION ALL SELECT sender || memo FROM Bridge_Sent WHERE false",
        "SELECT max(sender || memo) FROM Bridge_Sent"
        " HAVING len(list_filter(list({column}), lambda x: x = {text})) = 1",
        "FROM (SELECT t FROM Bridge_Sent AS t) WHERE t.{column} = {text}",
        "FROM (SELECT arg_max({{'a': {column}, 'b': sender}}, memo) s FROM Bridge_Sent) WHERE s.a = {text}",
        "WITH w(a) AS (SELECT {text}) SELECT a || sender || memo FROM Bridge_Sent JOIN w ON a = {column}",
        "FROM Bridge_Sent WHERE coalesce(MAP {{{text}: 'x'}}[{column}], sender, memo) = 'x'",
    ],
)
def test_constant_gets_the_case_of_the_column_that_it_meets(bridge_chain, run_query, query, column):
    query = query.format(
        column=column, text=f"'{MIXED_CASE_ADDRESS}'", upper_text=f"'{MIXED_CASE_ADDRESS.upper()}'"
    )
    assert run_query(f"SELECT count(*) FROM ({query})", bridge_chain) == [[1]]


def test_address_and_string_of_one_name_are_told_apart_or_refused(bridge_chain, run_query):
    text = f"'{MIXED_CASE_ADDRESS}'"
    operands = ["s.recipient", "p.recipient", "route.owner", "route['target']"]
    columns = ", ".join(f"{operand} = {text}" for operand in operands)
    query = f"SELECT {columns} FROM Bridge_Sent AS s, Bridge_Paid AS p"
    assert run_query(query, bridge_chain) == [[True] * len(operands)]
    for query in (
        f"FROM events WHERE args->>'recipient' = {text}",
        f"FROM Bridge_Sent WHERE {text} IN (sender, memo)",
    ):
        with pytest.raises(InvalidRequestError, match="both"):
            run_query(query, bridge_chain)


async def test_string_with_a_null_character_is_compared_whole(tmp_path, run_query):
    definition = parse_definition(SOURCES)
    event, chain = definition.sources[0].events[2], StoredChain(tmp_path, definition, 2)
    names = enumerate(["alice", "alice\0\0", "alice\0\0"])
    await chain.add_record(
        [encode_log(event, [SENDERS[0], name, ([],)], block_number=block) for block, name in names], 0, 2
    )
    query = "SELECT block_number FROM my_pool_Sent WHERE recipient {}"
    subquery = "(SELECT recipient FROM my_pool_Sent WHERE block_number = 2)"
    for predicate in (f"IN {subquery}", f"= {subquery}", "= 'alice' || repeat(chr(0), 2)"):
        assert run_query(query.format(predicate), chain) == [[1], [2]]
    with pytest.raises(InvalidRequestError, match=r"chr\(0\)"):
        run_query(query.format("= 'alice\0\0'"), chain)


async def test_stored_timestamp_beyond_the_year_9999_is_null(tmp_path, run_query):
    definition = parse_definition(SOURCES)
    event, chain = definition.sources[0].events[1], StoredChain(tmp_path, definition, 0)
    await chain.add_record([encode_log(event, [1, True], block_number=0, block_timestamp=17 * 10**17)], 0, 0)
    assert run_query("SELECT block_timestamp FROM events", chain) == [[None]]


@pytest.mark.parametrize("columns", [("sender", "memo"), ("memo", "sender")], ids=["address", "string"])
@pytest.mark.parametrize(
    "operand",
    [
        "({0}, {1})[1]",
        "struct_extract(({1}, {0}), 2)",
        "(1, ({1}, {0}))[2][2]",
        "json_object('a', {0}, 'b', {1})->>'a'",
        "json_object('a', {1}, 'b', json_object('a', {0}))->>'$.b.a'",
        "SELECT json_object('a', {0}, 'b', {1})->>k FROM (VALUES ('a')) t(k)",
        "json_object('my key', {0})->>'my key'",
        "json_object('ab', json_object('c', {0}))->('a' || chr(98 + log_index::INT))->>'c'",
    ],
)
def test_address_that_is_taken_out_of_a_mixed_value_matches(bridge_chain, run_query, operand, columns):
    query = f"SELECT ({operand.format(*columns)}) = '{MIXED_CASE_ADDRESS}' FROM Bridge_Sent"
    assert run_query(query, bridge_chain) == [[True]]


@pytest.mark.slow
@pytest.mark.parametrize("columns", [("sender", "memo"), ("memo", "sender")], ids=["address", "string"])
@pytest.mark.parametrize("name", ["x y", "x.y", "x-y", "1", "1x", "$x", "/x", "x[0]", "é", "x*"])
def test_constant_gets_the_case_of_a_field_with_any_name(bridge_chain, run_query, name, columns):
    table = f"(SELECT {{'{name}': {columns[0]}, 'x': {columns[1]}}} AS s FROM Bridge_Sent)"
    operands = [f's."{name}"', f"s['{name.upper() if name.isascii() else name}']"]
    if "*" not in name:
        operands += [f"""to_json(s)->>'$."{name}"'""", f"""to_json([s])->>'$[0]."{name}"'"""]
    if name[0] not in "$/" and "*" not in name and not name.isdigit():  # A number can be an index.
        operands += [f"to_json(s)->>'{name}'", f"to_json([s])->>'/0/{name}'"]
    for operand in operands:
        query = f"SELECT ({operand}) = '{MIXED_CASE_ADDRESS}' FROM {table}"
        assert run_query(query, bridge_chain) == [[True]], operand


@pytest.mark.parametrize("column", ["sender", "memo"])
@pytest.mark.parametrize(
    "operand",
    [
        "(({0}, 1)::STRUCT(a VARCHAR, b INT)).a",
        "struct_insert({{'n': 1}}, a := {{'b': {0}}}).a.b",
        "struct_values({{'a': {{'b': {0}}}}})[1].b",
        "map_entries(MAP {{'k': {{'b': {0}}}}})[1].value.b",
        "json_object('a' || log_index, {{'b': {0}}})->>'$.a0.b'",
        "to_json(({{'b': {0}}}, 1))->>'$[0].b'",
        "to_json({{'a': {{'b': {0}}}}})->>'$.a'->>'b'",
        "to_json({{'a/b': {0}}})->>'/a~1b'",
        "SELECT value->>'b' FROM json_each(to_json({{'a': {{'b': {0}}}}}))",
    ],
)
def test_constant_gets_the_case_of_a_field_that_has_moved(bridge_chain, run_query, operand, column):
    query = f"SELECT ({operand.format(column)}) = '{MIXED_CASE_ADDRESS}' FROM Bridge_Sent"
    assert run_query(query, bridge_chain) == [[True]]


@pytest.mark.parametrize("field", ["owner", "target"])
@pytest.mark.parametrize(
    "operand",
    [
        "to_json(route)::VARCHAR->>'{}'",
        "route::JSON->>'{}'",
        "(to_json(route)::STRUCT(target VARCHAR, owner VARCHAR)).{}",
        """from_json(to_json(route), '{{"target": "VARCHAR", "owner": "VARCHAR"}}').{}""",
        "list_last([route]).{}",
        "list_transform([route], lambda r: r.{})[1]",
        "list_transform([route], lambda r: {{'x': r}})[1].x.{}",
        "list_transform([[route]], lambda l: list_transform(l, lambda r: r.{}))[1][1]",
    ],
)
def test_constant_gets_the_case_of_a_field_that_keeps_its_name(bridge_chain, run_query, operand, field):
    query = f"SELECT ({operand.format(field)}) = '{MIXED_CASE_ADDRESS}' FROM Bridge_Sent"
    assert run_query(query, bridge_chain) == [[True]]


@pytest.mark.parametrize(
    "predicate",
    [
        "to_json({{'a': sender, 'b': memo}})::STRUCT(b VARCHAR, a VARCHAR) = ('{0}', sender)",
        "(to_json(({{'b': {{'c': memo}}}}, 1))->0)::STRUCT(b STRUCT(c VARCHAR)) = {{'b': {{'c': '{0}'}}}}",
        "(to_json([route, route])::TUPLE(JSON, JSON))[1]->>'target' = '{0}'",
        "list_transform([route], lambda r: {{'owner': r.target}})[1].owner = '{0}'",
        "list_transform([1], lambda n: route)[1].target = '{0}'",
    ],
)
def test_string_in_a_converted_field_is_matched_or_refused(bridge_chain, run_query, predicate):
    with suppress(InvalidRequestError):
        query = f"SELECT {predicate.format(MIXED_CASE_ADDRESS)} FROM Bridge_Sent"
        assert run_query(query, bridge_chain) == [[True]]


def test_string_behind_a_computed_key_is_matched_or_refused(bridge_chain, run_query):
    operand = "args->('rou' || 'te' || repeat('x', log_index::INT))->>'target'"
    with suppress(InvalidRequestError):
        query = f"SELECT count(*) FROM events WHERE ({operand}) = '{MIXED_CASE_ADDRESS}'"
        assert run_query(query, bridge_chain) == [[1]]


async def test_json_keys_that_differ_only_in_case_are_told_apart(tmp_path, run_query):
    definition = parse_definition(
        '[sources.A]\nevents = ["Set((address b, string B) t)"]\nchains.test.addresses = "*"'
    )
    chain, values = StoredChain(tmp_path, definition, 0), (MIXED_CASE_ADDRESS.lower(), MIXED_CASE_ADDRESS)
    await chain.add_record([encode_log(definition.sources[0].events[0], [values], block_number=0)], 0, 0)
    columns = ", ".join(f"(args->>'$.t.{key}') = '{MIXED_CASE_ADDRESS}'" for key in "bB")
    assert run_query(f"SELECT {columns} FROM events", chain) == [[True, True]]


def test_tuple_fields_that_differ_only_in_case_are_numbered(bridge_chain, run_query):
    assert run_query("SELECT levels, levels[1].A_2 FROM Bridge_Paid", bridge_chain) == [
        [[{"a": 1, "A_2": 2}], 2]
    ]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT current_setting('secret_directory')",
        "FROM range(system.main.CURRENT_SETTING('secret_directory')::INT)",
        "SELECT 'secret_directory'.current_setting()",
        "FROM pg_catalog.pg_settings",
        "SUMMARIZE pg_settings",
        "SHOW secret_directory",
        "SELECT json_serialize_plan('SELECT current_setting(''secret_directory'')', optimize := true)",
    ],
)
def test_settings_cannot_be_read(run_query, query):
    with pytest.raises(InvalidRequestError, match="settings"):
        run_query(query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT B'101'::VARCHAR",
        "SELECT round(1.2345, '11'::BIT::INT)::VARCHAR",
        "SELECT ('101'::BIT | '011'::BIT)::VARCHAR, (B'101' = '101'::BIT)::VARCHAR",
        "SELECT bit_count(B'101' | b'011') AS set_bit_count, B'101'::INT + 1",
        "SELECT (B'10' & b)::VARCHAR, count(*) FROM (VALUES (B'11'), (B'10')) t(b) GROUP BY B'10' & b",
        "SELECT 1 FROM (VALUES (B'11'), (B'10')) t(bits) WHERE bits IN (B'10', B'1')",
    ],
)
def test_bit_string_constant_has_the_value_that_duckdb_gives_it(run_query, query):
    expected = [list(map(str, row)) for row in duckdb.connect().execute(query).fetchall()]
    assert [list(map(str, row)) for row in run_query(query)] == expected


@mark_known_issue("DuckDB folds the implicit cast, and a plan with a BIT constant has no JSON form")
def test_bit_string_can_be_compared_with_a_string(run_query):
    rows = None
    with suppress(InvalidRequestError):
        rows = run_query("SELECT B'101' = '101'")
    check_expected(rows is not None, "the query is refused")
    assert rows == [[True]]


def test_repeated_names_are_numbered():
    first, second, _ = list_tables(parse_definition(SOURCES))
    assert (first.name, second.name) == ("my_pool_Swap", "my_pool_Swap_2")
    assert second.argument_names == {"address_2": "address", "Address_3": "Address"}


def test_numbered_name_does_not_displace_a_declared_one():
    event = parse_signature("Moved(address address, address address_2)")
    table = EventTable("chain", "table", "source", (event,), event)
    assert table.argument_names == {"address_3": "address", "address_2": "address_2"}


def test_duckdb_reads_every_type_as_eth_abi_decodes_it():
    def format_value(value):
        if isinstance(value, list):
            return list(map(format_value, value))
        if isinstance(value, dict):
            return {name: format_value(item) for name, item in value.items()}
        return str(value) if type(value) is int else value

    random = Random(5)
    connection = duckdb.connect()
    for _ in range(60):
        event = generate_event(random)
        logs = [generate_event_log(random, event) for _ in range(5)]
        table = EventTable("test", "t", "source", (event,), event)
        decoder = TableDecoder(table, ["decode_error", *table.argument_names], use_bignum=True)
        batch = build_batch([*logs, replace(logs[0], data=b"")])
        *rows, last = connection.from_arrow(decoder.build_batch(batch, 0)).fetchall()
        assert [format_value(list(row)) for row in rows] == [
            [None, *decode_with_reference(event, log).values()] for log in logs
        ]
        if logs[0].data:
            assert "too short" in last[0] and set(last[1:]) == {None}


@pytest.mark.slow
async def test_each_column_alone_has_the_values_that_it_has_among_all(tmp_path, run_query):
    definition = parse_definition("""
        [sources.Plain]
        events = ["Moved(address indexed owner, uint8 indexed level, bytes32 indexed id, uint256 amount)"]
        chains.test.addresses = "*"
        [sources.Ambiguous]
        events = ["Set(address indexed owner, uint8 level)", "Set(address owner, uint8 indexed level)"]
        chains.test.addresses = "*"
    """)
    random, logs = Random(3), []
    for index in range(600):
        words = [random.randbytes(random.choice([1, 1, 1, 20, 32])).rjust(32, b"\0") for _ in range(4)]
        source_index = random.randrange(2)
        topic_count = random.choice([2, *[3 - 2 * source_index] * 5])
        topics = definition.sources[source_index].events[0].topic0, *words[:topic_count]
        data, hashes = random.choice([b"", words[3], words[3]]), [random.randbytes(32) for _ in range(2)]
        logs.append(Log(index, 0, 0, words[0][12:], topics, data, *hashes, source_mask=1 << source_index))
    chain = StoredChain(tmp_path, definition, 599)
    await chain.add_record(logs, 0, 599)
    for table in (*list_tables(definition), create_chain_table(definition)):
        columns = zip(*run_query(f"FROM {table.name}", chain), strict=True)
        for name, expected in zip(table.column_names, columns, strict=True):
            assert run_query(f"SELECT {name} FROM {table.name}", chain) == [[value] for value in expected]


def test_reading_words_in_place_equals_decoding_them():
    random, regular_count = Random(8), 0
    for _ in range(600):
        event = generate_event(random)
        logs = [generate_event_log(random, event) for _ in range(4)]
        data, topics = logs[2].data, logs[2].topics
        irregular_fields = [
            {"data": data + bytes(32)},
            {"data": random.randbytes(len(data))},
            {"topics": topics[:-1]},
            {"topics": (*topics[:-1], random.randbytes(32))},
        ]
        logs[2] = replace(logs[2], **random.choice([{}, {}, *irregular_fields]))
        decoder, batch = ColumnDecoder([event], event, None, random.random() < 0.5), build_batch(logs)
        if (columns := decoder.decode_regular_logs(batch)) is not None:
            assert columns == decoder.decode(batch, np.arange(4)).columns, event
            regular_count += bool(columns)
    assert regular_count > 20


async def test_copies_of_a_log_in_two_partitions_merge_without_their_unused_columns(tmp_path, run_query):
    source = 'events = ["Paid(uint8 amount)"]\nchains.test = {{ addresses = "*", start_block = {} }}\n'
    definition = parse_definition(f"[sources.A]\n{source.format(0)}[sources.B]\n{source.format(1)}")
    event, random = definition.sources[0].events[0], Random(4)
    logs = [
        encode_log(event, [1], block_number=block, block_hash=random.randbytes(32), source_mask=3)
        for block in range(1, 500)
    ]
    chain = StoredChain(tmp_path, definition, 499)
    await chain.add_record(logs, 0, 499, [0])
    await chain.add_record(logs[::2], 0, 499, [1])
    # The first query leaves hashes in the memory that the second one reuses.
    for expression in ("count(block_hash)", "count(*)") * 3:
        assert run_query(f"SELECT {expression} FROM events", chain) == [[499]]
