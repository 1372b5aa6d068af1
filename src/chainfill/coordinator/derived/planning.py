"""The decisions of a timeline's runner. No I/O and no clock."""

from bisect import bisect_left
from collections.abc import Collection, Iterator, Sequence
from functools import partial
from itertools import pairwise
from operator import itemgetter

import pyarrow as pa
from msgspec.structs import replace

from chainfill.metastore.derived import DerivedTimeline
from chainfill.metastore.manifest import DerivedPage
from chainfill.model.config.model import MAX_BLOCK
from chainfill.storage.derived_pages import slice_rows

HEAD_BLOCK_COUNT = 1024
"""No block that is farther from the head counts as new."""
PAGE_ROW_COUNT = 16_384
"""A page with this many rows is not merged again."""
ROW_BYTES = 512
"""Longer rows count as several, which keeps a page within about 16 MiB of memory."""
MIN_MERGED_PAGE_COUNT = 16
MAX_MERGED_PAGE_COUNT = 256
FIRST_STEP_LOG_COUNT = 64
MAX_STEP_LOG_COUNT = 32_768
STEP_SECONDS = 1.0
"""A step is committed whole, so this bounds what a failure costs, and how long a query waits behind it."""


def find_history_end(
    ranges: Sequence[tuple[int, int]], base_block: int, watermark: int, head_block: int
) -> int:
    """Return the block above which those of a timeline with `ranges` are *new*, and precede the backfill.

    Most endpoints soon drop their state. So a timeline that has followed the head keeps that precedence
    below the base, which fast finality raises within seconds.
    """
    min_block = max(head_block, watermark) - HEAD_BLOCK_COUNT
    index = bisect_left(ranges, min_block, key=itemgetter(1))
    return max(
        min([base_block, *(last for _, last in ranges[index : index + 1])]), watermark - HEAD_BLOCK_COUNT
    )


