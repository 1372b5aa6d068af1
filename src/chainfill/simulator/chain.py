"""One chain's content, on any of its branches."""

from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import ALL_EVENTS_MASK, TRANSFER
from chainfill.simulator.columns import BLOCK_SLOT, compute_address, compute_hash, pack_word
from chainfill.simulator.generator import (
    BLOCK,
    COLUMN_COUNT,
    CONTRACT,
    EVENT,
    FIRST_CHILD,
    LOG_INDEX_PER_TRANSACTION,
    Rows,
    generate_rows,
)
from chainfill.simulator.layout import (
    NEVER,
    build_tables,
    find_existing_blocks,
    find_matching_contracts,
    list_skipped_blocks,
)
from chainfill.simulator.primitives import derive_key, kernel
from chainfill.simulator.sampling import is_sampled
from chainfill.simulator.settings import SimulatedChainSettings
from chainfill.simulator.timeline import Ancestry
from chainfill.simulator.timestamps import build_schedule, compute_timestamp

GENESIS_HASHES = {
    1: "0xd4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3",
    8453: "0xf712aa9241cc24369b143cf6dce85f0902a9731e70d66818a3a5845b296c73dd",
    43114: "0x31ced5b9beb7f8782b014660da0cb18cc409f121f408186886e1ca3e8eeca96b",
}
"""With the chain id of Ethereum, Base or Avalanche, block 0 has that network's hash."""


@dataclass(frozen=True)
class Selection:
    """The logs to generate, by emitting contract and by event."""

    contract_mask: NDArray[np.bool_]
    """The last element also applies to all later contracts."""
    event_mask: int = ALL_EVENTS_MASK
    creations_only: bool = False
    """No selected log lies in a block without a creation."""
    restarts_log_index: bool = False
    """Number the logs within each transaction, whatever the chain's `log_index_form`."""


def build_contract_mask(contracts: NDArray[np.int64]) -> NDArray[np.bool_]:
    mask = np.zeros(contracts.max(initial=-1) + 2, np.bool_)
    mask[contracts] = True
    return mask


class Chain:
    def __init__(self, seed: int, settings: SimulatedChainSettings) -> None:
        self.name = settings.name
        self.chain_id = settings.chain_id
        self.settings = settings.chain
        layout_seed = seed * 1_000_003 + settings.chain_id
        self._skipped_blocks = list_skipped_blocks(layout_seed, settings.chain)
        self.tables = build_tables(layout_seed, settings.chain, self._skipped_blocks)
        self.seed = self.tables.seed
        self.schedule = build_schedule(self.seed, settings.chain)
        self.max_block_rows = 3 * self.tables.max_step_count
        self.everything = Selection(np.ones(1, np.bool_))
        self.matching = find_matching_contracts(self.tables, settings.chain)
        self.get_view = lru_cache(maxsize=8)(lambda ancestry: BranchView(self, ancestry))

    def find_existing_block(self, block: int, step: int = -1) -> int:
        """`block` if it exists, else the nearest one in the direction of `step`, or the first block."""
        return int(find_existing_blocks(self._skipped_blocks, max(block, self.settings.first_block), step))

    def has_block(self, block: int) -> bool:
        return self.find_existing_block(block) == block

    def format_address(self, account: int) -> str:
        return "0x" + pack_word(compute_address(self.seed, account))[12:].hex()

    def format_hash(self, branch: int, block: int, transaction: int = BLOCK_SLOT) -> str:
        return "0x" + pack_word(compute_hash(self.seed, branch, block, transaction)).hex()


@kernel
def _label_rows(
    rows: Rows,
    creation_blocks: NDArray[np.int64],
    matching: NDArray[np.bool_],
    tail_matching: NDArray[np.bool_],
) -> NDArray[np.bool_]:
    """`tail_matching` replaces the end of `matching`."""
    labels = np.empty(len(rows), np.bool_)
    tail_start = len(matching) - len(tail_matching)
    for index in range(len(rows)):
        contract = rows[index, CONTRACT]
        is_matching = matching[contract] if contract < tail_start else tail_matching[contract - tail_start]
        is_created = rows[index, BLOCK] >= creation_blocks[contract]
        labels[index] = (rows[index, EVENT] < TRANSFER) & is_matching & is_created
    return labels


