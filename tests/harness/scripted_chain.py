"""A JSON-RPC node that serves exactly the logs that a test gives it."""

import contextlib
import hashlib
import json
import threading
from collections import defaultdict
from contextvars import ContextVar
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import eth_abi
import msgspec
from eth_hash.auto import keccak

GENESIS_TIMESTAMP = 1_400_000_000
CLIENT_PORT = ContextVar("CLIENT_PORT")
"""Of the request that this thread answers."""


class RpcError(Exception):
    pass


def compute_hash(*parts):
    return "0x" + hashlib.sha256(repr(parts).encode()).hexdigest()


def build_address(name):
    return compute_hash("address", name)[:42]


def build_log(address, signature, indexed=(), **data):
    """A log of the canonical `signature`. `indexed` holds addresses; `types` and `values` are the data."""
    topics = [keccak(signature.encode()), *(eth_abi.encode(["address"], [value]) for value in indexed)]
    return {
        "address": address,
        "topics": ["0x" + topic.hex() for topic in topics],
        "data": "0x" + eth_abi.encode(data.get("types", ()), data.get("values", ())).hex(),
    }


def select_logs(logs, log_filter):
    def build_option_set(condition):
        return {option.lower() for option in ([condition] if isinstance(condition, str) else condition or ())}

    if addresses := build_option_set(log_filter.get("address")):
        logs = [log for log in logs if log["address"] in addresses]
    for index, topics in enumerate(map(build_option_set, log_filter.get("topics") or ())):
        logs = [log for log in logs if index < len(log["topics"])]
        if topics:
            logs = [log for log in logs if log["topics"][index] in topics]
    return logs


