"""Named sets of settings, and their combination with the command-line options."""

from collections.abc import Sequence
from typing import Any, TypeVar, get_args

import msgspec

from chainfill.simulator.settings import (
    ChainSettings,
    Irregularity,
    ProviderSettings,
    SimulatedChainSettings,
    SimulatorError,
)

Overrides = dict[str, dict[str, Any]]
"""Field values under the keys `chain` and `provider`."""

SettingsT = TypeVar("SettingsT")

MIB = 1 << 20
LATENCY = {"latency_ms": 30, "tail_latency_ms": 1000, "tail_share": 0.01}

# Chain ids are those of no public network, so that no peer indexer looks for a hosted service.
SINGLE_CHAIN = (("sim", 424242, 1.0),)
SIX_CHAINS = (
    ("ethereum", 424201, 1.0),
    ("base", 424202, 0.5),
    ("arbitrum", 424203, 0.3),
    ("optimism", 424204, 0.2),
    ("polygon", 424205, 0.1),
    ("avalanche", 424206, 0.05),
)
"""Name, chain id, and size relative to the first chain."""


def _define_chain(block_count: int, event_count: int, child_count: int, **fields: Any) -> Overrides:
    sizes = {"block_count": block_count, "event_count": event_count, "child_count": child_count}
    return {"chain": sizes | fields}


def _define_provider(**fields: Any) -> Overrides:
    return {"provider": fields}


def _define_stall(block: int, seconds: float, target: str) -> Overrides:
    stall = {"first_block": block, "last_block": block, "seconds": seconds, "target": target}
    return _define_provider(stalls=[stall])


def _define_dialect(dialect: str, **fields: Any) -> Overrides:
    # A node without a result cap still times out, which `max_results` stands in for.
    defaults = {"dialect": dialect, "gzip": True, "max_results": 200_000, "max_body_bytes": 5 * MIB}
    return {"provider": defaults | fields}


CHAIN_PROFILES: dict[str, Overrides] = {
    "default": {},
    "small": _define_chain(20_000, 200_000, 300),
    "tiny": _define_chain(10, 100, 4, density_ratio=1, finality_depth=2, live_creation_interval=2),
    "demo": _define_chain(1_000_000, 5_500_000, 5_000, reorg_interval=15)
    | _define_provider(latency_ms=10, tail_latency_ms=200, tail_share=0.01),
    "full": _define_chain(40_000_000, 2_020_000_000, 180_000, live_events_per_block=50, reorg_interval=60)
    | _define_provider(**LATENCY),
    "tenfold": _define_chain(
        700_000_000, 20_200_000_000, 30_000_000, live_events_per_block=50, reorg_interval=60, slot_ms=250
    )
    | _define_provider(**LATENCY),
    "six-chains": _define_chain(400_000, 2_000_000, 3_000, reorg_interval=60),
    "f1": _define_chain(40_000_000, 500_000, 2_000, pinned_creation_block=31_200_000)
    | _define_stall(31_200_000, 10, "discovery"),
    "f2": _define_chain(2_000_000, 5_000_000, 180_000) | _define_stall(100_000, 60, "events"),
    "f3": _define_chain(100_000, 300_000, 500, finality_depth=128, switch_reorg_depth=64),
    "dense": _define_chain(100_000, 10_000_000, 5_000, live_events_per_block=100),
    "sparse": _define_chain(40_000_000, 1_000_000, 500, live_events_per_block=1),
    "range-cap": _define_chain(4_000_000, 2_000_000, 8_000) | _define_provider(max_block_range=2_000),
    "decoys": _define_chain(1_000_000, 4_000_000, 3_000, decoy_share=0.8),
    "bursty": {"chain": {"density_ratio": 10, "epoch_count": 200, "burst_share": 0.2}},
    "one-pool": {
        "chain": {"event_count": 0, "child_count": 1, "factories": ["v3"], "live_creation_interval": 0}
    },
    "active-background": {"chain": {"background_logs_per_block": 3}},
    "no-background": {"chain": {"background_logs_per_block": 0, "noise_share": 0, "decoy_share": 0}},
    "fixed-timestamps": {"chain": {"timestamp_schedule": "fixed"}},
    "slot-timestamps": {"chain": {"timestamp_schedule": "slots", "slot_ms": 12_000}},
    "irregular-timestamps": {"chain": {"timestamp_schedule": "irregular"}},
    "nested": {"chain": {"nested": True}},
    "large-block": {"chain": {"large_blocks": [7_777]}},
    "reorgs": {"chain": {"reorg_interval": 5}},
    "real-blooms": _define_provider(real_blooms=True),
    "no-receipts-root": {"chain": {"receipts_root": "zero"}},
    "realistic-latency": _define_provider(**LATENCY),
}

