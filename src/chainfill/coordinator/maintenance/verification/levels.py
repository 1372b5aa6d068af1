"""Turns the reports of verification tasks into evidence, and finished passes into levels. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice, product

from chainfill.metastore.assurance import RECHECKED_MARK, UNDECIDED_MARK, WAIVED_MARK, BlockRange
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet, select_sources
from chainfill.metastore.manifest import RecordKind, SetAssurance
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source
from chainfill.protocol import VerificationMethod, VerificationReport, VerificationTask

MAX_RANGE_COUNT = 64
"""Of one kind of evidence in one log entry. Further ranges are compared or promoted again."""


def list_evidence(
    definition: ChainDefinition,
    task: VerificationTask,
    report: VerificationReport,
    pass_name: str,
    recheck_name: str,
    rechecks_proven_blocks: bool = False,
) -> Iterator[SetAssurance]:
    """A block check that confirms a block also saves the recheck `recheck_name` of its endpoint."""
    compared = report.compared_blocks
    confirmed = BlockSet(report.unconfirmed_ranges).list_gaps(*compared) if compared else []
    claims = [(blocks, AssuranceLevel.PROVEN, ()) for blocks in report.proven_ranges[:MAX_RANGE_COUNT]]
    passes = [(blocks, AssuranceLevel.FETCHED, (recheck_name,)) for blocks in confirmed[:MAX_RANGE_COUNT]]
    if compared and task.method is VerificationMethod.BLOCK_CHECK:
        passes.append((compared, AssuranceLevel.FETCHED, (pass_name,)))
    undecided = BlockSet(
        (number, number) for number in report.undecided_blocks.keys() - report.disputed_blocks
    )
    passes += (
        (blocks, AssuranceLevel.FETCHED, (UNDECIDED_MARK,)) for blocks in islice(undecided, MAX_RANGE_COUNT)
    )
    for kind, mask in (RecordKind.EVENTS, task.event_mask), (RecordKind.CHILDREN, task.child_mask):
        if fingerprints := tuple(source.fingerprint for source in select_sources(definition, mask)):
            for blocks, level, names in (*claims, *passes):
                skips_proven_blocks = not (rechecks_proven_blocks and recheck_name in names)
                yield SetAssurance(fingerprints, *blocks, level, (kind,), names, skips_proven_blocks)


def list_promotions(
    state: ChainState,
    pass_names: Sequence[str],
    awaited_passes: Sequence[tuple[str, Iterable[BlockRange]]],
    undecided: Sequence[BlockRange],
) -> list[SetAssurance]:
    """Return the blocks that have become rechecked: one pass has confirmed them, and none is awaited.

    Only `pass_names` confirm. Each of `awaited_passes` has the blocks that its endpoint cannot serve.
    """
    get_coverage = state.assurance.get_coverage
    fingerprints = {source.fingerprint for definition in state.definitions for source in definition.sources}
    promoted: defaultdict[tuple[BlockRange, RecordKind], list[str]] = defaultdict(list)
    # The sources mostly have the same marks, each with a range for every running task.
    names = {RECHECKED_MARK, UNDECIDED_MARK, *pass_names, *(name for name, _ in awaited_passes)}
    marks = list(map(get_coverage, names))
    groups: defaultdict[object, list[tuple[RecordKind, str]]] = defaultdict(list)
    for key in product(RecordKind, sorted(fingerprints)):
        groups[tuple(mark.get_blocks(*key).get_bounds() for mark in marks)].append(key)
    for keys in groups.values():
        key = keys[0]
        rechecked = get_coverage(RECHECKED_MARK).get_blocks(*key)
        confirmed = BlockSet(blocks for name in pass_names for blocks in get_coverage(name).get_blocks(*key))
        if not (candidates := [gap for blocks in confirmed for gap in rechecked.list_gaps(*blocks)]):
            continue
        withheld = [*undecided, *get_coverage(UNDECIDED_MARK).get_blocks(*key)]
        for name, lacked in awaited_passes:
            withheld += BlockSet([*get_coverage(name).get_blocks(*key), *lacked]).list_gaps(0, MAX_BLOCK)
        withheld_blocks = BlockSet(withheld)
        gaps = (gap for candidate in candidates for gap in withheld_blocks.list_gaps(*candidate))
        for blocks, (kind, fingerprint) in product(islice(gaps, MAX_RANGE_COUNT), keys):
            promoted[blocks, kind].append(fingerprint)
    return [
        SetAssurance(tuple(sorted(names)), *blocks, AssuranceLevel.RECHECKED, (kind,))
        for (blocks, kind), names in islice(sorted(promoted.items()), MAX_RANGE_COUNT)
    ]


def is_recheck_new(state: ChainState, definition: ChainDefinition) -> bool:
    """Tell whether `definition` requires the recheck, and the active one serves blocks without it."""
    active = state.definition
    return (
        active is not None and active.required_level < definition.required_level is AssuranceLevel.RECHECKED
    )


def list_returning_sources(state: ChainState, definition: ChainDefinition) -> list[Source]:
    """Return the sources for which `definition` requires the recheck, and a replaced config did not."""
    if (active := state.definition) is None or definition.required_level is not AssuranceLevel.RECHECKED:
        return []
    active_fingerprints = {source.fingerprint for source in active.sources}
    if not (added := [item for item in definition.sources if item.fingerprint not in active_fingerprints]):
        return []
    served_fingerprints = {
        part.fingerprint
        for item in state.previous_definitions.values()
        if item.required_level < AssuranceLevel.RECHECKED
        for part in item.parts.sources
    } - active_fingerprints

    def list_stored_fingerprints(source: Source) -> list[str]:
        """A source that returns narrower is a copy."""
        origin = state.copy_origins.get(source.fingerprint)
        return [source.fingerprint, *(origin.fingerprints if origin else ())]

    return [
        source for source in added if not served_fingerprints.isdisjoint(list_stored_fingerprints(source))
    ]


def list_waivers(state: ChainState, history_start: int) -> list[SetAssurance]:
    """A config that begins to require the recheck does not wait for served blocks that no endpoint has."""
    active, pending = state.definition, state.pending_definition
    if active is None or pending is None:
        return []
    groups: list[tuple[Sequence[Source], list[int | None]]] = [
        ([source], [state.coverage.get_prefix_end(kind, source) for kind in RecordKind])
        for source in list_returning_sources(state, pending)
    ]
    if is_recheck_new(state, pending):
        groups = [(pending.sources, [state.get_watermark(active), state.get_saved_block(pending)])]
    waivers, level, kinds = [], AssuranceLevel.FETCHED, tuple(RecordKind)
    for sources, ends in groups:
        last_block = min(-1 if end is None else end for end in (*ends, history_start - 1))
        if last_block > state.assurance.get_servable_end(RECHECKED_MARK, sources):
            fingerprints = tuple(source.fingerprint for source in sources)
            waivers.append(SetAssurance(fingerprints, 0, last_block, level, kinds, (WAIVED_MARK,), False))
    return waivers
