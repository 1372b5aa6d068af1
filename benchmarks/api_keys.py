"""Store thousands of API keys at once, with tokens that any machine derives from CHAINFILL_SECRET.

CHAINFILL_SECRET=... python benchmarks/api_keys.py DATA_DIRECTORY
"""

import asyncio
import os
import secrets
import sys
import time
from pathlib import Path

import msgspec

from chainfill.api.auth import keys
from chainfill.cli.store_access import run_on_store
from chainfill.runtime.key_derivation import derive_key

DEVELOPERS = [f"developer{index}" for index in range(4000)]
OTHER_CLIENTS = ["scans", "joins", "downloads", "observer"]
REQUESTS_PER_SECOND = 1e6
"""No quota, so that only the sharing of capacity protects a key."""
KEYS_PER_TRANSACTION = 100


def derive_token(name):
    return f"cf_{derive_key(os.environ['CHAINFILL_SECRET'], f'benchmark key {name}').hex()}"


async def store_keys(store):
    stored_names = [key.name for key in await keys.list_keys(store)]
    names = sorted({*OTHER_CLIENTS, *DEVELOPERS}.difference(stored_names))
    items = []
    for key_id, name in enumerate(names, len(stored_names) + 1):
        digest = keys.hash_token(derive_token(name))
        key = keys.ApiKey(key_id, name, digest, REQUESTS_PER_SECOND, 100, time.time())
        items.append((f"{keys.RECORD_PREFIX}{key_id:010}", msgspec.msgpack.encode(key)))
    items.append((keys.REVISION_KEY, secrets.token_bytes(8)))
    for start in range(0, len(items), KEYS_PER_TRANSACTION):
        await store.transact({}, dict(items[start : start + KEYS_PER_TRANSACTION]))
    await asyncio.sleep(4 * keys.REFRESH_INTERVAL_SECONDS)


if __name__ == "__main__":
    run_on_store(Path(sys.argv[1]), store_keys)
