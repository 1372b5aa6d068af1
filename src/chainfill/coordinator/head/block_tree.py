"""The known blocks beside the stored branch, linked by parent hash. No I/O and no clock.

A header counts only if the parent hashes from a head lead to it, so it does not matter which backend of which
endpoint has served it. Two weaker links stand in for headers that are not fetched yet: a *shortcut* from a
read beside the head, and a *fork mark* from a search of the stored blocks.
"""

from collections.abc import Iterable
from itertools import pairwise, starmap
from typing import NamedTuple

from chainfill.metastore.header_chain import HeaderChain
from chainfill.metastore.manifest import BlockId
from chainfill.rpc.headers import BlockHeader

MAX_LINK_COUNT = 16_384
NO_ANCESTOR = BlockId(-1, b"")
"""Of a branch that shares no stored block."""


def get_block_id(header: BlockHeader) -> BlockId:
    return BlockId(header.number, header.hash)


def get_parent_id(header: BlockHeader) -> BlockId:
    return BlockId(header.number - 1, header.parent_hash)


class Branch(NamedTuple):
    """A head's relation to the stored blocks."""

    number: int
    ancestor: BlockId | None
    """The highest stored block that it has. None while that is unknown."""
    hashes: dict[int, bytes]
    """By number, of its known blocks above `ancestor`."""
    linked_block: int
    """Below a shortcut, parent hashes link the blocks from this one down."""
    gap: BlockId | None = None
    """The block from which a shortcut leads down."""
    missing: BlockId | None = None
    """The block at which the links end, unless that is `ancestor` or nothing more needs to be fetched."""
    is_searched: bool = False
    """`ancestor` is the final result of a search by number, and no parent hashes lead to it."""

    @property
    def ancestor_block(self) -> int:
        return -1 if self.ancestor is None else self.ancestor.number

    @property
    def is_stored(self) -> bool:
        return self.ancestor_block == self.number

    def get_hash(self, number: int, stored: HeaderChain) -> bytes | None:
        return self.hashes.get(number) if number > self.ancestor_block else stored.get_hash(number)

    def find_fork(self, other: "Branch") -> int:
        """Return the highest block that both may have. Its cost is the depth of the fork, not the backlog.

        Blocks that a shortcut hides may differ, so no block above a `linked_block` is confirmed.
        """
        if self.ancestor != other.ancestor or self.is_stored or other.is_stored:
            return min(self.ancestor_block, other.ancestor_block)
        number = top = min(self.number, other.number)
        has_difference, ancestor_block = False, self.ancestor_block
        while number > ancestor_block:
            own_hash, other_hash = self.hashes.get(number), other.hashes.get(number)
            if own_hash is None or other_hash is None:
                number = (other if own_hash else self)._find_known_block(number)
            elif own_hash == other_hash:
                break
            else:
                has_difference, number = True, number - 1
        return number if has_difference else top

    def _find_known_block(self, number: int) -> int:
        """Return the highest block below the hidden block `number` whose hash is known."""
        if self.linked_block < number:
            return self.linked_block
        return max((item for item in self.hashes if item < number), default=self.ancestor_block)


