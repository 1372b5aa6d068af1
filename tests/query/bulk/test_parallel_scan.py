from contextlib import aclosing
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from chainfill.query.filters import build_event_filter
from chainfill.query.positions import Position, ScanRange
from chainfill.query.readers import partitions
from chainfill.query.readers.parallel_scan import ParallelScan
from chainfill.query.readers.tasks import Encoder, ScanTask
from tests.model.abi.generators import encode_log
from tests.query.bulk.local_readers import LocalReaders
from tests.query.stored_chain import StoredChain, parse_definition

DEFINITION = parse_definition('[sources.Pool]\nevents = ["Sync(uint8 value)"]\nchains.test.addresses = "*"')


class LogIndexEncoder(Encoder):
    def convert_logs(self, logs, finalized_block):
        return logs.log_index

    def serialize_batches(self, batches):
        return [batch.tobytes() for batch in batches]


@pytest.fixture
def logs():
    """A third are in one block, and blocks 400 to 599 have none."""
    random = Random(1)
    blocks = sorted(
        random.choice([50, random.randrange(400), random.randrange(600, 1000)]) for _ in range(15000)
    )
    template = encode_log(DEFINITION.sources[0].events[0], [1], transaction_index=0)
    return [replace(template, block_number=block, log_index=index) for index, block in enumerate(blocks)]


@pytest.fixture
async def task(tmp_path, logs):
    chain = StoredChain(tmp_path, DEFINITION, 999)
    for first in range(0, 1000, 100):
        await chain.add_record(
            [log for log in logs if 0 <= log.block_number - first < 100], first, first + 99
        )
    return ScanTask(chain.snapshot, build_event_filter(DEFINITION), ScanRange(0, 999), LogIndexEncoder())


def get_position(log):
    return Position(log.block_number, 0, log.log_index)


@pytest.mark.slow
async def test_partitions_hold_each_row_of_the_range_once_and_in_order(tmp_path, task, logs, monkeypatch):
    monkeypatch.setattr("chainfill.query.scan.scanner.BATCH_ROWS", 100)
    random, readers = Random(2), LocalReaders(tmp_path)
    remainder_count = 0
    for _ in range(60):
        monkeypatch.setattr(partitions, "MIN_PARTITION_ROWS", random.choice([200, 3000, 100_000]))
        monkeypatch.setattr(LogIndexEncoder, "partition_bytes", random.choice([1, 2000, 1 << 20]))
        first_block, last_block = random.choice([0, random.randrange(1000)]), random.randrange(1000)
        descending, after = random.random() < 0.5, random.choice([None, get_position(random.choice(logs))])
        scan_range = ScanRange(first_block, last_block, descending, after)
        expected = [log for log in logs if first_block <= log.block_number <= last_block]
        if descending:
            expected = [log for log in reversed(expected) if after is None or get_position(log) < after]
        else:
            expected = [log for log in expected if after is None or get_position(log) > after]
        scan = ParallelScan(task._replace(scan_range=scan_range), readers)
        results = [partition async for partition in scan.stream_partitions(may_stop_early=True)]
        content = b"".join(buffer for partition in results for buffer in partition.buffers)
        assert np.frombuffer(content, np.uint32).tolist() == [log.log_index for log in expected], scan_range
        remainder_count += sum(partition.remainder is not None for partition in results)
    assert remainder_count


async def test_consumer_that_stops_after_one_partition_causes_one_read(tmp_path, task, monkeypatch):
    monkeypatch.setattr(partitions, "MIN_PARTITION_ROWS", 100)
    readers = LocalReaders(tmp_path)
    async with aclosing(ParallelScan(task, readers).stream_partitions(may_stop_early=True)) as stream:
        assert (await anext(stream)).batch_bytes < 1000
    assert (readers.task_count, readers.scan_count) == (1, 0)
