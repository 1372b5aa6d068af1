"""Assertions that compare a running indexer with the simulator."""

from chainfill.testbed.timeline import strip_finalized_label
from chainfill.testbed.verification import GroundTruthMismatchError, split_blocks, verify_ranges

DECODED_BLOCK_COUNT = 100
UNDETECTABLE_OMISSION = {"share": 0.001}
"""An entry of `log_faults`. The receipts and headers omit the same logs as `eth_getLogs`."""


def require_equal(description, actual, expected):
    if actual != expected:
        raise GroundTruthMismatchError(f"{description}: {str(actual)[:500]}, expected {str(expected)[:500]}")


def assert_matches_ground_truth(indexer, chain, timeout=180):
    """Pause `chain` (a `SimulatorClient`) and compare all events and children through its head.

    Every difference raises `GroundTruthMismatchError`. Returns the ground truth.
    """
    head_block = indexer.wait_for_paused_head(chain, timeout)["watermark"]
    clients = indexer.get_clients(chain.chain)
    truth = chain.get("truth")

    event_count = verify_ranges(clients, [chain], split_blocks(0, head_block, 6), thread_count=3)
    require_equal("streamed events", event_count, truth["event_count"])

    first_block = max(0, head_block - DECODED_BLOCK_COUNT)
    events = clients[-1].list_events(from_block=first_block, to_block=head_block, timeout=30)
    expected_events = chain.list_events(from_block=first_block)
    require_equal("decoded events", [strip_finalized_label(event) for event in events], expected_events)

    children = {
        (child["source"], child["address"], child["parent"], child["creation_block"])
        for child in clients[0].list_children(to_block=head_block, timeout=30)
    }
    expected_children = {
        (child["source"], child["address"], child["parent"], child["creation_block"])
        for child in chain.list_children()
    }
    require_equal("children that are extra or missing", children ^ expected_children, set())

    status = clients[0].get_status()
    for key in ("event_count", "child_count"):
        require_equal(f"{key} in the status", status[key], truth[key])
    return truth
