import json
import socket
from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from chainfill.cli.main import app
from chainfill.model.abi import load_abi
from chainfill.model.config import load_config
from chainfill.model.config.template import find_creation_candidates
from chainfill.runtime.errors import ChainfillError
from tests.harness.scripted_chain import RpcError

ADDRESS = "0x33128a8fC17869897dcE68Ed026d694621f6FDfD"
FACTORY_ABI = [
    "event OwnerChanged(address indexed oldOwner, address indexed newOwner)",
    "event PoolCreated(address indexed token0, address pool, address creator)",
]


@pytest.fixture
def run_init(testbed, tmp_path, monkeypatch):
    chain = testbed.start_scripted_chain(chain_id=8453)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TEST_RPC_URL", chain.url)
    (tmp_path / "Pool Factory.json").write_text(json.dumps(FACTORY_ABI))
    (tmp_path / "Pool.json").write_text(json.dumps(["event Swap(int256 amount)"]))

    def run(*options, rpc_url="${TEST_RPC_URL}", abi="Pool Factory.json", answers=None):
        arguments = [
            "init",
            *(["--rpc-url", rpc_url] if rpc_url is not None else []),
            "--address",
            ADDRESS,
            "--abi",
            abi,
            *options,
        ]
        return CliRunner().invoke(app, arguments, answers, catch_exceptions=False).output

    run.chain = chain
    return run


def test_factory_is_offered_and_the_comment_is_a_working_source(run_init, tmp_path):
    assert "looks like a factory: PoolCreated.pool." in run_init("--start-block", "1200")
    path = tmp_path / "chainfill.toml"
    (source,) = load_config(path).chains["base"].definition.sources
    assert (source.name, source.start_block, len(source.events)) == ("Pool_Factory", 1200, 2)
    assert "${TEST_RPC_URL}" in path.read_text()
    assert path.stat().st_mode & 0o077 == 0

    text = path.read_text().replace("path/to/their/abi.json", "Pool.json").replace("# Uncomment", "## ")
    path.write_text(text.replace("\n# ", "\n"))
    assert load_config(path).chains["base"].definition.sources[1].factories[0].path == (1,)
    with pytest.raises(ChainfillError, match="already has"):
        run_init("--start-block", "1200")


@pytest.mark.parametrize(
    ("options", "expected_path"), [([], (1,)), (["--factory", "PoolCreated.token0"], (0,))]
)
def test_child_abi_adds_the_child_source(run_init, tmp_path, options, expected_path):
    run_init("--child-abi", "Pool.json", "--output", "nested/indexer.toml", *options)
    _, child = load_config(tmp_path / "nested/indexer.toml").chains["base"].definition.sources
    assert (child.name, child.factories[0].path) == ("Pool", expected_path)


def test_contract_joins_the_source_that_has_its_abi_file_under_another_name(run_init, tmp_path):
    run_init("--name", "Exchange", "--child-abi", "Pool.json")
    run_init("--address", OTHER_ADDRESS)
    factory, _ = load_config(tmp_path / "chainfill.toml").chains["base"].definition.sources
    assert (factory.name, len(factory.addresses)) == ("Exchange", 2)

    (tmp_path / "chainfill.toml").write_text(
        (tmp_path / "chainfill.toml").read_text().replace("sources.Pool]", "sources.Pair]")
    )
    assert "in source Pool " in run_init("--start-block", "100", abi="Pool.json")

    run_init("--name", "Other")
    with pytest.raises(ChainfillError, match=r"Exchange, Other.*--name"):
        run_init("--address", "0x" + "cd" * 20)


OTHER_ADDRESS = "0x" + "ab" * 20
EXISTING_CONFIG = """# Our chains
[chains.mainnet]
chain_id = 1
rpc_urls = "${UNSET_URL}"  # The paid plan

[sources.Pool]
abi = "./Pool.json"
"""


@pytest.mark.parametrize(
    "deployment",
    [
        f'chains.mainnet = {{ addresses = ["{OTHER_ADDRESS}"], start_block = 500 }}',
        f'chains = {{ mainnet = {{ addresses = "{OTHER_ADDRESS}", start_block = 500 }} }}',
        f'chains.mainnet.addresses = ["{OTHER_ADDRESS}"]\nchains.mainnet.start_block = 500\n[api]',
        f'[sources.Pool.chains.mainnet]\naddresses = [\n  "{OTHER_ADDRESS}" # First\n]\nstart_block = 500',
    ],
)
def test_contracts_are_added_to_an_existing_config(run_init, tmp_path, deployment):
    path = tmp_path / "chainfill.toml"
    path.write_text(EXISTING_CONFIG + deployment, "utf-8-sig", newline="\r\n")
    path.chmod(0o640)

    assert "Added" in run_init("--start-block", "300", rpc_url=None, abi="Pool.json")
    run_init("--start-block", "7", abi="Pool.json")
    run_init("--chain", "base", "--start-block", "7", "--child-abi", "Pool.json", rpc_url=None)

    sources = {
        (name, source.name): (len(source.addresses), source.start_block, len(source.factories))
        for name, chain in load_config(path, reads_endpoints=False).chains.items()
        for source in chain.definition.sources
    }
    assert sources == {
        ("mainnet", "Pool"): (2, 300, 0),
        ("base", "Pool"): (1, 7, 1),
        ("base", "Pool_Factory"): (1, 7, 0),
    }
    assert path.read_text().startswith(EXISTING_CONFIG[: EXISTING_CONFIG.index("[sources")])
    assert path.stat().st_mode & 0o777 == 0o640

    text = path.read_text()
    for options, message in [
        (["--name", "Pool"], "another ABI"),
        (["--chain", "mainnet"], "serves chain id 8453"),
        (["--child-abi", "Pool.json", "--start-block", "7"], "already has"),
    ]:
        with pytest.raises(ChainfillError, match=message):
            run_init(*options)
    assert path.read_text() == text


