"""`chainfill backup` and `chainfill restore` for `chainfill run`."""

import shutil

import pytest

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.verification import digest_range
from tests.harness.configs import disable_block_check, edit_config
from tests.harness.ground_truth import assert_matches_ground_truth


@pytest.fixture(scope="module")
def simulator(module_testbed):
    simulator = module_testbed.start_simulator("small", scale=0.1)
    edit_config(simulator.config_path, disable_block_check)
    return simulator


def test_backup_and_segments_suffice_on_a_new_machine(testbed, simulator):
    lost_indexer = testbed.start_indexer(simulator.config_path)
    last_block = lost_indexer.wait_for_head()["finalized_block"]
    path = testbed.directory / "metadata.backup"
    back_up_metadata(path, lost_indexer.data_directory)
    lost_indexer.kill()
    indexer = testbed.create_indexer(simulator.config_path, name="new")
    shutil.copytree(lost_indexer.data_directory / "objects", indexer.data_directory / "objects")
    shutil.rmtree(lost_indexer.data_directory)

    restore_metadata(path, indexer.data_directory)

    simulator.chain.post("counters/reset")
    assert_matches_ground_truth(indexer.start(), simulator.chain)
    assert simulator.chain.get("served", to_block=last_block)["events_served"] == 0


def test_restored_segments_are_served_without_a_provider(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_count": 100_000, "chain.event_count": 20_000})
    indexer = testbed.start_indexer(simulator.config_path)
    last_block = indexer.wait_for_head()["finalized_block"]
    expected = simulator.chain.get("truth", to_block=last_block)
    arguments = testbed.directory / "metadata.backup", indexer.data_directory, testbed.directory / "segments"
    back_up_metadata(*arguments)
    indexer.kill()
    simulator.close()
    shutil.rmtree(indexer.data_directory)
    (indexer.data_directory / "objects").mkdir(parents=True)

    restore_metadata(*arguments)

    assert digest_range(indexer.start().api, (0, last_block)).hex == expected["digest"]


def test_backup_replaces_only_a_backup_and_never_with_an_empty_store(testbed, simulator):
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()
    indexer.stop()
    config_path = testbed.write_config("[chains]")
    with pytest.raises(ChainfillError, match="is not a backup"):
        back_up_metadata(config_path, indexer.data_directory)
    assert config_path.read_text() == "[chains]"

    path = testbed.directory / "metadata.backup"
    path.touch()
    for _ in range(2):
        back_up_metadata(path, indexer.data_directory)
    content = path.read_bytes()
    shutil.rmtree(indexer.data_directory / "metadata")
    with pytest.raises(ChainfillError, match="metadata store is empty"):
        back_up_metadata(path, indexer.data_directory)
    assert path.read_bytes() == content
    restore_metadata(path, indexer.data_directory)
