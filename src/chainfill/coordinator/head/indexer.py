"""Turns the logs of unfinalized blocks into records."""

from chainfill.coordinator.head.prefetcher import BlockLogs
from chainfill.coordinator.scheduling.gaps import Gap
from chainfill.metastore.coverage import split_by_depth
from chainfill.metastore.manifest import RecordKind
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_builder import RecordBuilder, list_fingerprints


def build_head_records(
    index: ChildIndex,
    definition: ChainDefinition,
    gap: Gap,
    fetched: BlockLogs,
    last_block_hash: bytes,
    max_inline_bytes: int,
) -> list[RecordBuilder]:
    """Return finished builders. `index` must hold all children below the gap, and is left without the new."""
    logs, matcher = fetched.logs, index.create_matcher(definition)
    child_sources = list_fingerprints(definition, gap.child_mask)
    depth_masks = split_by_depth(definition, gap.child_mask)
    builders = []

    def add_builder(kind: RecordKind, source_mask: int, rows: LogBatch, children: Children | None) -> None:
        sources = list_fingerprints(definition, source_mask)
        # All records share one log entry, and those of children have two blobs at each depth.
        share = 1 if kind is RecordKind.EVENTS else 2 * len(depth_masks)
        builder = RecordBuilder(
            kind, sources, gap.first_block, max_inline_bytes // share, has_block_counts=True
        )
        builder.append(rows, gap.last_block, last_block_hash, children)
        builder.finish()
        builders.append(builder)

    try:
        # Parents come before their children, so one pass per depth reaches the fixpoint. Each depth has its
        # own record, because a repair of a record needs the children of the depth before it.
        for depth_mask in depth_masks:
            row_masks, children = matcher.find_children(logs, depth_mask)
            index.add_children(child_sources, children, gap.last_block)
            add_builder(RecordKind.CHILDREN, depth_mask, logs.select(row_masks), children)
        for scope in fetched.scopes:
            scope.check_children(matcher.child_sets)
        if gap.event_mask:
            add_builder(
                RecordKind.EVENTS, gap.event_mask, logs.select(matcher.match(logs, gap.event_mask)), None
            )
    finally:
        # The commit may be refused, so the index learns these children from the committed record.
        index.truncate(gap.first_block - 1)
    return builders
