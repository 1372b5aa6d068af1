"""What audits report about an endpoint, and what permits tell their holders about it."""

import msgspec
from msgspec import Struct


class ReferenceLog(Struct, frozen=True, array_like=True):
    """A log that is known to exist. Asking for it tests whether an endpoint omits logs."""

    block_number: int
    address: bytes
    topic: bytes | None
    block_hash: bytes = b""
    log_count: int = 1
    """The block has at least this many logs with `address` and `topic`."""


class FilterShape(Struct, frozen=True, array_like=True):
    """A count of 0 stands for a filter without that condition."""

    address_count: int
    topic_count: int
    block_count: int

    def covers(self, other: "FilterShape", min_list_length: int = 2) -> bool:
        """Nodes have separate code paths for no value, one value and a list."""
        sizes = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        return all(size == own or min_list_length <= size < own for own, size in sizes)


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
    """The chain has no logs below this block, and no range may start there."""
    boundaries: tuple[int, ...] = ()
    """No range may hold one of these blocks and the block before it."""
    reads_blocks: bool = False
    """No range query works, so each block is read by its hash and from its receipts."""

    def clip_range(self, blocks: range, kept_block: int) -> range:
        """Return the part of `blocks` around `kept_block` that one query may have."""
        boundaries = (self.first_block, *self.boundaries)
        return range(
            max([blocks.start, *(boundary for boundary in boundaries if boundary <= kept_block)]),
            min([blocks.stop, *(boundary for boundary in boundaries if boundary > kept_block)]),
        )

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
        )


class Omission(Struct, frozen=True, omit_defaults=True):
    """A persistent fault: the endpoint omits logs of `block_number`."""

    block_number: int
    reason: str
    log: ReferenceLog | None = None
    workaround: Workaround | None = None
    """Without one, the endpoint serves only higher blocks."""
    lacks_header: bool = False
    """No log is known to be omitted, but neither headers nor logs have shown that none is."""
    is_refusal: bool = False
    """The endpoint answers with an error, which casts no doubt on its other responses."""


class HistoryReport(Struct, omit_defaults=True):
    history_start: int = 0
    first_block: int = 0
    """Of the chain."""
    audited_from: int | None = None
    audited_through: int = 0
    """0 if an earlier audit still holds."""
    is_cured: bool = False
    """`AuditFindings.omission` no longer repeats."""
    highest_reference_log: ReferenceLog | None = None
    has_state_roots: bool = False
    lacks_logs: bool = False
    positions: dict[bytes, tuple[int, int]] = {}
    """By transaction. They show whether two endpoints number logs differently."""


class AuditReport(Struct, omit_defaults=True):
    call_count: int = 0
    read_blocks: tuple[int, int] | None = None
    """The first and the last block that were served without a range query."""
    sample_count: int = 0
    """The permits with `is_sampled` that have paid for this audit."""
    omission: Omission | None = None
    shape: FilterShape | None = None
    log_density: float | None = None
    has_exact_blooms: bool = False
    history: HistoryReport | None = None
    has_first_log: bool = False
    """A task has found a log although `AuditFindings.lacks_logs`."""


class AuditFindings(Struct, frozen=True, omit_defaults=True):
    audited_from: int | None = None
    """The history from this block on has passed."""
    audited_through: int = 0
    """The last block of that history."""
    shapes: tuple[FilterShape, ...] = ()
    workaround: Workaround = Workaround()
    omission: Omission | None = None
    """The one that keeps the endpoint from serving ranges. Each history audit tests it again."""
    log_density: float = 0.0
    """Logs of all contracts per block, near the head."""
    has_exact_blooms: bool = False
    has_state_roots: bool = False
    lacks_logs: bool = False
    """The history audit has seen no log, so it is repeated with the first that a task finds."""

    def covers(self, shape: FilterShape) -> bool:
        shape = msgspec.structs.replace(shape, block_count=max(2, shape.block_count))
        # The code path for one value needs its own audit, but not at every width.
        narrow = msgspec.structs.replace(shape, block_count=2)
        return any(audited.covers(narrow) for audited in self.shapes) and any(
            audited.covers(shape, min_list_length=1) for audited in self.shapes
        )


def get_lowest_limit(*limits: int | None) -> int | None:
    return min(filter(None, limits), default=None)
