"""examples/dex-dashboard on anvil with the real Uniswap contracts, against the chain's own state."""

import json
import re
from collections import defaultdict
from datetime import UTC, datetime
from fractions import Fraction
from pathlib import Path
from random import Random

import pytest

from chainfill.testbed.http import HttpError, request_json
from chainfill.testbed.waiting import wait_until
from tests.harness.anvil import Anvil

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "dex-dashboard"
DECIMALS = 8, 18, 6, 18, 6
"""Of the tokens in the example's order, which is that of their addresses."""
MIN_PRICE, MAX_PRICE = 2**33, 2**159
OTHER_CALLS = """
[calls.reserves]
source = "Pair"
event = "Sync"
function = "getReserves() returns (uint112 reserve0, uint112 reserve1, uint32 time)"
at = "every_event"

[calls.balances]
source = "PoolFactory"
event = "PoolCreated"
contracts = ["token0", "token1", "address"]
function = "balanceOf(address) returns (uint256 balance)"
arguments = ["pool"]

[calls.symbols]
source = "Pair"
event = "Swap"
contracts = ["to"]
function = "symbol() returns (string symbol)"
"""
SPECIAL_CODES = {
    f"0x{0xA1:040x}": (f"7f{b'MKR'.hex():0<64}5f5260205ff3", "MKR", None),
    f"0x{0xA2:040x}": (f"60205f5260036020527f{'610062':0<64}60405260605ff3", "a\0b", None),
    f"0x{0xA3:040x}": ("5f5ffd", None, "reverted"),
    f"0x{0xA4:040x}": ("fe", None, "invalid opcode"),
    f"0x{0xA5:040x}": ("", None, "no output"),
}
"""By address: code for any call, and the symbol and the start of the error that it gives."""


def assemble_router(pool, tokens):
    """Return code that forwards a call to `pool`, and pays what the pool's callback asks for."""
    push_pool = f"73{pool[2:]}"
    # CALLDATACOPY, CALL, and INVALID unless it has succeeded.
    forward = f"365f5f375f5f365f5f{push_pool}5af1603e57fe"
    pay = "63a9059cbb60e01b5f5233600452"
    for offset, token in zip((4, 36), tokens, strict=True):
        # transfer(caller, max(amount, 0))
        pay += f"5f60{offset:02x}351360{offset:02x}3502602452" + f"5f5f60445f5f73{token[2:]}5af150"
    return f"0x33{push_pool}14604057{forward}5b005b{pay}00"