DIALECT_PROFILES: dict[str, Overrides] = {
    "geth": _define_dialect("geth", max_addresses=1_000, max_batch_response_bytes=25_000_000),
    "reth": _define_dialect(
        "reth", max_block_range=100_001, max_results=20_000, uncapped_block_range=1, max_body_bytes=15 * MIB
    ),
    "erigon": _define_dialect(
        "erigon",
        max_block_range=1_001,
        max_results=20_000,
        max_addresses=1_000,
        max_body_bytes=32 * MIB,
        max_batch_size=100,
    ),
    "nethermind": _define_dialect(
        "nethermind",
        max_block_range=1_000,
        max_results=20_000,
        max_body_bytes=30 * MIB,
        max_batch_size=1_024,
        max_batch_response_bytes=32 * MIB,
    ),
    "alchemy": _define_dialect(
        "alchemy",
        max_results=10_000,
        uncapped_block_range=2_000,
        max_body_bytes=2_500_000,
        max_response_bytes=150_000_000,
        requests_per_second=160,
        retry_after=True,
    ),
    "alchemy-free": _define_dialect(
        "alchemy-free", max_block_range=500, max_body_bytes=2_500_000, requests_per_second=25
    ),
    "infura": _define_dialect(
        "infura", max_block_range=10_000, max_results=10_000, max_addresses=5_000, requests_per_second=150
    ),
    "quicknode": _define_dialect("quicknode", max_block_range=10_000, requests_per_second=50),
    "proxyd": _define_dialect(
        "proxyd",
        max_block_range=10_000,
        max_body_bytes=262_144,
        max_batch_size=100,
        max_response_bytes=10 * MIB,
        requests_per_second=100,
        beyond_head="empty",
    ),
    "unknown": _define_dialect(
        "unknown",
        max_block_range=3_333,
        max_results=7_000,
        max_addresses=700,
        max_body_bytes=100_000,
        max_batch_size=17,
        requests_per_second=120,
    ),
}

FAULT_PROFILES: dict[str, Overrides] = {
    "lagging": _define_provider(lag_blocks=5_000, lag_share=0.3, beyond_head="clamp"),
    "lagging-empty": _define_provider(lag_blocks=5_000, lag_share=0.3, beyond_head="empty"),
    "split-batches": _define_provider(split_batches=True),
    "random-empty": _define_provider(empty_share=0.1),
    "head-empty": _define_provider(head_empty_share=0.3),
    "pruned": _define_provider(pruned_before=8_000),
    "pruned-silent": _define_provider(pruned_before=8_000, pruned_answer="partial"),
    "pruned-backends": _define_provider(pruned_before=8_000, pruned_answer="partial", pruned_share=0.3),
    "hidden-cap": _define_provider(hidden_result_cap=1_000),
    "stream-truncation": _define_provider(hidden_result_cap=1_000, stream_status=True),
    "unordered": _define_provider(unordered=True),
    "duplicates": _define_provider(duplicate_share=0.02),
    "removed-logs": _define_provider(removed_share=0.5),
    "stray-logs": _define_provider(stray_share=0.3),
    "dropped-logs": _define_provider(dropped_share=0.001),
    "log-index-per-transaction": {"chain": {"log_index_form": "transaction"}},
    "log-index-underflow": {"chain": {"log_index_form": "underflow"}},
    "stuck-fork": _define_provider(stuck_fork=True),
    "zero-bloom": _define_provider(zero_bloom=True),
    "html-errors": _define_provider(html_error_share=0.1),
    "cut-bodies": _define_provider(cut_body_share=0.1),
    "silent-connections": _define_provider(silent_share=0.05),
    "item-errors": _define_provider(item_error_share=0.1),
    "bad-hints": _define_provider(hint="repeat"),
    "wide-hints": _define_provider(hint="wide"),
    "address-required": _define_provider(require_address=True),
    "no-batches": _define_provider(max_batch_size=0),
    "no-receipts": _define_provider(receipts=False),
    "block-hash-error": _define_provider(block_hash_filter="error"),
    "block-hash-ignored": _define_provider(block_hash_filter="ignored"),
    "block-hash-backends": _define_provider(block_hash_filter="ignored", block_hash_filter_share=0.3),
    "finalized-error": _define_provider(finalized_tag="error"),
    "finalized-null": _define_provider(finalized_tag="null"),
    "quota": _define_provider(quota_calls=20),
    "rate-limit": _define_provider(requests_per_second=50, retry_after=True),
    "timestamps-number": _define_provider(timestamp_form="number"),
    "timestamps-zero": _define_provider(timestamp_form="zero"),
    "timestamps-absent": _define_provider(timestamp_form="absent"),
}


