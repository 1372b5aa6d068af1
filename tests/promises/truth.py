"""The simulator's ground truth as a tree of blocks, and the times at which each was canonical."""

import bisect
import functools
import itertools
import math
import operator
from collections import defaultdict
from typing import NamedTuple

import msgspec

from tests.promises.configs import INITIAL_START_BLOCK, is_in_initial_config
from tests.promises.derived import TRANSACTION_SOURCE
from tests.promises.filters import Condition, apply_condition, get_filter_values
from tests.promises.history import ROW_FIELDS, Row, create_row

TRUTH_FILE_NAME = "truth.msgpack"
EVENTS_PER_DOWNLOAD = 20_000
EVENT_ROW_FORMATS = ("decoded", "raw", "decoded and raw", "postgres")
REDUCED_CONFIG_CONDITION = Condition("config", "IN", ("initial",))


class Block(NamedTuple):
    """A block and, through its ancestors, a chain. `branch` is the branch that produced it."""

    branch: int
    number: int


class Item(msgspec.Struct, array_like=True, gc=False):
    """An event or a child."""

    position: tuple[int, int, int]
    rows: dict[str, Row]
    """By row format."""
    values: dict[str, str | int]
    """What filters compare."""


get_position = operator.attrgetter("position")


def create_item(fields, row_formats, early_addresses):
    fields = fields | {"lower_case_args": {name.lower(): value for name, value in fields["args"].items()}}
    rows = {row_format: create_row(fields, ROW_FIELDS[row_format]) for row_format in row_formats}
    config = "initial" if is_in_initial_config(fields, early_addresses) else "full"
    table = f"{fields['source']}_{fields['event']}".lower()
    return Item(
        rows[row_formats[0]][:3], rows, get_filter_values(fields) | {"config": config, "table": table}
    )


class Branch(msgspec.Struct):
    """The blocks that one branch produced: above `fork_block`, through `head_block`."""

    parent: int | None
    fork_block: int
    head_block: int
    events: list[Item] = []
    children: list[Item] = []


class Reorg(msgspec.Struct):
    time: float
    ancestor_block: int
    old_branch: int
    old_head: int
    new_branch: int
    new_head: int


class Truth(msgspec.Struct):
    branches: dict[int, Branch]
    reorgs: list[Reorg]
    blocks_by_hash: dict[str, Block]
    provider_fault_count: int = 0
    """Responses with HTTP 200 that the simulator made wrong."""


async def download_truth(control, block_hashes, has_transactions=False):
    """`control` is a `SimulatorControl` of a paused chain."""
    reorgs = msgspec.convert((await control.get("/reorgs"))["reorgs"], list[Reorg])
    status = await control.get()
    branches = {0: Branch(None, -1, 0)}
    for reorg in reorgs:
        branches.setdefault(reorg.new_branch, Branch(reorg.old_branch, reorg.ancestor_block, 0))
    heads = [(reorg.old_branch, reorg.old_head) for reorg in reorgs]
    for index, head_block in [*heads, (status["branch"], status["head_block"])]:
        branches[index].head_block = max(branches[index].head_block, head_block)
    early_children = (await control.get("/children", to_block=INITIAL_START_BLOCK - 1))["children"]
    early_addresses = {child["address"] for child in early_children}
    for index, branch in branches.items():
        await _download_items(
            control,
            early_addresses,
            branch,
            index,
            branch.fork_block + 1,
            branch.head_block,
            has_transactions,
        )
    blocks_by_hash = {}
    for block_hash in block_hashes:
        location = await control.get("/locate", allow_error=True, hash=block_hash)
        if "error" not in location:
            blocks_by_hash[block_hash] = Block(location["branch"], location["number"])
    return Truth(branches, reorgs, blocks_by_hash, (await control.get("/counters"))["faults_injected"])


