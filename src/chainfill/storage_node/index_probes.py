"""Probes a segment's index on the node that holds it, which sends a bitmap in place of a megabyte."""

import numpy as np

from chainfill.storage.blob_store import get_footer_part
from chainfill.storage.format.layout import Footer, Part, compute_checksum
from chainfill.storage.index.keys import Clause
from chainfill.storage.index.segment_index import SegmentIndex, mark_row_groups
from chainfill.storage.object_store.interface import ObjectStore
from chainfill.storage.object_store.replicated.messages import IndexProbe


async def probe_index(files: ObjectStore, probe: IndexProbe) -> bytes:
    """Raises `ObjectStoreError` if the footer or the index is missing or damaged."""

    async def read_part(part: Part) -> bytes:
        return await files.read_blob(
            probe.blob,
            part.offset,
            part.offset + part.size,
            lambda data: compute_checksum(data) == part.checksum,
        )

    footer = Footer(probe.blob.key, await read_part(get_footer_part(probe.blob)))
    index = SegmentIndex(await read_part(footer.index), footer.row_group_count, footer.key_count)
    return _build_bitmap(index, probe.clauses)


def warm_up_probes() -> None:
    keys = np.zeros(1, np.uint32)
    _build_bitmap(SegmentIndex.encode([keys]), [keys.tobytes()])


def _build_bitmap(index: SegmentIndex, key_lists: list[bytes]) -> bytes:
    # A read-only array would need another compilation of the kernel.
    clauses = [Clause(0, np.frombuffer(keys, np.uint32).copy()) for keys in key_lists]
    return bytes(mark_row_groups(index.decode_postings(), index.row_group_count, clauses))
