"""A portal that serves a `ChainData` with the faults of a range query."""

import asyncio
import gzip

import msgspec
from aiohttp import web

from tests.scenarios.chain import format_block_hash
from tests.scenarios.faults import HttpStatus, ReplyError, Route
from tests.scenarios.provider import LATENCY_SECONDS, Provider

CHUNK_BLOCKS = 500
CHUNKS_PER_RESPONSE = 3


class Portal(Provider):
    """A fault's `Call` has the route `RANGE` for a stream, `HEADER` for its lines, and else `OTHER`."""

    async def handle_request(self, request):
        resource, query = request.path.rpartition("/")[2], msgspec.json.decode(await request.read() or b"{}")
        self.call_counts[resource] += 1
        call = self._parse_query(query) if query else self._parse_call(resource, None)
        faults = self._faults.select_faults(call)
        await asyncio.sleep(LATENCY_SECONDS + sum(fault.get_delay(call) for fault in faults))
        try:
            for fault in faults:
                fault.edit_call(call)
        except ReplyError as error:
            [value] = error.args
            if isinstance(value, HttpStatus):
                return web.Response(status=value.status, headers={"Retry-After": "1"})
            return web.Response(body=value)
        head = self._resolve_block("finalized", call.head_block)
        if resource == "metadata":
            return web.json_response({"dataset": "test", "start_block": self._data.chain.first_block})
        if resource == "finalized-head":
            return web.json_response({"number": head, "hash": format_block_hash(head)})
        blocks = range(call.block, min(call.blocks.stop, head + 1))[: CHUNK_BLOCKS * CHUNKS_PER_RESPONSE]
        if not (numbers := list(filter(self._data.has_block, blocks))):
            return web.Response(status=204)
        lines = {number: [] for number in (*numbers[::CHUNK_BLOCKS], numbers[-1])}
        for log in self._list_logs(blocks, call, faults):
            lines.setdefault(int(log["blockNumber"], 16), []).append(log)
        text = b"".join(self._format_line(*item, call, faults) for item in sorted(lines.items()))
        return web.Response(body=gzip.compress(text), headers={"Content-Encoding": "gzip"})

    def _parse_query(self, query):
        """One filter for a superset of the query's log requests."""
        conditions = {
            name: [value for item in query["logs"] for value in item[name]]
            for name in ("address", "topic0", "topic1")
            if all(name in item for item in query["logs"])
        }
        parameter = {"fromBlock": hex(query["fromBlock"]), "toBlock": hex(query["toBlock"])}
        parameter |= {
            "address": conditions.get("address"),
            "topics": [conditions.get("topic0"), conditions.get("topic1")],
        }
        call = self._parse_call("eth_getLogs", parameter)
        assert call.route == Route.RANGE
        return call

    def _format_line(self, number, logs, call, faults):
        header = {"number": hex(number), "hash": format_block_hash(number)}
        header["timestamp"] = hex(self._data.get_timestamp(number))
        for fault in faults:
            header = fault.edit_header(header, call)
        header |= {name: int(header[name], 16) for name in ("number", "timestamp")}
        logs = [
            {name: int(log[name], 16) for name in ("logIndex", "transactionIndex")}
            | {name: log[name] for name in ("transactionHash", "address", "data", "topics")}
            for log in logs
        ]
        return msgspec.json.encode({"header": header} | ({"logs": logs} if logs else {})) + b"\n"
