import json
import subprocess
import sys
from itertools import permutations

import msgspec
import pytest

from chainfill.model.config import ConfigError, Endpoint, load_config
from chainfill.model.config.changes import describe_changes

FACTORY_ADDRESS = "0x33128a8fC17869897dcE68Ed026d694621f6FDfD"
CHAIN = """
[chains.base]
chain_id = 8453
rpc_urls = ["${TEST_RPC_URL}"]
"""
FACTORY = f"""
[sources.Factory]
events = ["event Created(address indexed token, address pool, uint24 fee)"]
chains.base = {{ addresses = ["{FACTORY_ADDRESS}"], start_block = 1_000 }}
"""
POOL = """
[sources.Pool]
abi = "pool.json"
events = ["Swap", "Mint"]
factories = [{ source = "Factory", event = "Created", parameter = "pool" }]
"""
VAULT = """
[sources.Vault]
events = ["Deposit(uint amount)"]
factories = [{ source = "Pool", event = "VaultsCreated", parameter = "info.vaults" }]
"""
CONFIG = CHAIN + FACTORY + POOL
POOL_ABI = [
    "event Swap(address indexed sender, int256 amount)",
    "event Mint(uint256 amount)",
    "event Mint(uint256 amount, address owner)",
    "event VaultsCreated((uint8 kind, address[] vaults) info)",
]


@pytest.fixture
def load(tmp_path, monkeypatch):
    monkeypatch.setenv("TEST_RPC_URL", "https://user:SECRET@rpc.example.com/v2/SECRET?key=SECRET")
    (tmp_path / "pool.json").write_text(json.dumps(POOL_ABI))

    def load_text(text, **options):
        (tmp_path / "chainfill.toml").write_text(text, **options)
        return load_config(tmp_path / "chainfill.toml")

    return load_text


def get_fingerprints(config):
    return {source.name: source.fingerprint for source in config.chains["base"].definition.sources}


def test_nested_factories_resolve_in_config_order(load):
    vault, factory, pool = load(CHAIN + VAULT + FACTORY + POOL).chains["base"].definition.sources
    assert factory.addresses == (bytes.fromhex(FACTORY_ADDRESS[2:]),)
    assert [(source.depth, source.start_block) for source in (factory, pool, vault)] == [
        (0, 1000),
        (1, 1000),
        (2, 1000),
    ]
    assert [(rule.parent_index, rule.path) for rule in pool.factories + vault.factories] == [
        (1, (1,)),
        (2, (0, 1)),
    ]
    # A name selects all overloads, and a creation event is stored even if the parent does not list it.
    assert [event.name for event in pool.events] == ["Swap", "Mint", "Mint", "VaultsCreated"]


@pytest.mark.parametrize(
    ("listed_event", "other_event", "expected_parameter_counts"),
    [
        ("Ping", "Created", [1, 2]),
        ("Ping", "Created(address market, address oracle)", [1, 2]),
        ("Ping", "Created(address market, address oracle, uint fee)", [1, 2, 3]),
        ("Created(address market)", "Created(address market, address oracle)", [1, 2]),
        ("Created(address market, address oracle)", "Created", [2]),
    ],
)
def test_overloads_of_a_creation_event_do_not_depend_on_the_order_of_rules(
    load, tmp_path, listed_event, other_event, expected_parameter_counts
):
    abi = ["event Ping()", "event Created(address market)", "event Created(address market, address oracle)"]
    (tmp_path / "factory.json").write_text(json.dumps(abi))
    factory = f"""
        [sources.Factory]
        abi = "factory.json"
        events = ["{listed_event}"]
        chains.base.addresses = "{FACTORY_ADDRESS}"
    """
    children = [
        f"""
        [sources.{name}]
        events = ["Ping()"]
        factories = [{{ source = "Factory", event = "{event}", parameter = "{name}" }}]
        """
        for name, event in [("market", "Created"), ("oracle", other_event)]
    ]
    for tables in permutations(children):
        sources = load(CHAIN + factory + "".join(tables)).chains["base"].definition.sources
        (market,) = [source for source in sources if source.name == "market"]
        assert sorted(len(rule.event.parameters) for rule in market.factories) == expected_parameter_counts


def test_child_is_only_on_the_chains_of_its_parents(load):
    other = CHAIN.replace("base", "other") + '[sources.Any]\nevents = ["E()"]\nchains.other.addresses = "*"'
    config = load(CONFIG + other)
    (source,) = config.chains["other"].definition.sources
    assert (source.name, source.matches_any_address, source.start_block) == ("Any", True, 0)
    assert list(get_fingerprints(config)) == ["Factory", "Pool"]


