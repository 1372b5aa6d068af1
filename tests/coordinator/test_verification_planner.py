"""The leases and levels of verification, with workers that report at a given speed for each endpoint."""

import dataclasses
import itertools
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from chainfill.coordinator.maintenance.repair.tracker import RepairTracker
from chainfill.coordinator.maintenance.suspect_ranges import SuspectRanges
from chainfill.coordinator.maintenance.verification.levels import list_evidence
from chainfill.coordinator.maintenance.verification.planner import (
    START_DELAY_SECONDS,
    VerificationLoad,
    VerificationPlanner,
)
from chainfill.coordinator.maintenance.verification.task_ranges import DEFAULT_ROW_COUNT
from chainfill.coordinator.maintenance.verification.warnings import build_warning, explain_stall
from chainfill.metastore.assurance import RECHECKED_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import (
    BlockId,
    ManifestEntry,
    MarkWrongBlocks,
    ProposeDefinition,
    RecordKind,
    RowCount,
    SetAssurance,
    SetBase,
    SetStallReason,
    SetSuspectRanges,
    SuspectRange,
)
from chainfill.metastore.operations import Append, Assure, FetchContext
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config import parse_config
from chainfill.protocol import VerificationMethod, VerificationReport, WrongBlock
from chainfill.rpc.endpoints.findings import Admission, Finding, Workaround
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.reference_logs import ReferenceLog
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.metastore.test_assurance import CONFIG, append, commit

LAST_BLOCK = 99_999
FAST, SLOW, DEAD = 10_000, 10, 0
"""Blocks per second."""


class World:
    def __init__(self, speeds, options="", check_rate=0, is_saved=True):
        urls = [
            f'{{ url = "http://host{index}", block_check_calls_per_second = {check_rate} }}'
            for index in range(len(speeds))
        ]
        text = CONFIG.replace('["http://127.0.0.1"]', f"[{', '.join(urls)}]\n{options}")
        self.chain = parse_config(text, Path()).chains["test"]
        self.speeds, self.history_starts = list(speeds), [0] * len(speeds)
        self.state, self.now, self.has_other_work = ChainState(), 0, False
        self.state.apply(
            1, [ProposeDefinition(self.chain.definition), SetBase(BlockId(LAST_BLOCK, bytes(32)))]
        )
        if is_saved:
            append(self.state, 0, LAST_BLOCK)
        self.worker_count, self.limits = 1, [EndpointLimits()] * len(speeds)
        self.tasks, self.compared_counts = [], [0] * len(speeds)
        self.edit_report, self.unhealthy_indexes = lambda report: None, set()
        self.get_response_age, self.lags = lambda node: 0.0, {}
        self.fail_over()

    def fail_over(self):
        self.state = ChainState.decode_checkpoint(self.state.sequence, self.state.encode_checkpoint())
        ids = map(str, itertools.count())
        self.planner = VerificationPlanner(
            self.state, self.chain.endpoints, self.list_endpoints, ids.__next__
        )

    def list_endpoints(self, first_block, _last_block, includes_unhealthy):
        indexes = [index for index, start in enumerate(self.history_starts) if start <= first_block]
        return [index for index in indexes if includes_unhealthy or index not in self.unhealthy_indexes]

    @property
    def rechecked_block(self):
        return self.state.get_assured_block(self.state.query_definition, AssuranceLevel.RECHECKED)

    def run_for(self, seconds):
        planner = self.planner
        for _ in range(int(seconds)):
            self.now += 1
            statuses = [
                Mock(
                    limits=replace(limits, history_start=start),
                    requests_per_second=1_000,
                    refused_count=0,
                    head_block=LAST_BLOCK - self.lags.get(index, 0),
                    is_healthy=index not in self.unhealthy_indexes,
                )
                for index, (start, limits) in enumerate(
                    zip(self.history_starts, itertools.cycle(self.limits))
                )
            ]
            planner.observe_load(
                VerificationLoad(
                    self.has_other_work, True, self.worker_count, statuses, self.get_response_age
                ),
                self.now,
            )
            for task_id in planner.find_obsolete_tasks():
                planner.release_task(task_id)
            for lease in list(planner.leases.values()):
                self.advance_task(lease)
            self.tasks += iter(planner.lease_task, None)
            assert commit(self.state, *planner.decide_promotions()) is None

    def advance_task(self, lease):
        task = lease.task
        if not (speed := self.speeds[task.endpoint_index]):
            return self.planner.release_task(task.id, "connection refused")
        blocks = lease.next_block, min(task.last_block, lease.next_block + speed - 1)
        if task.method is VerificationMethod.REPAIR:
            report = VerificationReport("", task.id, repaired_blocks=list(task.settled_logs))
        else:
            report = VerificationReport("", task.id, compared_blocks=blocks)
            self.compared_counts[task.endpoint_index] += blocks[1] - blocks[0] + 1
        self.edit_report(report)
        assert commit(self.state, *self.planner.decide_operations(lease, report)) is None
        self.planner.record_report(lease, report)
        if blocks[1] == task.last_block or report.wrong_blocks:
            self.planner.release_task(task.id)
        return None

    def save_record(self, first_block, last_block, row_count=0):
        state = self.state
        fingerprints = tuple(source.fingerprint for source in state.definition.sources)
        record = ManifestEntry(
            str(first_block),
            RecordKind.EVENTS,
            first_block,
            last_block,
            b"",
            fingerprints,
            row_counts=(RowCount(last_block, 1, row_count),),
        )
        context = FetchContext(state.definition.version, state.branch_epoch, last_block)
        assert commit(state, Append(record, context)) is None

    def explain_stall(self):
        return explain_stall(self.state, self.planner, self.chain.endpoints)


