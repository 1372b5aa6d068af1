"""A load balancer in front of a scripted chain, with a second backend that has stopped."""

import copy
import threading
import time
from collections import defaultdict

from tests.harness.irregular_chain import IrregularChain

MAX_LAG_SECONDS = 30
"""The documented duration of a dispute. It is not imported, so that a longer one fails the tests."""


def copy_chain(chain):
    """Return a backend that stays at the present branch and head of `chain`."""
    backend = copy.copy(chain)
    vars(backend).pop("answer", None)
    backend._lock = threading.RLock()
    backend._logs = defaultdict(list, {number: list(logs) for number, logs in chain._logs.items()})
    backend._fork_blocks = list(chain._fork_blocks)
    return backend


def get_header_number(request):
    """Return the number that a call of `eth_getBlockByNumber` asks for, or None for any other call."""
    is_by_number = request["method"] == "eth_getBlockByNumber" and request["params"][0].startswith("0x")
    return int(request["params"][0], 16) if is_by_number else None


class UntimedChain(IrregularChain):
    """Logs lack `blockTimestamp`, and each reorg gives its blocks later timestamps."""

    def add_log(self, block_number, log):
        del super().add_log(block_number, log)["blockTimestamp"]

    def get_timestamp(self, number):
        return super().get_timestamp(number) + sum(block <= number for block in self._fork_blocks)


class LoadBalancer:
    """`is_routed` sends a request to `stopped` by its first call, or with `splits_batches` each call."""

    def __init__(self, chain: IrregularChain, stopped, is_routed, splits_batches=False):
        self.routed_calls = []
        self._chain, self._stopped, self._is_routed = chain, stopped, is_routed
        self._splits_batches = splits_batches
        chain.route_to(self)

    @property
    def answer(self):
        """The server reads this attribute once for each request."""
        backend = None

        def answer_call(request):
            nonlocal backend
            if backend is None or self._splits_batches:
                backend = self._stopped if self._is_routed(request) else self._chain
            if backend is self._stopped:
                self.routed_calls.append(request)
            return backend.answer(request)

        return answer_call

    def count_polls(self):
        return sum(request.get("params", [])[:1] == ["latest"] for request in self.routed_calls)

    def remove_stopped_backend(self):
        self._chain.route_to(self._chain)


def route_old_headers(chain, stopped, splits_batches=False):
    """Send the calls for headers by number to `stopped`, wherever it has the block."""

    def is_routed(request):
        number = get_header_number(request)
        return number is not None and number <= stopped.head_block

    return LoadBalancer(chain, stopped, is_routed, splits_batches)


def route_fork_reads(chain, stopped, is_poll_routed):
    """Split batches, and send `stopped` the headers that it has and the log ranges that start in its blocks.

    It answers those through its head. `is_poll_routed()` decides each call for `latest`.
    """
    get_logs = stopped._eth_getlogs
    stopped._eth_getlogs = lambda log_filter: get_logs(
        log_filter | {"toBlock": hex(min(int(log_filter["toBlock"], 16), stopped.head_block))}
    )

    def is_routed(request):
        number = get_header_number(request)
        if request["method"] == "eth_getLogs" and (first_block := request["params"][0].get("fromBlock")):
            number = int(first_block, 16)
        if request.get("params", [])[:1] == ["latest"]:
            return is_poll_routed()
        return number is not None and number <= stopped.head_block

    return LoadBalancer(chain, stopped, is_routed, splits_batches=True)


def build_forked_history(is_poll_routed, fork_length=20):
    """Return a chain of 3,000 blocks and its balancer, with a backend on a fork that ends at block 1,000.

    Only that backend has logs above the fork's ancestor.
    """
    chain = IrregularChain(head_block=1_000)
    stopped = copy_chain(chain)
    chain.reorganize(1_000 - fork_length)
    chain.head_block = 3_000
    return chain, route_fork_reads(chain, stopped, is_poll_routed)


def mine_until_confirmed(indexer, chains):
    """Mine a block a second on `chains`, by name, until no node on another branch disputes their heads."""
    deadline = time.monotonic() + MAX_LAG_SECONDS + 20
    while not all(indexer.get_clients(name)[0].get_if_available("events", timeout=0) for name in chains):
        assert time.monotonic() < deadline, "to_block=latest is still refused"
        for chain in chains.values():
            chain.mine_through(chain.head_block + 1)
        time.sleep(1)
