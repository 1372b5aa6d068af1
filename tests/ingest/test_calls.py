"""Which contract calls events need, how they are sent, and how their outputs are decoded."""

import eth_abi
import pyarrow as pa
import pytest
from aiohttp import web

from chainfill.ingest.calls import executor
from chainfill.ingest.calls.batch_sizer import (
    MAX_BATCH_SIZE,
    MAX_CALLS_IN_FLIGHT,
    MAX_REQUEST_LIMIT,
    MIN_BATCH_SIZE,
    BatchSizer,
)
from chainfill.ingest.calls.executor import CallExecutor
from chainfill.ingest.calls.requests import CallRequest, find_call_sites
from chainfill.model.abi import parse_signature
from chainfill.model.abi.call_rows import CALL_SCHEMA, EMPTY_OUTPUT_ERROR, decode_arguments, decode_outputs
from chainfill.model.abi.functions import parse_function
from chainfill.model.config import ConfigError
from chainfill.rpc.errors import RpcError
from chainfill.rpc.execution_errors import ExecutionError
from tests.model.logs.builders import Log, build_batch, format_hex
from tests.query.stored_chain import encode_word, parse_definition
from tests.rpc.fake_provider import FakeProvider, open_client, read_calls

CREATED = "Created(address indexed token0, address token1, uint24 fee, address[] others)"
FACTORY, FIRST, SECOND, THIRD = (bytes([value]) * 20 for value in range(1, 5))
HEAD_BLOCK = 1_000


def parse_calls(options="", function="decimals() returns (uint8 decimals)", events=(CREATED, "Ping()")):
    return parse_definition(
        f'[sources.Factory]\nevents = {list(events)}\nchains.test.addresses = ["{format_hex(FACTORY)}"]\n'
        f'[calls.tokens]\nsource = "Factory"\nevent = "Created"\nfunction = "{function}"\n{options}'
    )


def build_creation(block_number, token0, token1, fee=500, others=()):
    data = eth_abi.encode(["address", "uint24", "address[]"], [token1, fee, others])
    topics = parse_signature(CREATED).topic0, encode_word(token0)
    return Log(block_number, address=FACTORY, topics=topics, data=data)


def list_sites(definition, logs):
    logs = build_batch(logs)
    sites = find_call_sites(definition.calls[0], definition.sources[0].events, logs)
    return [(request.block_number, request.key) for request in sites.list_requests(logs)]


LOGS = [
    Log(1, address=FACTORY, topics=(parse_signature("Ping()").topic0,)),
    Log(1, address=FACTORY, topics=build_creation(1, THIRD, THIRD).topics, data=bytes(31)),
    build_creation(2, SECOND, FIRST),
    build_creation(2, FIRST, SECOND, 3_000, [THIRD, FIRST]),
    build_creation(3, FIRST, FIRST),
]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("", [(2, FACTORY)]),
        ('at = "every_event"', [(2, FACTORY), (3, FACTORY)]),
        ('contracts = ["token0", "token1"]', [(2, SECOND), (2, FIRST)]),
        ('contracts = ["token0", 1]\nat = "every_event"', [(2, SECOND), (2, FIRST), (3, FIRST)]),
        ('contracts = "others"\nat = "latest"', [(2, THIRD), (2, FIRST)]),
        (f'contracts = ["{format_hex(THIRD)}", "address"]', [(2, THIRD), (2, FACTORY)]),
    ],
)
def test_each_contract_is_called_at_its_first_event_or_once_in_each_block(options, expected):
    assert list_sites(parse_calls(options), LOGS) == expected
    assert list_sites(parse_calls(options), LOGS[:2]) == []


