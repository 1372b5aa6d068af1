"""Chains on which some blocks can't be read or verified in the usual way."""

import pytest

from tests.harness.irregular_chain import (
    CONTRACT,
    IrregularChain,
    assert_follows_chain,
    start_irregular_indexer,
)
from tests.harness.scripted_chain import RpcError, build_log, compute_hash

pytestmark = pytest.mark.xdist_group("irregular_blocks")


class OtherLogHashChain(IrregularChain):
    def add_log(self, block_number, log):
        served_log = super().add_log(block_number, log)
        served_log["blockHash"] = compute_hash("unsigned", served_log["blockHash"])
        return served_log


class HeaderHashReceiptsChain(OtherLogHashChain):
    """Only the logs within a receipt have another hash."""

    def _eth_getblockreceipts(self, reference):
        receipts = super()._eth_getblockreceipts(reference)
        return receipts and [
            item | {"blockHash": self.get_block_hash(int(item["blockNumber"], 16))} for item in receipts
        ]


class MigratedChain(IrregularChain):
    """Refuses the ranges that have blocks on both sides of block 1,700, with the text `error`."""

    def _eth_getlogs(self, log_filter):
        if int(log_filter.get("fromBlock", "0x0"), 16) < 1_700 <= int(log_filter.get("toBlock", "0x0"), 16):
            raise RpcError(self.error)
        return super()._eth_getlogs(log_filter)


class FalseCopyChain(IrregularChain):
    """Only `eth_getLogs` has a second log at the position of block 700's."""

    def _eth_getlogs(self, log_filter):
        logs = super()._eth_getlogs(log_filter)
        originals = [log for log in logs if log["blockNumber"] == hex(700)]
        return logs + [log | {"transactionHash": compute_hash("false")} for log in originals]


@pytest.fixture(scope="module")
def deployment(module_testbed):
    chains = {
        "other_hashes": OtherLogHashChain(finality_depth=18),  # The finalized block has a log.
        "other_inner_hashes": HeaderHashReceiptsChain(),
        "positions": IrregularChain(),
        "false_copy": FalseCopyChain(),
        "internal_error": MigratedChain(error="internal error"),
        "range_error": MigratedChain(error="block range is too wide"),
        "lost_headers": IrregularChain(lost_headers=range(900, 2_100), chain_options="chunk_size = 500"),
    }
    for block_number in 700, 2_996:
        log = chains["positions"].add_log(block_number, build_log(CONTRACT, "Ping()"))
        log.update(transactionIndex="0x0", logIndex="0x0")
    return start_irregular_indexer(module_testbed, chains), chains


@pytest.mark.parametrize(
    "name", ["other_inner_hashes", "positions", "internal_error", "range_error", "lost_headers"]
)
def test_chain_is_indexed_exactly(deployment, name):
    indexer, chains = deployment
    assert_follows_chain(indexer, name, chains[name])


def test_logs_without_the_hash_of_their_header_are_followed_through_a_reorg(deployment):
    indexer, chain = deployment[0], deployment[1]["other_hashes"]
    assert_follows_chain(indexer, "other_hashes", chain)
    chain.replace_branch(2_990, 3_012)
    assert_follows_chain(indexer, "other_hashes", chain)
    assert indexer.get_clients("other_hashes")[0].count_rollbacks() == 1


def test_second_log_at_a_position_stalls_the_chain_unless_the_receipts_have_it(deployment):
    status = deployment[0].wait_for_status(
        lambda status: "block_number 700" in (status["stall_reason"] or ""), "a stall", 60, "false_copy"
    )
    assert (status["watermark"] or 0) < 700
