"""Which blocks the head follower hands to the workers, and that it reaches the head in between."""

import contextlib
import itertools
import threading
import time

from chainfill.testbed.http import HttpError
from chainfill.testbed.waiting import wait_until
from tests.harness.balanced_chain import LoadBalancer, UntimedChain, copy_chain, get_header_number
from tests.harness.irregular_chain import (
    CONTRACT,
    IrregularChain,
    assert_follows_chain,
    start_irregular_indexer,
)
from tests.harness.scripted_chain import build_address, build_log, compute_hash

FAULTY_BLOCK = 2_996


def start_mining(testbed, chain, block_seconds):
    is_stopped = threading.Event()

    def mine_blocks():
        while not is_stopped.wait(block_seconds):
            chain.mine_through(chain.head_block + 1)

    testbed.call_on_exit(is_stopped.set)
    threading.Thread(target=mine_blocks, daemon=True).start()


def test_chain_with_a_factory_goes_live_although_discovery_outlasts_many_blocks(testbed):
    chain = IrregularChain()
    testbed.call_on_exit(chain.close)
    chain.add_log(10, build_log(CONTRACT, "Created(address)", [build_address("pool")]))
    LoadBalancer(chain, None, lambda _: time.sleep(0.3))  # Adds latency to each request.
    config = f"""{chain.format_config("main")}
        [sources.Factory]
        events = ["Created(address indexed pool)"]
        chains.main = {{ addresses = ["{CONTRACT}"] }}
        [sources.Pool]
        events = ["Swap()"]
        factories = [{{ source = "Factory", event = "Created", parameter = "pool" }}]
    """
    start_mining(testbed, chain, 0.05)
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_status(
        lambda status: (status["watermark"] or 0) > max(3_000, status["finalized_block"] or 0),
        "an unfinalized watermark",
        60,
    )


def test_chain_with_unlinked_parents_goes_live_while_finality_moves(testbed):
    chain = IrregularChain(parent_hashes={number: compute_hash(number) for number in range(4_000)})
    indexer = start_irregular_indexer(testbed, {"main": chain})
    start_mining(testbed, chain, 1)
    indexer.wait_for_status(lambda status: (status["watermark"] or 0) > 3_001, "a new block", 40)
    status = indexer.api.get_status()
    assert status["watermark"] > status["finalized_block"]


def start_limited_indexer(testbed, chain, calls_per_second):
    testbed.call_on_exit(chain.close)
    config = chain.format_config("main").replace(
        f'"{chain.url}"', f'{{ url = "{chain.url}", max_requests_per_second = {calls_per_second} }}'
    )
    config += f'[sources.Contract]\nevents = ["Ping()"]\nchains.main = {{ addresses = ["{CONTRACT}"] }}\n'
    return testbed.start_indexer(testbed.write_config(config))


def test_catch_up_precedes_the_headers_for_timestamps(testbed):
    """The 8,000 headers take 200 s."""
    chain = UntimedChain(head_block=8_000, log_interval=1)
    indexer = start_limited_indexer(testbed, chain, 40)
    indexer.wait_for_watermark(8_000)
    header_count = chain.call_counts["eth_getBlockByNumber"]
    wait_until(lambda: chain.call_counts["eth_getBlockByNumber"] > header_count + 60, "header calls", 30)
    chain.mine_through(8_300)

    def read_history(status):
        with contextlib.suppress(HttpError):
            indexer.api.list_events(to_block=8_000, timeout=1)
        return status["watermark"] == 8_300

    indexer.wait_for_status(read_history, "the new head", 45)


class CachingChain(IrregularChain):
    """Serves `cached_logs` for `FAULTY_BLOCK`, unless that is None. Its headers are right."""

    cached_logs = None

    def answer(self, request):
        if self.cached_logs is None or request["method"] not in ("eth_getLogs", "eth_getBlockReceipts"):
            return super().answer(request)
        with self._lock:
            backend = copy_chain(self)
        backend._logs[FAULTY_BLOCK], backend.cached_logs = self.cached_logs, None
        return backend.answer(request)


def test_block_whose_transaction_has_no_receipt_is_passed_once_finalized_even_after_a_rejected_one(testbed):
    chain = CachingChain()
    get_header = chain._eth_getblockbynumber

    def get_header_with_system_transaction(*parameters):
        header = get_header(*parameters)
        if header is not None and header["number"] in (hex(3_000), hex(3_020)):
            header["transactions"] = [compute_hash("system")]
        return header

    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    with chain._lock:
        chain._eth_getblockbynumber = get_header_with_system_transaction
        chain._eth_gettransactionreceipt = lambda _: None
        chain.cached_logs = chain._logs[FAULTY_BLOCK]
        chain.replace_branch(2_990, 3_005)
    indexer.wait_for_status(lambda status: "hash" in (status["stall_reason"] or ""), "a stall", 30)
    chain.cached_logs = None
    for head_block in 3_021, 3_045:
        chain.mine_through(head_block)
        indexer.wait_for_watermark(head_block - 10, timeout=40)
    assert_follows_chain(indexer, "main", chain)


def test_block_with_rejected_logs_is_not_handed_to_the_workers_by_any_leader(testbed):
    chains = {name: CachingChain() for name in ("same_term", "next_term")}
    indexer = start_irregular_indexer(testbed, chains)
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
        with chain._lock:
            chain.cached_logs = chain._logs[FAULTY_BLOCK]
            chain.replace_branch(2_990, 3_010)
    for name in chains:
        indexer.wait_for_status(lambda status: "hash" in (status["stall_reason"] or ""), "a stall", 30, name)

    def assert_stays_stalled(name):
        chains[name].mine_through(3_100)
        indexer.wait_for_status(lambda status: status["head_block"] == 3_100, "the new head", 30, name)
        time.sleep(5)  # A check of finality is due every 3 s.
        assert indexer.get_clients(name)[0].get_status()["watermark"] < FAULTY_BLOCK

    assert_stays_stalled("same_term")
    indexer.stop()
    chains["next_term"].mine_through(3_100)
    indexer.start()
    assert_stays_stalled("next_term")
    for name, chain in chains.items():
        chain.cached_logs = None
        assert_follows_chain(indexer, name, chain)


def test_backfill_goes_on_once_finality_has_passed_a_backend_that_stopped_on_a_fork(testbed):
    """The fork contains the first base, block 2,980. Only its first read reaches the healthy backend."""
    chain, counter = IrregularChain(), itertools.count()
    stopped = copy_chain(chain)
    stopped.replace_branch(2_970, 2_985)
    LoadBalancer(chain, stopped, lambda request: get_header_number(request) == 2_980 and next(counter))
    chain.chain_options = "chunk_size = 20"
    indexer = start_irregular_indexer(testbed, {"main": chain})
    indexer.wait_for_status(
        lambda status: "not the stored one" in (status["stall_reason"] or ""), "a stall", 40
    )

    chain.mine_through(3_020)

    assert_follows_chain(indexer, "main", chain)
