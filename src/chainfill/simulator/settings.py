"""Everything that a profile, `--set` or the control API can change."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from chainfill.simulator.dialects import DEFAULT_ERRORS, ErrorTemplate

MAX_BLOCK_COUNT = 1_000_000_000

Share = Annotated[float, Meta(ge=0, le=1)]
Count = Annotated[int, Meta(ge=0, le=2**40)]
PositiveCount = Annotated[int, Meta(ge=1, le=2**40)]
Duration = Annotated[float, Meta(ge=0)]
CreationPolicy = Literal["drop", "keep", "random"]


class SimulatorError(Exception):
    """Invalid settings or an invalid control request. The message names the cause."""


class Action(Struct, frozen=True, forbid_unknown_fields=True):
    """One change to a chain's head."""

    action: Literal["mine", "pause", "resume", "reorg", "restore"]
    time: float = 0
    """Seconds after the genesis time."""
    delay: Duration = 0
    """Seconds added to `time`. The control API sets `time` to the time of the request."""
    blocks: Annotated[int, Meta(ge=1, le=1_000_000)] = 1
    depth: PositiveCount = 1
    length: Annotated[int, Meta(ge=1, le=1_000_000)] | None = None
    """Blocks on the new branch above the common ancestor; `depth + 1` by default."""
    creations: CreationPolicy = "drop"
    """Whether the new branch announces the children that the replaced blocks announced."""


class ChainSettings(Struct, frozen=True, forbid_unknown_fields=True):
    block_count: Annotated[int, Meta(ge=1, le=MAX_BLOCK_COUNT)] = 20_000
    """The head at the genesis time."""
    first_block: Count = 0
    """No block has a lower number."""
    skipped_blocks: tuple[PositiveCount, ...] = ()
    """Numbers without a block, on every branch. The next block's parent is the last existing one."""
    skipped_share: Annotated[float, Meta(ge=0, le=0.9)] = 0
    skipped_run_length: Annotated[int, Meta(ge=1, le=100_000)] = 1
    """`skipped_share` selects aligned runs of this many numbers."""
    unlinked_blocks: tuple[Count, ...] = ()
    """Blocks whose `parentHash` is the hash of no block, although there is no reorg."""
    unlinked_share: Share = 0
    event_count: Count = 200_000
    """Approximate number of matching logs at or below `block_count`."""
    child_count: Annotated[int, Meta(ge=0, le=32_000_000)] = 300
    density_ratio: Annotated[float, Meta(ge=1, le=1e9)] = 1000
    epoch_count: Annotated[int, Meta(ge=0, le=1_000_000)] = 0
    """Runs of random length, each of which multiplies the density by its own log-normal level."""
    epoch_sigma: Annotated[float, Meta(ge=0, le=4)] = 1
    empty_epoch_share: Annotated[float, Meta(ge=0, lt=1)] = 0.1
    empty_epoch_level: Share = 0
    burst_share: Share = 0
    """Share of the events that are in bursts, each of which is that of one pool."""
    burst_count: Annotated[int, Meta(ge=1, le=1_000_000)] = 3_000
    burst_blocks: Annotated[int, Meta(ge=1, le=MAX_BLOCK_COUNT)] = 100
    """The median length of a burst."""
    density_file: str | None = None
    """A CSV file of `block_number,count`. The first V3 pool emits these events too, from its creation."""
    density_multiplier: Annotated[int, Meta(ge=1, le=10_000)] = 1
    background_logs_per_block: Annotated[float, Meta(ge=0, le=5_000)] = 0
    """Logs of undeclared contracts and events, at the same mean rate everywhere, also in empty epochs."""
    decoy_share: Annotated[float, Meta(ge=0, le=0.99)] = 0.2
    """Share of the logs with a declared topic that come from undeclared contracts."""
    noise_share: Annotated[float, Meta(ge=0, le=0.99)] = 0.2
    """Share of the operations that are token transfers, which no source declares."""
    factories: Annotated[tuple[Literal["v2", "v3", "lending"], ...], Meta(min_length=1)] = (
        "v2",
        "v3",
        "lending",
    )
    nested: bool = False
    """A registry announces lending providers, which announce lending pools."""
    pinned_creation_block: Count | None = None
    """One pool is created in exactly this block."""
    large_blocks: tuple[Count, ...] = ()
    large_block_events: Annotated[int, Meta(ge=1, le=30_000)] = 12_000
    log_index_form: Literal["block", "transaction", "underflow"] = "block"
    receipts_root: Literal["real", "zero", "synthetic"] = "real"
    """`synthetic` is a hash that commits to nothing."""
    live_events_per_block: Annotated[float, Meta(ge=0, le=5_000)] = 10
    live_creation_interval: Count = 8
    """Blocks between creations near and above the initial head; 0 for no creations."""
    block_time: Duration = 2
    """Wall-clock seconds per new block; 0 leaves mining to the control API."""
    chain_id: PositiveCount | None = None
    """Replaces the profile's id. The indexer knows the timestamp rules of some ids."""
    timestamp_schedule: Literal["by_branch", "fixed", "slots", "irregular"] = "by_branch"
    """`by_branch` is `fixed`, but 1 s later on odd branches. `irregular` has exponential intervals."""
    slot_ms: Annotated[int, Meta(ge=1, le=20_000)] = 2_000
    missed_slot_share: Annotated[float, Meta(ge=0, le=0.5)] = 0.01
    """Applies to `slots`."""
    finality_depth: Count = 64
    reorg_interval: Duration = 0
    """Mean seconds between random reorgs; 0 disables them. They stay above finality."""
    max_reorg_depth: PositiveCount = 8
    script: tuple[Action, ...] = ()
    switch_reorg_depth: Count = 0
    """Depth of one reorg, triggered when logs within half that depth of the head are served."""
    switch_reorg_delay: Duration = 0.25

    def __post_init__(self) -> None:
        if self.first_block >= self.block_count:
            raise ValueError(f"first_block {self.first_block} must be below block_count {self.block_count}")


