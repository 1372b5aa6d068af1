"""Indexes that share memory agree with a dictionary, whatever happens to their records or to that memory."""

import asyncio
import fcntl
import os
from pathlib import Path
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import InlineBlob, ManifestEntry, RecordKind
from chainfill.metastore.snapshot import RollbackEntry
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.matching import Children
from chainfill.protocol import ChainUpdate
from chainfill.runtime import shared_memory
from chainfill.runtime.shared_memory import SharedMemory
from chainfill.storage import ObjectStoreError, child_index, child_set_loader
from chainfill.storage.child_index import ChildIndex
from chainfill.worker.chain_view import ChainView
from tests.coordinator.model import DEFINITION
from tests.model.logs.builders import Log, build_batch, stack_bytes

CHUNK_LENGTH = 16
ROOT, CHILD, GRANDCHILD = DEFINITION.sources
PARTS = replace(DEFINITION, version="parts", sources=(ROOT, CHILD, replace(CHILD, fingerprint="part")))
DIVIDED = replace(
    DEFINITION,
    sources=(replace(ROOT, part_indexes=(0,)), replace(CHILD, fingerprint="both", part_indexes=(1, 2))),
    divided=PARTS,
)
SOURCES = (CHILD.fingerprint, "part")
FIRST_BLOCK = CHILD.discovery_start_block


@pytest.fixture(autouse=True)
def use_short_chunks(monkeypatch):
    monkeypatch.setattr(child_set_loader, "CHUNK_LENGTH", CHUNK_LENGTH)
    monkeypatch.setattr(child_set_loader, "INDEX_FANOUT", 3)
    monkeypatch.setattr(child_index, "MAX_BATCH_RECORDS", 3)


class Blobs:
    """Of one process."""

    def __init__(self, directory):
        self.shared_memory = SharedMemory(directory)
        self.lost_blobs = []

    async def read_bytes(self, blob):
        await asyncio.sleep(0)
        if blob in self.lost_blobs:
            raise ObjectStoreError("key", "the object is lost")
        return blob.data


class History:
    def __init__(self, seed, address_count):
        self.random = Random(seed)
        self.addresses = [self.random.randbytes(20) for _ in range(address_count)]
        self.blocks = [[] for _ in range(FIRST_BLOCK)]
        """By block, each announcement's address and source index."""
        self.rollbacks = ()

    def extend(self, block_count):
        random = self.random
        for _ in range(block_count):
            addresses = random.choices(self.addresses, k=random.choice([0, 1, 3, 40]))
            self.blocks.append([(address, random.randrange(2)) for address in addresses])

    def roll_back(self, ancestor):
        del self.blocks[ancestor + 1 :]
        self.rollbacks += (RollbackEntry(len(self.rollbacks) + 1, ancestor, "reorg", 0.0, 1),)

    def build_record(self, first_block, last_block):
        rows = [(*row, block) for block in range(first_block, last_block + 1) for row in self.blocks[block]]
        children = Children(
            stack_bytes([row[0] for row in rows], 20),
            np.array([row[2] for row in rows], np.int64),
            np.array([row[1] for row in rows], np.uint8),
        )
        blob = InlineBlob(children.to_bytes()) if rows else None
        return ManifestEntry("", RecordKind.CHILDREN, first_block, last_block, b"", SOURCES, children=blob)

    def build_snapshot(self, definition):
        """Each has other record boundaries, as after a compaction."""
        width, stop = self.random.randint(1, 6), len(self.blocks)
        starts = range(FIRST_BLOCK, stop, width)
        records = tuple(self.build_record(start, min(start + width, stop) - 1) for start in starts)
        snapshot = ChainState().get_snapshot(definition)
        fields = {"branch_epoch": len(self.rollbacks), "rollbacks": self.rollbacks}
        return type(snapshot)(
            **vars(snapshot) | fields | {"partitions": {(RecordKind.CHILDREN, SOURCES): records}}
        )

    def check_set(self, child_set, source_indexes, last_block=MAX_BLOCK):
        expected = {}
        for block, rows in enumerate(self.blocks[: last_block + 1]):
            for address, source_index in rows:
                if source_index in source_indexes:
                    expected.setdefault(address, block)
        blocks = child_set.get_creation_blocks(stack_bytes(self.addresses, 20))
        blocks[blocks > last_block] = -1
        assert blocks.tolist() == [expected.get(address, -1) for address in self.addresses]
        block = self.random.randint(0, min(last_block, len(self.blocks)))
        visible = sorted(address for address, created in expected.items() if created <= block)
        assert sorted(map(bytes, child_set.get_addresses(block))) == visible
        assert child_set.count_children(block) == len(visible)

    def check_index(self, index, definition):
        indexes = {CHILD.fingerprint: [0], "part": [1], "both": [0, 1]}
        for fingerprint, child_set in index.get_child_sets(definition).items():
            self.check_set(child_set, indexes[fingerprint])
            assert child_set.tail_count < 2 * CHUNK_LENGTH