class ScriptedChain:
    """Every block up to `head_block` exists. Blocks are empty unless logs were added to them."""

    def __init__(self, head_block=0, finality_depth=0, chain_id=424242):
        self.head_block = head_block
        self.finality_depth = finality_depth
        self.chain_id = chain_id
        self._logs = defaultdict(list)
        self._recorded_hashes = {}
        self._timestamps = {}
        self._fork_blocks = []
        self._block_numbers = {}
        self._lock = threading.RLock()
        self._server = start_rpc_server(self)
        self.url = f"http://127.0.0.1:{self._server.server_port}"

    def close(self):
        self._server.shutdown()
        self._server.server_close()

    def format_config(self, name):
        """The chain's table in a config file."""
        return f'[chains.{name}]\nchain_id = {self.chain_id}\nrpc_urls = ["{self.url}"]\n'

    def get_block_hash(self, number):
        branch = [(index, block) for index, block in enumerate(self._fork_blocks) if block <= number]
        block_hash = self._recorded_hashes.get(number) or compute_hash("block", number, branch)
        self._block_numbers[block_hash] = number
        return block_hash

    def get_timestamp(self, number):
        """A recorded timestamp, or one that keeps the chain's timestamps in order."""
        earlier = [block for block in self._timestamps if block <= number]
        if earlier:
            return self._timestamps[max(earlier)]
        return min(self._timestamps.values(), default=GENESIS_TIMESTAMP + 2 * number)

    def add_log(self, block_number, log):
        """Append `log` to a block, as a transaction of its own, and return it as it will be served."""
        with self._lock:
            index = len(self._logs[block_number])
            block_hash = self.get_block_hash(block_number)
            served_log = {
                **log,
                "blockNumber": hex(block_number),
                "blockHash": block_hash,
                "blockTimestamp": hex(self.get_timestamp(block_number)),
                "transactionHash": compute_hash("transaction", block_hash, index),
                "transactionIndex": hex(index),
                "logIndex": hex(index),
                "removed": False,
            }
            self._logs[block_number].append(served_log)
            return served_log

    def remove_logs(self, block_number):
        with self._lock:
            self._logs.pop(block_number, None)

    def add_recorded_logs(self, logs):
        """Serve `logs` unchanged. Their blocks take the hashes and timestamps that they carry."""
        for log in logs:
            number = int(log["blockNumber"], 16)
            self._logs[number].append(log)
            self._recorded_hashes[number] = log["blockHash"]
            if int(log.get("blockTimestamp", "0x0"), 16):
                self._timestamps[number] = int(log["blockTimestamp"], 16)

    def reorganize(self, ancestor_block):
        """Replace the blocks above `ancestor_block` with empty ones, at the same height."""
        with self._lock:
            self._fork_blocks.append(ancestor_block + 1)
            for number in [number for number in self._logs if number > ancestor_block]:
                del self._logs[number]

    def answer(self, request):
        reply = {"jsonrpc": "2.0", "id": request["id"]}
        method = getattr(self, "_" + request["method"].lower(), None)
        if method is None:
            return {**reply, "error": {"code": -32601, "message": "method not found"}}
        try:
            with self._lock:
                return {**reply, "result": method(*request.get("params", ()))}
        except RpcError as error:
            return {**reply, "error": {"code": -32000, "message": str(error)}}

    def _resolve_block(self, reference):
        """The number for a tag, a quantity or a hash. None for an unknown or abandoned block."""
        if len(reference) == 66:
            number = self._block_numbers.get(reference)
            is_canonical = number is not None and self.get_block_hash(number) == reference
            return number if is_canonical and number <= self.head_block else None
        finalized_block = max(0, self.head_block - self.finality_depth)
        tags = {"latest": self.head_block, "finalized": finalized_block, "earliest": 0}
        number = tags[reference] if reference in tags else int(reference, 16)
        return number if number <= self.head_block else None

    def _eth_chainid(self):
        return hex(self.chain_id)

    def _eth_blocknumber(self):
        return hex(self.head_block)

    def _eth_getblockbynumber(self, reference, _full_transactions=False):
        number = self._resolve_block(reference)
        if number is None:
            return None
        return {
            "number": hex(number),
            "hash": self.get_block_hash(number),
            "parentHash": self.get_block_hash(number - 1) if number else "0x" + "00" * 32,
            "timestamp": hex(self.get_timestamp(number)),
            "transactions": list(dict.fromkeys(log["transactionHash"] for log in self._logs.get(number, ()))),
        }

    _eth_getblockbyhash = _eth_getblockbynumber

    def _eth_getblockreceipts(self, reference):
        number = self._resolve_block(reference)
        if number is None:
            return None
        transactions = defaultdict(list)
        for log in self._logs.get(number, ()):
            transactions[log["transactionHash"]].append(log)
        keys = ("blockHash", "blockNumber", "transactionHash", "transactionIndex")
        return [
            {**{key: logs[0][key] for key in keys}, "status": "0x1", "logs": logs}
            for logs in transactions.values()
        ]

    def _eth_getlogs(self, log_filter):
        first_block, last_block = (
            self._resolve_block(log_filter.get("blockHash") or log_filter.get(key, "latest"))
            for key in ("fromBlock", "toBlock")
        )
        if first_block is None or last_block is None:
            raise RpcError("unknown block")
        numbers = [number for number in sorted(self._logs) if first_block <= number <= last_block]
        return select_logs([log for number in numbers for log in self._logs[number]], log_filter)


def start_rpc_server(chain):
    """Answer each call with `chain.answer`, on a free port."""
    server = ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler, bind_and_activate=False)
    server.request_queue_size = 256
    server.server_bind()
    server.server_activate()
    server.chain = chain
    threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
    return server


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        CLIENT_PORT.set(self.client_address[1])
        answer = self.server.chain.answer
        # `json.dumps` holds the GIL for 80 ms per 10,000 logs, which would delay every other response.
        body = msgspec.json.encode([*map(answer, request)] if isinstance(request, list) else answer(request))
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        with contextlib.suppress(ConnectionError):  # The client has given up.
            self.wfile.write(body)

    def log_message(self, *_):
        pass
