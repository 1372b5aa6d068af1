"""Edits of a config's text, for tests that count a provider's calls or need a store that was read once."""

import re

FETCHED_LEVEL = 'required_assurance = "fetched"\n'


def set_fetched_level(config):
    """The watermark then waits for no second read, which starts only after 45 idle seconds."""
    return config.replace("chain_id =", f"{FETCHED_LEVEL}chain_id =")


def disable_block_check(config):
    """It reads saved blocks again as soon as a required recheck has ended."""
    return re.sub(r'(rpc_urls = \[)("[^"]+")', r"\1{ url = \2, block_check_calls_per_second = 0 }", config)


def edit_config(path, edit_text):
    path.write_text(edit_text(path.read_text()))
    return path
