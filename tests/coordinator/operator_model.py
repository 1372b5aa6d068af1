"""Adds an operator to the model: repairs, config changes and pruning. Bounds what each commit may destroy."""

import itertools
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from chainfill.coordinator.maintenance.repair.unchecked_blocks import list_check_requests
from chainfill.metastore.manifest import Change, ChangeReason, ProposeDefinition, RecordKind
from chainfill.metastore.operations import (
    ActivateConfig,
    ChildSetChange,
    Compact,
    InvalidateSources,
    Prune,
    RecordDifference,
    Reorg,
    Repair,
    find_straddling_records,
)
from chainfill.metastore.preconditions import Rejection, build_entry
from chainfill.metastore.preconditions.records import CHANGED_CHILDREN
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.source_dependencies import find_dependent_fingerprints
from chainfill.model.config import parse_config
from tests.coordinator.model import ADDRESS_COUNT, CONFIG, DEFINITION, UNRELATED_LEVEL, Log, World

UNRELATED_SOURCE = (
    f'[sources.Other]\nevents = ["Ping()"]\nchains.test = {{ addresses = ["0x{"22" * 20}"] }}\n'
)
EXTENDED_DEFINITION = parse_config(CONFIG + UNRELATED_SOURCE, Path()).chains["test"].definition
FINGERPRINTS = [source.fingerprint for source in EXTENDED_DEFINITION.sources]
"""By level."""


