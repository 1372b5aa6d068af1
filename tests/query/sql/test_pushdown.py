"""These fail if a new pyarrow or DuckDB spells predicates differently, which would lose the indexes."""

import duckdb
import pyarrow.dataset
import pytest

from chainfill.query.sql.engine.predicates import find_conditions
from chainfill.query.sql.lookups import plan_lookup
from chainfill.query.sql.tables import TableDecoder, list_tables
from chainfill.storage.format import layout
from tests.query.stored_chain import parse_definition

DEFINITION = parse_definition("""
[sources.Pool]
events = ["Swap(address indexed sender, string note)"]
chains.test.addresses = "*"
""")
(TABLE,) = list_tables(DEFINITION)
A, B = "0x" + "aa" * 20, "0x" + "bb" * 20
MANY = [f"0x{index:040x}" for index in range(50)]


class RecordingDataset(pyarrow.dataset.Dataset):
    schema = TableDecoder(TABLE, TABLE.column_names, use_bignum=True).schema

    def __init__(self):
        self.lookup = None

    def scanner(self, columns, filter):
        self.lookup = plan_lookup(TABLE, DEFINITION, 1000, find_conditions(self.schema, filter))
        return pyarrow.dataset.Scanner.from_batches(self.schema.empty_table().select(columns).to_reader())


def plan_predicate(predicate):
    dataset = RecordingDataset()
    with duckdb.connect() as connection:
        connection.register("swaps", dataset)
        connection.execute(f"SELECT log_index FROM swaps WHERE {predicate}").fetchall()
    return dataset.lookup


@pytest.mark.parametrize(
    ("predicate", "expected"),
    [
        (f"address = '{A}' AND log_index > 1", [A]),
        (f"address IN ('{A}', '{B}') AND note = ') or ('", [A, B]),
        (f"address = '{A}' OR address = '{B}'", [A, B]),
        (f"address = '{A}' OR log_index = 1", None),
        (f"address NOT IN ('{A}', '{B}')", None),
        (f"""note = 'x") and (address == "{A}") and (note == "y'""", None),
        (f"address IN {tuple(MANY)}", MANY),
    ],
)
def test_address_lookup_is_used_only_when_the_predicate_implies_it(predicate, expected):
    addresses = plan_predicate(predicate).event_filter.addresses
    assert (addresses and [f"0x{value.hex()}" for value in addresses.values]) == expected


def test_ranges_and_arguments_narrow_the_lookup():
    lookup = plan_predicate(
        f"block_number BETWEEN 5 AND 2000 AND block_timestamp >= '1970-01-02' AND sender = '{A}'"
    )
    assert (lookup.scan_range[:2], lookup.event_filter.from_time) == ((5, 1000), 86400)
    assert lookup.event_filter.clauses[0].column_mask == 1 << layout.TOPIC0 + 1
