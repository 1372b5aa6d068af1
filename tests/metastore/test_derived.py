"""The derived timelines against a model that tracks the version of each block's logs and rows."""

from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from chainfill.coordinator.derived.activation import would_lower_frontier
from chainfill.coordinator.derived.planning import PAGE_ROW_COUNT, choose_merge
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.derived import get_frontier, get_timeline, list_timeline_specs
from chainfill.metastore.manifest import (
    AddRecord,
    AppendBlocks,
    BlockId,
    Change,
    ChangeReason,
    DerivedPage,
    ManifestEntry,
    ObjectBlob,
    ProposeDefinition,
    PublishChanges,
    RecordKind,
    Rollback,
    SetBase,
)
from chainfill.metastore.operations import ActivateConfig, AppendDerivedRows, Prune
from chainfill.metastore.preconditions import Rejection, build_entry
from chainfill.model.config import ConfigError, parse_config

LAST_BLOCK = 60
CONFIG = f"""
[chains.test]
required_assurance = "fetched"
chain_id = 1
rpc_urls = ["http://127.0.0.1:1"]

[sources.Token]
events = ["Paid(address indexed owner)"]
chains.test.addresses = ["0x{"11" * 20}"]
"""
CALL = '[calls.total]\nsource = "Token"\nevent = "Paid"\nfunction = "total() returns (uint256 total)"\n'


def parse_definition(fields=("from",), extra_text=""):
    text = f"{CONFIG}transaction_fields = {list(fields)}\n{extra_text}"
    return parse_config(text, Path()).chains["test"].definition


class Chain:
    def __init__(self, definition):
        self.state = ChainState()
        self.fingerprints = (definition.sources[0].fingerprint,)
        self.apply(ProposeDefinition(definition), SetBase(BlockId(0, b"0")), self._build_record(0))
        self.extend(1)

    def apply(self, *mutations):
        self.state.apply(self.state.sequence + 1, mutations)

    def commit(self, operation):
        if is_accepted := not isinstance(entry := build_entry(self.state, [operation]), Rejection):
            self.apply(*entry.mutations)
        return is_accepted

    def extend(self, first_block):
        numbers = range(first_block, LAST_BLOCK + 1)
        self.apply(AppendBlocks((b"hash",) * len(numbers)), *map(self._build_record, numbers))

    def build_append(self, spec, first_block, last_block):
        blob = ObjectBlob(f"test/0/{self.state.sequence}-{first_block}-{last_block}-{spec.key}.derived", 1, 0)
        position = self.state.get_snapshot(self.state.query_definition).feed_position
        return AppendDerivedRows(spec, (DerivedPage(first_block, last_block, blob, 1),), position, 0)

    def _build_record(self, number):
        return AddRecord(
            ManifestEntry(str(number), RecordKind.EVENTS, number, number, b"", self.fingerprints)
        )


@pytest.mark.parametrize("seed", range(20))
def test_no_page_outlives_the_logs_that_it_was_fetched_for(seed):
    random, chain = Random(seed), Chain(parse_definition(extra_text=CALL))
    specs = list_timeline_specs(chain.state.query_definition)
    versions, fetched_versions, appends, commit_count = [0] * (LAST_BLOCK + 1), {}, [], 0
    for step in range(1, 200):
        first_block = random.randint(1, LAST_BLOCK)
        last_block = min(first_block + random.randrange(12), LAST_BLOCK)
        match random.choice(
            ["fetch", "fetch", "commit", "commit", "commit", "reorg", "repair", "checkpoint"]
        ):
            case "fetch":
                spec = random.choice(specs)
                if spec.identity.is_ordered:
                    frontier = get_frontier(chain.state.derived, [spec], last_block)
                    first_block = min(0 if frontier is None else frontier + 1, first_block)
                appends.append(chain.build_append(spec, first_block, last_block))
                fetched_versions.setdefault(appends[-1].pages[0].blob.key, list(versions))
            case "commit" if appends:
                commit_count += chain.commit(appends.pop(random.randrange(len(appends))))
            case "reorg":
                chain.apply(Rollback(first_block - 1, b"hash", "reorg", 0.0))
                chain.extend(first_block)
                versions[first_block:] = [step] * (LAST_BLOCK + 1 - first_block)
            case "repair":
                change = Change(
                    ChangeReason.REPAIR, first_block - 1, last_block, frozenset(chain.fingerprints)
                )
                chain.apply(PublishChanges((change,)))
                versions[first_block : last_block + 1] = [step] * (last_block + 1 - first_block)
            case "checkpoint":
                chain.state = ChainState.decode_checkpoint(
                    chain.state.sequence, chain.state.encode_checkpoint()
                )
        keys = set()
        for spec in specs:
            timeline = get_timeline(chain.state.derived, spec)
            blocks = [
                number for page in timeline.pages for number in range(page.first_block, page.last_block + 1)
            ]
            assert blocks == [number for first, last in timeline.ranges for number in range(first, last + 1)]
            for page in timeline.pages:
                inputs = slice(0 if spec.identity.is_ordered else page.first_block, page.last_block + 1)
                assert fetched_versions[page.blob.key][inputs] == versions[inputs]
                keys.add(page.blob.key)
        assert chain.state.objects.blobs.keys() == keys
    assert commit_count > 3


