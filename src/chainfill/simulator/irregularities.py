"""Renders logs in an endpoint's own form. Any irregular form costs a Python object for each log."""

from typing import Any

import msgspec

from chainfill.simulator.catalog import TRANSFER
from chainfill.simulator.chain import Chain
from chainfill.simulator.generator import CONTRACT, EVENT, FIRST_CHILD, FIRST_TOKEN, KEY, Rows
from chainfill.simulator.log_faults import FIRST_UNDERFLOWED_INDEX, offset_indexes
from chainfill.simulator.rendering import render_logs
from chainfill.simulator.sampling import sample_keys
from chainfill.simulator.settings import Irregularity, Numbering, ProviderSettings

MALFORMED_FIELDS: tuple[dict[str, Any], ...] = (
    {"data": "0x123"},
    {"data": None},
    {"transactionHash": None},
    {"transactionIndex": None},
    {"logIndex": "0xffffffffffffffff"},
)


def _rewrite_log(log: dict[str, Any], irregularity: Irregularity) -> None:
    match irregularity:
        case "empty_string_data" if log["data"] == "0x":
            log["data"] = ""
        case "no_removed_field" if not log.get("removed"):
            log.pop("removed", None)
        case "extra_fields":
            log |= {"type": "mined", "transactionLogIndex": None, "meta": {"address": [1.5, '"}]\\']}}
        case "uppercase_hex":
            for name in ("address", "blockHash", "transactionHash"):
                log[name] = "0x" + log[name][2:].upper()
        case "padded_quantities":
            for name in ("blockNumber", "transactionIndex", "logIndex"):
                log[name] = f"0x{int(log[name], 16):016x}"
        case "decimal_timestamp" if isinstance(log.get("blockTimestamp"), str):
            log["blockTimestamp"] = str(int(log["blockTimestamp"], 0))
        case "wide_log_index" if int(log["logIndex"], 16) >= FIRST_UNDERFLOWED_INDEX:
            log["logIndex"] = hex(int(log["logIndex"], 16) | 0xFFFFFFFF << 32)


def _malform_unrelated_logs(chain: Chain, rows: Rows, logs: list[dict[str, Any]], share: float) -> None:
    contracts = rows[:, CONTRACT]
    is_unrelated = (rows[:, EVENT] == TRANSFER) | ((contracts >= FIRST_TOKEN) & (contracts < FIRST_CHILD))
    for index in (is_unrelated & sample_keys(chain.seed, "malformed", rows[:, KEY], share)).nonzero()[0]:
        logs[index] |= MALFORMED_FIELDS[rows[index, KEY] % len(MALFORMED_FIELDS)]


def is_regular(provider: ProviderSettings, numbering: Numbering) -> bool:
    has_offsets = numbering.transaction_offset or numbering.log_offset
    return not (has_offsets or provider.irregularities or provider.malformed_unrelated_share)


def render_endpoint_logs(
    chain: Chain, provider: ProviderSettings, numbering: Numbering, rows: Rows
) -> memoryview:
    rendered = render_logs(chain.seed, chain.schedule, rows, provider.timestamp_form)
    if is_regular(provider, numbering):
        return rendered
    logs = msgspec.json.decode(rendered)
    for log in logs:
        if numbering.transaction_offset or numbering.log_offset:
            offset_indexes(log, numbering)
        for irregularity in provider.irregularities:
            _rewrite_log(log, irregularity)
    _malform_unrelated_logs(chain, rows, logs, provider.malformed_unrelated_share)
    encoded = msgspec.json.encode(logs, order="sorted" if "sorted_keys" in provider.irregularities else None)
    return memoryview(msgspec.json.format(encoded) if "whitespace" in provider.irregularities else encoded)
