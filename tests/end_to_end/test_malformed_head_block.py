"""A head block whose only log is malformed, and from a contract that no source needs."""

from tests.end_to_end.test_factories import (
    FACTORY,
    FIRST,
    UNRELATED,
    Case,
    build_creation,
    build_ping,
    wait_for_chain_head,
)
from tests.harness.scripted_chain import ScriptedChain
from tests.ingest.faulty_node import compute_bloom


class ChainWithBlooms(ScriptedChain):
    """Serves receipts by block. For a transaction's receipt it answers null, like some gateways."""

    def _eth_getblockbynumber(self, reference, _full_transactions=False):
        if header := super()._eth_getblockbynumber(reference):
            bloom = 0
            for log in self._logs.get(int(header["number"], 16), ()):
                for value in (log["address"], *log["topics"]):
                    bloom |= compute_bloom(value)
            header["logsBloom"] = f"0x{bloom:0512x}"
        return header

    _eth_getblockbyhash = _eth_getblockbynumber

    def _eth_gettransactionreceipt(self, _transaction_hash):
        return None


def test_head_passes_a_block_whose_only_log_is_malformed_and_unrelated(testbed):
    chain = ChainWithBlooms(head_block=50, finality_depth=30)
    testbed.call_on_exit(chain.close)
    chain.add_log(10, build_creation(FACTORY, FIRST))
    chain.add_log(45, build_ping(FIRST))
    indexer = testbed.start_indexer(testbed.write_config(Case([], []).format_config("live", chain)))
    wait_for_chain_head(indexer, chain)

    chain.add_log(51, build_ping(UNRELATED) | {"data": "0xabc"})
    chain.head_block = 51
    indexer.wait_for_watermark(51, timeout=30)
    chain.add_log(52, build_ping(FIRST))
    chain.head_block = 52
    indexer.wait_for_watermark(52, timeout=30)

    assert [event["block_number"] for event in indexer.api.list_events()] == [10, 45, 52]
