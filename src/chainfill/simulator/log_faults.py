"""Faults that repeat identically: omitted, altered and false logs, and a route's own numbering."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import CREATION_EVENTS_MASK, EVENT_KINDS, Kind
from chainfill.simulator.chain import Chain
from chainfill.simulator.filters import identify_accounts
from chainfill.simulator.generator import (
    BLOCK,
    CHILD,
    CONTRACT,
    EVENT,
    FIRST_CHILD,
    FIRST_DECOY,
    KEY,
    LOG_INDEX,
    TRANSACTION,
    Rows,
)
from chainfill.simulator.sampling import sample_keys
from chainfill.simulator.settings import FilterCondition, LogFault, Numbering, ProviderSettings, Route

FALSE_INDEX_OFFSET = 1 << 15
"""Added to both indexes of a false log, which puts it in a transaction after the block's real ones."""
FIRST_UNDERFLOWED_INDEX = 1 << 31


@dataclass(frozen=True)
class FilterShape:
    from_block: int
    block_count: int
    address_count: int
    topic_count: int
    by_hash: bool

    def satisfies(self, condition: FilterCondition) -> bool:
        intervals = (
            (self.from_block, condition.from_block),
            (self.block_count, condition.block_count),
            (self.address_count, condition.address_count),
            (self.topic_count, condition.topic_count),
        )
        return condition.by_hash in (None, self.by_hash) and all(
            minimum <= value and (maximum is None or value <= maximum)
            for value, (minimum, maximum) in intervals
        )


def find_faults(provider: ProviderSettings, route: Route, shape: FilterShape | None = None) -> list[LogFault]:
    """The faults of `route`. Without `shape`, only those that do not depend on the filter."""
    return [
        fault
        for fault in provider.log_faults
        if route in fault.routes and (fault.when is None or (shape and shape.satisfies(fault.when)))
    ]


def _select_rows(chain: Chain, fault: LogFault, rows: Rows) -> NDArray[np.bool_]:
    keys = {
        "log": rows[:, KEY],
        "transaction": rows[:, BLOCK] << 16 | rows[:, TRANSACTION],
        "block": rows[:, BLOCK],
        "contract": rows[:, CONTRACT],
    }[fault.unit]
    mask = sample_keys(chain.seed, fault.action, keys, fault.share) & (rows[:, BLOCK] >= fault.first_block)
    if fault.last_block is not None:
        mask &= rows[:, BLOCK] <= fault.last_block
    if fault.addresses:
        mask &= np.isin(rows[:, CONTRACT], identify_accounts(chain, list(fault.addresses)))
    if fault.sources:
        mask &= np.isin(EVENT_KINDS[rows[:, EVENT]], [Kind[name] for name in fault.sources])
    return mask


def _announce_decoy_pools(chain: Chain, creations: Rows) -> Rows:
    """Replace each child with the busiest decoy pool of its kind. Drops the creations of factories."""
    kinds = chain.tables.kinds
    is_same_kind = kinds[creations[:, CHILD], None] == kinds[FIRST_DECOY:FIRST_CHILD]
    creations[:, CHILD] = FIRST_DECOY + is_same_kind.argmax(axis=1)
    return creations.compress(is_same_kind.any(axis=1), axis=0)


def apply_faults(chain: Chain, faults: list[LogFault], rows: Rows) -> Rows:
    for fault in faults:
        mask = _select_rows(chain, fault, rows)
        if fault.action == "omit":
            rows = rows[~mask]
            continue
        is_creation = CREATION_EVENTS_MASK >> rows[:, EVENT] & 1 == 1
        if fault.action == "alter":
            rows = rows.copy()
            rows[mask & ~is_creation, KEY] ^= -1
            continue
        if fault.action == "add-child":
            false_rows = _announce_decoy_pools(chain, rows[mask & is_creation])
        else:
            false_rows = rows[mask & ~is_creation]
        false_rows[:, [TRANSACTION, LOG_INDEX]] |= FALSE_INDEX_OFFSET
        false_rows[:, KEY] = ~false_rows[:, KEY]
        rows = np.concatenate([rows, false_rows])
        rows = rows[np.argsort(rows[:, BLOCK], kind="stable")]
    return rows


def offset_indexes(log: dict[str, object], numbering: Numbering) -> None:
    """Works on a rendered log, since a row's transaction index also determines its transaction hash."""
    for name, offset in (
        ("transactionIndex", numbering.transaction_offset),
        ("logIndex", numbering.log_offset),
    ):
        index = int(str(log[name]), 16)
        if index < FIRST_UNDERFLOWED_INDEX:
            log[name] = hex(index + offset)
