"""The audit's budget and findings for one endpoint, and the blocks that it served. No I/O and no clock."""

from msgspec import Struct
from msgspec.structs import replace

from chainfill.rpc.endpoints.audit_findings import (
    AuditFindings,
    AuditReport,
    HistoryReport,
    Omission,
    Workaround,
)
from chainfill.rpc.endpoints.permits import RecountReport
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange

FIXED_CALL_COUNT = 42
CALL_SHARE = 0.025
"""Both lie below the documented 50 calls and 3%, since a new filter shape is audited even without credit."""
SAMPLE_CALL_COUNT = 4
PERMITS_PER_SAMPLE = 400
MIN_SAMPLE_INTERVAL = 2
"""For new blocks, and after an unexplained omission, the permits per sample start here and double."""
RESERVED_CALL_COUNT = 14
"""Random samples leave this much credit for the gaps in a filter's logs."""
CALL_COUNT_AFTER_OMISSION = 400
"""A workaround may be partial, so it is audited far more often."""


class AuditLedger(Struct, omit_defaults=True):
    """It passes to the next leader as a whole."""

    findings: AuditFindings = AuditFindings()
    history_start: int = 0
    credit: float = FIXED_CALL_COUNT
    call_count: int = 0
    permit_count: int = 0
    """Since the last sample."""
    extra_sample_count: int = 0
    sample_interval: int = PERMITS_PER_SAMPLE
    sampled_block: int | None = None
    """The head as of the first permit, or of the last one that was for a block above it."""
    served_blocks: BlockRange | None = None
    """From the lowest to the highest block that the endpoint has served since its last omission."""
    suspect_blocks: BlockRange | None = None
    """To be fetched again."""
    sources_checksum: int = 0
    positions: dict[bytes, tuple[int, int]] = {}
    pending_recount_blocks: BlockRange | None = None
    failed_recount_blocks: BlockRange | None = None
    """To be fetched again, although they are not known to lack logs."""
    checked_blocks: dict[str, int] = {}
    """By source fingerprint, the last block that the block check has compared with this endpoint."""
    check_call_count: int = 0

    @property
    def checked_block(self) -> int | None:
        block = min(self.checked_blocks.values(), default=-1)
        return None if block < 0 else block

    def record_recount(self, report: RecountReport) -> None:
        self.pending_recount_blocks = report.pending_blocks
        if report.failed_blocks is not None:
            self.failed_recount_blocks = _extend_range(self.failed_recount_blocks, report.failed_blocks)

    def abandon_recount(self) -> None:
        """The log counts of the pending blocks are lost, so those blocks have to be fetched again."""
        self.record_recount(RecountReport(None, self.pending_recount_blocks))

    def has_other_numbering(self, other: "AuditLedger") -> bool:
        return any(other.positions.get(key, position) != position for key, position in self.positions.items())

    def set_sources_checksum(self, checksum: int) -> None:
        """Other contracts may show pruning that the earlier ones did not."""
        if checksum != self.sources_checksum:
            self.sources_checksum, self.findings = checksum, replace(self.findings, audited_from=None)

    def revoke_trust(self) -> None:
        """Keep the faults but no passed audit, since another node may answer under a changed URL."""
        self.findings = AuditFindings(workaround=self.findings.workaround, omission=self.findings.omission)
        self.credit, self.checked_blocks = max(self.credit, FIXED_CALL_COUNT), {}

    def inherit_blocks(self, other: "AuditLedger") -> None:
        """Answer for the blocks of an endpoint that is gone, since this may be its new URL."""
        if other.served_blocks is not None:
            self.record_query(other.served_blocks, is_outdated=False)
        if other.suspect_blocks is not None:
            self.record_query(other.suspect_blocks, is_outdated=True)
        for blocks in other.pending_recount_blocks, other.failed_recount_blocks:
            self.record_recount(RecountReport(self.pending_recount_blocks, blocks))

    def record_prefetched_permits(self, permit_count: int) -> None:
        """None of them is audited, so they bring the next sample closer."""
        self.permit_count += permit_count

    def restart_sampling(self) -> None:
        self.sample_interval, self.permit_count = MIN_SAMPLE_INTERVAL, 0

    def grant_sample(self, last_block: int, head_block: int) -> bool:
        """Return whether the response to the next permit is audited, and charge that in advance."""
        if self.sampled_block is None or last_block > self.sampled_block:
            if self.sampled_block is not None:
                self.restart_sampling()
            self.sampled_block = max(last_block, head_block)
        self.permit_count += 1
        if self.sample_interval <= self.permit_count and self.sample_interval < PERMITS_PER_SAMPLE:
            self.sample_interval, self.permit_count = 2 * self.sample_interval, 0
            return True  # These few samples need no credit.
        is_due = self.permit_count >= PERMITS_PER_SAMPLE or self.extra_sample_count > 0
        if is_sampled := is_due and self.credit >= RESERVED_CALL_COUNT + SAMPLE_CALL_COUNT:
            self.permit_count %= PERMITS_PER_SAMPLE
            self.extra_sample_count = max(0, self.extra_sample_count - 1)
        self.credit -= SAMPLE_CALL_COUNT * is_sampled
        return is_sampled

    def add_credit(self, call_count: int) -> None:
        self.credit += CALL_SHARE * call_count

    def record_query(self, blocks: BlockRange, is_outdated: bool) -> None:
        """`is_outdated` tells that its permit was granted before the last omission was known."""
        if is_outdated:
            self.suspect_blocks = _extend_range(self.suspect_blocks, blocks)
        else:
            self.served_blocks = _extend_range(self.served_blocks, blocks)

    def record_audit(self, report: AuditReport) -> None:
        self.call_count += report.call_count
        self.credit += SAMPLE_CALL_COUNT * report.sample_count - report.call_count
        findings = self.findings
        shapes = findings.shapes
        if (shape := report.shape) is not None:
            shapes = (*(other for other in shapes if not shape.covers(other)), shape)
        self.findings = replace(
            findings,
            shapes=shapes,
            log_density=report.log_density or findings.log_density,
            has_exact_blooms=findings.has_exact_blooms or report.has_exact_blooms,
        )
        if report.read_blocks is not None:
            self.served_blocks = _extend_range(self.served_blocks, report.read_blocks)
        if report.has_first_log and findings.lacks_logs:
            self.findings = replace(self.findings, audited_from=None)
        if report.history is not None:
            self._record_history(report.history)
        if report.omission is not None:
            self._record_omission(report.omission, was_served=report.history is None or findings.lacks_logs)

    def _record_history(self, history: HistoryReport) -> None:
        findings = self.findings
        if history.is_cured:
            if findings.workaround.reads_blocks:
                self._suspect_served_blocks()  # Receipts lack the logs outside transactions.
            findings = replace(
                findings, omission=None, workaround=replace(findings.workaround, reads_blocks=False)
            )
        workaround = findings.workaround.combine(Workaround(first_block=history.first_block))
        self.findings = replace(
            findings,
            workaround=workaround,
            audited_from=history.audited_from,
            audited_through=history.audited_through or findings.audited_through,
            has_state_roots=history.has_state_roots,
            lacks_logs=history.lacks_logs,
        )
        # The audit may have begun before `findings.omission` was known.
        self.history_start = max(history.history_start, self.history_start if findings.omission else 0)
        self.positions = history.positions or self.positions

    def _record_omission(self, omission: Omission, was_served: bool) -> None:
        findings = replace(self.findings, shapes=(), audited_from=None)
        self.credit = CALL_COUNT_AFTER_OMISSION
        if not omission.is_refusal:
            self.extra_sample_count = CALL_COUNT_AFTER_OMISSION // SAMPLE_CALL_COUNT
        if omission.workaround is None:
            self.history_start = max(self.history_start, omission.block_number + 1)
        else:
            findings = replace(findings, workaround=findings.workaround.combine(omission.workaround))
        if omission.workaround is None or omission.workaround.reads_blocks:
            findings = replace(findings, omission=omission)
        self.findings = findings
        # A node may have pruned blocks after it served them, which is no reason to doubt their logs.
        if was_served or omission.workaround is not None:
            self._suspect_served_blocks()

    def _suspect_served_blocks(self) -> None:
        if self.served_blocks is not None:
            self.suspect_blocks = _extend_range(self.suspect_blocks, self.served_blocks)
            self.served_blocks = None


def _extend_range(blocks: BlockRange | None, other: BlockRange) -> BlockRange:
    return other if blocks is None else (min(blocks[0], other[0]), max(blocks[1], other[1]))
