"""A `FakeProvider` with real blooms and a transaction for each log, whose faults repeat identically."""

import asyncio
import random
from contextlib import aclosing
from functools import cache

import msgspec
from eth_hash.auto import keccak

from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.abi import parse_signature
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from tests.rpc.fake_provider import (
    ADDRESS,
    DEFINITION,
    EVENT,
    SOURCE,
    FakeProvider,
    RefusalError,
    format_hash,
)

HEAD_BLOCK = 30_000
SENDERS = (f"0x{'cd' * 20}", f"0x{'ab' * 20}")
OWN_ADDRESS = f"0x{ADDRESS.hex()}"


class StalledError(Exception):
    pass


class FaultyNode(FakeProvider):
    """`omits(log, parameters)` hides a log from `eth_getLogs` or, if `parameters` is None, from receipts."""

    def __init__(self, own_spacing, other_spacing=None, seed=1, first_block=1, head_block=HEAD_BLOCK):
        generator, blocks = random.Random(seed), range(first_block, head_block + 1)
        own_blocks = generator.choices(blocks, k=int(len(blocks) / own_spacing))
        other_blocks = generator.choices(blocks, k=int(len(blocks) / other_spacing)) if other_spacing else ()
        super().__init__(own_blocks, head_block, seed, other_blocks)
        self.omits = lambda log, parameters: False
        self.edit_header = lambda header: header
        self.transaction_offset = 0
        self.has_state_roots = True

    def _get_result(self, method, parameter=None, option=None):
        if method == "eth_getBlockByHash":
            return super()._get_result("eth_getBlockByNumber", parameter)
        if method == "eth_getTransactionReceipt" and self.has_transaction_receipts:
            number = int(parameter, 16) >> 32
            receipt = {"blockHash": format_hash(number), "transactionHash": parameter, "logs": []}
            if all(log["transactionHash"] != parameter for log in self._list_true_logs(number, number)):
                return receipt | {"status": "0x0"}
            logs = [log for log in self._list_logs(number, number) if log["transactionHash"] == parameter]
            return receipt | {"status": "0x1", "logs": logs} if logs else None
        return super()._get_result(method, parameter, option)

    def _format_header(self, number, has_full_transactions):
        logs = self._list_true_logs(number, number)
        bloom = 0
        for log in logs:
            for value in log["address"], *log["topics"][:1]:
                bloom |= compute_bloom(value)
        fields = {"logsBloom": f"0x{bloom:0512x}", "transactions": [log["transactionHash"] for log in logs]}
        if has_full_transactions:
            fields["transactions"] = list(map(self._format_transaction, logs))
        return self.edit_header(super()._format_header(number, False) | fields)

    def _format_transaction(self, log):
        """One account calls the declared contract, and another account all other contracts."""
        is_own = log["address"] == OWN_ADDRESS
        nonce = get_index(log) - (0 if is_own else len(self.blocks))
        return {"hash": log["transactionHash"], "from": SENDERS[is_own], "nonce": hex(nonce)}

    def _list_true_logs(self, first_block, last_block, parameters=None):
        logs = super()._list_logs(first_block, last_block, parameters)
        for log in logs:
            log["transactionHash"] = format_hash(get_block(log) << 32 | get_index(log))
            log["transactionIndex"] = hex(get_index(log) + self.transaction_offset)
        return logs

    def _list_logs(self, first_block, last_block, log_filter=None):
        return [
            log
            for log in self._list_true_logs(first_block, last_block, log_filter)
            if not self.omits(log, log_filter)
        ]


@cache
def compute_bloom(value):
    digest = keccak(bytes.fromhex(value[2:]))
    return sum({1 << (digest[offset] % 8 * 256 + digest[offset + 1]) for offset in (0, 2, 4)})


def get_block(log):
    return int(log["blockNumber"], 16)


def get_index(log):
    return int(log["logIndex"], 16)


def get_range(parameters):
    """Return the blocks of a range query, and no blocks for any other route."""
    if not parameters or "fromBlock" not in parameters:
        return range(0)
    return range(int(parameters["fromBlock"], 16), int(parameters["toBlock"], 16) + 1)


def refuse(message):
    raise RefusalError(message)


def build_definition(address_count=1, topic_count=1, start_block=0):
    """The contract and the event that have logs come last in a filter."""
    addresses = (*((1_000 + index).to_bytes(20) for index in range(address_count - 1)), ADDRESS)
    others = (parse_signature(f"Other{index}()") for index in range(1_000))
    events = (
        [event for event in others if event.topic0 < EVENT.topic0][: topic_count - 1]
        if topic_count > 1
        else []
    )
    source = msgspec.structs.replace(
        SOURCE, addresses=addresses, events=(*events, EVENT), start_block=start_block
    )
    return msgspec.structs.replace(DEFINITION, sources=(source,))


async def fetch_logs(client, first_block, last_block):
    matcher = Matcher(client.chain.definition, {})
    fetcher = RangeFetcher(client, matcher, 1, 0, first_block, last_block, last_block, None)
    async with aclosing(aiter(fetcher)) as ranges:
        return LogBatch.concatenate([fetched.logs async for fetched in ranges])


async def run_backfill(client, permits, last_block=HEAD_BLOCK):
    """Fetch again while the pool has suspect blocks, as the leader does. Raises `StalledError`."""
    first_block, states = client.chain.definition.sources[0].start_block, permits.list_trust_states("test")
    while True:
        task = asyncio.create_task(fetch_logs(client, first_block, last_block))
        while not (await asyncio.wait([task], timeout=0.01))[0]:
            if all(item.limits.history_start > first_block for item in permits.describe_endpoints("test")):
                task.cancel()
                raise StalledError(states[0].admission.current.findings[-1].reason)
        if not any(state.admission.suspect_blocks for state in states):
            return task.result()
        for state in states:
            state.discard_suspect_range(state.admission.suspect_blocks)
