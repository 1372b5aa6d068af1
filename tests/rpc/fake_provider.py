"""An in-process provider of one contract's logs, for the faults that the simulator does not have."""

import random
from bisect import bisect_left, bisect_right
from contextlib import AsyncExitStack, asynccontextmanager, closing

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.model.abi import parse_signature
from chainfill.model.config.model import ChainConfig, ChainDefinition, Endpoint, Source
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource

EVENT = parse_signature("Ping()")
ADDRESS = bytes(range(1, 21))
SOURCE = Source("Contract", "0" * 16, (EVENT,), (ADDRESS,), False, 0, (), 0)
DEFINITION = ChainDefinition("test", 1, "version", (SOURCE,))
API_KEY = "secret-api-key"


class RefusalError(Exception):
    pass


class FakeProvider:
    """`corrupt(logs, first_block, last_block)` answers a range query, or raises `RefusalError`."""

    def __init__(self, blocks, head_block, seed=1, other_blocks=()):
        self.blocks = sorted(blocks)
        self.other_blocks = sorted(other_blocks)
        """Of the logs of undeclared contracts, whose shares are 1/2, 1/4, 1/8 and so on."""
        self.other_topic = None
        """By default each of those contracts has an event of its own."""
        self.head_block = head_block
        self.random = random.Random(seed)
        self.corrupt = lambda logs, first_block, last_block: logs
        self.corrupt_block = lambda logs: logs
        self.draw_head = lambda: self.head_block
        self.max_range = None
        self.pruned_before = 0
        self.deployment_block = min(blocks, default=0)
        self.state_start = None
        """State below this block is served as zeros. None refuses all state queries."""
        self.max_body_bytes = 1 << 20
        self.receipts_refusal = None
        self.has_transaction_receipts = True
        self.has_state_roots = False
        self.call_count = 0

    def list_keys(self, first_block, last_block):
        return [(self.blocks[row], row) for row in find_rows(self.blocks, first_block, last_block)]

    async def handle_request(self, request):
        if request.content_length > self.max_body_bytes:
            return web.Response(status=500)
        body = await request.json()
        return web.json_response(
            list(map(self._reply, body)) if isinstance(body, list) else self._reply(body)
        )

    def _reply(self, call):
        self.call_count += 1
        try:
            return {"id": call["id"], "result": self._get_result(call["method"], *call["params"])}
        except RefusalError as error:
            return {"id": call["id"], "error": {"code": -1, "message": str(error)}}

    def _get_result(self, method, parameter=None, option=None):
        head_block = self.draw_head()
        if method in ("eth_getCode", "eth_getBalance", "eth_getTransactionCount"):
            return self._get_state(method, int(option, 16))
        if method == "eth_chainId":
            return "0x1"
        if method == "eth_getBlockByNumber":
            number = head_block if parameter in ("latest", "finalized") else int(parameter, 16)
            return self._format_header(number, option) if number <= head_block else None
        if method == "eth_getBlockReceipts":
            if self.receipts_refusal is not None:
                raise RefusalError(self.receipts_refusal)
            logs = self._list_logs(int(parameter, 16), int(parameter, 16))
            return [{"transactionHash": format_hash(0), "logs": logs}] if logs else []
        if method == "eth_getTransactionReceipt":  # A block's only transaction has the block's hash.
            if not self.has_transaction_receipts:
                raise RefusalError("method not found")
            return {"blockHash": parameter, "logs": self._list_logs(int(parameter, 16), int(parameter, 16))}
        if "blockHash" in parameter:
            number = int(parameter["blockHash"], 16)
            if number > head_block:
                raise RefusalError("unknown block")
            return self.corrupt_block(self._list_logs(number, number, parameter))
        first_block, last_block = int(parameter["fromBlock"], 16), int(parameter["toBlock"], 16)
        if self.max_range is not None and last_block - first_block >= self.max_range:
            raise RefusalError(f"block range exceeds limit of {self.max_range}")
        return self.corrupt(
            self._list_logs(first_block, min(last_block, head_block), parameter), first_block, last_block
        )

    def _get_state(self, method, number):
        if self.state_start is None:
            raise RefusalError("the method does not exist")
        if method == "eth_getCode":
            return "0x60" if number >= max(self.deployment_block, self.state_start) else "0x"
        return hex(number if number >= self.state_start else 0)

    def _format_header(self, number, has_full_transactions):
        transaction = {"from": f"0x{'ab' * 20}", "nonce": hex(number - 1)}
        has_logs = any(find_rows(blocks, number, number) for blocks in (self.blocks, self.other_blocks))
        return {
            "number": hex(number),
            "hash": format_hash(number),
            "parentHash": format_hash(max(0, number - 1)),
            "timestamp": hex(1_000 + number),
            "logsBloom": "0x" + ("00" if not has_logs else "ff" * 255 + "fe").ljust(512, "0"),
            "transactions": [transaction if has_full_transactions else format_hash(number)] * has_logs,
            "stateRoot": format_hash(bisect_right(self.blocks, number) * self.has_state_roots),
        }

    def _list_logs(self, first_block, last_block, log_filter=None):
        first_block, log_filter = max(first_block, self.pruned_before), log_filter or {}
        own = f"0x{ADDRESS.hex()}", f"0x{EVENT.topic0.hex()}"
        logs = [(*key, *own) for key in self.list_keys(first_block, last_block)]
        for row in find_rows(self.other_blocks, first_block, last_block):
            contract = 1 + (row & -row).bit_length()
            logs.append(
                (
                    self.other_blocks[row],
                    len(self.blocks) + row,
                    f"0x{contract:040x}",
                    self.other_topic or format_hash(contract),
                )
            )
        return [
            {
                "address": address,
                "topics": [topic],
                "data": "0x",
                "blockNumber": hex(block),
                "blockHash": format_hash(block),
                "blockTimestamp": hex(1_000 + block),
                "logIndex": hex(index),
            }
            for block, index, address, topic in sorted(logs)
            if address in log_filter.get("address", [address])
            and topic in log_filter.get("topics", [[topic]])[0]
        ]


async def read_calls(request):
    """Return the calls of a batch, or a single call as a list."""
    body = await request.json()
    return body if isinstance(body, list) else [body]


def find_rows(blocks, first_block, last_block):
    return range(bisect_left(blocks, first_block), bisect_right(blocks, last_block))


def format_hash(number):
    return f"0x{number:064x}"


def list_batch_keys(logs):
    return list(zip(logs.block_number.tolist(), logs.log_index.tolist(), strict=True))


@asynccontextmanager
async def open_client(*providers, definition=DEFINITION, rate=100_000):
    """Serve each of `providers` as an endpoint, and yield a client of them with its permit source."""
    async with AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(RawTestServer(item.handle_request)) for item in providers]
        endpoints = tuple(
            Endpoint(str(server.make_url(f"/{API_KEY}")), f"provider{index}", max_requests_per_second=rate)
            for index, server in enumerate(servers)
        )
        chain = ChainConfig(definition, endpoints)
        transport = await stack.enter_async_context(RpcTransport())
        permits = stack.enter_context(closing(LocalPermitSource({definition.name: chain})))
        yield ChainClient(chain, transport, permits), permits
