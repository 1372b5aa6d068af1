"""Which config a node uses after a sequence of starts and commands. `config_steps` has the notation.

Each case is a list of steps, and the config that node x then uses. Its warning must be set exactly if its
file is another one. A step without a node is on x.
"""

import math

import pytest

from chainfill.supervisor.config_warning import ConfigComparison
from chainfill.supervisor.data_directory import CONFIG_WARNING_FILE
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.supervisor.config_steps import format_config, parse_notation

EDITS = [
    ("A", "B"),
    ("A", "A B"),
    ("A B", "B A"),
    ("A", "A:Pong"),
    ("A", "A +other"),
    ("a/old", "a/new"),
    ("a#old", "a#new"),
    ("a#key", "a/key"),
    ("a/0", "a/0 b/0"),
    ("a/0 a/1", "a/1 a/0"),
    ("a", "a@5"),
    ("a", "a^100"),
    ("a", "b chain_id=2"),
    ("A", "end_block=100"),
    ("A", "finality_depth=300"),
    ("A", "chunk_size=500"),
    ("A", "recheck=false"),
    ("A", "portal_url='https://p.invalid/new'"),
    ("portal_url='https://p.invalid/old'", "portal_url='https://p.invalid/new'"),
    ("A", "required_assurance='proven'"),
]
"""Each is made in both directions, as `{old}` and `{new}`."""

EDIT_CASES = {
    # Without an `apply`, the last edit counts.
    "edit": ("start: {old}; start: {new}", "{new}"),
    "edit of a variable or ABI": ("start: {old}; variable: {new}", "{new}"),
    "edit, reverted and repeated": ("start: {old}; start: {new}; start: {old}; start: {new}", "{new}"),
    "container without a disk": ("replace: {old}; replace: {new}; replace: {old}; replace: {new}", "{new}"),
    "outdated replacement of the editor": ("start: {old}; start: {new}; replace: {old}", "{old}"),
    "edit with the upgrade": ("start: {old}; upgrade; start: {new}", "{new}"),
    "edit after the backup": ("start: {old}; backup; start: {new}; restore; replace: {new}", "{new}"),
    "edit after a new secret": ("start: {old}; rekey: {old}; start: {new}", "{new}"),
    "edit on another node": ("start: {old}; start y: {old}; start y: {new}", "{new}"),
    "unedited node restarts": ("start: {old}; start y: {old}; start y: {new}; start: {old}", "{new}"),
    "unedited node is replaced": ("start: {old}; start y: {old}; start y: {new}; replace: {old}", "{new}"),
    "new node with an outdated file": ("start y: {old}; start y: {new}; replace: {old}", "{new}"),
    "rolling restart and rollback": (
        "start: {old}; start y: {old}; start y: {new}; start: {new}; start: {old}",
        "{old}",
    ),
    "rollout after a rollback on one node": (
        "start: {old}; start y: {old}; start y: {new}; start y: {old}; start: {new}",
        "{new}",
    ),
    # An `apply` survives.
    "apply": ("start: {old}; apply: {new}", "{new}"),
    "restarts": ("start: {old}; apply: {new}; start: {old}; start: {old}", "{new}"),
    "new node": ("start y: {old}; apply: {new}; replace: {old}; start: {old}", "{new}"),
    "outdated replacement": (
        "start: {old}; apply: {new}; start: {new}; replace: {old}; start: {old}",
        "{new}",
    ),
    "second outdated replacement": ("start: {old}; apply: {new}; replace: {new}; replace: {old}", "{new}"),
    "file that the cluster never had": ("start: {new}; apply: {new}; replace: {old}", "{new}"),
    "restore in place": ("start: {new}; apply: {new}; restore; start: {old}; start: {old}", "{new}"),
    "second node after a restore": (
        "start: {new}; start y: {new}; apply: {new}; restore; start y: {new}; start: {old}",
        "{new}",
    ),
    "upgrade": ("start: {old}; apply: {new}; upgrade; start: {old}", "{new}"),
    "upgrade with an undone edit": (
        "start: {old}; apply: {new}; apply: {old}; upgrade; start: {new}",
        "{old}",
    ),
    "upgrade with a replaced edit": ("start: {old}; apply: {new}; apply: C c; upgrade; start: {new}", "C c"),
    "replacement after the upgrade": (
        "start: {old}; apply: {new}; upgrade; start: {new}; replace: {old}",
        "{new}",
    ),
    "applied edit, then another apply": (
        "start: {old}; edit: {new}; apply: {new}; apply: C c; start: {new}",
        "C c",
    ),
    "applied edit, then undone": (
        "start: {old}; edit: {new}; apply: {new}; apply: {old}; start: {new}",
        "{old}",
    ),
    "applied variable, then undone": ("start: {old}; apply: {new}; apply: {old}; variable: {new}", "{old}"),
    "apply during a rolling restart": (
        "start: {old}; start y: {old}; start y: {new}; apply: C c; start: {new}",
        "C c",
    ),
    "edit of an outdated file": ("start: {old}; apply: C c; start: {new}", "C c"),
    "file from before the apply returns": (
        "start: {old}; apply: {new}; start: {new}; revert: {old}; start: {old}",
        "{new}",
    ),
    # An edit counts again once a node has started with the applied config.
    "edit of the applied config": ("start: C c; apply: {old}; start: {old}; start: {new}", "{new}"),
    "variable of the applied file": (
        "start: C c; edit: {old}; apply: {old}; start: {old}; variable: {new}",
        "{new}",
    ),
    "earlier file returns without an apply": ("start: {old}; start: {new}; revert: {old}", "{old}"),
    "edit after an apply of the same file": ("start: {old}; apply: {old}; variable: {new}", "{new}"),
    "edit after an undone apply": ("start: {old}; apply: {new}; apply: {old}; start: {new}", "{new}"),
    "variable after an undone apply and a restart": (
        "start: {old}; apply: {new}; apply: {old}; start: {old}; variable: {new}",
        "{new}",
    ),
    "edit after the first start on a restore": (
        "start: {old}; apply: {old}; restore; replace: {old}; start: {new}",
        "{new}",
    ),
    "edit after the upgrade": ("start: {old}; apply: {old}; upgrade; start: {old}; start: {new}", "{new}"),
}

