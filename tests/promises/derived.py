"""Transaction fields, `[calls]` tables and views: their config, and their rows according to the manual."""

import functools
from collections import defaultdict

from eth_hash.auto import keccak

from tests.promises.history import compute_checksum, create_group_row, get_address_id

TRANSACTION_SOURCE = "V3Pool"
DERIVED_CONFIG = """
[calls.pool_states]
source = "V3Pool"
event = "Swap"
function = "state() returns (bytes32 word)"
at = "every_event"

[calls.first_balances]
source = "V2Pair"
event = "Swap"
function = "balanceOf(address owner) returns (bytes32 word)"
arguments = ["to"]

[views.sender_totals]
sql = '''
SELECT transaction_from, max(block_number), count(*), sum(amount0), min(amount0),
    last(amount0 ORDER BY block_number, transaction_index, log_index)
FROM V3Pool_Swap GROUP BY transaction_from'''
"""
CALL_REQUESTS = {
    "pool_states": {"source": "V3Pool", "event": "Swap"},
    "first_balances": {"source": "V2Pair", "event": "Swap"},
}
"""The events of each table, in the terms of /events."""
VIEW_KEYS = {"pool_totals": "address", "sender_totals": "transaction.from"}
"""The grouping column of each view, as a filter of /events."""
CALL_ERRORS = {"0": "reverted", "1": "no output"}
"""By the last digit of the called address, as docs/simulator.md defines them."""


def add_derived_config(config):
    header = f"[sources.{TRANSACTION_SOURCE}]\n"
    fields = 'transaction_fields = ["from", "to", "value", "gas_used", "effective_gas_price"]\n'
    return config.replace(header, header + fields) + DERIVED_CONFIG


def convert_call_row(row):
    """A row of a `[calls]` table in SQL or PostgreSQL. Of `call_error`, only the kind is compared."""
    error = row["call_error"] and row["call_error"].partition(":")[0]
    checksum = compute_checksum([row["address"], row.get("owner"), row["word"], error])
    return row["block_number"], 0, 0, checksum, get_address_id(row["address"])


@functools.cache
def compute_call_row(address, owner, block_number, block_hash):
    if owner:
        data = keccak(b"balanceOf(address)")[:4] + bytes.fromhex(owner[2:]).rjust(32, b"\0")
    else:
        data = keccak(b"state()")[:4]
    error = CALL_ERRORS.get(address[-1])
    word = None if error else "0x" + keccak(bytes.fromhex(address[2:] + data.hex() + block_hash[2:])).hex()
    return convert_call_row(
        {"address": address, "owner": owner, "block_number": block_number, "word": word, "call_error": error}
    )


def create_expected_calls(table, items):
    """For `first_balances`, `items` must start at block 0."""
    rows = {}
    for item in items:
        values, block_number = item.values, item.position[0]
        owner = values["args.to"] if table == "first_balances" else None
        if (key := (values["address"], owner or block_number)) not in rows:
            rows[key] = compute_call_row(values["address"], owner, block_number, values["block_hash"])
    return sorted(rows.values())


def create_expected_groups(items, key, argument, counts_transactions=False):
    groups, rows = defaultdict(list), []
    for item in items:
        groups[item.values[key]].append(item)
    for address, group in groups.items():
        values = [int(item.values[argument]) for item in group]
        aggregates = [len(values), sum(values), min(values), values[-1]]
        if counts_transactions:
            aggregates.append(len({item.values["transaction_hash"] for item in group}))
        rows.append(create_group_row(address, group[-1].position[0], *aggregates))
    return sorted(rows)
