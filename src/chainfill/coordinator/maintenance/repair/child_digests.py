"""Gives each record of children the digests that prove, after the loss of its object, what it had."""

import asyncio
import contextlib

from chainfill.coordinator.committer import Committer
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry, ObjectBlob, RecordKind, SetChildDigests
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.record_content import read_record_children
from chainfill.storage.row_summary import compute_child_digests

PASS_INTERVAL_SECONDS = 30.0


async def maintain_child_digests(state: ChainState, committer: Committer, blobs: BlobStore) -> None:
    while True:
        for record in state.get_records(RecordKind.CHILDREN):
            if isinstance(record.children, ObjectBlob) and not record.child_digests:
                with contextlib.suppress(ObjectStoreError):
                    await _add_child_digests(state, committer, blobs, record)
        await asyncio.sleep(PASS_INTERVAL_SECONDS)


async def _add_child_digests(
    state: ChainState, committer: Committer, blobs: BlobStore, record: ManifestEntry
) -> None:
    digests = compute_child_digests(await read_record_children(blobs, record), len(record.sources))
    await committer.commit(
        lambda: [SetChildDigests(record.id, digests)] if state.records.get(record.id) == record else []
    )
