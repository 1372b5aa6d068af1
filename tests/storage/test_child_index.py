"""A source has the children of the parts into which it is divided now, and no others."""

import numpy as np
from msgspec.structs import replace

from chainfill.metastore.chain_state import ChainState
from chainfill.model.matching import Children
from chainfill.storage.child_index import ChildIndex
from tests.coordinator.model import DEFINITION


async def test_divisions_of_one_source_keep_their_children_apart():
    root, child, grandchild = DEFINITION.sources
    parts = replace(
        DEFINITION, version="parts", sources=(root, replace(child, fingerprint="part"), grandchild)
    )
    sources = tuple(replace(source, part_indexes=(index,)) for index, source in enumerate(DEFINITION.sources))
    divided, index = replace(DEFINITION, sources=sources, divided=parts), ChildIndex(None)
    for value, fingerprint in enumerate([child.fingerprint, "part"]):
        children = Children(np.full((1, 20), value, np.uint8), np.array([5]), np.zeros(1, np.uint8))
        index.add_children((fingerprint,), children, 10)

    for definition, expected_value in [(divided, 1), (DEFINITION, 0)]:
        await index.synchronize(ChainState().get_snapshot(definition))
        child_set = index.create_matcher(definition).child_sets[child.fingerprint]
        assert child_set.get_addresses(10).tolist() == [[expected_value] * 20]
        assert index.count_children(definition) == 1