class Market:
    """Three V2 pairs and three V3 pools, of which the example's filters exclude the last."""

    def __init__(self, anvil, token_addresses):
        self.anvil, self.random = anvil, Random(1)
        self.owner, *self.traders = anvil.web3.eth.accounts[:5]
        self.tokens = list(map(self._create_token, token_addresses, DECIMALS))
        self.decimals = {
            token.address: decimals for token, decimals in zip(self.tokens, DECIMALS, strict=True)
        }
        self.pair_factory = anvil.deploy("UniswapV2Factory", self.owner)
        self.pool_factory = anvil.deploy("UniswapV3Factory")
        self.pairs, self.pools = [], []
        for address, (code, _, _) in SPECIAL_CODES.items():
            anvil.call("anvil_setCode", address, f"0x{code}")

    def _create_token(self, address, decimals):
        """Uniswap's test token, with the constant in `decimals()` replaced."""
        anvil = self.anvil
        code = anvil.web3.eth.get_code(anvil.deploy("ERC20", 0).address).hex()
        assert code.count("601281565b") == 1
        anvil.call("anvil_setCode", address, "0x" + code.replace("601281565b", f"60{decimals:02x}81565b"))
        balance_slot = anvil.web3.keccak(hexstr=f"{self.owner[2:]:0>64}{1:064x}").to_0x_hex()
        anvil.call("anvil_setStorageAt", address, balance_slot, f"0x{2**200:064x}")
        return anvil.get_contract("ERC20", address)

    def create_markets(self, *indexes, is_indexed=True):
        anvil, tokens = self.anvil, [self.tokens[index] for index in indexes]
        addresses = [token.address for token in tokens]
        amounts = [self.random.randint(10**5, 10**6) * 10 ** self.decimals[address] for address in addresses]
        anvil.transact(self.pair_factory.functions.createPair(*addresses))
        pair = anvil.get_contract("UniswapV2Pair", self.pair_factory.functions.getPair(*addresses).call())
        anvil.transact(self.pool_factory.functions.createPool(*addresses, 3000))
        pool = anvil.get_contract(
            "UniswapV3Pool", self.pool_factory.functions.getPool(*addresses, 3000).call()
        )
        router = anvil.get_contract(
            "UniswapV3Pool", anvil.web3.to_checksum_address(self.random.randbytes(20))
        )
        anvil.call("anvil_setCode", router.address, assemble_router(pool.address, addresses))
        for token, amount in zip(tokens, amounts, strict=True):
            anvil.transact(token.functions.transfer(pair.address, amount))
            anvil.transact(token.functions.transfer(router.address, 2**150))
        anvil.transact(pair.functions.mint(self.owner))
        anvil.transact(pool.functions.initialize(int(2**96 * (amounts[1] / amounts[0]) ** 0.5)))
        liquidity = int((amounts[0] * amounts[1]) ** 0.5)
        anvil.transact(router.functions.mint(self.owner, -887_220, 887_220, liquidity, b""))
        markets = (pair, tokens), (pool, tokens, router)
        if is_indexed:
            self.pairs.append(markets[0])
            self.pools.append(markets[1])
        self._swap(*markets, self.owner)

    def trade(self, count, recipients=()):
        for index in range(count):
            self.anvil.call("evm_increaseTime", self.random.randint(1, 900))
            recipient = recipients[index] if index < len(recipients) else self.owner
            self._swap(self.random.choice(self.pairs), self.random.choice(self.pools), recipient)

    def _swap(self, pair_market, pool_market, recipient):
        (pair, tokens), (_, pool_tokens, router) = pair_market, pool_market
        side, reserves = self.random.randrange(2), pair.functions.getReserves().call()
        self.anvil.transact(tokens[side].functions.transfer(pair.address, reserves[side] // 100))
        outputs = [reserves[index] // 120 * (index != side) for index in (0, 1)]
        amount = self.random.randint(1, 5_000) * 10 ** self.decimals[pool_tokens[side].address]
        for function in (
            pair.functions.swap(*outputs, self.anvil.web3.to_checksum_address(recipient), b""),
            router.functions.swap(self.owner, not side, amount, MAX_PRICE if side else MIN_PRICE, b""),
        ):
            self.anvil.web3.eth.default_account = self.random.choice(self.traders)
            self.anvil.transact(function)
        self.anvil.web3.eth.default_account = self.owner

    def list_swaps(self):
        """Return each swap's log and receipt, the newest first."""
        markets = self.pairs + self.pools
        logs = [log for contract, *_ in markets for log in contract.events.Swap().get_logs(from_block=0)]
        logs.sort(key=lambda log: (log.blockNumber, log.logIndex), reverse=True)
        return [(log, self.anvil.web3.eth.get_transaction_receipt(log.transactionHash)) for log in logs]

    def compute_candles(self):
        """Prices and volumes come from the state of the pool and of its tokens, not from the events."""
        trades = defaultdict(list)
        for pool, tokens, _ in self.pools:
            units = [10 ** token.functions.decimals().call() for token in tokens]
            for number in (log.blockNumber for log in pool.events.Swap().get_logs(from_block=0)):
                price = Fraction(pool.functions.slot0().call(block_identifier=number)[0], 2**96) ** 2
                reads = [token.functions.balanceOf(pool.address).call for token in tokens]
                changes = [
                    read(block_identifier=number) - read(block_identifier=number - 1) for read in reads
                ]
                hour = self.anvil.web3.eth.get_block(number).timestamp // 3_600 * 3_600
                volumes = (Fraction(abs(change), unit) for change, unit in zip(changes, units, strict=True))
                trades[-hour, pool.address.lower()].append((price * units[0] / units[1], *volumes))
        candles = []
        for (hour, address), rows in sorted(trades.items()):
            prices, *volumes = zip(*rows, strict=True)
            values = prices[0], max(prices), min(prices), prices[-1], *map(sum, volumes)
            time = f"{datetime.fromtimestamp(-hour, UTC):%Y-%m-%d %H:%M:%S}"
            candles.append([address, time, *map(approximate, values), len(rows)])
        return candles

    def compute_reserves(self):
        rows = []
        for pair, tokens in self.pairs:
            reserves = zip(pair.functions.getReserves().call(), tokens, strict=False)
            values = (
                Fraction(reserve, 10 ** token.functions.decimals().call()) for reserve, token in reserves
            )
            rows.append([item.address.lower() for item in (pair, *tokens)] + list(map(approximate, values)))
        return sorted(rows, key=lambda row: row[0])


def approximate(value):
    """The queries convert exact integers to doubles in their last step."""
    return pytest.approx(float(value), rel=1e-12, abs=0)


class Dashboard:
    def __init__(self, testbed):
        self.anvil = anvil = Anvil(testbed.directory)
        testbed.call_on_exit(anvil.close)
        anvil.wait_until_ready()
        text = (EXAMPLE_DIRECTORY / "chainfill.toml").read_text()
        self.market = market = Market(anvil, re.findall(r'"(0x\w+)", # [A-Z]', text))
        market.create_markets(0, 3)
        market.create_markets(2, 3)
        market.create_markets(0, 2, is_indexed=False)
        market.trade(12, list(SPECIAL_CODES))
        anvil.call("anvil_mine", 70)
        factories = iter([market.pair_factory.address, market.pool_factory.address])
        text = re.sub(r'addresses = \["0x\w+"\]', lambda _: f'addresses = ["{next(factories)}"]', text)
        text = re.sub(r"start_block = [\d_]+", "start_block = 0", text)
        text = text.replace("chain_id = 1", "chain_id = 31337").replace("${ETHEREUM_RPC_URL}", anvil.url)
        text = text.replace('"../abis/', json.dumps(f"{EXAMPLE_DIRECTORY.parent}/abis/")[:-1])
        self.indexer = testbed.start_indexer(testbed.write_config(text + OTHER_CALLS))

    def wait_for_head(self):
        head = self.anvil.web3.eth.get_block("latest")
        self.indexer.wait_for_status(
            lambda status: status["watermark_hash"] == head.hash.to_0x_hex(), "the head"
        )

    def run_query(self, query):
        """Nothing waits for the calls or the views first: a query has to wait or be refused itself."""

        def request_rows():
            try:
                body = {"query": query, "to_block": self.anvil.web3.eth.block_number}
                return request_json(f"{self.indexer.api.url}/v1/sql", body=body)
            except HttpError as error:
                if error.status != 503:
                    raise

        return wait_until(request_rows, "an answer")["rows"]

    def run_example(self, name):
        return self.run_query((EXAMPLE_DIRECTORY / name).read_text())

    def check_examples(self):
        market, swaps = self.market, self.market.list_swaps()
        assert self.run_example("candles.sql") == market.compute_candles()
        assert self.run_example("reserves.sql") == market.compute_reserves()
        pools = defaultdict(list)
        for log, receipt in swaps:
            pools[receipt["from"].lower()].append(log.address)
        traders = sorted([trader, len(items), len(set(items))] for trader, items in pools.items())
        assert self.run_example("top-traders.sql") == sorted(traders, key=lambda row: -row[1])
        assert [[*row[:4], *map(int, row[4:])] for row in self.run_example("swap-gas.sql")] == [
            [
                *(log.blockNumber, log.logIndex, log.transactionHash.to_0x_hex(), log.address.lower()),
                *(receipt.gasUsed, receipt.gasUsed * receipt.effectiveGasPrice),
            ]
            for log, receipt in swaps
        ]

    def check_calls(self):
        market = self.market
        reserves = [
            [
                log.blockNumber,
                pair.address.lower(),
                *pair.functions.getReserves().call(block_identifier=log.blockNumber),
            ]
            for pair, _ in market.pairs
            for log in pair.events.Sync().get_logs(from_block=0)
        ]
        rows = self.run_query(
            "SELECT block_number, address, reserve0, reserve1, time FROM reserves ORDER BY 1"
        )
        assert [[*row[:2], *map(int, row[2:])] for row in rows] == sorted(reserves)
        # A pool gets its tokens only after the block of its creation, and a factory has no balances.
        rows = self.run_query("SELECT pool, address, balance, call_error FROM balances")
        assert sorted(rows, key=lambda row: row[:2]) == sorted(
            [pool.address.lower(), contract.address.lower(), *result]
            for pool, tokens, _ in market.pools
            for contract, result in [
                (market.pool_factory, [None, "reverted"]),
                *((item, ["0", None]) for item in tokens),
            ]
        )
        first_blocks = {
            log.args.to.lower(): log.blockNumber for log, _ in market.list_swaps() if "to" in log.args
        }
        rows = self.run_query(
            "SELECT address, block_number, symbol, split_part(call_error, ':', 1) FROM symbols"
        )
        assert sorted(rows) == sorted(
            [address, number, *SPECIAL_CODES.get(address, ("", None, "no output"))[1:]]
            for address, number in first_blocks.items()
        )


def test_examples_and_calls_equal_the_chain_before_and_after_a_reorg(testbed):
    dashboard = Dashboard(testbed)
    anvil, market = dashboard.anvil, dashboard.market
    ancestor_block = anvil.web3.eth.block_number
    market.create_markets(1, 4)
    market.trade(3, market.traders[:2])
    dashboard.wait_for_head()
    dashboard.check_examples()
    dashboard.check_calls()

    anvil.call("anvil_reorg", anvil.web3.eth.block_number - ancestor_block, [])
    del market.pairs[-1], market.pools[-1]
    # One of the recipients has its first event again, in another block.
    market.trade(4, market.traders[1:3])
    market.create_markets(2, 4)
    dashboard.wait_for_head()
    dashboard.check_examples()
    dashboard.check_calls()
