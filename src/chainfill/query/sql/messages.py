"""What confined processes and their clients send each other as MessagePack.

An engine receives a `QueryRequest`, makes calls that are each answered with one frame, and ends with a
`Result` or a `Failure`. Nothing that a confined process sends is unpickled or parsed as Arrow outside one.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

MAX_CONCURRENT_QUERIES = 4
MAX_CONCURRENT_EXPORTS = 4
"""Both per API process. One client gets half of each."""
MEMORY_LIMIT_MESSAGE = "The query exceeded its memory limit, api.sql_memory_mib."
EMPTY_PARTITION = b"\xff\xff\xff\xff\0\0\0\0"
"""The end of an Arrow stream."""
MAX_RESULT_BYTES = 64 << 20
MAX_SHARED_INPUTS = 8
DECIMAL_DIGITS = 38
"""Of wider decimals, Polars reads none, and DuckDB reads a rounded DOUBLE."""
OVERFLOW_ADVICE = f"wide_integers=decimal holds {DECIMAL_DIGITS} digits. Use text, or double to round."

Bound = Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)]
FileFormat = Literal["parquet", "arrow", "csv", "ndjson"]
WideIntegers = Literal["text", "decimal", "double"]
"""The type that a file gives to integers above 64 bits."""
Encoding = Literal["id", "int128"]
"""The narrow form of an address, and of a BIGNUM."""
ScanOrder = Literal["ascending", "descending", "any"]
"""Of the partitions. With `any`, a fragment gets many segments at once and should return few rows."""


class Limits(Struct, frozen=True):
    thread_count: int
    memory_mib: int
    max_rows: int
    timeout_seconds: float


class QueryRequest(Struct):
    query: str
    file_format: FileFormat | None = None
    """With one, the rows are sent as `Output`, and their number has no limit."""
    parameters: bytes | None = None
    """A JSON array or object."""
    wide_integers: WideIntegers = "text"


class References(Struct, tag=True):
    """The first call of a query that names tables. It is answered with a list of `TableSchema`."""

    tables: set[tuple[str, str]]
    """The qualifier, or "", and the name of each table in the query, in lower case."""
    reads_rows: bool
    reads_catalog: bool
    may_exclude_chains: bool
    """The query uses the column `chain`, so only its plan tells which chains it needs."""
    texts: set[str]
    """Its string constants, which may name a source, an event, an argument or an address."""


class TextField(Struct, frozen=True):
    path: tuple[str, ...]
    """The column, then the fields within its struct or JSON value."""
    keeps_case: bool
    """It is a `string` argument. The others are lower-case hex."""


class TableSchema(Struct, frozen=True):
    chain: str
    name: str
    arrow_schema: bytes
    text_fields: tuple[TextField, ...]
    """Of the arguments."""
    is_event_table: bool = True
    """Only a scan of one takes a fragment."""
    encodings: tuple[tuple[str, Encoding], ...] = ()
    """The columns that a `NarrowInput` can have in a narrow form."""
    has_chain_name: bool = True
    """Its column `chain`, if any, is the name of its chain. That of a view can have any value."""


class RequiredChains(Struct, tag=True):
    """Those of several that no predicate excludes. Answered with no bytes, once they are pinned."""

    names: list[str]


class Conditions(Struct):
    """What every row that a scan needs is known to satisfy, by column. Bounds are inclusive."""

    values: dict[str, list[str]] = {}
    lower_bounds: dict[str, Bound] = {}
    upper_bounds: dict[str, Bound] = {}


class NarrowInput(Struct):
    """One table of a shared scan."""

    table: str
    columns: list[str]
    values: dict[str, list[str]]
    """As in `Conditions`."""
    encodings: dict[str, Encoding]
    max_bits: Annotated[int, Meta(ge=64, le=127)]
    """A row with a larger `int128` keeps the table's own types."""


class Scan(Struct):
    chain: str
    table: str
    columns: list[str]
    conditions: Conditions
    fragment: bytes | None = None
    """A pickled `engine.fragments.Fragment` to apply to the rows, on the node that reads them."""
    order: ScanOrder = "ascending"
    merge_fragment: bytes | None = None
    """Combines several results of `fragment` into one of the same form."""
    inputs: Annotated[list[NarrowInput], Meta(max_length=MAX_SHARED_INPUTS)] = []
    """If there are any, they replace `table` and `columns`, and `fragment` is a `SharedFragment`."""


class OpenScan(Struct, tag=True):
    """Answered like the first `ReadScan`."""

    scan_id: int
    scan: Scan
    closed_scan_ids: list[int]


class DirectScan(Struct, tag=True):
    """Answered with all rows as one partition, or with no bytes if there are many. It has no fragment."""

    scan: Scan


class ReadScan(Struct, tag=True):
    """Answered with the Arrow IPC messages of a partition, or with no bytes at the end of the scan."""

    scan_id: int


class Output(Struct, tag=True):
    """The next bytes of an export. Answered with no bytes, once they are sent."""

    content: bytes


class Column(Struct):
    name: str
    type: str


class Result(Struct, tag=True):
    columns: list[Column]
    rows: bytes
    """A JSON array of arrays."""


class FragmentResult(Struct, tag=True):
    """The next frame has the record batches."""


class Failure(Struct, tag=True):
    message: str


Call = References | RequiredChains | OpenScan | DirectScan | ReadScan | Output
