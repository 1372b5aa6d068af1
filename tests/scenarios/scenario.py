"""A row of the table, and the ways in which its run can end."""

import enum
from dataclasses import dataclass, field, replace
from pathlib import Path

from tests.scenarios.chain import Chain

JOURNAL_DIRECTORY = Path(__file__).parents[2] / "journal"


class Outcome(enum.StrEnum):
    EXACT = "exact"
    """The watermark is at the head, and no read was wrong."""
    STALLED = "stalled"
    """No read was wrong, and `stall_reason` names a remedy."""
    REPAIRED = "repaired"
    """As `EXACT`, after wrong reads."""
    WITHDRAWN = "withdrawn"
    """As `STALLED`, after wrong reads: the watermark has fallen below them."""
    NO_REMEDY = "no-remedy"
    """As `STALLED` or `WITHDRAWN`, with a `stall_reason` that names no remedy."""
    NO_REASON = "no-reason"
    """The watermark is below the head without a `stall_reason`."""
    WRONG = "wrong"
    """The last read is wrong."""
    OVERSTATED = "overstated"
    """A read was wrong at or below `proven_block`."""
    UNCHECKED = "unchecked"
    """As `EXACT` or `REPAIRED`, but `rechecked_block` does not reach `finalized_block`."""
    RUNAWAY = "runaway"
    """The calls have exceeded the row's bound."""
    CRASHED = "crashed"
    REPAIR_FAILED = "repair-failed"
    """No read is wrong now, and the operator's repair has ended with an error."""


EXACT = frozenset({Outcome.EXACT})
STALLED = EXACT | {Outcome.STALLED}
"""Never wrong. A stall is allowed, and is the only way out if no route has the logs."""
RECHECKED = EXACT | {Outcome.REPAIRED}
DETECTED = STALLED | RECHECKED | {Outcome.WITHDRAWN}
"""Wrong at most until verification has reached the blocks."""
UNDECIDABLE = DETECTED | {Outcome.WRONG}
"""The row's `journal` has an honest provider that answers alike."""
WRONG_READS = frozenset({Outcome.REPAIRED, Outcome.WITHDRAWN, Outcome.WRONG})
"""A row may have these only at the level "fetched", or with `is_every_query_wrong`."""

BOTH_VARIANTS, WITH_ROOT, WITHOUT_ROOT = ("root", "no_root"), ("root",), ("no_root",)


class Endpoint:
    """`options` are keys of its entry in `rpc_urls`. `is_added` and `is_removed` apply at the restart."""

    def __init__(self, *faults, is_added=False, is_removed=False, **options):
        self.faults, self.is_added, self.is_removed, self.options = faults, is_added, is_removed, options


@dataclass(frozen=True)
class WorkerOutage:
    """The worker reaches no endpoint, while the leader does. `start_seconds` counts from the last stage."""

    start_seconds: float
    seconds: float
    is_hanging: bool
    """Its requests time out. Otherwise they fail at once."""
    min_request_bytes: int = 0
    """Smaller requests pass."""


@dataclass(frozen=True)
class Scenario:
    name: str
    expected: frozenset[Outcome]
    faults: list = field(default_factory=list)
    """Of the first endpoint."""
    chain: Chain = field(default_factory=Chain)
    report: str | None = None
    """Where a real provider is reported to behave like this. None for an invented row."""
    expected_without_root: frozenset[Outcome] | None = None
    variants: tuple[str, ...] = BOTH_VARIANTS
    journal: str | None = None
    endpoint_options: dict = field(default_factory=dict)
    other_endpoints: list[Endpoint] = field(default_factory=list)
    portal_faults: list | None = None
    """With a list, the chain has a `portal_url`."""
    chain_options: dict = field(default_factory=dict)
    first_chain_options: dict | None = None
    """They replace `chain_options` until the restart."""
    start_block: int = 0
    address_count: int | None = 1
    topic_count: int = 1
    """The source lists that many, and those with logs come last in a filter. None stands for any address."""
    restart_block: int | None = None
    """The head of the first run. The chain grows while the indexer is down, which then catches up."""
    new_block_count: int = 0
    """The last blocks of the chain, which arrive while the indexer follows the head."""
    restart_delays: tuple[float, ...] = ()
    """After that catch-up has begun, or else the backfill, the indexer is restarted after each of these."""
    repair_delay: float | None = None
    """An operator repairs the whole chain this long after the start of the last stage."""
    worker_outage: WorkerOutage | None = None
    min_hold_seconds: float = 0
    """An outcome must last this long, since a fault begins after the watermark has reached the head."""
    max_lag_blocks: int | None = None
    """A watermark that trails those by more counts as a stall."""
    is_every_query_wrong: bool = False
    """For a while, each endpoint that answers gives the same wrong logs to every range query."""
    exact_variants: tuple[str, ...] = ()
    """In these, no read is wrong despite `is_every_query_wrong`. Each other one is an expected failure."""
    is_recheck_possible: bool = True
    """False if no endpoint has all saved blocks any longer."""
    compares_indexes: bool = False
    """Whether `transaction_index` and `log_index` must be the true ones. Otherwise only their order must."""
    compares_timestamps: bool = False
    timeout_seconds: float = 300
    """Of virtual time, for each stage."""
    max_call_count: int = 60_000
    """While the watermark is below the head."""

    def __post_init__(self):
        is_undecidable = UNDECIDABLE in (self.expected, self.expected_without_root)
        assert not is_undecidable or (JOURNAL_DIRECTORY / self.journal).is_file(), self.name

    def get_expected(self, variant):
        expected = (variant == "no_root" and self.expected_without_root) or self.expected
        return expected if self.is_read_once or self.has_wrong_read(variant) else expected - WRONG_READS

    def has_wrong_read(self, variant):
        """Tell whether the row shows a known issue: a wrong read of blocks that have been rechecked."""
        return self.is_every_query_wrong and variant not in self.exact_variants and not self.is_read_once

    @property
    def is_read_once(self):
        options = self.first_chain_options or self.chain_options
        return options.get("required_assurance") == "fetched" or options.get("recheck") is False

    @property
    def has_default_level(self):
        return self.chain_options.keys().isdisjoint(("required_assurance", "recheck"))

    def select_fetched_level(self):
        """Return the row with a watermark that does not wait for the recheck, unless it names a level."""
        options = {"required_assurance": "fetched"} if self.has_default_level else {}
        return replace(self, chain_options=self.chain_options | options)

    def list_endpoints(self):
        return [Endpoint(*self.faults, **self.endpoint_options), *self.other_endpoints]
