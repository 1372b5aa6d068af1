"""What admission reports about an endpoint, and what permits tell their holders about it."""

import math

import msgspec
from msgspec import Struct

MIN_SHARD_BLOCKS = 100
"""The distances between three unrelated boundaries have such a common divisor in under 1% of cases."""


class ReferenceLog(Struct, frozen=True, array_like=True):
    """A log that is known to exist. Asking for it tests whether an endpoint omits logs."""

    block_number: int
    address: bytes
    topic: bytes | None
    block_hash: bytes = b""
    log_count: int = 1
    """The block has at least this many logs with `address` and `topic`."""


class Contradiction(Struct, frozen=True):
    """An endpoint's query has omitted or altered a log that a verified block shows."""

    block_number: int
    reason: str
    log: ReferenceLog | None = None
    """Admission tests each query shape against it. None if the endpoint's receipts are wrong too."""
    needs_refetch: bool = False
    """The block is saved, and the reporter cannot repair it."""


class FilterShape(Struct, frozen=True, array_like=True):
    """A count of 0 stands for a filter without that condition."""

    address_count: int
    topic_count: int
    block_count: int
    argument_count: int = 0
    """The longest list among the topics after the first."""
    argument_mask: int = 0
    """Bit i is set if topic i + 1 has a list."""

    def covers(self, other: "FilterShape", min_list_length: int = 2) -> bool:
        """Nodes have separate code paths for no value, one value and a list."""
        sizes = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        is_within = all(size == own or min_list_length <= size < own for own, size in sizes)
        return is_within and self.argument_mask == other.argument_mask


class Workaround(Struct, frozen=True, omit_defaults=True, repr_omit_defaults=True):
    """How to avoid the range queries to which an endpoint gives wrong responses."""

    max_range: int | None = None
    max_addresses: int | None = None
    max_topics: int | None = None
    drops_addresses: bool = False
    drops_topics: bool = False
    """The condition is left out of the query, and applied to the response."""
    requires_address: bool = False
    first_block: int = 0
    """The chain has no block below this one, and no range may start there."""
    boundaries: tuple[int, ...] = ()
    """No range may hold one of these blocks and the block before it."""
    reads_blocks: bool = False
    """No range query works, so each block is read from its receipts or by its hash."""
    hidden_cap: int | None = None
    """A response with this many logs may lack any others."""
    drops_arguments: bool = False
    """The query has only the first of its `topics`."""

    @property
    def changes_filter(self) -> bool:
        """Whether the fault may also affect a query for one block."""
        conditions = self.drops_addresses, self.drops_topics, self.drops_arguments, self.requires_address
        return any((*conditions, self.max_addresses, self.max_topics, self.reads_blocks))

    def clip_range(self, blocks: range, kept_block: int) -> range:
        """Return the part of `blocks` around `kept_block` that one query may have."""
        boundaries = (self.first_block, *self.boundaries, *self._infer_boundaries(kept_block))
        return range(
            max([blocks.start, *(boundary for boundary in boundaries if boundary <= kept_block)]),
            min([blocks.stop, *(boundary for boundary in boundaries if boundary > kept_block)]),
        )

    def _infer_boundaries(self, number: int) -> tuple[int, ...]:
        """Return those around block `number`, if three known ones show shards of one size.

        Each boundary that a search finds has all served blocks fetched again.
        """
        if len(self.boundaries) < 3:
            return ()
        step = math.gcd(*(boundary - self.boundaries[0] for boundary in self.boundaries))
        start = number - (number - self.boundaries[0]) % step
        return (start, start + step) if step >= MIN_SHARD_BLOCKS else ()

    def combine(self, other: "Workaround") -> "Workaround":
        return Workaround(
            get_lowest_limit(self.max_range, other.max_range),
            get_lowest_limit(self.max_addresses, other.max_addresses),
            get_lowest_limit(self.max_topics, other.max_topics),
            self.drops_addresses or other.drops_addresses,
            self.drops_topics or other.drops_topics,
            self.requires_address or other.requires_address,
            max(self.first_block, other.first_block),
            tuple(sorted({*self.boundaries, *other.boundaries})),
            self.reads_blocks or other.reads_blocks,
            get_lowest_limit(self.hidden_cap, other.hidden_cap),
            self.drops_arguments or other.drops_arguments,
        )