class BranchView:
    """The blocks from genesis along one branch, with no upper bound."""

    def __init__(self, chain: Chain, ancestry: Ancestry) -> None:
        self.chain = chain
        self.branch = ancestry[-1].branch
        self._ancestry = ancestry
        self._first_blocks = [segment.first_block for segment in ancestry] + [NEVER]
        tables = chain.tables
        replaced = [
            (segment, range(*FIRST_CHILD + tables.creation_blocks[FIRST_CHILD:].searchsorted(bounds)))
            for segment, next_first_block in zip(ancestry, self._first_blocks[1:], strict=True)
            if segment.creations != "keep"
            for bounds in [(segment.first_block, min(segment.last_replaced_block + 1, next_first_block))]
        ]
        # A branch differs from the chain's tables, which all nodes share, only from its first replaced child.
        self._tail_start = min((children.start for _, children in replaced), default=len(tables.kinds)) - 1
        self._announced = np.ones(len(tables.kinds) - self._tail_start, np.bool_)
        for segment, children in replaced:
            for child in children:
                is_kept = derive_key(chain.seed + segment.branch, child) & 1
                self._announced[child - self._tail_start] = segment.creations == "random" and is_kept
        parent_indexes = np.maximum(tables.parents[self._tail_start :] - self._tail_start, -1)
        is_parent_announced = np.append(self._announced, True)[parent_indexes]
        self._tail_matching = chain.matching[self._tail_start :] & self._announced & is_parent_announced

    def get_branch(self, block: int) -> int:
        """The branch on which `block` was produced."""
        return self._ancestry[bisect_right(self._first_blocks, block) - 1].branch

    def compute_timestamp(self, block: int) -> int:
        return compute_timestamp(self.chain.schedule, self.get_branch(block), block)

    def format_block_hash(self, block: int) -> str:
        if block == 0 and self.chain.chain_id in GENESIS_HASHES:
            return GENESIS_HASHES[self.chain.chain_id]
        return self.chain.format_hash(self.get_branch(block), block)

    def format_parent_hash(self, block: int) -> str:
        chain, settings = self.chain, self.chain.settings
        if block <= settings.first_block and block not in settings.unlinked_blocks:
            return "0x" + "00" * 32
        parent = chain.find_existing_block(block - 1)
        if block in settings.unlinked_blocks or is_sampled(
            chain.seed, "unlinked", block, settings.unlinked_share
        ):
            return (
                "0x" + pack_word(compute_hash(~chain.seed, self.get_branch(parent), parent, BLOCK_SLOT)).hex()
            )
        return self.format_block_hash(parent)

    def find_children(self, first_block: int, last_block: int) -> NDArray[np.int64]:
        blocks = self.chain.tables.creation_blocks[FIRST_CHILD:]
        start, stop = FIRST_CHILD + blocks.searchsorted([first_block, last_block + 1])
        children = start + np.flatnonzero(self.chain.matching[start:stop])
        tail_index = children.searchsorted(self._tail_start)
        tail = children[tail_index:]
        return np.concatenate([children[:tail_index], tail[self._tail_matching[tail - self._tail_start]]])

    def label_rows(self, rows: Rows) -> NDArray[np.bool_]:
        """Which of `rows` an indexer with the written config must store."""
        return _label_rows(rows, self.chain.tables.creation_blocks, self.chain.matching, self._tail_matching)

    def generate_blocks(
        self, first_block: int, last_block: int, selection: Selection, limit: int
    ) -> tuple[Rows, int]:
        """As many whole blocks as have at most `limit` selected logs, and the first block left out."""
        rows = np.empty((limit, COLUMN_COUNT), np.int64)
        row_count = 0
        block = first_block
        tables = self.chain.tables
        if selection.restarts_log_index:
            tables = tables._replace(log_index_form=LOG_INDEX_PER_TRANSACTION)
        while block <= last_block:
            index = bisect_right(self._first_blocks, block)
            segment_end = min(last_block, self._first_blocks[index] - 1)
            row_count, block = generate_rows(
                tables,
                self._ancestry[index - 1].branch,
                self._announced,
                block,
                segment_end,
                selection.contract_mask,
                selection.event_mask,
                selection.creations_only,
                rows,
                row_count,
            )
            if block <= segment_end:
                break
        return rows[:row_count], block

    def iterate_rows(self, first_block: int, last_block: int, selection: Selection) -> Iterator[Rows]:
        limit = max(self.chain.max_block_rows, 32_768)
        while first_block <= last_block:
            rows, first_block = self.generate_blocks(first_block, last_block, selection, limit)
            yield rows

    def generate_block(self, block: int, selection: Selection | None = None) -> Rows:
        selection = selection or self.chain.everything
        return self.generate_blocks(block, block, selection, self.chain.max_block_rows)[0]
