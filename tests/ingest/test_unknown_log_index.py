"""Two logs whose `logIndex` is -1 share a position, but arrive in the responses to different filters."""

import asyncio
from contextlib import aclosing

import msgspec
import numpy as np
import pytest

from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.abi import parse_signature
from chainfill.model.config.model import FactoryRule
from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet, Matcher
from chainfill.rpc.endpoints.findings import AdmissionReport, Finding, Workaround
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import pack_addresses
from tests.ingest.faulty_node import FaultyNode
from tests.rpc.fake_provider import DEFINITION, EVENT, SOURCE, format_hash, list_batch_keys, open_client

LAST_BLOCK, COLLISION_BLOCK = 200, 100
EMITTER = b"\x77" * 20
CHILD_EVENTS = (parse_signature("Swap()"), parse_signature("Sync()"))
CHILD_SOURCE = msgspec.structs.replace(
    SOURCE,
    name="Child",
    fingerprint="1" * 16,
    events=CHILD_EVENTS,
    addresses=(),
    factories=(FactoryRule(0, EVENT, (0,)),),
    depth=1,
)


class CollidingNode(FaultyNode):
    def _list_true_logs(self, first_block, last_block, parameters=None):
        logs, log_filter = super()._list_true_logs(first_block, last_block, parameters), parameters or {}
        address = f"0x{EMITTER.hex()}"
        for topic in (f"0x{event.topic0.hex()}" for event in CHILD_EVENTS):
            if (
                first_block <= COLLISION_BLOCK <= last_block
                and address in log_filter.get("address", [address])
                and topic in log_filter.get("topics", [[topic]])[0]
            ):
                log = {"address": address, "topics": [topic], "data": "0x", "logIndex": "0xffffffffffffffff"}
                log |= {"blockNumber": hex(COLLISION_BLOCK), "blockHash": format_hash(COLLISION_BLOCK)}
                logs.append(log | {"transactionHash": format_hash(1), "transactionIndex": "0xfff"})
        return sorted(logs, key=lambda log: int(log["blockNumber"], 16))


async def fetch_before_discovery(node, child_sets, timeout):
    definition = msgspec.structs.replace(DEFINITION, sources=(SOURCE, CHILD_SOURCE))
    scope = InvalidLogScope(definition.sources, child_sets)
    async with open_client(node, definition=definition) as (client, _), asyncio.timeout(timeout):
        client.report(0, AdmissionReport(Finding(0, "", None, Workaround(max_topics=1))))
        matcher = Matcher(definition, child_sets)
        fetcher = RangeFetcher(client, matcher, 0b11, 0b10, 0, LAST_BLOCK, node.head_block, None)
        with scope.activate():
            async with aclosing(aiter(fetcher)) as ranges:
                return LogBatch.concatenate([fetched.logs async for fetched in ranges]), scope


async def test_colliding_logs_of_a_possible_child_are_omitted_until_the_children_are_checked():
    node, child_sets = CollidingNode(3, head_block=2_000), {CHILD_SOURCE.fingerprint: ChildSet()}
    logs, scope = await fetch_before_discovery(node, child_sets, timeout=60)
    assert list_batch_keys(logs) == node.list_keys(0, LAST_BLOCK)
    scope.check_children(child_sets)
    child_sets[CHILD_SOURCE.fingerprint].add(pack_addresses([EMITTER]), np.array([COLLISION_BLOCK]))
    with pytest.raises(InvalidResponseError, match=r"block 100 from 0x7777.* no valid logIndex"):
        scope.check_children(child_sets)


@pytest.mark.slow
async def test_colliding_logs_of_a_known_child_are_not_omitted():
    child_sets = {CHILD_SOURCE.fingerprint: ChildSet()}
    child_sets[CHILD_SOURCE.fingerprint].add(pack_addresses([EMITTER]), np.array([1]))
    with pytest.raises(TimeoutError):
        await fetch_before_discovery(CollidingNode(3, head_block=2_000), child_sets, timeout=3)
