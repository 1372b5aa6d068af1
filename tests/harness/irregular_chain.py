"""A scripted chain that can deviate from Ethereum: skipped numbers, unlinked parents, no finality."""

from collections import Counter

from tests.harness.scripted_chain import RpcError, ScriptedChain, build_address, build_log

CONTRACT = build_address("contract")
ZERO_HASH = "0x" + "00" * 32
LOG_INTERVAL = 7


class IrregularChain(ScriptedChain):
    """Has a `Ping()` in every seventh block. Keyword arguments set the attributes below."""

    skipped_blocks = frozenset()
    skip_answer = "error"
    """For a skipped number: "error", "null", "previous" or "next"."""
    lost_headers = ()
    """Blocks that exist, but whose headers are never served."""
    first_block = 0
    is_pruned = False
    """Blocks below `first_block` get an error instead of null."""
    finalized_answer = None
    """Replaces the `finalized` tag: a block number, the text of an error, or "null"."""
    start_block = 0
    chain_options = ""

    def __init__(self, head_block=3_000, finality_depth=20, log_interval=LOG_INTERVAL, **attributes):
        super().__init__(head_block, finality_depth)
        self.parent_hashes = {}
        self.call_counts = Counter()
        self._log_interval = log_interval
        vars(self).update(attributes)
        self.add_pings(self.first_block + 1, head_block)

    def add_pings(self, first_block, last_block):
        for number in range(
            first_block + -first_block % self._log_interval, last_block + 1, self._log_interval
        ):
            if number not in self.skipped_blocks:
                self.add_log(number, build_log(CONTRACT, "Ping()"))

    def mine_through(self, head_block):
        with self._lock:
            self.add_pings(self.head_block + 1, head_block)
            self.head_block = self.find_existing_block(head_block)

    def replace_branch(self, ancestor_block, head_block, **attributes):
        with self._lock:
            self.reorganize(ancestor_block)
            vars(self).update(attributes)
            self.head_block = ancestor_block
            self.mine_through(head_block)

    def route_to(self, chain):
        """Make this chain's URL serve `chain`."""
        self._server.chain = chain

    def list_event_keys(self):
        blocks = sorted(number for number in self._logs if self.start_block <= number <= self.head_block)
        return [(number, log["blockHash"]) for number in blocks for log in self._logs[number]]

    def find_existing_block(self, number, step=-1):
        while number in self.skipped_blocks:
            number += step
        return number

    def answer(self, request):
        self.call_counts[request["method"]] += 1
        return super().answer(request)

    def _eth_getblockbynumber(self, reference, _full_transactions=False):
        if reference == "finalized" and self.finalized_answer is not None:
            if isinstance(self.finalized_answer, int):
                return super()._eth_getblockbynumber(hex(self.finalized_answer))
            if self.finalized_answer == "null":
                return None
            raise RpcError(self.finalized_answer)
        if (number := self._resolve_block(reference)) is None:
            return None
        if number < self.first_block or number in self.lost_headers:
            if self.is_pruned:
                raise RpcError("pruned history unavailable")
            return None
        skip_answer = "previous" if reference == "finalized" else self.skip_answer
        if number in self.skipped_blocks and skip_answer == "error":
            raise RpcError(f"no tipset at epoch {number}")
        if number in self.skipped_blocks and skip_answer == "null":
            return None
        number = self.find_existing_block(number, 1 if skip_answer == "next" else -1)
        header = super()._eth_getblockbynumber(hex(number))
        if header is not None and number:
            parent_hash = self.get_block_hash(self.find_existing_block(number - 1))
            header["parentHash"] = self.parent_hashes.get(number, parent_hash)
        return header

    _eth_getblockbyhash = _eth_getblockbynumber


def start_irregular_indexer(testbed, chains):
    """Index `chains` in one process. Each value is a chain, or a list with one for each endpoint."""
    tables, sources = "", '[sources.Contract]\nevents = ["Ping()"]\n'
    for name, value in chains.items():
        nodes = value if isinstance(value, list) else [value]
        for node in nodes:
            testbed.call_on_exit(node.close)
        urls = '", "'.join(node.url for node in nodes)
        tables += f"{nodes[0].format_config(name).replace(nodes[0].url, urls)}{nodes[0].chain_options}\n"
        sources += f'chains.{name} = {{ addresses = ["{CONTRACT}"], start_block = {nodes[0].start_block} }}\n'
    return testbed.start_indexer(testbed.write_config(tables + sources))


def list_event_keys(indexer, name, to_block):
    events = indexer.get_clients(name)[0].list_events(to_block=to_block, timeout=20)
    return [(event["block_number"], event["block_hash"]) for event in events]


def assert_follows_chain(indexer, name, chain):
    """Wait for the chain's head, compare all events, and return the status."""
    head_hash = chain.get_block_hash(chain.head_block)
    status = indexer.wait_for_status(
        lambda status: status["watermark_hash"] == head_hash, f"the head of {name}", 40, name
    )
    assert list_event_keys(indexer, name, chain.head_block) == chain.list_event_keys()
    return status
