"""Open-loop mixed lookups, and the check of a sample of their answers against the simulator."""

import asyncio
import gc
import itertools
import math
import random
import time
from collections import Counter
from dataclasses import dataclass
from urllib.parse import urlencode

import aiohttp
import msgspec
import numpy as np
import uvloop
from yarl import URL

from chainfill.runtime.errors import ChainfillError

KINDS = ("latest", "poll", "wallet", "transaction", "history")
COLD_SHARE = 0.2
ABSENT_HASH_SHARE = 0.2
SAMPLE_SHARE = 0.005
MAX_CONNECTIONS = 4000
REQUEST_TIMEOUT_SECONDS = 10
WINDOW_BLOCKS = 4
CHILD_WINDOW_COUNT = 200
CHILD_WINDOW_BLOCKS = 5_000


@dataclass
class Keys:
    pool_events: list
    """(address, block) of uniformly drawn events, so busy pools recur as in the chain's Zipf law."""
    cold_pools: list
    """(address, creation block) of every child, or on a long chain of those in random windows."""
    wallets: list
    transactions: list
    last_block: int


def sample_children(chain, generator, last_block):
    first_blocks = range(0, last_block + 1, CHILD_WINDOW_BLOCKS)
    return [
        child
        for block in generator.sample(first_blocks, min(len(first_blocks), CHILD_WINDOW_COUNT))
        for child in chain.list_children(
            from_block=block, to_block=min(block + CHILD_WINDOW_BLOCKS - 1, last_block)
        )
    ]


def collect_keys(chain, generator, window_count=600, deadline=math.inf, block_share=1.0):
    """Draw from `window_count` block ranges, or from as many as the Unix time `deadline` allows."""
    last_block = int(chain.get_status()["finalized_block"] * block_share)
    children = sample_children(chain, generator, last_block)
    events = []
    for _ in range(window_count):
        first_block = generator.randrange(last_block - WINDOW_BLOCKS)
        events += chain.list_events(from_block=first_block, to_block=first_block + WINDOW_BLOCKS)[:200]
        if time.time() > deadline:
            break
    return Keys(
        [(event["address"], event["block_number"]) for event in events],
        [(child["address"], child["creation_block"]) for child in children],
        [(event["args"]["to"], event["block_number"]) for event in events if "to" in event["args"]],
        [(event["transaction_hash"], event["block_number"]) for event in events],
        last_block,
    )


@dataclass
class Result:
    kind: str
    server_index: int
    start_seconds: float
    latency: float
    """From the scheduled start, so a backlog in the client counts against the server."""
    outcome: str


class _PageEnd(msgspec.Struct):
    next_cursor: str | None
    poll_cursor: str | None


class LookupGenerator:
    def __init__(self, chain_urls, keys, seed, tokens=()):
        self._headers = [{"Authorization": f"Bearer {token}"} for token in tokens] or [{}]
        self._key_weights = list(itertools.accumulate(1 / rank for rank in range(1, len(self._headers) + 1)))
        self._chain_urls = chain_urls
        self._keys = keys
        self._random = random.Random(seed)
        self._cold_wallets = sorted(dict(keys.wallets).items())
        self._poll_cursors = {}
        self.results = []
        self.samples = []

    def draw_query(self, kind):
        """Return the parameters, and a block near which the answer should have events."""
        keys, choose = self._keys, self._random.choice
        is_cold = self._random.random() < COLD_SHARE
        if kind == "wallet":
            wallet, block = choose(self._cold_wallets if is_cold else keys.wallets)
            return {"args.to": wallet, "order": "desc", "limit": 20}, block
        if kind == "transaction":
            transaction_hash, block = choose(keys.transactions)
            if self._random.random() < ABSENT_HASH_SHARE:
                transaction_hash = f"0x{self._random.randbytes(32).hex()}"
            return {"transaction_hash": transaction_hash}, block
        address, block = choose(keys.cold_pools if is_cold else keys.pool_events)
        if kind == "latest":
            return {"address": address, "order": "desc", "limit": 20}, block
        if kind == "history":
            return {"address": address, "from_block": block, "limit": 100}, block
        if address in self._poll_cursors:
            return {"address": address, "cursor": self._poll_cursors[address]}, None
        return {"address": address, "from_block": keys.last_block}, keys.last_block

    async def _send_request(self, session, kind, scheduled_time, start_time):
        parameters, block = self.draw_query(kind)
        server_index = self._random.randrange(len(self._chain_urls))
        url = URL(f"{self._chain_urls[server_index]}/events?{urlencode(parameters)}", encoded=True)
        (headers,) = self._random.choices(self._headers, cum_weights=self._key_weights)
        try:
            async with session.get(url, headers=headers) as response:
                body = await response.read()
            outcome = "ok" if response.ok else msgspec.json.decode(body)["error"]["code"]
        except (aiohttp.ClientError, TimeoutError) as error:
            outcome = type(error).__name__
        latency = time.time() - scheduled_time
        self.results.append(Result(kind, server_index, scheduled_time - start_time, latency, outcome))
        if outcome == "reorg":
            self._poll_cursors.pop(parameters["address"], None)
        elif outcome == "ok":
            if kind == "poll":
                end = msgspec.json.decode(body, type=_PageEnd)
                self._poll_cursors[parameters["address"]] = end.next_cursor or end.poll_cursor
            if self._random.random() < SAMPLE_SHARE:
                self.samples.append((parameters, block, body))

    async def run(self, rate, seconds, start_time, source_host):
        connector = aiohttp.TCPConnector(
            limit=0, limit_per_host=MAX_CONNECTIONS, local_addr=source_host and (source_host, 0)
        )
        timeout = aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS)
        async with (
            aiohttp.ClientSession(connector=connector, timeout=timeout) as session,
            asyncio.TaskGroup() as tasks,
        ):
            scheduled_time = start_time
            for kind in itertools.cycle(KINDS):
                scheduled_time += self._random.expovariate(rate)
                if scheduled_time > start_time + seconds:
                    break
                if scheduled_time > time.time():
                    await asyncio.sleep(scheduled_time - time.time() + 0.001)
                tasks.create_task(self._send_request(session, kind, scheduled_time, start_time))