def test_recheck_starts_after_its_delay_yields_survives_failovers_and_ends():
    world = World([FAST], 'required_assurance = "fetched"')
    world.run_for(START_DELAY_SECONDS - 1)
    assert not world.tasks
    world.run_for(5)
    world.has_other_work = True
    world.run_for(4)
    assert not world.planner.leases
    assert 0 < world.rechecked_block < LAST_BLOCK
    world.has_other_work = False
    for _ in range(5):
        world.fail_over()
        world.run_for(3)
    assert world.rechecked_block == LAST_BLOCK
    task_count = len(world.tasks)
    world.run_for(1_000)
    assert (len(world.tasks), world.compared_counts) == (task_count, [LAST_BLOCK + 1])


def test_planner_is_idle_only_without_work_and_wrong_blocks():
    world = World([FAST], 'required_assurance = "fetched"')
    for seconds, is_idle in (5, False), (START_DELAY_SECONDS, False), (30, True):
        world.run_for(seconds)
        assert world.planner.is_idle == is_idle
    fingerprints = tuple(source.fingerprint for source in world.chain.definition.sources)
    assert commit(world.state, MarkWrongBlocks(fingerprints, (500,), True)) is None
    assert not world.planner.is_idle


def test_recheck_can_be_turned_off():
    world = World([FAST], "recheck = false")
    world.run_for(200)
    assert (world.tasks, world.rechecked_block) == ([], None)


def test_level_waits_for_a_slower_endpoint_and_for_a_short_outage():
    world = World([FAST, DEAD], 'required_assurance = "rechecked"')
    world.run_for(12)
    assert world.compared_counts[0] == LAST_BLOCK + 1
    assert world.state.get_watermark(world.state.definition) is None
    world.speeds[1] = FAST // 4
    while world.compared_counts[1] <= LAST_BLOCK:
        assert (world.rechecked_block or 0) <= world.compared_counts[1]
        world.run_for(1)
    assert world.state.get_watermark(world.state.definition) == LAST_BLOCK


def test_level_waits_for_a_slow_endpoint_and_the_status_names_it():
    world = World([FAST, SLOW])
    world.run_for(300)
    assert world.compared_counts[0] == LAST_BLOCK + 1
    assert 0 < world.rechecked_block == world.compared_counts[1] - 1
    assert "waits for host1" in build_warning(world.state, world.planner, world.chain.endpoints)


def test_level_waits_for_an_endpoint_that_trails_but_not_for_good():
    def list_endpoints(_first_block, last_block, _includes_unhealthy):
        return [0, 1] if last_block <= 50_000 + 5 * world.now else [0]

    world = World([FAST, FAST], 'required_assurance = "rechecked"')
    world.list_endpoints = list_endpoints
    world.fail_over()
    world.run_for(18)
    assert world.rechecked_block == world.compared_counts[1] - 1 < 51_000
    world.run_for(7)
    assert world.rechecked_block == LAST_BLOCK
    assert "rests on the other" in build_warning(world.state, world.planner, world.chain.endpoints)


@pytest.mark.parametrize("stall_reason", [None, "the provider returns 64 events where 65 were saved"])
def test_blocks_that_wait_for_a_repair_are_rechecked_once_that_stalls(stall_reason):
    world = World([FAST], 'required_assurance = "rechecked"')
    suspect = SetSuspectRanges(frozenset([SuspectRange(500, LAST_BLOCK, is_incomplete=True)]), 500)
    world.state.apply(world.state.sequence + 1, [suspect, SetStallReason(stall_reason)])
    world.run_for(15)
    assert world.compared_counts == [LAST_BLOCK + 1 if stall_reason else 500]
    assert world.state.get_watermark(world.state.definition) == 499


