"""While a repair corrects a creation event, each answer is that before the repair or that after it."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from chainfill.testbed.http import HttpError
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.scripted_chain import build_address, build_log

HEAD_BLOCK, CREATION_BLOCK = 600, 101
FACTORY, SLOW_FACTORY, CHILD, OTHER_CHILD = map(build_address, range(4))
PING_BLOCKS = [201, 301, 401]
FILLER_BLOCKS = [1, 580, 585]
"""They get enough rows for a segment. One response spans `CREATION_BLOCK`, even without the last of them."""
FILLER_LOG_COUNT = 1_001
"""Of each. A response with a round count would be narrowed twice."""
RESPONSE_DELAY_SECONDS = 0.05
CHILD_SOURCE = """
[sources.Child]
events = ["Ping()"]
factories = [{ source = "Factory", event = "Created", parameter = "child" }]
"""


def format_config(chain, *factories):
    return f"""{chain.format_config("main")}
[sources.Factory]
events = ["Created(address indexed child)"]
chains.main = {{ addresses = {list(factories)} }}
"""


def set_creator(chain, factory):
    chain.remove_logs(CREATION_BLOCK)
    if factory is not None:
        chain.add_log(CREATION_BLOCK, build_log(factory, "Created(address)", [CHILD]))


def list_expected_events(factory):
    return [] if factory is None else [(CREATION_BLOCK, factory), *((block, CHILD) for block in PING_BLOCKS)]


def start_chain(testbed, creator, finality_depth=10):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=finality_depth)
    set_creator(chain, creator)
    for number in PING_BLOCKS:
        chain.add_log(number, build_log(CHILD, "Ping()"))
    return chain


def delay_log_requests(chain, address):
    def answer_request(request):
        if request["method"] == "eth_getLogs" and address in str(request["params"]):
            time.sleep(RESPONSE_DELAY_SECONDS)
        return answer(request)

    answer, chain.answer = chain.answer, answer_request


def read_events(indexer, timeout):
    """Return None if the request is refused."""
    try:
        page = indexer.api.get("events", from_block=100, to_block=500, timeout=timeout)
    except HttpError:
        return None
    return [(event["block_number"], event["address"]) for event in page["events"]]


@pytest.mark.parametrize(
    ("old_creator", "new_creator", "finality_depth", "kills_leader"),
    [
        pytest.param(FACTORY, SLOW_FACTORY, 10, False, id="moved"),
        pytest.param(FACTORY, SLOW_FACTORY, 10, True, id="moved with failover"),
        pytest.param(SLOW_FACTORY, FACTORY, 10, False, id="moved back"),
        pytest.param(FACTORY, SLOW_FACTORY, 550, False, id="moved unfinalized"),
        pytest.param(None, SLOW_FACTORY, 10, False, id="omitted"),
        pytest.param(SLOW_FACTORY, None, 10, False, id="false"),
    ],
)
def test_answers_are_old_or_new(testbed, old_creator, new_creator, finality_depth, kills_leader):
    chain = start_chain(testbed, old_creator, finality_depth)
    indexer = testbed.start_indexer(testbed.write_config(format_config(chain, FACTORY) + CHILD_SOURCE))
    indexer.wait_for_watermark(HEAD_BLOCK)
    # The second factory and its children get parts of their own, in other records.
    apply_config(testbed, indexer, format_config(chain, FACTORY, SLOW_FACTORY) + CHILD_SOURCE, "--wait")
    old_events, new_events = map(list_expected_events, (old_creator, new_creator))
    assert read_events(indexer, timeout=10) == old_events
    set_creator(chain, new_creator)
    delay_log_requests(chain, SLOW_FACTORY)

    with ThreadPoolExecutor() as executor:
        command = executor.submit(run_repair, indexer, "main", CREATION_BLOCK, CREATION_BLOCK)
        while not command.done():
            assert read_events(indexer, timeout=0) in (old_events, new_events, None)
            if kills_leader and CHILD in (indexer.api.get_status()["last_error"] or ""):
                kills_leader = not indexer.signal_processes("coordinator")
            time.sleep(0.01)

    assert command.result().returncode == 0, command.result().stderr
    assert read_events(indexer, timeout=10) == new_events


def test_creation_event_in_a_replaced_segment_gets_its_child(testbed):
    chain = start_chain(testbed, None)
    for number in FILLER_BLOCKS:
        for _ in range(FILLER_LOG_COUNT):
            chain.add_log(number, build_log(FACTORY, "Created(address)", [OTHER_CHILD]))
    indexer = testbed.start_indexer(testbed.write_config(format_config(chain, FACTORY)))
    indexer.wait_for_watermark(HEAD_BLOCK)
    factory_segments = list((indexer.data_directory / "objects").rglob("*.parquet"))
    apply_config(testbed, indexer, format_config(chain, FACTORY) + CHILD_SOURCE, "--wait")
    assert factory_segments and indexer.stop() == 0
    for path in factory_segments:
        path.unlink()
    set_creator(chain, FACTORY)
    indexer.start()

    events = wait_until(lambda: read_events(indexer, timeout=0), "the replacement", timeout=90)

    assert events == list_expected_events(FACTORY)


@pytest.mark.parametrize(
    ("kept_source", "has_equal_count", "first_source"),
    [
        pytest.param("", False, "", id="source"),
        pytest.param(CHILD_SOURCE.replace("Ping", "Pong"), False, "", id="event"),
        pytest.param("", True, "", id="equal row count"),
        pytest.param("", True, CHILD_SOURCE, id="equal row count in a shared segment"),
    ],
)
def test_child_of_a_replaced_segment_is_found_for_a_returning_source(
    testbed, kept_source, has_equal_count, first_source
):
    chain = start_chain(testbed, None)
    if has_equal_count:
        chain.add_log(CREATION_BLOCK, build_log(FACTORY, "Created(address)", [OTHER_CHILD]))
    for number in FILLER_BLOCKS:
        for _ in range(FILLER_LOG_COUNT):
            chain.add_log(number, build_log(FACTORY, "Created(address)", [OTHER_CHILD]))
    config = format_config(chain, FACTORY)
    indexer = testbed.start_indexer(testbed.write_config(config + first_source))
    indexer.wait_for_watermark(HEAD_BLOCK)
    factory_segments = list((indexer.data_directory / "objects").rglob("*.parquet"))
    for source in CHILD_SOURCE, kept_source:
        apply_config(testbed, indexer, config + source, "--wait")
    assert factory_segments and indexer.stop() == 0
    for path in factory_segments:
        path.unlink()
    set_creator(chain, FACTORY)
    indexer.start()
    wait_until(lambda: read_events(indexer, timeout=0), "the replacement", timeout=90)

    apply_config(testbed, indexer, config + CHILD_SOURCE, "--wait")

    events = wait_until(lambda: read_events(indexer, timeout=0), "an answer", timeout=90)
    assert events == list_expected_events(FACTORY)


def test_intact_records_of_a_returning_source_are_checked_after_an_uncompared_replacement(testbed):
    chain = start_chain(testbed, None)
    for number in CREATION_BLOCK, *FILLER_BLOCKS * FILLER_LOG_COUNT:
        chain.add_log(number, build_log(FACTORY, "Created(address)", [OTHER_CHILD]))
    config = format_config(chain, FACTORY)
    other_source = f'[sources.Other]\nevents = ["Pong()"]\nchains.main.addresses = ["{SLOW_FACTORY}"]\n'
    chain.add_log(2, build_log(SLOW_FACTORY, "Pong()"))
    indexer = testbed.start_indexer(testbed.write_config(config + other_source))
    indexer.wait_for_watermark(HEAD_BLOCK)
    shared_segments = list((indexer.data_directory / "objects").rglob("*.parquet"))
    for source in CHILD_SOURCE, "":
        apply_config(testbed, indexer, config + source, "--wait")
    assert shared_segments and indexer.stop() == 0
    for path in shared_segments:
        path.unlink()
    set_creator(chain, FACTORY)
    indexer.start()
    wait_until(lambda: read_events(indexer, timeout=0), "the replacement", timeout=90)

    apply_config(testbed, indexer, config + CHILD_SOURCE, "--wait")

    events = wait_until(lambda: read_events(indexer, timeout=0), "an answer", timeout=90)
    assert events == list_expected_events(FACTORY)