def test_arguments_are_part_of_the_key_and_lose_dirty_padding():
    definition = parse_calls(
        'contracts = "token1"\narguments = ["token0", "fee", "address"]',
        "function get(address, uint256, address owner) external view returns (string memory)",
    )
    dirty = build_creation(4, b"\xff" + encode_word(FIRST)[1:], FIRST)

    def build_key(contract, token, fee):
        return contract + eth_abi.encode(["address", "uint256", "address"], [token, fee, FACTORY])

    assert definition.calls[0].argument_names == ("token0", "fee", "owner")
    assert list_sites(definition, [*LOGS, dirty]) == [
        (2, build_key(FIRST, SECOND, 500)),
        (2, build_key(SECOND, FIRST, 3_000)),
        (3, build_key(FIRST, FIRST, 500)),
    ]


@pytest.mark.parametrize(
    ("options", "function", "message"),
    [
        ("", "decimals()", "function: expected a declaration with its outputs"),
        ("", "decimals() returns ()", "at least one value"),
        ("", "decimals() returns (Token)", "not an ABI type"),
        ('at = "now"', "a() returns (uint8)", "at: invalid.*first_event"),
        ("contracts = []", "a() returns (uint8)", "expected at least one"),
        ('contract = "token0"', "a() returns (uint8)", "unknown key"),
        ('contracts = "fee"', "a() returns (uint8)", "expected address"),
        ('contracts = "token"', "a() returns (uint8)", "no parameter 'token'"),
        ("", "a(address) returns (uint8)", "takes 1, found 0"),
        ('arguments = "fee"', "a(uint16) returns (uint8)", "has type uint24"),
        ('arguments = "fee"', "a(int24) returns (uint8)", "has type uint24"),
        ('arguments = "others"', "a(address) returns (uint8)", r"has type address\[\]"),
        ('arguments = "others"', "a(address[]) returns (uint8)", "only an integer"),
    ],
)
def test_invalid_call_is_refused(options, function, message):
    with pytest.raises(ConfigError, match=f"calls.tokens.*{message}"):
        parse_calls(options, function)


def test_fingerprint_depends_on_what_is_called_and_not_on_the_outputs():
    def get_fingerprint(*arguments):
        return parse_calls(*arguments).calls[0].fingerprint

    assert get_fingerprint() == get_fingerprint("", "decimals() returns (uint256 value)")
    variants = [("",), ('at = "latest"',), ('contracts = "token0"',), ("", "symbol() returns (uint8)")]
    assert len({get_fingerprint(*arguments) for arguments in variants}) == len(variants)


def decode_results(declaration, outputs, errors=None):
    columns = [[0] * len(outputs), [FIRST] * len(outputs), outputs, errors or [None] * len(outputs)]
    # A slice has offsets that do not start at 0.
    rows = pa.record_batch([column[:1] + column for column in columns], CALL_SCHEMA).slice(1)
    values, errors = decode_outputs(rows, parse_function(f"get() returns ({declaration})").outputs, False)
    return list(zip(*(column.to_pylist() for column in (*values, errors)), strict=True))


def test_symbol_may_be_a_string_or_bytes32_and_may_have_nul_bytes():
    outputs = [eth_abi.encode(["string"], [text]) for text in ("DAI", "a\0b", "")]
    outputs += [b"MKR".ljust(32, b"\0"), b"A" * 32, bytes(32), b"\xff\0b".ljust(32, b"\0")]

    assert decode_results("string", outputs) == [
        (text, None) for text in ("DAI", "a\0b", "", "MKR", "A" * 32, "", "\ufffd\0b")
    ]


def test_revert_and_undecodable_output_give_nulls_and_an_error():
    outputs = [encode_word(18) + encode_word(-1) + bytes(100), b"", b"", encode_word(256) * 2, bytes(33)]

    results = decode_results("uint8, int256", outputs, [None, "reverted", None, None, None])

    assert results[:3] == [(18, "-1", None), (None, None, "reverted"), (None, None, EMPTY_OUTPUT_ERROR)]
    assert [result[:2] for result in results[3:]] == [(None, None)] * 2
    assert "outside the range" in results[3][2] and "too short" in results[4][2]
    assert decode_results("uint8, string", []) == []


