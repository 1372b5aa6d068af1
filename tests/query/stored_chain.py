"""A small chain that is stored in records, and that is also kept as a list of logs to compare with."""

import secrets
from dataclasses import replace
from pathlib import Path

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.known_networks import GENESIS_HASHES
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    InlineBlob,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    RowCount,
    SetBase,
    SetGenesisHash,
)
from chainfill.model.config import parse_config
from chainfill.model.logs import LogBatch
from chainfill.query.event_counter import EventCounter
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.holders.shard_placement import ALL_INDEX_SHARDS
from chainfill.query.scan.scanner import Scanner
from chainfill.query.shard_index.builder import IndexBuilder, NodeIndexes
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.object_store.local import DirectoryStore
from chainfill.storage.reader import SegmentReader
from tests.model.logs.builders import build_batch
from tests.storage.builders import encode_segment


def parse_definition(sources, chain_options=""):
    chain_options = f'timestamp_rules = true\nrequired_assurance = "fetched"\n{chain_options}'
    text = f'[chains.test]\nchain_id = 1\nrpc_urls = ["http://127.0.0.1:1"]\n{chain_options}\n{sources}'
    return parse_config(text, Path()).chains["test"].definition


def encode_word(value):
    return value.rjust(32, b"\0") if isinstance(value, bytes) else value.to_bytes(32, signed=value < 0)


async def build_shard_index(node, snapshot):
    builder = IndexBuilder(node, snapshot.definition.key, node.shards, lambda: snapshot)
    while await builder.add_segments() or await builder.merge_runs(is_idle=True):
        pass
    return builder


class RemoteDirectoryStore(DirectoryStore):
    """Hides that its files are local, so that reads take the path through the cache, and counts them."""

    read_count = 0
    read_keys = frozenset()

    def get_local_path(self, key):
        return None

    async def get_range(self, key, start, stop):
        self.read_count += 1
        self.read_keys |= {key}
        return (await self.get(key))[start:stop]


class StoredChain:
    def __init__(self, directory, definition, last_block, is_remote=False, cache_bytes=1 << 30):
        self.directory = directory
        self.definition = definition
        location = DirectoryLocation(directory / "store")
        self.objects = RemoteDirectoryStore(location.path) if is_remote else open_object_store(location)
        self.blobs = BlobStore(self.objects, directory / "cache", cache_bytes)
        self.scanner = Scanner(self.blobs, node="node")
        self.state = ChainState()
        self.commit(ProposeDefinition(definition), SetBase(BlockId(last_block, bytes(32))))
        self.commit(SetGenesisHash(bytes.fromhex(GENESIS_HASHES.get(definition.chain_id, ""))))

    @property
    def snapshot(self):
        return self.state.get_snapshot(self.definition)

    def commit(self, *mutations):
        self.state.apply(self.state.sequence + 1, mutations)

    async def count_events(self):
        counter = EventCounter(self.blobs, ChildIndex(self.blobs), self.snapshot.definition, self.directory)
        return (await counter.count_events(self.snapshot)).event_count

    async def add_record(self, logs, first_block, last_block, source_indexes=None, form="segment", **fields):
        """Bit i of the stored rows is the source `source_indexes[i]`, or a void bit if that is None."""
        source_indexes = range(len(self.definition.sources)) if source_indexes is None else source_indexes
        rows = []
        for log in logs:
            bits = [index is None or log.source_mask >> index & 1 for index in source_indexes]
            if any(bits):
                rows.append(replace(log, source_mask=sum(bit << index for index, bit in enumerate(bits))))
        batch = build_batch(rows)
        key = f"{self.definition.key}/0/{secrets.token_hex(8)}"
        if not rows:
            blob = None
        elif form == "segment":
            blob = await self.blobs.put_segment(key, encode_segment(batch))
        elif form == "inline":
            blob = InlineBlob(batch.to_bytes())
        else:
            blob = await self.blobs.put_bytes(key, batch.to_bytes())
        record = ManifestEntry(
            key,
            fields.pop("kind", RecordKind.EVENTS),
            first_block,
            last_block,
            bytes(32),
            tuple(
                "" if index is None else self.definition.sources[index].fingerprint
                for index in source_indexes
            ),
            blob,
            row_counts=(RowCount(last_block, 1, len(rows)),),
            first_timestamp=min((log.block_timestamp for log in rows), default=0),
            last_timestamp=max((log.block_timestamp for log in rows), default=0),
            **fields,
        )
        self.commit(AddRecord(record))
        return record

    async def merge_indexes(self):
        node = NodeIndexes(LookupClient(SegmentReader(self.blobs), None), "node", ALL_INDEX_SHARDS)
        builder = await build_shard_index(node, self.snapshot)
        self.scanner.refresh_indexes()
        return builder

    async def read_pages(self, event_filter, scan_range, limit):
        pages = []
        while True:
            logs, resume = await self.scanner.read_page(self.snapshot, event_filter, scan_range, limit)
            assert len(logs) <= limit
            pages.append(logs)
            if resume is None:
                return pages
            assert resume != scan_range.after
            scan_range = scan_range._replace(after=resume)

    async def read_logs(self, event_filter, scan_range, limit=10_000):
        return LogBatch.concatenate(await self.read_pages(event_filter, scan_range, limit))
