"""A call's output or failure is stored only with evidence that its backend had the block's state."""

import asyncio
import contextlib
import itertools
import time

import pytest
from aiohttp import web

from chainfill.ingest.calls import executor
from chainfill.rpc.errors import RpcError
from chainfill.rpc.execution_errors import ExecutionError
from tests.ingest.test_calls import HEAD_BLOCK, Node, compute_hash, execute_calls, get_address
from tests.model.logs.builders import format_hex

NUMBERS = range(100, 130)
VALUES = list(map(compute_hash, NUMBERS))
SENDER = "0x" + "77" * 20
EMPTY = {"result": "0x"}
REVERT = {"error": {"code": -32_000, "message": "execution reverted"}}
OUT_OF_GAS = {"error": {"code": -32_000, "message": "out of gas"}}
ABORT = {
    "error": {"code": -32_003, "message": "out of gas: gas exhausted during precompiled contract execution"}
}


@pytest.fixture(autouse=True)
def shorten_retries(monkeypatch):
    monkeypatch.setattr(executor, "MIN_FAILURE_SECONDS", 0)


class ExecutingNode(Node):
    """Answers the block probe as an EVM does. `shift` is added to `NUMBER`."""

    def __init__(self, shift=0, is_arbitrum=False, **options):
        super().__init__(**options)
        self.shift, self.is_arbitrum = shift, is_arbitrum

    def _get_outcome(self, method, first=None, second=None):
        outcome = super()._get_outcome(method, first, second)
        if method != "eth_call" or first["to"] is not None or "error" in outcome:
            return outcome
        number = self._find_block(second) + self.shift
        words = (0xA3B1B31D, number, 20_000_000) if self.is_arbitrum else (0xA3B1B31D, 0, number)
        return {"result": "0x" + "".join(f"{word:064x}" for word in words)}


def build_latest_state_node(node_type, checks, is_faulty=lambda: True, **options):
    class LatestStateNode(node_type):
        async def handle_request(self, request):
            await request.read()
            self.uses_latest = is_faulty()
            return await super().handle_request(request)

        def _get_outcome(self, method, first=None, second=None):
            if method != "eth_call" or not self.uses_latest:
                return super()._get_outcome(method, first, second)
            if checks == "hashes" and second != "latest" and isinstance(second, str):
                return {"error": {"code": -32_602, "message": "only the tag latest is supported"}}
            if checks != "nothing" and "error" in (outcome := super()._get_outcome(method, first, second)):
                return outcome
            return super()._get_outcome(method, first, "latest")

    return LatestStateNode(**options)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("node_type", "checks", "options"),
    [
        (Node, "nothing", {}),
        (Node, "hashes", {}),
        (ExecutingNode, "nothing", {}),
        (ExecutingNode, "all", {}),
        (ExecutingNode, "all", {"shift": 1}),
        (ExecutingNode, "all", {"is_arbitrum": True}),
    ],
)
async def test_endpoint_that_answers_from_its_latest_state_serves_only_latest(node_type, checks, options):
    node, outputs = build_latest_state_node(node_type, checks, **options), []

    with pytest.raises(RpcError, match="has no result for block 100"):
        await execute_calls([node], NUMBERS, outputs=outputs)

    assert not outputs
    assert await execute_calls([node, Node()], NUMBERS) == VALUES
    assert await execute_calls([node], [5], 'at = "latest"') == [compute_hash(HEAD_BLOCK)]


@pytest.mark.slow
async def test_lagging_backend_does_not_pass_for_the_numbers_of_a_parent_chain():
    class Gateway(ExecutingNode):
        probe_count = 0

        async def handle_request(self, request):
            self.probe_count += b'"to":null' in await request.read()
            self.shift = -5 * (self.probe_count == 2)
            return await super().handle_request(request)

    outputs = []
    with pytest.raises(RpcError, match="executes a call for block"):
        await execute_calls([build_latest_state_node(Gateway, "all")], NUMBERS, outputs=outputs)

    assert not outputs


