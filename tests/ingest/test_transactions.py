"""The routes to transaction fields, against endpoints that are plain objects."""

import asyncio
import contextlib
import hashlib
from collections import Counter
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from chainfill.ingest.derived import FetchRequest, RowOrigin
from chainfill.ingest.transactions.downloader import TransactionDownloader
from chainfill.ingest.transactions.fetcher import TransactionFetcher
from chainfill.ingest.transactions.responses import BLOCK, BLOCK_RECEIPTS, RECEIPT, TRANSACTION
from chainfill.ingest.transactions.routes import count_block_calls
from chainfill.metastore.derived import DerivedTimeline
from chainfill.metastore.manifest import TimelineIdentity
from chainfill.model.config.derived import TRANSACTION_FIELDS
from chainfill.model.config.model import Endpoint
from chainfill.model.transactions.rows import find_rows
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.errors import RpcError
from chainfill.rpc.failures import Failure
from chainfill.rpc.parser.responses import parse_response
from chainfill.rpc.recent_receipts import RecentReceipts
from chainfill.storage.derived_pages import DerivedReader, write_pages
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.model.logs.builders import Log, build_batch

GAS_FIELDS = "from", "to", "gas_used", "effective_gas_price"
TRANSACTIONS_PER_BLOCK = 40
PARTS = frozenset({"part"})
INLINE_BLOBS = SimpleNamespace(read_bytes=lambda blob: asyncio.sleep(0, blob.data))


def compute_hash(*values):
    return hashlib.sha256(repr(values).encode()).digest()


def get_values(block, index):
    """The first transaction of each block creates a contract."""
    return {
        "from": compute_hash("from", block, index)[:20],
        "to": compute_hash("to", block, index)[:20] if index else None,
        "value": (block << 70 | index).to_bytes(32),
        "gas_used": 21_000 + block + index,
        "effective_gas_price": (10**9 + index).to_bytes(32),
    }


def build_logs(counts, extra_logs=()):
    """Block i has two logs of each of its first `counts[i]` transactions."""
    logs = [
        build_log(block, index, 2 * index + offset, compute_hash(block, index))
        for block, count in enumerate(counts)
        for index in range(count)
        for offset in (0, 1)
    ]
    return build_batch([*logs, *extra_logs]).sort_unique()


def build_log(block, index, log_index, transaction_hash):
    return Log(
        block_number=block,
        transaction_index=index,
        log_index=log_index,
        block_hash=compute_hash(block),
        transaction_hash=transaction_hash,
    )


class Node:
    def __init__(self, weights="equal", refusals=(), omitted_keys=(), pruned_before=0, branch=()):
        self.endpoint = Endpoint("http://node", "node", method_weights=weights)
        self.limits, self.calls = EndpointLimits(), Counter()
        self.refusals, self.omitted_keys = dict(refusals), omitted_keys
        """By method, a failure's outcome, or None for a null result."""
        self.pruned_before, self.branch = pruned_before, branch
        self._positions = {
            f"0x{compute_hash(block, index).hex()}": (block, index)
            for block in range(300)
            for index in range(TRANSACTIONS_PER_BLOCK)
        }

    async def call(self, calls, is_final):
        self.calls.update(call.method for call in calls)
        return list(map(self.answer_call, calls))

    def answer_call(self, call):
        if call.method in self.refusals:
            outcome = self.refusals[call.method]
            return CallResult(failure=outcome and Failure(outcome, "refused"))
        is_receipt = call.method in (RECEIPT, BLOCK_RECEIPTS)
        if call.method in (RECEIPT, TRANSACTION):
            block, index = self._positions.get(call.params[0], (-1, 0))
            is_known = block >= self.pruned_before * is_receipt
            value = self.describe(block, index, is_receipt) if is_known else None
            return CallResult(msgspec.Raw(msgspec.json.encode(value)) if value and call.is_raw else value)
        if is_receipt and int(call.params[0], 16) < self.pruned_before:
            return CallResult(failure=Failure(Outcome.PRUNED, "history is pruned"))
        items = [
            self.describe(int(call.params[0], 16), index, is_receipt)
            for index in range(TRANSACTIONS_PER_BLOCK)
        ]
        if not is_receipt:
            return CallResult({"hash": items[0]["blockHash"], "gasUsed": "0x1", "transactions": items})
        [reply] = parse_response(msgspec.json.encode({"id": 1, "result": items}))
        return CallResult(receipts=reply.receipts, receipts_text=reply.receipts_text)

    def describe(self, block, index, is_receipt):
        values, hash_text = get_values(block, index), f"0x{compute_hash(block, index).hex()}"
        price = hex(int.from_bytes(values["effective_gas_price"]))
        item = {name: values[name] and f"0x{values[name].hex()}" for name in ("from", "to")}
        item["blockHash"] = f"0x{compute_hash(block, *self.branch).hex()}"
        if is_receipt:
            item |= {
                "transactionHash": hash_text,
                "gasUsed": hex(values["gas_used"]),
                "effectiveGasPrice": price,
            }
            item |= {"cumulativeGasUsed": "0x1", "logs": []}
        else:
            item |= {"hash": hash_text, "value": hex(int.from_bytes(values["value"])), "gasPrice": price}
        return {key: value for key, value in item.items() if not (is_receipt and key in self.omitted_keys)}