def generate_lookups(chain_urls, keys, seed, rate, seconds, start_time, source_host=None, tokens=()):
    """Run in a process of its own. Arrivals are a Poisson process, and `tokens` are Zipf-distributed."""
    gc.disable()
    generator = LookupGenerator(chain_urls, keys, seed, tokens)
    uvloop.run(generator.run(rate, seconds, start_time, source_host))
    return generator.results, generator.samples


def format_latencies(latencies):
    p50, p99, p999, maximum = np.percentile(latencies, [50, 99, 99.9, 100]) * 1000
    return f"p50 {p50:7.1f}  p99 {p99:7.1f}  p99.9 {p999:7.1f}  max {maximum:7.1f} ms"


def print_lookups(results):
    for kind in (*KINDS, "all"):
        selected = [result for result in results if kind in (result.kind, "all")]
        outcomes = Counter(result.outcome for result in selected)
        # A poll whose branch was abandoned must get 409, so that is an answer and not a failure.
        failures = {name: count for name, count in outcomes.items() if name not in ("ok", "reorg")}
        latencies = format_latencies([result.latency for result in selected])
        print(f"  {kind:<12}{len(selected):>8}  {latencies}  failures: {failures or 0}")


def check_samples(executor, chain, samples, max_count):
    """Check up to `max_count` of the samples, and return their number."""
    samples = random.sample(samples, min(len(samples), max_count))
    checks = [executor.submit(check_sample, chain, *sample, random.Random()) for sample in samples]
    if differences := [text for check in checks if (text := check.result())]:
        raise ChainfillError(f"{len(differences)} wrong answers, the first: {differences[0]}")
    return len(checks)


def _matches_filters(event, parameters):
    actual = {**event, "args.to": event["args"].get("to")}
    names = parameters.keys() & {"address", "transaction_hash", "args.to"}
    return all(actual[name] == parameters[name] for name in names)


def _get_position(event):
    return event["block_number"], event["transaction_index"], event["log_index"]


def check_sample(chain, parameters, expected_block, body, generator):
    """Compare a page with the ground truth in windows of the finalized blocks that it covers.

    The windows are around its ends, a block known to match and a random block. An unfinalized event
    must exist on the branch of its block hash. Returns a description of the difference, or None.
    """
    page = msgspec.json.decode(body)
    events = page["events"][::-1] if parameters.get("order") == "desc" else page["events"]
    for event in events:
        if not event.pop("finalized"):
            branch = chain.get("locate", hash=event["block_hash"])["branch"]
            number = event["block_number"]
            if event not in chain.list_events(from_block=number, to_block=number, branch=branch):
                return f"{parameters}: unknown event {event}"
    positions = list(map(_get_position, events))
    if positions != sorted(set(positions)) or not all(
        _matches_filters(event, parameters) for event in events
    ):
        return f"{parameters}: events are unordered, repeated or do not match"
    if expected_block is None:
        return None
    low, high = (parameters.get("from_block", 0),), (page["finalized_block"], 2**32)
    if page["next_cursor"] and events:
        low, high = (positions[0], high) if "order" in parameters else (low, min(high, positions[-1]))
    elif page["next_cursor"]:
        return None
    if low > high:
        return None
    ends = [position[0] for position in positions[:1] + positions[-1:]]
    for center in {expected_block, generator.randint(low[0], high[0]), *ends}:
        first_block, last_block = max(low[0], center - WINDOW_BLOCKS), min(high[0], center + WINDOW_BLOCKS)
        if first_block <= last_block:
            bounds = max(low, (first_block,)), min(high, (last_block, 2**32))
            truth = chain.list_events(from_block=first_block, to_block=last_block)
            expected, actual = (
                [
                    e
                    for e in items
                    if bounds[0] <= _get_position(e) <= bounds[1] and _matches_filters(e, parameters)
                ]
                for items in (truth, events)
            )
            if actual != expected:
                return f"{parameters}: blocks {first_block} to {last_block} differ"
    return None
