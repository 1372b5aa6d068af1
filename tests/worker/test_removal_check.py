"""Which evidence lets a repair remove stored logs."""

from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec import UNSET

from chainfill.metastore.manifest import InlineBlob, ManifestEntry, RecordKind
from chainfill.model.config.model import Endpoint
from chainfill.rpc.errors import RpcError
from chainfill.storage import BlobStore
from chainfill.storage.object_store.local import DirectoryStore
from chainfill.storage.record_comparison import compare_records
from chainfill.verification.verdicts import Consistent, Proven, Unavailable, VerifiedBlock
from chainfill.worker.tasks import removal_check
from tests.model.logs.builders import Log, build_batch

EARLIER, REMOVED, LATER = (Log(number, data=bytes([number]), source_mask=1) for number in (3, 5, 7))
PRUNED = Unavailable("no receipts are served"), [], REMOVED.block_hash
UNREAD = Unavailable("eth_getBlockReceipts: the result has no receipts"), [], REMOVED.block_hash
"""Like an `RpcError`, it is on a chain with usable roots."""
UNKNOWN, PROVEN = "no endpoint shows that it has that block", "receiptsRoot proves"


def build_record(logs):
    return ManifestEntry(
        "", RecordKind.EVENTS, 0, 10, b"", ("part",), InlineBlob(build_batch(logs).to_bytes())
    )


@pytest.mark.parametrize(
    ("fetched_logs", "blocks", "history_start_block", "expected"),
    [
        ([LATER], [PRUNED], UNSET, UNKNOWN),
        ([LATER], [PRUNED], 6, UNKNOWN),
        ([LATER], [PRUNED], 5, None),
        ([EARLIER, LATER], [PRUNED], UNSET, None),
        ([EARLIER, LATER], [PRUNED, UNREAD], UNSET, UNKNOWN),
        ([EARLIER, LATER], [(RpcError("HTTP 503"), [], REMOVED.block_hash)], UNSET, UNKNOWN),
        ([EARLIER, LATER], [UNREAD, (Proven(), [], REMOVED.block_hash)], UNSET, None),
        ([LATER], [PRUNED, (Proven(), [], REMOVED.block_hash)], UNSET, None),
        ([LATER], [(*PRUNED[:2], b"\1" * 32)], UNSET, None),
        ([LATER], [(Consistent(True), [REMOVED], REMOVED.block_hash)], UNSET, UNKNOWN),
        (
            [EARLIER, LATER],
            [PRUNED, (Proven(), [replace(REMOVED, log_index=9)], REMOVED.block_hash)],
            0,
            PROVEN,
        ),
    ],
)
async def test_removal_needs_evidence(
    tmp_path, monkeypatch, fetched_logs, blocks, history_start_block, expected
):
    """`blocks` has each endpoint's verdict, receipts' logs and hash for the removed log's block."""

    async def fetch_blocks(endpoint, headers):
        if isinstance(endpoint.verdict, RpcError):
            raise endpoint.verdict
        return [VerifiedBlock(header, endpoint.verdict, build_batch(endpoint.logs)) for header in headers]

    def select_endpoint(index, _priority):
        verdict, logs, block_hash = blocks[index]
        header = SimpleNamespace(number=REMOVED.block_number, hash=block_hash, is_skipped=False)
        has_roots = blocks[index] is UNREAD or isinstance(verdict, RpcError)
        return SimpleNamespace(
            verdict=verdict,
            logs=logs,
            get_headers=AsyncMock(return_value=[header]),
            limits=SimpleNamespace(profile=SimpleNamespace(receipt_encoding=0 if has_roots else None)),
            definition=SimpleNamespace(receipts_root=UNSET),
        )

    monkeypatch.setattr(removal_check, "fetch_verified_blocks", fetch_blocks)
    endpoints = [Endpoint("http://node", "node", history_start_block=history_start_block)] * len(blocks)
    client = SimpleNamespace(chain=SimpleNamespace(endpoints=endpoints), select_endpoint=select_endpoint)
    stored_logs = sorted([*fetched_logs, REMOVED], key=lambda log: log.block_number)
    blobs = BlobStore(DirectoryStore(tmp_path / "objects"), tmp_path / "cache", 1 << 20)
    difference = await compare_records(blobs, build_record(stored_logs), build_record(fetched_logs))

    objection = await removal_check.find_removal_objection(client, difference.removed_logs)

    assert objection is None if expected is None else expected in objection