class Fetcher:
    def __init__(self, fields, *nodes, portal=None):
        self.receipts, self.identity = RecentReceipts(), TimelineIdentity(PARTS, False, fields)
        endpoints = [node.endpoint for node in nodes]
        client = SimpleNamespace(
            chain=SimpleNamespace(
                endpoints=endpoints, portal=portal, definition=SimpleNamespace(name="test")
            ),
            transport=SimpleNamespace(recent_receipts=self.receipts),
            select_endpoint=lambda index, _: nodes[index],
        )
        download = TransactionDownloader(client).complete_transactions
        self._fetcher = TransactionFetcher(client, self.identity, DerivedReader(INLINE_BLOBS), download)

    async def fetch_rows(self, logs, origins=()):
        request = FetchRequest(
            logs,
            1,
            DerivedTimeline(self.identity),
            origins,
            None,
        )
        return await self._fetcher.fetch_rows(request)

    async def fetch_values(self, logs, origins=()):
        """Return those of each log."""
        rows = await self.fetch_rows(logs, origins)
        return rows.select(self.identity.transaction_fields).take(find_rows(rows, logs)).to_pylist()

    async def check_values(self, logs, origins=()):
        positions = zip(logs.block_number.tolist(), logs.transaction_index.tolist(), strict=True)
        names = self.identity.transaction_fields
        expected = [{name: get_values(*position)[name] for name in names} for position in positions]
        assert await self.fetch_values(logs, origins) == expected


@pytest.mark.parametrize(
    ("fields", "weights", "expected"),
    [
        (("from",), "equal", {TRANSACTION: 1, BLOCK: 3}),
        (GAS_FIELDS, "equal", {RECEIPT: 1, BLOCK_RECEIPTS: 3}),
        (GAS_FIELDS, "alchemy", {RECEIPT: 1 + 2 + 25, BLOCK_RECEIPTS: 1}),
        (("value",), "equal", {TRANSACTION: 1, BLOCK: 3}),
        (TRANSACTION_FIELDS, "equal", {RECEIPT: 1, BLOCK_RECEIPTS: 3, TRANSACTION: 1, BLOCK: 3}),
    ],
)
async def test_each_block_takes_its_cheapest_route(fields, weights, expected):
    node, counts = Node(weights), [1, 2, 0, 25, 26]
    await Fetcher(fields, node).check_values(build_logs(counts))
    assert node.calls == expected
    forecasts = (
        Counter(count_block_calls(count, fields, node.endpoint.get_weight)) for count in counts if count
    )
    assert sum(forecasts, Counter()) == expected


@pytest.mark.parametrize(
    "options",
    [
        {"refusals": {BLOCK_RECEIPTS: Outcome.UNSUPPORTED_METHOD}},
        {"refusals": {BLOCK_RECEIPTS: Outcome.UNKNOWN_ERROR, BLOCK: Outcome.UNKNOWN_ERROR}},
        {"refusals": {RECEIPT: None, TRANSACTION: None}},
        {"omitted_keys": ["effectiveGasPrice"]},
        {"omitted_keys": ["from", "to"]},
    ],
)
@pytest.mark.parametrize("fields", [GAS_FIELDS, TRANSACTION_FIELDS])
async def test_another_method_gives_what_one_lacks(fields, options):
    await Fetcher(fields, Node(**options)).check_values(build_logs([1, 3, 1, 5]))


