"""Receipts that are damaged in one response, while the header and `eth_getLogs` stay right."""

from typing import Any

import msgspec

from chainfill.simulator.runtime import Backend


def damage_receipts(backend: Backend, receipts: list[dict[str, Any]]) -> list[dict[str, Any]]:
    provider, random = backend.provider, backend.runtime.random
    if not (receipts and backend.draw_fault(provider.receipt_damage_share)):
        return receipts
    if provider.receipt_damage == "no_logs":
        return [receipt | {"logs": []} for receipt in receipts]
    indexes = [index for index, receipt in enumerate(receipts) if msgspec.json.decode(receipt["logs"])]
    index = random.choice(indexes or range(len(receipts)))
    if provider.receipt_damage == "missing_receipt":
        del receipts[index]
    elif logs := msgspec.json.decode(receipts[index]["logs"]):
        if provider.receipt_damage == "missing_log":
            del logs[random.randrange(len(logs))]
        else:
            log = random.choice(logs)
            log["data"] = "0x" + "5a" * max(32, len(log["data"]) // 2 - 1)
        receipts[index]["logs"] = logs
    return receipts
