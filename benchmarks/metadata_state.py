"""Time the passes over all records of a 20-billion-event chain, without any process or I/O.

python -m benchmarks.metadata_state
"""

import contextlib
import random
import time
from collections import defaultdict

import msgspec
import psutil

from chainfill.coordinator.maintenance.replication.planner import ClusterView, ReplicationPlanner
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import AddRecord, ManifestEntry, Mutation, ObjectBlob, RecordKind, RowCount
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.object_store.replicated.messages import Inventory, InventoryVersion, NodeStatus
from chainfill.storage.object_store.replicated.placement import build_copysets

RECORD_COUNT = 88_000
RECORDS_PER_ENTRY = 100
BLOCKS_PER_RECORD = 8_000
SOURCES = tuple(random.randbytes(8).hex() for _ in range(6))
NODES = tuple(
    StorageNode(f"s{index}", f"host{index}:1", random.getrandbits(48), f"zone{index % 3}")
    for index in range(150)
)


@contextlib.contextmanager
def measure_step(name):
    start_time, start_bytes = time.process_time(), psutil.Process().memory_info().rss
    yield
    added_bytes = psutil.Process().memory_info().rss - start_bytes
    print(
        f"{name + ':':<48}{time.process_time() - start_time:6.2f} CPU s{added_bytes >> 20:6} MiB", flush=True
    )


def build_record(index, copysets):
    record_id, last_block = random.randbytes(8).hex(), (index + 1) * BLOCKS_PER_RECORD - 1
    checksums, size = [random.getrandbits(64) for _ in range(3)], random.randrange(10_000_000, 20_000_000)
    disk_ids = tuple(node.disk_id for node in random.sample(random.choice(copysets), 3))
    key = f"sim-424242.0123456789ab/0/{record_id}.parquet"
    return ManifestEntry(
        record_id,
        RecordKind.EVENTS,
        index * BLOCKS_PER_RECORD,
        last_block,
        random.randbytes(32),
        SOURCES,
        ObjectBlob(key, size, checksums[0], 9_000, checksums[1], size * 9 // 10, disk_ids),
        row_counts=tuple(RowCount(last_block, 1 << bit, random.randrange(75_000)) for bit in range(6)),
        first_timestamp=1_000_000_000 + last_block,
        last_timestamp=1_000_000_001 + last_block,
        content_digest=checksums[2],
    )


def measure_state():
    copysets, state, decoder = build_copysets(NODES, 3), ChainState(), msgspec.msgpack.Decoder(list[Mutation])
    entries = [
        msgspec.msgpack.encode(
            [
                AddRecord(build_record(index, copysets), ())
                for index in range(start, start + RECORDS_PER_ENTRY)
            ]
        )
        for start in range(0, RECORD_COUNT, RECORDS_PER_ENTRY)
    ]
    with measure_step("apply the log"):
        for payload in entries:
            state.apply(state.sequence + 1, decoder.decode(payload))
    with measure_step("encode a checkpoint"):
        checkpoint = state.encode_checkpoint()
    with measure_step("decode it"):
        restored = ChainState.decode_checkpoint(state.sequence, checkpoint)
    assert restored.records == state.records
    return list(state.objects.blobs.values())


def measure_planner(blobs):
    keys = defaultdict(set)
    for blob in blobs:
        for disk_id in blob.disk_ids:
            keys[disk_id].add(blob.key)
    lost = {node for node in NODES if node.zone == "zone0"}
    added = StorageNode("added", "added:1", 1, "zone0")
    scenarios = {
        "all copies are present": (NODES, set(), set()),
        "a node was added": ((*NODES, added), set(), set()),
        "a zone is silent": (NODES, lost, set()),
        "a zone is given up": (NODES, lost, lost),
    }
    for name, (nodes, silent, given_up) in scenarios.items():
        inventories = {
            node: Inventory(
                NodeStatus(node.disk_id, "", 1 << 40), InventoryVersion("", 0), keys[node.disk_id]
            )
            for node in nodes
            if node not in silent
        }
        with measure_step(f"plan copies: {name}"):
            plan = ReplicationPlanner(blobs, ClusterView(nodes, inventories, given_up), 3).build_plan(True)
        print(f"  {len(plan.transfers)} transfers, {plan.under_replicated_count} objects lack a copy")


if __name__ == "__main__":
    measure_planner(measure_state())
