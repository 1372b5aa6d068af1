"""A log that cannot be read voids its response only if a source may need it."""

import msgspec
import numpy as np
import pytest
from aiohttp import web

from chainfill.model.abi.model import Parameter
from chainfill.model.config.model import FactoryRule
from chainfill.model.matching import ChildSet
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from tests.model.logs.builders import Log, build_batch
from tests.rpc.fake_provider import ADDRESS, DEFINITION, EVENT, SOURCE, open_client
from tests.rpc.log_parser_reference import format_log

LOG = Log(17, 2, 3, ADDRESS, (EVENT.topic0,))
OTHER_ADDRESS = {"address": "0x" + "77" * 20}
OTHER_TOPIC = {"topics": ["0x" + "77" * 32]}
RECEIPTS_CALL = Call("eth_getBlockReceipts", ("0x11",))
SCAN_CALL = LogFilter((EVENT.topic0,), None).build_range_call(0, 99)
LIST_CALL = LogFilter((EVENT.topic0,), pack_addresses([ADDRESS])).build_range_call(0, 99)


async def call_provider(call, result, definition=DEFINITION):
    class Provider:
        async def handle_request(self, _):
            return web.json_response({"id": "1", "result": result})

    async with open_client(Provider(), definition=definition) as (client, _):
        return (await client.select_endpoint(0, 0).call([call], lambda _: True))[0]


@pytest.mark.parametrize(
    "changes",
    [
        OTHER_ADDRESS | {"data": "0xabc"},
        OTHER_ADDRESS | {"topics": "none", "blockHash": None, "logIndex": None},
        OTHER_TOPIC | {"address": "xdc123"},
        OTHER_TOPIC | {"data": 5},
        {"topics": OTHER_TOPIC["topics"] * 5},
    ],
)
async def test_an_unneeded_invalid_log_is_left_out(changes):
    logs = [format_log(LOG) | changes, format_log(LOG)]
    assert (await call_provider(SCAN_CALL, logs)).logs == build_batch([LOG])
    assert (await call_provider(RECEIPTS_CALL, [{"logs": logs}])).logs == build_batch([LOG])


@pytest.mark.parametrize(
    ("key", "value"), [("data", "0xabc"), ("address", None), ("topics", ["0x1"]), ("blockNumber", None)]
)
async def test_a_needed_invalid_log_fails_the_call(key, value):
    logs = [format_log(LOG), format_log(LOG) | {key: value}]
    for call, response in ((LIST_CALL, logs), (RECEIPTS_CALL, [{"logs": logs}])):
        result = await call_provider(call, response)
        assert result.logs is None and result.failure.outcome is Outcome.INVALID_LOG
        assert result.failure.message.endswith(f"has no valid {key}")


@pytest.mark.parametrize("form", [{}, {"blockTimestamp": "1700000000"}], ids=["regular", "irregular"])
async def test_unneeded_log_without_a_transaction_index_displaces_no_other_log(form):
    log = Log(17, 0, 0, ADDRESS, (EVENT.topic0,))
    logs = [format_log(log) | form, format_log(log) | OTHER_ADDRESS | {"transactionIndex": None}]
    result = await call_provider(SCAN_CALL, logs)
    assert result.failure is None and list(map(bytes, result.logs.address)) == [ADDRESS]


async def test_an_invalid_log_of_a_possible_child_is_omitted_until_the_children_are_checked():
    child_source = msgspec.structs.replace(SOURCE, addresses=(), factories=(FactoryRule(0, EVENT, (0,)),))
    definition = msgspec.structs.replace(DEFINITION, sources=(SOURCE, child_source))
    logs = [format_log(LOG), format_log(LOG) | OTHER_ADDRESS | {"data": "0xabc"}]
    assert (await call_provider(SCAN_CALL, logs, definition)).failure
    assert (await call_provider(LIST_CALL, logs, definition)).logs == build_batch([LOG])

    child_sets, address = {SOURCE.fingerprint: ChildSet()}, pack_addresses([b"\x77" * 20])
    scope = InvalidLogScope(definition.sources, child_sets)
    with scope.activate():
        assert (await call_provider(SCAN_CALL, logs)).logs == build_batch([LOG])
        child_sets[SOURCE.fingerprint].add(address, np.array([LOG.block_number + 1]))
        scope.check_children(child_sets)
        child_sets[SOURCE.fingerprint].add(address, np.array([LOG.block_number]))
        with pytest.raises(InvalidResponseError, match="a log of block 17 from 0x7777"):
            scope.check_children(child_sets)
        assert (await call_provider(SCAN_CALL, logs)).failure


async def test_absent_data_is_empty_only_for_an_event_without_data():
    logs = [{key: value for key, value in format_log(LOG).items() if key != "data"}]
    assert (await call_provider(LIST_CALL, logs)).logs == build_batch([LOG])
    event = msgspec.structs.replace(EVENT, parameters=(Parameter("value", "uint256"),))
    definition = msgspec.structs.replace(
        DEFINITION, sources=(msgspec.structs.replace(SOURCE, events=(event,)),)
    )
    assert (await call_provider(LIST_CALL, logs, definition)).failure.outcome is Outcome.INVALID_LOG


async def test_null_is_an_empty_array_only_for_logs():
    assert await call_provider(LIST_CALL, None) == await call_provider(LIST_CALL, [])
    assert (await call_provider(RECEIPTS_CALL, None)).logs is None