class Stall(Struct, frozen=True, forbid_unknown_fields=True):
    """Holds log requests that overlap a range, until `seconds` after the first of them."""

    first_block: Count
    last_block: Count
    seconds: Duration
    target: Literal["all", "events", "discovery"] = "all"
    """`discovery` is a request that can return only creation events; `events` is any other."""


Interval = tuple[Count, Count | None]
"""The inclusive minimum and maximum. None is no maximum."""
Route = Literal["logs", "receipts", "header"]
"""`eth_getLogs`; both receipt methods; a header's bloom, its root and its list of transactions."""
SourceName = Literal[
    "V2Factory", "V2Pair", "V3Factory", "V3Pool", "LendingRegistry", "LendingProvider", "LendingPool", "Token"
]


class FilterCondition(Struct, frozen=True, forbid_unknown_fields=True):
    """The `eth_getLogs` filters whose shape is within all of these bounds."""

    from_block: Interval = (0, None)
    block_count: Interval = (0, None)
    address_count: Interval = (0, None)
    topic_count: Interval = (0, None)
    """Of the position with the most values."""
    by_hash: bool | None = None


class LogFault(Struct, frozen=True, forbid_unknown_fields=True):
    """Omits or alters the same logs in every response, or adds a false log for each of them."""

    action: Literal["omit", "alter", "add", "add-child"] = "omit"
    """`alter` and `add` select no creation event. `add-child` copies those, with a decoy pool as child."""
    routes: tuple[Route, ...] = ("logs", "receipts", "header")
    """With all routes, no response of the endpoint contradicts another."""
    when: FilterCondition | None = None
    """Limits the fault to the `eth_getLogs` calls with such a filter."""
    first_block: Count = 0
    last_block: Count | None = None
    addresses: tuple[Annotated[str, Meta(pattern="^0x[0-9a-fA-F]{40}$")], ...] = ()
    sources: tuple[SourceName, ...] = ()
    share: Share = 1
    unit: Literal["log", "transaction", "block", "contract"] = "log"
    """`share` selects whole units."""


class Numbering(Struct, frozen=True, forbid_unknown_fields=True):
    """How the indexes of one route differ from those of the truth. The order stays the same."""

    transaction_offset: Annotated[int, Meta(ge=0, le=1 << 20)] = 0
    log_offset: Annotated[int, Meta(ge=0, le=1 << 20)] = 0
    restarts_log_index: bool = False
    """`logIndex` restarts in each transaction."""


class OtherNetwork(Struct, frozen=True, forbid_unknown_fields=True):
    """A chain with the same contracts, but with other hashes and logs from its genesis."""

    chain_id: PositiveCount | None = None
    """None keeps the chain id."""
    head_offset: Annotated[int, Meta(ge=-MAX_BLOCK_COUNT, le=10_000_000)] = 0


