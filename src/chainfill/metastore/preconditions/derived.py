"""The preconditions of the operations on the timelines of derived rows."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.derived import find_changed_blocks, get_timeline, list_timeline_specs
from chainfill.metastore.derived_retention import find_needed_blocks
from chainfill.metastore.manifest import RecordKind, RetireLostPages
from chainfill.metastore.operations import AppendDerivedRows, DiscardDerivedRows
from chainfill.metastore.preconditions.pending_entry import PendingEntry, Rejection
from chainfill.metastore.preconditions.records import check_object


def check_append(entry: PendingEntry, append: AppendDerivedRows) -> Rejection | None:
    """The logs for which the rows were fetched are still the stored ones."""
    state, spec = entry.state, append.spec
    first_block, last_block = append.pages[0].first_block, append.pages[-1].last_block
    definitions = [
        definition
        for definition in state.query_definitions
        if any(item.key == spec.key for item in list_timeline_specs(definition))
    ]
    if not definitions:
        return Rejection(f"the config no longer has timeline {spec.key}")
    if append.fetch_epoch != state.fetch_epoch:
        return Rejection("an endpoint may have served another network")
    for change in state.feed.list_changes(append.position):
        blocks = find_changed_blocks(spec.identity, change)
        if blocks and blocks[0] <= last_block and blocks[1] >= first_block:
            return Rejection(f"the logs from block {blocks[0]} on have changed")
    for part in definitions[0].parts.sources:
        if part.fingerprint in spec.identity.parts and state.coverage.list_missing_blocks(
            RecordKind.EVENTS, part, first_block, last_block
        ):
            return Rejection(f"the logs of blocks {first_block} to {last_block} are not all stored")
    timeline = get_timeline(state.derived, spec)
    if spec.identity.is_ordered and timeline.list_gaps(spec.start_block, first_block - 1):
        return Rejection(f"the rows below block {first_block} are missing")
    blobs = {blob for page in append.pages for blob in page.object_blobs}
    return next(filter(None, (check_object(entry, blob) for blob in blobs)), None)


def check_discard(state: ChainState, discard: DiscardDerivedRows) -> Rejection | None:
    """Rows that a definition reads, or has yet to copy, are only ever replaced."""
    if discard.key not in state.derived:
        return Rejection(f"timeline {discard.key} does not exist")
    needed = find_needed_blocks(state, discard.key)
    for first_block, last_block in discard.ranges:
        if needed.overlaps(first_block, last_block):
            return Rejection(f"the config needs rows of blocks {first_block} to {last_block}")
    return None


def check_retirement(state: ChainState, retirement: RetireLostPages) -> Rejection | None:
    key = retirement.object_key
    if key in state.objects.blobs and any(item.list_object_ranges(key) for item in state.derived.values()):
        return None
    return Rejection(f"no derived page has object {key}, or it is known to be absent")
