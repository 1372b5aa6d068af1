"""Reports of verification tasks that arrive together."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.coordinator.maintenance.verification.driver import VerificationDriver
from chainfill.metastore.manifest import ClearAssurance, RecordKind
from chainfill.protocol import VerificationReport
from tests.coordinator.test_verification_planner import SLOW, World
from tests.metastore.test_assurance import commit


@pytest.mark.parametrize("is_second_changed", [False, True])
async def test_reports_share_an_entry_and_only_an_outdated_one_is_refused(is_second_changed):
    world = World([SLOW, SLOW])
    world.run_for(1)
    state, entries = world.state, []

    async def commit_operations(decide):
        operations = decide()
        is_committed = bool(operations) and commit(state, *operations) is None
        entries.extend([operations] * is_committed)
        return is_committed

    committer = Mock(commit=commit_operations)
    driver = VerificationDriver(world.chain, state, committer, Mock(), AsyncMock(return_value=None), bool)
    driver.planner, leases = world.planner, list(world.planner.leases.values())
    if is_second_changed:
        fingerprints = tuple(source.fingerprint for source in state.definition.sources)
        state.apply(state.sequence + 1, [ClearAssurance(RecordKind.EVENTS, fingerprints, ((150, 150),))])
    results = [asyncio.Future() for _ in leases]
    for lease, last_block, result in zip(leases, (99, 199), results, strict=True):
        report = VerificationReport("", lease.task.id, compared_blocks=(0, last_block))
        driver.submit_report(report, result.set_result)
    task = asyncio.create_task(driver.run())
    reasons = await asyncio.gather(*results)
    task.cancel()

    assert [reason is not None for reason in reasons] == [False, is_second_changed]
    assert [lease.is_void for lease in leases] == [False, is_second_changed]
    # The second entry promotes the blocks that both endpoints have confirmed.
    assert (len(entries), world.rechecked_block) == ((1, None) if is_second_changed else (2, 99))
