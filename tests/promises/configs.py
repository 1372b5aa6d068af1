"""Variants of the simulator's config for `chainfill apply`. Only the initial one lacks any event."""

import random
import re

CONFIG_VARIANTS = ("initial", "full", "changed")
OTHER_CHAINS_MARKER = "\n# The other chains\n"
INITIAL_START_BLOCK = 5_000
UNCHANGED_SOURCES = ("V3Factory",)
"""Those with the same events in the initial and the full config."""
VIEW_REQUEST = {"source": "V3Pool", "event": "Swap", "sum": "args.amount0"}
"""What the view aggregates, in the terms of /events."""
VIEW_CONFIG = """
[views.pool_totals]
sql = '''
SELECT address, max(block_number), count(*), sum(amount0), min(amount0),
    last(amount0 ORDER BY block_number, transaction_index, log_index)
FROM V3Pool_Swap GROUP BY address'''
"""


def create_config(full_config, variant, seed=0):
    """`changed` adds an address without logs to a factory. The other chains stay as they are."""
    checked_config, *others = full_config.partition(OTHER_CHAINS_MARKER)
    return _create_variant(checked_config, variant, seed) + "".join(others)


def _create_variant(full_config, variant, seed):
    if variant == "initial":
        tables = re.split(r"(?m)^(?=\[)", full_config)
        config = "".join(table for table in tables if not table.startswith("[sources.Lending"))
        config = re.sub(r".*event Mint\(address sender.*\n", "", config)
        chain_count = config.count("[chains.")
        return config.replace('"] }', f'"], start_block = {INITIAL_START_BLOCK} }}', chain_count)
    if variant == "full":
        return full_config
    generator = random.Random(seed)
    offset = generator.choice(list(re.finditer(r"addresses = \[", full_config))).end()
    return f'{full_config[:offset]}"0x{generator.randbytes(20).hex()}", {full_config[offset:]}'


def is_in_initial_config(item, early_addresses):
    """It lacks the lending sources, `Mint` of V3Pool, and V2Factory's blocks below `INITIAL_START_BLOCK`.

    `early_addresses` are the children that were created in those blocks.
    """
    if item["source"] == "V2Factory":
        return item["block_number"] >= INITIAL_START_BLOCK
    if item["source"] == "V2Pair":
        return item["address"] not in early_addresses
    return item["source"].startswith("V3") and item["event"] != "Mint"


def is_child_in_initial_config(child):
    if child["source"] == "V2Pair":
        return child["creation_block"] >= INITIAL_START_BLOCK
    return child["source"] == "V3Pool"
