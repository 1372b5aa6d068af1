"""A reader encodes large logs a few at a time."""

import pytest

from chainfill.query.filters import build_event_filter
from chainfill.query.positions import ScanRange
from chainfill.query.readers.tasks import MAX_ENCODED_DATA_BYTES, Encoder, ScanTask
from chainfill.query.sql.table_encoder import MAX_JOINED_DATA_BYTES
from chainfill.query.sql.tasks import FragmentClient, GroupTask
from tests.model.logs.builders import Log
from tests.query.stored_chain import StoredChain, parse_definition

SOURCE = '[sources.Notes]\nevents = ["Note(bytes content)"]\nchains.test = { addresses = "*" }'
BLOCKS = list(range(1, 41))


class RecordingEncoder(Encoder):
    partition_bytes = 1 << 30

    def __init__(self):
        self.blocks, self.data_sizes = [], []

    def convert_logs(self, logs, finalized_block):
        self.blocks += logs.block_number.tolist()
        self.data_sizes.append(logs.data_size)
        return logs

    def serialize_batches(self, batches):
        return [b"rows"]


@pytest.fixture
async def chain(tmp_path):
    chain = StoredChain(tmp_path, parse_definition(SOURCE), 100)
    topics = (chain.definition.sources[0].events[0].topic0,)
    logs = [Log(number, topics=topics, data=bytes(1 << 20), source_mask=1) for number in BLOCKS]
    await chain.add_record(logs, 0, 100)
    return chain


def build_task(chain, descending=False):
    event_filter = build_event_filter(chain.definition)
    return ScanTask(chain.snapshot, event_filter, ScanRange(0, 100, descending), RecordingEncoder())


@pytest.mark.parametrize("descending", [False, True])
async def test_partition_is_encoded_in_limited_batches(chain, descending):
    task = build_task(chain, descending)
    await task.run(chain.scanner)
    assert task.encoder.blocks == sorted(BLOCKS, reverse=descending)
    assert max(task.encoder.data_sizes) <= MAX_ENCODED_DATA_BYTES


async def test_group_joins_only_small_batches(chain, monkeypatch):
    async def join_batches(fragment, batches):
        return b"".join([batch async for batch in batches])

    monkeypatch.setattr(FragmentClient, "run_fragment", join_batches)
    task = build_task(chain)
    await GroupTask(b"", task.select_ranges([task.scan_range]), 1 << 20, False).run(chain.scanner)
    assert task.encoder.blocks == BLOCKS
    assert max(task.encoder.data_sizes) <= MAX_ENCODED_DATA_BYTES + MAX_JOINED_DATA_BYTES
