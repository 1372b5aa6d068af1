"""Measure the ABI decoder and renderers on one core, with Uniswap V3 swaps, and check them with eth-abi."""

import json
import random
import time

import eth_abi
import numpy as np

from chainfill.model import abi
from chainfill.model.abi.columns import ColumnDecoder
from chainfill.model.logs import LogBatch

SWAP = abi.parse_signature(
    "Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, "
    "uint160 sqrtPriceX96, uint128 liquidity, int24 tick)"
)
ROW_COUNT = 65_536
REPEAT_COUNT = 15


def generate_data():
    amounts = [random.getrandbits(70), -random.getrandbits(random.randrange(40, 80))]
    values = [*amounts, random.getrandbits(100), random.getrandbits(75), random.randrange(-800_000, 800_000)]
    return b"".join(value.to_bytes(32, signed=True) for value in values)


def generate_logs():
    def generate_bytes(*shape):
        return np.random.default_rng().integers(0, 256, (ROW_COUNT, *shape), np.uint8)

    rows = np.arange(ROW_COUNT)
    topics = generate_bytes(4, 32)
    topics[:, 0], topics[:, 1:, :12], topics[:, 3] = np.frombuffer(SWAP.topic0, np.uint8), 0, 0
    return LogBatch(
        block_number=18_000_000 + rows // 50,
        block_timestamp=1_700_000_000 + rows // 50 * 12,
        transaction_index=(rows % 200).astype(np.uint32),
        log_index=(rows % 500).astype(np.uint32),
        block_hash=generate_bytes(32),
        transaction_hash=generate_bytes(32),
        address=generate_bytes(20),
        topic_count=np.full(ROW_COUNT, 3, np.uint8),
        topics=topics,
        data_offsets=np.arange(ROW_COUNT + 1) * 160,
        data=np.frombuffer(bytearray().join(generate_data() for _ in rows), np.uint8),
        source_mask=np.ones(ROW_COUNT, np.uint64),
    )


def measure_rate(label, function, row_count=ROW_COUNT):
    function()
    seconds = []
    for _ in range(REPEAT_COUNT):
        start_time = time.perf_counter()
        function()
        seconds.append(time.perf_counter() - start_time)
    median, worst = row_count / np.median(seconds), row_count / max(seconds)
    print(f"{label:<28}{median:>14,.0f} events/s (worst run {worst:,.0f})")


def main():
    logs, rows = generate_logs(), np.arange(ROW_COUNT)
    page = logs.slice(0, 100)
    renderer = abi.EventRenderer([("Pool", [SWAP])])
    types = [parameter.type for parameter in SWAP.parameters[2:]]

    def decode_page_with_eth_abi():
        return [list(map(str, eth_abi.decode(types, page.get_data(row)))) for row in range(len(page))]

    events = map(json.loads, renderer.render_json(page, 0, b"\n").splitlines())
    assert [list(event["args"].values())[2:] for event in events] == decode_page_with_eth_abi()
    measure_rate("eth-abi, data only", decode_page_with_eth_abi, len(page))
    measure_rate("JSON page of 100", lambda: renderer.render_json(page, 0, b","), len(page))
    measure_rate("NDJSON as bytes", lambda: renderer.render_json(logs, 0, b"\n"))
    measure_rate("NDJSON as a memoryview", lambda: renderer.render_json_view(logs, 0, b"\n"))
    measure_rate("Arrow", lambda: renderer.to_arrow(logs, 0))
    measure_rate("Arrow without args", lambda: renderer.to_arrow(logs, 0, include_args=False))
    measure_rate("typed columns", lambda: ColumnDecoder([SWAP], SWAP, None).decode(logs, rows))
    measure_rate("argument filter", lambda: abi.compare_argument(logs, rows, SWAP, (3,), "gte", ["-5000"]))
    measure_rate("address extraction", lambda: abi.extract_addresses(logs, rows, SWAP, (1,)))


if __name__ == "__main__":
    main()
