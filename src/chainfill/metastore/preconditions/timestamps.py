"""The preconditions of the operations on the timestamp timeline."""

from chainfill.metastore.operations import AppendTimestamps, CompactTimestamps, list_untimed_records
from chainfill.metastore.preconditions.pending_entry import PendingEntry, Rejection
from chainfill.metastore.preconditions.records import check_object


def check_append(entry: PendingEntry, append: AppendTimestamps) -> Rejection | None:
    state, last_block = entry.state, int(append.timestamps.blocks[-1])
    if append.fetch_epoch != state.fetch_epoch:
        return Rejection("an endpoint may have served the headers of another network")
    if append.is_derived and state.timestamps.is_rule_dropped:
        return Rejection("a header has contradicted the rule that derived the timestamps")
    if state.is_abandoned(append.branch_epoch, last_block) or last_block > (state.backfill_end_block or 0):
        return Rejection(f"the number {last_block} may not identify a block of the stored branch")
    return None


def check_compact(entry: PendingEntry, compact: CompactTimestamps) -> Rejection | None:
    """The page has all that it replaces, and the completed range has no record that was not examined."""
    state, page, completed_range = entry.state, compact.page, compact.completed_range
    if completed_range and not compact.record_ids.issuperset(
        record.id for record in list_untimed_records(state, *completed_range)
    ):
        return Rejection("the range has a new record without timestamps")
    if page is None:
        return None
    pages = page, *compact.remainders
    blocks = min(item.first_block for item in pages), max(item.last_block for item in pages)
    source, current = (item.slice_blocks(*blocks) for item in (compact.source, state.timestamps))
    if (source.pages, source.recent_data) != (current.pages, current.recent_data):
        return Rejection("the timestamps of the page have changed")
    return next(
        filter(None, (check_object(entry, blob) for item in pages for blob in item.object_blobs)), None
    )
