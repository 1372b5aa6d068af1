"""The audit's findings stay with their endpoint when `rpc_urls` changes."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from chainfill.metastore.active_config import ActiveConfig
from chainfill.model.config.loader import parse_config
from chainfill.rpc.endpoints.audit_findings import AuditFindings, FilterShape, Workaround
from chainfill.rpc.endpoints.pool import EndpointPool
from tests.fixtures.config_0_1_0.create_backups import FILE_CONFIG
from tests.supervisor import test_config_edits
from tests.supervisor.test_config_edits import read_active_chain, replace_hosts
from tests.supervisor.test_joining import KEY, apply_text, start_node

store = test_config_edits.store

WORKAROUND = Workaround(drops_addresses=True)
SOUND = AuditFindings(0, 900, (FilterShape(1, 1, 100),))
FAULTY = AuditFindings(0, 900, (FilterShape(0, 1, 100),), WORKAROUND)


def build_file(hosts):
    return replace_hosts(FILE_CONFIG, hosts)


async def open_config(store, hosts):
    settings = SimpleNamespace(config_key=KEY)
    return await ActiveConfig.open(store, settings, parse_config(build_file(hosts), Path()))


async def apply_hosts(store, hosts):
    await apply_text(store, build_file(hosts))
    return (await open_config(store, hosts)).config


def export_findings(config, *findings):
    pool = EndpointPool(config.chains)
    for index, trust in enumerate(pool.list_trust_states("main")):
        trust.audit.findings, trust.audit.checked_blocks = findings[index], {"source": 500}
        trust.audit.served_blocks = (100 * index, 100 * index + 99)
    return pool.export_state()


def import_ledgers(config, saved_state):
    pool = EndpointPool(config.chains)
    pool.import_state(saved_state, 0.0)
    return [trust.audit for trust in pool.list_trust_states("main")]


@pytest.mark.parametrize(
    ("hosts", "expected"),
    [
        ("proxy/faulty", [FAULTY]),
        ("proxy/faulty proxy/sound", [FAULTY, SOUND]),
        ("proxy/new proxy/sound proxy/faulty", [AuditFindings(), SOUND, FAULTY]),
        ("proxy/new proxy/faulty", [AuditFindings(), FAULTY]),
        ("proxy/sound proxy/rotated", [SOUND, AuditFindings(workaround=WORKAROUND)]),
    ],
)
async def test_findings_follow_the_url_among_the_endpoints_of_one_host(store, hosts, expected):
    saved_state = export_findings(await apply_hosts(store, "proxy/sound proxy/faulty"), SOUND, FAULTY)
    assert b"sound" not in saved_state
    ledgers = import_ledgers(await apply_hosts(store, hosts), saved_state)
    assert [ledger.findings for ledger in ledgers] == expected
    assert [bool(ledger.checked_blocks) for ledger in ledgers] == [bool(item.shapes) for item in expected]


async def test_state_by_label_is_audited_again_and_keeps_its_workaround(store):
    hosts = "proxy/sound proxy/faulty other"
    saved_state = export_findings(parse_config(build_file(hosts), Path()), SOUND, FAULTY, SOUND)
    assert b"proxy#2" in saved_state
    ledgers = import_ledgers(await apply_hosts(store, hosts), saved_state)
    assert [(item.findings, item.checked_block, item.served_blocks) for item in ledgers] == [
        (AuditFindings(), None, (0, 199)),
        (AuditFindings(workaround=WORKAROUND), None, (0, 199)),
        (AuditFindings(), None, (200, 299)),
    ]


@pytest.mark.parametrize(
    ("own_hosts", "edits", "expected"),
    [
        ("a1 a2", ["a2 a1"], "a2 a1"),
        ("a1 a2", ["a1 new"], "a1 new"),
        ("a1 a2", ["a1", "a1 new"], "a1 new"),
        ("a1 a2", ["a2 new"], "a2 new"),
        ("a2 b1", [], "b1 a2"),
        ("b1 b2", ["a2 a1"], "b2 b1"),
        ("b1 b2", ["a2 a1", "a1 a2"], "b1 b2"),
        ("b1 b2", ["a2 a1", "a2 new a1"], "b2 new b1"),
        ("b1 b2", ["a2 new"], "b2 new"),
        ("b1 b2", ["a1 moved"], "b1 b2"),
    ],
)
async def test_url_of_an_unchanged_file_stands_for_no_other_endpoint(store, own_hosts, edits, expected):
    await start_node(store, "a", build_file("a1 a2"))
    await start_node(store, "b", build_file(own_hosts))
    for hosts in edits:
        await start_node(store, "a", build_file(hosts))
    assert (await read_active_chain(store, build_file(own_hosts)))[1] == expected


async def test_nodes_with_their_own_urls_reorder_them_in_turn(store):
    for node in "abc":
        await start_node(store, node, build_file(f"{node}1 {node}2"))
    for node in "ab":
        await start_node(store, node, build_file(f"{node}2 {node}1"))
    for hosts, expected in {"a2 a1": "a2 a1", "b2 b1": "b2 b1", "c1 c2": "c2 c1"}.items():
        assert (await read_active_chain(store, build_file(hosts)))[1] == expected


async def test_leader_with_its_own_url_notices_that_the_stored_one_is_replaced(store):
    await start_node(store, "a", build_file("a1"))
    await start_node(store, "b", build_file("b1"))
    active = await open_config(store, "b1")
    assert not await active.refresh()
    await start_node(store, "a", build_file("new"))
    assert await active.refresh()
