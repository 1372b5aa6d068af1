"""What a view engine and its client send each other as MessagePack.

A `PlanRequest` is answered with a `ViewPlan`. During a `LayerRequest` the engine makes calls. Each is
answered with one frame of Arrow IPC messages. The engine ends with a `LayerResult`.
"""

from collections.abc import Mapping, Sequence

from msgspec import Struct

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.messages import Scan, TableSchema, TextField

INTERNAL_PREFIX = "_chainfill_"
MAX_SCAN_VALUES = 1000
MAX_FILTERED_BUILDS = 2
"""Per API process: those that compute only the groups of one request."""
MAX_RECENT_BUILDS = 2
"""Per API process: the small ones for a block below the head. A client gets one of each kind at a time."""
KEY_COLUMN = "_chainfill_key"
"""Bytes that sort as the grouping columns do. See `keys`."""
ROW_COLUMN = "_chainfill_row"
"""The JSON object of a group, or no text if HAVING excludes it."""
BLOCK_COLUMN = "_chainfill_block"
"""No later block of the layer has an event of the group."""


class ViewColumn(Struct, frozen=True):
    name: str
    type: str
    stored_name: str
    """The column of a layer that has its values."""
    is_key: bool
    keeps_case: bool
    """Its text comes from a `string` argument, so a hex value is not changed to lower case for it."""
    text_fields: tuple[TextField, ...] = ()
    """The same for each text within it."""


class DirectInput(Struct, frozen=True):
    name: str
    schema: bytes
    scan: Scan | None
    """None if no row of it counts."""


class ViewPlan(Struct, tag=True, frozen=True):
    columns: tuple[ViewColumn, ...]
    scans: tuple[Scan, ...]
    """They yield partial aggregates, in `state_schema`."""
    direct_inputs: tuple[DirectInput, ...]
    direct_query: str
    """Gives the same from the rows of `direct_inputs`. For a few blocks, that saves the readers' tasks."""
    state_schema: bytes
    layer_query: str
    """Merges the table `results`, in `state_schema`, into rows of `layer_schema`."""
    layer_schema: bytes
    """The key, the row, the state and the other outputs."""
    engine_version: str

    @property
    def key_columns(self) -> list[ViewColumn]:
        return [column for column in self.columns if column.is_key]

    @property
    def input_columns(self) -> set[str]:
        return {name for item in self.direct_inputs if item.scan for name in item.scan.columns}

    def select_key_values(self, values: Mapping[str, Sequence[str]]) -> dict[str, list[str]]:
        """Return those by which a scan can filter: of text columns that are taken from FROM as they are."""
        return {
            column.stored_name: list(texts)
            for column in self.key_columns
            if column.type == "VARCHAR" and not column.stored_name.startswith(INTERNAL_PREFIX)
            if 0 < len(texts := values.get(column.name, ())) <= MAX_SCAN_VALUES and "\0" not in "".join(texts)
        }


class PlanRequest(Struct, tag=True):
    sql: str
    tables: list[TableSchema]
    key_values: dict[str, list[str]] = {}
    """Asks for scans of only the groups with these values, by `stored_name`. See `select_key_values`."""


class LayerRequest(Struct, tag=True):
    plan: ViewPlan
    is_small: bool
    """One thread is then faster: with 16, a block takes 2.5 times the CPU time."""
    has_previous_state: bool
    """Whether the layer lies on top of others."""
    direct_rows: dict[str, bytes] | None = None
    """The Arrow IPC messages of each direct input's scan, in place of `ReadResults`."""


class LayerResult(Struct, tag=True):
    output_error: str | None = None
    """The message of an `OutputError`."""


class OutputError(InvalidRequestError):
    """A column of a view fails on the aggregates through one block. That says nothing about another block."""


class ReadResults(Struct, tag=True):
    """Answered with the next results of the plan's scans, or with no bytes at their end."""


class ReadStates(Struct, tag=True):
    """Answered with the previous state of those groups that have one. `keys` ascend."""

    keys: list[bytes]


class WriteGroups(Struct, tag=True):
    """The next groups in key order."""

    content: bytes


class WriteRun(Struct, tag=True):
    """The next keys and states of a sorted run."""

    index: int
    content: bytes


class ReadRuns(Struct, tag=True):
    """Answered with the states of all runs for the next range of keys, or with no bytes at their end."""

    max_bytes: int


EngineCall = ReadResults | ReadStates | WriteGroups | WriteRun | ReadRuns
