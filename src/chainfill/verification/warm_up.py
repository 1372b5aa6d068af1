"""Loads the kernels of `verify_block`, which would otherwise block an event loop."""

from chainfill.model.logs.content import have_equal_rows, pair_rows
from chainfill.rpc.headers import ZERO_HASH, BlockHeader
from chainfill.rpc.parser.receipts import convert_receipts
from chainfill.verification.comparison import BlockTimestamps, hash_logs
from chainfill.verification.receipts_root import compute_blooms, compute_receipts_root
from chainfill.verification.structure import find_defects


def warm_up_verification() -> None:
    receipts = convert_receipts([{"logs": []}])
    compute_receipts_root(receipts)
    compute_blooms(receipts)
    hash_logs(receipts.logs)
    BlockTimestamps().add_logs(receipts.logs)
    have_equal_rows(receipts.logs, receipts.logs)
    pair_rows(receipts.logs, receipts.logs)
    find_defects(BlockHeader(0, ZERO_HASH, ZERO_HASH, 0), receipts)
