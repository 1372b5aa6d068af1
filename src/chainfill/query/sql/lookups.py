"""Turns the conditions of a scan into an index lookup."""

from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import ChainDefinition
from chainfill.query.filters import EventFilter, InvalidFilterError, build_clause, build_event_filter
from chainfill.query.positions import ScanRange
from chainfill.query.sql.messages import Conditions
from chainfill.query.sql.tables import EventTable, Table
from chainfill.query.transactions.senders import add_senders


class Lookup(NamedTuple):
    event_filter: EventFilter
    scan_range: ScanRange


def plan_lookup(table: Table, definition: ChainDefinition, last_block: int, conditions: Conditions) -> Lookup:
    """Return a lookup that finds at least the rows of `table` that satisfy `conditions`."""
    values = conditions.values
    sources, events, arguments = [], [], {}
    if isinstance(table, EventTable):
        sources, events = [table.source], [table.event.signature]
        columns = values.keys() & table.list_columns("address", "bytes32")
        arguments = {table.argument_names[column]: values[column] for column in sorted(columns)}
    event_filter = build_event_filter(definition, sources=sources)
    # An invalid value matches no row, which the scan finds out as well.
    with suppress(InvalidFilterError):
        event_filter = build_event_filter(
            definition,
            sources=sources,
            events=events,
            addresses=values.get("address", ()),
            transaction_hashes=values.get("transaction_hash", ()),
            arguments=arguments,
            from_time=conditions.lower_bounds.get("block_timestamp"),
            to_time=conditions.upper_bounds.get("block_timestamp"),
        )
    if "from" in table.transaction_fields and isinstance(table, EventTable):
        with suppress(InvalidFilterError):
            event_filter = add_senders(event_filter, values.get("transaction_from", ()))
    clauses = event_filter.clauses
    if not isinstance(table, EventTable):
        # A filter by source or event would change the label of a log that matches two sources.
        declared_events = (event for source in definition.sources for event in source.events)
        if named_events := [event for event in declared_events if event.name in values.get("event", ())]:
            clauses += tuple(build_clause((event, None) for event in named_events))
    first_block = max(conditions.lower_bounds.get("block_number", 0), 0)
    last_block = min(conditions.upper_bounds.get("block_number", last_block), last_block)
    # The table's decoder selects the event, so the scan need not decode every row a second time.
    return Lookup(
        replace(event_filter, event_tests=None, clauses=clauses), ScanRange(first_block, last_block)
    )


def narrow_by_record_times(snapshot: Snapshot, event_filter: EventFilter, scan_range: ScanRange) -> ScanRange:
    """Leave out the records at both ends that are outside the time bounds, so that they get no task."""
    if not event_filter.has_time_bounds:
        return scan_range
    from_time, to_time = event_filter.from_time or 0, event_filter.to_time
    first_block, last_block = scan_range.first_block, scan_range.last_block
    records = [
        record
        for record in snapshot.get_records(RecordKind.EVENTS, first_block, last_block)
        if record.lacks_timestamps
        or (record.last_timestamp >= from_time and (to_time is None or record.first_timestamp <= to_time))
    ]
    return ScanRange(
        max(first_block, min((record.first_block for record in records), default=last_block)),
        min(last_block, max((record.last_block for record in records), default=last_block)),
    )