def test_level_waits_for_a_short_outage_after_an_earlier_long_one():
    world = World([FAST, DEAD], 'required_assurance = "rechecked"')
    world.run_for(15)
    world.speeds[1] = 100
    world.run_for(60)
    world.speeds[1] = DEAD
    world.run_for(10)
    rechecked = world.state.assurance.collect_blocks(RECHECKED_MARK, world.chain.definition.sources)
    assert sum(last + 1 - first for first, last in rechecked) == world.compared_counts[1] > 0


def test_level_waits_for_both_endpoints_after_an_outage_of_both():
    world = World([DEAD, DEAD], 'required_assurance = "rechecked"')
    world.run_for(25)
    world.speeds[0] = FAST
    for _ in range(10):
        world.run_for(1)
        assert not world.state.assurance.collect_blocks(RECHECKED_MARK, world.chain.definition.sources)
    assert world.compared_counts[0] > 0


@pytest.mark.parametrize(("speed", "history_start"), [(DEAD, 0), (FAST, 60_000)])
def test_dead_or_pruned_endpoint_does_not_stall_the_recheck(speed, history_start):
    world = World([FAST, speed])
    world.history_starts[1] = history_start
    world.run_for(START_DELAY_SECONDS + 25)
    assert world.rechecked_block == LAST_BLOCK
    # It still reads all that it has, since it may be the honest one.
    world.speeds[1] = FAST
    world.run_for(1_000)
    assert world.compared_counts[1] == LAST_BLOCK + 1 - history_start


def test_status_names_the_blocks_that_a_dead_endpoint_has_not_read():
    world = World([FAST, DEAD])
    world.run_for(START_DELAY_SECONDS + 25)
    warning = build_warning(world.state, world.planner, world.chain.endpoints)
    assert f"other endpoints from block {world.compared_counts[1]} on, since host1 is unavailable" in warning
    world.speeds[1] = FAST
    world.run_for(1_000)
    assert build_warning(world.state, world.planner, world.chain.endpoints) is None


def test_required_recheck_does_not_wait_for_the_old_blocks_that_a_new_endpoint_lacks():
    def fail_on_old_blocks(lease, advance_task=World.advance_task):
        if lease.next_block < 90_000:
            return world.planner.release_task(lease.task.id, "pruned")
        return advance_task(world, lease)

    world = World([FAST], 'required_assurance = "rechecked"')
    fingerprints = tuple(source.fingerprint for source in world.chain.definition.sources)
    level = SetAssurance(fingerprints, 0, 98_999, AssuranceLevel.RECHECKED)
    assert commit(world.state, Assure(level, world.state.sequence)) is None
    world.advance_task = fail_on_old_blocks
    world.run_for(3)
    assert world.rechecked_block == LAST_BLOCK


@pytest.mark.parametrize(
    ("mark", "expected_ranges"), [("recheck archive", []), ("recheck host0#1", [(0, 999)])]
)
def test_fault_of_a_new_endpoint_withdraws_no_block_that_another_host_has_rechecked(mark, expected_ranges):
    world, stats = World([FAST]), EndpointOmissionStats()
    fingerprints = tuple(source.fingerprint for source in world.chain.definition.sources)
    evidence = SetAssurance(fingerprints, 0, 999, AssuranceLevel.FETCHED, passes=(mark,))
    assert commit(world.state, Assure(evidence, world.state.sequence)) is None
    stats.admission.record_query((0, 999), is_outdated=True)
    ranges = SuspectRanges(
        "test", world.state, RepairTracker(world.state), lambda: [stats], ["recheck host0"]
    )
    ranges.decide_additions()
    assert stats.list_suspect_ranges() == expected_ranges


