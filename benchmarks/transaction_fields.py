"""Measures the calls, the time and the disk of `transaction_fields`, and lookups by `transaction.from`.

Each case indexes a simulated chain without the fields, adds them with `apply`, and checks every event.
"""

import argparse
import asyncio
import re
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.manifest import InlineBlob
from chainfill.metastore.replica import ChainReplica
from chainfill.model.config.method_weights import get_method_weight
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.simulator import Simulator

GAS_FIELDS = ["from", "to", "gas_used", "effective_gas_price"]
CASES: dict[str, tuple[str, list[str], str, dict[str, object]]] = {
    "gas": ("small", GAS_FIELDS, "equal", {}),
    "all": ("small", [*GAS_FIELDS, "value"], "equal", {}),
    "from": ("small", ["from"], "equal", {}),
    "weights": ("small", GAS_FIELDS, "alchemy", {}),
    "no-block-receipts": ("small", GAS_FIELDS, "equal", {"provider.receipts": False}),
    "rate-limit": (
        "small",
        GAS_FIELDS,
        "equal",
        {"provider.requests_per_second": 500, "provider.latency_ms": 50},
    ),
    "portal": ("small,portal", GAS_FIELDS, "equal", {}),
    "faults": ("small,item-errors,cut-bodies,html-errors", GAS_FIELDS, "equal", {}),
}
"""The profile, the fields, the preset of `method_weights`, and the simulator's settings."""
RECEIPT_METHODS = "eth_getTransactionReceipt", "eth_getBlockReceipts"
TRANSACTION_METHODS = "eth_getTransactionByHash", "eth_getBlockByNumber"
LOOKUP_COUNT = 50


def compute_floor(
    events: list[dict[str, Any]], fields: list[str], preset: str, has_block_receipts: bool
) -> float:
    """Return the least weight of the calls for the transactions of `events`."""
    counts = Counter(
        number for number, _ in {(item["block_number"], item["transaction_hash"]) for item in events}
    )
    groups = [RECEIPT_METHODS] * ("gas_used" in fields)
    groups += [TRANSACTION_METHODS] * ("value" in fields or not groups)
    total = 0.0
    for single, whole in groups:
        weights = [get_method_weight(preset, "", method) for method in (single, whole)]
        limit = weights[1] if has_block_receipts or whole not in RECEIPT_METHODS else float("inf")
        total += sum(min(count * weights[0], limit) for count in counts.values())
    return total


def run_case(name: str, directory: Path, arguments: argparse.Namespace) -> None:
    profile, fields, preset, settings = CASES[name]
    settings = {"chain.block_count": arguments.blocks, "chain.event_count": arguments.events, **settings}
    with Simulator(directory, profile, {"chain.block_time": 0, **settings}, seed=arguments.seed) as simulator:
        endpoint = (
            rf'rpc_urls = [{{ url = \1, method_weights = "{preset}", block_check_calls_per_second = 0 }}]'
        )
        text = re.sub(
            r"rpc_urls = \[(.*)\]", f"recheck = false\n{endpoint}", simulator.config_path.read_text()
        )
        simulator.config_path.write_text(text)
        applied_path = directory / "applied.toml"
        applied_path.write_text(add_fields(text, fields))
        with Indexer(simulator.config_path, directory, worker_count=2).start() as indexer:
            watermark = indexer.wait_for_paused_head(simulator.chain)["watermark"]
            before, start_time = Counter(simulator.chain.get("counters")["calls_by_method"]), time.monotonic()
            command = [
                *CHAINFILL_COMMAND,
                "apply",
                str(applied_path),
                "--data-dir",
                str(indexer.data_directory),
            ]
            subprocess.run(command, check=True, capture_output=True)
            indexer.wait_for_status(
                lambda status: status["transaction_frontier"] == watermark, "the fields", 900
            )
            seconds = time.monotonic() - start_time
            calls = Counter(simulator.chain.get("counters")["calls_by_method"]) - before
            expected = simulator.chain.list_events(transactions=True)
            values = [{key: event["transaction"][key] for key in fields} for event in expected]
            assert [event["transaction"] for event in indexer.api.stream_events()] == values

            weight = sum(get_method_weight(preset, "", method) * count for method, count in calls.items())
            floor = compute_floor(expected, fields, preset, "provider.receipts" not in settings)
            senders = [item["from"] for item in values[:: len(values) // LOOKUP_COUNT]]
            latencies = []
            for sender in senders:
                start_time = time.monotonic()
                page = indexer.api.get("events", **{"order": "desc", "transaction.from": sender})["events"]
                latencies.append(time.monotonic() - start_time)
                assert [item["transaction"] for item in page] == [
                    item for item in values[::-1] if item["from"] == sender
                ][:100]
            count = len({event["transaction_hash"] for event in expected})
            print(
                f"{name}: {count:,} transactions of {len({item['from'] for item in values}):,} senders in "
                f"{seconds:.1f} s, {weight / floor:.3f} times the least weight ({dict(calls)}), "
                f"{measure_pages(indexer) / count:.1f} bytes each, "
                f"median lookup {statistics.median(latencies) * 1000:.1f} ms",
                flush=True,
            )


def measure_head(directory: Path, fields: list[str], block_count: int = 40) -> None:
    settings = {"chain.block_count": 200, "chain.event_count": 2000, "chain.block_time": 0.5}
    with Simulator(directory, "small", settings) as simulator:
        simulator.config_path.write_text(add_fields(simulator.config_path.read_text(), fields))
        with Indexer(simulator.config_path, directory, worker_count=1).start() as indexer:

            def count_calls(block_number: int) -> int:
                indexer.wait_for_status(
                    lambda item: (item["transaction_frontier"] or 0) >= block_number, "a block"
                )
                return int(indexer.api.get("activity")["calls_by_purpose"].get("transactions", 0))

            first_block = indexer.wait_for_head()["watermark"] + 10
            call_count = -count_calls(first_block) + count_calls(first_block + block_count)
    print(f"head, {', '.join(fields)}: {call_count} further calls for {block_count} blocks", flush=True)


def add_fields(config_text: str, fields: list[str]) -> str:
    return re.sub(r"(\[sources\.\w+\]\n)", rf"\1transaction_fields = {fields}\n", config_text)


def measure_pages(indexer: Indexer) -> int:
    """Return the bytes of the pages that the chain's state names."""

    async def read_pages() -> int:
        async with await open_metadata_store(read_store_locations(indexer.data_directory).metadata) as store:
            replica = ChainReplica(store, (await list_log_names(store))[0])
            await replica.synchronize()
        blobs = {page.blob for timeline in replica.state.derived.values() for page in timeline.pages}
        return sum(len(blob.data) if isinstance(blob, InlineBlob) else blob.size for blob in blobs if blob)

    return asyncio.run(read_pages())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=[*CASES, "head"], help=f"of {', '.join(CASES)}, head")
    parser.add_argument("--blocks", type=int, default=20_000)
    parser.add_argument("--events", type=int, default=180_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for name in arguments.cases:
        with tempfile.TemporaryDirectory() as directory:
            if name == "head":
                measure_head(Path(directory, "gas"), GAS_FIELDS)
                measure_head(Path(directory, "all"), [*GAS_FIELDS, "value"])
            else:
                run_case(name, Path(directory), arguments)


if __name__ == "__main__":
    main()