class OperatedWorld(World):
    def __init__(self, seed, crosses_finality=False):
        self.repair_requests = []
        super().__init__(seed, crosses_finality)
        if self.rng.random() < 0.5:
            self.apply_other_config()

    def list_actions(self):
        return [
            *super().list_actions(),
            (self.correct_provider, 1),
            (self.request_automatic_repair, 0.5),
            (self.repair_unfinalized_record, 4),
            (self.finish_repairs, 4),
            (self.apply_other_config, 0.5),
            (self.activate_config, 3),
            (self.prune_source, 1),
            (self.commit_defective_operation, 3),
        ]

    def fail_over(self):
        super().fail_over()
        for request in self.repair_requests:
            self.scheduler.repairs.add_request(request)

    def run_maintenance(self):
        self.repair_unfinalized_record()
        self.finish_repairs()
        self.activate_config()
        return not self.repair_requests and self.state.pending_definition is None

    def try_operation(self, operation):
        entry = build_entry(self.state, [operation])
        return entry if isinstance(entry, Rejection) else self.commit_entry(entry)

    def commit_entry(self, entry):
        state = self.state
        covered, watermark = self.list_covered_blocks(), state.get_watermark(state.query_definition)
        exempt = {
            item for operation in entry.operations for item in self.list_exempt_blocks(operation, covered)
        }
        super().commit_entry(entry)
        assert covered - self.list_covered_blocks() == exempt, entry.operations
        if watermark and not any(isinstance(item, Reorg | InvalidateSources) for item in entry.operations):
            assert (state.get_watermark(state.query_definition) or 0) >= watermark, entry.operations

    def list_covered_blocks(self):
        return {
            (kind, level, number)
            for kind, (level, fingerprint) in itertools.product(RecordKind, enumerate(FINGERPRINTS))
            for first_block, last_block in self.state.coverage.get_blocks(kind, fingerprint)
            for number in range(first_block, last_block + 1)
        }

    def list_exempt_blocks(self, operation, covered):
        """Return the (kind, level, block) that `operation` has to drop. It may drop no other."""
        match operation:
            case Reorg(ancestor=ancestor):
                assert self.crosses_finality or ancestor.number >= self.state.finalized_block
                return {item for item in covered if item[2] > ancestor.number}
            case InvalidateSources(change=change):
                levels = range(FINGERPRINTS.index(change.fingerprint), UNRELATED_LEVEL)
                return {item for item in covered if item[1] in levels and item[2] >= change.block_number}
            case Prune() if EXTENDED_DEFINITION.version not in (
                item.version for item in self.state.definitions
            ):
                return {
                    (RecordKind.EVENTS, UNRELATED_LEVEL, number)
                    for record in self.state.get_records(RecordKind.EVENTS, operation.first_block)
                    if FINGERPRINTS[UNRELATED_LEVEL] in record.sources
                    for number in range(record.first_block, record.last_block + 1)
                }
        return set()

    def apply_other_config(self):
        self.definition = EXTENDED_DEFINITION if self.definition is DEFINITION else DEFINITION
        self.commit([ProposeDefinition(self.definition)])
        self.fail_over()

    def activate_config(self):
        if self.state.pending_definition is not None:
            self.try_operation(ActivateConfig(self.time))

    def prune_source(self):
        self.try_operation(Prune(frozenset([self.rng.choice(FINGERPRINTS)])))

    def correct_provider(self):
        """The provider starts to return a log that it omitted, or stops returning a false one."""
        if self.state.tip is not None:
            block = self.rng.choice(self.chain.get_branch(self.state.tip.hash))
            number, block_hash = block.header.number, block.header.hash
            if block.logs and self.rng.random() < 0.5:
                block.logs.remove(self.rng.choice(block.logs))
            else:
                addresses = self.rng.choices(range(ADDRESS_COUNT), k=2)
                block.logs.append(Log(number, block_hash, self.rng.randint(0, UNRELATED_LEVEL), *addresses))
            self.request_repair(number, next(self.ids))

    def request_automatic_repair(self):
        if self.state.tip is not None:
            self.request_repair(self.rng.randint(0, self.state.tip.number), "")

    def request_repair(self, block_number, command_id):
        self.submit_request(RepairRequest("test", None, block_number, block_number, command_id))

    def submit_request(self, request):
        if request not in self.repair_requests:
            self.repair_requests.append(request)
            self.scheduler.repairs.add_request(request)

    def finish_repairs(self):
        tracker = self.scheduler.repairs
        tracker.now = self.time
        for request in list_check_requests("test", self.state):
            self.submit_request(request)
        for request in list(filter(tracker.is_complete, self.repair_requests)):
            self.repair_requests.remove(request)
            for operation in tracker.finish_request(request):
                assert self.try_operation(operation) is None

    def get_last_correct_block(self):
        return min(
            (item.first_block - 1 for item in self.repair_requests if item.command_id), default=1 << 62
        )

    def submit_repair(self, attempt_id, record, context, replaced):
        tracker = self.scheduler.repairs
        if (attempt := tracker.attempts.get(attempt_id)) is None:
            return
        difference = self.compare_records(replaced, record)
        repair = tracker.add_evidence(attempt, Repair(record, context, replaced.id, difference))
        rejection = self.try_operation(repair)
        if rejection is None:
            tracker.record_success(attempt, record)
        elif rejection is CHANGED_CHILDREN:
            change = difference.child_set_change
            fingerprints = find_dependent_fingerprints(self.state, [change.fingerprint])
            assert self.try_operation(self.build_invalidation(change, fingerprints)) is None
        else:
            tracker.record_failure(attempt_id, *rejection)
            if rejection.stalls_chain and all(request.fingerprint for request in attempt.requests):
                # A source has returned with a false log, so the operator runs the command of the reason.
                self.submit_request(
                    RepairRequest("test", None, record.first_block, record.last_block, record.id)
                )

    def compare_records(self, stored, fetched):
        old, new = (
            Counter(self.read_rows(replace(item, sources=fetched.sources))) for item in (stored, fetched)
        )
        changes = sorted((log.block_number, log.level + fetched.kind) for log in (old - new) + (new - old))
        published = tuple(Change(ChangeReason.REPAIR, number - 1) for number, _ in changes[:1])
        if fetched.kind is RecordKind.EVENTS or not changes:
            return RecordDifference(published)
        return RecordDifference(published, ChildSetChange(FINGERPRINTS[changes[0][1]], changes[0][0], ""))

    def build_invalidation(self, change, fingerprints):
        records = find_straddling_records(self.state, fingerprints, change.block_number)
        prefixes = self.build_prefixes(records, change.block_number - 1)
        return InvalidateSources(
            change, self.state.branch_epoch, frozenset(fingerprints), prefixes, self.time
        )

    def repair_unfinalized_record(self):
        tracker = self.scheduler.repairs
        if target := next(tracker.iterate_targets(is_head=True), None):
            stored, definition, mask = target
            blocks = self.chain.get_branch(stored.last_block_hash)[stored.first_block :]
            record = self.index_blocks(definition, stored.kind, mask, blocks, self.read_children(), True)
            tracker.start_attempt(record.id, stored)
            self.submit_repair(record.id, record, self.build_context(definition, record), stored)
            tracker.end_attempt(record.id)

    def commit_defective_operation(self):
        """Only the preconditions keep these operations from losing rows."""
        stored = self.rng.choice([*self.state.records.values(), None])
        if stored is None or stored.first_block == stored.last_block or not stored.row_count:
            return
        headers = [block.header for block in self.chain.get_branch(stored.last_block_hash)]
        rows = self.read_rows(stored)
        header, rows = self.rng.choice([(headers[-1], rows[1:]), (headers[-2], rows)])
        record = self.build_record(
            stored.kind, stored.sources, stored.first_block, header, rows, stored.has_block_counts
        )
        context = self.build_context(self.state.definition, record)
        change = ChildSetChange(FINGERPRINTS[1], stored.last_block, "")
        operations = [
            Compact(record, (stored.id,)),
            Repair(record, context, stored.id, RecordDifference()),
            self.build_invalidation(change, set(self.rng.choice([FINGERPRINTS, FINGERPRINTS[1:2]]))),
        ]
        self.try_operation(self.rng.choice(operations))
