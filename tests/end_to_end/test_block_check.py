"""The block check across restarts and forks. Its provider faults are rows of tests/scenarios."""

import itertools
import re

import pytest

from chainfill.testbed.http import request_json
from chainfill.testbed.waiting import wait_until
from tests.harness.balanced_chain import copy_chain, get_header_number
from tests.harness.ground_truth import assert_matches_ground_truth
from tests.harness.scripted_chain import ScriptedChain, build_address, build_log
from tests.ingest.faulty_node import compute_bloom

HEAD_BLOCK = 1_500
CONTRACT, OTHER_CONTRACT = build_address("contract"), build_address("other")
LOG_BLOCKS = (700, 1_003, 1_201, 1_400)
RATE = 2_000


class OmittingChain(ScriptedChain):
    """`omits(number, route)` hides a block's logs from "range", "hash", "receipts" or "header"."""

    def __init__(self):
        super().__init__(HEAD_BLOCK)
        self.omits = lambda number, route: False
        self.edit_header = lambda header: header
        self.header_numbers = []
        for number in LOG_BLOCKS:
            self.add_log(number, build_log(CONTRACT, "Ping()"))

    def _eth_getblockbynumber(self, reference, _full_transactions=False):
        if (header := super()._eth_getblockbynumber(reference)) is None:
            return None
        self.header_numbers.append(number := int(header["number"], 16))
        logs, bloom = [] if self.omits(number, "header") else self._logs.get(number, ()), 0
        for log in logs:
            bloom |= compute_bloom(log["address"]) | compute_bloom(log["topics"][0])
        hashes = [log["transactionHash"] for log in logs]
        return self.edit_header(header | {"logsBloom": f"0x{bloom:0512x}", "transactions": hashes})

    def _eth_getblockreceipts(self, reference):
        is_omitted = self.omits(self._resolve_block(reference), "receipts")
        return [] if is_omitted else super()._eth_getblockreceipts(reference)

    def _eth_gettransactionreceipt(self, transaction_hash):
        receipts = (item for number in self._logs for item in self._eth_getblockreceipts(hex(number)))
        return next((item for item in receipts if item["transactionHash"] == transaction_hash), None)

    def _eth_getlogs(self, log_filter):
        route = "hash" if "blockHash" in log_filter else "range"
        logs = super()._eth_getlogs(log_filter)
        return [log for log in logs if not self.omits(int(log["blockNumber"], 16), route)]


@pytest.fixture
def chain(testbed):
    testbed.call_on_exit((chain := OmittingChain()).close)
    return chain


def write_config(testbed, *chains, rate=RATE):
    urls = ", ".join(f'{{ url = "{item.url}", block_check_calls_per_second = {rate} }}' for item in chains)
    return testbed.write_config(
        f"[chains.test]\nchain_id = {chains[0].chain_id}\nrpc_urls = [{urls}]\n"
        f'[sources.Contract]\nevents = ["Ping()"]\nchains.test = {{ addresses = ["{CONTRACT}"] }}\n'
    )


def get_checked_block(indexer):
    indexer.process.check_running()
    endpoints = (indexer.api.get_if_available("activity") or {}).get("endpoints", ())
    return min((endpoint["checked_block"] or 0 for endpoint in endpoints), default=0)


def list_checked_events(indexer):
    """Return the blocks of the events, once every block has been checked."""
    wait_until(lambda: get_checked_block(indexer) == HEAD_BLOCK, "the end of the block check", timeout=120)
    indexer.wait_for_watermark(HEAD_BLOCK)
    return tuple(event["block_number"] for event in indexer.api.list_events(to_block=HEAD_BLOCK, timeout=30))


def save_without_check(testbed, chain):
    indexer = testbed.start_indexer(write_config(testbed, chain, rate=0))
    indexer.wait_for_watermark(HEAD_BLOCK)
    blocks = tuple(event["block_number"] for event in indexer.api.list_events(to_block=HEAD_BLOCK))
    indexer.stop()
    write_config(testbed, chain)
    return indexer, blocks


def assert_no_findings(indexer):
    for endpoint in indexer.api.get("activity")["endpoints"]:
        assert endpoint["omission_count"] == 0
    assert indexer.api.get_status()["stall_reason"] is None