class BlockTree:
    def __init__(self) -> None:
        self.has_broken_links = False
        self._parents: dict[BlockId, BlockId] = {}
        self._replaced_parents: dict[BlockId, BlockId] = {}
        """They take precedence over the parent hash of a header."""
        self._headers: dict[int, dict[bytes, BlockHeader]] = {}
        self._shortcuts: dict[BlockId, BlockId] = {}
        self._fork_marks: dict[BlockId, tuple[BlockId, bool]] = {}

    def add_headers(self, headers: Iterable[BlockHeader | None]) -> None:
        """A header replaces an earlier version of itself, with its link. An announced one replaces none."""
        for header in filter(None, headers):
            block = get_block_id(header)
            if not header.is_announced:
                self._parents[block] = self._replaced_parents.get(block) or get_parent_id(header)
            if not (header.is_announced and self.get_header(block)):
                self._headers.setdefault(header.number, {})[header.hash] = header
                self.add_link(header)

    def add_link(self, header: BlockHeader) -> None:
        """For a header that lacks the fields which verify its logs."""
        self._parents.setdefault(get_block_id(header), get_parent_id(header))

    def discard_link(self, header: BlockHeader) -> None:
        if parent := self._parents.pop(get_block_id(header), None):
            self._shortcuts.pop(parent, None)
        self._shortcuts.pop(get_block_id(header), None)

    def replace_parent(self, block: BlockId, parent: BlockId) -> None:
        self._parents[block] = self._replaced_parents[block] = parent
        self.has_broken_links = True

    def add_shortcut(self, block: BlockId, ancestor: BlockId) -> None:
        self._shortcuts[block] = ancestor

    def mark_fork(self, block: BlockId, ancestor: BlockId, is_final: bool) -> None:
        """Unless `is_final`, the parent hashes from `block` may still refute `ancestor`."""
        self._fork_marks[block] = ancestor, is_final

    def get_header(self, block: BlockId) -> BlockHeader | None:
        return self._headers.get(block.number, {}).get(block.hash)

    def get_parent(self, block: BlockId) -> BlockId | None:
        return self._parents.get(block)

    def has_number(self, number: int) -> bool:
        return number in self._headers

    def record_rollback(self, ancestor: BlockId, removed: list[BlockId], branch: Branch) -> None:
        """Nodes may go on showing the `removed` blocks. Marks remain for the forks below that of `branch`."""
        pairs = pairwise([ancestor, *removed])
        self._parents |= {block: parent for parent, block in pairs if block not in self._fork_marks}
        self._fork_marks = {
            block: mark
            for block, mark in self._fork_marks.items()
            if mark[0].number < branch.ancestor_block
            and block != ancestor
            and branch.hashes.get(block.number) != block.hash
        }

    def discard_branch(self, branch: Branch) -> None:
        """Drop all that is known about the blocks of `branch`, so that it is fetched again."""
        for block in starmap(BlockId, branch.hashes.items()):
            for entries in self._parents, self._replaced_parents, self._shortcuts, self._fork_marks:
                entries.pop(block, None)
            if (headers := self._headers.get(block.number)) and headers.pop(block.hash, None) and not headers:
                del self._headers[block.number]

    def discard_blocks(self, stored: HeaderChain, last_block: int) -> None:
        """Drop the headers through `last_block`, and keep only the links of blocks that are not stored."""
        for number in [number for number in self._headers if number <= last_block]:
            for block_hash in self._headers.pop(number):
                if block_hash == stored.get_hash(number):
                    self._parents.pop(BlockId(number, block_hash), None)
        for entries in (
            self._parents,
            self._replaced_parents,
            self._headers,
            self._shortcuts,
            self._fork_marks,
        ):
            for key in list(entries)[: -MAX_LINK_COUNT // 2] if len(entries) > MAX_LINK_COUNT else ():
                del entries[key]  # type: ignore[arg-type]

    def trace_branch(self, head: BlockId, stored: HeaderChain) -> Branch:
        """Follow the links from `head`. Below the stored hashes, the result may have no missing block."""
        is_low = head.number < stored.blocks[0].number and stored.get_hash(head.number) is None
        hashes: dict[int, bytes] = {}
        block, linked_block = head, head.number
        gap = marked = None
        # Each choice of a catch-up walks its whole backlog, where only the parents need a look-up.
        if not self._fork_marks:
            tip_block, get_parent = stored.blocks[-1].number, self._parents.get
            while block.number > tip_block and (parent := get_parent(block)) is not None:
                hashes[block.number], block = block.hash, parent
        while block != marked:
            if (mark := self._fork_marks.get(block)) is not None:
                marked, is_low = mark[0], False
                if mark[1]:
                    hashes[block.number] = block.hash
                    return Branch(head.number, marked, hashes, linked_block, gap, is_searched=True)
            elif not is_low and stored.get_hash(block.number) == block.hash:
                break
            hashes[block.number] = block.hash
            if (parent := self._parents.get(block)) is None:
                if (parent := self._get_shortcut(block, stored)) is None:
                    ancestor = marked if marked is not None and marked.number < block.number else None
                    return Branch(head.number, ancestor, hashes, linked_block, gap, None if is_low else block)
                gap, linked_block = gap or block, parent.number
            block = parent
        return Branch(head.number, block, hashes, linked_block, gap)

    def _get_shortcut(self, block: BlockId, stored: HeaderChain) -> BlockId | None:
        """A shortcut says nothing about the blocks that were stored above it since."""
        target = self._shortcuts.get(block)
        if target is None or target.number >= stored.blocks[-1].number:
            return target
        return None if stored.get_hash(target.number) in (None, target.hash) else target