def define_system_log_faults(share: float, condition: dict[str, Any]) -> list[dict[str, Any]]:
    """`share` of the transactions are in no header or receipt, and filters within `condition` omit them."""
    logs = {"share": share, "unit": "transaction"}
    return [logs | {"routes": ["receipts", "header"]}, logs | {"when": condition}]


def define_pruning_fault(last_block: int, share: float) -> dict[str, Any]:
    """Through `last_block`, only the headers show the logs of `share` of the contracts."""
    return {"routes": ["logs", "receipts"], "last_block": last_block, "share": share, "unit": "contract"}


PERSISTENT_FAULT_PROFILES: dict[str, Overrides] = {
    "receipt-numbering": _define_provider(receipt_numbering={"transaction_offset": 1}),
    "wide-ranges-empty": _define_provider(log_faults=[{"when": {"block_count": [1_001, None]}}]),
    "selective-pruning": _define_provider(real_blooms=True, log_faults=[define_pruning_fault(7_999, 0.7)]),
    "system-logs": _define_provider(
        real_blooms=True,
        log_faults=define_system_log_faults(0.05, {"address_count": [1, None], "by_hash": False}),
    ),
    "skipped-blocks": {"chain": {"skipped_share": 0.02}},
    "late-first-block": {"chain": {"first_block": 1_000}} | _define_provider(below_first_block="empty"),
    "unlinked-parents": {"chain": {"unlinked_share": 0.02}},
    "spurious-blooms": _define_provider(real_blooms=True, spurious_bloom_share=0.05),
    "irregular": _define_provider(irregularities=get_args(Irregularity), gzip=True),
    "topic-limit": _define_provider(max_topics=4),
    "unbatched-logs": _define_provider(unbatched_methods=["eth_getLogs"]),
    "finalized-stuck": _define_provider(stuck_finalized_block=0),
    "pruned-headers": _define_provider(headers_pruned_before=8_000),
    "cut-start": _define_provider(cut_start_results=1_000, added_first_block_logs=1_000),
    "damaged-receipts": _define_provider(receipt_damage_share=0.2),
    "altered-logs": _define_provider(
        log_faults=[{"action": "alter", "routes": ["logs", "receipts"], "share": 0.001}]
    ),
}

PORTAL_PROFILES: dict[str, Overrides] = {
    "portal": _define_provider(is_portal=True),
    # The free portal's documented 20 requests in 10 s. The other figures are assumptions.
    "public-portal": _define_provider(
        is_portal=True,
        requests_per_second=2,
        burst_seconds=10,
        latency_ms=300,
        portal_early_end_share=0.01,
        portal_bytes_per_second=10e6,
    ),
}

PROFILES = CHAIN_PROFILES | DIALECT_PROFILES | FAULT_PROFILES | PERSISTENT_FAULT_PROFILES | PORTAL_PROFILES


def convert_settings(fields: object, settings_type: type[SettingsT], subject: str) -> SettingsT:
    try:
        return msgspec.convert(fields, settings_type)
    except msgspec.ValidationError as error:
        raise SimulatorError(f"Invalid {subject}: {error}") from None


