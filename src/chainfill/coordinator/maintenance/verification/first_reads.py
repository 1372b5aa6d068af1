"""Counts a fetch as the read of the endpoint that has served it. No I/O and no clock.

Rules:

- A fetch confirms nothing. Its blocks enter its endpoint's recheck only together with another endpoint's
  confirmation of them, so every rechecked block has had two reads.
- Its endpoint leaves out only the blocks that another one is still going to read.

See journal/fetch-counts-as-a-read.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from chainfill.metastore.assurance import Assurance, BlockRange
from chainfill.metastore.coverage import BlockSet, Coverage
from chainfill.metastore.manifest import SetAssurance
from chainfill.model.assurance import AssuranceLevel

MAX_RANGE_COUNT = 8
"""Of one confirmation. The endpoint rechecks further ranges itself."""


def collect_delegated_blocks(
    assurance: Assurance, fetch_mark: str, readers: Sequence[tuple[str, Iterable[BlockRange]]]
) -> Coverage:
    """Return the blocks of `fetch_mark` that one of the passes `readers` has yet to compare.

    Each of them has the blocks that it cannot read.
    """
    delegated = Coverage()
    for name, unreadable in readers:
        compared, unreadable_blocks = assurance.get_coverage(name), BlockSet(unreadable)
        for key, fetched in assurance.get_coverage(fetch_mark).list_sets():
            for readable in (gap for blocks in fetched for gap in unreadable_blocks.list_gaps(*blocks)):
                for blocks in compared.get_blocks(*key).list_gaps(*readable):
                    delegated.get_blocks(*key).add(*blocks)
    return delegated


def list_confirmed_fetches(
    assurance: Assurance, confirmation: SetAssurance, fetch_mark: str, pass_name: str
) -> Iterator[SetAssurance]:
    """Add the blocks of `fetch_mark` that another endpoint's `confirmation` has to the pass `pass_name`."""
    fetched, bounds = assurance.get_coverage(fetch_mark), (confirmation.first_block, confirmation.last_block)
    for kind in confirmation.kinds:
        groups: defaultdict[BlockRange, list[str]] = defaultdict(list)
        for fingerprint in confirmation.fingerprints:
            for blocks in fetched.get_blocks(kind, fingerprint).list_overlaps(*bounds):
                groups[blocks].append(fingerprint)
        for blocks, fingerprints in sorted(groups.items())[:MAX_RANGE_COUNT]:
            yield SetAssurance(
                tuple(fingerprints), *blocks, AssuranceLevel.FETCHED, (kind,), (pass_name,), False
            )
