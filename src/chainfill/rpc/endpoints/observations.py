"""What a caller has learned about an endpoint, apart from the outcome of one permit.

The tags are part of the worker protocol.
"""

from msgspec import Struct

from chainfill.model.chain_profile import ChainProfile
from chainfill.rpc.endpoints.findings import AdmissionReport, Contradiction, ReferenceLog
from chainfill.rpc.endpoints.outcomes import Dimension, Outcome


class ProbedLimit(Struct, frozen=True, tag=1):
    dimension: Dimension
    size: int | None
    """The largest accepted size. None withdraws the limit."""
    error_signature: int
    guessed_outcome: Outcome
    """The class that the text of the error suggested."""


class AddressRequired(Struct, frozen=True, tag=2):
    """The endpoint refuses a filter without addresses."""


class ReceiptsRefused(Struct, frozen=True, tag=3):
    error_signature: int


class ChainIdCheck(Struct, frozen=True, tag=4):
    mismatch: str | None = None
    """None if the endpoint serves the configured chain id."""


class ObservedProfile(Struct, frozen=True, tag=5):
    profile: ChainProfile


class HeadBlock(Struct, frozen=True, tag=6):
    number: int


class FinalizedBlock(Struct, frozen=True, tag=7):
    number: int


class ReportedHead(Struct, frozen=True, tag=8):
    """A response to `latest` that the head follower has not received itself."""

    number: int
    hash: bytes
    parent_hash: bytes
    timestamp: int


class NonemptyResponses(Struct, frozen=True, tag=9):
    """Responses that had logs, or that returned a known log again."""

    count: int = 1


class Omission(Struct, frozen=True, tag=10):
    """An earlier response proved to lack logs."""

    blocks: tuple[int, int] | None = None
    """The first and the last block of a range that contains the omission and must be fetched again."""


class Truncation(Struct, frozen=True, tag=11):
    """An earlier response proved to be cut at `log_count` logs."""

    log_count: int
    is_disruptive: bool = False
    """The response was no prefix, so queries must stay below `log_count`."""
    has_single_block: bool = False
    """The response had logs of only one block, like that of a pruned backend that adds them."""


class MixedNumbering(Struct, frozen=True, tag=12):
    """Responses have given one log different indexes."""


class ObservedContradiction(Struct, frozen=True, tag=13):
    contradiction: Contradiction


class LowestLog(Struct, frozen=True, tag=14):
    """The result of a probe. It replaces even a lower log, which may have been pruned."""

    log: ReferenceLog


class HighestLog(Struct, frozen=True, tag=15):
    log: ReferenceLog


class AbandonedLog(Struct, frozen=True, tag=16):
    """A known log whose block a reorg has replaced."""

    log: ReferenceLog


class ProbeNeeded(Struct, frozen=True, tag=17):
    """The endpoint's history must be probed again."""


class ReadBlocks(Struct, frozen=True, tag=18):
    """Blocks that were served without a range query."""

    first_block: int
    last_block: int


class UnconfirmedBlocks(Struct, frozen=True, tag=19):
    """Blocks to fetch again if the endpoint proves to omit logs."""

    first_block: int
    last_block: int


class Stall(Struct, frozen=True, tag=20):
    block_number: int
    reason: str | None = None
    """Why the caller makes no progress at `block_number`. None when it does again."""


Observation = (
    AdmissionReport
    | ProbedLimit
    | AddressRequired
    | ReceiptsRefused
    | ChainIdCheck
    | ObservedProfile
    | HeadBlock
    | FinalizedBlock
    | ReportedHead
    | NonemptyResponses
    | Omission
    | Truncation
    | MixedNumbering
    | ObservedContradiction
    | LowestLog
    | HighestLog
    | AbandonedLog
    | ProbeNeeded
    | ReadBlocks
    | UnconfirmedBlocks
    | Stall
)


def is_fault_evidence(observation: Observation) -> bool:
    """Tell whether `observation` shows that a response has been wrong or incomplete."""
    if isinstance(observation, AdmissionReport):
        return observation.finding is not None
    return isinstance(observation, Omission | Truncation | MixedNumbering | ObservedContradiction)
