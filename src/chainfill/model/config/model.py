"""The validated config. `ChainDefinition` is stored; endpoints hold secrets and are stored encrypted."""

from dataclasses import dataclass, field
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

from chainfill.model.abi.model import Event
from chainfill.model.assurance import AssuranceLevel, AssuranceName
from chainfill.model.config.derived import CallDefinition, TransactionField, ViewDefinition
from chainfill.model.config.method_weights import WeightSetting, get_method_weight

MAX_BLOCK = 2**63 - 2
DEFAULT_FINALITY_DEPTH = 256
MAX_SOURCES_PER_CHAIN = 64
"""Each stored row names its sources in a 64-bit mask."""


class FactoryRule(Struct, frozen=True):
    parent_index: int
    """Index of the factory in `ChainDefinition.sources`."""
    event: Event
    """Always one of the parent's `events`."""
    path: tuple[int, ...]
    """Parameter position, then tuple component positions."""


class Source(Struct, frozen=True):
    """One source on one chain, or one of its parts (see `config.parts`)."""

    name: str
    fingerprint: str
    """16 hex digits over all that decides which logs match, and over no name."""
    events: tuple[Event, ...]
    addresses: tuple[bytes, ...]
    matches_any_address: bool
    start_block: int
    """No log below it matches. For a source with only factories, at least the lowest of its parents."""
    factories: tuple[FactoryRule, ...]
    depth: int
    """0 without factories, else 1 more than the deepest parent."""
    end_block: int = MAX_BLOCK
    """No log above it matches, and no contract that is announced above it is a child."""
    discovery_end_block: int = MAX_BLOCK
    """The highest `end_block` of its parents, or its own if that is lower."""
    part_indexes: tuple[int, ...] = ()
    """Of its parts in `ChainDefinition.divided`."""
    parent_start_block: int | UnsetType = UNSET
    """The lowest `start_block` of its parents, if that is below its own.
    Unset otherwise, so that stored definitions keep their versions."""
    transaction_fields: tuple[TransactionField, ...] | UnsetType = UNSET
    """In the order of `TRANSACTION_FIELDS`. They are no part of the fingerprint."""

    @property
    def discovery_start_block(self) -> int:
        return self.start_block if self.parent_start_block is UNSET else self.parent_start_block

    @property
    def child_start_block(self) -> int:
        """No log of a child below it matches. 0 if all match from their creation."""
        return 0 if self.parent_start_block is UNSET else self.start_block


class ChainDefinition(Struct, frozen=True):
    name: str
    chain_id: int
    version: str
    """Digest of all other fields, before any source is divided."""
    sources: tuple[Source, ...]
    """In config order."""
    end_block: int | None = None
    chunk_size: int = 50_000
    finality_depth: int | None = None
    """None selects the `finalized` tag, and `DEFAULT_FINALITY_DEPTH` where no endpoint knows the tag."""
    block_timestamps: bool = True
    divided: "ChainDefinition | None" = None
    """Has the parts as its sources. None if each source is its own only part."""
    timestamp_rules: bool | UnsetType = UNSET
    """True applies a known network's block time and time order, which saves up to all but 0.03% of the
    headers where logs lack timestamps. Off by default, since a fork of that network may break both unseen:
    set it only for the public network itself (journal/bug-timestamp-rules-by-chain-id.md).
    Unset rather than false, so that stored definitions keep their versions."""
    required_assurance: AssuranceName | UnsetType = UNSET
    """Unset means "fetched". With `recheck` on, only releases through 0.2.0 have left it unset."""
    recheck: bool | UnsetType = UNSET
    """Unset rather than true, so that stored definitions keep their versions."""
    receipts_root: bool | UnsetType = UNSET
    """False if the chain's headers no longer commit to its receipts, which damage would look like."""
    calls: tuple[CallDefinition, ...] | UnsetType = UNSET
    views: tuple[ViewDefinition, ...] | UnsetType = UNSET

    @property
    def required_level(self) -> AssuranceLevel:
        """The watermark covers only blocks of at least this level."""
        return AssuranceLevel.from_name(self.required_assurance or "fetched")

    @property
    def parts(self) -> "ChainDefinition":
        """The definition under which logs are fetched and stored."""
        return self.divided or self

    @property
    def cache_key(self) -> tuple[str, str]:
        """A version that is applied again later may be divided differently."""
        return self.version, self.parts.version

    def list_parts(self, source: Source) -> list[Source]:
        return [self.parts.sources[index] for index in source.part_indexes] or [source]

    @property
    def key(self) -> str:
        """Name in the stores. It includes `chain_id`, so that two chains never share records."""
        return f"{self.name}-{self.chain_id}"


@dataclass(frozen=True)
class Endpoint:
    url: str = field(repr=False)
    label: str
    """Safe to log, and unique within the chain: no credentials, path or query."""
    max_requests_per_second: float | None = None
    account: str | None = None
    headers: tuple[tuple[str, str], ...] | UnsetType = field(default=UNSET, repr=False)
    """Unset rather than empty, so that a config without headers keeps its stored digest."""
    stored_label: str | UnsetType = field(default=UNSET, compare=False)
    """`host#digest` of the URL and headers that the stored config has for it. Names its saved state."""
    block_check_calls_per_second: float | UnsetType = UNSET
    """Unset selects a rate from the endpoint's limit."""
    history_start_block: int | UnsetType = UNSET
    """The operator's word that the endpoint has all of the sources' logs from this block on."""
    websocket_url: str | UnsetType = field(default=UNSET, repr=False)
    """Announces new blocks. It is as secret as `url`."""
    method_weights: WeightSetting | UnsetType = UNSET
    """Unset selects them by the host."""

    def list_urls(self) -> list[str]:
        return [self.url] if self.websocket_url is UNSET else [self.url, self.websocket_url]

    def get_weight(self, method: str) -> float:
        """Return the cost of one call of `method`, in `eth_getLogs` calls."""
        return get_method_weight(self.method_weights or None, self.label, method)


@dataclass(frozen=True)
class ChainConfig:
    definition: ChainDefinition
    endpoints: tuple[Endpoint, ...]
    portal: Endpoint | UnsetType = UNSET
    """A dataset of SQD Portal. Only its URL, label and headers are used."""


@dataclass(frozen=True)
class ApiConfig:
    public: bool = False
    """Serve without API keys beyond loopback."""
    cors_origins: tuple[str, ...] | None = None
    """Web origins that may call the API. None allows all, but only loopback ones to a keyless local API."""
    sql_timeout_seconds: Annotated[float, Meta(gt=0, le=1800)] = 30.0
    sql_memory_mib: Annotated[int, Meta(ge=64, le=1 << 30)] = 2048
    sql_max_rows: Annotated[int, Meta(ge=1, le=1 << 30)] = 100_000
    sql_threads: Annotated[int, Meta(ge=1, le=1024)] | None = None
    """None uses the cores available, up to 16."""


@dataclass(frozen=True)
class Config:
    chains: dict[str, ChainConfig]
    api: ApiConfig = ApiConfig()
    views: tuple[ViewDefinition, ...] = ()
    """Those that `query.views.config.load_config` has yet to move into the chains' definitions."""
