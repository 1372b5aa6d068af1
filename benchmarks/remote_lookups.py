"""Closed-loop lookups of keys that no query has used, and then of the same keys again."""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from serving_lookups import WINDOW_BLOCKS, check_sample

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.http import HttpError, open_response
from chainfill.testbed.waiting import wait_until

KINDS = ("transaction", "absent_transaction", "pool_latest", "pool_history", "wallet")
CHECKED_ANSWER_COUNT = 20
"""Per kind and pass."""
MAX_DRAWS_PER_QUERY = 50


def draw_query(kind, chain, last_block, generator):
    """Return the parameters and a block that they match, or None if the drawn blocks have no such key."""
    first_block = generator.randrange(last_block - WINDOW_BLOCKS)
    if kind == "absent_transaction":
        return {"transaction_hash": f"0x{generator.randbytes(32).hex()}"}, first_block
    events = chain.list_events(from_block=first_block, to_block=first_block + WINDOW_BLOCKS)
    if kind == "wallet":
        blocks = {event["args"]["to"]: event["block_number"] for event in events if "to" in event["args"]}
    else:
        field = "transaction_hash" if kind == "transaction" else "address"
        blocks = {event[field]: event["block_number"] for event in events}
    if not blocks:
        return None
    key, block = generator.choice(sorted(blocks.items()))
    return {
        "transaction": {"transaction_hash": key},
        "pool_latest": {"address": key, "order": "desc", "limit": 20},
        "pool_history": {"address": key, "from_block": block, "limit": 100},
        "wallet": {"args.to": key, "order": "desc", "limit": 20},
    }[kind], block


def draw_queries(kind, chain, last_block, count, generator):
    queries = {}
    for _ in range(MAX_DRAWS_PER_QUERY * count):
        if query := draw_query(kind, chain, last_block, generator):
            queries.setdefault(next(iter(query[0].values())), query)
        if len(queries) == count:
            break
    return list(queries.values())


def time_lookup(client, parameters):
    """Return the seconds, the outcome and the body. Each request opens a connection."""
    start_time, outcome, body = time.perf_counter(), "ok", None
    try:
        with open_response(f"{client.chain_url}/events", parameters, headers=client.headers) as response:
            body = response.read()
    except HttpError as error:
        outcome = f"HTTP {error.status}"
    except OSError as error:
        outcome = type(error).__name__
    return time.perf_counter() - start_time, outcome, body


def measure_lookups(clients, chain, count, thread_count, timeout):
    """Yield the figures of each kind and pass, then the number of checked answers.

    Both passes send a key to the same server. They start once all servers answer a lookup at the head.
    """
    generator = random.Random()
    last_block = chain.get_status()["finalized_block"]
    queries_by_kind = {kind: draw_queries(kind, chain, last_block, count, generator) for kind in KINDS}
    wait_until(
        lambda: all(time_lookup(client, {"transaction_hash": "0x" + "0" * 64})[2] for client in clients),
        "an indexed query to be answered at the head",
        timeout,
    )
    samples = []
    for kind, queries in queries_by_kind.items():
        targets = [clients[index % len(clients)] for index in range(len(queries))]
        for name in ("cold", "warm"):
            with ThreadPoolExecutor(thread_count) as executor:
                results = list(executor.map(time_lookup, targets, [query[0] for query in queries]))
            answers = [(*query, body) for query, (_, _, body) in zip(queries, results, strict=True) if body]
            samples += generator.sample(answers, min(len(answers), CHECKED_ANSWER_COUNT))
            percentiles = np.percentile([result[0] for result in results], [50, 99, 100]) * 1000
            yield {
                "chain": chain.chain,
                "kind": kind,
                "pass": name,
                "count": len(results),
                **dict(zip(("p50_ms", "p99_ms", "max_ms"), percentiles.round(1).tolist(), strict=True)),
                "failures": Counter(result[1] for result in results if result[1] != "ok"),
            }
    for sample in samples:
        if difference := check_sample(chain, *sample, generator):
            raise ChainfillError(f"wrong answer: {difference}")
    yield {"chain": chain.chain, "checked_count": len(samples)}
