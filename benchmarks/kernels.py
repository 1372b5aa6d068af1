"""CPU time per log of parsing, matching and selecting, on one core.

    python benchmarks/kernels.py [--libraries] [--children 2000000] [--logs 1000]

The responses imitate Uniswap V2 pairs, with a few pairs far busier than the rest. Each step's result is
checked against the generated values. The exit status is 0 if all results are right and all targets are
met, 1 if a step misses its target, and 2 if a result is wrong. See docs/performance.md.
"""

import argparse
import asyncio
import copy
import json
import resource
import secrets
import statistics
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from chainfill.model.abi import parse_signature
from chainfill.model.config.model import ChainDefinition, FactoryRule, Source
from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet, Matcher
from chainfill.rpc.parser.responses import parse_response
from chainfill.rpc.transport.http import RpcTransport

PARSE_TARGET_NS = 150
MATCH_AND_SELECT_TARGET_NS = 40
TOTAL_LOG_COUNT = 100_000
"""Enough that neither the CPU's caches nor its branch predictor can hold the input."""

CREATED = parse_signature("event PairCreated(address indexed, address indexed, address pair, uint256)")
EVENTS = (
    parse_signature("event Sync(uint112, uint112)"),
    parse_signature("event Swap(address indexed, uint256, uint256, uint256, uint256, address indexed)"),
    parse_signature("event Transfer(address indexed, address indexed, uint256)"),
    parse_signature("event Mint(address indexed, uint256, uint256)"),
)
EVENT_SHARES = (0.45, 0.4, 0.1, 0.05)


@dataclass(frozen=True)
class Response:
    body: bytes
    address: np.ndarray
    data: bytes
    is_child: np.ndarray


def generate_response(
    random: np.random.Generator, children: np.ndarray, log_count: int, false_positive_share: float
) -> Response:
    # Log-uniform ranks follow Zipf's law.
    address = children[(len(children) ** random.random(log_count)).astype(np.int64) - 1]
    is_child = random.random(log_count) >= false_positive_share
    address[~is_child] = random.integers(0, 256, (np.count_nonzero(~is_child), 20), np.uint8)
    logs, all_data = [], []
    block_number = 18_000_000
    for row, event_index in enumerate(random.choice(len(EVENTS), log_count, p=EVENT_SHARES)):
        is_new_block = row == 0 or random.random() < 0.02
        if is_new_block:
            block_number += 1
            block_hash, transaction_index, log_index = random.bytes(32), 0, 0
        if is_new_block or random.random() < 0.4:
            transaction_hash = random.bytes(32)
            transaction_index += int(random.integers(1, 10))
        log_index += int(random.integers(1, 10))
        event = EVENTS[event_index]
        topics = [event.topic0, *(bytes(12) + random.bytes(20) for _ in range(event.topic_count - 1))]
        all_data.append(random.bytes(32 * (len(event.parameters) + 1 - event.topic_count)))
        logs.append(
            {
                "address": "0x" + address[row].tobytes().hex(),
                "topics": ["0x" + topic.hex() for topic in topics],
                "data": "0x" + all_data[-1].hex(),
                "blockNumber": hex(block_number),
                "transactionHash": "0x" + transaction_hash.hex(),
                "transactionIndex": hex(transaction_index),
                "blockHash": "0x" + block_hash.hex(),
                "blockTimestamp": hex(1_500_000_000 + 12 * block_number),
                "logIndex": hex(log_index),
                "removed": False,
            }
        )
    body = msgspec.json.encode({"jsonrpc": "2.0", "id": 1, "result": logs})
    return Response(body, address, b"".join(all_data), is_child)


def build_matcher(children: np.ndarray) -> Matcher:
    factory = Source("factory", "factory", (CREATED,), (b"\1" * 20,), False, 0, (), 0)
    pair = Source("pair", "pair", EVENTS, (), False, 0, (FactoryRule(0, CREATED, (2,)),), 1)
    child_set = ChildSet()
    child_set.add(children, np.zeros(len(children), np.int64))
    return Matcher(ChainDefinition("benchmark", 1, "", (factory, pair)), {"pair": child_set})


def count_page_faults() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_minflt


def measure_step(
    name: str,
    function: Callable[[Any], Any],
    bodies: Sequence[bytes],
    log_count: int,
    prepare: Callable[[bytes], Any] = bytes,
    repeat_count: int = 15,
) -> float:
    """Print and return the median CPU time per log of `function(prepare(body))`, without `prepare`."""
    function(prepare(bodies[0]))
    samples = []
    initial_fault_count = count_page_faults()
    for _ in range(repeat_count):
        elapsed_ns = 0
        for body in bodies:
            value = prepare(body)
            start = time.thread_time_ns()
            function(value)
            elapsed_ns += time.thread_time_ns() - start
        samples.append(elapsed_ns / log_count)
    faults_per_thousand = (count_page_faults() - initial_fault_count) * 1000 / (repeat_count * log_count)
    median = statistics.median(samples)
    print(f"{name:28}{median:8.1f}{min(samples):8.1f}{max(samples):8.1f}{faults_per_thousand:12.1f}")
    return median