def test_new_fields_keep_the_logs_and_prune_drops_only_the_copied_blocks():
    chain = Chain(parse_definition())
    [earlier] = list_timeline_specs(chain.state.query_definition)
    assert chain.commit(chain.build_append(earlier, 0, 30))
    late_append = chain.build_append(earlier, 31, 40)
    assert chain.commit(ProposeDefinition(parse_definition(["from", "to"]))) and chain.commit(
        ActivateConfig(0.0)
    )
    state = chain.state
    [spec] = list_timeline_specs(state.query_definition)
    assert (state.get_watermark(state.query_definition), state.feed.epoch) == (LAST_BLOCK, 0)
    assert get_frontier(state.derived, [spec], LAST_BLOCK) is None
    assert not chain.commit(late_append)
    assert not chain.commit(chain.build_append(spec, 50, LAST_BLOCK + 1))
    prune = Prune(frozenset(), derived_ranges=dict.fromkeys([earlier.key, spec.key], ((0, LAST_BLOCK),)))
    assert chain.commit(chain.build_append(spec, 0, 20)) and chain.commit(prune)
    assert state.derived[earlier.key].ranges == ((21, 30),)
    assert chain.commit(chain.build_append(spec, 21, 30)) and chain.commit(Prune(frozenset()))
    assert earlier.key in state.derived and chain.commit(prune)
    assert list(state.derived) == [spec.key] and len(state.objects.blobs) == 2


def test_a_switch_lowers_the_frontier_until_the_new_timeline_has_the_finalized_blocks():
    chain = Chain(parse_definition([]))
    chain.apply(SetBase(BlockId(40, b"hash")))
    assert chain.commit(ProposeDefinition(parse_definition())) and not would_lower_frontier(chain.state)
    assert chain.commit(ActivateConfig(0.0))
    assert chain.commit(chain.build_append(*list_timeline_specs(chain.state.query_definition), 0, LAST_BLOCK))
    assert chain.commit(ProposeDefinition(parse_definition(["from", "to"])))
    [spec] = list_timeline_specs(chain.state.pending_query_definition)
    for blocks in (0, 39), (40, 40):
        assert would_lower_frontier(chain.state)
        assert chain.commit(chain.build_append(spec, *blocks))
    assert not would_lower_frontier(chain.state)


def test_rows_that_a_repair_has_changed_are_published_and_replace_only_their_blocks():
    chain = Chain(parse_definition())
    [spec] = list_timeline_specs(chain.state.query_definition)
    assert chain.commit(chain.build_append(spec, 0, LAST_BLOCK))
    append = replace(chain.build_append(spec, 10, 12), are_changed=True)
    assert chain.commit(append)
    [change] = chain.state.feed.list_changes(append.position)
    assert (change.reason, change.ancestor_block, change.last_block) == (ChangeReason.REPAIR, 9, 12)
    timeline = chain.state.derived[spec.key]
    assert timeline.ranges == ((0, LAST_BLOCK),) and timeline.get_pages(10, 12) == append.pages


def test_the_config_key_changes_no_fingerprint():
    plain = parse_config(CONFIG, Path()).chains["test"].definition
    assert parse_definition([]) == plain
    assert parse_definition(["to", "from", "to"]) == parse_definition(["from", "to"])
    assert parse_definition().sources[0].fingerprint == plain.sources[0].fingerprint
    with pytest.raises(
        ConfigError, match=r"sources\.Token\.transaction_fields: unknown field 'gasUsed'.*gas_used"
    ):
        parse_definition(["gasUsed"])


@pytest.mark.parametrize("rows_per_block", [0, 1, 300])
def test_merges_keep_the_head_in_few_pages_and_rewrite_a_row_a_few_times(rows_per_block):
    pages, rewritten_count, block_count = [], 0, 5000
    for number in range(block_count):
        pages.append(DerivedPage(number, number, None, rows_per_block))
        while run := choose_merge(pages):
            start, row_count = pages.index(run[0]), sum(page.row_count for page in run)
            pages[start : start + len(run)] = [
                DerivedPage(run[0].first_block, run[-1].last_block, None, row_count)
            ]
            rewritten_count += row_count
        assert len(pages) <= 40 + number * rows_per_block // PAGE_ROW_COUNT
    assert rewritten_count <= 10 * block_count * rows_per_block
