"""Samples the simulated provider, and causes its reorgs and outages."""

import asyncio
import contextlib
import itertools
import time

import msgspec

from tests.promises.history import ChainAction, ProviderSample

SAMPLE_INTERVAL_SECONDS = 0.05
DEEP_REORG_DEPTH = 157
ACTION_KINDS = (
    *("longer", "same height", "shorter", "A-B-A", "deep", "longer", "same height", "shorter"),
    *("A-B-A", "below finality", "longer", "same height", "burst", "outage"),
)


class SimulatorControl:
    def __init__(self, http, simulator_url, chain):
        self._http = http
        self._url = f"{simulator_url}/control/{chain}"

    async def get(self, path="", allow_error=False, **parameters):
        async with self._http.get(self._url + path, params=parameters) as response:
            body = await response.read()
            assert response.ok or allow_error, f"GET {response.url}: {body}"
            return msgspec.json.decode(body)

    async def post(self, path, **fields):
        async with self._http.post(self._url + path, json=fields) as response:
            assert response.ok, f"POST {response.url} {fields}: {await response.text()}"
            return await response.json()


class ChainDriver:
    def __init__(self, control, history, generator):
        self.control = control
        self._history = history
        self._generator = generator
        self._outage_lock = asyncio.Lock()
        self.action_lock = asyncio.Lock()
        """Suspends `run_actions`."""
        self.head_block = self.finalized_block = 0
        self.highest_head_block = self.highest_finalized_block = 0

    async def take_sample(self):
        sent = time.time()
        status = await self.control.get()
        self.head_block, self.finalized_block = status["head_block"], status["finalized_block"]
        self.highest_head_block = max(self.highest_head_block, self.head_block)
        self.highest_finalized_block = max(self.highest_finalized_block, self.finalized_block)
        self._history.append(ProviderSample(sent, time.time(), self.head_block, self.finalized_block))

    async def run_sampler(self):
        while True:
            await self.take_sample()
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)

    async def run_actions(self, mean_interval):
        while True:
            for kind in self._generator.sample(ACTION_KINDS, len(ACTION_KINDS)):
                await asyncio.sleep(self._generator.uniform(0, 2 * mean_interval))
                async with self.action_lock:
                    await self.apply_action(kind)

    async def run_bursts(self, start_time, interval):
        """Start a switch just before each multiple of `interval` after the monotonic `start_time`."""
        for index in itertools.count(1):
            lead_seconds = self._generator.uniform(0.2, 2)
            await asyncio.sleep(start_time + index * interval - lead_seconds - time.monotonic())
            await self.apply_action("burst")

    async def _post_action(self, kind, **fields):
        sent = time.time()
        status = await self.control.post("/actions", **fields)
        self._history.append(ChainAction(kind, sent, time.time(), status.get("reorg", {}).get("time")))

    async def set_outage(self, outage):
        sent = time.time()
        await self.control.post("/provider", outage=outage)
        kind = "end of outage" if outage == "none" else f"{outage} outage"
        self._history.append(ChainAction(kind, sent, time.time()))

    async def set_network(self, other_network):
        """None returns to the right network."""
        sent = time.time()
        await self.control.post("/provider", other_network=other_network)
        kind = "right network" if other_network is None else "other network"
        self._history.append(ChainAction(kind, sent, time.time()))

    @contextlib.asynccontextmanager
    async def hold_outage(self, outage):
        """Waits for an outage that is in progress, whose end would also end this one."""
        async with self._outage_lock:
            await self.set_outage(outage)
            try:
                yield
            finally:
                await self.set_outage("none")

    async def apply_action(self, kind):
        generator = self._generator
        if kind == "outage":
            async with self.hold_outage(generator.choice(["http", "reset", "silent"])):
                await self.apply_action("longer")
                await asyncio.sleep(generator.uniform(1, 7))
            return
        status = await self.control.get()
        unfinalized_count = status["head_block"] - status["finalized_block"]
        depth = generator.choice([2, 2, 3, 5, 12, 64])
        if kind == "burst":
            # More blocks than finality spans send the indexer through the switch from backfill to live again.
            await self._post_action("burst", action="mine", blocks=3 * unfinalized_count + 1)
            await asyncio.sleep(generator.uniform(0, 1))
            kind, depth = "at a switch", 64
        elif kind == "deep":
            depth = DEEP_REORG_DEPTH
        elif kind == "below finality":
            depth += unfinalized_count
        length = {"same height": depth, "shorter": max(depth - generator.randint(1, 8), 1)}.get(
            kind, depth + 1
        )
        creations = generator.choice(["drop", "keep", "random"])
        await self._post_action(kind, action="reorg", depth=depth, length=length, creations=creations)
        if kind == "A-B-A":
            await asyncio.sleep(generator.uniform(0, 1.5))
            await self._post_action("back to A", action="restore")