async def _download_items(
    control, early_addresses, branch, branch_index, first_block, last_block, has_transactions
):
    scope = {"branch": branch_index, "from_block": first_block, "to_block": last_block}
    if (
        first_block < last_block
        and (await control.get("/truth", **scope))["event_count"] > EVENTS_PER_DOWNLOAD
    ):
        middle = (first_block + last_block) // 2
        await _download_items(
            control, early_addresses, branch, branch_index, first_block, middle, has_transactions
        )
        await _download_items(
            control, early_addresses, branch, branch_index, middle + 1, last_block, has_transactions
        )
        return
    events = (await control.get("/events", transactions=str(has_transactions).lower(), **scope))["events"]
    logs = (await control.get("/events", raw="true", **scope))["events"]
    children = {child["address"]: child for child in (await control.get("/children", **scope))["children"]}
    for event, log in zip(events, logs, strict=True):
        if event["source"] != TRANSACTION_SOURCE:
            event["transaction"] = None
        branch.events.append(create_item(log | event, EVENT_ROW_FORMATS, early_addresses))
        for value in event["args"].values():
            child = children.get(value)
            if child and (child["parent"], child["creation_block"]) == (
                event["address"],
                event["block_number"],
            ):
                fields = event | children.pop(value) | {"parent_source": event["source"]}
                branch.children.append(create_item(fields, ("child",), early_addresses))
    assert not children, f"no creation event for the children {list(children)}"


class BlockTree:
    def __init__(self, truth):
        self._branches = truth.branches
        self.blocks_by_hash = truth.blocks_by_hash
        self._get_lineage = functools.cache(self._build_lineage)
        self.list_blocks = functools.cache(self._list_blocks)
        self.count_events = functools.cache(self._count_events)
        self.list_table_names = functools.cache(self._list_table_names)
        self._get_block_numbers = functools.cache(self._build_block_numbers)
        self._get_index = functools.cache(self._build_index)
        # The candidate chains of one answer share all but their last branches.
        self._list_branch_items = functools.lru_cache(len(truth.branches))(self._filter_branch)

    def _build_lineage(self, branch):
        """The first block of each branch that has a part in the chain of `branch`, and those branches."""
        first_blocks, branches = [], []
        while branch is not None:
            first_block = self._branches[branch].fork_block + 1 if branch else -math.inf
            if not first_blocks or first_block < first_blocks[-1]:
                first_blocks.append(first_block)
                branches.append(branch)
            branch = self._branches[branch].parent
        return first_blocks[::-1], branches[::-1]

    def get_block(self, branch, number):
        first_blocks, branches = self._get_lineage(branch)
        return Block(branches[bisect.bisect_right(first_blocks, number) - 1], number)

    def _list_blocks(self, number):
        """Every block that ever had this number."""
        return [
            Block(index, number)
            for index, branch in self._branches.items()
            if branch.fork_block < number <= branch.head_block
        ]

    def get_ancestor(self, block, number):
        return self.get_block(block.branch, min(number, block.number))

    def is_one_chain(self, first, second):
        return self.get_ancestor(first, second.number) == self.get_ancestor(second, first.number)

    def _build_index(self, branch, collection, field):
        index = defaultdict(list)
        for item in getattr(self._branches[branch], collection):
            index[item.values.get(field)].append(item)
        return index

    def list_last_blocks(self, block, first_number=0):
        """The last block of each branch on the chain of `block`, descending to `first_number`."""
        while block.number >= max(first_number, 0):
            yield block
            branch = self._branches[block.branch]
            block = self.get_block(branch.parent or 0, branch.fork_block)

    def _filter_branch(self, block, collection, conditions, start, stop):
        """The matching items of the branch that produced `block`, through that block."""
        field, values = None, [None]
        if conditions and conditions[0].operator == "IN":
            (field, _, values), *conditions = conditions
        items = []
        for value in values:
            candidates = self._get_index(block.branch, collection, field).get(value, [])
            low = bisect.bisect_left(candidates, start, key=get_position)
            high = bisect.bisect_left(candidates, min(stop, (block.number + 1,)), key=get_position)
            items += functools.reduce(apply_condition, conditions, candidates[low:high])
        return sorted(items, key=get_position) if len(values) > 1 else items

    def list_items(self, last_block, collection, conditions, start, stop):
        """The matching `events` or `children` with `start <= position < stop`, through `last_block`."""
        items = []
        for block in reversed(list(self.list_last_blocks(last_block, start[0]))):
            items += self._list_branch_items(block, collection, tuple(conditions), start, stop)
        return items

    def _list_table_names(self, is_reduced):
        """The PostgreSQL tables that have an event on any branch."""
        events = (event.values for branch in self._branches.values() for event in branch.events)
        return {values["table"] for values in events if not is_reduced or values["config"] == "initial"}

    def _build_block_numbers(self, branch, is_reduced, table):
        """The block number of each event that `branch` produced."""
        items = self._get_index(branch, "events", table and "table").get(table, [])
        items = apply_condition(items, REDUCED_CONFIG_CONDITION) if is_reduced else items
        return [item.position[0] for item in items]

    def _count_events(self, last_block, is_reduced, table=None):
        return sum(
            bisect.bisect_right(self._get_block_numbers(block.branch, is_reduced, table), block.number)
            for block in self.list_last_blocks(last_block)
        )


