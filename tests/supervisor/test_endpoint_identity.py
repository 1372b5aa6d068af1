"""Admission's findings stay with their endpoint when `rpc_urls` changes."""

import msgspec
import pytest

from chainfill.rpc.endpoints.findings import Admission, FilterShape, Finding, Workaround
from chainfill.rpc.endpoints.pool import EndpointPool
from tests.supervisor.config_steps import parse_notation

WORKAROUND = Workaround(drops_addresses=True)
FINDINGS = (Finding(5, "it omits a log", workaround=WORKAROUND),)
SOUND = Admission(0, 900, shapes=(FilterShape(1, 1, 100),))
FAULTY = Admission(0, 900, shapes=(FilterShape(0, 1, 100),), findings=FINDINGS, workaround=WORKAROUND)


async def apply_hosts(config_steps, hosts):
    await config_steps.run_steps(f"apply: {hosts}")
    return (await config_steps.open_active_config()).config


def export_findings(config, *findings):
    pool = EndpointPool(config.chains)
    for index, trust in enumerate(pool.list_trust_states("main")):
        trust.admission.current = findings[index]
        trust.admission.served_blocks = (100 * index, 100 * index + 99)
    return pool.export_state()


def import_states(config, saved_state):
    pool = EndpointPool(config.chains)
    pool.import_state(saved_state, 0.0)
    return [trust.admission for trust in pool.list_trust_states("main")]


@pytest.mark.parametrize(
    ("hosts", "expected"),
    [
        ("proxy/faulty", [FAULTY]),
        ("proxy/faulty proxy/sound", [FAULTY, SOUND]),
        ("proxy/new proxy/sound proxy/faulty", [Admission(), SOUND, FAULTY]),
        ("proxy/new proxy/faulty", [Admission(), FAULTY]),
        ("proxy/sound proxy/rotated", [SOUND, Admission(findings=FINDINGS, workaround=WORKAROUND)]),
    ],
)
async def test_findings_follow_the_url_among_the_endpoints_of_one_host(config_steps, hosts, expected):
    saved_state = export_findings(await apply_hosts(config_steps, "proxy/sound proxy/faulty"), SOUND, FAULTY)
    assert b"sound" not in saved_state
    states = import_states(await apply_hosts(config_steps, hosts), saved_state)
    assert [msgspec.structs.replace(state.current, epoch=0) for state in states] == expected


async def test_state_by_label_is_admitted_again_and_keeps_its_workaround(config_steps):
    hosts = "proxy/sound proxy/faulty other"
    saved_state = export_findings(parse_notation(hosts), SOUND, FAULTY, SOUND)
    assert b"proxy.invalid#2" in saved_state
    states = import_states(await apply_hosts(config_steps, hosts), saved_state)
    assert [(msgspec.structs.replace(item.current, epoch=0), item.served_blocks) for item in states] == [
        (Admission(), (0, 199)),
        (Admission(findings=FINDINGS, workaround=WORKAROUND), (0, 199)),
        (Admission(), (200, 299)),
    ]


async def test_leader_with_its_own_url_notices_only_that_the_stored_one_is_replaced(config_steps):
    await config_steps.run_steps("start y: y1; start z: z1; start x: x1")
    active = await config_steps.open_active_config("x")
    await config_steps.run_steps("start z: B z1; start z: A z1")
    assert not await active.refresh()
    await config_steps.run_steps("start y: new")
    assert await active.refresh()