Irregularity = Literal[
    "null_for_no_logs",
    "empty_string_data",
    "no_removed_field",
    "extra_fields",
    "uppercase_hex",
    "padded_quantities",
    "decimal_timestamp",
    "wide_log_index",
    "sorted_keys",
    "whitespace",
    "multi_member_gzip",
]

DialectName = Literal[
    "infura",
    "geth",
    "reth",
    "erigon",
    "nethermind",
    "alchemy",
    "alchemy-free",
    "quicknode",
    "proxyd",
    "unknown",
]


class ProviderSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """The behavior of one endpoint. None disables a cap."""

    dialect: DialectName = "infura"
    """Selects the error texts only. The profile of the same name also sets the caps."""

    error_texts: dict[str, ErrorTemplate] = {}
    """Replaces the dialect's errors, by the reasons of `dialects.DEFAULT_ERRORS`."""

    max_block_range: PositiveCount | None = None
    """Caps `toBlock - fromBlock + 1`."""
    max_results: Annotated[int, Meta(ge=1, le=500_000)] = 10_000
    uncapped_block_range: Count = 0
    """Ranges of at most this many blocks are exempt from `max_results`."""
    max_addresses: PositiveCount | None = None
    max_topics: PositiveCount | None = None
    """Caps the values in one topic position."""
    max_body_bytes: PositiveCount = 262_144
    max_response_bytes: PositiveCount | None = None
    max_batch_size: Count = 1000
    """0 refuses all batches."""
    unbatched_methods: tuple[str, ...] = ()
    """Methods that are refused as members of a batch."""
    max_batch_response_bytes: PositiveCount = 256 << 20
    """Once a batch's replies exceed this, its remaining members are refused."""
    requests_per_second: Annotated[float, Meta(gt=0)] | None = None
    """Each batch member counts as a request."""
    method_weights: dict[str, Annotated[float, Meta(ge=0)]] = {}
    """The requests that one call counts as, for the rate and the quota. `default` covers other methods."""
    burst_seconds: Duration = 1
    shared_account: bool = False
    """Endpoints with the same index share one rate limit across chains."""
    retry_after: bool = False
    quota_calls: Count | None = None
    """Calls accepted from the moment that this is set."""
    hint: Literal["valid", "repeat", "wide"] = "valid"
    """The range that a refusal suggests: one that works, the refused one, or one over a cap."""
    require_address: bool = False
    receipts: bool = True
    block_hash_filter: Literal["supported", "error", "ignored"] = "supported"
    """`ignored` answers for the latest block."""
    block_hash_filter_share: Share = 1
    """Share of the backends to which `block_hash_filter` applies. The others support the filter."""
    call_block_hash: Literal["supported", "error", "ignored"] = "supported"
    """The same for the block of `eth_call` and `eth_getCode`."""
    state_blocks: PositiveCount | None = None
    """Those methods have the state of only this many of the last blocks."""
    missing_state_answer: Literal["error", "empty"] = "error"
    serves_orphans: bool = True
    gzip: bool = False
    forces_gzip: bool = False
    """Compress whatever the request accepts, so that a benchmark on loopback times that path."""
    chunk_bytes: Annotated[int, Meta(ge=1)] | None = None
    """Send bodies with chunked transfer encoding, in chunks of this size."""

    latency_ms: Duration = 0
    call_latency_ms: Duration = 0
    """Of each `eth_call`. The members of a batch run in turn."""
    tail_latency_ms: Duration = 0
    tail_share: Share = 0
    stalls: tuple[Stall, ...] = ()

    outage: Literal["none", "http", "reset", "silent"] = "none"
    html_error_share: Share = 0
    cut_body_share: Share = 0
    silent_share: Share = 0
    item_error_share: Share = 0
    lost_announcement_share: Share = 0
    """Share of the `newHeads` notifications that are not sent."""

    timestamp_form: Literal["hex", "number", "zero", "absent"] = "hex"
    finalized_tag: Literal["supported", "error", "null"] = "supported"
    finalized_error_share: Share = 0
    """Share of the calls with the `finalized` or `safe` tag that get an internal error."""
    stuck_finalized_block: Count | None = None
    """Those tags never advance beyond this block."""
    skipped_block_answer: Literal["error", "null", "previous", "next"] = "error"
    """The header and the receipts of a skipped number."""
    below_first_block: Literal["clamp", "empty", "error"] = "clamp"
    """The logs of a range that starts below `chain.first_block`. Headers there are null, or the error."""
    beyond_head: Literal["error", "clamp", "empty"] = "error"
    lag_blocks: Count = 0
    lag_share: Share = 0
    """Share of the HTTP requests that reach a backend which is `lag_blocks` behind."""
    split_batches: bool = False
    """Each batch member picks its own backend."""
    stuck_fork: bool = False
    """Serves a private branch that forked below the initial head and never advances."""
    stuck_fork_share: Share = 1
    """Share of the backends to which `stuck_fork` applies."""
    empty_share: Share = 0
    """Share of the log requests for finalized ranges that are answered with `[]`."""
    head_empty_share: Share = 0
    """The same for the other log requests: those for unfinalized blocks, and those by hash."""
    pruned_before: Count = 0
    pruned_share: Share = 1
    """Share of the backends that are pruned."""
    pruned_answer: Literal["error", "empty", "partial"] = "error"
    headers_pruned_before: Count = 0
    """Lower headers are refused as pruned, except that of the chain's first block."""
    cut_start_results: PositiveCount | None = None
    """A response silently keeps only this many of its last logs."""
    added_first_block_logs: Count = 0
    """A response whose start is cut or pruned still has this many requested logs of `fromBlock`."""
    hidden_result_cap: PositiveCount | None = None
    hidden_cap_order: Literal["block", "contract"] = "block"
    """The order in which logs count against `hidden_result_cap`. The response is in block order."""
    stream_status: bool = False
    """Reports truncation at `hidden_result_cap` in a `_streamStatus` member."""
    unordered: bool = False
    duplicate_share: Share = 0
    removed_share: Share = 0
    """Share of the log responses that include `removed` logs of an orphaned block."""
    stray_share: Share = 0
    """Share of the log responses that include logs outside the requested range and filter."""
    dropped_share: Share = 0
    """Share of the logs that `eth_getLogs` consistently omits. Receipts still have them."""
    log_faults: tuple[LogFault, ...] = ()
    receipt_damage: Literal["missing_log", "altered_log", "missing_receipt", "no_logs"] = "missing_log"
    receipt_damage_share: Share = 0
    """Share of the responses with receipts that have `receipt_damage`."""
    log_numbering: Numbering = Numbering()
    receipt_numbering: Numbering = Numbering()
    other_network: OtherNetwork | None = None
    irregularities: tuple[Irregularity, ...] = ()
    malformed_unrelated_share: Share = 0
    """Share of the logs of undeclared contracts and events that have one invalid field."""

    real_blooms: bool = False
    """Otherwise the bloom of a header with logs is all ones, as on a busy chain."""
    zero_bloom: bool = False
    zero_bloom_share: Share = 0
    """Share of the headers whose bloom is zero, whatever their logs."""
    full_bloom_share: Share = 0
    spurious_bloom_share: Share = 0
    """Share of the headers whose bloom also has the bits of matching logs that do not exist."""
    spurious_bloom_transaction: bool = False
    """Such a block ends with a reverted transaction."""

    is_portal: bool = False
    """The endpoint serves SQD Portal's finalized stream, and the written config has it as `portal_url`."""
    portal_api_key: str | None = None
    portal_chunk_blocks: PositiveCount = 20_000
    portal_max_chunks: PositiveCount | None = None
    """A stream ends after this many chunks."""
    portal_early_end_share: Share = 0
    """Share of the chunks after which a stream ends, with a valid encoding."""
    portal_overloaded_share: Share = 0
    portal_missing_blocks: tuple[Count, Count] | None = None
    """The first and the last block of a gap in its history, where it answers HTTP 204."""
    portal_no_data_seconds: Duration = 5
    """The delay of HTTP 204."""
    portal_bytes_per_second: Annotated[float, Meta(gt=0)] | None = None
    """Of each stream, after compression."""

    def get_weight(self, method: str) -> float:
        return self.method_weights.get(method, self.method_weights.get("default", 1))

    def __post_init__(self) -> None:
        for reason in self.error_texts.keys() - DEFAULT_ERRORS.keys():
            raise ValueError(
                f"error_texts has the unknown reason {reason!r}. Reasons: {', '.join(DEFAULT_ERRORS)}"
            )


class SimulatedChainSettings(Struct, frozen=True):
    name: str
    chain_id: int
    chain: ChainSettings
    providers: tuple[ProviderSettings, ...]
