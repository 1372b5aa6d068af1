"""No header, link or mark keeps the follower from the head once its endpoint is right."""

import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from chainfill.coordinator.head.block_search import list_sparse_blocks
from chainfill.coordinator.head.block_tree import BlockTree, Branch, get_block_id
from chainfill.coordinator.head.fork_choice import MAX_LAG_SECONDS
from chainfill.metastore.header_chain import HeaderChain
from chainfill.metastore.manifest import BlockId
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.errors import ChainIdMismatchError, RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.storage import ObjectStoreError
from tests.coordinator.head_harness import has_block
from tests.coordinator.poller import Poller, add_backends
from tests.coordinator.test_head_simulation import Scenario, Simulation

pytestmark = pytest.mark.usefixtures("virtual_time")


@pytest.fixture
def simulation(virtual_time):
    simulation = Simulation(Scenario([[0]], 1), seed=1)
    simulation.run(5, has_faults=False)
    return simulation


def test_rollback_removes_the_fork_mark_of_its_ancestor():
    tree, ancestor, head = BlockTree(), BlockId(50, b"x"), BlockHeader(51, b"y", b"x", 0)
    tree.add_headers([head])
    tree.mark_fork(ancestor, BlockId(10, b"low"), is_final=False)
    tree.record_rollback(ancestor, [], Branch(51, ancestor, {51: b"y"}, 51))
    assert tree.trace_branch(get_block_id(head), HeaderChain([ancestor])).ancestor == ancestor


def test_head_whose_parent_is_the_last_block_of_a_record_forks_there():
    poller = Poller()
    ancestor = list_sparse_blocks(poller.state)[-1]
    new = poller.served_blocks[1] = poller.fork(poller.world.chain.blocks[: ancestor.number + 1], 0, 2)
    for endpoint_index in (0, 1) * 4:
        poller.poll(endpoint_index, new, seconds=1)
    assert poller.state.first_disputed_block == ancestor.number + 1


def test_deep_rollback_keeps_every_event_below_the_fork():
    poller = Poller()
    old, state = poller.world.chain.blocks, poller.state
    rows = (row for record in state.records.values() for row in poller.world.read_rows(record))
    row_block = max(row.block_number for row in rows if not state.get_block_hash(row.block_number))
    new = poller.served_blocks[1] = poller.fork(old[: row_block + 1], 0, len(old))
    for endpoint_index in (0, 1) * 4:
        poller.poll(endpoint_index, new, seconds=1)
    assert [item.ancestor_block for item in state.rollbacks] == [row_block]


def test_wrong_fork_mark_stops_the_head_only_until_a_reset(simulation):
    state = simulation.world.state
    simulation.change_chain(0, 1)
    marked = get_block_id(simulation.history[-1][-1].header)
    simulation.leader.follower.tree.mark_fork(marked, list_sparse_blocks(state)[-1], is_final=True)
    for _ in range(30):
        simulation.change_chain(0, 1)
        simulation.leader.run_for(1)
    assert state.tip.number > marked.number and has_block(simulation.history[-1], state.tip)
    assert state.first_disputed_block == MAX_BLOCK


def test_failed_read_does_not_reuse_its_header(simulation):
    leader, fetch_logs = simulation.leader, simulation.leader.fetch_logs

    async def refuse_wrong_roots(definition, headers, index):
        if any(header.receipts_root for header in headers):
            raise RpcError("the receipts do not reproduce the header's receiptsRoot")
        return await fetch_logs(definition, headers, index)

    leader.fetch_logs = refuse_wrong_roots
    simulation.change_chain(0, 3)
    leader.follower.tree.add_headers([replace(simulation.history[-1][-2].header, receipts_root=b"wrong")])
    simulation.endpoints[0].announcements.put_nowait(simulation.history[-1][-1].header)
    leader.follower.tree.add_headers([simulation.history[-1][-3].header])
    leader.run_for(4)
    assert simulation.world.state.tip.hash == simulation.history[-1][-1].header.hash


def test_later_header_corrects_a_parent_hash():
    tree, header = BlockTree(), BlockHeader(7, b"block", b"parent", 0)
    tree.add_headers([replace(header, parent_hash=b"wrong"), header])
    assert tree.get_parent(get_block_id(header)) == BlockId(6, b"parent")


def test_no_block_is_saved_while_its_chain_id_is_unknown(simulation):
    endpoint, tip = simulation.endpoints[0], simulation.world.state.tip
    send_calls = endpoint.send_calls

    async def refuse_chain_id(method, count=1):
        await send_calls(method, count)
        if method == "chain_id":
            raise RpcError("eth_chainId has failed")

    simulation.leader.run_for(2)
    endpoint.send_calls, tip = refuse_chain_id, simulation.world.state.tip
    simulation.run(10, has_faults=False)
    assert simulation.world.state.tip == tip
    assert "eth_chainId" in simulation.leader.driver.get_stall_reason()
    endpoint.send_calls = send_calls
    simulation.check_convergence()


ONLY_RIGHT_IDS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="No call shows the other id")


