"""The admission of one endpoint, and the blocks that rest on it. No I/O and no clock."""

import secrets
from functools import reduce

from msgspec import Struct, field
from msgspec.structs import replace

from chainfill.rpc.endpoints.findings import (
    Admission,
    AdmissionReport,
    Contradiction,
    FilterShape,
    Finding,
    HistoryReport,
    ReferenceLog,
    Workaround,
)
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange

PERMITS_PER_SAMPLE = 600
MIN_SAMPLE_INTERVAL = 2
"""For new blocks, and after an omission, the permits per sample start here and double."""
SAMPLES_AFTER_FINDING = 16
"""A workaround may be partial, so each of its first responses is sampled."""
MAX_UNEXPLAINED_FINDINGS = 4


class _Format3Omission(Struct, frozen=True):
    block_number: int
    reason: str
    log: ReferenceLog | None = None


class _Format3Findings(Struct, frozen=True):
    workaround: Workaround = Workaround()
    omission: _Format3Omission | None = None


class AdmissionState(Struct, omit_defaults=True):
    """It passes to the next leader as a whole."""

    current: Admission = Admission()
    permit_count: int = 0
    """Since the last sample."""
    extra_sample_count: int = 0
    sample_interval: int = PERMITS_PER_SAMPLE
    sampled_block: int | None = None
    """The head as of the first permit, or of the last one that was for a block above it."""
    served_blocks: BlockRange | None = None
    """From the lowest to the highest block that the endpoint has served since its last finding."""
    suspect_blocks: BlockRange | None = None
    """To be fetched again."""
    sources_checksum: int = 0
    positions: dict[bytes, tuple[int, int]] = {}
    unconfirmed_blocks: BlockRange | None = field(default=None, name="failed_recount_blocks")
    """To be fetched again, although they are not known to lack logs."""
    format_3_head_blocks: BlockRange | None = field(default=None, name="pending_recount_blocks")
    format_3_findings: _Format3Findings | None = field(default=None, name="findings")

    def migrate_findings(self) -> None:
        """Stores up to format 3 have no query to repeat, so their endpoints are admitted anew."""
        self.add_unconfirmed_blocks(self.format_3_head_blocks)
        old, self.format_3_findings, self.format_3_head_blocks = self.format_3_findings, None, None
        if old is None:
            return
        # A range limit is found again at once, whereas a false one would slow the chain down for good.
        workaround = replace(old.workaround, max_range=None, first_block=0, reads_blocks=False)
        if workaround != Workaround():
            self._set_findings(Finding(0, "an earlier version has found omitted logs", workaround=workaround))
        if old.omission is not None and (log := old.omission.log) is not None:
            contradiction = Contradiction(log.block_number, old.omission.reason, log)
            self.current = replace(self.current, contradiction=contradiction)

    def get_history_finding(self, vouched_block: int) -> Finding | None:
        """Return the finding with the highest `history_start`. Only an omitted log overrules the operator."""
        findings = (
            item if item.log else replace(item, history_start=min(item.history_start, vouched_block))
            for item in self.current.findings
        )
        return max(
            (item for item in findings if item.history_start),
            key=lambda item: item.history_start,
            default=None,
        )

    def add_unconfirmed_blocks(self, blocks: BlockRange | None) -> None:
        if blocks is not None:
            self.unconfirmed_blocks = _extend_range(self.unconfirmed_blocks, blocks)

    def has_other_numbering(self, other: "AdmissionState") -> bool:
        return any(other.positions.get(key, position) != position for key, position in self.positions.items())

    def set_sources_checksum(self, checksum: int) -> None:
        """Other contracts may show pruning that the earlier ones did not."""
        if checksum != self.sources_checksum:
            self.sources_checksum, self.current = checksum, replace(self.current, admitted_from=None)
            self.start_epoch()

    def start_epoch(self) -> None:
        """Ignore the running tests. A counter would repeat after a restore, or equal another endpoint's."""
        self.current = replace(self.current, epoch=secrets.randbits(32))

    def revoke_trust(self) -> None:
        """Keep only the faults, since another node may answer under a changed URL."""
        self.current = replace(self.current, admitted_through=0)
        self._revoke_tests()

    def _revoke_tests(self) -> None:
        self.current = replace(self.current, admitted_from=None, shapes=(), inconclusive_shapes=())
        self.start_epoch()

    def inherit_blocks(self, other: "AdmissionState") -> None:
        """Answer for the blocks of an endpoint that is gone, since this may be its new URL."""
        if other.served_blocks is not None:
            self.record_query(other.served_blocks, is_outdated=False)
        if other.suspect_blocks is not None:
            self.record_query(other.suspect_blocks, is_outdated=True)
        for blocks in other.format_3_head_blocks, other.unconfirmed_blocks:
            self.add_unconfirmed_blocks(blocks)

    def record_prefetched_permits(self, permit_count: int) -> None:
        """None of them is sampled, so they bring the next sample closer."""
        self.permit_count += permit_count

    def restart_sampling(self) -> None:
        self.sample_interval, self.permit_count = MIN_SAMPLE_INTERVAL, 0

    def grant_sample(self, last_block: int, head_block: int) -> bool:
        """Return whether the response to the next permit is compared with a sample of its blocks."""
        if self.sampled_block is None or last_block > self.sampled_block:
            if self.sampled_block is not None:
                self.restart_sampling()
            self.sampled_block = max(last_block, head_block)
        if self.extra_sample_count:
            self.extra_sample_count -= 1
            return True
        self.permit_count += 1
        if is_due := self.permit_count >= self.sample_interval:
            self.permit_count %= self.sample_interval
            self.sample_interval = min(2 * self.sample_interval, PERMITS_PER_SAMPLE)
        return is_due

    def record_query(self, blocks: BlockRange, is_outdated: bool) -> None:
        """`is_outdated` tells that its permit was granted before the last fault was known."""
        if is_outdated:
            self.suspect_blocks = _extend_range(self.suspect_blocks, blocks)
        else:
            self.served_blocks = _extend_range(self.served_blocks, blocks)

    def record_head_blocks(self, finding: Finding | None, head_block: int) -> None:
        """No receipts show what a faulty filter has omitted from new blocks, if logs lie outside the root."""
        if finding is not None and finding.workaround is not None and finding.workaround.changes_filter:
            self.record_query((min(self.current.admitted_through, head_block), head_block), is_outdated=False)

    def record_contradiction(self, contradiction: Contradiction) -> bool:
        """Return whether it casts doubt on all responses so far."""
        self.current = replace(self.current, contradiction=self.current.contradiction or contradiction)
        # The probe shows whether wrong receipts are a lasting fault.
        if is_general := contradiction.log is not None and not self.current.workaround.reads_blocks:
            self._suspect_served_blocks()
        if contradiction.needs_refetch:
            self.record_query((contradiction.block_number, contradiction.block_number), is_outdated=True)
        return is_general

    def record_report(self, report: AdmissionReport) -> bool:
        """Return whether it casts doubt on all responses so far."""
        current = self.current
        if report.shape is not None and report.epoch == current.epoch:
            self._record_shape(report.shape, report.is_inconclusive)
        if report.examined_contradiction == current.contradiction:
            self.current = replace(self.current, contradiction=None)
        if expired := [item for item in current.findings if item in report.expired_findings]:
            self._set_findings(*(item for item in current.findings if item not in expired))
        if report.history is not None and report.epoch == current.epoch:
            self._record_history(report.history)
        return report.finding is not None and self._record_finding(report.finding, report.doubtful_blocks)

    def _record_shape(self, shape: FilterShape, is_inconclusive: bool) -> None:
        current = self.current
        if not is_inconclusive:
            self.current = replace(current, shapes=_add_shape(current.shapes, shape))
        elif not current.covers(shape, includes_inconclusive=True):
            self.current = replace(
                current, inconclusive_shapes=_add_shape(current.inconclusive_shapes, shape)
            )
            if not current.inconclusive_shapes:
                self.restart_sampling()

    def _record_history(self, history: HistoryReport) -> None:
        self.current = replace(self.current, resumed_from=history.admitted_from)
        if history.admitted_through is not None:
            self.current = replace(
                self.current,
                admitted_from=history.admitted_from,
                admitted_through=history.admitted_through,
                workaround=replace(self.current.workaround, first_block=history.first_block),
                usual_defects=history.usual_defects,
                has_block_receipts=history.has_block_receipts,
                has_exact_blooms=history.has_exact_blooms,
                log_density=history.log_density,
                median_log_density=history.median_log_density,
            )
            self.positions = history.positions or self.positions

    def _record_finding(self, finding: Finding, doubtful_blocks: BlockRange | None) -> bool:
        current = self.current
        has_workaround = current.workaround.combine(finding.workaround or Workaround()) != current.workaround
        history_start = max((item.history_start for item in current.findings), default=0)
        if not (has_workaround or finding.history_start > history_start):
            # Concurrent tasks find the same fault, and a contradiction need not repeat.
            if finding.is_last_resort:
                explained = [item for item in current.findings if item.workaround or item.history_start]
                others = [item for item in current.findings if item not in explained]
                others.append(replace(finding, workaround=None, history_start=0))
                findings = (*explained, *others[-MAX_UNEXPLAINED_FINDINGS:])
                self.current = replace(current, findings=findings)
            return False
        self._set_findings(*current.findings, finding)
        if has_workaround or (doubtful_blocks and finding.is_last_resort):
            self._suspect_served_blocks()
            return True
        if doubtful_blocks and self.served_blocks:
            blocks = (
                max(doubtful_blocks[0], self.served_blocks[0]),
                min(doubtful_blocks[1], self.served_blocks[1]),
            )
            if blocks[0] <= blocks[1]:
                self.record_query(blocks, is_outdated=True)
        return False

    def _set_findings(self, *findings: Finding) -> None:
        """Other queries are sent from now on, so the endpoint has to pass again."""
        initial = Workaround(first_block=self.current.workaround.first_block)
        workaround = reduce(Workaround.combine, filter(None, (item.workaround for item in findings)), initial)
        self.current = replace(self.current, findings=findings, workaround=workaround)
        self._revoke_tests()

    def _suspect_served_blocks(self) -> None:
        self.extra_sample_count = SAMPLES_AFTER_FINDING
        self.restart_sampling()
        if self.served_blocks is not None:
            self.record_query(self.served_blocks, is_outdated=True)
            self.served_blocks = None


def _add_shape(shapes: tuple[FilterShape, ...], shape: FilterShape) -> tuple[FilterShape, ...]:
    return *(other for other in shapes if not shape.covers(other)), shape


def _extend_range(blocks: BlockRange | None, other: BlockRange) -> BlockRange:
    return other if blocks is None else (min(blocks[0], other[0]), max(blocks[1], other[1]))
