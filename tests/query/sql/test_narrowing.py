"""Shared scans with narrow columns, against the plan that reads whole tables with the general decoder."""

import asyncio
import json
import os
from collections import Counter
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from random import Random

import duckdb
import numpy as np
import pytest

from chainfill.metastore.manifest import AddTimestamps, RequireTimestamps
from chainfill.model.abi import narrow_words
from chainfill.model.logs.block_timestamps import BlockTimestamps
from chainfill.query.sql import group_scan
from chainfill.query.sql.engine import shared_fragments
from chainfill.query.sql.narrow_frames import ADDRESS_TAG, TAG
from chainfill.query.sql.shared_scan import SharedScan
from tests.model.abi.generators import encode_log, generate_integer
from tests.query.bulk.local_readers import LocalReaders
from tests.query.sql.local_engine import LocalEngine, LocalSession
from tests.query.sql.test_distribution import run_both_plans  # noqa: F401
from tests.query.stored_chain import StoredChain, parse_definition

# ruff: noqa: F811

SOURCES = """
[sources.Pool]
events = [
    "Swap(address indexed owner, int256 a, uint160 b, int24 tick, address other, bool flag)",
    "Mint(address indexed owner, int24 indexed tick, uint128 indexed b, uint256 a, address other, bool flag)",
]
chains.test.addresses = "*"

[sources.Vault]
events = [
    "Swap(address indexed owner, int256 a, uint160 b, int24 tick, address other, bool flag)",
    "Paid(address owner, int104 a, uint256 b, int8 tick, address indexed other, bool indexed flag, bytes c)",
]
chains.test.addresses = "*"
"""
ADDRESSES = [f"0x{value:040x}" for value in (0, 1, 171, 2**160 - 1, *(7**50 + index for index in range(9)))]
EDGES = [
    sign * 2**bits + step
    for bits in (0, 63, 64, 103, 125, 127, 128, 255)
    for sign in (1, -1)
    for step in (-1, 0)
]
SEED_COUNT = int(os.environ.get("CHAINFILL_SQL_SEEDS", "2"))

COLUMNS = (
    "block_number, log_index, block_timestamp, transaction_hash, address, owner, other, a, b, tick, flag"
)
TABLES = [
    *("Pool_Swap", "Pool_Mint", "Vault_Swap", "Vault_Paid"),
    "(FROM Pool_Swap UNION ALL BY NAME FROM Pool_Mint UNION ALL BY NAME FROM Vault_Paid)",
    f"(SELECT {COLUMNS} FROM Pool_Mint UNION ALL SELECT {COLUMNS} FROM Vault_Swap WHERE a > 0)",
    "(SELECT * REPLACE (other AS owner, -b AS a) FROM Pool_Swap UNION ALL BY NAME FROM Pool_Mint)",
    "(SELECT * REPLACE ('0xab' AS owner, 5 AS a) FROM Pool_Swap UNION ALL BY NAME FROM Pool_Mint)",
    "(SELECT * REPLACE (log_index::UINTEGER AS owner) FROM Pool_Swap UNION ALL BY NAME FROM Pool_Mint)",
]
NUMBERS = [
    *["a", "b", "abs(a)", "a + b", "a - b - b", "-a", "a + tick", "greatest(a, b, 0)"] * 3,
    *("a * tick", "a * b", "a // 7", "b % 1000", "if(flag, a, b)", "coalesce(a, 1)", "nullif(a, 0)"),
    *(
        f"a + {2**127}",
        f"a - {2**126} - {2**126}",
        f"TRY(a + {2**126} + {2**126})",
        "TRY_CAST(a AS BIGINT)::HUGEINT",
    ),
    *(
        "TRY_CAST(a AS HUGEINT)::BIGNUM",
        "TRY_CAST(b AS UBIGINT)",
        "length(a::VARCHAR)",
        "hash(a) % 5",
        "[a, b][1]",
    ),
]
KEYS = [
    *["address", "owner", "other"] * 4,
    *(
        "flag",
        "tick",
        "block_timestamp::DATE",
        "a > 0",
        "a",
        "typeof(a)",
        "typeof(owner)",
        "hex(b)",
        "a::DOUBLE",
    ),
    *("owner = other", "owner < other", "upper(owner)", "coalesce(owner, '0xab')", "coalesce(owner, other)"),
]
AGGREGATES = [
    *["sum({})"] * 5,
    *("min({})", "max({})", "count({})", "count(DISTINCT {})", "avg(abs({}))", "sum(abs({}) / 1e18)"),
    *("max({} / 1e18)", "arg_max({}, log_index)", "first(log_index ORDER BY {}, log_index)", "count(*)"),
    *("count(DISTINCT owner)", "max(owner)", "last(other ORDER BY log_index)", "min(transaction_hash)"),
    *("first(log_index ORDER BY owner, log_index)", "arg_min(owner, log_index)"),
]
PREDICATES = [
    *["true"] * 8,
    *("a > 1e18", "a * 0.997 > b", "a > '5'", "a BETWEEN -1 AND 1", f"a IN (0, -1, {2**103})", "a IS NULL"),
    *(f"owner = '{ADDRESSES[2]}'", f"other IN {tuple(ADDRESSES[3:6])}", f"address <> '{ADDRESSES[0]}'"),
    *(f"transaction_hash = '0x{1:064x}'", "block_number BETWEEN 13 AND 71", "block_timestamp > '2023-11-16'"),
]


