"""Measure the CPU time of proving recorded blocks on one core, from the response's bytes to the verdict.

Usage: python benchmarks/proving.py DIRECTORY

DIRECTORY has `ethereum` and `base` directories with `NAME-block.json[.gz]` and `NAME-receipts.json[.gz]`,
the results of `eth_getBlockByNumber` and `eth_getBlockReceipts`. Exits with 1 if the target is missed.
"""

import gzip
import json
import statistics
import sys
import time
from pathlib import Path

from chainfill.rpc.headers import parse_header
from chainfill.rpc.parser.responses import RECEIVE_BYTES, ReceiveBuffer, ResponseParser
from chainfill.runtime.heap import Heap
from chainfill.verification.blocks import build_verified_block
from chainfill.verification.profiles import extend_profile, get_known_profile
from chainfill.verification.verdicts import Proven

CHAIN_IDS = {"ethereum": 1, "base": 8_453}
TARGET_NANOSECONDS = 1_500
RUN_COUNT = 7
BLOCKS_PER_RUN = 50
RECEIVE_BUFFER = ReceiveBuffer()


def load_result(path):
    value = json.loads(gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes())
    return value.get("result", value) if isinstance(value, dict) else value


def encode_response(result):
    return json.dumps({"jsonrpc": "2.0", "id": 1, "result": result}, separators=(",", ":")).encode()


def receive_response(body):
    """As the transport does. The copy into its buffer stands for the socket's."""
    parser, view = ResponseParser(len(body)), memoryview(body)
    for start in range(0, len(body), RECEIVE_BYTES):
        chunk = view[start : start + RECEIVE_BYTES]
        RECEIVE_BUFFER.view[: len(chunk)] = chunk
        parser.add_received(RECEIVE_BUFFER, len(chunk))
    return parser.finish()[0]


def measure_runs(function):
    """Return the nanoseconds of CPU time per call, for each run."""
    runs = []
    for _ in range(RUN_COUNT):
        start_time = time.thread_time_ns()
        for _ in range(BLOCKS_PER_RUN):
            function()
        runs.append((time.thread_time_ns() - start_time) / BLOCKS_PER_RUN)
    return runs


def measure_block(path, chain_id):
    """Return its log count, and the median nanoseconds of its proof without and with its header."""
    block = load_result(path.with_name(path.name.replace("receipts", "block")))
    block["transactions"] = [
        item["hash"] if isinstance(item, dict) else item for item in block["transactions"]
    ]
    header_body, body = encode_response(block), encode_response(load_result(path))
    header, receipts = parse_header(block, 0), receive_response(body).receipts
    profile = get_known_profile(chain_id)
    verdict = build_verified_block(header, receipts, profile).verdict
    profile = extend_profile(profile, chain_id, header, receipts, verdict)

    def prove_block():
        receipts = receive_response(body).receipts
        verdict = build_verified_block(header, receipts, profile).verdict
        assert verdict == Proven()
        extend_profile(profile, chain_id, header, receipts, verdict)

    totals = measure_runs(prove_block)
    total, parsing = (
        statistics.median(totals),
        statistics.median(measure_runs(lambda: receive_response(body))),
    )
    header_time = statistics.median(
        measure_runs(lambda: parse_header(receive_response(header_body).envelope["result"], 0))
    )
    log_count, name = len(receipts.logs), f"{path.parent.name} {header.number:,}"
    rates = f"{total / log_count:>8,.0f}{max(totals) / log_count:>8,.0f}" if log_count else ""
    print(
        f"{name:<22}{len(receipts.table):>9}{log_count:>7}{len(body) / 1e3:>7,.0f}"
        f"{header_time / 1e3:>11,.0f}{parsing / 1e3:>12,.0f}{total / 1e3:>10,.0f}{rates}"
    )
    return log_count, total, total + header_time


def main(directory):
    Heap()  # It configures the allocator as in a worker.
    print(f"{'block':<22} receipts   logs     KB  header µs  parsing µs  proof µs  ns/log   worst")
    is_met = True
    for name, chain_id in CHAIN_IDS.items():
        rows = [measure_block(path, chain_id) for path in sorted((directory / name).glob("*-receipts.json*"))]
        log_count, total, with_headers = map(sum, zip(*rows, strict=True))
        print(
            f"{name}: {total / log_count:,.0f} ns per log, {with_headers / log_count:,.0f} with the headers"
        )
        is_met &= total / log_count <= TARGET_NANOSECONDS
    return 0 if is_met else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])) if len(sys.argv) == 2 else __doc__)
