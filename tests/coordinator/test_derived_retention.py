"""No operation loses a saved transaction field or call result that the provider no longer serves."""

import asyncio
import re
from dataclasses import replace
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.coordinator.derived import checksum_backfill, driver, planning, refetching, runner
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.derived import DerivedTimeline, get_frontier, get_timeline, list_timeline_specs
from chainfill.metastore.manifest import (
    BlockId,
    ChangeReason,
    DerivedPage,
    ProposeDefinition,
    RecordKind,
    RemoveRecords,
    RetireLostPages,
    Rollback,
    TimelineIdentity,
)
from chainfill.metastore.operations import (
    ChildSetChange,
    DiscardDerivedRows,
    InvalidateSources,
    InvalidateTimestamps,
    Prune,
    Reorg,
    build_mutations,
    find_straddling_records,
)
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.source_dependencies import find_unused_fingerprints
from chainfill.model.abi import parse_signature
from chainfill.storage import derived_pages, segment_backup
from chainfill.storage.derived_pages import DerivedReader
from tests.coordinator.derived_harness import CONTRACTS, PAID, PINGED, Leader, build_definition
from tests.harness.known_issues import check_expected, mark_known_issue

BLOCK_COUNT = 250


@pytest.fixture
async def leader(tmp_path, monkeypatch, request):
    monkeypatch.setattr(driver, "POLL_SECONDS", 0.01)
    monkeypatch.setattr(driver, "MAX_RETRY_SECONDS", 0.02)
    monkeypatch.setattr(refetching, "RETRY_TIMEOUT_SECONDS", 0.02)
    monkeypatch.setattr(runner, "MAX_RETRY_SECONDS", 0.02)
    monkeypatch.setattr(runner, "MERGE_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(derived_pages, "MAX_INLINE_BYTES", 0)
    monkeypatch.setattr(planning, "HEAD_BLOCK_COUNT", 32)  # Otherwise no block would be history.
    leader = Leader(tmp_path, getattr(request, "param", 0))
    yield leader
    await leader.stop()


@pytest.fixture(params=[4, 5], ids=["format_4", "format_5"])
async def filled_leader(leader, monkeypatch, request):
    """The rows of format 4 have no checksum. They get one only with the parameter "upgraded"."""
    with monkeypatch.context() as patch:
        if request.param != 5:
            encode_rows = derived_pages.encode_rows
            patch.setattr(
                derived_pages, "encode_rows", lambda rows: encode_rows(derived_pages.remove_checksums(rows))
            )
        await leader.index_history(build_definition(), BLOCK_COUNT)
        await leader.start()
    if request.param == "upgraded":
        monkeypatch.setattr(checksum_backfill, "PAGE_PAUSE_SECONDS", 0)
        monkeypatch.setattr(checksum_backfill, "RETRY_SECONDS", 0.02)
        finished_positions = dict(leader.items)
        leader.items.clear()
        await leader.start()
        await leader.wait_until(lambda: leader.items == finished_positions)
    return leader


def find_block(leader, first_block=20):
    """Return a block that has rows in all unordered timelines."""
    rows = leader.list_expected_rows(list_timeline_specs(leader.state.query_definition)[2])
    return next(number for number, _ in rows if number >= first_block)


async def invalidate_sources(leader, block_number):
    """Discard the logs of one part from the start of a record on, as after a wrong child set."""
    fingerprint = leader.state.definition.sources[0].fingerprint
    records = find_straddling_records(leader.state, {fingerprint}, block_number)
    change = ChildSetChange(fingerprint, min([block_number, *(item.first_block for item in records)]), "")
    await leader.commit(InvalidateSources(change, leader.state.branch_epoch, frozenset([fingerprint]), (), 0))
    await leader.fetch_missing_logs()


async def run_operation(leader, random):
    provider = leader.provider
    block_number = random.randint(1, provider.head_block)
    match random.choice(
        ["mine", "prune", "prune", "collect", "restart", "restore", "lose", "retime", "change", "invalidate"]
    ):
        case "mine":
            await leader.mine_blocks(random.randint(1, 20))
        case "prune":
            await leader.prune()
        case "collect":
            await leader.collect_garbage()
        case "restart":
            await leader.start()
        case "restore":
            await leader.restore()
        case "lose":
            await leader.repair_records(block_number, is_lost=True, timestamp=random.randrange(3))
        case "retime":
            await leader.repair_records(block_number, timestamp=random.randrange(3))
            await leader.commit(InvalidateTimestamps(0, block_number, are_wrong=True))
        case "change":
            logs, fork_hash = provider.blocks[block_number], random.randbytes(32)
            provider.blocks[block_number] = random.choice(
                [
                    logs[1:],
                    provider.build_logs(block_number),
                    [replace(log, block_hash=fork_hash) for log in logs],
                    [replace(log, transaction_hash=random.randbytes(32)) for log in logs],
                ]
            )
            await leader.commit(Prune(frozenset(find_unused_fingerprints(leader.state))))
            await leader.repair_records(block_number, is_lost=random.random() < 0.5)
        case "invalidate":
            await invalidate_sources(leader, block_number)


@pytest.mark.parametrize("leader", range(12), indirect=True)
async def test_no_sequence_of_operations_repeats_an_old_request_or_keeps_a_stale_row(leader):
    random = Random(leader.provider.random.random())
    await leader.index_history(build_definition(), BLOCK_COUNT)
    for _ in range(6):
        leader.provider.refuses_old_blocks = random.random() < 0.7
        apply_index = random.randrange(6)
        for index in range(5):
            if index == apply_index:
                leader.provider.refuses_old_blocks = True  # Else the switch waits for each copy.
                definition = build_definition(
                    random.sample(CONTRACTS[:3], random.randint(1, 3)),
                    random.choice([[PAID], [PAID, PINGED]]),
                    random.choice([["from"], ["from", "to"]]),
                    has_pool=random.random() < 0.7,
                )
                await leader.apply_definition(definition)
            await run_operation(leader, random)
            if random.random() < 0.15:
                first_block = random.randint(0, leader.provider.head_block)
                await leader.repair_derived_rows(
                    first_block, min(first_block + 40, leader.provider.head_block)
                )
            await asyncio.sleep(random.choice([0, 0, 0.01]))
        leader.provider.refuses_old_blocks = False
        await leader.check_rows()
    await leader.prune()
    assert leader.state.derived.keys() == {
        item.key for item in list_timeline_specs(leader.state.query_definition)
    }


@pytest.mark.parametrize("is_lost", [False, True])
async def test_repair_with_equal_logs_and_other_timestamps_keeps_all_rows(filled_leader, is_lost):
    await filled_leader.repair_records(20, is_lost, timestamp=0 if is_lost else 2)
    await filled_leader.check_rows()


async def test_wrong_timestamps_remove_no_row(filled_leader):
    timelines = filled_leader.state.derived
    await filled_leader.commit(InvalidateTimestamps(0, BLOCK_COUNT, are_wrong=True))
    assert [item.ranges for item in filled_leader.state.derived.values()] == [((0, BLOCK_COUNT),)] * len(
        timelines
    )


async def test_only_the_rows_of_changed_blocks_are_fetched_again(filled_leader):
    provider = filled_leader.provider
    for number in find_block(filled_leader, 5), find_block(filled_leader, 40):
        provider.blocks[number] = [replace(log, block_hash=b"\1" * 32) for log in provider.blocks[number]]
    await filled_leader.repair_records(20)
    provider.refuses_old_blocks = False
    await filled_leader.check_rows()


@pytest.mark.parametrize("is_lost", [False, True])
async def test_renumbered_transactions_keep_their_fields(leader, is_lost):
    await leader.index_history(build_definition(), BLOCK_COUNT)
    for logs in leader.provider.blocks[:51]:
        logs[:] = [replace(log, transaction_index=log.transaction_index + 1) for log in logs]
    await leader.repair_records(20, is_lost)
    await leader.check_rows()


@pytest.mark.parametrize("filled_leader", ["upgraded"], indirect=True)
async def test_rows_of_format_4_get_the_checksums_of_a_new_fetch(filled_leader, tmp_path):
    async def read_rows(leader, spec):
        pages = get_timeline(leader.state.derived, spec).pages
        tables = await DerivedReader(leader.blobs).read_pages(pages, includes_checksums=True)
        return [row for table in tables for row in table.to_pylist()]

    new_leader = Leader(tmp_path / "new")
    await new_leader.index_history(definition := build_definition(), BLOCK_COUNT)
    await new_leader.stop()
    for spec in list_timeline_specs(definition):
        assert await read_rows(filled_leader, spec) == await read_rows(new_leader, spec) != []


@pytest.mark.parametrize("filled_leader", ["upgraded", 5], indirect=True)
async def test_reorg_to_a_block_below_the_fork_keeps_the_rows_of_the_shared_blocks(filled_leader):
    leader = filled_leader
    state, provider = leader.state, leader.provider
    provider.blocks[200:] = map(provider.build_logs, range(200, BLOCK_COUNT + 1))
    state.apply(state.sequence + 1, build_mutations(state, Reorg(BlockId(50, bytes(32)), "deep", 0.0)))
    await leader.prune()
    await leader.collect_garbage()
    await leader.mine_blocks(0)
    await leader.check_rows()
    assert len(state.derived) == len(list_timeline_specs(state.query_definition))


async def test_reorg_leaves_no_row_of_the_abandoned_branch(filled_leader):
    state, provider = filled_leader.state, filled_leader.provider
    await invalidate_sources(filled_leader, 200)
    for logs in provider.blocks[201:]:
        logs[:] = [replace(log, block_hash=b"\1" * 32) for log in logs]
    state.apply(state.sequence + 1, [Rollback(200, bytes(32), "reorg", 0.0)])
    provider.refuses_old_blocks = False
    await filled_leader.mine_blocks(0)
    await filled_leader.check_rows()


async def test_discarded_sources_get_their_rows_back(filled_leader):
    await invalidate_sources(filled_leader, 0)
    await filled_leader.prune()
    await filled_leader.collect_garbage()
    await filled_leader.check_rows()


async def test_narrowed_source_copies_its_rows_and_those_of_other_sources(filled_leader):
    await filled_leader.apply_definition(build_definition(CONTRACTS[:1]))
    await filled_leader.prune()
    await filled_leader.collect_garbage()
    await filled_leader.check_rows()


async def test_prune_keeps_the_rows_that_a_stalled_timeline_has_yet_to_copy(filled_leader):
    await filled_leader.apply_definition(build_definition(CONTRACTS[:3]))
    assert "is pruned" in filled_leader.driver.get_stall_reason()
    await filled_leader.prune()
    await filled_leader.repair_derived_rows(0, 100)
    await filled_leader.collect_garbage()
    filled_leader.provider.refuses_old_blocks = False
    await filled_leader.check_rows()


async def test_switch_waits_for_the_copy_of_a_table(leader):
    await leader.index_history(build_definition(fields=(), has_pool=False), BLOCK_COUNT)
    await leader.apply_definition(build_definition(events=[PAID, PINGED], fields=(), has_pool=False))
    specs = list_timeline_specs(leader.state.query_definition)
    assert get_frontier(leader.state.derived, specs, BLOCK_COUNT) == BLOCK_COUNT


async def test_rows_in_use_cannot_be_discarded(filled_leader):
    for key in filled_leader.state.derived:
        rejection = await filled_leader.committer.commit_operation(DiscardDerivedRows(key, ((10, 20),)))
        assert rejection.reason == "the config needs rows of blocks 10 to 20"


async def test_new_latest_values_change_no_other_timeline(filled_leader):
    filled_leader.provider.latest_salt = 1
    failures = await filled_leader.repair_derived_rows(0, BLOCK_COUNT)
    await filled_leader.check_rows()
    labels = sorted(failure.split()[0] for failure in failures)
    assert labels == ["calls.every_event", "calls.first_event", "transaction_fields"]


@pytest.mark.parametrize("refused_blocks", [range(0), range(123), range(60, 61)])
async def test_repair_replaces_all_rows_that_the_provider_serves_and_names_the_others(leader, refused_blocks):
    await leader.index_history(build_definition(), BLOCK_COUNT)
    provider, specs = leader.provider, list_timeline_specs(leader.state.query_definition)[:3]
    if len(refused_blocks) == 1:
        refused_blocks = range(number := find_block(leader, 60), number + 1)
    stored = [await leader.read_rows(spec) for spec in specs]
    provider.salt, provider.refuses_old_blocks, provider.refused_blocks = 1, False, refused_blocks

    failures = await leader.repair_derived_rows(0, BLOCK_COUNT)

    for spec, old_rows in zip(specs, stored, strict=True):
        rows = zip(old_rows, leader.list_expected_rows(spec), strict=True)
        assert await leader.read_rows(spec) == [old if old[0] in refused_blocks else new for old, new in rows]
        kept_blocks = [row[0] for row in old_rows if row[0] in refused_blocks]
        descriptions = [failure for failure in failures if failure.startswith(spec.label)]
        assert len(descriptions) == bool(kept_blocks)
        for description in descriptions:
            bounds = [tuple(map(int, item)) for item in re.findall(r"(\d+) to (\d+)", description)]
            assert all(any(first <= block <= last for first, last in bounds) for block in kept_blocks)
            assert description.endswith(f"block {kept_blocks[0]} is pruned")


@pytest.mark.parametrize("missing_block", [1, 60])
async def test_repair_replaces_the_rows_above_a_fallen_watermark_once_it_has_risen(leader, missing_block):
    await leader.index_history(build_definition(), 100)
    state, stored_timelines = leader.state, leader.state.derived
    [record] = state.get_records(RecordKind.EVENTS, missing_block, missing_block)
    state.apply(state.sequence + 1, [RemoveRecords((record.id,))])
    leader.provider.salt, position = 1, state.get_snapshot(state.query_definition).feed_position

    repair = asyncio.create_task(leader.repair_derived_rows(0, 100))
    await asyncio.sleep(0.1)
    assert not repair.done()
    assert all(state.derived[key].ranges == item.ranges for key, item in stored_timelines.items())
    await leader.fetch_missing_logs()

    assert await repair == []
    await leader.check_rows()
    assert min(change.ancestor_block for change in state.feed.list_changes(position)) == -1


@pytest.mark.parametrize("timeline_index", range(3))
async def test_lost_page_lowers_the_frontier_and_stays_until_its_file_returns(filled_leader, timeline_index):
    leader = filled_leader
    spec = list_timeline_specs(leader.state.query_definition)[timeline_index]
    page = next(page for page in get_timeline(leader.state.derived, spec).pages if page.row_count)
    key, data = page.blob.key, await leader.objects.get(page.blob.key)
    await leader.objects.delete([key])
    await leader.start()
    request = RepairRequest("test-1", key)
    await leader.wait_until(
        lambda: leader.driver.update_repair(request) or key in (leader.driver.get_stall_reason() or "")
    )

    await leader.driver.retire_lost_pages(key)
    await leader.start()
    await leader.wait_until(leader.driver.get_stall_reason)
    assert (get_frontier(leader.state.derived, [spec], BLOCK_COUNT) or 0) < page.last_block
    assert key not in leader.state.objects.blobs, "replication needs each of these"

    await leader.stop()
    await leader.prune()
    await leader.objects.put(key, data)
    await leader.collect_garbage()
    await leader.start()
    await leader.check_rows()
    assert not leader.state.objects.history.absent_keys


async def test_saved_prune_deletes_only_what_its_command_has_listed(filled_leader):
    definition, request = build_definition(), filled_leader.build_prune_request()
    await filled_leader.apply_definition(build_definition(fields=(), has_pool=False))
    await filled_leader.prune(request)
    await filled_leader.apply_definition(definition)
    await filled_leader.check_rows()


@pytest.mark.parametrize("is_lost", [False, True])
async def test_corrected_log_keeps_the_calls_of_its_block(filled_leader, is_lost):
    logs = filled_leader.provider.blocks[number := find_block(filled_leader)]
    known = next(
        log for log in logs if log.address in CONTRACTS[:2] and log.topics[0] == parse_signature(PAID).topic0
    )
    logs.append(replace(known, transaction_index=9, log_index=9, transaction_hash=b"\1" * 32))
    await filled_leader.repair_records(number, is_lost)
    specs = list_timeline_specs(filled_leader.state.query_definition)[1:]
    await filled_leader.wait_until(
        lambda: get_frontier(filled_leader.state.derived, specs, BLOCK_COUNT) == BLOCK_COUNT
    )
    for spec in specs:
        assert await filled_leader.read_rows(spec) == filled_leader.list_expected_rows(spec)


async def test_source_that_loses_and_gains_logs_copies_its_calls(filled_leader):
    await filled_leader.apply_definition(
        build_definition([CONTRACTS[0], b"\x99" * 20], fields=(), has_pool=False)
    )
    await filled_leader.check_rows()


@pytest.mark.parametrize("timing", ["first_event", "latest"])
async def test_repair_above_a_gap_gives_no_key_a_second_row(leader, monkeypatch, timing):
    """If the repair sends calls while the gap exists, the gap is filled before they return."""
    await leader.index_history(build_definition(), BLOCK_COUNT)
    provider, execute_calls = leader.provider, leader.provider.execute_calls
    [spec] = (item for item in list_timeline_specs(leader.state.query_definition) if timing in item.label)

    async def execute_calls_slowly(call, requests, priority):
        if call.timing == timing and requests and leader.has_backlog:
            leader.has_backlog = False
            await leader.wait_until(lambda: get_frontier(leader.state.derived, [spec], 100) == 100)
        async for outputs in execute_calls(call, requests, priority):
            yield outputs

    monkeypatch.setattr(provider, "execute_calls", execute_calls_slowly)
    await leader.start()
    leader.has_backlog, provider.refuses_old_blocks, provider.saved_values = True, False, set()
    await leader.repair_records(20, is_lost=True, timestamp=0)
    monkeypatch.setattr(
        driver, "find_repairable_blocks", lambda _, key, *blocks: BlockSet([blocks] * (key == spec.key))
    )

    repair = asyncio.create_task(leader.repair_derived_rows(100, 200))
    await asyncio.wait([repair], timeout=0.5)
    leader.has_backlog = False

    assert await repair == []
    await leader.check_rows()


async def test_source_that_loses_and_gains_logs_copies_its_transaction_fields(filled_leader):
    await filled_leader.apply_definition(build_definition([CONTRACTS[0], b"\x99" * 20]))
    assert filled_leader.driver.get_stall_reason() is None
    await filled_leader.check_rows()


async def test_source_that_gains_pruned_transactions_copies_its_other_fields_after_the_switch(filled_leader):
    await filled_leader.apply_definition(build_definition([CONTRACTS[0], CONTRACTS[2]]))
    assert "is pruned" in filled_leader.driver.get_stall_reason()
    await filled_leader.start()
    filled_leader.provider.refuses_old_blocks = False
    await filled_leader.check_rows()


async def test_source_that_is_fetched_with_another_numbering_gets_no_wrong_field(
    filled_leader,
):
    provider = filled_leader.provider
    for logs in provider.blocks:
        logs[:] = [
            replace(log, transaction_index=index, log_index=index) for index, log in enumerate(reversed(logs))
        ]
    provider.refuses_old_blocks, provider.saved_values = False, set()
    await filled_leader.apply_definition(build_definition([*CONTRACTS[1:3]], has_pool=False))
    spec = list_timeline_specs(filled_leader.state.query_definition)[0]
    await filled_leader.wait_until(
        lambda: get_frontier(filled_leader.state.derived, [spec], BLOCK_COUNT) == BLOCK_COUNT
    )
    assert await filled_leader.read_rows(spec) == filled_leader.list_expected_rows(spec)


@pytest.mark.parametrize(
    "filled_leader",
    [pytest.param(4, marks=mark_known_issue("Its rows have yet to get their checksums")), "upgraded", 5],
    indirect=True,
)
async def test_lost_segment_that_returns_with_a_corrected_log_keeps_its_transaction_fields(filled_leader):
    logs = filled_leader.provider.blocks[number := find_block(filled_leader)]
    known = next(
        log for log in logs if log.address in CONTRACTS[:2] and log.topics[0] == parse_signature(PAID).topic0
    )
    logs[:] = [replace(log, data=b"\1") if log is known else log for log in logs]
    await filled_leader.repair_records(number, is_lost=True)
    spec = list_timeline_specs(filled_leader.state.query_definition)[0]
    await filled_leader.wait_until(
        lambda: (
            filled_leader.driver.get_stall_reason()
            or get_frontier(filled_leader.state.derived, [spec], BLOCK_COUNT) == BLOCK_COUNT
        )
    )
    check_expected(filled_leader.driver.get_stall_reason() is None, "stored fields are requested again")


async def test_repair_of_a_range_above_a_fallen_watermark_rolls_back_only_to_its_start(leader):
    await leader.index_history(build_definition(), 100)
    state, specs = leader.state, list_timeline_specs(leader.state.query_definition)[:3]
    stored = [await leader.read_rows(spec) for spec in specs]
    [record] = state.get_records(RecordKind.EVENTS, 1, 1)
    state.apply(state.sequence + 1, [RemoveRecords((record.id,))])
    leader.provider.salt, position = 1, state.get_snapshot(state.query_definition).feed_position

    repair = asyncio.create_task(leader.repair_derived_rows(20, 30))
    await asyncio.sleep(0.1)
    await leader.fetch_missing_logs()

    assert await repair == []
    for spec, old_rows in zip(specs, stored, strict=True):
        rows = zip(old_rows, leader.list_expected_rows(spec), strict=True)
        assert await leader.read_rows(spec) == [new if 20 <= old[0] <= 30 else old for old, new in rows]
    changes = list(state.feed.list_changes(position))
    assert {change.reason for change in changes} == {ChangeReason.REPAIR}
    assert min(change.ancestor_block for change in changes) == 19


async def test_ordered_table_that_returns_after_a_repair_of_its_unused_rows_is_exact(leader):
    await leader.index_history(definition := build_definition(), 100)
    [spec] = (item for item in list_timeline_specs(definition) if item.label == "calls.first_event")
    await leader.apply_definition(build_definition(timings=()))
    await leader.repair_derived_rows(20, 30)
    assert leader.state.derived[spec.key].ranges == ((0, 19), (31, 100))

    await leader.apply_definition(definition)

    await leader.check_rows()


async def test_pages_of_long_results_are_limited_in_bytes(leader, monkeypatch):
    monkeypatch.setattr(planning, "PAGE_ROW_COUNT", 64)
    get_output = leader.provider.get_output
    monkeypatch.setattr(leader.provider, "get_output", lambda *arguments: get_output(*arguments) * 256)
    await leader.index_history(build_definition(), BLOCK_COUNT)
    for _ in range(40):
        await leader.mine_blocks(1)
        await leader.check_rows()
    spec = list_timeline_specs(leader.state.query_definition)[2]
    merges = leader.driver._runners[spec.key][0]._pages.merges
    await leader.wait_until(lambda: not merges.choose_pages(get_timeline(leader.state.derived, spec)))

    tables = await DerivedReader(leader.blobs).read_pages(get_timeline(leader.state.derived, spec).pages)

    assert sum(table.nbytes for table in tables) > 10 * 64 * planning.ROW_BYTES
    assert max(table.nbytes for table in tables) <= 2.1 * 64 * planning.ROW_BYTES
    await leader.check_rows()


def test_search_for_a_merge_visits_only_the_pages_near_new_ones(monkeypatch):
    pages = tuple(DerivedPage(number, number, None, planning.PAGE_ROW_COUNT) for number in range(10_000))
    small_pages = tuple(DerivedPage(number, number, None, 1) for number in range(10_000, 10_016))
    search, identity = planning.MergeSearch(), TimelineIdentity(frozenset())
    assert not search.choose_pages(DerivedTimeline(identity, pages))
    monkeypatch.setattr(planning, "choose_merge", choose_merge := Mock(wraps=planning.choose_merge))

    search.record_pages(10_000)

    assert search.choose_pages(DerivedTimeline(identity, pages + small_pages)) == small_pages
    assert len(choose_merge.call_args.args[0]) < 300


@pytest.mark.parametrize("refused_blocks", [range(1300), range(20, 21)])
async def test_history_that_fails_holds_up_no_other_blocks(leader, refused_blocks):
    provider, leader.has_backlog = leader.provider, True
    await leader.start()
    await leader.commit(ProposeDefinition(build_definition()))
    await leader.mine_blocks(3_000)
    if len(refused_blocks) == 1:
        refused_blocks = range(number := find_block(leader), number + 1)
    provider.refuses_old_blocks, provider.refused_blocks, leader.has_backlog = False, refused_blocks, False

    for spec in list_timeline_specs(leader.state.query_definition)[::2]:
        await leader.wait_until(
            lambda spec=spec: (
                not get_timeline(leader.state.derived, spec).list_gaps(refused_blocks.stop, 3_000)
            )
        )

    assert "is pruned" in leader.driver.get_stall_reason()
    provider.refused_blocks = range(0)
    await leader.check_rows()


async def test_new_blocks_that_are_finalized_at_once_do_not_wait_for_a_backfill(leader):
    await leader.index_history(build_definition(), BLOCK_COUNT)
    leader.has_backlog = True
    await leader.start()

    await leader.mine_blocks(10)

    await leader.check_rows()


async def test_backup_names_a_lost_page(filled_leader, monkeypatch):
    spec = list_timeline_specs((state := filled_leader.state).query_definition)[0]
    blob = next(page.blob for page in get_timeline(state.derived, spec).pages if page.row_count)
    await filled_leader.stop()
    state.apply(state.sequence + 1, [RetireLostPages(blob.key)])
    monkeypatch.setattr(segment_backup, "_load_states", AsyncMock(return_value={"test-1": state}))

    assert (await segment_backup.list_blobs(Mock()))["test-1"].count(blob) == 1
    assert (await segment_backup.describe_unrepairable_objects(Mock())).keys() == {blob.key}


@pytest.mark.parametrize(
    "kept_timings",
    [
        ("every_event",),
        pytest.param((), marks=mark_known_issue("No table in use shows that the state is gone")),
    ],
)
async def test_repair_keeps_the_call_results_of_a_removed_table_that_no_endpoint_serves(leader, kept_timings):
    await leader.index_history(definition := build_definition(fields=()), BLOCK_COUNT)
    [spec] = (item for item in list_timeline_specs(definition) if item.label == "calls.first_event")
    stored_rows = await leader.read_rows(spec)
    await leader.apply_definition(build_definition(fields=(), has_pool=False, timings=kept_timings))

    assert bool(await leader.repair_derived_rows(1, 50)) == bool(kept_timings)

    check_expected(await leader.read_rows(spec) == stored_rows, "the repair has deleted them")