class Finding(Struct, frozen=True, omit_defaults=True):
    """A fault that `block_number` has shown. It expires once that block no longer does."""

    block_number: int
    reason: str
    log: ReferenceLog | None = None
    """The omitted log. None if evidence is missing."""
    workaround: Workaround | None = None
    history_start: int = 0
    """The endpoint serves no lower block."""
    defects: int = 0
    """The `Defect` flags of the block."""
    shape: FilterShape | None = None
    first_block: int = 0
    """Both are of the query that has omitted `log`."""
    is_intermittent: bool = False
    """That query has also passed at times."""
    is_last_resort: bool = False
    """No range query is known to avoid the fault, so every other endpoint is preferred."""


class HistoryReport(Struct, omit_defaults=True):
    admitted_from: int = 0
    admitted_through: int | None = None
    """None if the earlier admission still holds, with all the following values."""
    first_block: int = 0
    """Of the chain."""
    usual_defects: int = 0
    has_block_receipts: bool | None = None
    has_exact_blooms: bool = False
    log_density: float = 0.0
    median_log_density: float = 0.0
    highest_reference_log: ReferenceLog | None = None
    positions: dict[bytes, tuple[int, int]] = {}
    """By transaction. They show whether two endpoints number logs differently."""


class AdmissionReport(Struct, omit_defaults=True, tag=0):
    finding: Finding | None = None
    doubtful_blocks: tuple[int, int] | None = None
    """If the finding has no workaround, the first and the last block that it may have affected so far."""
    expired_findings: tuple[Finding, ...] = ()
    examined_contradiction: Contradiction | None = None
    shape: FilterShape | None = None
    is_inconclusive: bool = False
    """The test of `shape` had no witness or no response."""
    history: HistoryReport | None = None
    epoch: int = 0
    """As of the start of the test. `shape` and `history` count only while it is current."""
    check_weight: float = 0.0
    """Of the calls that the budget pays for."""
    claim: int = 0
    """A random number with which a task asks to be the only one that tests a shape or a gap."""
    released_claim: int = 0
    lacks_timestamps: bool = False
    """The endpoint has served logs without one."""

    @classmethod
    def from_finding(cls, finding: Finding) -> "AdmissionReport":
        """For a fault that may have affected all blocks below its `history_start`."""
        return cls(finding, (0, finding.history_start - 1))


class CheckAllowance(Struct, frozen=True, array_like=True):
    allows_samples: bool = True
    claim: int = 0
    """Of the task that tests a shape or a gap at present."""


class Admission(Struct, frozen=True, omit_defaults=True):
    admitted_from: int | None = None
    admitted_through: int = 0
    """The first and the last block of the history that has passed."""
    resumed_from: int = 0
    """The lowest block that a task has needed at the last probe, such as the first of a catch-up."""
    shapes: tuple[FilterShape, ...] = ()
    inconclusive_shapes: tuple[FilterShape, ...] = ()
    """Their tests had no result, and are repeated with each sample."""
    epoch: int = 0
    """A random number that changes whenever earlier tests cease to count."""
    findings: tuple[Finding, ...] = ()
    workaround: Workaround = Workaround()
    """Those of all `findings`, combined."""
    contradiction: Contradiction | None = None
    """The endpoint serves no range until a probe has examined it."""
    usual_defects: int = 0
    """The `Defect` flags that every sampled block has had, which therefore show nothing."""
    has_block_receipts: bool | None = None
    """None until a block with many transactions has needed them."""
    has_exact_blooms: bool = False
    """A bloom has equaled that of its block's logs, which shows on an endpoint without receipts too."""
    log_density: float = 0.0
    """Logs of all contracts per block, near the head."""
    median_log_density: float = 0.0
    """The same, of the probe's windows."""

    @property
    def is_last_resort(self) -> bool:
        return any(finding.is_last_resort for finding in self.findings)

    def covers(self, shape: FilterShape, includes_inconclusive: bool = False) -> bool:
        shapes = self.shapes + self.inconclusive_shapes * includes_inconclusive
        shape = msgspec.structs.replace(shape, block_count=max(2, shape.block_count))
        # The code path for one value needs its own test, but not at every width.
        narrow = msgspec.structs.replace(shape, block_count=2)
        return any(other.covers(narrow) for other in shapes) and any(
            other.covers(shape, min_list_length=1) for other in shapes
        )


def get_lowest_limit(*limits: int | None) -> int | None:
    return min(filter(None, limits), default=None)
