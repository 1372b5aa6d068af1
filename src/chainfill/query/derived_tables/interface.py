"""What each derived table provides.

An engine reads such a table whole, as one stream, and applies the query's predicates and aggregates itself.
"""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import NamedTuple

from chainfill.metastore.snapshot import Snapshot
from chainfill.query.children import ChildLister
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.sql.messages import Scan, TableSchema
from chainfill.query.sql.partitions import PartitionStream
from chainfill.query.views.chain_views import ChainViews
from chainfill.storage import BlobStore
from chainfill.storage.child_index import ChildIndex


class TableContext(NamedTuple):
    """What the API process has for reading one pinned chain."""

    snapshot: Snapshot
    last_block: int
    blobs: BlobStore
    readers: ReaderClient
    child_lister: ChildLister
    child_index: ChildIndex
    views: ChainViews


@dataclass(frozen=True)
class DerivedTable(ABC):
    """Equal tables have equal schemas. The methods run in the API process."""

    chain: str
    name: str

    @property
    @abstractmethod
    def source_names(self) -> tuple[str, ...] | None:
        """The sources whose events decide its rows, or None for all."""

    @abstractmethod
    async def load_schema(self, readers: ReaderClient) -> TableSchema:
        """Its `is_event_table` is false. The engine appends the column `chain` if it has none."""

    @abstractmethod
    def stream_rows(self, context: TableContext, scan: Scan) -> PartitionStream:
        """Yield `scan.columns`, in that order, of at least the rows that satisfy `scan.conditions`."""
