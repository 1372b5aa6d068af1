"""Time a new block from its production to its events in the stream and its rows in PostgreSQL.

    python -m benchmarks.block_to_row [--polls] [--executable OTHER/bin/chainfill]

The provider is behind a TCP proxy with a round trip and a bandwidth. A subscription's announcement takes half
a round trip and the receipts one, plus their transfer: that is the minimum for a proven block.
"""

import argparse
import asyncio
import contextlib
import json
import re
import secrets
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import numpy as np
import psycopg

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.http import request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.postgres import PostgresServer
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import verify_blocks
from chainfill.testbed.waiting import wait_until

HISTORY_BLOCKS = 2000
WARM_UP_SECONDS = 15
POLL_SECONDS = 0.002


class DelayProxy:
    """All connections share the bandwidth of each direction. A new connection costs no handshake."""

    def __init__(self, target_port, round_trip, bytes_per_second):
        self._target_port, self._delay, self._rate = target_port, round_trip / 2, bytes_per_second
        self._busy_times = {"up": 0.0, "down": 0.0}
        self.byte_counts = {"up": 0, "down": 0}
        loop = asyncio.new_event_loop()
        self._server = loop.run_until_complete(asyncio.start_server(self._serve_connection, "127.0.0.1"))
        self.port = self._server.sockets[0].getsockname()[1]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def _serve_connection(self, reader, writer):
        with contextlib.suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self._target_port)
            await asyncio.gather(
                self._forward(reader, target_writer, "up"), self._forward(target_reader, writer, "down")
            )

    async def _forward(self, reader, writer, direction):
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 14):
                self.byte_counts[direction] += len(chunk)
                self._busy_times[direction] = (
                    max(self._busy_times[direction], loop.time()) + len(chunk) / self._rate
                )
                loop.call_at(self._busy_times[direction] + self._delay, _write_chunk, writer, chunk)
        loop.call_at(max(self._busy_times[direction], loop.time()) + 2 * self._delay, writer.close)


def _write_chunk(writer, chunk):
    if not writer.is_closing():
        writer.write(chunk)


def read_watermark(connection):
    with contextlib.suppress(psycopg.errors.UndefinedTable):
        return (connection.execute("SELECT watermark FROM chainfill.chains").fetchone() or [None])[0]
    return None


def record_row_times(connection, end_time):
    """Return (time, watermark) for each change."""
    samples = [(0.0, -1)]
    while time.time() < end_time:
        if (watermark := read_watermark(connection)) != samples[-1][1]:
            samples.append((time.time(), watermark))
        time.sleep(POLL_SECONDS)
    return samples[1:]


async def record_stream_times(url, first_block, end_time):
    samples = []
    with contextlib.suppress(TimeoutError):
        async with (
            asyncio.timeout(end_time - time.time()),
            aiohttp.ClientSession() as http,
            http.get(url, params={"from_block": first_block}, read_bufsize=1 << 26) as response,
        ):
            async for line in response.content:
                now = time.time()
                if line.startswith(b"data: ") and (events := json.loads(line[6:]).get("events")):
                    samples.append((now, events[-1]["block_number"]))
    return samples


def describe_delays(samples, blocks, production_times):
    times, watermarks = np.array(samples).T
    if watermarks[-1] < blocks[-1]:
        return f"{blocks[-1] - watermarks[-1]:.0f} blocks behind at the end"
    delays = 1000 * (times[np.searchsorted(watermarks, blocks)] - production_times)
    return f"p50 {np.median(delays):.0f} ms, p99 {np.percentile(delays, 99):.0f} ms"


async def measure_receipts_size(url, block):
    """Return the compressed size, which is what the link has to carry."""
    call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getBlockReceipts", "params": [hex(block)]}
    async with (
        aiohttp.ClientSession(auto_decompress=False) as http,
        http.post(url, json=call, headers={"Accept-Encoding": "gzip"}) as response,
    ):
        return len(await response.read())


