"""Cursors and anchors of one commit log are never taken for those of another."""

import json
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.metastore import backup
from chainfill.testbed.http import HttpError, open_response
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_refetched_rows import TOKENS, build_ping, format_source
from tests.end_to_end.test_store_fixture import FIXTURES_DIRECTORY, copy_fixture
from tests.harness.configs import set_fetched_level
from tests.harness.copies import PollingCopy

HEAD_BLOCK = 100


def start_chain(testbed, chain_id):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10, chain_id=chain_id)
    for block_number in (20, 98):
        chain.add_log(block_number, build_ping(TOKENS[0], chain_id))
    return chain


def format_chain(chain, name, addresses=TOKENS):
    source = format_source(name.title(), addresses).replace("chains.main", f"chains.{name}")
    return chain.format_config(name) + source


def read_anchor(indexer):
    status = indexer.wait_for_head()
    return {"branch_epoch": status["branch_epoch"], "anchor_block": status["finalized_block"]}


def assert_anchor_is_refused(indexer, anchor):
    with pytest.raises(HttpError, match="HTTP 409"):
        indexer.api.get("events", to_block=50, timeout=20, **anchor)


def replace_tip(chain):
    chain.reorganize(95)
    chain.add_log(99, build_ping(TOKENS[1]))
    chain.head_block += 1


def test_other_chain_id_rolls_back_cursors_and_anchors(testbed):
    first, second = start_chain(testbed, 1), start_chain(testbed, 2)
    indexer = testbed.start_indexer(testbed.write_config(format_chain(first, "main")))
    indexer.wait_for_head()
    replace_tip(first)
    indexer.wait_for_watermark(first.head_block)
    copy = PollingCopy(indexer.api)

    for chain in (second, first, second):
        anchor = read_anchor(indexer)
        apply_config(testbed, indexer, format_chain(chain, "main"), "--wait")
        indexer.wait_for_status(
            lambda status, chain=chain: status["chain_id"] == chain.chain_id, "the chain_id"
        )

        copy.assert_exact()
        assert copy.rows[0]["args"] == {"value": str(chain.chain_id)}
        assert_anchor_is_refused(indexer, anchor)


@pytest.mark.parametrize("is_restored", [True, False], ids=["backup_lacks_the_chain", "new_store"])
def test_log_that_starts_again_rolls_back_cursors(testbed, is_restored):
    chain, other_config = start_chain(testbed, 1), format_chain(start_chain(testbed, 2), "other")
    indexer = testbed.start_indexer(testbed.write_config(other_config))
    indexer.wait_for_head()
    back_up_metadata(backup_path := testbed.directory / "metadata.backup", indexer.data_directory)
    indexer.stop()
    testbed.write_config(config := format_chain(chain, "main") + other_config)
    anchor, copy = read_anchor(indexer.start()), PollingCopy(indexer.api)
    indexer.stop()
    replace_tip(chain)
    shutil.rmtree(indexer.data_directory / "metadata" if is_restored else indexer.data_directory)
    if is_restored:
        restore_metadata(backup_path, indexer.data_directory)

    indexer.start(wait=False).wait_for_head(chain="other")
    apply_config(testbed, indexer, config, "--wait")

    copy.assert_exact()
    assert [row["block_number"] for row in copy.rows] == [20, 99]
    if is_restored:
        assert_anchor_is_refused(indexer, anchor)


@pytest.mark.parametrize("restores_first_backup", [False, True])
def test_restore_on_a_machine_whose_clock_is_behind(testbed, monkeypatch, restores_first_backup):
    chain, path = start_chain(testbed, 1), testbed.directory / "metadata.backup"
    indexer = testbed.start_indexer(testbed.write_config(format_chain(chain, "main")))
    indexer.wait_for_head()

    def restore_backup(unix_time):
        indexer.stop()
        shutil.rmtree(indexer.data_directory / "metadata")
        monkeypatch.setattr(backup, "time", SimpleNamespace(time_ns=lambda: unix_time * 10**9))
        restore_metadata(path, indexer.data_directory)
        indexer.start().wait_for_head()

    back_up_metadata(path, indexer.data_directory)
    restore_backup(2_000_000_000)
    if not restores_first_backup:
        back_up_metadata(path, indexer.data_directory)
    replace_tip(chain)
    indexer.wait_for_watermark(chain.head_block)
    copy, anchor = PollingCopy(indexer.api), read_anchor(indexer) | {"anchor_block": HEAD_BLOCK}
    chain.reorganize(95)

    restore_backup(1_000_000_000)

    indexer.wait_for_status(
        lambda status: status["watermark_hash"] == chain.get_block_hash(101), "the branch"
    )
    copy.assert_exact()
    assert [row["block_number"] for row in copy.rows] == [20] and copy.rollbacks[0] < 95
    assert_anchor_is_refused(indexer, anchor)