@pytest.mark.parametrize(
    ("refusals", "count"), [({BLOCK_RECEIPTS: Outcome.UNSUPPORTED_METHOD}, 2), ({RECEIPT: None}, 1)]
)
async def test_a_failing_method_is_not_tried_again(refusals, count):
    node, logs = Node(refusals=refusals), build_logs([count] * 200)
    fetcher = Fetcher(GAS_FIELDS, node)
    await fetcher.check_values(logs.slice_blocks(190, 199))
    node.calls.clear()
    await fetcher.check_values(logs)
    assert node.calls.keys().isdisjoint(refusals)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (
            {"pruned_before": 2},
            "gas_used, effective_gas_price of transaction .* in block 0 .*history is pruned",
        ),
        ({"branch": ["fork"]}, "no result with the hash of the stored block"),
        ({"omitted_keys": ["gasUsed"]}, "no endpoint serves gas_used of"),
        ({"refusals": dict.fromkeys([RECEIPT, BLOCK_RECEIPTS], Outcome.TIMEOUT)}, "refused"),
    ],
)
async def test_a_missing_value_stalls_unless_another_endpoint_has_it(options, message):
    logs = build_logs([2, 1, 3] * 20)
    with pytest.raises(RpcError, match=message):
        await Fetcher(GAS_FIELDS, Node(**options)).fetch_rows(logs)
    await Fetcher(GAS_FIELDS, Node(**options), Node()).check_values(logs)
    await Fetcher(GAS_FIELDS, Node(), Node(**options)).check_values(logs)


async def test_a_lagging_backend_costs_a_repetition_and_no_other_route():
    node, random = Node(), Random(1)
    answer_call = node.answer_call
    node.answer_call = lambda call: CallResult() if random.random() < 0.1 else answer_call(call)
    await Fetcher(GAS_FIELDS, node).check_values(build_logs([10] * 100))
    assert node.calls.keys() == {BLOCK_RECEIPTS} and node.calls[BLOCK_RECEIPTS] > 100


async def test_a_failed_fetch_keeps_what_it_has_received():
    node, logs = Node(pruned_before=1), build_logs([2] * 10)
    fetcher = Fetcher(GAS_FIELDS, node)
    with pytest.raises(RpcError):
        await fetcher.fetch_rows(logs)
    node.pruned_before, node.calls = 0, Counter()
    await fetcher.check_values(logs)
    assert node.calls == {RECEIPT: 2}


async def test_the_retry_of_a_stall_asks_for_one_transaction():
    node, logs = Node(pruned_before=100), build_logs([5] * 100)
    fetcher = Fetcher(GAS_FIELDS, node)
    for _ in range(2):
        node.calls.clear()
        with pytest.raises(RpcError):
            await fetcher.fetch_rows(logs)
    assert node.calls == {RECEIPT: 2, BLOCK_RECEIPTS: 2, BLOCK: 1}


@pytest.mark.parametrize("fields", [("from", "to"), GAS_FIELDS, TRANSACTION_FIELDS])
@pytest.mark.parametrize(
    ("lacks_key", "counts"),
    [
        (lambda is_receipt, index: not is_receipt, [1, 3, 1, 5]),
        (lambda is_receipt, index: is_receipt, [1, 3, 1, 5]),
        (lambda is_receipt, index: index == 0, [1, 3]),
    ],
    ids=["transactions", "receipts", "creations"],
)
async def test_an_absent_recipient_is_null_only_if_both_objects_lack_it(fields, lacks_key, counts):
    class TerseNode(Node):
        def describe(self, block, index, is_receipt):
            item = super().describe(block, index, is_receipt)
            return {key: item[key] for key in item if key != "to" or not lacks_key(is_receipt, index)}

    await Fetcher(fields, TerseNode()).check_values(build_logs(counts))


@pytest.mark.parametrize("is_at_head", [False, True])
async def test_a_system_log_with_a_receipt_under_its_block_hash_has_null_fields(is_at_head):
    block_hash = f"0x{compute_hash(0).hex()}"
    receipt = {"transactionHash": block_hash, "blockHash": block_hash, "to": None, "gasUsed": "0x0"}
    result, node = CallResult(receipt | {"from": f"0x{bytes(20).hex()}"}), Node()
    answer_call, call = node.answer_call, Call(RECEIPT, (block_hash,))
    node.answer_call = lambda item: result if item == call else answer_call(item)
    fetcher = Fetcher(GAS_FIELDS, node)
    if is_at_head:
        fetcher.receipts.add_result("test", call, result)

    values = await fetcher.fetch_values(build_logs([], [build_log(0, 50, 9, compute_hash(0))]))

    assert values == [dict.fromkeys(GAS_FIELDS)]


