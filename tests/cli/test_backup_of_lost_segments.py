"""A lost segment that no config needs keeps no backup from being saved, and costs no earlier one."""

import pytest
import typer

from chainfill.cli.backup import UNREPAIRABLE_SEGMENTS_EXIT_CODE, back_up_metadata
from chainfill.runtime.errors import ChainfillError
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_prune import ORACLE, TOKEN, format_source
from tests.end_to_end.test_storage_faults import HEAD_BLOCK, start_chain


@pytest.mark.parametrize("is_source_removed", [False, True])
def test_backup_is_saved_without_a_lost_segment_that_no_config_needs(testbed, capsys, is_source_removed):
    chain = start_chain(testbed, TOKEN, ORACLE)
    chain_config, token_source = chain.format_config("main"), format_source("Token", TOKEN, "main")
    lowered_config = chain_config.replace("[chains.main]\n", "[chains.main]\nend_block = 1000\n")
    first_config = (chain_config if is_source_removed else lowered_config) + token_source
    indexer = testbed.start_indexer(testbed.write_config(first_config))
    indexer.wait_for_watermark(HEAD_BLOCK if is_source_removed else 1_000)
    path, objects = testbed.directory / "metadata.backup", indexer.data_directory / "objects"
    back_up_metadata(path, indexer.data_directory, segment_directory := testbed.directory / "segments")
    earlier_content, needed_paths = path.read_bytes(), set(objects.rglob("*.parquet"))
    added_source = format_source("Oracle", ORACLE, "main") if is_source_removed else ""
    apply_config(testbed, indexer, chain_config + token_source + added_source, "--wait")
    indexer.wait_for_watermark(HEAD_BLOCK)
    apply_config(testbed, indexer, first_config, "--wait")
    assert indexer.stop() == 0
    lost_paths = set(objects.rglob("*.parquet")) - needed_paths
    for lost_path in lost_paths:
        lost_path.unlink()

    for _ in range(2):
        with pytest.raises(typer.Exit) as raised:
            back_up_metadata(path, indexer.data_directory, segment_directory)
        assert raised.value.exit_code == UNREPAIRABLE_SEGMENTS_EXIT_CODE

    output = capsys.readouterr().out
    assert any(f"{lost_path.name} (main, blocks " in output for lost_path in lost_paths)
    assert path.read_bytes() != earlier_content
    assert [item.read_bytes() for item in path.parent.glob(f"{path.name}.*")] == [earlier_content]

    content = path.read_bytes()
    for needed_path in needed_paths:
        needed_path.unlink()
    with pytest.raises(ChainfillError, match="segments were not copied"):
        back_up_metadata(path, indexer.data_directory, testbed.directory / "other segments")
    assert path.read_bytes() == content