def test_arguments_are_decoded_from_the_key():
    key = FIRST + encode_word(SECOND) + encode_word(-5)
    rows = pa.record_batch([[1], [key], [b""], [None]], CALL_SCHEMA)

    columns = decode_arguments(rows, parse_function("get(address, int24) returns (bool)").inputs, False)

    assert [column.to_pylist() for column in columns] == [[format_hex(SECOND)], [-5]]


@pytest.mark.parametrize(
    ("compute_seconds", "expected_size"),
    [(lambda _: 0.2, MAX_BATCH_SIZE), (lambda count: 0.25 * count, MIN_BATCH_SIZE)],
)
def test_batches_grow_where_their_calls_run_in_parallel(compute_seconds, expected_size):
    sizer = BatchSizer()
    for _ in range(MAX_REQUEST_LIMIT):
        sizer.record_success(sizer.batch_size, compute_seconds(sizer.batch_size))
    assert sizer.batch_size == expected_size
    assert sizer.batch_size * sizer.request_limit > MAX_CALLS_IN_FLIGHT - expected_size


def test_requests_stay_near_what_a_node_can_run_at_once():
    sizer, core_count = BatchSizer(), 16
    sizer.record_success(sizer.batch_size, 0.05 * sizer.batch_size)
    for _ in range(300):
        sizer.record_success(
            sizer.batch_size, 0.05 * sizer.batch_size * max(1, sizer.request_limit / core_count)
        )
    assert core_count <= sizer.request_limit <= 6 * core_count


class RefusalError(Exception):
    pass


def compute_hash(number, branch=0):
    return (number + 1 + (branch << 64)).to_bytes(32)


class Node(FakeProvider):
    """Each output is the hash of the block whose state was read, unless `outputs` has one for the address."""

    def __init__(self, hash_support="supported", first_state_block=0, hides_missing_state=False, branch=0):
        super().__init__([], HEAD_BLOCK)
        self.hash_support, self.branch = hash_support, branch
        self.first_state_block, self.hides_missing_state = first_state_block, hides_missing_state
        self.outputs, self.batch_sizes = {}, []

    async def handle_request(self, request):
        calls = await read_calls(request)
        if self.hash_support == "crash" and "blockHash" in str(calls):
            return web.Response(status=500)
        self.batch_sizes += filter(None, [sum(call["method"] == "eth_call" for call in calls)])
        return await super().handle_request(request)

    def _reply(self, call):
        return {"id": call["id"]} | self._get_outcome(call["method"], *call["params"])

    def _get_outcome(self, method, first=None, second=None):
        if method == "eth_chainId":
            return {"result": self._get_result(method)}
        if method == "eth_getBlockByNumber":
            number = int(first, 16) if first.startswith("0x") else HEAD_BLOCK
            hashes = {"hash": number, "parentHash": number - 1}
            header = {name: format_hex(compute_hash(item, self.branch)) for name, item in hashes.items()}
            return {"result": header | {"number": hex(number), "timestamp": "0x1", "transactions": []}}
        try:
            number = self._find_block(second)
        except RefusalError as error:
            return {"error": {"code": -32_000, "message": str(error)}}
        if number < self.first_state_block:
            error = {"code": -32_000, "message": "missing trie node abc (path )"}
            return {"result": "0x"} if self.hides_missing_state else {"error": error}
        if method == "eth_getCode":
            return {"result": "0x60"}
        return self.outputs.get(first["to"], {"result": format_hex(compute_hash(number, self.branch))})

    def _find_block(self, block):
        if not isinstance(block, dict):
            if (number := HEAD_BLOCK if block == "latest" else int(block, 16)) > HEAD_BLOCK:
                raise RefusalError("header not found")
            return number
        if self.hash_support == "error":
            raise RefusalError("invalid argument 1: hex string without 0x prefix")
        branch, number = divmod(int(block["blockHash"], 16) - 1, 1 << 64)
        if self.hash_support == "supported" and branch != self.branch:
            raise RefusalError("header for hash not found")
        return number if self.hash_support == "supported" else HEAD_BLOCK