class Period(NamedTuple):
    """The time between two reorgs."""

    start: float
    end: float
    branch: int
    first_head: int
    last_head: float


class Span(NamedTuple):
    """Consecutive periods in which the blocks of one branch were canonical through `last_block`."""

    start: float
    end: float
    last_block: float


class ProviderTimeline:
    """What the provider showed when. Between two samples it assumes what favors the indexer."""

    def __init__(self, truth, tree, samples, clock_offset):
        """`clock_offset` is the simulator's clock minus the recorder's."""
        self._tree = tree
        self._samples = samples
        self._sent_times = [sample.sent for sample in samples]
        self._received_times = [sample.received for sample in samples]
        self._finalized_blocks = list(itertools.accumulate((s.finalized_block for s in samples), max))
        self.periods = [Period(-math.inf, math.inf, 0, 0, math.inf)]
        for reorg in truth.reorgs:
            time = reorg.time - clock_offset
            self.periods[-1] = self.periods[-1]._replace(end=time, last_head=reorg.old_head)
            self.periods.append(Period(time, math.inf, reorg.new_branch, reorg.new_head, math.inf))
        self._period_starts = [period.start for period in self.periods]
        self._spans_by_branch = defaultdict(list)
        for period in self.periods:
            for block in tree.list_last_blocks(tree.get_block(period.branch, period.last_head)):
                self._add_span(block.branch, Span(period.start, period.end, block.number))

    def _add_span(self, branch, span):
        spans = self._spans_by_branch[branch]
        if spans and (spans[-1].end, spans[-1].last_block) == (span.start, span.last_block):
            span = span._replace(start=spans.pop().start)
        spans.append(span)

    def is_canonical_in(self, period, block):
        return block.number <= period.last_head and self._tree.get_block(period.branch, block.number) == block

    def get_last_canonical_time(self, block, time):
        """The last moment up to `time` at which `block` was canonical."""
        for span in reversed(self._spans_by_branch[block.branch]):
            if span.start <= time and block.number <= span.last_block:
                return min(span.end, time)
        return -math.inf

    def get_finalized_block(self, time):
        index = bisect.bisect_left(self._sent_times, time)
        return self._finalized_blocks[min(index, len(self._samples) - 1)]

    def get_finality_time(self, number):
        """The earliest time at which the provider can have finalized a block with this number."""
        index = bisect.bisect_left(self._finalized_blocks, number)
        return self._sent_times[index - 1] if index else -math.inf

    def was_finalized(self, block, time):
        last_time = self.get_last_canonical_time(block, time)
        return last_time > -math.inf and block.number <= self.get_finalized_block(last_time)

    def was_replaced(self, number, start, end):
        """Whether a reorg between `start` and `end` abandoned a block with this number."""
        return any(
            start <= after.start <= end
            and not self.is_canonical_in(after, self._tree.get_block(before.branch, number))
            for before, after in itertools.pairwise(self.periods)
        )

    def get_lowest_head(self, start, end):
        index = bisect.bisect_left(self._received_times, start) - 1
        if index < 0:
            return 0
        sample = self._samples[index]
        starts = self._period_starts
        periods = self.periods[bisect.bisect_left(starts, sample.sent) : bisect.bisect_right(starts, end)]
        return min([sample.head_block, *(period.first_head for period in periods)])