@pytest.mark.parametrize("key", ["chain_id = ", "start_block = "], ids=["chain", "source"])
def test_inherited_end_block_is_refused_or_named(run_init, tmp_path, key):
    run_init(abi="Pool.json")
    path, separator = tmp_path / "chainfill.toml", "\n" if key == "chain_id = " else ", "
    path.write_text(text := path.read_text().replace(key, f"end_block = 199{separator}{key}"))
    with pytest.raises(ChainfillError, match="end_block 199, below --start-block 500"):
        run_init("--address", OTHER_ADDRESS, "--start-block", "500", abi="Pool.json")
    assert path.read_text() == text
    assert "has end_block 199" in run_init("--address", OTHER_ADDRESS, abi="Pool.json")


def test_joining_contract_never_raises_the_start_block_of_children(run_init, tmp_path):
    def get_start_blocks():
        sources = load_config(tmp_path / "chainfill.toml").chains["base"].definition.sources
        return [source.start_block for source in sources]

    run_init("--child-abi", "Pool.json", "--start-block", "100")
    run_init("--address", OTHER_ADDRESS, "--start-block", "150", abi="Pool.json")
    assert get_start_blocks() == [100, 100]
    output = run_init("--address", "0x" + "1" * 40, "--start-block", "50")
    assert "sources.Pool has start_block 100" in output and get_start_blocks() == [50, 100]
    output = run_init("--address", "0x" + "2" * 40, "--start-block", "20", "--child-abi", "Pool.json")
    assert "has start_block" not in output and get_start_blocks() == [20, 20]


def test_path_that_a_terminal_quoted_is_accepted(run_init):
    assert "2 events of Pool_Factory" in run_init(abi="'Pool Factory.json' ")


def test_failure_writes_no_file_and_shows_no_api_key(run_init, tmp_path):
    with pytest.raises(ChainfillError, match="has no parameter 'pair'"):
        run_init("--child-abi", "Pool.json", "--factory", "PoolCreated.pair")
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        with pytest.raises(ChainfillError, match=r"eth_chainId failed at 127\.0\.0\.1") as failure:
            run_init(rpc_url=f"http://127.0.0.1:{unused.getsockname()[1]}/SECRET")
    assert "SECRET" not in str(failure.value)
    assert not (tmp_path / "chainfill.toml").exists()


@pytest.mark.parametrize(
    ("path", "expected"),
    [
        ("abi/UniswapV2Factory.json", ["PairCreated.pair"]),
        ("abi/UniswapV3Factory.json", ["PoolCreated.pool"]),
        ("extra/hardhat/AaveV3IPoolAddressesProvider.json", ["ProxyCreated.proxyAddress"]),
        ("abi/ERC20.json", []),
        ("abi/CompoundCToken.json", []),
    ],
)
def test_creation_events_are_recognized_in_real_abis(real_data_directory, path, expected):
    assert list(map(str, find_creation_candidates(load_abi(real_data_directory / path)))) == expected


@pytest.mark.parametrize(
    ("tag", "options", "answers", "expected_depth"),
    [
        ("works", [], "", None),
        ("works", ["--finality-depth", "12"], None, 12),
        ("null", [], None, None),
        ("error", [], "\n\n", 256),
        ("null", [], "y\n-1\n40\n", 40),
        ("null", [], "n\n", None),
    ],
)
def test_finality_depth_is_offered_without_a_finalized_tag(
    run_init, tmp_path, monkeypatch, tag, options, answers, expected_depth
):
    def get_block(*_):
        if tag == "error":
            raise RpcError("invalid block tag")

    if tag != "works":
        run_init.chain._eth_getblockbynumber = get_block
    stdin = SimpleNamespace(isatty=lambda: answers is not None)
    monkeypatch.setattr("chainfill.cli.init.sys", SimpleNamespace(stdin=stdin))

    output = run_init(*options, abi="Pool.json", answers=answers)

    path = tmp_path / "chainfill.toml"
    assert ("`finalized` tag" in output) == (tag != "works")
    assert load_config(path).chains["base"].definition.finality_depth == expected_depth
    path.write_text(path.read_text().replace("# finality_depth", "finality_depth"))
    assert load_config(path).chains["base"].definition.finality_depth == (
        expected_depth or (None if tag == "works" else 256)
    )
    with pytest.raises(ChainfillError, match="for a new chain"):
        run_init("--finality-depth", "5", abi="Pool.json")