def list_memfds(index, definition):
    """The file and the key of each of the chunks that `index` uses."""
    with open("/proc/self/maps") as file:
        inodes = {int(line.split("-")[0], 16): line.split()[4] for line in file if "memfd:chainfill" in line}
    return [
        (inodes[chunk.creations.block_number.ctypes.data], chunk.key)
        for child_set in index.get_child_sets(definition).values()
        for chunk in child_set.sealed.chunks
    ]


@pytest.mark.slow
@pytest.mark.parametrize("address_count", [60, 600, 5_000])
async def test_indexes_agree_with_the_history_through_rollbacks_and_cancellations(tmp_path, address_count):
    history = History(address_count, address_count)
    random, indexes = history.random, [ChildIndex(Blobs(tmp_path)) for _ in range(3)]
    for _ in range(30):
        history.extend(random.randrange(12))
        index, definition = random.choice(indexes), random.choice([PARTS, DIVIDED])
        task = asyncio.create_task(index.synchronize(history.build_snapshot(definition)))
        if is_interrupted := random.random() < 0.3:
            for _ in range(random.randrange(60)):
                await asyncio.sleep(0)
            task.cancel()
        await asyncio.wait([task])
        if not is_interrupted:
            task.result()
            history.check_index(index, definition)
        frontier = index.coverage.get_frontier(PARTS, -1)
        if index.branch_epoch == len(history.rollbacks) and frontier >= 0:
            history.check_set(index.get_child_sets(PARTS)["part"], [1], frontier)
        if random.random() < 0.4:
            history.roll_back(max(FIRST_BLOCK, len(history.blocks) - random.choice([2, 5, 25])) - 1)


@pytest.mark.slow
@pytest.mark.parametrize("address_count", [300, 5_000])
async def test_processes_hold_one_copy_whatever_their_records_and_rollbacks(tmp_path, address_count):
    history, indexes = History(1, address_count), [ChildIndex(Blobs(tmp_path)) for _ in range(3)]
    history.extend(30)
    await indexes[0].synchronize(history.build_snapshot(DIVIDED))
    history.roll_back(FIRST_BLOCK + 20)
    history.extend(30)
    await asyncio.gather(*(index.synchronize(history.build_snapshot(DIVIDED)) for index in indexes))
    for definition in PARTS, DIVIDED:
        memfds = [list_memfds(index, definition) for index in indexes]
        assert len(memfds[0]) > 8
        assert memfds[0] == memfds[1] == memfds[2]


@pytest.mark.parametrize("step_count", [1, 2, 4, 7])
async def test_a_rollback_overtakes_a_load(tmp_path, step_count, monkeypatch):
    history, blobs = History(step_count, 2_000), Blobs(tmp_path)
    index, obtain_array, calls = ChildIndex(blobs), blobs.shared_memory.obtain_array, []
    history.extend(40)
    records = history.build_snapshot(PARTS).get_records(RecordKind.CHILDREN)

    async def obtain_array_during_rollback(*arguments):
        calls.append(None)
        if len(calls) == step_count:
            history.roll_back(FIRST_BLOCK + 3)
            index.roll_back(1, FIRST_BLOCK + 3)
        return await obtain_array(*arguments)

    monkeypatch.setattr(blobs.shared_memory, "obtain_array", obtain_array_during_rollback)
    index.add_definition(PARTS)
    assert await index.load(records) == []
    assert index.coverage.get_frontier(PARTS, -1) <= FIRST_BLOCK + 3
    history.extend(20)
    await index.synchronize(history.build_snapshot(PARTS))
    history.check_index(index, PARTS)


