"""Reads the block hashes of stored rows, which cover blocks whose headers were never fetched."""

import asyncio

from chainfill.coordinator.head.hang_detection import HANG_SECONDS
from chainfill.ingest.blocks.other_log_hashes import is_log_of_block
from chainfill.ingest.head.plain_queries import query_range
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import RecordKind
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import build_head_filter
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_content import read_last_rows


async def read_last_row(state: ChainState, blobs: BlobStore, blocks: range) -> ReferenceLog | None:
    """Return a log of the highest of `blocks` that has a stored event. Raises `RpcError`."""
    row, records = None, state.get_records(RecordKind.EVENTS, blocks.start, blocks.stop - 1)
    try:
        async with asyncio.timeout(HANG_SECONDS):
            for record in sorted(records, key=lambda record: record.last_block, reverse=True):
                if not blocks or record.last_block < blocks.start:
                    break
                if record.row_count and (rows := await read_last_rows(blobs, record, blocks)):
                    row = build_reference_log(rows, len(rows) - 1)
                    blocks = range(row.block_number + 1, blocks.stop)
    except (ObjectStoreError, TimeoutError) as error:
        raise RpcError(f"the object store failed: {error!r}") from error
    return row


async def is_row_of_header(client: EndpointClient, row: ReferenceLog, header_hash: bytes) -> bool:
    """On some chains no log has the hash of its header, so the hash of `row` refutes none."""
    profile = client.limits.profile
    if client.has_other_log_hashes or (profile is not None and profile.has_other_log_hashes):
        return True
    return await is_log_of_block(client, row, header_hash)


async def has_matching_log(
    state: ChainState, children: ChildIndex, client: EndpointClient, blocks: range
) -> bool:
    """Tell whether `client` has a log in `blocks` that the active definition matches. Raises `RpcError`."""
    if (definition := state.definition) is None:
        return False
    with InvalidLogScope(definition.sources, {}).activate():
        logs = await query_range(client, blocks, build_head_filter(definition.sources))
    return bool(children.create_matcher(definition).match(logs, (1 << len(definition.sources)) - 1).any())
