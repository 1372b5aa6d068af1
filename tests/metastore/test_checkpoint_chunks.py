"""A checkpoint is encoded while later entries are applied."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import AddRecord, DiscardFetches, ManifestEntry, RecordKind, RemoveRecords


def test_chunks_have_the_state_at_their_creation():
    records = [
        ManifestEntry(f"id{number}", RecordKind.EVENTS, number, number, b"", ("a",)) for number in range(3)
    ]
    state = ChainState()
    state.apply(1, [AddRecord(record) for record in records[:2]])
    chunks = state.encode_checkpoint_chunks()
    state.apply(2, [RemoveRecords(("id0",)), AddRecord(records[2]), DiscardFetches()])
    restored = ChainState.decode_checkpoint(1, b"".join(chunks))
    assert list(restored.records.values()) == records[:2]
    assert (restored.fetch_epoch, restored.unverified_records) == (0, {"id0": 1, "id1": 1})