async def test_one_backend_with_only_the_latest_state_gives_no_output(monkeypatch):
    monkeypatch.setattr(executor, "ATTEMPTS_PER_ENDPOINT", 100)
    node = build_latest_state_node(ExecutingNode, "all", itertools.cycle([False] * 4 + [True]).__next__)

    assert await execute_calls([node], range(300)) == list(map(compute_hash, range(300)))


@pytest.mark.parametrize("hash_support", ["supported", "ignored"])
@pytest.mark.parametrize("options", [{}, {"shift": 1}, {"is_arbitrum": True}, {"shift": 6_000_000}])
async def test_endpoint_that_shows_the_requested_block_is_used(options, hash_support):
    assert await execute_calls([ExecutingNode(hash_support=hash_support, **options)], NUMBERS) == VALUES


class FailingNode(Node):
    """While `is_faulty` says so for a request, each call gives `reply` and `eth_getCode` gives `code`."""

    def __init__(self, reply, code="0x", is_faulty=lambda: True):
        super().__init__()
        self.reply, self.code, self.is_faulty = reply, code, is_faulty
        self.nonce = "0x0"

    async def handle_request(self, request):
        await request.read()
        self.fails = self.is_faulty()
        return await super().handle_request(request)

    def _get_outcome(self, method, first=None, second=None):
        if method == "eth_getTransactionCount":
            return {"result": self.nonce if first == SENDER else "0x0"}
        outcome = super()._get_outcome(method, first, second)
        if method == "eth_getBlockByNumber" and second:
            outcome["result"]["transactions"] = [{"from": SENDER}]
        if not self.fails or "error" in outcome or second == "latest":
            return outcome
        return {"eth_call": self.reply, "eth_getCode": {"result": self.code}}.get(method, outcome)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("reply", "code"), [(EMPTY, "0x"), (REVERT, "0x"), (OUT_OF_GAS, "0x"), (ABORT, "0x60")]
)
async def test_failure_without_the_state_is_no_result(reply, code):
    outputs = []

    with pytest.raises(RpcError, match="has no result for block 100"):
        await execute_calls([FailingNode(reply, code)], NUMBERS, outputs=outputs)

    assert not outputs


@pytest.mark.parametrize("code", ["0x", "0x60"])
@pytest.mark.parametrize("reply", [EMPTY, REVERT, OUT_OF_GAS])
async def test_value_of_another_endpoint_beats_a_failure(reply, code):
    numbers = range(200)
    nodes = [FailingNode(reply, code), Node(), FailingNode(reply, code)]

    assert await execute_calls(nodes, numbers) == list(map(compute_hash, numbers))


@pytest.mark.parametrize("reply", [EMPTY, REVERT])
async def test_state_of_another_backend_is_no_evidence(reply, monkeypatch):
    monkeypatch.setattr(executor, "ATTEMPTS_PER_ENDPOINT", 100)
    node = FailingNode(reply, is_faulty=itertools.cycle([True, False]).__next__)

    assert await execute_calls([node], range(100)) == list(map(compute_hash, range(100)))


async def test_emitter_without_code_needs_another_witness():
    """It has destroyed itself in the block of its event, and has code again in the latest one."""
    node = FailingNode(EMPTY)
    node.nonce = "0x1"

    assert await execute_calls([node], [100]) == [b""]


class DownNode(Node):
    async def handle_request(self, request):
        if b"eth_call" in await request.read():
            return web.Response(status=503)
        return await super().handle_request(request)


@pytest.mark.slow
async def test_endpoint_that_is_down_is_awaited_only_for_out_of_gas():
    def build_nodes(reply):
        return [FailingNode(reply, "0x60"), DownNode()]

    assert await execute_calls(build_nodes(REVERT), [100], healthy_count=1) == [ExecutionError("reverted")]
    with pytest.raises(RpcError, match="provider1: HTTP 503"):
        await execute_calls(build_nodes(OUT_OF_GAS), [100], healthy_count=1)
    outputs = await execute_calls([FailingNode(OUT_OF_GAS, "0x60") for _ in range(2)], [100])
    assert outputs == [ExecutionError("out of gas")]