TWO_NODES = "start y: y1 y2; start: x1 x2"
OTHER_CASES = [
    # Nothing is merged.
    ("start: A a/1; apply: A B a/1; start: A a/2", "A B a/1"),
    ("start: a/1; apply: a/1@5; start: a/2", "a/1@5"),
    ("start: a/1; apply: b/1 a/1; start: a/2", "b/1 a/1"),
    ("start: a/old; apply: a/1 a/2; start: a/new", "a/1 a/2"),
    ("start: a#1 a#2; apply: a#1 a#3; start: a#4 a#2", "a#1 a#3"),
    ("start: a/0 b/0; apply: a/0; start: b/0", "a/0"),
    ("start: A; apply: A +other; start: B", "A +other"),
    ("replace: A B; apply: A B; replace: A C", "A B"),
    ("start: A; start y: A; start y: B; start: C", "B"),
    ("start: A; start y: A; start y: B; start: C; start y: C", "C"),
    ("start: a; apply: a; restore; start: b chain_id=2", "a"),
    # A rotated key.
    ("start: a#1 a#2; apply: a#1 a#2; start: a#3 a#2", "a#3 a#2"),
    ("start: a/1; start y: a/1; apply: a/2; start y: a/2; start y: A B a/2", "A B a/2"),
    ("start: a/1; start y: a/1; start y: a/2; start y: a/3; start: a/1", "a/3"),
    # A node's own URLs.
    (TWO_NODES, "x1 x2"),
    (f"{TWO_NODES}; start y: B y1 y2", "B x1 x2"),
    (f"{TWO_NODES}; start: B x1 x2; start y: B y1 y2; start y: C y1 y2", "C x1 x2"),
    (f"{TWO_NODES}; start y: y1 y2@5", "x1 x2@5"),
    (f"{TWO_NODES}; start y: y1 moved", "x1 x2"),
    (f"{TWO_NODES}; start y: y1 moved; start: B x1 x2", "B x1 x2"),
    (f"{TWO_NODES}; start y: new y1 y2", "new x1 x2"),
    (f"{TWO_NODES}; start y: y3 y1 y2; start: x3 x1 x2", "x3 x1 x2"),
    (f"{TWO_NODES}; start y: y2", "x2"),
    (f"{TWO_NODES}; start y: y2; start y: y2 new; start: x1 x2", "x2 new"),
    (f"{TWO_NODES}; start y: y2 new", "x2 new"),
    (f"{TWO_NODES}; start y: y2 new; start: x2 x1", "x2 x1"),
    (f"{TWO_NODES}; start y: y1 y2 new; start y: y2 new c d", "x2 new c d"),
    (f"{TWO_NODES}; start y: y2 y1", "x2 x1"),
    (f"{TWO_NODES}; start y: y2 y1; start: x1 x2", "x2 x1"),
    (f"{TWO_NODES}; start y: y2 y1; start: x2 x1", "x2 x1"),
    (f"{TWO_NODES}; start y: y2 y1; start y: y1 y2", "x1 x2"),
    (f"{TWO_NODES}; start y: y2 y1; start y: y2 new y1", "x2 new x1"),
    (f"{TWO_NODES}; start z: z1 z2; start y: y2 y1; start z: z2 z1", "x2 x1"),
    (f"{TWO_NODES}; start y: y1 y2 chain_id=2", "y1 y2 chain_id=2"),
    (f"{TWO_NODES}; upgrade; start y: B y1 y2; start: x1 x2", "B x1 x2"),
    (f"{TWO_NODES}; upgrade; start: B x1 x2", "B x1 x2"),
    (f"{TWO_NODES}; restore; replace y: y1 y2; replace: x1 x2", "x1 x2"),
    (f"{TWO_NODES}; apply: y1 y2", "y1 y2"),
    ("start y: y1; start: x1; start y: y2; start: x2; start y: y3", "x2"),
    ("start: x1; start y: y1; start y: B y2", "B x1"),
    ("start y: a b; start z: a b; start y: B a c; start: B a c; start y: B a b; start z: B a c", "B a b"),
    ("start: a; start y: a; start y: a old; start y: a new; start: a old", "a new"),
    ("start y: a; start z: a; start y: a old; start: a old; start y: a new; start z: a old", "a new"),
    ("start: a/1; start y: a/1; start: a/2; start y: a/2; start y: a/3; start: a/1", "a/3"),
    ("start y: a1 a2; start: a2 x1", "a1 a2"),
    ("start y: y1; start: x1 x2", "y1"),
    ("start y: a; start: a x1 x2; start y: a y1 y2; start: a x1 x2; start: a x1 x2", "a y1 y2"),
    ("start y: a; start: a x1; start y: a y1; start: a x1; start: a x2", "a x2"),
    ("start y: y1; start: x1 x2; start y: y1 y2; start: x1 x2", "x1 x2"),
    ("start y: y1; start: x1 x2; start: x1 x2; start y: y2 y3; start: x1 x2; start: B x1 x2", "B x1 x2"),
    ("start y: y1; start: x1; start y: B y1; start: B x1 x2; start y: B y1 y2; start: B x1 x2", "B x1 x2"),
    ("start y: y1; start: x1 x2; start y: y1 y2; start: x1 x2; start y: y2 y1; start: x1 x2", "x2 x1"),
    ("start y: y1 chain_id=2; start: x1", "y1 chain_id=2"),
    ("start: a1 a2; start y: a1 a2; start y: a1; start y: a1 new", "a1 new"),
    ("start: a1 a2; start y: a1 a2; start y: a2 new", "a2 new"),
    # Another secret brings only its URLs.
    ("start: A a/1; apply: A B a/2; rekey: A a/1", "A B a/1"),
    ("start: A a/1; apply: A B a/2; restore; lose_secret; replace: A a/3", "A B a/3"),
    ("start: A; apply: A B; rekey: A B; replace: A", "A B"),
    ("start: A; start y: A; apply: B; rekey y: A; rekey: A", "B"),
]


