import re
from pathlib import Path

import pytest

from chainfill.model.abi import load_abi
from chainfill.model.config import load_config, parse_config
from tests.harness.aave import find_aave_artifact

REPOSITORY = Path(__file__).parents[3]
EXPECTED_SOURCES = {
    "aave-v3.toml": (1, ["LendingPool", "Configurator", "PositionToken"]),
    "erc20-balances.toml": (1, ["Token"]),
    "six-chains.toml": (6, ["PoolFactory", "Pool", "LendingPool"]),
    "uniswap-v2.toml": (1, ["PairFactory", "Pair"]),
    "uniswap-v3.toml": (1, ["PoolFactory", "Pool"]),
}


def set_variables(monkeypatch, text):
    for name in re.findall(r"\$\{(\w+)\}", text):
        monkeypatch.setenv(name, "http://127.0.0.1:1")


@pytest.fixture
def examples(monkeypatch):
    paths = sorted(REPOSITORY.glob("examples/*.toml"))
    set_variables(monkeypatch, "".join(path.read_text() for path in paths))
    return {path.name: load_config(path) for path in paths}


def test_each_example_has_its_sources_on_every_chain(examples):
    assert examples.keys() == EXPECTED_SOURCES.keys()
    for name, (chain_count, source_names) in EXPECTED_SOURCES.items():
        definitions = [chain.definition for chain in examples[name].chains.values()]
        assert [[source.name for source in item.sources] for item in definitions] == [
            source_names
        ] * chain_count


def test_optimism_has_the_pools_from_before_its_regenesis_beside_its_factory(examples):
    pools = {name: chain.definition.sources[1] for name, chain in examples["six-chains.toml"].chains.items()}
    assert {name: len(pool.addresses) for name, pool in pools.items() if pool.addresses} == {"optimism": 103}
    assert bytes.fromhex("03af20bdaaffb4cc0a521796a223f7d85e2aac31") in pools["optimism"].addresses
    assert pools["optimism"].factories and pools["optimism"].start_block == 0


def test_example_events_are_those_of_the_deployed_contracts(examples, real_data_directory):
    paths = [*real_data_directory.glob("abi/Uniswap*"), real_data_directory / "abi/AaveV3Pool.json"]
    paths += map(find_aave_artifact, ("AToken", "PoolConfigurator"))
    layouts = {event.layout for path in paths for event in load_abi(path)}
    for config in examples.values():
        for source in config.chains["ethereum"].definition.sources:
            assert {event.layout for event in source.events} <= layouts


def test_documented_config_loads(monkeypatch):
    text = "\n".join(
        re.findall(r"```toml\n(.*?)```", (REPOSITORY / "docs/configuration.md").read_text(), re.S)
    )
    set_variables(monkeypatch, text)
    assert parse_config(text, REPOSITORY / "examples").chains["base"].definition.sources[1].depth == 1