@pytest.mark.slow
@pytest.mark.parametrize(
    "reason", ["Cooldown: try again in 3600 seconds", "Invalid rate", "daily batch limit"]
)
async def test_text_of_a_contract_does_not_pause_the_endpoint(reason):
    node, outputs, start_time = Node(), [], time.monotonic()
    error = {"code": -32_015, "message": "VM execution error.", "data": f"err: {reason} (supplied gas 1)"}
    node.outputs[format_hex(get_address(110))] = {"error": error}

    with pytest.raises(RpcError, match=f"has no result for block 110 .*{reason}"):
        await execute_calls([node], NUMBERS, outputs=outputs)

    assert outputs == VALUES[:10]
    assert time.monotonic() - start_time < executor.MAX_REFUSAL_SECONDS


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/wrong-answers-without-a-fix.md")
async def test_gateway_that_splits_a_batch_of_calls_by_number_gives_no_output_of_another_branch():
    class SplittingGateway(Node):
        def _get_outcome(self, method, first=None, second=None):
            self.branch = int(method == "eth_call")
            return super()._get_outcome(method, first, second)

    outputs = []
    with contextlib.suppress(RpcError):
        await execute_calls([SplittingGateway("error")], NUMBERS, outputs=outputs)

    assert outputs == VALUES[: len(outputs)]


@pytest.mark.slow
@pytest.mark.parametrize("node_type", [Node, ExecutingNode])
@pytest.mark.parametrize("failure_count", [1, 2, 3, 5, 9])
async def test_errors_during_the_probes_do_not_admit_an_endpoint_with_only_the_latest_state(
    node_type, failure_count
):
    class InterruptedNode(node_type):
        call_count = 0

        def _reply(self, call):
            self.call_count += call["method"] == "eth_call"
            if call["method"] == "eth_call" and self.call_count <= failure_count:
                return {"id": call["id"], "error": {"code": -32_000, "message": "rate limit exceeded"}}
            return super()._reply(call)

    outputs = []
    with pytest.raises(RpcError, match="has no result for block 100"):
        await execute_calls([build_latest_state_node(InterruptedNode, "nothing")], NUMBERS, outputs=outputs)

    assert not outputs


@pytest.mark.slow
@pytest.mark.parametrize(
    "error", [(-32_011, "no backend is currently healthy"), (-32_002, "request timed out")]
)
async def test_out_of_gas_waits_for_an_endpoint_that_answers_with_errors(error):
    failing = FailingNode({"error": dict(zip(("code", "message"), error, strict=True))}, "0x60")
    pruned = Node(first_state_block=900)

    with pytest.raises(RpcError, match=error[1]):
        await execute_calls([FailingNode(OUT_OF_GAS, "0x60"), failing], [100])

    assert await execute_calls([FailingNode(OUT_OF_GAS, "0x60"), pruned], [100]) == [
        ExecutionError("out of gas")
    ]


@pytest.mark.slow
@pytest.mark.parametrize("hangs", [False, True])
async def test_revert_does_not_wait_for_an_endpoint_that_refuses_or_hangs(hangs, monkeypatch):
    class SilentNode(Node):
        async def handle_request(self, request):
            if b"eth_call" not in await request.read():
                return await super().handle_request(request)
            if hangs:
                await has_finished.wait()
            return web.Response(status=429)

    monkeypatch.setattr(executor, "MAX_SILENT_SECONDS", 0.5, raising=False)
    has_finished, node = asyncio.Event(), FailingNode(REVERT, "0x60")

    async with asyncio.timeout(25):
        outputs = await execute_calls([node, SilentNode()], [100], healthy_count=1, on_end=has_finished.set)

    assert outputs == [ExecutionError("reverted")]