@pytest.mark.parametrize("transaction_hash", [bytes(32), compute_hash("state sync")])
async def test_a_system_log_has_null_fields_even_with_the_index_of_a_transaction(transaction_hash):
    logs = build_logs([1, 2], [build_log(0, 0, 9, transaction_hash), build_log(1, 7, 9, transaction_hash)])
    values = await Fetcher(TRANSACTION_FIELDS, Node()).fetch_values(logs)
    nulls = dict.fromkeys(TRANSACTION_FIELDS)
    assert values == [*[get_values(0, 0)] * 2, nulls, *[get_values(1, 0)] * 2, *[get_values(1, 1)] * 2, nulls]


class GasNode(Node):
    """Has the keys that account for a block's gas. It omits the transaction `omitted_index` of each block."""

    def __init__(self, omitted_index=None, **options):
        super().__init__(**options)
        self._omitted_index = omitted_index

    def describe(self, block, index, is_receipt):
        item = super().describe(block, index, is_receipt) | {"transactionIndex": hex(index)}
        return item | {"cumulativeGasUsed": hex(index + 1)} if is_receipt else item

    def answer_call(self, call):
        value = (result := super().answer_call(call)).value
        if call.method == BLOCK and value:
            items = [item for index, item in enumerate(value["transactions"]) if index != self._omitted_index]
            return CallResult(value | {"gasUsed": hex(TRANSACTIONS_PER_BLOCK), "transactions": items})
        if call.method in (RECEIPT, TRANSACTION) and value:
            return CallResult() if int(value["transactionIndex"], 16) == self._omitted_index else result
        return CallResult() if call.method == BLOCK_RECEIPTS and not result.failure else result


ALL_METHODS = RECEIPT, TRANSACTION, BLOCK, BLOCK_RECEIPTS


@pytest.mark.parametrize("outcome", [Outcome.RATE_LIMITED, Outcome.UNKNOWN_ERROR, None])
@pytest.mark.parametrize("omitted_index", [3, TRANSACTIONS_PER_BLOCK - 1])
async def test_an_omitted_transaction_waits_for_an_endpoint_that_fails_or_lags(omitted_index, outcome):
    honest_node = GasNode(refusals=dict.fromkeys(ALL_METHODS, outcome))
    fetcher = Fetcher(("from",), GasNode(omitted_index), honest_node)
    logs = build_batch([build_log(0, omitted_index, 0, compute_hash(0, omitted_index))])
    with pytest.raises(RpcError, match="no endpoint serves from"):
        await fetcher.fetch_rows(logs)
    honest_node.refusals.clear()
    await fetcher.check_values(logs)


async def test_a_paused_endpoint_is_asked_for_an_omitted_transaction():
    honest_node = GasNode(refusals=dict.fromkeys(ALL_METHODS, Outcome.RATE_LIMITED))
    fetcher = Fetcher(("from",), honest_node, GasNode(omitted_index=3))
    await fetcher.check_values(build_logs([1]))
    honest_node.refusals.clear()
    await fetcher.check_values(build_logs([5] * 3))


@pytest.mark.parametrize(
    ("node_type", "outcome"), [(GasNode, Outcome.TIMEOUT), (GasNode, None), (Node, Outcome.PRUNED)]
)
async def test_a_system_log_needs_no_second_endpoint_that_is_pruned_or_if_gas_proves_it(node_type, outcome):
    other_node = node_type(refusals=dict.fromkeys(ALL_METHODS, outcome))
    fetcher = Fetcher(("from",), node_type(), other_node)
    logs = build_batch([build_log(0, TRANSACTIONS_PER_BLOCK, 0, compute_hash("state sync"))])
    for _ in range(2):
        other_node.calls.clear()
        assert await fetcher.fetch_values(logs) == [{"from": None}]
    assert outcome is not Outcome.TIMEOUT or not other_node.calls


@mark_known_issue("journal/bug-silent-endpoint-makes-system-log.md")
async def test_a_system_log_is_stored_beside_a_silent_endpoint_although_gas_proves_nothing():
    fetcher = Fetcher(("from",), Node(), Node(refusals=dict.fromkeys(ALL_METHODS, Outcome.TIMEOUT)))
    logs, values = build_batch([build_log(0, TRANSACTIONS_PER_BLOCK, 0, compute_hash("state sync"))]), None
    with contextlib.suppress(RpcError):
        values = await fetcher.fetch_values(logs)
    check_expected(values is not None, "the fields wait for the silent endpoint")


