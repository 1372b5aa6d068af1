"""A cursor whose range the previous config can never finish gets a rollback, not 503."""

import os
import shutil

import pytest

from chainfill.testbed.http import HttpError, request_json
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_prune import HEAD_BLOCK, ORACLE, TOKEN, format_source
from tests.harness.scripted_chain import build_address, build_log


@pytest.mark.parametrize("cause", ["reorg", "higher_to_block"])
def test_cursor_leaves_a_previous_config_that_cannot_finish_its_range(testbed, cause):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for number in range(1, 21):
        for address in TOKEN, ORACLE:
            chain.add_log(number, build_log(address, "Note(bytes)", types=["bytes"], values=[b""]))
    chain_table, source_table = chain.format_config("main"), format_source("Oracle", ORACLE, "main")
    config = chain_table + source_table + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    cursor = indexer.api.get("events", limit=10, timeout=20)["next_cursor"]

    if cause == "reorg":
        chain.reorganize(HEAD_BLOCK - 2)
        chain.head_block += 1
        indexer.wait_for_watermark(chain.head_block)
    apply_config(testbed, indexer, chain_table + source_table, "--wait")
    chain.head_block += 1
    indexer.wait_for_watermark(chain.head_block)
    to_block = chain.head_block if cause == "higher_to_block" else "latest"

    with pytest.raises(HttpError) as error:
        indexer.api.get("events", cursor=cursor, to_block=to_block)
    assert error.value.status == 409
    assert (error.value.details["reason"], error.value.details["ancestor_block"]) == ("config", 0)
    resume_cursor = error.value.details["resume_cursor"]
    page = indexer.api.get("events", cursor=resume_cursor, to_block=to_block, timeout=20)
    assert [event["source"] for event in page["events"]] == ["Oracle"] * 20


def test_children_cursor_gets_a_rollback_if_a_second_layout_hides_the_arguments(testbed):
    factory = build_address("factory")
    layouts = [
        "Made(address child, uint8 indexed a, uint8 b)",
        "Made(address child, uint8 a, uint8 indexed b)",
    ]
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    log = build_log(factory, "Made(address,uint8,uint8)", types=["address", "uint8"], values=[factory, 1])
    chain.add_log(5, log | {"topics": [log["topics"][0], "0x" + "00" * 32]})

    def format_config(events):
        return f"""{chain.format_config("main")}
[sources.Factory]
events = {events}
chains.main.addresses = ["{factory}"]
[sources.Pool]
events = ["Ping()"]
factories = [{{ source = "Factory", event = "{layouts[0]}", parameter = "child" }}]
"""

    indexer = testbed.start_indexer(testbed.write_config(format_config(layouts[:1])))
    indexer.wait_for_watermark(100)
    url = f"{indexer.api.chain_url}/children"
    page = request_json(url, {"timeout": 10})
    assert page["children"][0]["args"]

    apply_config(testbed, indexer, format_config(layouts), "--wait")

    with pytest.raises(HttpError) as raised:
        request_json(url, {"cursor": page["poll_cursor"], "timeout": 10})
    assert raised.value.status == 409


def test_cursor_gets_a_rollback_if_the_segments_of_its_config_are_lost(testbed):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for number in range(1, 21):
        chain.add_log(number, build_log(TOKEN, "Note(bytes)", types=["bytes"], values=[os.urandom(40_000)]))
    config = chain.format_config("main")
    indexer = testbed.start_indexer(testbed.write_config(config + format_source("Token", TOKEN, "main")))
    indexer.wait_for_watermark(HEAD_BLOCK)
    url = f"{indexer.api.chain_url}/events"
    cursor = request_json(url, {"timeout": 10})["poll_cursor"]
    keys = list((indexer.data_directory / "objects").rglob("*.parquet"))
    apply_config(testbed, indexer, config + format_source("Oracle", ORACLE, "main"), "--wait")
    indexer.stop()
    assert keys
    for path in keys:
        path.unlink()
    shutil.rmtree(indexer.data_directory / "cache", ignore_errors=True)
    indexer.start()

    with pytest.raises(HttpError) as raised:
        request_json(url, {"cursor": cursor, "timeout": 10})
    assert raised.value.status == 409


def test_children_cursor_gets_a_rollback_if_a_factory_moves_to_another_parent(testbed):
    factory, other = build_address("factory"), build_address("other")
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    chain.add_log(5, build_log(factory, "Made(address)", [TOKEN]))

    def format_config(*addresses):
        text, rules = chain.format_config("main"), []
        for name, address in zip("AB", addresses, strict=True):
            text += f'[sources.{name}]\nevents = ["Made(address indexed child)"]\n'
            text += f'chains.main.addresses = ["{address}"]\n'
            rules.append(f'{{ source = "{name}", event = "Made", parameter = "child" }}')
        return f'{text}[sources.Pool]\nevents = ["Ping()"]\nfactories = [{", ".join(rules)}]\n'

    indexer = testbed.start_indexer(testbed.write_config(format_config(factory, other)))
    indexer.wait_for_watermark(100)
    url = f"{indexer.api.chain_url}/children"
    page = request_json(url, {"timeout": 10})
    assert page["children"][0]["parent_source"] == "A"

    apply_config(testbed, indexer, format_config(other, factory), "--wait")

    with pytest.raises(HttpError) as raised:
        request_json(url, {"cursor": page["poll_cursor"], "timeout": 10})
    assert raised.value.status == 409