def list_untried_ranges(
    gaps: Sequence[tuple[int, int]], failed_blocks: Collection[int]
) -> list[tuple[int, int]]:
    """Return what to fetch while the lowest of `gaps` fails, the likeliest to succeed first.

    Endpoints usually lack a prefix of the blocks. So those are the newest gaps without a failure, and then
    in each other gap the upper half above its highest failure, which bisects it.
    """
    whole, halves, blocks = [], [], sorted(failed_blocks)
    for first, last in reversed(gaps):
        index = bisect_left(blocks, last + 1)
        if not index or (failed := blocks[index - 1]) < first:
            whole.append((first, last))
        elif failed < last:
            halves.append(((failed + last) // 2 + 1, last))
    return whole + halves


def select_decisive_failures(gaps: Sequence[tuple[int, int]], failed_blocks: Collection[int]) -> set[int]:
    """Return the lowest of `failed_blocks`, and the highest of each of `gaps`."""
    highest = {bisect_left(gaps, block, key=itemgetter(1)): block for block in sorted(failed_blocks)}
    return {min(failed_blocks), *highest.values()}


class StepSizer:
    """Chooses the number of logs whose rows are fetched and committed together."""

    def __init__(self, commits_prefixes: bool = False) -> None:
        """With `commits_prefixes`, a slow step still progresses, so the first one is large."""
        self._commits_prefixes = commits_prefixes
        self.log_count = MAX_STEP_LOG_COUNT if commits_prefixes else FIRST_STEP_LOG_COUNT

    def record_success(self, log_count: int, seconds: float) -> None:
        if self._commits_prefixes:
            factor = 16 if seconds < STEP_SECONDS else 2
            self.log_count = min(max(self.log_count, factor * log_count), MAX_STEP_LOG_COUNT)
        elif seconds > 4 * STEP_SECONDS:
            self.log_count = max(1, min(self.log_count, log_count) // 2)
        elif seconds < 2 * STEP_SECONDS:
            factor = 4 if seconds < STEP_SECONDS / 2 else 2
            self.log_count = min(max(self.log_count, factor * log_count), MAX_STEP_LOG_COUNT)

    def record_timeout(self, committed_log_count: int) -> None:
        """A query cannot move ahead the blocks of a running step, so it must not claim too many."""
        self.log_count = max(1, committed_log_count // 2)

    def record_failure(self, log_count: int) -> None:
        """The steps shrink until the blocks before the failing one are committed."""
        self.log_count = max(1, min(self.log_count, log_count) // 4)


class MergeSearch:
    """Visits only the pages near new ones, so that a block's cost does not grow with the history."""

    def __init__(self) -> None:
        self._first_block = 0
        """No merge begins far below it."""
        self._revision = -1
        self._byte_counts: dict[tuple[int, int], int] = {}
        """By blocks, the decoded size of the pages that were read and have long rows."""

    def record_pages(self, first_block: int) -> None:
        self._first_block = min(self._first_block, first_block)

    def record_size(self, page: DerivedPage, byte_count: int) -> bool:
        """Return whether that changes the choice."""
        if is_larger := byte_count // ROW_BYTES > self._weigh_page(page).row_count:
            self._byte_counts[page.first_block, page.last_block] = byte_count
        return is_larger

    def choose_pages(self, timeline: DerivedTimeline) -> Sequence[DerivedPage]:
        if timeline.revision != self._revision:
            self._first_block, self._revision = 0, timeline.revision
        if (start := timeline.find_pages(self._first_block, MAX_BLOCK).start) == len(timeline.pages):
            return ()
        pages = timeline.pages[max(0, start - MAX_MERGED_PAGE_COUNT) :]
        if not (run := choose_merge(list(map(self._weigh_page, pages)) if self._byte_counts else pages)):
            self._first_block = MAX_BLOCK
            return ()
        self._first_block = run[0].first_block
        return timeline.get_pages(run[0].first_block, run[-1].last_block)

    def forget_pages(self, pages: Sequence[DerivedPage]) -> None:
        for page in pages:
            self._byte_counts.pop((page.first_block, page.last_block), None)

    def _weigh_page(self, page: DerivedPage) -> DerivedPage:
        row_count = self._byte_counts.get((page.first_block, page.last_block), 0) // ROW_BYTES
        return replace(page, row_count=row_count) if row_count > page.row_count else page


def split_rows(
    ranges: Sequence[tuple[int, int]], rows: pa.Table | None
) -> Iterator[tuple[Sequence[tuple[int, int]], pa.Table | None]]:
    """Divide `rows` of the ascending `ranges` between blocks, into parts that just fill a page with bytes."""
    max_bytes = PAGE_ROW_COUNT * ROW_BYTES
    while rows is not None and rows.nbytes > 2 * max_bytes:
        index = bisect_left(range(len(rows)), max_bytes, key=partial(_count_bytes, rows))
        numbers = rows["block_number"].to_numpy()
        if (end := int(numbers[index])) == numbers[-1]:
            break
        yield [(first, min(last, end)) for first, last in ranges if first <= end], slice_rows(rows, 0, end)
        ranges = [(max(first, end + 1), last) for first, last in ranges if last > end]
        rows = slice_rows(rows, end + 1, MAX_BLOCK - 1)
    yield ranges, rows


def _count_bytes(rows: pa.Table, last_index: int) -> int:
    return int(rows.slice(0, last_index + 1).nbytes)


def choose_merge(pages: Sequence[DerivedPage]) -> Sequence[DerivedPage]:
    """Return adjacent small pages that are worth one rewrite, or none."""
    for run, is_closed in _list_small_runs(pages):
        if is_closed and len(run) > 1:
            return run
        row_count = sum(page.row_count for page in run)
        # A page that has most of the rows waits, so that a row is rewritten a logarithmic number of times.
        for start in range(len(run) - MIN_MERGED_PAGE_COUNT + 1):
            if 2 * run[start].row_count <= row_count:
                return run[start:]
            row_count -= run[start].row_count
    return ()


def _list_small_runs(pages: Sequence[DerivedPage]) -> Iterator[tuple[list[DerivedPage], bool]]:
    """Yield each run with whether no page can join it any more."""
    run: list[DerivedPage] = []
    row_count = 0
    for page, successor in pairwise([*pages, None]):
        assert page is not None
        if page.row_count < PAGE_ROW_COUNT:
            run.append(page)
            row_count += page.row_count
            is_full = row_count >= PAGE_ROW_COUNT or len(run) == MAX_MERGED_PAGE_COUNT
            has_gap = successor is None or successor.first_block > page.last_block + 1
            if is_full or has_gap or (successor is not None and successor.row_count >= PAGE_ROW_COUNT):
                yield run, is_full or not has_gap
                run, row_count = [], 0
