"""What a stopped sink has to load again after derived rows have left the config and returned."""

import pytest

from chainfill.metastore.derived import find_unused_timelines, list_timeline_specs
from chainfill.metastore.manifest import ActivateDefinition, DropTimelines, ProposeDefinition, PublishChanges
from chainfill.metastore.refetched_rows import find_proposal_changes
from chainfill.query.table_changes import FeedCursor, list_call_updates, list_frontiers, list_table_updates
from tests.metastore.test_derived import CALL, LAST_BLOCK, Chain, parse_definition


def create_cursor(state):
    snapshot = state.get_snapshot(state.query_definition)
    frontiers = list_frontiers(snapshot, LAST_BLOCK)
    return FeedCursor("", snapshot.definition.version, snapshot.feed_position, LAST_BLOCK, frontiers)


@pytest.mark.parametrize(
    ("interim_fields", "interim_text", "is_pruned", "expected_names"),
    [
        (["from"], "", True, ["total"]),
        ([], CALL, True, ["Token_Paid", "total"]),
        ([], "", False, []),
        (["from", "to"], CALL, True, []),
    ],
    ids=["calls", "fields", "kept rows", "rows that stayed in use"],
)
def test_tables_of_discarded_rows_are_void(interim_fields, interim_text, is_pruned, expected_names):
    chain = Chain(definition := parse_definition(extra_text=CALL))
    state = chain.state
    for spec in list_timeline_specs(state.query_definition):
        assert chain.commit(chain.build_append(spec, 0, LAST_BLOCK))
    cursor = create_cursor(state)
    chain.apply(ProposeDefinition(parse_definition(interim_fields, interim_text)), ActivateDefinition())
    if is_pruned:
        chain.apply(DropTimelines(find_unused_timelines(state.derived, state.query_definitions)))
    changes = PublishChanges(tuple(find_proposal_changes(state, definition)))
    chain.apply(ProposeDefinition(definition), changes, ActivateDefinition())

    updates = list_table_updates(state, state.query_definition, cursor)
    updates += list_call_updates(state, state.query_definition, cursor, create_cursor(state))
    assert [(item.name, item.changed_blocks[0].first_block) for item in updates if item.changed_blocks] == [
        (name, 0) for name in expected_names
    ]
