"""Runs one small response through the backfill path, which compiles or loads its Numba kernels."""

from pathlib import Path

import msgspec

from chainfill.config import parse_config
from chainfill.logs import LogBatch
from chainfill.matching import Children, ChildSet, Matcher
from chainfill.rpc.log_filter import match_topics
from chainfill.rpc.log_parser import parse_response
from chainfill.segments import SegmentWriter

_FACTORY = "0x" + "11" * 20
_CONFIG = f"""
[chains.chain]
chain_id = 1
rpc_urls = ["http://127.0.0.1"]
[sources.Factory]
events = ["Created(address child)"]
chains.chain = {{ addresses = ["{_FACTORY}"] }}
[sources.Child]
events = ["Created(address child)"]
factories = [{{ source = "Factory", event = "Created", parameter = "child" }}]
"""


def warm_up() -> None:
    definition = parse_config(_CONFIG, Path()).chains["chain"].definition
    logs = [
        {
            "address": _FACTORY,
            "topics": ["0x" + definition.sources[0].events[0].topic0.hex()],
            "data": "0x" + "00" * 12 + "22" * 20,
            "blockNumber": "0x1",
            "blockHash": "0x" + "33" * 32,
            "transactionHash": "0x" + "44" * 32,
            "transactionIndex": "0x0",
            "logIndex": hex(log_index),
        }
        for log_index in (1, 0)
    ]
    batch = parse_response(bytearray(msgspec.json.encode({"id": 1, "result": logs})))[0].logs
    assert batch is not None
    batch = LogBatch.from_bytes(LogBatch.concatenate([batch, batch]).sort_unique().to_bytes())
    match_topics(batch.sort_unique(), [bytes(32)])
    child_set = ChildSet()
    matcher = Matcher(definition, {definition.sources[1].fingerprint: child_set})
    children = Children.from_bytes(matcher.find_children(batch, 0b10)[1].to_bytes())
    child_set.add(children.address, children.block_number)
    child_set.get_creation_blocks(children.address)
    row_masks = matcher.match(batch, 0b11)
    row_masks[0] = 0
    writer = SegmentWriter()
    writer.append(batch.select(row_masks))
    writer.finish()
    child_set.truncate(0)