class RawLog(msgspec.Struct, rename="camel", gc=False):
    address: str
    topics: list[str]
    data: str
    block_number: str
    block_hash: str
    block_timestamp: str
    transaction_hash: str
    transaction_index: str
    log_index: str


class RawReply(msgspec.Struct):
    result: list[RawLog]


def parse_with_msgspec(body: bytes) -> list[Any]:
    """The fastest library route to binary columns. It validates less than `parse_response`."""
    logs = msgspec.json.decode(body, type=RawReply).result
    hex_columns = (
        [log.address for log in logs],
        [log.block_hash for log in logs],
        [log.transaction_hash for log in logs],
        [log.data for log in logs],
        [topic for log in logs for topic in log.topics],
    )
    quantities = [
        int(text, 16)
        for log in logs
        for text in (log.block_number, log.block_timestamp, log.transaction_index, log.log_index)
    ]
    return [np.array(quantities), *(bytes.fromhex("".join(texts).replace("0x", "")) for texts in hex_columns)]


def parse_logs(body: bytes) -> LogBatch:
    logs = parse_response(body)[0].logs
    assert logs is not None
    return logs


async def configure_allocator() -> None:
    """Opening a transport gives this process the malloc thresholds of a worker."""
    async with RpcTransport():
        pass


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--logs", type=int, default=10_000, help="logs per response")
    parser.add_argument("--children", type=int, default=180_000)
    parser.add_argument(
        "--false-positive-share", type=float, default=0.1, help="share of logs that do not match"
    )
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--libraries", action="store_true", help="also time json and msgspec")
    parser.add_argument("--default-allocator", action="store_true", help="keep glibc's malloc thresholds")
    arguments = parser.parse_args()
    if not arguments.default_allocator:
        asyncio.run(configure_allocator())

    random = np.random.default_rng(arguments.seed)
    children = random.integers(0, 256, (arguments.children, 20), np.uint8)
    matcher = build_matcher(children)
    responses = [
        generate_response(random, children, arguments.logs, arguments.false_positive_share)
        for _ in range(-(-TOTAL_LOG_COUNT // arguments.logs))
    ]
    bodies = [response.body for response in responses]
    log_count = len(bodies) * arguments.logs

    def match_and_select(logs: LogBatch) -> LogBatch:
        return logs.select(matcher.match(logs, 0b11))

    print(f"seed {arguments.seed}, {sum(map(len, bodies)) / log_count:.0f} bytes per log")
    print(f"{'ns per log':28}{'median':>8}{'best':>8}{'worst':>8}{'faults/1000':>12}")
    measure_step("read the body (roofline)", lambda body: body.find(0), bodies, log_count)
    parse_ns = measure_step("parse", parse_logs, bodies, log_count)
    measure_step("parse + match + select", lambda body: match_and_select(parse_logs(body)), bodies, log_count)
    measure_step("match", lambda logs: matcher.match(logs, 0b11), bodies, log_count, parse_logs)
    measure_step("copy the rows (roofline)", copy.deepcopy, bodies, log_count, parse_logs)
    match_and_select_ns = measure_step("match + select", match_and_select, bodies, log_count, parse_logs)
    measure_step("sort_unique (sorted input)", LogBatch.sort_unique, bodies, log_count, parse_logs)
    for response in responses:
        logs = parse_logs(response.body)
        if logs.data.tobytes() != response.data or not np.array_equal(
            match_and_select(logs).address, response.address[response.is_child]
        ):
            print("error: a result differs from the generated values", file=sys.stderr)
            return 2

    if arguments.libraries:
        measure_step("json.loads, no columns", json.loads, bodies, log_count, repeat_count=3)
        measure_step(
            "msgspec, no columns", msgspec.json.Decoder(RawReply).decode, bodies, log_count, repeat_count=3
        )
        measure_step("msgspec into columns", parse_with_msgspec, bodies, log_count, repeat_count=3)

    results = {
        "parse": (parse_ns, PARSE_TARGET_NS),
        "match + select": (match_and_select_ns, MATCH_AND_SELECT_TARGET_NS),
    }
    for name, (measured_ns, target_ns) in results.items():
        verdict = "meets" if measured_ns <= target_ns else "MISSES"
        print(f"{name}: {measured_ns:.0f} ns {verdict} its target of {target_ns} ns")
    return int(any(measured_ns > target_ns for measured_ns, target_ns in results.values()))


if __name__ == "__main__":
    sys.exit(main())
