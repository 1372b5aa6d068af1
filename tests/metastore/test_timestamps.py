"""The timestamp timeline in a chain's state."""

from dataclasses import replace

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import DiscardFetches, ObjectBlob, Rollback, TimestampPage
from chainfill.metastore.operations import AppendTimestamps, CompactTimestamps, InvalidateTimestamps
from chainfill.metastore.preconditions import Rejection, build_entry
from chainfill.metastore.timestamps import PAGE_BLOCK_COUNT
from chainfill.model.logs.block_timestamps import BlockTimestamps
from tests.model.logs.builders import Log
from tests.query.stored_chain import StoredChain, parse_definition

DEFINITION = parse_definition('[sources.Any]\nevents = ["Ping()"]\nchains.test = { addresses = "*" }')
PAGE_RANGE = 0, PAGE_BLOCK_COUNT - 1
PAGE = TimestampPage(*PAGE_RANGE, ObjectBlob("test-1/0/page.timestamps", 1, 1), 500, 500, is_ordered=True)
APPEND = AppendTimestamps(BlockTimestamps.from_pairs([(50, 500)]), branch_epoch=0, fetch_epoch=0)


def try_operation(chain, operation):
    entry = build_entry(chain.state, [operation])
    if is_accepted := not isinstance(entry, Rejection):
        chain.commit(*entry.mutations)
    return is_accepted


async def test_page_completes_only_examined_records_and_keeps_its_object(tmp_path):
    chain = StoredChain(tmp_path, DEFINITION, 99)
    record = await chain.add_record([Log(50, block_timestamp=0, source_mask=1)], 40, 99)
    assert try_operation(chain, InvalidateTimestamps(*PAGE_RANGE))
    outdated = CompactTimestamps(chain.state.timestamps, PAGE, PAGE_RANGE, frozenset([record.id]))
    assert try_operation(chain, APPEND)
    current = replace(outdated, source=chain.state.timestamps)

    assert not try_operation(chain, outdated)
    assert not try_operation(chain, replace(current, record_ids=frozenset()))
    assert chain.state.timestamps.get_frontier(99) == 39
    assert try_operation(chain, current)

    state = ChainState.decode_checkpoint(chain.state.sequence, chain.state.encode_checkpoint())
    assert (state.timestamps.get_frontier(99), state.timestamps.recent_data) == (99, b"")
    assert PAGE.blob.key in state.objects.blobs
    assert try_operation(chain, InvalidateTimestamps(*PAGE_RANGE))
    assert PAGE.blob.key not in chain.state.objects.blobs


def test_headers_of_another_branch_or_network_are_rejected(tmp_path):
    chain = StoredChain(tmp_path, DEFINITION, 99)
    assert try_operation(chain, APPEND)

    chain.commit(DiscardFetches())
    assert not try_operation(chain, APPEND)

    chain.commit(Rollback(49, bytes(32), "reorg", 0.0))
    assert not try_operation(chain, replace(APPEND, fetch_epoch=1))
    assert chain.state.timestamps.recent_data == b""
