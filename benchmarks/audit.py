"""Measures how often the audit finds a fault that repeats identically, by the share of affected blocks."""

import argparse
import asyncio
import itertools
import logging
import random
import statistics
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from chainfill.rpc.endpoints.audit_findings import AuditFindings, Workaround
from tests.ingest.faulty_node import HEAD_BLOCK, FaultyNode, fetch_logs, get_block, open_nodes

BLOCK_SHARES = (0.5, 0.05, 0.005)
TIMEOUT_SECONDS = 40


class Scenario(NamedTuple):
    max_range: int | None
    affects_all_filters: bool
    """Otherwise only the queries with an address condition lack the logs."""
    is_contiguous: bool
    block_share: float


def build_node(scenario: Scenario, seed: int) -> FaultyNode:
    count = int(scenario.block_share * HEAD_BLOCK)
    start = random.randrange(HEAD_BLOCK - count)
    blocks = (
        range(start, start + count)
        if scenario.is_contiguous
        else set(random.sample(range(HEAD_BLOCK), count))
    )
    node = FaultyNode(own_spacing=2, other_spacing=1, seed=seed)
    node.max_range = scenario.max_range or node.max_range
    node.omits = lambda log, query: (
        query is not None
        and (scenario.affects_all_filters or "address" in query)
        and get_block(log) in blocks
    )
    return node


def has_found_fault(findings: AuditFindings) -> bool:
    return findings.omission is not None or findings.workaround != Workaround()


async def fetch_until_found(node: FaultyNode) -> tuple[str, int]:
    async with open_nodes(node) as (client, permits):
        [state] = permits.list_trust_states("test")
        task = asyncio.create_task(fetch_logs(client, 0, HEAD_BLOCK))
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (task.done() or has_found_fault(state.audit.findings) or time.monotonic() > deadline):
            await asyncio.wait([task], timeout=0.01)
        outcome = "stalled"
        if task.cancel():
            await asyncio.wait([task])
        else:
            outcome = "exact" if len(task.result()) == len(node.blocks) else "missed"
        outcome = "found" if has_found_fault(state.audit.findings) else outcome
        return outcome, permits.describe_endpoints("test")[0].call_count


def run_scenario(scenario: Scenario, seed: int) -> tuple[str, int]:
    """Return the outcome and the number of calls. `exact` means that no query met the fault."""
    logging.disable(logging.WARNING)
    random.seed(seed)
    return asyncio.run(fetch_until_found(build_node(scenario, seed)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--max-range", type=int, help="the node's cap on blocks per query")
    arguments = parser.parse_args()
    scenarios = [Scenario(arguments.max_range, False, False, 0.0)] + [
        Scenario(arguments.max_range, *fields)
        for fields in itertools.product((False, True), (False, True), BLOCK_SHARES)
    ]
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for scenario in scenarios:
            results = list(executor.map(run_scenario, itertools.repeat(scenario), range(arguments.runs)))
            outcomes = dict(Counter(outcome for outcome, _ in results))
            call_count = statistics.median(count for _, count in results)
            print(f"{scenario}: {outcomes}, {call_count:.0f} calls", flush=True)


if __name__ == "__main__":
    main()