def measure_run(options, directory):
    seed = options.seed or secrets.randbelow(2**31)
    settings = {
        "chain.block_count": HISTORY_BLOCKS,
        "chain.event_count": 20_000,
        "chain.child_count": 100,
        "chain.block_time": options.block_time,
        "chain.live_events_per_block": options.events,
        "chain.reorg_interval": 0,
        "chain.switch_reorg_depth": 0,
        "provider.latency_ms": 0,
        "provider.tail_share": 0,
        "provider.requests_per_second": None,
        "provider.gzip": True,
    }
    with contextlib.ExitStack() as stack:
        arguments = [f"--set={item}" for item in options.set]
        simulator = stack.enter_context(
            Simulator(directory, "small", settings, seed=seed, arguments=arguments)
        )
        proxy = DelayProxy(
            urlsplit(simulator.url).port, options.round_trip_ms / 1000, options.megabytes * 1e6
        )
        address = f"127.0.0.1:{proxy.port}/rpc/sim/0"
        websocket = "" if options.polls else f', websocket_url = "ws://{address}"'
        config = simulator.config_path
        config.write_text(
            re.sub(
                "rpc_urls = .*", f'rpc_urls = [{{ url = "http://{address}"{websocket} }}]', config.read_text()
            )
        )
        indexer = stack.enter_context(
            Indexer(config, directory, options.mode, 1, executable=options.executable)
        )
        server = stack.enter_context(PostgresServer(directory))
        connection = stack.enter_context(psycopg.connect(server.url, autocommit=True))
        indexer.start().wait_for_head(300)
        command = [str(options.executable)] if options.executable else [*CHAINFILL_COMMAND]
        command += ["sink", "postgres", server.url, "--url", indexer.api.url]
        stack.callback(BackgroundProcess(command, directory / "sink.log").stop)
        wait_until(lambda: (read_watermark(connection) or 0) > HISTORY_BLOCKS, "the initial load", 300)
        time.sleep(WARM_UP_SECONDS)

        first_block = simulator.chain.get_status()["head_block"] + round(1 / options.block_time) + 1
        blocks = first_block + np.arange(round(options.seconds / options.block_time))
        genesis_time = request_json(f"{simulator.url}/control")["genesis_time"]
        production_times = genesis_time + (blocks - HISTORY_BLOCKS) * options.block_time
        end_time, start_time, start_bytes = production_times[-1] + 4, time.time(), proxy.byte_counts["down"]
        simulator.chain.post("counters/reset")

        async def record_times():
            return await asyncio.gather(
                record_stream_times(f"{indexer.api.url}/v1/chains/sim/stream", first_block - 30, end_time),
                asyncio.to_thread(record_row_times, connection, end_time),
            )

        stream_samples, row_samples = asyncio.run(record_times())
        block_count = (time.time() - start_time) / options.block_time
        received_bytes = (proxy.byte_counts["down"] - start_bytes) / block_count
        calls = simulator.chain.get("counters")["calls_by_method"]
        head_block = indexer.wait_for_paused_head(simulator.chain)["watermark"]
        wait_until(lambda: read_watermark(connection) == head_block, "the last rows")
        names = connection.execute("SELECT table_name FROM chainfill.tables").fetchall()
        row_count = sum(
            connection.execute(f"SELECT count(*) FROM sim.{name}").fetchone()[0] for (name,) in names
        )
        if row_count != (expected := simulator.chain.get("truth")["event_count"]):
            raise ChainfillError(f"the copy has {row_count} rows, expected {expected}")
        verify_blocks([indexer.api], simulator.chain, head_block, 1)
        sizes = [
            asyncio.run(measure_receipts_size(f"{simulator.url}/", int(block))) for block in blocks[::10]
        ]
        minimum = 1.5 * options.round_trip_ms + np.median(sizes) / options.megabytes / 1000
        print(
            f"seed {seed}: {received_bytes / 1000:.0f} kB a block; calls a block: "
            f"{ ({method: round(count / block_count, 2) for method, count in calls.items() if count}) }\n"
            f"minimum {minimum:.0f} ms; stream {describe_delays(stream_samples, blocks, production_times)}; "
            f"PostgreSQL {describe_delays(row_samples, blocks, production_times)}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--block-time", type=float, default=0.2)
    parser.add_argument("--events", type=float, default=300, help="in each block")
    parser.add_argument("--round-trip-ms", type=float, default=150)
    parser.add_argument("--megabytes", type=float, default=3, help="a second, in each direction")
    parser.add_argument("--polls", action="store_true", help="configure no websocket_url")
    parser.add_argument("--executable", type=Path, help="the chainfill command of another installation")
    parser.add_argument("--set", action="append", default=[], help="as for chainfill simulate")
    parser.add_argument("--mode", choices=["run", "cluster"], default="run")
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--runs", type=int, default=1)
    options = parser.parse_args()
    for _ in range(options.runs):
        with tempfile.TemporaryDirectory(prefix="chainfill-rows-") as directory:
            measure_run(options, Path(directory))


if __name__ == "__main__":
    main()
