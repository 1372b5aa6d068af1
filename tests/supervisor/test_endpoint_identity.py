"""The audit's findings stay with their endpoint when `rpc_urls` changes."""

import pytest

from chainfill.rpc.endpoints.audit_findings import AuditFindings, FilterShape, Workaround
from chainfill.rpc.endpoints.pool import EndpointPool
from tests.supervisor.config_steps import parse_notation

WORKAROUND = Workaround(drops_addresses=True)
SOUND = AuditFindings(0, 900, (FilterShape(1, 1, 100),))
FAULTY = AuditFindings(0, 900, (FilterShape(0, 1, 100),), WORKAROUND)


async def apply_hosts(config_steps, hosts):
    await config_steps.run_steps(f"apply: {hosts}")
    return (await config_steps.open_active_config()).config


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
async def test_findings_follow_the_url_among_the_endpoints_of_one_host(config_steps, hosts, expected):
    saved_state = export_findings(await apply_hosts(config_steps, "proxy/sound proxy/faulty"), SOUND, FAULTY)
    assert b"sound" not in saved_state
    ledgers = import_ledgers(await apply_hosts(config_steps, hosts), saved_state)
    assert [ledger.findings for ledger in ledgers] == expected
    assert [bool(ledger.checked_blocks) for ledger in ledgers] == [bool(item.shapes) for item in expected]


async def test_state_by_label_is_audited_again_and_keeps_its_workaround(config_steps):
    hosts = "proxy/sound proxy/faulty other"
    saved_state = export_findings(parse_notation(hosts), SOUND, FAULTY, SOUND)
    assert b"proxy.invalid#2" in saved_state
    ledgers = import_ledgers(await apply_hosts(config_steps, hosts), saved_state)
    assert [(item.findings, item.checked_block, item.served_blocks) for item in ledgers] == [
        (AuditFindings(), None, (0, 199)),
        (AuditFindings(workaround=WORKAROUND), None, (0, 199)),
        (AuditFindings(), None, (200, 299)),
    ]


async def test_leader_with_its_own_url_notices_only_that_the_stored_one_is_replaced(config_steps):
    await config_steps.run_steps("start y: y1; start z: z1; start x: x1")
    active = await config_steps.open_active_config("x")
    await config_steps.run_steps("start z: B z1; start z: A z1")
    assert not await active.refresh()
    await config_steps.run_steps("start y: new")
    assert await active.refresh()
