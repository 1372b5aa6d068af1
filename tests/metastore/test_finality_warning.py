"""The status of a chain can be built in every state of its log."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import DeactivateDefinitions, ProposeDefinition, ReportHead
from tests.coordinator.model import DEFINITION


def test_pruned_chain_has_no_finality_warning():
    state = ChainState()
    state.apply(1, [ProposeDefinition(DEFINITION), ReportHead(100, None, 0)])
    state.apply(2, [DeactivateDefinitions()])
    assert state.get_finality_warning() is None
