"""Joins the partitions of an export into one stream of its format."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from chainfill.model.transactions.columns import list_fields
from chainfill.query.errors import InvalidRequestError
from chainfill.query.export.copy_encoder import COPY_SCHEMA, CopyEncoder
from chainfill.query.export.encoders import ArrowEncoder, CsvEncoder, NdjsonEncoder, ParquetEncoder
from chainfill.query.export.parquet_concatenation import ParquetConcatenation
from chainfill.query.filters import EventFilter
from chainfill.query.readers.frames import Buffer
from chainfill.query.readers.tasks import Encoder
from chainfill.query.sql.messages import WideIntegers
from chainfill.query.sql.tables import EventTable, Table, create_chain_table, list_sources, list_tables
from chainfill.storage.format.parquet import MAGIC

CONTENT_TYPES = {
    "ndjson": "application/x-ndjson",
    "arrow": "application/vnd.apache.arrow.stream",
    "parquet": "application/vnd.apache.parquet",
    "csv": "text/csv",
    "copy": "application/vnd.apache.arrow.stream",
}
ARROW_END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"


@dataclass
class ExportFormat:
    """The state of one export."""

    encoder: Encoder[Any]
    prefix: bytes = b""
    suffix: bytes = b""
    needs_readers: bool = False
    """The encoder uses libraries that only the bulk service loads."""

    def append_partition(self, buffers: Sequence[Buffer]) -> Sequence[Buffer]:
        """Return what to send for the encoder's output."""
        return buffers

    def build_suffix(self) -> bytes:
        return self.suffix


class _ParquetFormat(ExportFormat):
    def __init__(self, encoder: ParquetEncoder) -> None:
        super().__init__(encoder, MAGIC, needs_readers=True)
        self._concatenation = ParquetConcatenation()

    def append_partition(self, buffers: Sequence[Buffer]) -> Sequence[Buffer]:
        return [self._concatenation.append_file(memoryview(content)) for content in buffers]

    def build_suffix(self) -> bytes:
        return self._concatenation.build_footer()


def create_format(
    name: str, event_filter: EventFilter, include_args: bool, wide_integers: WideIntegers = "text"
) -> ExportFormat:
    """`name` is a key of `CONTENT_TYPES`. `include_args` applies to Arrow."""
    sources = list_sources(event_filter.definition)
    if wide_integers != "text" and not (
        name in ("parquet", "csv") and isinstance(_select_table(event_filter), EventTable)
    ):
        raise InvalidRequestError(
            f"wide_integers={wide_integers} needs a column for each argument. Use Parquet or CSV with one "
            "source and one event, or SQL."
        )
    if name == "ndjson":
        return ExportFormat(NdjsonEncoder(sources))
    if name == "arrow":
        arrow_encoder = ArrowEncoder(sources, include_args, list_fields(event_filter.definition.sources))
        return ExportFormat(arrow_encoder, arrow_encoder.schema.serialize().to_pybytes(), ARROW_END_OF_STREAM)
    if name == "copy":
        names = [source_name for source_name, _ in sources]
        tables = [(names.index(table.source), table) for table in list_tables(event_filter.definition)]
        return ExportFormat(CopyEncoder(tables), COPY_SCHEMA.serialize().to_pybytes(), ARROW_END_OF_STREAM)
    if name == "parquet":
        return _ParquetFormat(ParquetEncoder(_select_table(event_filter), wide_integers))
    encoder = CsvEncoder(_select_table(event_filter), wide_integers)
    return ExportFormat(encoder, f"{','.join(encoder.column_names)}\n".encode(), needs_readers=True)


def _select_table(event_filter: EventFilter) -> Table:
    """Return the typed table if the filter selects one event of one source, or else that of all events."""
    tests = event_filter.event_tests
    selected = {
        (source.name, event)
        for source_index, source in enumerate(event_filter.definition.sources)
        if event_filter.source_mask >> source_index & 1
        for event_index, event in enumerate(source.events)
        if tests is None or event_index in tests[source_index]
    }
    tables = [
        table for table in list_tables(event_filter.definition) if (table.source, table.event) in selected
    ]
    return tables[0] if len(tables) == 1 else create_chain_table(event_filter.definition)
