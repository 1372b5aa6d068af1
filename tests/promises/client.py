"""Sends requests to the API servers and records each with its response."""

import time
from collections import deque

import aiohttp
import msgspec

from tests.promises.history import IDENTITY_FIELDS, ROW_FIELDS, Exchange, create_row

TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError)
# Longer than any pause of a server, so that the responses that it was about to send are checked too.
REQUEST_TIMEOUT = aiohttp.ClientTimeout(sock_connect=1, sock_read=15)
STREAM_TIMEOUT = aiohttp.ClientTimeout(sock_connect=1, sock_read=2.5)
MAX_MESSAGE_BYTES = 1 << 26


def decode_body(body):
    try:
        return msgspec.json.decode(body)
    except msgspec.DecodeError:
        return {"error": {"message": body[:200].decode(errors="replace")}}


def convert_log(log):
    return {
        "block_number": int(log["blockNumber"], 16),
        "transaction_index": int(log["transactionIndex"], 16),
        "log_index": int(log["logIndex"], 16),
        "block_hash": log["blockHash"],
        "transaction_hash": log["transactionHash"],
    } | log


class RecordingClient:
    """`request` is always in the terms of /events, whatever the interface."""

    def __init__(self, http, api_urls, chain, history):
        self._http = http
        self._chain = chain
        self._history = history
        self.api_urls = api_urls
        self.recent_events = deque(maxlen=500)
        """A sample of the events received, from which readers take filter values."""
        self.statuses = {}
        self.watermark_hashes = set()
        self._topics = {}

    def _get_url(self, server, path=""):
        return f"{self.api_urls[server]}/v1/chains/{self._chain}{path}"

    def _add_rows(self, exchange, items, interface):
        exchange.rows += [create_row(item, ROW_FIELDS[interface]) for item in items]
        for item in items:
            number = item["block_number"]
            if item.get("finalized"):
                exchange.last_finalized_label = max(number, exchange.last_finalized_label or 0)
            elif interface in ("events", "children"):
                exchange.first_unfinalized_label = min(number, exchange.first_unfinalized_label or number)
        if items and interface == "events":
            self.recent_events.append(items[len(items) // 2])

    def _record(self, exchange):
        exchange.received = time.time()
        self._history.append(exchange)
        return exchange

    async def _send(self, exchange, method, url, **options):
        try:
            async with self._http.request(method, url, timeout=REQUEST_TIMEOUT, **options) as response:
                exchange.response = decode_body(await response.read())
                exchange.status = response.status
        except TRANSPORT_ERRORS as error:
            exchange.response = {"failure": type(error).__name__}
        return exchange.is_answered

    async def get_status(self, server):
        exchange = Exchange("status", "status", server, {}, time.time())
        if await self._send(exchange, "GET", self._get_url(server)):
            self.statuses[server] = exchange.response
            if exchange.response["watermark_hash"]:
                self.watermark_hashes.add(exchange.response["watermark_hash"])
        return self._record(exchange)

    async def get_page(self, reader, interface, server, request, session=0):
        exchange = Exchange(reader, interface, server, request, time.time(), session=session)
        if await self._send(exchange, "GET", self._get_url(server, f"/{interface}"), params=request):
            self._add_rows(exchange, exchange.response.pop(interface), interface)
        return self._record(exchange)

    async def export_events(self, reader, server, request):
        exchange = Exchange(reader, "export", server, request, time.time())
        url, parameters = self._get_url(server, "/events"), request | {"format": "ndjson"}
        try:
            async with self._http.get(url, params=parameters, timeout=REQUEST_TIMEOUT) as response:
                if response.status != 200:
                    exchange.response, exchange.status = decode_body(await response.read()), response.status
                    return self._record(exchange)
                exchange.response = {"to_block": int(response.headers["Chainfill-To-Block"]), "aborted": True}
                exchange.status, remainder = 200, b""
                async for data in response.content.iter_chunked(1 << 18):
                    *lines, remainder = (remainder + data).split(b"\n")
                    self._add_rows(exchange, [msgspec.json.decode(line) for line in lines], "events")
                exchange.response["aborted"] = False
        except TRANSPORT_ERRORS as error:
            exchange.response["failure"] = type(error).__name__
        return self._record(exchange)

    async def get_logs(self, server, request, source):
        if not self._topics:
            exchange = Exchange("rpc", "sources", server, {}, time.time())
            if not await self._send(exchange, "GET", self._get_url(server, "/sources")):
                return self._record(exchange)
            self._topics = {
                (item["name"], event["name"]): event["topic0"]
                for item in exchange.response["sources"]
                for event in item["events"]
            }
        log_filter = {
            "address": request["address"],
            "topics": [self._topics[source, request["event"]]],
            "fromBlock": hex(request["from_block"]),
            "toBlock": hex(request["to_block"]),
        }
        call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [log_filter]}
        exchange = Exchange("rpc", "rpc", server, request, time.time())
        if await self._send(exchange, "POST", self._get_url(server, "/rpc"), json=call):
            self._add_rows(exchange, [convert_log(log) for log in exchange.response["result"]], "rpc")
            exchange.response = {"to_block": request["to_block"]}
        return self._record(exchange)

    async def run_sql(self, server, request):
        columns = ("block_number", "transaction_index", "log_index", *IDENTITY_FIELDS)
        query = (
            f"SELECT {', '.join(columns)} FROM {self._chain}.{request['source']}_{request['event']} "
            f"WHERE block_number >= {request['from_block']} ORDER BY 1, 2, 3"
        )
        exchange = Exchange("sql", "sql", server, request, time.time())
        body = {"query": query, "to_block": request["to_block"]}
        if await self._send(exchange, "POST", f"{self.api_urls[server]}/v1/sql", json=body):
            result = exchange.response
            items = [
                dict(zip(columns, (*map(int, row[:3]), *row[3:]), strict=True)) for row in result["rows"]
            ]
            self._add_rows(exchange, items, "sql")
            exchange.response = {name: result[name][self._chain] for name in ("to_block", "finalized_block")}
        return self._record(exchange)

    async def read_stream(self, server, request, session, last_event_id, deadline):
        """Read until the connection fails or `deadline` passes. Return the id to resume from."""
        exchange = Exchange("stream", "stream", server, request, time.time(), session=session)
        try:
            async with self._http.get(
                self._get_url(server, "/stream"),
                params=request,
                headers={"Last-Event-ID": last_event_id} if last_event_id else {},
                timeout=STREAM_TIMEOUT,
                read_bufsize=MAX_MESSAGE_BYTES,
            ) as response:
                if response.status != 200:
                    exchange.response, exchange.status = decode_body(await response.read()), response.status
                    self._record(exchange)
                    return last_event_id
                while time.time() < deadline and (text := await response.content.readuntil(b"\n\n")):
                    if not text.endswith(b"\n\n"):
                        break
                    fields = dict(line.split(": ", 1) for line in text.decode().splitlines() if line)
                    exchange.status, last_event_id = 200, fields["id"]
                    exchange.response = msgspec.json.decode(fields["data"]) | {"type": fields["event"]}
                    self._add_rows(exchange, exchange.response.pop("events", []), "events")
                    sent = self._record(exchange).received
                    exchange = Exchange("stream", "stream", server, request, sent, session=session)
        except TRANSPORT_ERRORS as error:
            exchange.response = {"failure": type(error).__name__}
            self._record(exchange)
        return last_event_id