async def test_a_block_without_its_body_does_not_make_system_logs():
    node = Node(refusals=dict.fromkeys([RECEIPT, BLOCK_RECEIPTS, TRANSACTION]))
    answer_call = node.answer_call
    node.answer_call = lambda call: CallResult(
        (value := answer_call(call).value) and {**value, "transactions": []}
    )
    with pytest.raises(RpcError):
        await Fetcher(("from",), node).fetch_rows(build_logs([3]))


async def test_receipts_of_the_head_are_used_only_for_their_block_hash():
    node, logs = Node(), build_logs([3, 3, 1])
    fetcher = Fetcher(GAS_FIELDS, node)
    calls = Call(BLOCK_RECEIPTS, ["0x0"]), Call(BLOCK_RECEIPTS, ["0x1"])
    calls += (Call(RECEIPT, [f"0x{compute_hash(2, 0).hex()}"], is_raw=True),)
    for call, reader in zip(calls, [Node(), Node(branch=["fork"]), Node()], strict=True):
        fetcher.receipts.add_result("test", call, reader.answer_call(call))
    await fetcher.check_values(logs)
    assert node.calls == {BLOCK_RECEIPTS: 1}


@pytest.mark.parametrize(
    ("fields", "earlier_branch", "expected"),
    [
        (("from", "gas_used"), (), {RECEIPT: 1}),
        (TRANSACTION_FIELDS, (), {RECEIPT: 1, BLOCK: 2}),
        (GAS_FIELDS, ("fork",), {BLOCK_RECEIPTS: 2}),
    ],
)
async def test_a_new_timeline_copies_the_values_of_an_earlier_one(fields, earlier_branch, expected):
    earlier, node = Fetcher(GAS_FIELDS, Node(branch=earlier_branch)), Node()
    logs = [
        replace(
            build_log(block, index, index, compute_hash(block, index)),
            block_hash=compute_hash(block, *earlier_branch),
        )
        for block in range(2)
        for index in range(3)
    ]
    pages = await write_pages(None, "", [(0, 1)], await earlier.fetch_rows(build_batch(logs)), True)
    origins = [RowOrigin(DerivedTimeline(earlier.identity, pages, ((0, 1),)))]
    await Fetcher(fields, node).check_values(build_logs([3, 4]), origins)
    assert node.calls == expected


class Portal:
    """Stands in for `PortalClient`. Each response ends after five blocks."""

    def __init__(self, node, edit_transaction=dict, last_block=299):
        self._node, self._edit_transaction, self._last_block = node, edit_transaction, last_block

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        pass

    async def fetch_available_blocks(self):
        return range(self._last_block + 1)

    async def stream_transactions(self, log_filter, blocks, keys):
        for number in blocks[:5]:
            items = [
                self._node.describe(number, index, False) | self._node.describe(number, index, True)
                for index in range(4)
            ]
            transactions = [self._edit_transaction({key: item[key] for key in keys}) for item in items]
            header = {"number": number, "hash": items[0]["blockHash"]}
            yield msgspec.json.encode({"header": header, "transactions": transactions}) + b"\n"


@pytest.mark.parametrize(
    ("portal", "expected"),
    [
        (Portal(Node()), {RECEIPT: 1}),
        (Portal(Node(), last_block=11), {RECEIPT: 1, BLOCK_RECEIPTS: 8}),
        (Portal(Node(branch=["fork"])), {BLOCK_RECEIPTS: 20}),
        (Portal(Node(), lambda item: item | {"gasUsed": None}), {BLOCK_RECEIPTS: 20}),
        (Portal(Node(), lambda item: item | {"gasUsed": "0x1"}), {RECEIPT: 1, BLOCK_RECEIPTS: 20}),
    ],
    ids=["complete", "ends early", "another branch", "lacks a field", "wrong values"],
)
async def test_the_endpoints_serve_what_a_portal_lacks_or_gets_wrong(monkeypatch, portal, expected):
    monkeypatch.setattr("chainfill.ingest.transactions.portal.PortalClient", lambda *_: portal)
    node = Node()
    await Fetcher(GAS_FIELDS, node, portal=Endpoint("http://portal", "portal")).check_values(
        build_logs([3] * 20)
    )
    assert node.calls == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/wrong-answers-without-a-fix.md")
async def test_an_altered_sender_is_not_stored_beside_an_honest_endpoint():
    class AlteringNode(Node):
        def describe(self, block, index, is_receipt):
            return super().describe(block, index, is_receipt) | {"from": "0x" + "11" * 20}

    await Fetcher(("from",), AlteringNode(), Node()).check_values(build_logs([2] * 20))
