"""How far the answers of one endpoint can be trusted: its omissions, its lag and its history."""

import math

from msgspec import Struct, field

from chainfill.rpc.endpoints.admission_state import AdmissionState
from chainfill.rpc.endpoints.findings import AdmissionReport, ReferenceLog
from chainfill.rpc.endpoints.limits import is_round_count
from chainfill.rpc.endpoints.observations import (
    AbandonedLog,
    FinalizedBlock,
    HeadBlock,
    HighestLog,
    LowestLog,
    NonemptyResponses,
    Observation,
    Omission,
    ReadBlocks,
    Truncation,
    UnconfirmedBlocks,
)
from chainfill.rpc.endpoints.permits import ExchangeReport
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange, UnconfirmedRanges

ACCEPTED_RISK = 1e-9
"""The chance that all answers about one range omit its logs, once the endpoint is known to omit."""
MIN_CONFIRMATIONS = 2
MIN_CONFIRMATIONS_AFTER_OMISSION = 6
MAX_ANSWERS = 64
NEW_RESPONSE_COUNT = 64
ANSWERS_WITHOUT_REFERENCE = 20
EMPTY_RESPONSES_PER_ANSWER = 100
"""Where no log is known, no check exposes an omission. The first number then falls by one for the second."""
RECENT_WEIGHT = 1 / 32
LAG_MEMORY_SECONDS = 600.0
REFUTING_COUNT_RATIO = 4
OUTAGE_OMISSION_COUNT = 16
"""In a row. An endpoint that omits half of the time has as many once in 65,000 responses."""


class SavedOmissionStats(Struct):
    """What the next leader takes over."""

    has_omitted_logs: bool = False
    truncation_count: int | None = None
    lowest_reference_log: ReferenceLog | None = field(default=None, name="canary")
    unconfirmed_ranges: list[BlockRange] = []
    has_mixed_numbering: bool = False
    admission: AdmissionState = field(default_factory=AdmissionState, name="audit")
    block_truncation_count: int | None = None


