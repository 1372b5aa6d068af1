import csv
import io
import itertools
import json
from dataclasses import replace
from decimal import Decimal

import duckdb
import pyarrow.parquet
import pytest

from chainfill.query.errors import InvalidRequestError
from chainfill.query.export.formats import create_format
from chainfill.query.export.parquet_concatenation import MAGIC, ParquetConcatenation
from chainfill.query.filters import build_event_filter
from tests.model.abi.generators import encode_log
from tests.model.logs.builders import build_batch
from tests.query.stored_chain import parse_definition

DEFINITION = parse_definition("""
[sources.Registry]
events = ["Named(string name, int256 amount, uint8[] codes)"]
chains.test.addresses = "*"
""")


@pytest.mark.parametrize("row_group_size", [100, 250, 5000])
def test_concatenated_parquet_files_are_read_by_pyarrow_and_duckdb(tmp_path, row_group_size):
    row = {f"column{index}": "text" for index in range(20)}
    rows = [{**row, "number": number, "nested": [{"flag": number % 3 == 0}]} for number in range(3000)]
    table, concatenation, content = pyarrow.Table.from_pylist(rows), ParquetConcatenation(), MAGIC
    for start, stop in itertools.pairwise([0, 0, 1, 2000, 2000, 3000]):
        part = io.BytesIO()
        pyarrow.parquet.write_table(table[start:stop], part, row_group_size, write_page_index=False)
        content += concatenation.append_file(part.getbuffer())
    path = tmp_path / "all.parquet"
    path.write_bytes(content + concatenation.build_footer())
    assert pyarrow.parquet.read_metadata(path).num_rows == len(rows)
    assert pyarrow.parquet.read_table(path).to_pylist() == rows
    assert duckdb.read_parquet(str(path)).to_arrow_table().to_pylist() == rows


def test_csv_keeps_formulas_as_text_and_undecodable_logs_raw():
    (event,) = DEFINITION.sources[0].events
    formulas = ["=1+1", " @x", "-2", "\n+1", "'quoted"]
    other_names = ['a,"b"\nc', "a\rb", "a\0b", "é\u2028", "NULL"]
    logs = [encode_log(event, [name, -5, [1, 2]]) for name in formulas + other_names]
    output_format = create_format("csv", build_event_filter(DEFINITION), include_args=True)
    buffers = output_format.encoder.encode_logs(build_batch([*logs, replace(logs[0], data=b"\1")]), 0)
    text = b"".join([output_format.prefix, *buffers]).decode()
    *rows, undecodable = csv.DictReader(io.StringIO(text, newline=""))
    assert [row["name"] for row in rows] == [f"'{formula}" for formula in formulas] + other_names
    assert {(row["amount"], row["codes"], row["raw_data"]) for row in rows} == {("-5", "[1,2]", "")}
    assert undecodable["raw_data"] == "0x01"
    assert json.loads(undecodable["raw_topics"]) == [f"0x{event.topic0.hex()}"]


def test_wide_integers_are_converted_at_any_depth_or_refused():
    def encode_values(form, *values):
        logs = [encode_log(event, [value, [(value, "1"), (0, "2")], "3"]) for value in values]
        output_format = create_format("parquet", build_event_filter(definition), True, form)
        (content,) = output_format.encoder.encode_logs(build_batch([replace(logs[0], data=b""), *logs]), 0)
        return pyarrow.parquet.read_table(
            io.BytesIO(content), columns=["amount", "parts", "note"]
        ).to_pylist()

    definition = parse_definition("""
        [sources.Vault]
        events = ["Paid(int256 amount, (int256 share, string label)[] parts, string note)"]
        chains.test.addresses = "*"
    """)
    (event,) = definition.sources[0].events
    values = [0, -1, 10**38 - 1, 1 - 10**38]
    for form, convert in {"decimal": Decimal, "double": float}.items():
        assert encode_values(form, *values) == [dict.fromkeys(["amount", "parts", "note"])] + [
            {
                "amount": value,
                "parts": [{"share": value, "label": "1"}, {"share": 0, "label": "2"}],
                "note": "3",
            }
            for value in map(convert, values)
        ]
    assert encode_values("double", -(2**255))[1]["amount"] == -(2.0**255)
    for value in (10**38, -(10**38), 2**128, 2**255 - 1):
        with pytest.raises(InvalidRequestError, match=f"amount has the value {value}"):
            encode_values("decimal", 1, value)
