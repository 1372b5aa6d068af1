"""When the leader forgets what it knows about a wrong block."""

from chainfill.coordinator.maintenance.verification.wrong_blocks import MAX_REPAIR_COUNT, WrongBlocks
from chainfill.metastore.chain_state import ChainState
from chainfill.protocol import VerificationReport, WrongBlock
from chainfill.rpc.endpoints.findings import ReferenceLog

VERSION = "version"


def record_repairs(wrong_blocks, numbers, count=MAX_REPAIR_COUNT):
    blocks = [WrongBlock(ReferenceLog(number, b"", None), (0, b"")) for number in numbers]
    report = VerificationReport("report", "task", wrong_blocks=blocks, repaired_blocks=numbers)
    for _ in range(count):
        wrong_blocks.record_report(VERSION, report)


def test_only_the_forgotten_blocks_lose_their_settled_logs_and_repair_counts():
    wrong_blocks = WrongBlocks(ChainState())
    record_repairs(wrong_blocks, [4, 5, 6, 7])

    wrong_blocks.forget_blocks(5, 6)

    assert list(wrong_blocks.get_settled_logs(VERSION, 0, 10)) == [4, 7]
    assert list(filter(wrong_blocks.is_repairable, range(4, 8))) == [5, 6]


def test_block_at_the_repair_limit_gets_exactly_one_more_repair():
    wrong_blocks = WrongBlocks(ChainState())
    record_repairs(wrong_blocks, [5])

    wrong_blocks.allow_next_repair()
    assert wrong_blocks.is_repairable(5)
    record_repairs(wrong_blocks, [5], count=1)
    assert not wrong_blocks.is_repairable(5)
