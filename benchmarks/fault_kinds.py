"""The kinds of persistent faults in the provider fault campaign. Each function draws one variant."""

from dataclasses import dataclass, field
from typing import get_args

from chainfill.simulator.profiles import define_pruning_fault, define_system_log_faults
from chainfill.simulator.settings import Irregularity

BLOCK_COUNT = 60_000
SHORT_BLOCK_COUNT = 3_000
PRUNING_FIELDS = ("pruned_before", "pruned_share", "pruned_answer")
BLOOM_FIELDS = ("zero_bloom", "zero_bloom_share", "full_bloom_share", "spurious_bloom_share")
ROUTE_FIELDS = ("require_address", "receipts", "block_hash_filter", "headers_pruned_before", *BLOOM_FIELDS)
"""Each can remove the only second route that shows an omission."""

MISLEADING_ERRORS = [
    {"code": 30, "status": 408, "message": "Request timeout on the free tier, please upgrade your tier"},
    {"code": 429, "status": 429, "message": "Too Many Requests"},
    {"code": -32005, "message": "limit exceeded"},
    {"code": -32603, "status": 500, "message": "Internal error"},
    {"code": -32011, "status": 503, "message": "no backend is currently healthy to serve traffic"},
    {"code": -32602, "message": "invalid params"},
    {"code": -32000, "message": "requested data not available"},
    {"code": -32000, "message": "please specify less number of addresses"},
    {"code": -32005, "message": "query returned more than 10000 results"},
    {"code": -32600, "message": "block range is too wide"},
    {"code": -32000, "message": "You have reached the limit for your current plan"},
    {"code": None, "status": 502, "message": "Bad Gateway"},
]


@dataclass
class Fault:
    provider: dict = field(default_factory=dict)
    chain: dict = field(default_factory=dict)
    reserved_fields: tuple = ()
    """Provider fields that no other fault of the run may set, since the run would have no defined outcome."""
    other_provider: dict = field(default_factory=dict)
    """Settings of the endpoints without this fault."""
    blocks_endpoint: bool = False
    """No route of an endpoint with this fault gives all the data."""
    changes_indexes: bool = False
    """More than one numbering of a block's logs is right."""
    on_all_endpoints: bool = False
    starts_at_head: bool = False
    ends_at_head: bool = False
    start_block: int = 0
    """Of the factories in the indexer's config."""
    history_start_block: int | None = None
    """Of the endpoints in the indexer's config, where no evidence can show that they have the old logs."""


