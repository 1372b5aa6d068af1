"""Reads transaction fields from a cluster while its chain reorganizes and its processes are killed.

Every transaction in any response is compared with the ground truth of its branch.
"""

import argparse
import contextlib
import json
import random
import re
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from chainfill.model.config.derived import TRANSACTION_FIELDS
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.http import HttpError, open_response, request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator

VIEW = """
[views.senders]
sql = "SELECT transaction_from, count(*) AS swap_count FROM V2Pair_Swap GROUP BY ALL"
"""
SETTINGS = {"chain.block_count": 10_000, "chain.event_count": 60_000, "chain.reorg_interval": 4}


class Clients:
    def __init__(self, fields: list[str]) -> None:
        self.transactions: set[tuple[str, tuple[str, ...]]] = set()
        self.outcomes: Counter[str] = Counter()
        self.is_stopped = False
        self._fields = fields

    def repeat_read(self, read: Callable[[ApiClient], None], api: ApiClient) -> None:
        while not self.is_stopped:
            outcome = "answered"
            try:
                read(api)
            except HttpError as error:
                outcome = (
                    "waited for fields" if "transaction fields" in str(error) else f"HTTP {error.status}"
                )
            except OSError:
                outcome = "disconnected"
            self.outcomes[f"{read.__name__}: {outcome}"] += 1
            time.sleep(0.1)

    def add_events(self, events: list[dict[str, Any]]) -> None:
        self.transactions.update(
            (item["transaction_hash"], tuple(item["transaction"].values())) for item in events
        )

    def read_latest(self, api: ApiClient) -> None:
        self.add_events(api.get("events", order="desc")["events"])

    def read_history(self, api: ApiClient) -> None:
        self.add_events(api.get("events", from_block=random.randrange(9000), to_block="watermark")["events"])

    def read_sql(self, api: ApiClient) -> None:
        columns = ", ".join(f"transaction_{name}::VARCHAR" for name in self._fields)
        query = f"SELECT transaction_hash, {columns} FROM V2Pair_Swap ORDER BY block_number DESC LIMIT 50"
        rows = request_json(f"{api.url}/v1/sql", body={"query": query})["rows"]
        self.transactions.update((row[0], tuple(row[1:])) for row in rows)

    def read_stream(self, api: ApiClient) -> None:
        with open_response(f"{api.chain_url}/stream") as response, contextlib.suppress(Exception):
            for line in response:
                if self.is_stopped:
                    return
                if line.startswith(b'data: {"events"'):
                    self.add_events(json.loads(line[len("data: ") :])["events"])
                    self.outcomes["read_stream: messages with events"] += 1


def run_campaign(directory: Path, arguments: argparse.Namespace) -> None:
    fields = [name for name in TRANSACTION_FIELDS if name in arguments.fields]
    settings = {**SETTINGS, "chain.block_time": arguments.block_time}
    generator, clients = random.Random(arguments.seed), Clients(fields)
    with Simulator(directory, arguments.profile, settings, seed=arguments.seed) as simulator:
        chain, path = simulator.chain, simulator.config_path
        path.write_text(
            re.sub(r"(\[sources\.\w+\]\n)", rf"\1transaction_fields = {fields}\n", path.read_text()) + VIEW
        )
        with Indexer(path, directory, "cluster", 2).start() as indexer:
            reads = clients.read_latest, clients.read_history, clients.read_sql, clients.read_stream
            for index, read in enumerate(reads):
                target = partial(clients.repeat_read, read, indexer.get_clients()[index % 3])
                threading.Thread(target=target, daemon=True).start()
            end_time = time.monotonic() + arguments.seconds
            while time.monotonic() < end_time:
                time.sleep(generator.uniform(3, 9))
                if arguments.kills:
                    role = generator.choice(["coordinator", "worker", "api", "storage"])
                    indexer.signal_processes(role, f"node{generator.randrange(3)}")
            indexer.wait_for_paused_head(chain)
            indexer.wait_for_status(
                lambda status: status["transaction_frontier"] == status["watermark"], "the fields"
            )
            clients.is_stopped = True
            print(
                indexer.api.get("activity")["calls_by_purpose"], *sorted(clients.outcomes.items()), sep="\n"
            )
            expected = chain.list_events(transactions=True)
            values = [{name: event["transaction"][name] for name in fields} for event in expected]
            assert [event["transaction"] for event in indexer.api.stream_events(timeout=60)] == values
            swaps = (item for item in expected if (item["source"], item["event"]) == ("V2Pair", "Swap"))
            rows = request_json(f"{indexer.api.url}/v1/sql", body={"query": "FROM senders", "timeout": 60})[
                "rows"
            ]
            assert {row[0]: int(row[1]) for row in rows} == Counter(
                item["transaction"]["from"] for item in swaps
            )
        for branch in range(chain.get("truth", from_block=9000)["branch"]):
            expected += chain.list_events(from_block=9000, branch=branch, transactions=True)
    truth = {
        (item["transaction_hash"], tuple(item["transaction"][name] for name in fields)) for item in expected
    }
    assert clients.transactions and not (wrong := clients.transactions - truth), wrong
    print(f"All {len(clients.transactions):,} transactions that the clients have read are exact.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", default="small")
    parser.add_argument("--fields", nargs="+", default=TRANSACTION_FIELDS)
    parser.add_argument("--block-time", type=float, default=0.25)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--kills", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--seed", type=int, default=1)
    with tempfile.TemporaryDirectory() as directory:
        run_campaign(Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
