"""The block hashes that identify the stored branch. No I/O and no clock.

Rules:

- `blocks` is a run of consecutive numbers that ends at the tip. A number that the chain has skipped has the
  hash of the last block below it, so equal hashes at one height still imply equal branches up to it.
- `checkpoints` are single blocks of the same branch, below the run. They give a reorg an ancestor where the
  run has started only recently.
- `abandoned_hashes` and `last_rejected_block` are evidence against endpoints, which outlives a leader's term.
"""

from msgspec import Struct

from chainfill.metastore.manifest import BlockId

RETAINED_HASH_COUNT = 512
"""A reorg that reaches this far below the backfill's end always finds a stored ancestor."""
MAX_DEPTH_BELOW_FINALITY = 2 * RETAINED_HASH_COUNT
"""The nearest checkpoint may lie `RETAINED_HASH_COUNT` blocks below the true ancestor."""
MAX_UNFINALIZED_BLOCKS = 10_000
"""Finality that trails the head by more counts as stuck. Rollups trail by up to 9,000 blocks."""
MAX_ABANDONED_HASHES = 1_024


class HeaderChain(Struct):
    blocks: list[BlockId] = []
    checkpoints: list[BlockId] = []
    may_start_with_skip: bool = False
    """The first hash of `blocks` may belong to a lower block."""
    abandoned_hashes: list[bytes] = []
    """Of the last blocks that rollbacks have removed. Their branch may have returned since."""
    last_rejected_block: int = -1
    """The follower has rejected logs of the blocks through this one, so the workers must not fetch them."""

    def get_hash(self, number: int) -> bytes | None:
        if self._has_block(number):
            return self.blocks[number - self.blocks[0].number].hash
        return next((block.hash for block in self.checkpoints if block.number == number), None)

    def find_number(self, block_hash: bytes) -> int | None:
        """Return the number of the block of the run that has `block_hash`."""
        number = next((block.number for block in self.blocks if block.hash == block_hash), None)
        return None if self.may_start_with_skip and number == self.blocks[0].number else number

    def append_hashes(self, hashes: tuple[bytes, ...]) -> None:
        self.blocks += [BlockId(*entry) for entry in enumerate(hashes, self.blocks[-1].number + 1)]

    def prepend_hashes(self, child: BlockId, hashes: tuple[bytes, ...], may_start_with_skip: bool) -> None:
        if self.blocks[:1] == [child]:
            self.blocks[:0] = [BlockId(*entry) for entry in enumerate(hashes, child.number - len(hashes))]
            self.may_start_with_skip = may_start_with_skip

    def add_checkpoint(self, block: BlockId, lowest_ancestor: int) -> None:
        self.checkpoints = [entry for entry in (*self.checkpoints, block) if entry.number >= lowest_ancestor]

    def move_base(self, block: BlockId, is_skipped: bool) -> None:
        """Drop the hashes far below `block`, or start a new run if it is above the tip."""
        if not self._has_block(block.number):
            self.blocks, self.may_start_with_skip = [block], is_skipped
        elif (count := block.number - RETAINED_HASH_COUNT - self.blocks[0].number) > 0:
            self.may_start_with_skip = self.blocks[count].hash == self.blocks[count - 1].hash
            del self.blocks[:count]

    def roll_back(self, ancestor: BlockId) -> None:
        removed = [block.hash for block in self.blocks if block.number > ancestor.number]
        abandoned = [*self.abandoned_hashes, *(value for value in removed if value != ancestor.hash)]
        self.abandoned_hashes = abandoned[-MAX_ABANDONED_HASHES:]
        self.last_rejected_block = min(self.last_rejected_block, ancestor.number)
        self.may_start_with_skip |= not self._has_block(ancestor.number)
        self.blocks = [*(block for block in self.blocks if block.number < ancestor.number), ancestor]
        self.checkpoints = [block for block in self.checkpoints if block.number < ancestor.number]

    def _has_block(self, number: int) -> bool:
        return bool(self.blocks) and self.blocks[0].number <= number <= self.blocks[-1].number


def get_lowest_ancestor(finalized_block: int | None, backfill_end_block: int) -> int:
    """Return the lowest block to which a reorg is followed without an operator's consent."""
    return max(finalized_block or 0, backfill_end_block - MAX_UNFINALIZED_BLOCKS) - MAX_DEPTH_BELOW_FINALITY
