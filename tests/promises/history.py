"""The record of a run: what clients sent and received, what the provider showed, and the faults.

All times are Unix times of the recorder's clock. A row is (block number, transaction index, log
index, checksum of its other fields, id of its address).
"""

import gzip
import zlib
from typing import Any

import msgspec

HISTORY_FILE_NAME = "history.jsonl.gz"
FAULT_LOG_PATTERN = "faults*.jsonl"
"""The output of `inject` on other machines."""
COMMAND_TIMEOUT_FAILURE = "the command did not exit"

Row = tuple[int, int, int, int, int]

_encode_sorted = msgspec.json.Encoder(order="sorted").encode


class Exchange(msgspec.Struct, tag=True, omit_defaults=True):
    """One request with its response, or one message of a stream."""

    reader: str
    interface: str
    server: int
    request: dict[str, Any]
    sent: float
    """For a stream message, the time at which the previous one arrived."""
    received: float = 0
    session: int = 0
    """Shared by the pages of one cursor and the messages of one stream, across servers."""
    status: int = 0
    """0 when no response arrived."""
    response: dict[str, Any] = {}
    """The body without its rows."""
    rows: list[Row] = []
    last_finalized_label: int | None = None
    first_unfinalized_label: int | None = None
    removed_rows: list[Row] = []
    """The logs with `removed: true` that precede `rows`."""

    @property
    def is_answered(self):
        return self.status == 200 and "error" not in self.response

    @property
    def is_filter_lost(self):
        return self.response.get("error", {}).get("message") == "filter not found"


class ProviderSample(msgspec.Struct, tag=True):
    sent: float
    received: float
    head_block: int
    finalized_block: int


class ChainAction(msgspec.Struct, tag=True):
    """A reorg, a burst of blocks or a provider outage."""

    kind: str
    sent: float
    received: float
    simulator_time: float | None = None


class Audit(msgspec.Struct, tag=True):
    """The outcome of a demand that must be met within a timeout. `promise` is a name in `Promise`."""

    promise: str
    time: float
    failure: str | None


class Fault(msgspec.Struct, tag=True):
    kind: str
    nodes: list[int]
    start: float
    end: float
    schedule_index: int | None = None
    """The index, from 1, in a schedule that several machines share."""


class Operation(msgspec.Struct, tag=True):
    """An operator's action, until every server has a block that was mined after it."""

    kind: str
    start: float
    end: float


class LogFault(msgspec.Struct, tag=True):
    """Wrong logs of a block range, from the provider's first wrong answer until they were corrected."""

    action: str
    first_block: int
    last_block: int
    start: float
    end: float
    false_children: list[str] = []


class ConsumerCopy(msgspec.Struct, tag=True):
    """All that a consumer held after an operation. `config_version` is that of the status."""

    consumer: str
    operation: str
    time: float
    collection: str
    request: dict[str, Any]
    to_block: int
    config_version: str
    rows: list[Row]


class SinkTable(msgspec.Struct):
    watermark: int
    """-1 for null."""
    row_count: int
    """Of all blocks."""
    rows: list[Row]


class SinkSnapshot(msgspec.Struct, tag=True):
    """The PostgreSQL copy in one transaction, with the rows from `from_block`."""

    time: float
    update_time: float
    config_version: str
    watermark: int
    finalized_block: int | None
    from_block: int
    tables: dict[str, SinkTable]
    operation: str | None = None
    """Set in the audit after an operation."""
    views: dict[str, SinkTable] = {}
    """With all their rows. Only an audit reads them."""


class InitialConfig(msgspec.Struct, tag=True):
    """The config of the first start. Every other version must have all events of the simulator."""

    version: str
    events: list[tuple[str, str, list[str]]]
    """(source, event, argument filters)"""

    @property
    def is_reduced(self):
        return not any(source.startswith("Lending") for source, _, _ in self.events)


class RequiredAssurance(msgspec.Struct, tag=True):
    """The `required_assurance` of every config of the run."""

    level: str


Entry = (
    Exchange
    | ProviderSample
    | ChainAction
    | Audit
    | Fault
    | InitialConfig
    | RequiredAssurance
    | Operation
    | LogFault
    | ConsumerCopy
    | SinkSnapshot
)


class HistoryWriter:
    def __init__(self, directory):
        directory.mkdir(parents=True, exist_ok=True)
        self._file = gzip.open(directory / HISTORY_FILE_NAME, "wb", compresslevel=1)  # noqa: SIM115

    def append(self, entry):
        self._file.write(msgspec.json.encode(entry) + b"\n")

    def close(self):
        self._file.close()


def read_history(directory):
    decode = msgspec.json.Decoder(Entry).decode
    with gzip.open(directory / HISTORY_FILE_NAME) as file:
        yield from map(decode, file)
    for path in sorted(directory.glob(FAULT_LOG_PATTERN)):
        yield from map(decode, path.read_bytes().splitlines())


def compute_checksum(values):
    return zlib.crc32(_encode_sorted(values))


def get_address_id(address):
    return int(address[:10], 16)


def create_row(item, fields):
    checksum = compute_checksum(
        [item.get(field) if field == "transaction" else item[field] for field in fields]
    )
    position = item["block_number"], item["transaction_index"], item["log_index"]
    return *position, checksum, get_address_id(item["address"])


def create_aggregate_rows(last_block, event_count, total):
    """One row that stands for all events of a SQL aggregate, or none without events."""
    return [(last_block, 0, 0, compute_checksum([event_count, str(total)]), 0)] if event_count else []


def create_group_row(address, last_block, *aggregates):
    """One row that stands for the events of one address in a SQL `GROUP BY`."""
    return last_block, 0, 0, compute_checksum(list(map(str, aggregates))), get_address_id(address)


VIEW_INTERFACES = ("view", "sql view")
AGGREGATE_INTERFACES = ("sql aggregate", "sql groups", "calls", *VIEW_INTERFACES)
WATCH_INTERFACES = ("log filter", "log subscription")
IDENTITY_FIELDS = ("block_hash", "transaction_hash", "address")
ROW_FIELDS = {
    "decoded": (*IDENTITY_FIELDS, "block_timestamp", "source", "event", "args", "transaction"),
    "raw": (*IDENTITY_FIELDS, "topics", "data"),
    "decoded and raw": (
        *IDENTITY_FIELDS,
        "block_timestamp",
        "source",
        "event",
        "args",
        "transaction",
        "topics",
        "data",
    ),
    "postgres": (*IDENTITY_FIELDS, "block_timestamp", "lower_case_args", "transaction"),
    "child": (
        *IDENTITY_FIELDS,
        "block_timestamp",
        "source",
        "parent",
        "parent_source",
        "creation_block",
        "args",
    ),
}
"""The fields in a row's checksum, by row format."""
ROW_FORMATS = {
    **dict.fromkeys(("events", "stream", "ndjson", "sql", "sql events"), "decoded"),
    **dict.fromkeys(("ndjson file", "parquet file", "csv file"), "decoded"),
    **dict.fromkeys(("rpc", "raw arrow", *WATCH_INTERFACES), "raw"),
    "arrow": "decoded and raw",
    "children": "child",
}
"""By interface."""
