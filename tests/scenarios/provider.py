"""A JSON-RPC endpoint that serves a `ChainData` with faults."""

import asyncio
import random
import time
from collections import Counter

import msgspec
from aiohttp import web

from tests.scenarios.chain import format_block_hash, parse_hash
from tests.scenarios.faults import (
    UNKNOWN_BLOCK,
    UNSUPPORTED,
    All,
    Call,
    Error,
    HttpStatus,
    ReplyError,
    Route,
    Stage,
)

LATENCY_SECONDS = 0.02
ROUTES = {
    "eth_getBlockByNumber": Route.HEADER,
    "eth_getBlockByHash": Route.HEADER,
    "eth_getBlockReceipts": Route.BLOCK_RECEIPTS,
    "eth_getTransactionReceipt": Route.TRANSACTION_RECEIPT,
}


class Timeline:
    """What the endpoints of a scenario share."""

    def __init__(self, head_block):
        self.head_block = head_block
        self.start_stage(Stage.BACKFILL)

    def start_stage(self, stage):
        self.stage, self.start_time = stage, time.monotonic()


def _list_values(condition):
    return tuple(value.lower() for value in ([condition] if isinstance(condition, str) else condition or ()))


class Provider:
    def __init__(self, data, timeline, faults, seed):
        self._data, self._timeline, self._faults = data, timeline, All(*faults)
        self._random = random.Random(seed)
        self.call_counts = Counter()

    async def handle_request(self, request):
        body = msgspec.json.decode(await request.read())
        replies, delays = zip(*map(self._answer, body if isinstance(body, list) else [body]), strict=True)
        await asyncio.sleep(LATENCY_SECONDS + max(delays))
        for reply in replies:
            if isinstance(reply, HttpStatus):
                return web.Response(status=reply.status, text="<html>Refused</html>")
        content = msgspec.json.encode(replies if isinstance(body, list) else replies[0])
        return web.Response(body=content, content_type="application/json")

    def _answer(self, request):
        """Return the reply and its delay."""
        method, parameters = request["method"], request.get("params") or [None]
        self.call_counts[method] += 1
        call = self._parse_call(method, parameters[0])
        faults = self._faults.select_faults(call)
        try:
            for fault in faults:
                fault.edit_call(call)
            result = self._get_result(method, parameters, call, faults)
        except ReplyError as error:
            [result] = error.args
        reply = {
            "jsonrpc": "2.0",
            "id": request["id"],
            "error" if isinstance(result, Error) else "result": result,
        }
        return result if isinstance(result, HttpStatus) else reply, sum(f.get_delay(call) for f in faults)

    def _resolve_block(self, reference, head_block):
        chain = self._data.chain
        if isinstance(reference, dict):
            reference = reference.get("blockHash") or reference["blockNumber"]
        if reference.startswith("0x"):
            return parse_hash(reference) if len(reference) == 66 else int(reference, 16)
        if reference == "earliest":
            return chain.first_block
        number = head_block - (0 if reference in ("latest", "pending") else chain.finality_depth)
        while number in chain.skipped:
            number -= 1
        return max(chain.first_block, number)

    def _parse_call(self, method, parameter):
        timeline, route, conditions = self._timeline, ROUTES.get(method, Route.OTHER), {}
        references = ["latest" if route == Route.OTHER else parameter]
        if method == "eth_getLogs":
            route = Route.HASH if "blockHash" in parameter else Route.RANGE
            keys = ["blockHash"] if route == Route.HASH else ["fromBlock", "toBlock"]
            references = [parameter.get(key, "latest") for key in keys]
            conditions["addresses"] = _list_values(parameter.get("address"))
            topics = [*(parameter.get("topics") or ()), None, None]
            conditions["topics"], conditions["arguments"] = map(_list_values, topics[:2])
        numbers = [self._resolve_block(reference, timeline.head_block) for reference in references]
        if route == Route.TRANSACTION_RECEIPT:
            numbers = [numbers[0] >> 24]
        return Call(
            route,
            range(numbers[0], numbers[-1] + 1),
            timeline.stage,
            time.monotonic() - timeline.start_time,
            timeline.head_block,
            self._random,
            is_by_hash=len(references[0]) == 66,
            **conditions,
        )

    def _get_result(self, method, parameters, call, faults):
        data, reference = self._data, parameters[0]
        if call.route == Route.OTHER:
            results = {"eth_chainId": data.chain.chain_id, "eth_blockNumber": call.head_block}
            return hex(results[method]) if method in results else UNSUPPORTED
        if call.route == Route.RANGE:
            return self._list_logs(
                range(call.block, min(call.blocks.stop, call.head_block + 1)), call, faults
            )
        is_tag = isinstance(reference, str) and not reference.startswith("0x")
        number = self._resolve_block(reference, call.head_block) if is_tag else call.block
        block_hash = reference["blockHash"] if call.route == Route.HASH else reference
        is_foreign = call.is_by_hash and call.route != Route.TRANSACTION_RECEIPT
        is_foreign = is_foreign and block_hash != format_block_hash(number)
        if number > call.head_block or not data.has_block(number) or is_foreign:
            return UNKNOWN_BLOCK if call.route == Route.HASH else None
        if call.route == Route.HASH:
            return self._list_logs(call.blocks, call, faults)
        if call.route == Route.HEADER:
            return self._get_header(number, parameters[1], call, faults)
        indexes = range(data.count_receipts(number))
        if call.route == Route.BLOCK_RECEIPTS:
            return self._list_receipts(indexes, call, faults)
        index = parse_hash(reference) % (1 << 24)
        return next(iter(self._list_receipts(indexes[index : index + 1], call, faults)), None)

    def _get_header(self, number, has_transactions, call, faults):
        header = self._data.format_header(number)
        for fault in faults:
            header = fault.edit_header(header, call)
        if has_transactions:
            return header | {"transactions": list(map(self._data.format_transaction, header["transactions"]))}
        return header

    def _list_logs(self, blocks, call, faults):
        addresses, topics = set(call.addresses), set(call.topics)
        logs = [
            log
            for log in self._data.list_logs(blocks)
            if (not addresses or log.address in addresses) and (not topics or topics.intersection(log.topics))
        ]
        if call.arguments:
            logs = [log for log in logs if log.topics[1:] and log.topics[1] in call.arguments]
        for fault in faults:
            logs = fault.edit_logs(logs, call)
        return list(map(self._data.format_log, logs))

    def _list_receipts(self, indexes, call, faults):
        logs = self._data.list_transaction_logs(call.block)
        groups = {index: [] for index in indexes}
        for log in logs:
            groups.get(log.transaction_index, []).append(log)
        for fault in faults:
            logs = fault.edit_logs(logs, call)
            indexes = [index for index in indexes if fault.keeps_receipt(groups[index], call)]
        receipts = self._data.format_receipts(call.block, logs, indexes)
        for fault in faults:
            receipts = [fault.edit_receipt(receipt, call) for receipt in receipts]
        return receipts
