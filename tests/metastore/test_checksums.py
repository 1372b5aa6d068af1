"""A damaged log or config is refused, and never read as another state."""

import asyncio

import pytest

from chainfill.metastore import commit_log
from chainfill.metastore.backup import create_backup
from chainfill.metastore.checksums import add_checksum, is_damaged
from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.store import MetadataUnavailableError, get_key_range
from chainfill.metastore.stored_config import CONFIG_KEY, apply_config, read_definitions
from chainfill.model.config.model import ChainConfig, Config
from tests.rpc.fake_provider import DEFINITION


def flip_bit(value, index):
    damaged = bytearray(value)
    damaged[index // 8] ^= 1 << index % 8
    return bytes(damaged)


def test_every_flipped_bit_and_another_key_are_detected():
    value = add_checksum("key", b"payload")
    assert not is_damaged("key", value) and not is_damaged("key", b"a value of format 2, without a checksum")
    assert is_damaged("kez", value)
    assert all(is_damaged("key", flip_bit(value, index)) for index in range(8 * len(value)))


@pytest.mark.parametrize(
    ("prefix", "index", "is_deleted"),
    [
        ("entry/", -1, False),
        ("part/", 0, False),
        ("checkpoint", 0, False),
        ("entry/", 1, True),
        ("entry/", 2, True),
        ("part/", 0, True),
    ],
)
async def test_damaged_log_is_neither_read_nor_backed_up(store, monkeypatch, prefix, index, is_deleted):
    monkeypatch.setattr(commit_log, "RETAINED_ENTRY_COUNT", 1)
    leadership, log = await acquire_leadership(store, "a", "url"), CommitLog(store, "chain")
    for sequence in range(1, 7):
        await log.append(leadership, sequence, b"entry")
    await log.write_checkpoint(leadership, 3, b"checkpoint")
    key, value = (await store.get_prefix(f"log/chain/{prefix}"))[index]
    if is_deleted:
        await store.transact({}, {}, [get_key_range(key)])
    else:
        await store.transact({}, {key: flip_bit(value, -16)})

    for read in (lambda: log.read(0), lambda: create_backup(store)):
        with pytest.raises(MetadataUnavailableError, match="is damaged"):
            await asyncio.wait_for(read(), 10)


async def test_damaged_config_is_refused(store):
    await apply_config(store, bytes(32), Config({"test": ChainConfig(DEFINITION, ())}))
    await store.transact({}, {CONFIG_KEY: (await store.get(CONFIG_KEY)).replace(b"test", b"tesu")})
    for read in (read_definitions, create_backup):
        with pytest.raises(MetadataUnavailableError, match="is damaged"):
            await read(store)
