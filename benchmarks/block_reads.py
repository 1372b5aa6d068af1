"""Measures the CPU time that the leader takes to read, prove and encode new blocks, without the commit.

python -m benchmarks.block_reads --events-per-block 20
python -m benchmarks.block_reads --events-per-block 1000 --blocks-per-read 25 --chain-id 56
"""

import tempfile
import time
from contextlib import closing
from pathlib import Path

import typer
import uvloop

from chainfill.ingest.head.reader import HeadReader, HeadRequest
from chainfill.metastore.manifest import RecordKind
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config import load_config
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.log_filter import build_head_filter
from chainfill.storage.record_builder import RecordBuilder
from chainfill.testbed.simulator import Simulator
from chainfill.worker.warm_up import WARM_UP_STEPS

FIRST_BLOCK = 301
WARM_UP_READ_COUNT = 40


async def read_blocks(chain, read_count: int, blocks_per_read: int) -> None:
    log_filter, seconds, log_count = build_head_filter(chain.definition.sources), [0.0, 0.0, 0.0], 0
    async with RpcTransport() as transport:
        with closing(LocalPermitSource({chain.definition.name: chain})) as permits:
            reader = HeadReader(client := ChainClient(chain, transport, permits))
            for index in range(-WARM_UP_READ_COUNT, read_count):
                first_block = FIRST_BLOCK + max(0, index) * blocks_per_read
                times = [time.process_time()]
                headers = await client.get_headers(range(first_block, first_block + blocks_per_read), 0)
                times.append(time.process_time())
                read = await reader.fetch_logs(HeadRequest(headers, log_filter), 0)
                times.append(time.process_time())
                builder = RecordBuilder(RecordKind.EVENTS, ("source",), first_block, 256 << 10, True)
                builder.append(read.logs, headers[-1].number, headers[-1].hash)
                builder.finish()
                times.append(time.process_time())
                assert read.level is AssuranceLevel.PROVEN
                if index >= 0:
                    seconds = [total + times[step + 1] - times[step] for step, total in enumerate(seconds)]
                    log_count += len(read.logs)
    headers, logs, record = (1e6 * total / read_count / blocks_per_read for total in seconds)
    print(
        f"µs of CPU a block: {headers:,.0f} for its header, {logs:,.0f} for its logs, {record:,.0f} for its "
        f"record; {1e6 * sum(seconds) / log_count:.2f} a log"
    )


def run_benchmark(
    events_per_block: int = 20, blocks_per_read: int = 1, block_count: int = 1_000, chain_id: int = 424_242
) -> None:
    settings = {
        "chain.chain_id": chain_id,
        "chain.block_count": FIRST_BLOCK - 1,
        "chain.event_count": 1_000,
        "chain.child_count": 20,
        "chain.block_time": 0,
        "chain.live_events_per_block": events_per_block,
        "provider.real_blooms": True,
        "provider.requests_per_second": None,
    }
    for step in WARM_UP_STEPS:
        step()
    with (
        tempfile.TemporaryDirectory() as directory,
        Simulator(Path(directory), "small", settings, node_count=2) as simulator,
    ):
        simulator.chain.run_action("mine", blocks=block_count + blocks_per_read)
        [chain] = load_config(simulator.config_path).chains.values()
        uvloop.run(read_blocks(chain, block_count // blocks_per_read, blocks_per_read))


if __name__ == "__main__":
    typer.run(run_benchmark)
