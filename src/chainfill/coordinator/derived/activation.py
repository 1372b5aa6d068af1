"""Whether a config switch would refuse reads of derived rows that are answered now. No I/O."""

from collections.abc import Collection

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.derived import TimelineSpec, get_frontier, list_timeline_specs


def would_lower_frontier(state: ChainState, stalled_keys: Collection[str] = ()) -> bool:
    """The blocks above the base do not count, since both timelines trail the head."""
    active, pending = state.query_definition, state.pending_query_definition
    if active is None or pending is None:
        return False
    active_watermark, pending_watermark = state.get_watermark(active), state.get_watermark(pending)
    if active_watermark is None or pending_watermark is None:
        return False

    def get_finalized_frontier(spec: TimelineSpec, watermark: int) -> int:
        frontier = get_frontier(state.derived, [spec], min(watermark, state.backfill_end_block or 0))
        return -1 if frontier is None else frontier

    return any(
        get_finalized_frontier(new, pending_watermark)
        < min(get_finalized_frontier(old, active_watermark), pending_watermark)
        for old in list_timeline_specs(active)
        for new in list_timeline_specs(pending)
        if (old.label, old.identity.function) == (new.label, new.identity.function)
        and new.key not in stalled_keys
    )
