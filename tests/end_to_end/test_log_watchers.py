"""Bots that use viem, ethers and web3.py follow reorgs, a repair and killed API processes."""

import asyncio
import contextlib
import json
import os
import shutil
import subprocess
import threading
from pathlib import Path

import pytest
import requests
from web3 import AsyncWeb3, Web3, WebSocketProvider

from chainfill.testbed.waiting import WaitTimeoutError, wait_until
from tests.end_to_end.test_repair import run_repair
from tests.harness.anvil import install_npm_packages
from tests.harness.scripted_chain import build_address, build_log

CONTRACT = Web3.to_checksum_address(build_address("contract"))
SOURCE = (
    f'[sources.Contract]\nevents = ["Ping(uint256 value)"]\nchains.main = {{ addresses = ["{CONTRACT}"] }}\n'
)
ABI = [
    {
        "type": "event",
        "name": "Ping",
        "anonymous": False,
        "inputs": [{"name": "value", "type": "uint256", "indexed": False}],
    }
]
LIBRARIES = ("watchEvent", "watchContractEvent", "ethers", "web3")


class Watchers:
    def __init__(self, testbed, url, chain):
        self._chain = chain
        self.values = {f"{name} {kind}": [] for name in LIBRARIES for kind in ("http", "socket")}
        self._filter = (
            Web3(Web3.HTTPProvider(url))
            .eth.contract(CONTRACT, abi=ABI)
            .events.Ping.create_filter(from_block="latest")
        )
        self._entries = []
        program = Path(__file__).with_name("log_watchers.mjs").read_text()
        self._process = subprocess.Popen(
            ["node", "--input-type=module", "--eval", program, url, CONTRACT],
            cwd=install_npm_packages().parent,
            stdout=subprocess.PIPE,
            text=True,
        )
        testbed.call_on_exit(self._process.kill)
        threading.Thread(target=self._read_output, daemon=True).start()
        subscription = self._subscribe(url.replace("http", "ws"))
        threading.Thread(target=asyncio.run, args=(subscription,), daemon=True).start()

    def _apply_log(self, name, value, removed):
        """A removal of anything but the newest log stays in the list."""
        values = self.values.get(name, [])
        if removed and values[-1:] == [value]:
            values.pop()
        else:
            values.append(-value if removed else value)

    def _read_output(self):
        for line in self._process.stdout:
            if line.startswith('{"name"'):
                self._apply_log(**json.loads(line))

    async def _subscribe(self, url):
        with contextlib.suppress(Exception):  # The test kills the server.
            async with AsyncWeb3(WebSocketProvider(url)) as web3:
                topic = web3.keccak(text="Ping(uint256)")
                await web3.eth.subscribe("logs", {"address": CONTRACT, "topics": [topic]})
                async for message in web3.socket.process_subscriptions():
                    log = message["result"]
                    self._apply_log("web3 socket", int.from_bytes(log["data"]), log["removed"])

    def poll_values(self):
        self._chain.head_block += 1  # ethers polls only if a block arrives while it is idle.
        # web3.py drops `removed` when it decodes a log, so a removal looks like a repetition.
        for entry in self._filter.get_new_entries():
            is_removed = entry in self._entries
            (self._entries.remove if is_removed else self._entries.append)(entry)
            self._apply_log("web3 http", entry.args.value, is_removed)
        return self.values

    def wait_for_values(self, expected):
        with contextlib.suppress(WaitTimeoutError):
            wait_until(lambda: all(item == expected for item in self.poll_values().values()), "logs", 30, 0.5)
        assert self.values == dict.fromkeys(self.values, expected)


@pytest.mark.skipif(not (shutil.which("node") or os.environ.get("CI")), reason="viem needs Node.js")
def test_bots_follow_reorgs_a_repair_and_killed_api_processes(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=100)
    config_path = testbed.write_config(chain.format_config("main") + SOURCE)
    indexer = testbed.start_indexer(config_path, arguments=["--api-processes", "2"])
    indexer.wait_for_watermark(100)
    watchers = Watchers(testbed, f"{indexer.api_urls[0]}/v1/chains/main/rpc", chain)

    def add_ping(block_number, value):
        chain.add_log(
            block_number, build_log(CONTRACT.lower(), "Ping(uint256)", types=["uint256"], values=[value])
        )

    def mine_ping(value):
        add_ping(chain.head_block + 1, value)
        chain.head_block += 1

    def wait_for_watches(subscription_count):
        def has_watches():
            with contextlib.suppress(requests.ConnectionError):
                lines = requests.get(f"{indexer.api_urls[0]}/metrics").text.splitlines()
                streams = [
                    float(line.split()[-1]) for line in lines if line.startswith("chainfill_api_streams")
                ]
                filter_paths = list(indexer.data_directory.glob("cache/api/*/filters/*/*/*"))
                return (sum(streams), len(filter_paths)) == (subscription_count, 4)

        wait_until(has_watches, "the filters and subscriptions")

    wait_for_watches(4)
    for value in (1, 2, 3):
        mine_ping(value)
    watchers.wait_for_values([1, 2, 3])

    with chain._lock:
        chain.reorganize(101)
        add_ping(102, 4)
        chain.head_block += 2
    watchers.wait_for_values([1, 4])

    chain.head_block, chain.finality_depth = 300, 100
    indexer.wait_for_status(lambda status: status["finalized_block"] == 200, "finality")
    add_ping(101, 5)
    assert run_repair(indexer, "main", 90, 110).returncode == 0
    mine_ping(6)
    watchers.wait_for_values([1, 5, 4, 6])

    # Only viem opens its socket again, and a new subscription does not know the logs of the old one.
    assert len(indexer.signal_processes("api")) == 2
    for path in indexer.data_directory.glob("cache/api/*/*.counters"):
        path.unlink()  # They still count the subscriptions of the killed processes.
    del watchers.values["ethers socket"], watchers.values["web3 socket"]
    wait_for_watches(2)
    mine_ping(7)
    watchers.wait_for_values([1, 5, 4, 6, 7])

    del watchers.values["watchEvent socket"], watchers.values["watchContractEvent socket"]
    with chain._lock:
        chain.reorganize(300)
        mine_ping(8)
    watchers.wait_for_values([1, 5, 4, 8])
