"""A data fetch sees the creation events again, and must report a child that discovery does not know."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from chainfill.metastore.operations import ChildSetChange
from chainfill.model.abi import parse_signature
from chainfill.model.config import parse_config
from chainfill.protocol import LateChild, Task
from chainfill.worker.chain_view import ChainView
from chainfill.worker.tasks.runner import TaskError, TaskRunner
from tests.model.logs.builders import Log, build_batch, stack_bytes

FACTORY, CHILD = b"\x11" * 20, b"\x22" * 20
CREATED = parse_signature("event Created(address indexed child)")
CONFIG = f"""
[chains.chain]
chain_id = 1
rpc_urls = ["http://127.0.0.1"]
[sources.Factory]
events = ["Created(address indexed child)"]
chains.chain = {{ addresses = ["0x{FACTORY.hex()}"] }}
[sources.Child]
events = ["Created(address indexed child)"]
factories = [{{ source = "Factory", event = "Created", parameter = "child" }}]
[sources.Other]
events = ["Created(address indexed child)"]
chains.chain = {{ addresses = ["0x{FACTORY.hex()}"] }}
"""


@pytest.mark.parametrize("event_sources", [{"Factory", "Child"}, {"Other", "Child"}])
@pytest.mark.parametrize(("known_block", "is_late"), [(None, True), (11, True), (10, False), (9, False)])
def test_a_child_that_is_announced_before_its_known_block_is_reported(
    tmp_path, event_sources, known_block, is_late
):
    chain = parse_config(CONFIG, tmp_path).chains["chain"]
    definition = chain.definition
    bits = {source.name: 1 << index for index, source in enumerate(definition.sources)}
    view = ChainView(None)
    view.definitions[definition.version] = definition
    matcher = view.children.create_matcher(definition)
    if known_block is not None:
        [child_set] = matcher.child_sets.values()
        child_set.add(stack_bytes([CHILD], 20), np.array([known_block]))
    task = Task("task", "chain", definition.version, 0, 0, 20, sum(bits[name] for name in event_sources))
    messages = []
    resources = SimpleNamespace(link=SimpleNamespace(send=messages.append), transport=Mock())
    runner = TaskRunner(task, view, chain.endpoints, resources)
    logs = build_batch([Log(10, address=FACTORY, topics=(CREATED.topic0, CHILD.rjust(32, b"\0")))])
    logs = logs.select(matcher.match(logs, task.event_mask))
    runner._discovery_check.add_rows(logs)

    if is_late:
        with pytest.raises(TaskError, match=f"missed child 0x{CHILD.hex()} of block 10"):
            runner._discovery_check.check_rows()
    else:
        runner._discovery_check.check_rows()
    change = ChildSetChange(definition.sources[1].fingerprint, 10, f"discovery missed child 0x{CHILD.hex()}")
    assert messages == [LateChild("chain", 0, change)] * is_late
