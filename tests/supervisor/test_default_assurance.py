"""The default of `required_assurance`, in a file and in a config that 0.2.0 has stored."""

import pytest
from msgspec import UNSET

from chainfill.model.assurance import AssuranceLevel
from tests.supervisor.config_steps import parse_notation

FETCHED, PROVEN = "required_assurance='fetched'", "required_assurance='proven'"


@pytest.mark.parametrize(
    ("notation", "expected"),
    [
        ("A", AssuranceLevel.RECHECKED),
        ("recheck=true", AssuranceLevel.RECHECKED),
        ("recheck=false", AssuranceLevel.FETCHED),
        ("recheck=false required_assurance='rechecked'", AssuranceLevel.RECHECKED),
        (FETCHED, AssuranceLevel.FETCHED),
        (PROVEN, AssuranceLevel.PROVEN),
    ],
)
def test_level_of_a_file(notation, expected):
    assert parse_notation(notation).chains["main"].definition.required_level is expected


@pytest.mark.parametrize(
    ("earlier_steps", "steps", "expected"),
    [
        ("start: A", "start: A", "A"),
        ("start: A", "start: A B", "A B"),
        ("start: A; apply: A B", "start: A B", "A B"),
        ("start: A; apply: A B +other", "start: A", "A B +other"),
        ("start: A; apply: A B; restore", "replace: A", "A B"),
        ("start: A; apply: A B", f"start: A B {FETCHED}", f"A B {FETCHED}"),
        ("start: A; apply: A B", f"start: A {PROVEN}", "A B"),
        ("start: A; apply: recheck=false", "start: A", "recheck=false"),
        (f"start: A; apply: {PROVEN}", "start: A", PROVEN),
        ("start: A; start y: A", f"start y: A; apply: {FETCHED}; start: A", FETCHED),
        ("start y: y1; start: x1", "start y: y1; start: x1; start y: B y1", "B x1"),
    ],
)
async def test_upgrade(config_steps, monkeypatch, earlier_steps, steps, expected):
    with monkeypatch.context() as patch:
        patch.setattr("chainfill.model.config.graph.DEFAULT_ASSURANCE", UNSET)
        patch.setattr("chainfill.metastore.legacy_config.DEFAULT_ASSURANCE", UNSET)
        await config_steps.run_steps(earlier_steps)
    await config_steps.run_steps(steps)

    assert (await config_steps.open_active_config()).config.chains == parse_notation(expected).chains