class EndpointOmissionStats:
    def __init__(self) -> None:
        self.omission_count = 0
        self.has_sent_unrequested_logs = False
        self.truncation_count: int | None = None
        self._block_truncation_count: int | None = None
        """Of a later `Truncation` with `has_single_block`."""
        self.lowest_log_block: int | None = None
        self.head_block: int | None = None
        """The highest head seen."""
        self.finalized_block: int | None = None
        self.head_time = -math.inf
        self.lowest_reference_log: ReferenceLog | None = None
        self.highest_reference_log: ReferenceLog | None = None
        self.has_mixed_numbering = False
        self.admission = AdmissionState()
        self.unconfirmed_ranges = UnconfirmedRanges()
        self._nonempty_count = 0
        self._empty_count = 0
        self._consecutive_omission_count = 0
        self._recent_omission_share = 0.0
        self._lag = 0
        self._lag_time = -math.inf

    @property
    def lowest_head(self) -> int:
        return (self.head_block or 0) - self._lag

    @property
    def is_new(self) -> bool:
        return self._nonempty_count < NEW_RESPONSE_COUNT

    @property
    def is_in_outage(self) -> bool:
        """Whether it keeps omitting known logs, and has served no other log meanwhile."""
        return self._consecutive_omission_count >= OUTAGE_OMISSION_COUNT

    def export_state(self) -> SavedOmissionStats:
        return SavedOmissionStats(
            self.omission_count > 0,
            self.truncation_count,
            self.lowest_reference_log,
            self.unconfirmed_ranges.list_ranges(),
            self.has_mixed_numbering,
            self.admission,
            self._block_truncation_count,
        )

    def import_state(self, saved: SavedOmissionStats) -> None:
        # The share of omissions is measured anew, from a cautious start.
        self.omission_count = int(saved.has_omitted_logs)
        self.truncation_count = saved.truncation_count
        self._block_truncation_count = saved.block_truncation_count
        self.lowest_reference_log = saved.lowest_reference_log
        self.has_mixed_numbering, self.admission = saved.has_mixed_numbering, saved.admission
        self.admission.migrate_findings()
        self.admission.start_epoch()
        self.unconfirmed_ranges = UnconfirmedRanges(saved.unconfirmed_ranges)

    def inherit_blocks(self, saved: SavedOmissionStats) -> None:
        self.admission.inherit_blocks(saved.admission)
        for blocks in saved.unconfirmed_ranges:
            if saved.has_omitted_logs:
                self.admission.add_unconfirmed_blocks(blocks)
            else:
                self.unconfirmed_ranges.add_range(blocks)

    def list_suspect_ranges(self) -> list[BlockRange]:
        """Return the blocks to fetch again after an omission of the endpoint."""
        unconfirmed = self.unconfirmed_ranges.list_ranges() if self.omission_count else []
        return [
            *filter(None, [self.admission.suspect_blocks, self.admission.unconfirmed_blocks]),
            *unconfirmed,
        ]

    def discard_suspect_range(self, blocks: BlockRange) -> None:
        self.unconfirmed_ranges.discard_range(blocks)
        if blocks == self.admission.suspect_blocks:
            self.admission.suspect_blocks = None
        if blocks == self.admission.unconfirmed_blocks:
            self.admission.unconfirmed_blocks = None

    def get_truncation_count(self, max_log_count: int) -> int | None:
        """Ignore the count of one block if it is unlike a cap, and the endpoint's omissions explain it."""
        if (count := self._block_truncation_count) is None:
            return self.truncation_count
        is_like_cap = is_round_count(count) or REFUTING_COUNT_RATIO * count >= max_log_count
        return count if is_like_cap or not self.omission_count else self.truncation_count

    def get_required_confirmations(self) -> int:
        if not self.omission_count:
            unchecked_count = ANSWERS_WITHOUT_REFERENCE - self._empty_count // EMPTY_RESPONSES_PER_ANSWER
            return MIN_CONFIRMATIONS if self.lowest_reference_log else max(MIN_CONFIRMATIONS, unchecked_count)
        overall_share = (self.omission_count + 2) / (self.omission_count + self._nonempty_count + 4)
        share = min(0.9, max(overall_share, self._recent_omission_share))
        answers = math.ceil(math.log(ACCEPTED_RISK) / math.log(share))
        return min(max(answers, MIN_CONFIRMATIONS_AFTER_OMISSION), MAX_ANSWERS)

    def record_responses(self, report: ExchangeReport, now: float) -> None:
        if report.log_count:
            self._record_nonempty_responses(report.permit_count)
        self.has_sent_unrequested_logs |= report.has_unrequested_logs
        self._empty_count += report.is_empty
        if (log := report.lowest_reference_log) is not None:
            if not self.lowest_reference_log or log.block_number < self.lowest_reference_log.block_number:
                self.lowest_reference_log = log
            self._record_log_block(log.block_number)
        if report.missing_block is not None and self.head_block is not None:
            self._record_lag(max(0, self.head_block - report.missing_block + 1), now)

    def record_observation(self, observation: Observation, now: float) -> None:
        match observation:
            case NonemptyResponses(count):
                self._record_nonempty_responses(count)
            case HeadBlock(number):
                self.head_block, self.head_time = max(self.head_block or 0, number), now
                self._record_lag(self.head_block - number, now)
            case FinalizedBlock(number):
                self.finalized_block = max(self.finalized_block or 0, number)
            case LowestLog(log):
                self.lowest_reference_log = log
                self._record_log_block(log.block_number)
            case HighestLog(log):
                self.highest_reference_log = log
            case AbandonedLog(log):
                if self.lowest_reference_log == log:
                    self.lowest_reference_log = self.lowest_log_block = None
                if self.highest_reference_log == log:
                    self.highest_reference_log = None
            case AdmissionReport(finding=finding, history=history):
                if finding is not None and finding.workaround is not None:
                    # The earlier omissions are explained, and their blocks are fetched again.
                    self.omission_count, self._recent_omission_share, self._nonempty_count = 0, 0.0, 0
                if history is not None:
                    self.highest_reference_log = history.highest_reference_log
            case ReadBlocks(first_block, last_block):
                self.admission.record_query((first_block, last_block), is_outdated=False)
            case UnconfirmedBlocks(first_block, last_block):
                self.unconfirmed_ranges.add_range((first_block, last_block))
            case Omission(blocks):
                self._record_omission(blocks)
            case Truncation(log_count, has_single_block=True):
                self._block_truncation_count = log_count
            case Truncation(log_count):
                self.truncation_count, self._block_truncation_count = log_count, None

    def _record_nonempty_responses(self, count: int) -> None:
        self._nonempty_count += count
        self._consecutive_omission_count *= not count
        self._recent_omission_share *= (1 - RECENT_WEIGHT) ** count
        if not self.omission_count:
            self.unconfirmed_ranges.record_clean_answers(count)

    def _record_log_block(self, block_number: int) -> None:
        if self.lowest_log_block is None or block_number < self.lowest_log_block:
            self.lowest_log_block = block_number

    def _record_omission(self, blocks: BlockRange | None) -> None:
        if blocks is not None:
            self.admission.record_query(blocks, is_outdated=True)
        if (self.omission_count + 1).bit_length() > self.omission_count.bit_length():
            self.admission.restart_sampling()  # No proof shows whether it also has a persistent fault.
        self.omission_count += 1
        self._consecutive_omission_count += 1
        self._recent_omission_share = 1 - (1 - self._recent_omission_share) * (1 - RECENT_WEIGHT)

    def _record_lag(self, lag: int, now: float) -> None:
        if lag >= self._lag or now - self._lag_time > LAG_MEMORY_SECONDS:
            self._lag, self._lag_time = lag, now