def test_anchor_of_a_pruned_chain_is_refused(testbed):
    chain, other_config = start_chain(testbed, 1), format_chain(start_chain(testbed, 2), "other")
    indexer = testbed.start_indexer(testbed.write_config(format_chain(chain, "main") + other_config))
    anchor, copy = read_anchor(indexer), PollingCopy(indexer.api)
    apply_config(testbed, indexer, other_config, "--wait")
    command = [*CHAINFILL_COMMAND, "prune", "--data-dir", indexer.data_directory]
    subprocess.run([*command, "--yes"], check=True, capture_output=True)
    wait_until(lambda: b"2 events" not in subprocess.check_output(command), "the end of the prune")
    chain.add_log(30, build_ping(TOKENS[0]))

    apply_config(testbed, indexer, format_chain(chain, "main") + other_config, "--wait")

    indexer.wait_for_watermark(HEAD_BLOCK)
    assert_anchor_is_refused(indexer, anchor)
    copy.assert_exact()
    assert [row["block_number"] for row in copy.rows] == [20, 30, 98]


def test_cursors_that_the_release_of_format_2_issued(testbed):
    """That release issued them on the store fixture: for 7 rows, and through block 200."""
    cursors = json.loads((FIXTURES_DIRECTORY / "cursors_format_2.json").read_text())
    copy_fixture("store_format_2", testbed.directory)
    chain = testbed.start_scripted_chain()
    chain.close()
    config = (testbed.directory / "chainfill.toml").read_text().replace("PROVIDER_URL", chain.url)
    indexer = testbed.start_indexer(testbed.write_config(config))
    api, query = indexer.api, {"to_block": "finalized", "timeout": 30, "limit": 10_000}

    for resource in ("events", "children"):
        expected = api.get(resource, **query)[resource][7:]
        assert api.get(resource, cursor=cursors[resource], **query)[resource] == expected != []
    assert api.get("events", cursor=cursors["poll"], **query)["events"] == api.list_events(
        from_block=201, **query
    )
    tables = api.get("changes", cursor=cursors["changes"], to_block="finalized", timeout=0)["tables"]
    assert tables and not any(table["changed_blocks"] for table in tables)

    indexer.stop()
    # Without a provider, no config that requires the recheck can become active.
    testbed.write_config(set_fetched_level(config.replace("V2Pair", "Pair")))
    indexer.start()
    wait_until(lambda: "Pair" in {event["source"] for event in api.list_events(**query)}, "the new name")
    with pytest.raises(HttpError, match="HTTP 409"):
        api.get("events", cursor=cursors["poll"], **query)


def test_anchor_of_a_deleted_data_directory_is_refused(testbed):
    chain = start_chain(testbed, 1)
    indexer = testbed.start_indexer(testbed.write_config(format_chain(chain, "main")))
    anchor = read_anchor(indexer) | {"anchor_block": HEAD_BLOCK}
    indexer.stop()
    shutil.rmtree(indexer.data_directory)
    replace_tip(chain)

    indexer.start().wait_for_watermark(chain.head_block)

    assert_anchor_is_refused(indexer, anchor)
    assert indexer.api.count_rollbacks() == 0
    assert len(indexer.api.list_events(to_block=50, **read_anchor(indexer))) == 1


def test_stream_that_started_at_the_head_is_rolled_back_to_a_shorter_network(testbed):
    def read_first_message(headers):
        with open_response(f"{indexer.api.chain_url}/stream", {"timeout": 20}, headers=headers) as response:
            return dict(response.readline().decode().strip().split(": ", 1) for _ in range(3))

    indexer = testbed.start_indexer(testbed.write_config(format_chain(start_chain(testbed, 1), "main")))
    indexer.wait_for_head()
    event_id = read_first_message({})["id"]
    shorter = testbed.start_scripted_chain(head_block=50, finality_depth=10, chain_id=2)
    apply_config(testbed, indexer, format_chain(shorter, "main"), "--wait")
    indexer.wait_for_status(lambda status: status["head_block"] == 50, "the head of the shorter network")

    message = read_first_message({"Last-Event-ID": event_id})
    assert message["event"] == "rollback" and json.loads(message["data"])["ancestor_block"] == 50