def generate_query(random):
    source = f"FROM {random.choice(TABLES)} WHERE {random.choice(PREDICATES)}"
    if random.random() < 0.15:
        order = random.choice([*NUMBERS, "owner"])
        return f"SELECT owner, a, transaction_hash {source} ORDER BY {order} DESC, log_index, a LIMIT 9"
    aggregates = [
        item.format(random.choice(NUMBERS)) for item in random.sample(AGGREGATES, random.randint(1, 2))
    ]
    items = [*random.sample(KEYS, random.choice([0, 1, 1, 2])), *aggregates]
    return f"SELECT {', '.join(items)} {source} GROUP BY ALL ORDER BY ALL"


def generate_value(random, type_name):
    if type_name in ("address", "bool", "bytes"):
        return random.choice({"address": ADDRESSES, "bool": [False, True], "bytes": [b"a"]}[type_name])
    bits, is_signed = int(type_name.lstrip("uint")), type_name.startswith("int")
    values = [generate_integer(random, bits, is_signed), random.choice(EDGES)]
    value = random.choice([*values, *[generate_integer(random, 100, is_signed)] * 4])
    return min(max(value, -is_signed << bits - 1), (1 << bits - is_signed) - 1)


DAMAGE = [
    lambda log: replace(log, data=log.data[:-32]),
    lambda log: replace(log, data=log.data[:-1]),
    lambda log: replace(log, data=log.data + bytes(32)),
    lambda log: replace(log, data=log.data[:-1] + b"\2"),
    lambda log: replace(log, data=log.data[:32] + b"\xff" + log.data[33:]),
    lambda log: replace(log, data=log.data[:92] + b"\0\x80\0\0" + log.data[96:]),
    lambda log: replace(log, topics=log.topics[:-1]),
    lambda log: replace(log, topics=(*log.topics, bytes(32))[:4]),
    lambda log: replace(log, topics=(*log.topics[:-1], b"\1" + log.topics[-1][1:])),
    lambda log: replace(log, topics=(b"\0" + log.topics[0][1:], *log.topics[1:])),
]
"""Each is in one record, since one such log sends its whole row group to the general decoder."""


async def store_chain(directory):
    """Its records have 5 blocks each. One is inline, one has two row groups, and one is stored by source."""
    random, definition = Random(1), parse_definition(SOURCES)
    (swap, mint), (_, paid) = (source.events for source in definition.sources)
    chain, log_index = StoredChain(directory, definition, 99), 0
    for record in range(20):
        logs = []
        for block in sorted(5 * record + random.randrange(5) for _ in range(3500 if record == 15 else 40)):
            event, mask = random.choice([(swap, 1), (swap, 2), (swap, 3), (mint, 1), (mint, 1), (paid, 2)])
            log = encode_log(
                event,
                [generate_value(random, parameter.type) for parameter in event.parameters],
                block_number=block,
                block_timestamp=1_700_000_000 + block * 3600,
                log_index=(log_index := log_index + 1),
                transaction_hash=(log_index % 50).to_bytes(32),
                address=bytes.fromhex(random.choice(ADDRESSES)[2:]),
                source_mask=mask,
            )
            logs.append(DAMAGE[record](log) if record < len(DAMAGE) and random.random() < 0.3 else log)
        for sources in ([0], [1]) if record == 19 else (None,):
            form = "inline" if record == 12 else "segment"
            await chain.add_record(logs, 5 * record, 5 * record + 4, sources, form)
    return chain


@pytest.fixture(scope="module")
def chains(tmp_path_factory):
    return [asyncio.run(store_chain(tmp_path_factory.mktemp("chain")))]


@pytest.fixture
def tags(monkeypatch):
    """Counts the frames that shared scans send, by tag."""

    async def read_frames(self):
        async for frame in original(self):
            counts.update(TAG.unpack(frame) if len(frame) == TAG.size else ())
            yield frame

    counts, original = Counter(), SharedScan.read_frames
    monkeypatch.setattr(SharedScan, "read_frames", read_frames)
    return counts


@pytest.fixture(autouse=True)
def use_large_groups(run_both_plans, monkeypatch):
    monkeypatch.setattr(group_scan, "MIN_GROUP_ROWS", 3000)


