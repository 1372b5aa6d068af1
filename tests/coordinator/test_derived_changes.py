"""What repairs and the ends of a chain do to the derived timelines, without a provider or a store."""

from pathlib import Path
from unittest.mock import AsyncMock, Mock

from chainfill.coordinator.derived.driver import DerivedDriver
from chainfill.coordinator.derived.runner import TimelineRunner
from chainfill.metastore.derived import list_timeline_specs
from chainfill.metastore.manifest import ProposeDefinition, RemoveRecords
from chainfill.metastore.operations import ActivateConfig
from chainfill.metastore.refetched_rows import find_proposal_changes
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.model.config import parse_config
from chainfill.query.table_changes import FeedCursor, list_call_updates, list_frontiers
from tests.metastore.test_derived import CALL, CONFIG, LAST_BLOCK, Chain, parse_definition


def build_filled_chain():
    chain = Chain(parse_definition(extra_text=CALL))
    specs = list_timeline_specs(chain.state.query_definition)
    assert all(chain.commit(chain.build_append(spec, 0, LAST_BLOCK)) for spec in specs)
    return chain, specs


def apply_definition(chain, definition):
    chain.apply(ProposeDefinition(definition))
    if chain.state.pending_query_definition is not None:
        assert chain.commit(ActivateConfig(0.0))


def create_runner(chain, spec):
    return TimelineRunner(Mock(state=chain.state), spec, Mock())


async def repair_blocks(chain, first_block, last_block):
    """Return the published changes."""
    committer = Mock(commit=AsyncMock(side_effect=lambda decide: all(map(chain.commit, decide()))))
    driver = DerivedDriver(Mock(state=chain.state), committer, Mock(), Mock(), Mock(), AsyncMock())
    position = chain.state.get_snapshot(chain.state.query_definition).feed_position
    await driver._repair_range(RepairRequest("test-1", None, first_block, last_block))
    return list(chain.state.feed.list_changes(position))


async def test_repair_discards_the_rows_of_earlier_configs_without_a_rollback():
    chain, specs = build_filled_chain()
    apply_definition(chain, parse_definition(fields=()))
    assert not await repair_blocks(chain, 20, 30)
    assert [chain.state.derived[spec.key].ranges for spec in specs] == [((0, 19), (31, 60))] * 2


async def test_readers_of_discarded_fields_get_a_rollback_when_those_are_added_again():
    chain, _ = build_filled_chain()
    original = chain.state.query_definition
    apply_definition(chain, parse_definition(fields=()))
    await repair_blocks(chain, 20, 30)
    changes = find_proposal_changes(chain.state, original)
    assert [(change.ancestor_block, change.versions) for change in changes] == [(19, {original.version})] * 2


def test_calls_of_a_chain_with_only_block_0_are_fetched():
    chain = Chain(parse_definition(extra_text=CALL))
    chain.apply(RemoveRecords(("1",)))
    runner = create_runner(chain, list_timeline_specs(chain.state.query_definition)[1])
    runner._context.has_backlog.return_value = False
    assert runner._choose_ordered_blocks()[0] == [(0, 0)]


def test_lowered_end_block_removes_the_later_calls_from_a_copy():
    def create_cursor():
        snapshot = chain.state.get_snapshot(chain.state.query_definition)
        frontiers = list_frontiers(snapshot, snapshot.watermark)
        return FeedCursor(
            "", snapshot.definition.version, snapshot.feed_position, snapshot.watermark, frontiers
        )

    chain, _ = build_filled_chain()
    cursor = create_cursor()
    text = CONFIG.replace("chain_id = 1", "chain_id = 1\nend_block = 40") + CALL
    apply_definition(chain, parse_config(text, Path()).chains["test"].definition)
    [update] = list_call_updates(chain.state, chain.state.query_definition, cursor, create_cursor())
    assert [(item.first_block, item.last_block) for item in update.changed_blocks] == [(41, None)]