def get_address(number):
    return (number + 1).to_bytes(20)


async def execute_calls(nodes, numbers, options="", outputs=None, healthy_count=None, on_end=lambda: None):
    """The first `healthy_count` endpoints must stay healthy, and by default all."""
    definition, outputs = parse_calls(options), [] if outputs is None else outputs
    requests = [CallRequest(number, compute_hash(number), get_address(number), FACTORY) for number in numbers]
    async with open_client(*nodes, definition=definition) as (client, permits):
        try:
            async for run in CallExecutor(definition.calls[0]).execute_calls(client, requests, 0):
                outputs += run
        finally:
            on_end()
            assert all(endpoint.is_healthy for endpoint in permits.describe_endpoints("test")[:healthy_count])
    return outputs


@pytest.fixture(autouse=True)
def shorten_retries(monkeypatch):
    monkeypatch.setattr(executor, "MIN_FAILURE_SECONDS", 0)


@pytest.mark.parametrize("hash_support", ["supported", "error", "ignored", "crash"])
async def test_each_call_reads_the_state_of_its_block_in_a_batch(hash_support):
    node = Node(hash_support)

    assert await execute_calls([node], range(300)) == list(map(compute_hash, range(300)))
    assert max(node.batch_sizes) > 1


@pytest.mark.slow
@pytest.mark.parametrize("hash_support", ["supported", "error", "ignored"])
@pytest.mark.parametrize("options", ["", 'at = "latest"'])
async def test_node_on_another_branch_gives_no_result(hash_support, options):
    outputs = []
    with pytest.raises(RpcError, match=r"decimals\(\) of 0x0+6 has no result for block 5"):
        await execute_calls([Node(hash_support, branch=1)], range(5, 20), options, outputs)
    assert not outputs


@pytest.mark.slow
@pytest.mark.parametrize("hides_missing_state", [False, True])
async def test_missing_state_is_no_result_but_another_endpoint_or_latest_gives_one(hides_missing_state):
    pruned, outputs = Node(first_state_block=900, hides_missing_state=hides_missing_state), []

    with pytest.raises(RpcError, match=r'block 890 \(provider0: .*missing.*archive endpoint.*at = "latest"'):
        await execute_calls([pruned], range(890, 910), outputs=outputs)

    assert not outputs
    assert await execute_calls([pruned, Node()], range(890, 910)) == list(map(compute_hash, range(890, 910)))
    assert await execute_calls([pruned], range(20), 'at = "latest"') == [compute_hash(HEAD_BLOCK)] * 20


async def test_failures_of_contracts_are_results_and_do_not_count_against_the_endpoint():
    node, reason = Node(), "0x08c379a0" + eth_abi.encode(["string"], ["no"]).hex()
    replies = [{"result": "0x"}, {"result": reason}]
    replies += [{"error": {"code": 3, "message": "execution reverted: unauthorized"}}] * 30
    node.outputs = {format_hex(get_address(number)): reply for number, reply in enumerate(replies)}

    outputs = await execute_calls([node], range(32))

    assert outputs == [b"", ExecutionError("reverted: no"), *[ExecutionError("reverted: unauthorized")] * 30]


@pytest.mark.slow
@pytest.mark.parametrize(
    "reply",
    [
        {"result": None},
        {"result": "0x1"},
        {"error": {"code": -32_000, "message": "execution aborted (timeout = 5s)"}},
    ],
)
async def test_outputs_end_before_a_call_without_a_result(reply):
    node, outputs = Node(), []
    node.outputs[format_hex(get_address(12))] = reply

    with pytest.raises(RpcError, match="has no result for block 12"):
        await execute_calls([node], range(30), outputs=outputs)

    assert outputs == list(map(compute_hash, range(12)))
