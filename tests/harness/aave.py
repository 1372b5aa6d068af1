"""A market of the real Aave V3 contracts on anvil, with two reserves."""

import json
from functools import cache
from typing import NamedTuple

from tests.harness.anvil import install_npm_packages

RAY = 10**27
ZERO_ADDRESS = f"0x{0:040x}"
VARIABLE_RATE_MODE = 2


class Reserve(NamedTuple):
    asset: object
    deposit_token: object
    debt_token: object


@cache
def find_aave_artifact(name):
    (path,) = (install_npm_packages() / "@aave/core-v3/artifacts/contracts").rglob(f"{name}.json")
    return path


class AaveMarket:
    def __init__(self, anvil):
        self.anvil, self._libraries = anvil, {}
        self.owner = owner = anvil.web3.eth.default_account
        provider = self._deploy("PoolAddressesProvider", "test", owner)
        anvil.transact(provider.functions.setACLAdmin(owner))
        access = self._deploy("ACLManager", provider.address)
        self.oracle = self._deploy("PriceOracle")
        for function in (
            provider.functions.setACLManager(access.address),
            access.functions.addPoolAdmin(owner),
            provider.functions.setPriceOracle(self.oracle.address),
            provider.functions.setPoolImpl(self._deploy("Pool", provider.address).address),
            provider.functions.setPoolConfiguratorImpl(self._deploy("PoolConfigurator").address),
        ):
            anvil.transact(function)
        self.pool = self._get_contract("Pool", provider.functions.getPool().call())
        self.configurator = self._get_contract(
            "PoolConfigurator", provider.functions.getPoolConfigurator().call()
        )
        rates = [percent * RAY // 100 for percent in (80, 5, 40, 75, 2, 60, 2, 5, 20)]
        self._strategy = self._deploy("DefaultReserveInterestRateStrategy", provider.address, *rates)
        names = "AToken", "StableDebtToken", "VariableDebtToken"
        self._implementations = [self._deploy(name, self.pool.address).address for name in names]
        self.reserves = [self._add_reserve(decimals) for decimals in (6, 18)]

    def _get_contract(self, name, address):
        return self.anvil.web3.eth.contract(
            address, abi=json.loads(find_aave_artifact(name).read_text())["abi"]
        )

    def _deploy(self, name, *arguments):
        artifact = json.loads(find_aave_artifact(name).read_text())
        code = artifact["bytecode"]
        for library, references in (
            item for file in artifact["linkReferences"].values() for item in file.items()
        ):
            if library not in self._libraries:
                self._libraries[library] = self._deploy(library).address
            for start in (2 + 2 * reference["start"] for reference in references):
                code = code[:start] + self._libraries[library][2:] + code[start + 40 :]
        # A library's ABI names types that only Solidity knows.
        abi = [item for item in artifact["abi"] if item["type"] == "constructor"]
        receipt = self.anvil.transact(
            self.anvil.web3.eth.contract(abi=abi, bytecode=code).constructor(*arguments)
        )
        address = receipt["contractAddress"]
        return self.anvil.web3.eth.contract(address, abi=[] if name.endswith("Logic") else artifact["abi"])

    def _add_reserve(self, decimals):
        asset, functions = self._deploy("MintableERC20", "Token", "T", decimals), self.configurator.functions
        addresses = self._strategy.address, asset.address, self.owner, ZERO_ADDRESS
        for function in (
            self.oracle.functions.setAssetPrice(asset.address, 10**8),
            functions.initReserves([(*self._implementations, decimals, *addresses, *["name"] * 6, b"")]),
            functions.configureReserveAsCollateral(asset.address, 8000, 8500, 10_500),
            functions.setReserveBorrowing(asset.address, True),
            functions.setReserveFactor(asset.address, 1000),
        ):
            self.anvil.transact(function)
        data = self.pool.functions.getReserveData(asset.address).call()
        return Reserve(
            asset, self._get_contract("AToken", data[8]), self._get_contract("VariableDebtToken", data[10])
        )

    def transact_as(self, account, function):
        self.anvil.web3.eth.default_account = account
        try:
            return self.anvil.transact(function)
        finally:
            self.anvil.web3.eth.default_account = self.owner