def test_config_that_requires_the_recheck_waits_for_an_endpoint_that_it_adds():
    world = World([FAST], 'required_assurance = "fetched"')
    world.run_for(START_DELAY_SECONDS + 15)
    assert world.rechecked_block == LAST_BLOCK
    world.chain, world.speeds = (
        World([FAST, FAST], 'required_assurance = "rechecked"').chain,
        [FAST, FAST // 2],
    )
    world.history_starts, world.compared_counts = [0, 0], [0, 0]
    world.state.apply(world.state.sequence + 1, [ProposeDefinition(world.chain.definition)])
    world.fail_over()
    world.run_for(10)
    assert 0 < world.compared_counts[1] < LAST_BLOCK
    assert not world.planner.allows_activation()
    assert "since host1 has not read it yet" in build_warning(
        world.state, world.planner, world.chain.endpoints
    )
    world.run_for(15)
    assert world.planner.allows_activation()
    assert build_warning(world.state, world.planner, world.chain.endpoints) is None


@pytest.mark.parametrize("indexes", [(0, 1), (1,), (1, 2)], ids=["added", "replaced", "replaced_by_two"])
def test_status_warns_until_a_new_endpoint_has_read_all_saved_blocks(indexes):
    world = World([FAST], 'required_assurance = "rechecked"', is_saved=False)
    world.save_record(0, 98_999, row_count=DEFAULT_ROW_COUNT)
    world.save_record(99_000, LAST_BLOCK)
    world.run_for(15)
    chain = World([FAST] * 3, 'required_assurance = "rechecked"').chain
    world.chain = dataclasses.replace(chain, endpoints=tuple(chain.endpoints[index] for index in indexes))
    world.speeds, world.worker_count = [FAST // 10] * len(indexes), 2
    world.history_starts, world.compared_counts = [0] * len(indexes), [0] * len(indexes)
    world.fail_over()
    for _ in range(200):
        warning = build_warning(world.state, world.planner, world.chain.endpoints)
        assert ("has not read it yet" in (warning or "")) == (world.compared_counts[-1] <= LAST_BLOCK)
        assert world.state.get_watermark(world.state.definition) == LAST_BLOCK
        world.run_for(1)
    assert warning is None


@mark_known_issue("The history stays readable, see journal/added-endpoint.md")
def test_level_of_saved_blocks_waits_for_an_added_endpoint():
    world = World([FAST], 'required_assurance = "rechecked"')
    world.run_for(15)
    world.chain, world.speeds = World([FAST, FAST], 'required_assurance = "rechecked"').chain, [FAST, SLOW]
    world.history_starts, world.compared_counts = [0, 0], [0, 0]
    world.fail_over()
    world.run_for(10)
    check_expected((world.rechecked_block or 0) <= world.compared_counts[1], "host1 has not read the blocks")


@pytest.mark.slow
def test_dead_endpoint_costs_ever_fewer_tasks():
    world = World([FAST, DEAD])
    world.run_for(5_000)
    assert len(world.tasks) < 60


def test_required_level_that_no_endpoint_gives_names_the_remedy():
    world = World([FAST], 'required_assurance = "proven"\nrecheck = false')
    world.edit_report = lambda report: setattr(report, "unproven_reason", "no receipts are served")
    world.run_for(60)
    assert "block 0 cannot be proven (host0: no receipts are served)" in world.explain_stall()
    assert "required_assurance" in world.explain_stall()
    assert world.compared_counts[0] < LAST_BLOCK / 10


def test_block_check_without_a_root_rechecks_and_ends():
    world = World([FAST], "recheck = false", check_rate=5_000)
    world.run_for(100)
    assert (world.rechecked_block, world.planner.leases) == (LAST_BLOCK, {})
    assert world.planner.get_compared_block(world.planner.block_checks[0]) == LAST_BLOCK
    assert world.state.get_assured_block(world.state.query_definition, AssuranceLevel.PROVEN) is None


def test_block_check_takes_the_least_plausible_gap_first():
    world = World([FAST], check_rate=1)
    gaps = [(6.0, 50_000, 50_001), (60.0, 70_000, 80_000)]
    world.edit_report = lambda report: report.implausible_gaps.extend(
        gaps * (report.compared_blocks[1] == LAST_BLOCK)
    )
    world.run_for(START_DELAY_SECONDS + 20)
    checks = [task for task in world.tasks if task.method is VerificationMethod.BLOCK_CHECK]
    ranges = [(task.first_block, task.last_block) for task in checks if task.first_block > 10_000]
    assert ranges == [(70_000, 70_007), (79_993, 80_000), (50_000, 50_001)]


def test_undecided_block_is_not_rechecked_and_is_reported():
    def leave_undecided(report):
        if world.planner.leases[report.task_id].task.endpoint_index and report.compared_blocks[0] <= 500:
            report.undecided_blocks, report.unconfirmed_ranges = {500: "no root"}, [(500, 500)]

    world = World([FAST, FAST])
    world.edit_report = leave_undecided
    world.run_for(300)
    assert world.rechecked_block == 499
    assert "block 500 may be wrong: no root" in build_warning(
        world.state, world.planner, world.chain.endpoints
    )


def test_disputed_block_gets_its_level_from_the_block_check_after_its_repair():
    def dispute_block(report):
        task = world.planner.leases[report.task_id].task
        if task.method is VerificationMethod.RECHECK and task.first_block <= 500 <= task.last_block:
            report.unconfirmed_ranges = [(500, 500)]
            if not world.state.assurance.repaired_block_count:
                report.undecided_blocks, report.disputed_blocks = {500: "two versions"}, {500: 1}

    world = World([FAST], check_rate=5)
    world.edit_report = dispute_block
    world.run_for(1_000)
    assert world.state.assurance.repaired_block_count == 1
    assert world.rechecked_block == LAST_BLOCK


def test_undecided_block_is_proven_again_ever_more_rarely():
    def prove_blocks(report):
        if world.planner.leases[report.task_id].task.method is VerificationMethod.BLOCK_CHECK:
            first_block, last_block = report.compared_blocks
            if is_damaged and first_block <= 500 <= last_block:
                report.undecided_blocks, report.unconfirmed_ranges = {500: "root"}, [(500, 500)]
            report.proven_ranges = BlockSet(report.unconfirmed_ranges).list_gaps(first_block, last_block)

    world, is_damaged = World([FAST], check_rate=5_000), True
    world.edit_report = prove_blocks
    world.run_for(1_000)
    assert world.rechecked_block == 499
    checks = [task for task in world.tasks if task.method is VerificationMethod.BLOCK_CHECK]
    assert 2 <= sum(task.first_block == task.last_block == 500 for task in checks) <= 5
    is_damaged = False
    world.run_for(3_000)
    assert world.rechecked_block == LAST_BLOCK
    assert build_warning(world.state, world.planner, world.chain.endpoints) is None


def test_block_that_is_wrong_again_and_again_stays_refused():
    def find_wrong_block(report):
        if report.compared_blocks and report.compared_blocks[0] <= 500 <= report.compared_blocks[1]:
            report.compared_blocks = None
            report.wrong_blocks = [WrongBlock(ReferenceLog(500, b"", None), (0, b""))]

    world = World([FAST])
    world.edit_report = find_wrong_block
    world.run_for(300)
    assert world.state.assurance.repaired_block_count == 3
    assert world.state.get_watermark(world.state.definition) == 499
    assert "block 500 is wrong again after 3 repairs" in world.explain_stall()
    task_count = len(world.tasks)
    world.run_for(300)
    assert len(world.tasks) == task_count


def test_repair_asks_an_unhealthy_endpoint_too():
    world = World([FAST, FAST])
    world.unhealthy_indexes.add(1)
    fingerprints = tuple(source.fingerprint for source in world.chain.definition.sources)
    assert commit(world.state, MarkWrongBlocks(fingerprints, (500,), True)) is None
    world.run_for(1)
    [task] = (task for task in world.tasks if task.method is VerificationMethod.REPAIR)
    assert (task.endpoint_index, [*task.limits]) == (0, [0, 1])


def test_block_whose_receipts_contradict_the_root_is_not_rechecked_until_it_is_proven():
    world = World([FAST])
    world.run_for(START_DELAY_SECONDS + 30)
    assert world.rechecked_block == LAST_BLOCK
    fingerprints = tuple(source.fingerprint for source in world.chain.definition.sources)
    task = replace(world.tasks[0], method=VerificationMethod.BLOCK_CHECK)
    report = VerificationReport("", task.id, undecided_blocks={500: "root"})
    for evidence in list_evidence(world.chain.definition, task, report, "check", "recheck"):
        assert commit(world.state, Assure(evidence, world.state.sequence)) is None
    world.fail_over()
    world.run_for(60)
    assert world.rechecked_block == 499
    assert "contradict" in build_warning(world.state, world.planner, world.chain.endpoints)
    proof = SetAssurance(fingerprints, 500, 500, AssuranceLevel.PROVEN)
    assert commit(world.state, Assure(proof, world.state.sequence)) is None
    assert world.rechecked_block == LAST_BLOCK


@pytest.mark.parametrize(("lag", "is_checked"), [(0, True), (1_000, False)])
def test_endpoint_that_is_read_by_blocks_gets_its_block_check_unless_it_trails(lag, is_checked):
    world, workaround = World([FAST, FAST], check_rate=100_000), Workaround(reads_blocks=True)
    finding = Finding(5, "its range queries omit a log", workaround=workaround, is_last_resort=True)
    world.limits[0] = EndpointLimits(admission=Admission(findings=(finding,), workaround=workaround))
    world.lags, world.list_endpoints = {0: lag}, lambda *_: [1]
    world.fail_over()

    world.run_for(60)

    checked_blocks = list(map(world.planner.get_compared_block, world.planner.block_checks))
    assert checked_blocks == [LAST_BLOCK if is_checked else None, LAST_BLOCK]
