from chainfill.coordinator.head.inline_budget import BURST_BYTES, InlineBudget

SECONDS = 1000


def count_inline_bytes(blob_bytes, blobs_per_second):
    budget, byte_count = InlineBudget(), 0
    for index in range(SECONDS * blobs_per_second):
        now = index / blobs_per_second
        if blob_bytes <= budget.get_max_blob_bytes(0, now):
            byte_count += blob_bytes
        budget.record_bytes(blob_bytes, now)
    return byte_count


def test_only_a_chain_above_the_rate_writes_objects():
    assert count_inline_bytes(30_000, 1) == 30_000 * SECONDS
    assert BURST_BYTES < count_inline_bytes(100_000, 5) < 1.1 * BURST_BYTES
