"""Keys, filters and pages, against DuckDB's own sort keys and a dictionary."""

from random import Random

import duckdb
import pyarrow as pa
import pytest

from chainfill.query.cursors import Cursor
from chainfill.query.errors import InvalidRequestError
from chainfill.query.views import changes, keys, layers, stack_reads
from chainfill.query.views.keys import build_key_filter, normalize_values
from chainfill.query.views.layers import DamagedLayerError, Footer, Layer, write_layer
from chainfill.query.views.messages import BLOCK_COLUMN, KEY_COLUMN, ROW_COLUMN, ViewColumn
from chainfill.storage.cache.lru import LruCache
from tests.query.views.local_views import read_all_rows

VALUES = {
    "VARCHAR": ["", "a", "ab", "a\0", "é\n", "\1"],
    "BIGNUM": ["0", "1", "-1", "256", "-256", "65537", str(2**256), str(-(2**255))],
    "BOOLEAN": ["true", "false"],
    "TINYINT": ["-128", "127"],
    "BIGINT": ["0", "-1", "10"],
    "UBIGINT": ["0", str(2**64 - 1)],
    "HUGEINT": ["-1", str(2**100)],
    "DOUBLE": ["0.0", "-1.5", "1e300"],
    "DECIMAL(4,2)": ["-1.50", "2"],
    "DECIMAL(38,18)": ["0.000000000000000001", "12345678901234567890.5"],
    "DATE": ["1969-12-31", "2024-03-02", "0005-02-29 (BC)", "12345-06-07", "-infinity"],
    "TIMESTAMP": [
        "1969-12-31 23:59:59.5",
        "2024-03-02T05:00:00Z",
        "2024-03-02",
        "9000-01-02 (BC) 03:04:05",
        "infinity",
    ],
    "TIMESTAMP WITH TIME ZONE": ["2024-03-02 05:00:00+00", "2024-03-02 05:00:00+02:00"],
}
SCHEMA = pa.schema([(KEY_COLUMN, pa.binary()), (ROW_COLUMN, pa.string()), (BLOCK_COLUMN, pa.int64())])


def create_column(name, type_, keeps_case=False):
    return ViewColumn(name, type_, name, is_key=True, keeps_case=keeps_case)


def write_stack(directory, contents):
    """Layer i is that of block i, and each of `contents` has the rows by key."""
    stack = []
    for number, rows in enumerate(contents):
        footer = Footer("", number, Cursor(0, "", 0, 0, number, 0, number, (number, 0, 0, 0)))
        with write_layer(directory, footer) as writer:
            items = [dict(zip(SCHEMA.names, (*item, number), strict=True)) for item in sorted(rows.items())]
            writer.append_rows(pa.RecordBatch.from_pylist(items, SCHEMA))
        stack.append(Layer(writer.path, SCHEMA))
    return stack


@pytest.mark.parametrize("sql_type", VALUES)
def test_pages_have_the_newest_row_of_each_matching_key(tmp_path, monkeypatch, sql_type):
    monkeypatch.setattr(layers, "PAGE_ROWS", 4)
    monkeypatch.setattr(keys, "MAX_PREFIXES", 3)
    monkeypatch.setattr(stack_reads, "MAX_SCANNED_PAGES", 2)
    monkeypatch.setattr(stack_reads, "MAX_SKIPPED_ROWS", 3)
    monkeypatch.setattr(changes, "MAX_GROUPS", 3)
    random, types = Random(sql_type), {"a": sql_type, "b": "VARCHAR", "c": sql_type}
    parts = ", ".join(f"{name}::{type_}, 'ASC NULLS LAST'" for name, type_ in types.items())
    query = f"""SELECT create_sort_key({parts}, '', 'ASC NULLS LAST'), a, b, c
        FROM unnest($1) x(a), unnest($2) y(b), unnest($1) z(c)"""
    with duckdb.connect() as connection:
        rows = connection.execute(query, [[*VALUES[sql_type], None], VALUES["VARCHAR"]]).fetchall()
    groups = {key: dict(zip(types, values, strict=True)) for key, *values in rows}
    contents = [
        {
            key: random.choice(["", *[str(random.randrange(10**9))] * 3])
            for key in groups
            if random.random() < share
        }
        for share in (0.7, 0.3, 0, 0.05)
    ]
    stack, newest = (
        write_stack(tmp_path, contents),
        dict(sorted((contents[0] | contents[1] | contents[3]).items())),
    )
    columns = [create_column(*item) for item in types.items()]
    for _ in range(40):
        values = {name: random.sample(VALUES[types[name]], random.randint(0, 2)) for name in types}
        expected = [
            int(row)
            for key, row in newest.items()
            if row and all(groups[key][name] in texts for name, texts in values.items() if texts)
        ]
        for step in (1, -1):
            key_filter, limit = build_key_filter(columns, values), random.choice([1, 3, 100])
            assert read_all_rows(stack, key_filter, limit, descending=step < 0) == expected[::step]

    changed, start_key = [], b""
    while start_key is not None:
        page, start_key = changes.read_changed_groups(stack, 0, start_key)
        changed += [(group.key, bytes(group.row).decode()) for group in page]
    assert changed == [(key, newest[key] or "null") for key in sorted(contents[1] | contents[3])]
    found = {group.key: bytes(group.row).decode() for group in changes.read_groups(stack, groups)}
    assert found == {key: row or "null" for key, row in newest.items()}


@pytest.mark.parametrize(
    ("sql_type", "text"),
    [
        ("BIGINT", "1.5"),
        ("BIGINT", str(2**63)),
        ("UBIGINT", "-1"),
        ("BIGNUM", "1" * 5000),
        ("BOOLEAN", "1"),
        ("DECIMAL(4,2)", "1.005"),
        ("DOUBLE", "nan"),
        ("TIMESTAMP", "20240302"),
        ("VARCHAR", "\ud800"),
    ],
    ids=lambda value: ascii(value)[:20],
)
def test_value_of_another_type_is_refused(sql_type, text):
    with pytest.raises(InvalidRequestError, match="a must be a"):
        build_key_filter([create_column("a", sql_type)], {"a": [text]})


@pytest.mark.parametrize("keeps_case", [False, True])
def test_address_is_changed_to_lower_case_unless_the_column_is_a_string(keeps_case):
    columns = [create_column("a", "VARCHAR", keeps_case)]
    expected = ["0x" + "aA"[keeps_case] * 40, "0xAB"]
    assert normalize_values(columns, {"a": ["0x" + "A" * 40, "0xAB"]}) == {"a": expected}


@pytest.mark.parametrize("keeps_size", [False, True])
def test_file_that_changes_after_a_read_gives_no_other_rows(tmp_path, monkeypatch, keeps_size):
    monkeypatch.setattr(layers, "PAGE_ROWS", 1)
    monkeypatch.setattr(layers, "_page_cache", LruCache(0))
    (layer,) = stack = write_stack(tmp_path, [{b"a": "1234567", b"b": "2"}])
    assert read_all_rows(stack) == [1234567, 2]
    layer.path.write_bytes(layer.path.read_bytes().replace(b"1234567", b"7654321") * keeps_size)
    with pytest.raises(DamagedLayerError):
        read_all_rows(stack)
    assert not layer.path.exists()
