"""A real EVM node with the real contracts of Uniswap and Aave, installed from npm on first use."""

import asyncio
import fcntl
import json
import os
import shutil
import subprocess
from pathlib import Path

from web3 import Web3

from chainfill.supervisor.binaries import install_package
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import BackgroundProcess
from chainfill.testbed.waiting import wait_until

NPM_PACKAGES = (
    "@foundry-rs/anvil@1.7.1",
    "@uniswap/v2-core@1.0.1",
    "@uniswap/v3-core@1.0.1",
    "@aave/core-v3@1.19.3",
    "viem@2.58.15",
    "ethers@6.18.0",
    "@subsquid/portal-client@0.10.0",
    "@subsquid/http-client@1.10.1",
)
NPM_DIRECTORY = Path(__file__).resolve().parents[2] / "build" / "npm"
ARTIFACT_PATHS = {
    "ERC20": "@uniswap/v2-core/build/ERC20.json",
    "UniswapV2Factory": "@uniswap/v2-core/build/UniswapV2Factory.json",
    "UniswapV2Pair": "@uniswap/v2-core/build/UniswapV2Pair.json",
    "UniswapV3Factory": "@uniswap/v3-core/artifacts/contracts/UniswapV3Factory.sol/UniswapV3Factory.json",
    "UniswapV3Pool": "@uniswap/v3-core/artifacts/contracts/UniswapV3Pool.sol/UniswapV3Pool.json",
}


def install_npm_packages():
    """Return the node_modules directory. Node.js comes from conda-forge if npm is not on PATH."""
    NPM_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (NPM_DIRECTORY / "installed").open("a+") as marker:
        fcntl.flock(marker, fcntl.LOCK_EX)
        marker.seek(0)
        if marker.read() != " ".join(NPM_PACKAGES):
            npm_path = Path(shutil.which("npm") or asyncio.run(install_package("nodejs >=20")) / "npm")
            subprocess.run(
                [
                    npm_path,
                    "install",
                    "--prefix",
                    NPM_DIRECTORY,
                    "--ignore-scripts",
                    "--no-audit",
                    *NPM_PACKAGES,
                ],
                env={**os.environ, "PATH": f"{npm_path.parent}{os.pathsep}{os.environ['PATH']}"},
                check=True,
            )
            marker.truncate(0)
            marker.write(" ".join(NPM_PACKAGES))
    return NPM_DIRECTORY / "node_modules"


class Anvil:
    """Mines one block for each transaction. Its `finalized` tag is 64 blocks behind the head."""

    def __init__(self, directory):
        self._modules_directory = install_npm_packages()
        (executable,) = self._modules_directory.glob("@foundry-rs/anvil-*/bin/anvil")
        self._ports = PortRange()
        port = self._ports.first_port
        self.url = f"http://127.0.0.1:{port}"
        command = [executable, "--host", "127.0.0.1", "--port", str(port), "--quiet"]
        self.process = BackgroundProcess(command, directory / "anvil.log")
        self.web3 = Web3(Web3.HTTPProvider(self.url))

    def wait_until_ready(self):
        wait_until(self.web3.is_connected, "anvil to accept connections")
        self.web3.eth.default_account = self.web3.eth.accounts[0]

    def close(self):
        self.process.kill()
        self._ports.release()

    def call(self, method, *parameters):
        return self.web3.manager.request_blocking(method, parameters)

    def get_artifact_path(self, name):
        return self._modules_directory / ARTIFACT_PATHS[name]

    def get_contract(self, name, address=None):
        artifact = json.loads(self.get_artifact_path(name).read_text())
        return self.web3.eth.contract(address, abi=artifact["abi"], bytecode=artifact["bytecode"])

    def transact(self, function):
        transaction_hash = function.transact({"gas": 12_000_000})
        receipt = self.web3.eth.wait_for_transaction_receipt(transaction_hash, poll_latency=0.005)
        assert receipt["status"] == 1, f"{function} reverted"
        return receipt

    def deploy(self, name, *arguments):
        receipt = self.transact(self.get_contract(name).constructor(*arguments))
        return self.get_contract(name, receipt["contractAddress"])
