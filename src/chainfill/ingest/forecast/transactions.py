"""Estimates from the sampled windows how many calls the transaction fields need. No I/O."""

from collections import Counter
from collections.abc import Callable

import numpy as np

from chainfill.ingest.transactions.routes import count_block_calls
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.columns import compute_field_masks, list_fields


def count_transaction_calls(
    definition: ChainDefinition, rows: LogBatch, get_weight: Callable[[str], float]
) -> Counter[str]:
    """Return the calls by method for the logs of one window. `rows` have their `source_mask`."""
    calls: Counter[str] = Counter()
    if fields := list_fields(definition.sources):
        rows = rows.take(compute_field_masks(definition.sources, rows) != 0)
        blocks = np.unique(np.column_stack([rows.block_number, rows.transaction_index]), axis=0)[:, 0]
        for transaction_count, block_count in Counter(Counter(blocks.tolist()).values()).items():
            for method, count in count_block_calls(transaction_count, fields, get_weight).items():
                calls[method] += count * block_count
    return calls