async def check_case(config_steps, directory, steps, expected):
    await config_steps.run_steps(steps)
    expected_chains = parse_notation(expected).chains
    assert (await config_steps.open_active_config()).config.chains == expected_chains

    (path := directory / "chainfill.toml").write_text(format_config(notation := config_steps.files["x"][0]))
    await ConfigComparison("x", config_steps.secret, path, directory, {}).refresh(config_steps.store)
    warning = (directory / CONFIG_WARNING_FILE).read_text()
    assert (f"chainfill apply {path}" in warning) == (parse_notation(notation).chains != expected_chains)
    items = await config_steps.store.get_prefix("config")
    assert not any(b".invalid" in value for value in [warning.encode(), *dict(items).values()])


@pytest.mark.slow
@pytest.mark.parametrize(("steps", "expected"), EDIT_CASES.values(), ids=EDIT_CASES)
async def test_each_kind_of_edit(config_steps, tmp_path, steps, expected):
    for old, new in [*EDITS, *map(reversed, EDITS)]:
        await config_steps.clear_store()
        print(steps.format(old=old, new=new))
        await check_case(
            config_steps, tmp_path, *(text.format(old=old, new=new) for text in (steps, expected))
        )


@pytest.mark.parametrize(("steps", "expected"), OTHER_CASES)
async def test_sequence(config_steps, tmp_path, steps, expected):
    await check_case(config_steps, tmp_path, steps, expected)