def test_next_leader_continues_the_check(testbed, chain):
    indexer = testbed.start_indexer(write_config(testbed, chain))
    list_checked_events(indexer)
    chain.head_block += 1  # The position is saved after each publication, so this one follows a save.
    wait_until(lambda: get_checked_block(indexer) == chain.head_block, "the check of a new block", timeout=60)
    indexer.kill()
    chain.header_numbers.clear()
    chain.head_block += 1
    indexer.start()
    wait_until(lambda: get_checked_block(indexer) == chain.head_block, "the check of a new block", timeout=60)
    assert len(set(chain.header_numbers)) < HEAD_BLOCK / 2


def test_omitted_creation_is_indexed_with_its_child(testbed):
    """The rows are in segments, and the children's events depend on the repair."""
    settings = {
        "chain.block_count": 1_000,
        "chain.event_count": 30_000,
        "chain.child_count": 20,
        "chain.density_ratio": 1,
        "provider.real_blooms": True,
        "provider.requests_per_second": None,
    }
    simulator = testbed.start_simulator("nested", settings)
    chain, path = simulator.chain, simulator.config_path
    number = chain.list_children()[10]["creation_block"]
    provider_url = f"{chain.url}/control/sim/provider"
    request_json(provider_url, {}, {"log_faults": [{"first_block": number, "last_block": number}]})
    indexer = testbed.start_indexer(path)
    assert indexer.wait_for_paused_head(chain)["child_count"] < chain.get("truth")["child_count"]
    finalized_block = indexer.api.get_status()["finalized_block"]
    indexer.stop()
    request_json(provider_url, {}, {"log_faults": []})
    path.write_text(
        re.sub(r'("http[^"]+")', rf"{{ url = \1, block_check_calls_per_second = {RATE} }}", path.read_text())
    )
    indexer.start()
    wait_until(lambda: get_checked_block(indexer) >= finalized_block, "the block check", timeout=120)
    assert_matches_ground_truth(indexer, chain)


@pytest.mark.parametrize(
    ("hidden_blocks", "is_pruning"), [((300, 800, 900, 1_100), False), ((200, 300, 400), True)]
)
def test_blooms_without_receipts_show_pruning_only_below_the_first_event(
    testbed, chain, hidden_blocks, is_pruning
):
    """On some chains a failed transaction has bloom bits and no receipt, like a pruned one."""
    chain.add_log(5, build_log(OTHER_CONTRACT, "Other()"))
    indexer, _ = save_without_check(testbed, chain)
    chain.omits = lambda number, route: number in hidden_blocks and route != "header"
    for number in hidden_blocks:
        chain.add_log(number, build_log(CONTRACT, "Ping()"))
    indexer.start()
    if is_pruning:
        indexer.wait_for_status(
            lambda status: "bloom of block 400" in str(status["stall_reason"]), "the stall"
        )
    else:
        assert list_checked_events(indexer) == LOG_BLOCKS
        assert_no_findings(indexer)


def test_log_that_outgrows_the_decoder_buffer_is_checked(testbed, chain):
    chain.add_log(1_450, build_log(CONTRACT, "Ping()") | {"data": "0x" + "ab" * 3_800_000})
    indexer = testbed.start_indexer(write_config(testbed, chain))
    assert list_checked_events(indexer) == (*LOG_BLOCKS, 1_450)


def test_log_of_a_backend_that_stopped_on_a_fork_is_not_missing(testbed, chain):
    stopped, counter = copy_chain(chain), itertools.count()
    stopped.reorganize(1_000)
    stopped.head_block = 1_002
    fork_hash = stopped.add_log(1_002, build_log(CONTRACT, "Ping()"))["blockHash"]
    indexer, _ = save_without_check(testbed, chain)
    answer = chain.answer

    def route_call(call):
        is_routed = fork_hash in str(call) or (get_header_number(call) == 1_002 and next(counter) < 5)
        return stopped.answer(call) if is_routed else answer(call)

    chain.answer = route_call
    assert list_checked_events(indexer.start()) == LOG_BLOCKS
    assert next(counter) > 5
    assert_no_findings(indexer)
