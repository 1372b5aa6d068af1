"""Checks discovery against the creation events that a data fetch sees again. No I/O and no clock."""

from collections.abc import Callable

import numpy as np

from chainfill.metastore.coverage import get_gate_mask, get_parent_mask
from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.operations import ChildSetChange
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher

MAX_UNCHECKED_BYTES = 256 << 10


class DiscoveryCheck:
    """A check costs the same for one row as for hundreds, so rows wait for it until their record is saved."""

    def __init__(
        self, matcher: Matcher, event_mask: int, report_late_child: Callable[[ChildSetChange], None]
    ) -> None:
        self._matcher = matcher
        self._report_late_child = report_late_child
        self._child_mask = get_gate_mask(matcher.definition, RecordKind.EVENTS, event_mask)
        self._parent_mask = get_parent_mask(matcher.definition, self._child_mask)
        self._has_parent_masks = not self._parent_mask & ~event_mask
        self._batches: list[LogBatch] = []
        self._byte_count = 0

    def add_rows(self, logs: LogBatch) -> None:
        """`logs` carry their matches within `event_mask`."""
        if not self._child_mask:
            return
        masks = logs.source_mask if self._has_parent_masks else self._matcher.match(logs, self._parent_mask)
        if len(parent_rows := (masks & self._parent_mask).astype(bool).nonzero()[0]):
            self._batches.append(logs.take(parent_rows))
            self._byte_count += self._batches[-1].nbytes
            if self._byte_count > MAX_UNCHECKED_BYTES:
                self.check_rows()

    def check_rows(self) -> None:
        """Every child that the rows announce must be known, or discovery was given an incomplete answer.

        Rows that fail are kept, so every later check fails too.
        """
        if not self._batches:
            return
        matcher, sources = self._matcher, self._matcher.definition.sources
        children = matcher.find_children(LogBatch.concatenate(self._batches), self._child_mask)[1]
        creation_blocks = np.empty(len(children), np.int64)
        for index in np.unique(children.source_index):
            rows = children.source_index == index
            child_set = matcher.child_sets[sources[index].fingerprint]
            creation_blocks[rows] = child_set.get_creation_blocks(children.address[rows])
        late_rows = np.flatnonzero((creation_blocks < 0) | (creation_blocks > children.block_number))
        if not len(late_rows):
            self._batches, self._byte_count = [], 0
            return
        row = late_rows[np.argmin(children.block_number[late_rows])]
        self._report_late_child(
            ChildSetChange(
                sources[children.source_index[row]].fingerprint,
                int(children.block_number[row]),
                f"discovery missed child 0x{children.address[row].tobytes().hex()}",
            )
        )
