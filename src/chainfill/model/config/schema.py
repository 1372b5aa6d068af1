"""The tables of the TOML file, and their conversion with messages that name the key."""

import re
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from chainfill.model.assurance import AssuranceName
from chainfill.model.config.errors import ConfigError, describe_choices

MAX_VIEW_SQL_LENGTH = 20_000

Table = TypeVar("Table")
BlockNumber = Annotated[int, Meta(ge=0, le=1 << 62)]
PositiveInteger = Annotated[int, Meta(ge=1, le=1 << 62)]
Weight = Annotated[float, Meta(gt=0, le=1e9)]


class RootTable(Struct):
    chains: Annotated[dict[str, Any], Meta(min_length=1)]
    sources: Annotated[dict[str, Any], Meta(min_length=1)]
    api: dict[str, Any] = {}
    calls: dict[str, Any] = {}
    views: dict[str, Any] = {}


class ChainTable(Struct):
    chain_id: PositiveInteger
    rpc_urls: Annotated[list[Any], Meta(min_length=1)] | str
    end_block: BlockNumber | None = None
    chunk_size: PositiveInteger = 50_000
    finality_depth: BlockNumber | None = None
    block_timestamps: bool = True
    timestamp_rules: bool = False
    required_assurance: AssuranceName | UnsetType = UNSET
    recheck: bool = True
    receipts_root: bool = True
    portal_url: str | dict[str, Any] | UnsetType = UNSET


class PortalTable(Struct):
    url: str
    headers: dict[str, str] = {}


class EndpointTable(Struct):
    url: str
    max_requests_per_second: Annotated[float, Meta(gt=0, le=1e9)] | None = None
    account: str | None = None
    headers: dict[str, str] = {}
    block_check_calls_per_second: Annotated[float, Meta(ge=0, le=1e9)] | UnsetType = UNSET
    history_start_block: BlockNumber | UnsetType = UNSET
    websocket_url: str | UnsetType = UNSET
    method_weights: str | Annotated[dict[str, Weight], Meta(min_length=1)] | UnsetType = UNSET


class SourceTable(Struct):
    abi: str | None = None
    events: Annotated[list[str], Meta(min_length=1)] | str | None = None
    factories: list[Any] = []
    filter: dict[str, Any] = {}
    transaction_fields: list[str] = []
    chains: dict[str, Any] = {}


class DeploymentTable(Struct):
    addresses: list[str] | str = []
    start_block: BlockNumber | None = None
    end_block: BlockNumber | None = None


class ViewTable(Struct):
    sql: Annotated[str, Meta(max_length=MAX_VIEW_SQL_LENGTH)]


class FactoryTable(Struct):
    source: str
    event: str
    parameter: str | int


def convert_table(value: object, table_type: type[Table], key: str) -> Table:
    """Convert the TOML table at the dotted `key` to a Struct or dataclass, refusing unknown keys."""
    if isinstance(value, dict):
        for name in value:
            if name not in table_type.__annotations__:
                choices = describe_choices(name, table_type.__annotations__)
                # A URL that was typed as a key must not reach the message.
                printable_name = name if re.fullmatch(r"[\w -]*", name) else "..."
                raise ConfigError(f"{key}.{printable_name}: unknown key; {choices}".lstrip("."))
    try:
        return msgspec.convert(value, table_type)
    except msgspec.ValidationError as error:
        message, _, location = str(error).partition(" - at `$")
        message = message.replace("Object missing required field", "missing the required key")
        message = message.replace("`object", "`table").replace(" | null", "")
        full_key = (key + location.rstrip("`")).lstrip(".") or "top level"
        raise ConfigError(f"{full_key}: {message[0].lower()}{message[1:]}") from None
