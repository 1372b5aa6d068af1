"""What the head follower is told, and what it asks its driver to do."""

from collections.abc import Generator, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from chainfill.coordinator.head.finality import FinalityCheck
from chainfill.coordinator.scheduling.gaps import Gap
from chainfill.metastore.manifest import BlockId
from chainfill.metastore.operations import Operation
from chainfill.model.config.model import ChainDefinition
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

Result = TypeVar("Result")


@dataclass(frozen=True)
class Observation:
    endpoint_index: int
    head: BlockHeader | None
    """None when the poll failed."""
    after_sequence: int
    branch_epoch: int
    """Both as committed when the poll started."""
    monotonic_time: float
    unix_time: float
    finality: FinalityCheck | None
    """None when no check was due."""
    sampled_heads: Sequence[BlockHeader] = ()
    """From further requests of the poll, which may have reached other backends."""


@dataclass(frozen=True)
class FetchHeaders:
    """Result: a header or None for each block, as the endpoint serves it now."""

    blocks: Sequence[int]
    endpoint_index: int | None = None
    """None selects the endpoint of the observation."""
    timeout_seconds: float | None = None
    """With `endpoint_index`, the time beyond its latency after which the read raises `RpcError`."""


@dataclass(frozen=True)
class FetchAncestors:
    """Like `FetchHeaders`, but headers that are known to be ancestors of the observed head may be reused."""

    blocks: Sequence[int]


@dataclass(frozen=True)
class FetchHeadersByHash:
    """Result: a header or None for each hash."""

    hashes: Sequence[bytes]


@dataclass(frozen=True)
class FetchBranchHashes:
    """Result: by block number, the hashes that a backend with the observed head serves. None without one."""

    blocks: Sequence[int]


@dataclass(frozen=True)
class ProbeBlock:
    """Result: whether any of several requests shows `block` at its height. None if it may be a failed one."""

    block: BlockId
    is_thorough: bool = False
    """More requests are sent, since a few often miss a backend with a small share of them."""


@dataclass(frozen=True)
class StartChainIdCheck:
    """Ask for the chain id while other commands run."""


@dataclass(frozen=True)
class CheckChainId:
    """Wait for the started check. Raises `RpcError` unless the endpoint reports the configured chain id."""


@dataclass(frozen=True)
class ReadAcceptedHash:
    """Result: the block hash of the last `chainfill accept-reorg`, or None."""


@dataclass(frozen=True)
class ReadLastRow:
    """Result: a log of the highest of `blocks` that has a stored event, or None."""

    blocks: range


@dataclass(frozen=True)
class MatchRow:
    """Result: whether `row` may belong to the header with `header_hash`, although it has another hash."""

    row: ReferenceLog
    header_hash: bytes


@dataclass(frozen=True)
class FindMatchingLog:
    """Result: whether the endpoint has a log in `blocks` that the active definition matches."""

    blocks: range


@dataclass(frozen=True)
class IndexBlocks:
    """Result: the operations that append their records."""

    definition: ChainDefinition
    gap: Gap
    headers: list[BlockHeader]


@dataclass(frozen=True)
class Commit:
    """Refused if the branch epoch has changed since the observation."""

    operations: list[Operation]


Command = (
    FetchHeaders
    | FetchAncestors
    | FetchHeadersByHash
    | FetchBranchHashes
    | ProbeBlock
    | StartChainIdCheck
    | CheckChainId
    | ReadAcceptedHash
    | ReadLastRow
    | MatchRow
    | FindMatchingLog
    | IndexBlocks
    | Commit
)
Steps = Generator[Command, Any, Result]


class InconsistentEndpointError(RpcError):
    """The answers of one poll come from different branches or backends. The next poll starts over."""


def fetch_headers(numbers: Sequence[int], endpoint_index: int | None = None) -> Steps[list[BlockHeader]]:
    return require_headers(numbers, (yield FetchHeaders(numbers, endpoint_index))) if numbers else []


def require_headers(numbers: Sequence[int], headers: list[BlockHeader | None]) -> list[BlockHeader]:
    if None in headers:
        raise InconsistentEndpointError(f"block {numbers[headers.index(None)]} is not available")
    return [header for header in headers if header is not None]
