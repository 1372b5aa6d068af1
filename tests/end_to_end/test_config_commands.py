"""`apply`, `prune` and `repair` beside an earlier release, and beside a later `apply`."""

import asyncio
import time

import msgspec
import pytest

from chainfill.coordinator.committer import Committer
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.manifest import ProposeDefinition
from chainfill.metastore.operations import ActivateConfig
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import FORMAT_VERSION_KEY
from chainfill.metastore.stored_config import CONFIG_KEY
from chainfill.model.config import load_config
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.http import HttpError
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_operator_commands import start_command
from tests.end_to_end.test_prune import ORACLE, format_source
from tests.end_to_end.test_storage_faults import prune_history, start_chain
from tests.harness.scripted_chain import build_address, build_log

TOKEN, FIRST_OWNER, SECOND_OWNER = map(build_address, range(3))
PAID = "Paid(address indexed owner)"
SOURCE = f'[sources.Token]\nevents = ["{PAID}"]\nchains.main.addresses = ["{TOKEN}"]\n'
FILTER = f'filter.Paid.owner = ["{FIRST_OWNER}"]\n'
HEAD_BLOCK = 100


def start_indexer(testbed):
    """Return it at the head, with its config."""
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for number, owner in enumerate([FIRST_OWNER, SECOND_OWNER] * 3, 10):
        chain.add_log(number, build_log(TOKEN, "Paid(address)", [owner]))
    config = chain.format_config("main") + SOURCE
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    return indexer, config


def run_on_store(indexer, action):
    async def run_action():
        async with await open_metadata_store(read_store_locations(indexer.data_directory).metadata) as store:
            return await action(store)

    return asyncio.run(run_action())


def test_commands_change_nothing_in_the_store_of_an_earlier_release(testbed):
    indexer, config = start_indexer(testbed)
    assert indexer.stop() == 0
    run_on_store(indexer, lambda store: store.transact({}, {FORMAT_VERSION_KEY: b"3"}))
    stored_config = run_on_store(indexer, lambda store: store.get(CONFIG_KEY))
    path = testbed.write_config(config + FILTER)

    for arguments in (
        ["apply", path],
        ["prune", "--yes"],
        ["repair", "main", "--from-block=1", "--to-block=20"],
    ):
        command = start_command(testbed, indexer, *arguments)
        assert (command.wait(60), "runs an earlier release" in command.stdout.read()) == (1, True)

    assert run_on_store(indexer, lambda store: store.get(CONFIG_KEY)) == stored_config


def test_definition_that_has_lost_its_filter_is_replaced_and_its_cursors_are_rolled_back(testbed):
    """The log gets what a leader of 0.1.0 proposed: the version and fingerprints, but not the filter."""
    indexer, config = start_indexer(testbed)
    assert indexer.stop() == 0
    unfiltered = load_config(testbed.write_config(config)).chains["main"].definition
    filtered = load_config(testbed.write_config(config + FILTER)).chains["main"].definition
    source = msgspec.structs.replace(unfiltered.sources[0], fingerprint=filtered.sources[0].fingerprint)
    truncated = msgspec.structs.replace(filtered, sources=(source,))

    async def activate_truncated_definition(store):
        await (replica := ChainReplica(store, filtered.key)).synchronize()
        leadership = await acquire_leadership(store, "node0", "")
        committer = Committer(replica.state, replica.log, leadership, lambda _: None)
        for operation in ProposeDefinition(truncated), ActivateConfig(0.0):
            assert await committer.commit_operation(operation) is None
        snapshot = replica.state.get_snapshot(replica.state.query_definition)
        return snapshot.feed_position.epoch

    epoch = run_on_store(indexer, activate_truncated_definition)
    indexer.start()
    assert "is active" in apply_config(testbed, indexer, config + FILTER, "--wait")

    status = indexer.wait_for_status(
        lambda status: status["config_version"] == filtered.version, "the switch"
    )
    assert status["pending_config_version"] is None
    events = indexer.api.list_events(to_block="finalized")
    assert [event["block_number"] for event in events] == [10, 12, 14]
    with pytest.raises(HttpError, match="409"):
        indexer.api.get("events", to_block="finalized", branch_epoch=epoch, anchor_block=20)


def test_apply_ends_when_a_later_one_replaces_it_before_a_leader_has_seen_it(testbed):
    indexer, config = start_indexer(testbed)
    assert indexer.stop() == 0
    commands = []
    for owner in FIRST_OWNER, SECOND_OWNER:
        (path := testbed.directory / f"{owner}.toml").write_text(config + FILTER.replace(FIRST_OWNER, owner))
        commands.append(start_command(testbed, indexer, "apply", path))
        assert commands[-1].stdout.readline()  # The config is stored before its changes are printed.

    assert commands[0].wait(60) == 1
    assert "was replaced by a later config" in commands[0].stdout.read()


def test_apply_ends_with_the_stall_of_its_backfill_although_the_head_moves(testbed):
    chain = start_chain(testbed, TOKEN, ORACLE)
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(chain.head_block)
    prune_history(chain, 2_900)
    (path := testbed.directory / "added.toml").write_text(config + format_source("Oracle", ORACLE, "main"))

    def has_ended():
        chain.head_block += 1
        time.sleep(1)
        return command.poll() is not None

    command = start_command(testbed, indexer, "apply", path, "--wait")
    wait_until(has_ended, "the end of the command", 240)

    assert command.returncode == 1 and "No progress for 120 seconds: no endpoint" in command.stdout.read()
