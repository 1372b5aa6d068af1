"""The preconditions of the operations that write one record: `Append`, `Compact` and `Repair`."""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise

from chainfill.metastore.coverage import get_gate_mask, select_sources
from chainfill.metastore.manifest import Change, ManifestEntry, ObjectBlob, RecordKind
from chainfill.metastore.operations import Append, Compact, FetchContext, Repair
from chainfill.metastore.preconditions.pending_entry import PendingEntry, Rejection
from chainfill.metastore.preconditions.placement import check_majority

CHANGED_CHILDREN = Rejection(
    "the children have changed, so the sources that depend on them must be invalidated"
)


def check_append(entry: PendingEntry, append: Append) -> Rejection | None:
    return (
        check_branch(entry, append.record, append.context)
        or check_writer(entry, append)
        or check_gate(entry, append.record, append.context)
        or check_overlap(entry, append.record)
        or check_objects(entry, append.record)
    )


def check_compact(entry: PendingEntry, compact: Compact) -> Rejection | None:
    return (
        check_replaced_range(entry, compact.record, compact.replaced_ids)
        or check_compacted_rows(entry, compact)
        or check_objects(entry, compact.record)
    )


def check_repair(entry: PendingEntry, repair: Repair) -> Rejection | None:
    return (
        check_branch(entry, repair.record, repair.context)
        or check_gate(entry, repair.record, repair.context)
        or check_replaced_range(entry, repair.record, (repair.replaced_id,))
        or check_settled_blocks(entry, repair)
        or check_repaired_rows(entry, repair)
        or check_objects(entry, repair.record)
    )


def check_branch(entry: PendingEntry, record: ManifestEntry, context: FetchContext) -> Rejection | None:
    if context.fetch_epoch not in (None, entry.state.fetch_epoch):
        return Rejection("an endpoint may have served another network to the task")
    if entry.state.is_abandoned(context.branch_epoch, record.last_block):
        return Rejection(
            f"block {record.last_block} was rolled back after branch epoch {context.branch_epoch}"
        )
    if record.last_block_hash and entry.get_block_hash(record.last_block) not in (
        None,
        record.last_block_hash,
    ):
        return Rejection(f"block {record.last_block} has another hash on the stored branch")
    return None


def check_writer(entry: PendingEntry, append: Append) -> Rejection | None:
    """Workers fetch by block number, which identifies a block only if it is finalized."""
    limit = entry.tip_block if append.is_head else entry.state.backfill_end_block
    if limit is None or append.record.last_block > limit:
        name = "tip" if append.is_head else "backfill end block"
        return Rejection(f"block {append.record.last_block} is above the {name} {limit}")
    return None


def check_gate(entry: PendingEntry, record: ManifestEntry, context: FetchContext) -> Rejection | None:
    """A record that a child set filtered is complete only if that set was."""
    state = entry.state
    definition = next(
        (item for item in state.definitions if item.version == context.definition_version), None
    )
    if definition is None:
        return Rejection(f"config version {context.definition_version} is no longer in use")
    frontier = context.frontier
    for source in select_sources(definition, get_gate_mask(definition, record.kind, record.source_mask)):
        committed = state.coverage.get_blocks(RecordKind.CHILDREN, source.fingerprint)
        added = entry.added_coverage.get_blocks(RecordKind.CHILDREN, source.fingerprint)
        for gap in committed.list_gaps(
            source.discovery_start_block, min(record.last_block, source.discovery_end_block)
        ):
            frontier = min([frontier, *(first_block - 1 for first_block, _ in added.list_gaps(*gap))])
    if frontier < record.last_block:
        return Rejection(
            f"children are known through block {frontier}, but the record ends at {record.last_block}"
        )
    return None


def check_overlap(entry: PendingEntry, record: ManifestEntry) -> Rejection | None:
    if entry.state.coverage.overlaps(record) or entry.added_coverage.overlaps(record):
        return Rejection("the range is already committed")
    return None


def check_objects(entry: PendingEntry, record: ManifestEntry) -> Rejection | None:
    return next(filter(None, (check_object(entry, blob) for blob in record.object_blobs)), None)