def list_encodings(outcome):
    return {name for scan in outcome.scans for item in scan.inputs for name in item.encodings}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_plans_agree_on_generated_queries(run_both_plans, seed):
    random, counts = Random(seed), Counter()
    for _ in range(30):
        counts.update(list_encodings(run_both_plans(generate_query(random))[0]))
    assert counts["a"] > 3 and counts["owner"] + counts["address"] + counts["other"] > 3


@pytest.mark.slow
@pytest.mark.parametrize("table", TABLES[:4])
def test_every_column_of_every_log_is_decoded_alike(run_both_plans, table):
    columns = f"{COLUMNS}, transaction_index, block_hash, chain, finalized, decode_error"
    actual, _ = run_both_plans(f"SELECT DISTINCT {columns} FROM {table}", is_ordered=False)
    assert list_encodings(actual) == {"address", "owner", "other", "a", "b"}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("items", "expected_encodings"),
    [
        ("address, sum(abs(a)), count(DISTINCT owner)", {"address", "a", "owner"}),
        ("address, max(owner), avg(abs(a)), sum(b / 1e18)", {"address", "a", "b"}),
        ("owner, sum(a) / 1e18 AS net, net / 2, max(a) / 1e6", {"owner", "a"}),
        ("lower(owner), max(a / 1e18)", set()),
        ("typeof(a), typeof(owner), owner, sum(a)", set()),
        (f"sum(a + {2**127})", set()),
        ("sum(abs(a) * 0.5)", set()),
    ],
)
def test_only_columns_that_give_the_same_result_are_narrow(run_both_plans, tags, items, expected_encodings):
    actual, _ = run_both_plans(f"SELECT {items} FROM Pool_Swap GROUP BY ALL ORDER BY ALL")
    assert list_encodings(actual) == expected_encodings
    assert tags[0] and tags[1]


@pytest.mark.slow
def test_tables_share_one_scan_within_small_limits(run_both_plans, tags, monkeypatch):
    monkeypatch.setattr(narrow_words, "MAX_ADDRESS_COUNT", 9)
    monkeypatch.setattr(narrow_words, "_MIN_TABLE_BITS", 1)
    monkeypatch.setattr(shared_fragments, "MAX_QUEUED_BYTES", 1)
    actual, _ = run_both_plans(f"SELECT owner, address, sum(a) FROM {TABLES[4]} GROUP BY ALL ORDER BY ALL")
    assert [len(scan.inputs) for scan in actual.scans] == [3]
    assert set(tags) == {ADDRESS_TAG, 0, 1, 2, 3, 5}


@pytest.mark.slow
def test_overflow_of_a_narrow_sum_is_computed_again(run_both_plans, tags):
    actual, _ = run_both_plans(f"SELECT sum(b + {2**126}) FROM Pool_Mint")
    assert list_encodings(actual) == {"b"} and tags[0]


def read_swap_times(chain):
    query = "SELECT block_timestamp, count(*) FROM Pool_Swap WHERE a = 1 GROUP BY 1 ORDER BY 1"
    with (
        closing(LocalEngine()) as engine,
        closing(LocalSession(LocalReaders(chain.directory), [chain])) as session,
    ):
        return json.loads(engine.run_query(query, session).rows)


@pytest.mark.parametrize("suffix", [b"", b"\0"], ids=["word decoder", "general decoder"])
async def test_missing_timestamps_and_damage_are_errors_and_never_fewer_rows(tmp_path, tags, suffix):
    definition = parse_definition(SOURCES)
    log = encode_log(definition.sources[0].events[0], [ADDRESSES[1], 1, 2, 3, ADDRESSES[2], True])
    logs = [replace(log, block_number=block, block_timestamp=0, data=log.data + suffix) for block in range(3)]
    chain = StoredChain(tmp_path, definition, 2)
    record = await chain.add_record(logs, 0, 2)
    chain.commit(RequireTimestamps(((0, 2),)))
    with pytest.raises(duckdb.Error, match="MissingTimestampsError"):
        read_swap_times(chain)
    chain.commit(AddTimestamps(BlockTimestamps(np.arange(3), np.array([60, 60, 120])).to_bytes()))
    assert read_swap_times(chain) == [["1970-01-01 00:01:00", 2], ["1970-01-01 00:02:00", 1]]
    assert set(tags) == {len(suffix)}

    group = (await chain.scanner.reader.open_segment(record.logs)).footer.get_row_group(0)
    content = (path := Path(chain.objects.get_local_path(record.logs.key))).read_bytes()
    for offset in (group.offset + group.core_stop - 1, group.offset + group.size - 1):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        with pytest.raises(duckdb.Error, match="CorruptObjectError"):
            read_swap_times(chain)
