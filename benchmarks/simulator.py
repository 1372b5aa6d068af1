"""Measures the simulator over HTTP: `python -m benchmarks.simulator [--seed N]`.

CPU times are those of the one node process, kernel time included.
"""

import secrets
import subprocess
import sys
import time
from collections.abc import Callable
from http.client import HTTPConnection
from typing import Any

import msgspec
import typer

from chainfill.simulator.catalog import CREATION_EVENTS_MASK, DECLARED_EVENTS_MASK, EVENTS

FIRST_BLOCK = 30_000_000
BLOCK_COUNT = 40_000_000


def list_topics(event_mask: int) -> list[list[str]]:
    return [["0x" + event.topic.hex() for index, event in enumerate(EVENTS) if event_mask >> index & 1]]


class Client:
    def __init__(self, address: str) -> None:
        self._connection = HTTPConnection(address)
        self._buffer = memoryview(bytearray(64 << 20))

    def send_request(self, path: str, body: object = None, encoding: str = "identity") -> memoryview:
        method, payload = ("GET", None) if body is None else ("POST", msgspec.json.encode(body))
        self._connection.request(method, path, payload, {"Accept-Encoding": encoding})
        return self._buffer[: self._connection.getresponse().readinto(self._buffer)]

    def get_control(self, path: str) -> Any:
        return msgspec.json.decode(self.send_request("/control/sim/" + path))

    def get_logs(
        self, first_block: int, last_block: int, encoding: str = "identity", **fields: object
    ) -> None:
        parameters = {"fromBlock": hex(first_block), "toBlock": hex(last_block)} | fields
        self.send_request("/", {"id": 1, "method": "eth_getLogs", "params": [parameters]}, encoding)

    def measure(self, name: str, repeat_count: int, send_call: Callable[[int], object]) -> None:
        before = self.get_control("counters")
        for index in range(repeat_count):
            send_call(index)
        after = self.get_control("counters")
        seconds, log_count, refused_count = (
            after[key] - before[key] for key in ("cpu_seconds", "logs_served", "refused_calls")
        )
        print(
            f"{name:<44} {1000 * seconds / repeat_count:9.2f} CPU ms a call"
            f" {log_count / seconds:12,.0f} logs a CPU second  {refused_count} of {repeat_count} refused"
        )


def run_measurements(client: Client) -> None:
    topics = list_topics(DECLARED_EVENTS_MASK)
    sample = client.get_control(f"floor?from_block={FIRST_BLOCK}&to_block={FIRST_BLOCK + 19_999}")
    span = int(0.7 * 20_000 / sample["topic_plan_calls"])

    def scan_topics(index: int, encoding: str = "identity") -> None:
        first_block = FIRST_BLOCK + index * span % 20_000
        client.get_logs(first_block, first_block + span - 1, encoding, topics=topics)

    client.measure("Topic scan, responses about 70% full", 1000, scan_topics)
    client.measure("The same with gzip", 200, lambda index: scan_topics(index, "gzip"))
    client.measure(
        "Refusal of a range over the result cap", 1000, lambda _: client.get_logs(FIRST_BLOCK, BLOCK_COUNT)
    )
    creation_topics = list_topics(CREATION_EVENTS_MASK)
    client.measure(
        "Discovery, 500,000 blocks a call",
        80,
        lambda index: client.get_logs(index * 500_000, (index + 1) * 500_000, topics=creation_topics),
    )
    addresses = [
        child["address"] for child in client.get_control(f"children?to_block={FIRST_BLOCK}")["children"]
    ]
    for size in (1000, 5000):
        sample_addresses = addresses[1000 :: len(addresses) // size][:size]
        client.measure(
            f"List of {size:,} quiet addresses, 5,000 blocks",
            50,
            lambda _, listed=sample_addresses: client.get_logs(  # type: ignore[misc]
                FIRST_BLOCK, FIRST_BLOCK + 4_999, address=listed, topics=topics
            ),
        )
    client.measure("Logs of one block", 3000, lambda index: client.get_logs(index, index, topics=topics))
    header_calls = [{"id": 1, "method": "eth_getBlockByNumber", "params": [hex(FIRST_BLOCK), False]}] * 100
    client.measure("Batch of 100 headers", 50, lambda _: client.send_request("/", header_calls))

    cpu_seconds, start = client.get_control("counters")["cpu_seconds"], time.perf_counter()
    event_count = client.get_control(f"truth?from_block={FIRST_BLOCK}&to_block={FIRST_BLOCK + 300_000}")[
        "event_count"
    ]
    seconds = time.perf_counter() - start
    cpu_seconds = client.get_control("counters")["cpu_seconds"] - cpu_seconds
    print(f"Truth of {event_count:,} events: {seconds:.1f} s, {event_count / cpu_seconds:,.0f} a CPU second")


def run_benchmark(seed: int | None = None) -> None:
    seed = secrets.randbelow(10**6) if seed is None else seed
    command = [sys.executable, "-m", "chainfill.simulator", "--profile=full", f"--seed={seed}", "--port=0"]
    command += [
        "--nodes=1",
        "--set=provider.latency_ms=0",
        "--set=provider.tail_share=0",
        "--set=provider.gzip=true",
    ]
    start = time.perf_counter()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            address = process.stdout.readline().strip().rpartition("//")[2]
            print(f"Seed {seed}: ready after {time.perf_counter() - start:.1f} s")
            run_measurements(Client(address))
        finally:
            process.terminate()


if __name__ == "__main__":
    typer.run(run_benchmark)
