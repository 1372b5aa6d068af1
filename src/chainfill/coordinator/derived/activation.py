"""Whether a config switch would refuse reads of transaction fields that are answered now. No I/O."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.derived import get_frontier, get_transaction_spec


def would_lower_frontier(state: ChainState) -> bool:
    """The blocks above the base do not count, since both timelines trail the head."""
    frontiers = []
    for definition in state.query_definitions:
        if (spec := get_transaction_spec(definition)) is None or (
            watermark := state.get_watermark(definition)
        ) is None:
            return False
        frontier = get_frontier(state.derived, [spec], min(watermark, state.backfill_end_block or 0))
        frontiers.append((-1 if frontier is None else frontier, watermark))
    return len(frontiers) == 2 and frontiers[1][0] < min(frontiers[0][0], frontiers[1][1])