def draw_history_block(generator):
    return generator.randrange(BLOCK_COUNT // 4, BLOCK_COUNT - 2_000)


def draw_head_block(generator):
    return BLOCK_COUNT + generator.randrange(-70, 20)


def define_omission(generator, provider, reserved_fields=(), **fields):
    """Admission reads samples, so the chain has events throughout, and enough to show the fault."""
    chain = {"event_count": generator.choice([10_000, 60_000]), "density_ratio": generator.choice([1, 10])}
    return Fault({"real_blooms": True} | provider, chain, (*ROUTE_FIELDS, *reserved_fields), **fields)


def draw_numbering(generator):
    numbering = generator.choice(
        [
            {"transaction_offset": generator.choice([1, 2, 50])},
            {"log_offset": generator.choice([1, 3, 1_000])},
            {"transaction_offset": 1, "log_offset": 1},
            {"restarts_log_index": True},
        ]
    )
    provider = {generator.choice(["log_numbering", "receipt_numbering"]): numbering}
    # A block over the result cap is read from its receipts.
    provider["max_results"] = generator.choice([300, 10_000])
    chain = {
        "large_blocks": [draw_history_block(generator), draw_head_block(generator)],
        "large_block_events": 400,
    }
    return Fault(provider, chain, ("receipts",), changes_indexes=True)


def draw_shape_fault(generator, condition, **fields):
    loss = generator.choice([{}, {}, {"share": 0.5, "unit": "block"}, {"share": 0.3, "unit": "log"}])
    return define_omission(generator, {"log_faults": [{"when": condition} | loss | fields]})


def draw_range_start(generator):
    """A range is served by the shard that has its first block."""
    boundary = draw_history_block(generator)
    return draw_shape_fault(generator, {"from_block": [0, boundary - 1]}, first_block=boundary, share=1)


def draw_range_width(generator):
    return draw_shape_fault(generator, {"block_count": [generator.choice([101, 257, 400, 1_001]), None]})


def draw_address_count(generator):
    interval = generator.choice([[0, 0], [1, 1], [1, None], [2, None], [11, None], [101, None]])
    return draw_shape_fault(
        generator, {"address_count": interval, "by_hash": generator.choice([None, False])}
    )


def draw_topic_count(generator):
    interval = generator.choice([[0, 0], [1, None], [2, None], [5, None], [11, None]])
    return draw_shape_fault(generator, {"topic_count": interval, "by_hash": generator.choice([None, False])})


def draw_selective_pruning(generator):
    fault = define_pruning_fault(draw_history_block(generator), generator.choice([0.5, 0.9, 0.99]))
    return define_omission(generator, {"log_faults": [fault]}, blocks_endpoint=True)


def draw_system_logs(generator):
    condition = {"address_count": [1, None], "by_hash": generator.choice([None, False])}
    faults = define_system_log_faults(generator.choice([0.05, 0.2, 0.5]), condition)
    # Receipts lack these logs, so they cannot replace a block that a cap cuts.
    return define_omission(
        generator, {"log_faults": faults}, ("max_results", "hidden_result_cap", "cut_start_results")
    )


def draw_skipped_blocks(generator):
    boundaries = [1, 2, 49_999, 50_000, BLOCK_COUNT - 64, BLOCK_COUNT, draw_head_block(generator)]
    chain = generator.choice(
        [
            {"skipped_share": generator.choice([0.02, 0.2, 0.6])},
            {"skipped_share": 0.2, "skipped_run_length": generator.choice([3, 12])},
            {"skipped_blocks": boundaries},
        ]
    )
    answer = generator.choice(["error", "null", "previous", "next"])
    return Fault({"skipped_block_answer": answer}, chain, on_all_endpoints=generator.random() < 0.7)


def draw_first_block(generator):
    chain = {"first_block": generator.choice([1, 1_000, draw_history_block(generator)])}
    answer = generator.choice(["clamp", "empty", "error"])
    return Fault({"below_first_block": answer}, chain, PRUNING_FIELDS, on_all_endpoints=True)


def draw_unlinked_parent(generator):
    variants = [
        {"unlinked_blocks": [draw_head_block(generator)]},
        {"unlinked_share": generator.choice([0.05, 1])},
    ]
    return Fault(chain=generator.choice(variants))


def draw_blooms(generator):
    name = generator.choice(["spurious_bloom_share", *BLOOM_FIELDS[1:]])
    provider = {"real_blooms": True, name: generator.choice([0.002, 0.05, 0.5, 1])}
    provider["spurious_bloom_transaction"] = generator.random() < 0.5
    return Fault(provider, reserved_fields=PRUNING_FIELDS, on_all_endpoints=True)


def draw_irregularities(generator):
    names = generator.sample(get_args(Irregularity), generator.choice([1, 3, 6]))
    provider = {"irregularities": names, "malformed_unrelated_share": generator.choice([0, 0, 0.001, 0.1])}
    # A malformed log also fails the root, which rightly stalls the head: see `draw_committed_omission`.
    chain = {"receipts_root": "synthetic"} if provider["malformed_unrelated_share"] else {}
    return Fault(provider, chain, changes_indexes="wide_log_index" in names)


def draw_topic_limit(generator):
    errors = generator.choice([{}, {"topics": generator.choice(MISLEADING_ERRORS)}])
    return Fault({"max_topics": generator.choice([1, 4, 10]), "error_texts": errors})


def draw_misleading_error(generator):
    reason, name, limits = generator.choice(
        [
            ("range", "max_block_range", [200, 1_000]),
            ("results", "max_results", [500, 2_000]),
            ("addresses", "max_addresses", [20, 100]),
            ("batch", "max_batch_size", [1, 3, 10]),
        ]
    )
    return Fault(
        {name: generator.choice(limits), "error_texts": {reason: generator.choice(MISLEADING_ERRORS)}}
    )


def draw_unbatched_methods(generator):
    others = generator.sample(["eth_getBlockByNumber", "eth_getBlockReceipts"], generator.randrange(3))
    return Fault({"unbatched_methods": ["eth_getLogs", *others]})


def draw_stuck_finality(generator):
    block = generator.choice([0, 0, draw_history_block(generator), BLOCK_COUNT - 500])
    return Fault({"stuck_finalized_block": block}, reserved_fields=("finalized_tag",))


def draw_failing_finality(generator):
    """Finality is deeper than the indexer's default depth, so a fallback to that labels blocks wrongly."""
    share = generator.choice([0.3, 0.7, 1])
    return Fault(
        {"finalized_error_share": share},
        {"finality_depth": 400},
        ("finalized_tag",),
        blocks_endpoint=share == 1,
    )


def draw_pruned_headers(generator):
    block = draw_history_block(generator)
    with_logs = Fault(
        {"headers_pruned_before": block}, reserved_fields=("timestamp_form",), history_start_block=0
    )
    # The other endpoint has only the old blocks, so the pruned one must serve the rest.
    lag = {"lag_share": 1, "lag_blocks": BLOCK_COUNT - block - 1_500}
    pruning = {"headers_pruned_before": block, "pruned_before": block}
    without_logs = Fault(
        pruning, {}, (*lag, "other_network", "log_faults", "finalized_error_share"), lag, blocks_endpoint=True
    )
    # The sources start where the endpoint's history does.
    error = {"code": 4444, "message": "pruned history unavailable"}
    provider = {"below_first_block": "error", "error_texts": {"below_first_block": error}}
    chain = {"first_block": block, "unlinked_blocks": [block]}
    below_start_block = Fault(provider, chain, PRUNING_FIELDS, on_all_endpoints=True, start_block=block)
    return generator.choice([with_logs, without_logs, without_logs, below_start_block])


def draw_cut_start(generator):
    pruning = {"pruned_before": draw_history_block(generator), "pruned_answer": "partial"}
    cut = generator.choice(
        [
            {"cut_start_results": generator.choice([100, 777, 1_000])},
            pruning | {"pruned_share": generator.choice([0.5, 1])},
        ]
    )
    provider = cut | {"added_first_block_logs": generator.choice([2, 1_000])}
    fault = define_omission(generator, provider, blocks_endpoint=cut.get("pruned_share") == 1)
    fault.chain["event_count"] *= 5  # Only a first block that has logs can hide the cut.
    return fault


def draw_other_network(generator):
    network = {
        "chain_id": generator.choice([None, 999]),
        "head_offset": generator.choice([-5_000, 0, 30, 5_000]),
    }
    return Fault({"other_network": network}, blocks_endpoint=True, starts_at_head=True)


FAULT_KINDS = {
    draw.__name__.removeprefix("draw_"): draw
    for draw in (
        draw_numbering,
        draw_range_start,
        draw_range_width,
        draw_address_count,
        draw_topic_count,
        draw_selective_pruning,
        draw_system_logs,
        draw_skipped_blocks,
        draw_first_block,
        draw_unlinked_parent,
        draw_blooms,
        draw_irregularities,
        draw_topic_limit,
        draw_misleading_error,
        draw_unbatched_methods,
        draw_stuck_finality,
        draw_failing_finality,
        draw_pruned_headers,
        draw_cut_start,
        draw_other_network,
    )
}


def draw_few_blocks(generator):
    first_block = generator.randrange(1, SHORT_BLOCK_COUNT - 500)
    return {"first_block": first_block, "last_block": first_block + generator.choice([0, 5, 50])}


def draw_index_hole(generator):
    return Fault({"log_faults": [draw_few_blocks(generator) | {"routes": ["logs"]}]})


def draw_late_logs(generator):
    """No route shows these logs during the backfill."""
    return Fault({"log_faults": [draw_few_blocks(generator)]}, ends_at_head=True)


def draw_rare_system_logs(generator):
    blocks = draw_few_blocks(generator)
    return Fault(
        {"log_faults": [fault | blocks for fault in define_system_log_faults(1, {"by_hash": False})]}
    )


def draw_early_pruning(generator):
    fault = define_pruning_fault(generator.choice([30, 100, 300]), 1)
    return Fault({"log_faults": [fault]}, blocks_endpoint=True)


RARE_FAULT_KINDS = {
    draw.__name__.removeprefix("draw_"): draw
    for draw in (draw_index_hole, draw_late_logs, draw_rare_system_logs, draw_early_pruning)
}


def draw_scattered_omission(generator):
    loss = {"share": generator.choice([0.001, 0.01]), "unit": generator.choice(["log", "block"])}
    return Fault({"log_faults": [loss | {"routes": ["logs"]}]})


def draw_committed_omission(generator):
    """Only `receiptsRoot` shows it, so no route of this endpoint has those blocks."""
    loss = {"action": generator.choice(["omit", "alter"]), "share": generator.choice([0.001, 0.05])}
    return Fault({"log_faults": [loss | {"routes": ["logs", "receipts"]}]}, blocks_endpoint=True)


def draw_damaged_receipts(generator):
    damage = generator.choice(["missing_log", "altered_log", "missing_receipt", "no_logs"])
    return Fault({"receipt_damage": damage, "receipt_damage_share": generator.choice([0.02, 0.2])})


def draw_inner_cap(generator):
    return Fault({"hidden_result_cap": generator.randrange(101, 900), "hidden_cap_order": "contract"})


VERIFIED_FAULT_KINDS = {
    draw.__name__.removeprefix("draw_"): draw
    for draw in (draw_scattered_omission, draw_committed_omission, draw_damaged_receipts, draw_inner_cap)
}