def test_canonical_signature_takes_its_indexed_parameters_from_the_abi(load):
    config = load(CONFIG.replace('"Swap", "Mint"', '"Swap(address,int256)"'))
    assert [event.topic_count for event in config.chains["base"].definition.sources[1].events] == [2]


def test_file_as_windows_saves_it_gives_the_same_config(load):
    text = CONFIG.replace(FACTORY_ADDRESS, FACTORY_ADDRESS.lower())
    assert load(text, encoding="utf-8-sig", newline="\r\n") == load(CONFIG)
    with pytest.raises(ConfigError, match="UTF-8"):
        load(CONFIG, encoding="utf-16")


def test_fingerprints_are_stable_across_versions(load):
    assert get_fingerprints(load(CONFIG)) == {"Factory": "fcb61fbef4e51293", "Pool": "54f74b2747b5ac0b"}


def test_fingerprints_ignore_names_and_order(load):
    text = (CHAIN + POOL + FACTORY).replace('"Swap", "Mint"', '"Mint", "Swap"').replace("Factory", "Parent")
    text = text.replace("address pool", "address child").replace('"pool" }', "1 }")
    original, renamed = load(CONFIG), load(text)
    assert set(get_fingerprints(renamed).values()) == set(get_fingerprints(original).values())
    assert renamed.chains["base"].definition.version != original.chains["base"].definition.version


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("1_000", "999", {"Factory", "Pool"}),
        ("8453", "1", {"Factory", "Pool"}),
        ("8453", "8453\nblock_timestamps = false", {"Factory", "Pool"}),
        (FACTORY_ADDRESS, "0x" + "11" * 20, {"Factory", "Pool"}),
        ('fee)"', 'fee)", "Paused()"', {"Factory"}),
        (', "Mint"', "", {"Pool"}),
        ('"pool" }', '"token" }', {"Pool"}),
        ("indexed token, address pool", "token, address indexed pool", {"Pool"}),
        ("8453", "8453\nend_block = 5000\nchunk_size = 7", set()),
    ],
)
def test_change_invalidates_exactly_the_sources_that_it_affects(load, old, new, expected):
    before, after = get_fingerprints(load(CONFIG)), get_fingerprints(load(CONFIG.replace(old, new)))
    assert {name for name in before if before[name] != after[name]} == expected


def test_endpoint_labels_are_unique_and_hold_no_secret(load):
    urls = '"${TEST_RPC_URL}", { url = "https://rpc.example.com/SECRET", account = "a" }, "http://[::1]:8545"'
    config = load(CONFIG.replace('"${TEST_RPC_URL}"', urls))
    assert [(endpoint.label, endpoint.account) for endpoint in config.chains["base"].endpoints] == [
        ("rpc.example.com", None),
        ("rpc.example.com#2", "a"),
        ("[::1]:8545", None),
    ]
    assert "SECRET" not in repr(config)


def test_api_table_is_private_by_default(load):
    assert not load(CONFIG).api.public
    assert load(CONFIG + "[api]\npublic = true").api.public


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("chain_id = 8453", "", "chains.base: missing the required key `chain_id`"),
        ("8453", '"8453"', "chains.base.chain_id: expected `int`, got `str`"),
        ("8453", "8453\nend_block = 5", "chains.base.end_block: 5 is below"),
        ("8453", "8453 8453", "invalid TOML.*line 3"),
        ("start_block", "startBlock", "sources.Factory.chains.base.startBlock: unknown key.*'start_block'"),
        ("1_000", "-1", "sources.Factory.chains.base.start_block: expected `int` >= 0"),
        ("TEST_RPC_URL", "UNSET_URL", r"chains.base.rpc_urls\[0\]: the environment variable UNSET_URL"),
        ("${TEST_RPC_URL}", "wss://example.com/SECRET", "WebSocket"),
        ("${TEST_RPC_URL}", "example.com/SECRET", "starts with http"),
        ("${TEST_RPC_URL}", "https://user:SECRET/", "host or port"),
        ("${TEST_RPC_URL}", r"https://user:SECRET\\@example.com/", r"rpc_urls\[0\]: .*percent-encode"),
        ("FDfD", "FDfd", r"addresses\[0\]: .* fails its checksum"),
        ("FDfD", "", "expected an address"),
        (f'"{FACTORY_ADDRESS}"', "", "at least one address"),
        ("chains.base =", "chains.bse =", "sources.Factory.chains.bse: unknown chain; did you mean 'base'"),
        ("pool.json", "missing.json", "sources.Pool.abi: can't read .*missing.json"),
        ('abi = "pool.json"', "", r"sources.Pool.events\[0\]: the event name 'Swap' needs `abi`"),
        ('"Swap"', '"Swapp"', "unknown event 'Swapp'; did you mean 'Swap'"),
        ("uint24", "uint25", r"sources.Factory.events\[0\]: 'uint25' is not an ABI type"),
        ('"Factory"', '"Other"', r"factories\[0\].source: unknown source 'Other'"),
        ('"pool" }', '"pair" }', "no parameter 'pair'; expected one of: token, pool"),
        ('"pool" }', '"fee" }', "'fee' has type uint24"),
        ("address pool", "address[] indexed pool", "only its hash"),
        ("fee)", "fee) anonymous", "anonymous event Created can't be a creation event"),
        (
            '"Factory", event = "Created", parameter = "pool"',
            '"Pool", event = "Swap", parameter = 0',
            "cycle",
        ),
        ('abi = "', 'chains.base.end_block = 999\nabi = "', "999 is below the start_block of its factories"),
        ("start_block = ", "end_block = 7, start_block = ", "end_block: 7 is below its start_block"),
        ("= 8453", "=\u00a08453", r"line 3, column 11\); found U\+00A0 NO-BREAK SPACE"),
        ("sources.Pool", 'sources."My Pool"', "the name 'My Pool'"),
        ("[sources.Pool]", CHAIN.replace("base", "idle") + "[sources.Pool]", "chains.idle: no source"),
        pytest.param(POOL, "".join(POOL.replace("Pool", f"P{i}") for i in range(64)), "limit is 64", id="65"),
    ],
)
def test_invalid_config_is_refused_with_file_key_and_cause(load, old, new, message):
    with pytest.raises(ConfigError, match=f"chainfill.toml: .*{message}") as failure:
        load(CONFIG.replace(old, new))
    assert "SECRET" not in str(failure.value)