def _split_names(profiles: str) -> list[str]:
    names = [name.strip() for name in profiles.split(",")]
    for name in names:
        if name not in PROFILES:
            raise SimulatorError(f"Unknown profile {name!r}. Profiles: {', '.join(PROFILES)}")
    return names


def _merge_profiles(names: Sequence[str], section: str) -> dict[str, Any]:
    return {key: value for name in names for key, value in PROFILES[name].get(section, {}).items()}


def _parse_assignments(assignments: Sequence[str]) -> Overrides:
    overrides: Overrides = {"chain": {}, "provider": {}, "portal": {}}
    for assignment in assignments:
        key, separator, text = assignment.partition("=")
        section, _, field = key.partition(".")
        if not separator or section not in overrides:
            raise SimulatorError(
                f"Invalid --set {assignment!r}: expected chain.FIELD=VALUE or provider.FIELD=VALUE,"
                " or portal.FIELD=VALUE for a portal"
            )
        try:
            overrides[section][field] = msgspec.json.decode(text)
        except msgspec.DecodeError:
            overrides[section][field] = text  # A string needs no JSON quotes.
    return overrides


def _scale_fields(fields: dict[str, Any], scale: float) -> dict[str, Any]:
    """Scale sizes and block numbers alike, which preserves density."""
    scaled = {}
    for key, value in fields.items():
        if key in ("stalls", "log_faults"):
            value = [_scale_fields(item, scale) for item in value]
        elif key == "large_blocks":
            value = [int(item * scale) for item in value]
        elif key in ("block_count", "event_count", "child_count"):
            value = max(round(value * scale), min(value, 1))
        elif key in (
            "pinned_creation_block",
            "pruned_before",
            "headers_pruned_before",
            "first_block",
            "last_block",
        ):
            value = value and int(value * scale)
        scaled[key] = value
    return scaled


def resolve_profiles(
    profiles: str, scale: float = 1, assignments: Sequence[str] = (), endpoints: Sequence[str] = ()
) -> tuple[SimulatedChainSettings, ...]:
    """Apply `profiles` from left to right, then each endpoint's own, `scale` and `assignments`."""
    if not 0 < scale <= 1e6:
        raise SimulatorError(f"Invalid --scale {scale}: expected a number above 0 and at most 1,000,000")
    names = ["small", *_split_names(profiles)]
    overrides = _parse_assignments(assignments)
    endpoint_names = [_split_names(endpoint) for endpoint in endpoints or ["default"]]
    endpoint_names += [[name] for name in names if name in PORTAL_PROFILES]
    names = [name for name in names if name not in PORTAL_PROFILES]
    for name in (name for own_names in endpoint_names for name in own_names):
        if "chain" in PROFILES[name]:
            raise SimulatorError(f"Profile {name!r} changes the chain: pass it to --profile, not --endpoint")

    def resolve_provider(own_names: list[str]) -> ProviderSettings:
        """A portal takes none of the settings that are meant for all JSON-RPC endpoints."""
        is_portal = not PORTAL_PROFILES.keys().isdisjoint(own_names)
        fields = _scale_fields(
            _merge_profiles(own_names if is_portal else names + own_names, "provider"), scale
        )
        fields |= overrides["portal" if is_portal else "provider"]
        return convert_settings(fields, ProviderSettings, "provider setting")

    providers = tuple(map(resolve_provider, endpoint_names))
    if all(provider.is_portal for provider in providers):
        raise SimulatorError("A portal needs a JSON-RPC endpoint beside it: pass it to --profile")
    chain_fields = _scale_fields(_merge_profiles(names, "chain"), scale) | overrides["chain"]
    convert_settings(chain_fields, ChainSettings, "chain setting")
    return tuple(
        SimulatedChainSettings(
            name,
            chain_fields.get("chain_id") or chain_id,
            convert_settings(_scale_fields(chain_fields, size), ChainSettings, "chain setting"),
            providers,
        )
        for name, chain_id, size in (SIX_CHAINS if "six-chains" in names else SINGLE_CHAIN)
    )