async def test_children_above_a_lost_record_stay_out_of_private_memory(tmp_path):
    history, blobs = History(3, 5_000), Blobs(tmp_path)
    history.extend(90)
    index, records = ChildIndex(blobs), [history.build_record(*[FIRST_BLOCK + n] * 2) for n in range(90)]
    lost = next(record for record in records[10:] if record.children)
    blobs.lost_blobs.append(lost.children)
    index.add_definition(PARTS)
    assert len(await index.load(records)) == 1
    assert index.coverage.get_frontier(PARTS, -1) == lost.first_block - 1
    assert all(item.tail_count < 5 * CHUNK_LENGTH for item in index.get_child_sets(PARTS).values())
    blobs.lost_blobs.clear()
    assert await index.load(records) == []
    history.check_index(index, PARTS)


async def test_logs_match_sealed_children_from_their_creation_blocks(tmp_path):
    history, index = History(6, 1_500), ChildIndex(Blobs(tmp_path))
    history.extend(90)
    await index.synchronize(history.build_snapshot(PARTS))
    index.truncate(FIRST_BLOCK + 80)
    matcher, block = index.create_matcher(PARTS), FIRST_BLOCK + 60
    assert len(matcher.child_sets["part"].sealed.indexes) > 1
    topics = (CHILD.events[0].topic0,)
    logs = build_batch([Log(block, address=address, topics=topics) for address in history.addresses])
    announced = {row for rows in history.blocks[: block + 1] for row in rows}
    expected = [2 * ((item, 0) in announced) + 4 * ((item, 1) in announced) for item in history.addresses]
    assert matcher.match(logs, 0b110).tolist() == expected


async def test_sealed_sets_tell_whether_they_have_a_common_child(tmp_path):
    sealed_sets = []
    for seed in 7, 8:
        history, index = History(seed, 300), ChildIndex(Blobs(tmp_path))
        history.extend(30)
        await index.synchronize(history.build_snapshot(PARTS))
        sealed_sets += (child_set.sealed for child_set in index.get_child_sets(PARTS).values())
    assert [sealed_sets[0].has_common_child(other) for other in sealed_sets[1:]] == [True, False, False]


async def test_an_earlier_announcement_moves_a_sealed_child(tmp_path):
    history, index = History(4, 2_000), ChildIndex(Blobs(tmp_path))
    history.extend(30)
    await index.synchronize(history.build_snapshot(PARTS))
    child_set = index.get_child_sets(PARTS)["part"]
    address = child_set.sealed.chunks[-2].creations.address[-1:].copy()
    child_set.add(address, np.array([FIRST_BLOCK]))
    history.blocks[FIRST_BLOCK].append((address.tobytes(), 1))
    history.check_set(child_set, [1])


async def test_divisions_of_one_source_keep_their_children_apart(tmp_path):
    history, index = History(5, 2_000), ChildIndex(Blobs(tmp_path))
    history.extend(10)
    other = replace(DIVIDED, sources=(DIVIDED.sources[0], replace(DIVIDED.sources[1], part_indexes=(2,))))
    for definition, source_indexes in [(DIVIDED, [0, 1]), (other, [1])]:
        await index.synchronize(history.build_snapshot(definition))
        history.check_set(index.create_matcher(definition).child_sets["both"], source_indexes)


def fill_with_sevens(array):
    array[:] = 7


async def test_shared_memory_cannot_be_changed_and_outlives_its_builder(tmp_path):
    array = await SharedMemory(tmp_path).obtain_array("key", 100, fill_with_sevens)
    [holder] = (tmp_path / "key").iterdir()
    with open("/proc/{}/fd/{}".format(*holder.name.split("-")), "r+b", buffering=0) as file:
        for damage in lambda: file.write(b"x"), lambda: file.truncate(1):
            with pytest.raises(PermissionError):
                damage()
    found = SharedMemory(tmp_path).find_array("key", 100)
    del array
    assert found.tolist() == [7] * 100


