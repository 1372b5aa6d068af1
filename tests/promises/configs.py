"""Variants of the simulator's config for `chainfill apply`. Only the initial one lacks any event."""

import random
import re

CONFIG_VARIANTS = ("initial", "full", "changed")


def create_config(full_config, variant, seed=0):
    """`changed` adds an address without logs to a factory, so it and its descendants are fetched again."""
    if variant == "initial":
        tables = re.split(r"(?m)^(?=\[)", full_config)
        return "".join(table for table in tables if not table.startswith("[sources.Lending"))
    if variant == "full":
        return full_config
    generator = random.Random(seed)
    offset = generator.choice(list(re.finditer(r"addresses = \[", full_config))).end()
    return f'{full_config[:offset]}"0x{generator.randbytes(20).hex()}", {full_config[offset:]}'