def check_object(entry: PendingEntry, blob: ObjectBlob) -> Rejection | None:
    """The garbage collector deletes unreferenced objects of older generations."""
    if not entry.state.objects.can_commit(blob.key):
        return Rejection(f"object {blob.key} is too old to be committed")
    return check_majority(entry.state.objects, blob)


def check_replaced_range(
    entry: PendingEntry, record: ManifestEntry, replaced_ids: tuple[str, ...]
) -> Rejection | None:
    """A replacement covers exactly the blocks of the records that it replaces, on their branch."""
    if any(item not in entry.state.records or item in entry.removed_ids for item in replaced_ids):
        return Rejection("a replaced record no longer exists")
    replaced = [entry.state.records[record_id] for record_id in replaced_ids]
    if (
        any(item.kind is not record.kind for item in replaced)
        or any(left.last_block + 1 != right.first_block for left, right in pairwise(replaced))
        or (record.first_block, record.last_block) != (replaced[0].first_block, replaced[-1].last_block)
        or len({record.last_block_hash, replaced[-1].last_block_hash} - {b""}) > 1
    ):
        return Rejection(
            f"blocks {record.first_block} to {record.last_block} are not those of the replaced records"
        )
    return None


def check_compacted_rows(entry: PendingEntry, compact: Compact) -> Rejection | None:
    record, replaced = compact.record, [entry.state.records[item] for item in compact.replaced_ids]
    if any(item.sources != record.sources for item in replaced):
        return Rejection("the replaced records have other sources")
    expected, found = _count_rows_by_mask(replaced), _count_rows_by_mask([record])
    if found != expected:
        return Rejection(
            f"the segments of blocks {record.first_block} to {record.last_block} have {found.total()} rows, "
            f"but their records list {expected.total()}; run `{_format_repair_command(entry, record)}`",
            stalls_chain=True,
        )
    return None


def check_settled_blocks(entry: PendingEntry, repair: Repair) -> Rejection | None:
    """Settled logs need no second fetch and may be fewer, but only in blocks that are marked as wrong."""
    if not (numbers := repair.settled_blocks):
        return None
    if not all(entry.state.assurance.has_wrong_block(number, number) for number in numbers):
        return Rejection("a settled block is not marked as wrong")
    if repair.difference.is_presumed:
        return Rejection("the stored rows cannot be read")
    return None


def check_repaired_rows(entry: PendingEntry, repair: Repair) -> Rejection | None:
    record, replaced = repair.record, entry.state.records[repair.replaced_id]
    for fingerprint in filter(None, record.sources):
        if fingerprint not in replaced.sources:
            return Rejection(f"the replaced record does not cover source {fingerprint}")
        expected, found = replaced.count_source_rows(fingerprint), record.count_source_rows(fingerprint)
        if found < expected and not (repair.may_remove_rows or repair.settled_blocks):
            command = _format_repair_command(entry, record, repair.difference.changes)
            return Rejection(
                f"the provider returns {found} events where {expected} were saved; apply a config with a "
                f"complete endpoint, or accept its answer with `{command}`",
                stalls_chain=True,
            )
    is_confirmed = repair.settled_blocks or record.content_digest in repair.earlier_digests
    if repair.difference.changes and not is_confirmed:
        # A transient fault of the provider must not overwrite rows that were right.
        return Rejection("no second fetch has returned the same changed events")
    return None if repair.difference.child_set_change is None else CHANGED_CHILDREN


def _count_rows_by_mask(records: Iterable[ManifestEntry]) -> Counter[int]:
    counts: Counter[int] = Counter()
    for record in records:
        for item in record.row_counts:
            counts[item.source_mask] += item.count
    return counts


def _format_repair_command(entry: PendingEntry, record: ManifestEntry, changes: Sequence[Change] = ()) -> str:
    """The unchanged blocks of the record may be pruned."""
    chain_name = entry.state.definitions[0].name
    first_block = min((change.ancestor_block + 1 for change in changes), default=record.first_block)
    last_block = max((change.last_block for change in changes), default=record.last_block)
    return f"chainfill repair {chain_name} --from-block {first_block} --to-block {last_block}"