@mark_known_issue("--replace-secret cannot tell a wrong secret from a new one")
async def test_applied_urls_survive_a_start_with_a_wrong_secret_and_replace_secret(config_steps):
    await config_steps.run_steps("start: a/file; apply: a/applied")
    secret = config_steps.secret
    await config_steps.run_steps("rekey: a/file")

    config_steps.secret = secret
    await config_steps.start_node("x", replaces_secret=True)

    chains = (await config_steps.open_active_config()).config.chains
    check_expected(chains == parse_notation("a/applied").chains, "the applied URL is erased")


@mark_known_issue("A file with a new time is an edit")
async def test_outdated_file_that_is_copied_anew_does_not_revert_an_apply(config_steps):
    await config_steps.run_steps("start: A; apply: A B; start: A B; start: A")

    chains = (await config_steps.open_active_config()).config.chains
    check_expected(chains == parse_notation("A B").chains, "the applied source is removed")


@mark_known_issue("An entry is a node's own only if its url or headers differ from the stored ones")
async def test_node_uses_its_own_websocket_url_beside_a_shared_url(config_steps):
    await config_steps.run_steps("start y: a~y; start: a~x")

    chains = (await config_steps.open_active_config()).config.chains
    check_expected(chains == parse_notation("a~x").chains, "it uses the websocket_url of node y")


@pytest.mark.parametrize(("abi_time", "expected"), [(1.0, "A:Pong"), (2.0, "A"), (math.inf, "A")])
async def test_abi_from_before_the_apply_does_not_revert_it(config_steps, abi_time, expected):
    """The time of the config file never changes. With an equal ABI time, a variable has changed."""
    await config_steps.run_steps("start: A; apply: A:Pong")
    for notation, time in (("A:Pong", 2.0), ("A", abi_time)):
        config_steps.files["x"] = notation, config_steps.files["x"][1]
        await config_steps.start_node("x", abi_times={"token.json": time})

    assert (await config_steps.open_active_config()).config.chains == parse_notation(expected).chains


@mark_known_issue("It looks like a provider that an edit has removed, or one of a refused edit")
@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ("start: x1; start y: y1; start: B x2; start y: B y2; start y: y1; start: x1", "x1"),
        ("start y: a; start: a x1; start y: a y1; start: a x1", "a x1"),
    ],
    ids=["rollback in the reverse order", "early URL beside a shared one"],
)
async def test_node_uses_its_own_url(config_steps, steps, expected):
    await config_steps.run_steps(steps)

    chains = (await config_steps.open_active_config()).config.chains
    check_expected(chains == parse_notation(expected).chains, "it uses the URL of node y")
