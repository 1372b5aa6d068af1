"""Finds the events of `"*"` sources whose logs all have another number of topics than the declared one.

Such a log is another event and is not stored, so a forgotten `indexed` would silently give an empty table.
"""

from collections.abc import Mapping

from chainfill.metastore.chain_state import ChainState
from chainfill.model.abi.model import Event
from chainfill.model.config.model import Source
from chainfill.model.matching.topic_counts import get_topic_key


def list_source_warnings(state: ChainState, masks: Mapping[int, int]) -> list[str]:
    """`masks` are those of the chain's `TopicCounts`. A pending config replaces the active one."""
    warnings = []
    for definition in state.query_definitions[-1:]:
        for source in (item for item in definition.sources if item.matches_any_address):
            seen_masks = {event: masks.get(get_topic_key(event.topic0), 0) for event in source.events}
            matched = {event.topic0 for event, mask in seen_masks.items() if mask >> event.topic_count & 1}
            # Stored events that `masks` lacks are older than it, as after an upgrade or a restore.
            if matched or not state.get_snapshot(definition).count_events(definition.list_parts(source)):
                warnings += [
                    _describe_mismatch(source, event, mask)
                    for event, mask in seen_masks.items()
                    if mask and event.topic0 not in matched
                ]
    return warnings


def _describe_mismatch(source: Source, event: Event, mask: int) -> str:
    counts = " or ".join(str(count - 1) for count in range(1, mask.bit_length()) if mask >> count & 1)
    return (
        f"Source {source.name} has no {event.name} event: it declares {event.topic_count - 1} of the "
        f"parameters of {event.signature} as indexed, and all such logs so far have {counts}. To index "
        "those logs, write `indexed` as their contracts do, and run `chainfill apply`."
    )