@pytest.mark.parametrize("wrong_ids", [[True, False, False], pytest.param([False], marks=ONLY_RIGHT_IDS)])
def test_no_block_is_saved_of_a_fork_whose_chain_id_another_backend_answers(simulation, wrong_ids):
    simulation.leader.run_for(2)
    endpoint, tip = simulation.endpoints[0], simulation.world.state.tip
    send_calls, answers = endpoint.send_calls, itertools.cycle(wrong_ids)

    async def alternate_chain_ids(method, count=1):
        await send_calls(method, count)
        if method == "chain_id" and next(answers):
            raise ChainIdMismatchError("it serves chain id 999")

    endpoint.send_calls = alternate_chain_ids
    simulation.run(10, has_faults=False)
    assert simulation.world.state.tip == tip
    endpoint.send_calls = send_calls
    simulation.check_convergence()


@pytest.mark.parametrize("replaced_count", [0, 1])
def test_blocks_are_refused_while_all_endpoints_are_below_them_without_a_stored_hash(replaced_count):
    poller = Poller()
    old, state = poller.world.chain.blocks, poller.state
    row_blocks = {
        row.block_number for record in state.records.values() for row in poller.world.read_rows(record)
    }
    number = max(
        item for item in range(len(old)) if item not in row_blocks and not state.get_block_hash(item)
    )
    new = poller.served_blocks[1] = poller.fork(old[: number + 1], replaced_count, replaced_count)
    for endpoint_index in (0, 1) * 4:
        poller.poll(endpoint_index, new, seconds=0.5)
    assert state.first_disputed_block <= number + 1 - replaced_count
    poller.served_blocks[1] = old
    for endpoint_index in (0, 1) * 2:
        poller.poll(endpoint_index, old, seconds=6)
    assert (state.first_disputed_block, state.rollbacks) == (MAX_BLOCK, ())


def test_search_behind_a_gateway_limits_no_dispute_while_no_parent_hash_confirms_it():
    poller = Poller()
    old = poller.world.chain.blocks
    for _ in range(40):
        poller.poll(0, old := poller.fork(old, 0, 1))
        poller.poll(0, old[:-1], seconds=0)
    new = poller.fork(old, 30, 32)
    poller.unknown_hashes = {block.header.hash for block in new}
    add_backends(poller, old, new)
    poller.route_read = lambda kind: (
        old if kind == "hash" or (isinstance(kind, int) and kind < len(old) - 12) else None
    )
    for _ in range(4):
        poller.poll(0, new, seconds=1)
    assert poller.state.first_disputed_block <= len(old) - 30


def test_workers_save_finalized_blocks_that_the_leader_cannot_store():
    simulation = Simulation(Scenario([[0]], 1), seed=1, finality_depth=8)
    simulation.run(5, has_faults=False)
    world, leader, last_block = simulation.world, simulation.leader, simulation.world.state.tip.number
    assert world.state.get_watermark(world.definition) == last_block

    with mock.patch.object(leader, "build_operations", side_effect=ObjectStoreError("key", "no answer")):
        simulation.run(30, has_faults=False)
        assert "the object store failed" in leader.driver.get_stall_reason()
        simulation.run(170, has_faults=False)

    assert world.state.get_watermark(world.definition) > last_block
    assert world.state.header_chain.last_rejected_block <= last_block
    simulation.check_convergence()


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize("step", ["handover", "deep rollback"])
def test_endpoint_that_hangs_after_showing_the_head_leaves_the_step_to_the_other(step, index):
    """The chain is idle, so the other endpoint never shows a higher head."""
    simulation = Simulation(Scenario([[0], [0]], 1), seed=1, finality_depth=8)
    simulation.run(20, has_faults=False)
    leader, state, hanging = simulation.leader, simulation.world.state, simulation.endpoints[index]
    name = "_raise_base" if step == "handover" else "_roll_back"
    run_step, start_time = getattr(leader.driver._appender, name), simulation.loop.seconds

    async def hang_and_run_step(*arguments):
        hanging.is_hanging = True
        return await run_step(*arguments)

    simulation.change_chain(*((0, 700) if step == "handover" else (12, 13)))
    with mock.patch.object(leader.driver._appender, name, hang_and_run_step):
        while (
            not has_block(simulation.history[-1], state.tip)
            or state.tip.number < len(simulation.history[-1]) - 9
        ):
            leader.run_for(0.25)
            assert simulation.loop.seconds - start_time < 12
    assert hanging.is_hanging


@pytest.mark.parametrize("seed", range(3))
def test_latest_returns_after_a_reorg_although_70_percent_of_requests_reach_a_stopped_backend(seed):
    backends = [0] * 3 + ["stopped"] * 7
    simulation = Simulation(Scenario([backends], 0, block_seconds=2, options={"splits_batches": True}), seed)
    simulation.run(34, has_faults=False)
    simulation.stopped_blocks = simulation.history[-1]
    simulation.change_chain(12, 13)
    simulation.run(MAX_LAG_SECONDS + 20, has_faults=False)
    simulation.readable_ticks.clear()

    simulation.run(30, has_faults=False)

    assert has_block(simulation.history[-1], simulation.world.state.tip)
    assert simulation.get_readable_share() > 0.9