@pytest.mark.parametrize("defect", ["half-written", "other key", "other size", "no memfd", "no process"])
async def test_a_wrong_holder_is_ignored(tmp_path, defect):
    name = "chainfill-other" if defect == "other key" else "chainfill-key"
    descriptor = os.memfd_create(name, os.MFD_ALLOW_SEALING)
    os.ftruncate(descriptor, 50 if defect == "other size" else 100)
    if defect != "half-written":
        fcntl.fcntl(
            descriptor, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SHRINK
        )
    holder = {"no memfd": f"{os.getpid()}-1", "no process": "0-5"}.get(defect, f"{os.getpid()}-{descriptor}")
    (tmp_path / "key").mkdir()
    (tmp_path / "key" / holder).touch()
    assert (await SharedMemory(tmp_path).obtain_array("key", 100, fill_with_sevens)).tolist() == [7] * 100
    os.close(descriptor)


async def test_a_holder_is_listed_although_its_new_directory_is_removed(tmp_path, monkeypatch):
    create_directory, calls = Path.mkdir, []

    def create_and_remove_directory(path, **options):
        create_directory(path, **options)
        calls.append(path)
        if len(calls) in (1, 3):
            path.rmdir()

    monkeypatch.setattr(Path, "mkdir", create_and_remove_directory)
    array = await SharedMemory(tmp_path).obtain_array("key", 100, fill_with_sevens)
    assert len(calls) == 4
    assert SharedMemory(tmp_path).find_array("key", 100).tolist() == array.tolist()


async def test_a_paused_builder_or_an_unusable_directory_only_costs_a_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_memory, "BUILDER_TIMEOUT_SECONDS", 0.03)
    memory = SharedMemory(tmp_path)
    await memory.obtain_array("first", 100, fill_with_sevens)
    (tmp_path / "key").mkdir()
    fcntl.flock(lock := os.open(tmp_path / "key", os.O_RDONLY), fcntl.LOCK_EX)
    (tmp_path / "file").touch()
    for item in memory, SharedMemory(tmp_path / "file"):
        assert (await item.obtain_array("key", 100, fill_with_sevens)).tolist() == [7] * 100
    os.close(lock)


async def test_sets_of_other_definitions_are_freed_and_loaded_again_for_their_matchers(tmp_path):
    history, index = History(1, 600), ChildIndex(Blobs(tmp_path))
    history.extend(30)
    await index.synchronize(history.build_snapshot(DIVIDED))
    child_sets = index.get_child_sets(PARTS) | index.get_child_sets(DIVIDED)
    assert all(child_set.sealed.chunks for child_set in child_sets.values())

    index.retain_definitions([DEFINITION])

    assert [key for key, child_set in child_sets.items() if len(child_set)] == [CHILD.fingerprint]
    assert index.coverage.get_frontier(PARTS, -1) < FIRST_BLOCK
    history.check_set(child_sets[CHILD.fingerprint], [0])
    history.roll_back(FIRST_BLOCK + 20)
    history.extend(10)
    await index.synchronize(history.build_snapshot(DIVIDED))
    for key, source_indexes in {CHILD.fingerprint: [0], "part": [1], "both": [0, 1]}.items():
        history.check_set(child_sets[key], source_indexes)


async def test_no_set_is_freed_during_an_update(tmp_path):
    history, index = History(2, 600), ChildIndex(Blobs(tmp_path))
    history.extend(30)
    task = asyncio.create_task(index.synchronize(history.build_snapshot(DIVIDED)))
    while not task.done():
        index.retain_definitions([])
        await asyncio.sleep(0)
    await task
    history.check_index(index, DIVIDED)


async def test_worker_keeps_and_reports_the_children_of_its_last_session_and_of_its_tasks(tmp_path):
    history, view = History(3, 600), ChainView(Blobs(tmp_path))
    history.extend(30)
    last_block = len(history.blocks) - 1

    def start_session(definitions, task_versions):
        view.apply_update(ChainUpdate("test", definitions, 0, None, "", 0, []))
        frontiers = view.start_session(task_versions).frontiers
        return {key for key, frontier in frontiers.items() if frontier == last_block}

    view.apply_update(ChainUpdate("test", [PARTS], 0, None, "", 0, []))
    await view.children.load([history.build_record(FIRST_BLOCK, last_block)])
    assert start_session([], set()) == set(SOURCES)
    assert start_session([], set()) == set(SOURCES)
    assert start_session([DEFINITION], {PARTS.version}) == set(SOURCES)
    assert start_session([DEFINITION], set()) == {CHILD.fingerprint}
    assert len(view.children.get_child_sets(PARTS)["part"]) == 0
