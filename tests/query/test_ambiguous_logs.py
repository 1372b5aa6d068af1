"""A log that fits two events of its source has no arguments."""

import pytest

from chainfill.metastore.config_changes import find_config_changes
from chainfill.metastore.manifest import RecordKind
from chainfill.model.config import ConfigError
from chainfill.query.filters import build_event_filter
from chainfill.query.segments.row_filter import filter_logs
from tests.model.abi.generators import encode_log
from tests.model.logs.builders import build_batch
from tests.query.stored_chain import parse_definition

SOURCES = """
[sources.Token]
events = ["Moved(uint8 indexed first, uint256 second)", "Moved(uint8 first, uint256 indexed second)"]
chains.test.addresses = "*"
"""


def test_argument_filter_passes_only_logs_with_one_layout():
    definition = parse_definition(SOURCES)
    event = definition.sources[0].events[0]
    # 300 is no uint8, so only the first layout fits block 1.
    rows = enumerate([[7, 8], [7, 300]])
    logs = build_batch(
        [encode_log(event, values, block_number=block, source_mask=1) for block, values in rows]
    )

    def list_blocks(**filters):
        return filter_logs(logs, build_event_filter(definition, **filters)).block_number.tolist()

    assert list_blocks(arguments={"first": ["7"]}) == [1]
    assert list_blocks(events=["Moved"]) == [0, 1]


FACTORY_SOURCES = """
[sources.Factory]
events = [
    "Created(address indexed pool, address indexed token, address creator)",
    "Created(address indexed pool, address token, address indexed creator)",
    "Created(address pool, address token, address creator)",
]
chains.test.addresses = "*"
[sources.Child]
events = ["Ping()"]
factories = [{{ source = "Factory", event = "{}", parameter = "{}" }}]
"""


@pytest.mark.parametrize(
    "event", ["Created", "Created(address indexed pool, address indexed token, address creator)"]
)
def test_child_must_have_one_position_in_layouts_that_look_alike(event):
    assert parse_definition(FACTORY_SOURCES.format(event, "pool"))
    for parameter in ("token", "creator"):
        with pytest.raises(ConfigError, match="different positions"):
            parse_definition(FACTORY_SOURCES.format(event, parameter))


@pytest.mark.parametrize(
    ("other_event", "change_count"),
    [("Moved(uint8 first, uint256 indexed second)", 1), ("Moved(uint8 first, uint256 second)", 0)],
)
def test_reordering_events_is_a_change_if_one_log_can_fit_both(other_event, change_count):
    events = ["Moved(uint8 indexed first, uint256 second)", other_event]
    old, new = (
        parse_definition(f'[sources.Token]\nevents = {order}\nchains.test.addresses = "*"\n')
        for order in (events, events[::-1])
    )
    assert len(find_config_changes(old, new)) == change_count


def format_pool_sources(rules, extra_events=()):
    events = [
        "Made(address long, address short, uint8 indexed a, uint8 b)",
        "Other(address pool)",
        *extra_events,
    ]
    parents = "".join(f'[sources.{name}]\nevents = {events}\nchains.test.addresses = "*"\n' for name in "AB")
    factories = ", ".join(
        '{{ source = "{}", event = "{}", parameter = "{}" }}'.format(*rule) for rule in rules
    )
    return f'{parents}[sources.Pool]\nevents = ["Ping()"]\nfactories = [{factories}]\n'


@pytest.mark.parametrize(
    ("other_rule", "is_changed"),
    [(("A", "Made", "short"), True), (("B", "Made", "long"), True), (("A", "Other", "pool"), False)],
)
def test_reordering_rules_changes_the_children_if_one_log_can_fit_both(other_rule, is_changed):
    rules = [("A", "Made", "long"), other_rule]
    old, new = (parse_definition(format_pool_sources(order)) for order in (rules, rules[::-1]))
    assert [change.kind for change in find_config_changes(old, new)] == [RecordKind.CHILDREN] * is_changed


def test_second_layout_of_a_creation_event_changes_the_children():
    rules = [("A", "Made(address long, address short, uint8 indexed a, uint8 b)", "long")]
    old, new = (
        parse_definition(format_pool_sources(rules, events))
        for events in ([], ["Made(address long, address short, uint8 a, uint8 indexed b)"])
    )
    assert RecordKind.CHILDREN in [change.kind for change in find_config_changes(old, new)]
