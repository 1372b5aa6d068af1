"""The examples of ERC-20 balances and Aave V3 positions on anvil, against the contracts' own state."""

import re
from pathlib import Path
from random import Random

import pytest

from chainfill.testbed.http import request_json
from tests.harness.aave import RAY, VARIABLE_RATE_MODE, AaveMarket
from tests.harness.anvil import Anvil

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
TIMEOUT_SECONDS = 120


def write_config(testbed, market):
    """Join both examples, with the addresses of `market` in place of Ethereum's."""
    aave, erc20 = ((EXAMPLE_DIRECTORY / name).read_text() for name in ("aave-v3.toml", "erc20-balances.toml"))
    contracts = [market.pool, market.configurator, *(reserve.asset for reserve in market.reserves)]
    addresses = iter(contract.address for contract in contracts)
    text = aave + erc20[erc20.index("[sources.") :]
    text = re.sub(r'"0x[0-9a-fA-F]{40}"', lambda _: f'"{next(addresses)}"', text)
    text = re.sub(r"start_block = [\d_]+", "start_block = 0", text).replace(
        "chain_id = 1\n", "chain_id = 31337\n"
    )
    text = text.replace("${ETHEREUM_RPC_URL}", market.anvil.url).replace(
        '"abis/', f'"{EXAMPLE_DIRECTORY}/abis/'
    )
    return testbed.write_config(text)


def use_market(market, users, random):
    """Each kind of action once for each reserve, with interest in between."""
    pool = market.pool.functions
    for (asset, deposit_token, _), unit in zip(market.reserves, (10**6, 10**18), strict=True):
        first, second = random.sample(users, 2)
        amounts = [random.randrange(unit * 100, unit * 200) for _ in range(5)]
        for account, function in (
            (first, pool.supply(asset.address, 20 * amounts[0], first, 0)),
            (first, pool.borrow(asset.address, 5 * amounts[1], VARIABLE_RATE_MODE, 0, first)),
            (first, pool.repay(asset.address, 1, VARIABLE_RATE_MODE, first)),  # Less than the interest.
            (first, deposit_token.functions.transfer(second, amounts[2])),
            (first, pool.repay(asset.address, amounts[3], VARIABLE_RATE_MODE, first)),
            (second, pool.withdraw(asset.address, amounts[2] // 3, second)),
            (second, asset.functions.transfer(first, amounts[4])),
            (first, pool.mintToTreasury([asset.address])),
        ):
            market.anvil.call("evm_increaseTime", random.randint(10**4, 10**5))
            market.transact_as(account, function)


def liquidate_account(market, account, liquidator):
    (collateral, _, _), (loan, _, _) = market.reserves
    pool, oracle = market.pool.functions, market.oracle.functions
    market.transact_as(account, pool.supply(collateral.address, 100 * 10**6, account, 0))
    market.transact_as(account, pool.borrow(loan.address, 75 * 10**18, VARIABLE_RATE_MODE, 0, account))
    market.anvil.transact(oracle.setAssetPrice(loan.address, 12 * 10**7))
    market.transact_as(
        liquidator, pool.liquidationCall(collateral.address, loan.address, account, 10**30, True)
    )
    market.anvil.transact(oracle.setAssetPrice(loan.address, 10**8))


def check_views(indexer, market, accounts, block_number):
    def read_view(name, *columns):
        page = indexer.api.get(f"views/{name}", to_block=block_number, timeout=TIMEOUT_SECONDS)
        assert page["next_cursor"] is None
        return {tuple(row[column] for column in columns[:-1]): int(row[columns[-1]]) for row in page["rows"]}

    def read_state(tokens, function_name, holders):
        return {
            (holder.lower(), token.address.lower()): value
            for token in tokens
            for holder in holders
            if (value := token.functions[function_name](holder).call(block_identifier=block_number))
        }

    assets, deposit_tokens, debt_tokens = zip(*market.reserves, strict=True)
    balances = read_state(assets, "balanceOf", [*accounts, *(token.address for token in deposit_tokens)])
    assert read_view("balances", "holder", "token", "balance") == balances
    positions = read_state(deposit_tokens + debt_tokens, "scaledBalanceOf", accounts)
    assert read_view("positions", "account", "token", "scaled_balance") == positions
    assert len(positions) >= 6

    query = (EXAMPLE_DIRECTORY / "aave-v3-positions.sql").read_text()
    for account in accounts:
        body = {"query": query, "parameters": {"account": account}, "to_block": block_number}
        rows = request_json(f"{indexer.api.url}/v1/sql", body=body | {"timeout": TIMEOUT_SECONDS})["rows"]
        expected = []
        for asset, deposit_token, debt_token in market.reserves:
            data = market.pool.functions.getReserveData(asset.address).call(block_identifier=block_number)
            for kind, token, index in (("deposit", deposit_token, data[1]), ("debt", debt_token, data[3])):
                if scaled := positions.get((account.lower(), token.address.lower())):
                    amount = (scaled * index + RAY // 2) // RAY
                    if data[6] == market.anvil.web3.eth.get_block(block_number).timestamp:
                        assert amount == token.functions.balanceOf(account).call(
                            block_identifier=block_number
                        )
                    expected.append((asset.address.lower(), kind, amount))
        assert [(asset, kind, int(amount)) for asset, kind, _, amount in rows] == sorted(expected)


def wait_for_anvil_head(indexer, anvil):
    head = anvil.web3.eth.get_block("latest")
    indexer.wait_for_status(lambda status: status["watermark_hash"] == head.hash.to_0x_hex(), "anvil's head")
    return head.number


@pytest.fixture
def market(testbed):
    anvil = Anvil(testbed.directory)
    testbed.call_on_exit(anvil.close)
    anvil.wait_until_ready()
    return AaveMarket(anvil)


def test_balances_and_positions_equal_the_state_before_and_after_a_reorg(testbed, market):
    anvil, random = market.anvil, Random(1)
    *users, debtor = anvil.web3.eth.accounts[1:5]
    accounts = [market.owner, *users, debtor]
    for asset, _, _ in market.reserves:
        for account in (*users, debtor):
            market.transact_as(account, asset.functions.mint(10**25))
            market.transact_as(account, asset.functions.approve(market.pool.address, 2**256 - 1))
    use_market(market, users, random)
    early_block = anvil.web3.eth.block_number - 1
    anvil.call("anvil_mine", 40)
    use_market(market, users, random)
    indexer = testbed.start_indexer(write_config(testbed, market))
    ancestor_block = wait_for_anvil_head(indexer, anvil)

    use_market(market, users, random)
    liquidate_account(market, debtor, users[0])
    for block_number in (wait_for_anvil_head(indexer, anvil), early_block):
        check_views(indexer, market, accounts, block_number)
    assert indexer.api.get("views/positions", account=debtor, timeout=TIMEOUT_SECONDS)["rows"]

    anvil.call("anvil_reorg", anvil.web3.eth.block_number - ancestor_block, [])
    use_market(market, users, random)
    check_views(indexer, market, accounts, wait_for_anvil_head(indexer, anvil))
    assert indexer.api.get("views/positions", account=debtor, timeout=TIMEOUT_SECONDS)["rows"] == []