def test_config_that_the_metadata_store_cannot_hold_is_refused(load):
    def list_addresses(count):
        return CHAIN + FACTORY.replace(
            FACTORY_ADDRESS, '","'.join(f"0x{index:040x}" for index in range(count))
        )

    assert len(load(list_addresses(45_000)).chains["base"].definition.sources[0].addresses) == 45_000
    with pytest.raises(ConfigError, match=r"46,000 addresses .* the limit is 1,000,000"):
        load(list_addresses(46_000))


def test_changes_name_each_chain_source_and_key_but_no_url(load):
    old_chains = load(CONFIG).chains
    text = CONFIG.replace('"Swap", ', "").replace('URL}"]', 'URL}2"]\nend_block = 5000') + VAULT
    assert list(describe_changes(old_chains, load(text).chains)) == [
        "base: source Pool changed",
        "base: source Vault added",
        "base: end_block changed",
        "base: rpc_urls changed",
    ]
    renamed_chains = load(CONFIG.replace("base", "main")).chains
    assert list(describe_changes(old_chains, renamed_chains)) == ["base: chain removed", "main: chain added"]
    assert list(describe_changes(old_chains, old_chains)) == []


@pytest.mark.slow
def test_import_loads_no_heavy_library():
    code = "import sys, chainfill.model.config; "
    code += "print({'numba', 'numpy', 'pyarrow', 'eth_abi'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"


def load_endpoints(load, *header_tables):
    entries = ", ".join(
        f'{{ url = "https://rpc.example.com", headers = {table} }}' for table in header_tables
    )
    return load(CONFIG.replace('"${TEST_RPC_URL}"', entries)).chains["base"].endpoints


def test_headers_read_variables_and_distinguish_endpoints(load, monkeypatch):
    monkeypatch.setenv("TOKEN", "SECRET")
    endpoints = load_endpoints(load, *['{ Authorization = "Bearer ${TOKEN}" }'] * 2, "{}")
    assert [endpoint.headers or None for endpoint in endpoints] == [
        (("Authorization", "Bearer SECRET"),),
        None,
    ]
    assert "SECRET" not in repr(endpoints)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(endpoints), type=tuple[Endpoint, ...]) == endpoints
    assert b"headers" not in msgspec.msgpack.encode(endpoints[1])


@pytest.mark.parametrize(
    "table",
    [
        '{ "Key: SECRET" = "" }',
        '{ Key = "SECRET\\r\\nOther: 1" }',
        '{ Key = "SECRET", key = "SECRET" }',
        '{ Content-Length = "SECRET" }',
        '{ Key = "SECRET${UNSET_TEST_VARIABLE}" }',
        '{ Key = ["SECRET"] }',
    ],
)
def test_an_invalid_header_is_refused_without_its_value(load, table):
    with pytest.raises(ConfigError, match=r"rpc_urls\[0\]\.headers") as error:
        load_endpoints(load, table)
    assert "SECRET" not in str(error.value)
