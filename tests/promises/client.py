"""Sends requests to the API servers and records each with its response."""

import asyncio
import contextlib
import itertools
import re
import sys
import tempfile
import time
from collections import deque
from pathlib import Path

import aiohttp
import msgspec

from tests.promises.configs import VIEW_REQUEST
from tests.promises.derived import convert_call_row
from tests.promises.filters import format_query
from tests.promises.formats import (
    convert_events_row,
    convert_log,
    convert_table_row,
    read_arrow_events,
    read_csv_rows,
    read_ndjson_events,
    read_parquet_rows,
)
from tests.promises.history import (
    COMMAND_TIMEOUT_FAILURE,
    ROW_FIELDS,
    ROW_FORMATS,
    Exchange,
    InitialConfig,
    create_aggregate_rows,
    create_group_row,
    create_row,
)

TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError)
# Longer than any pause of a server, so that the responses that it was about to send are checked too.
REQUEST_TIMEOUT = aiohttp.ClientTimeout(sock_connect=1, sock_read=15)
STREAM_TIMEOUT = aiohttp.ClientTimeout(sock_connect=1, sock_read=2.5)
COMMAND_TIMEOUT_SECONDS = 120
MAX_MESSAGE_BYTES = 1 << 26
FIRST_FALSE_LOG_INDEX = 1 << 15
"""The simulator numbers the logs that `log_faults` adds from here."""
EXPORT_PARAMETERS = {
    "ndjson": {"format": "ndjson"},
    "arrow": {"format": "arrow"},
    "raw arrow": {"format": "arrow", "decode": "false"},
}
TABLE_READERS = {"parquet": read_parquet_rows, "csv": read_csv_rows}


def get_headers(api_key):
    return {"Authorization": f"Bearer {api_key}"} if api_key else {}


def build_call(method, *parameters):
    return {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}


def is_false_log(item):
    return item["log_index"] >= FIRST_FALSE_LOG_INDEX


async def read_body(response):
    body = await response.read()
    lacks_retry_after = response.status in (429, 503) and "Retry-After" not in response.headers
    try:
        return msgspec.json.decode(body) | ({"lacks_retry_after": True} if lacks_retry_after else {})
    except msgspec.DecodeError:
        return {"error": {"message": body[:200].decode(errors="replace")}}


class RecordingClient:
    """`request` is always in the terms of /events, whatever the interface."""

    def __init__(self, http, api_urls, chain, history, api_key=None):
        """`api_key` is for the commands. `http` must send it too."""
        self._api_key = api_key
        self._http = http
        self._chain = chain
        self._history = history
        self.api_urls = api_urls
        self.recent_items = {"events": deque(maxlen=500), "children": deque(maxlen=100)}
        """A sample of what was received, from which readers take filter values."""
        self.answered_interfaces = set()
        self.sessions = itertools.count(1)
        self.initial_config = None
        self.statuses = {}
        self.unreachable_servers = set()
        """Those whose last status request got no response."""
        self.watermark_hashes = set()
        self.false_children = set()
        """The addresses that false creation logs have announced."""
        self._topics = {}

    def _get_url(self, server, path=""):
        return f"{self.api_urls[server]}/v1/chains/{self._chain}{path}"

    def _add_rows(self, exchange, items):
        fields = ROW_FIELDS[ROW_FORMATS[exchange.interface]]
        for item in items:
            exchange.rows.append(create_row(item, fields))
            number = item["block_number"]
            if item.get("finalized"):
                exchange.last_finalized_label = max(number, exchange.last_finalized_label or 0)
            elif exchange.interface != "rpc":
                exchange.first_unfinalized_label = min(number, exchange.first_unfinalized_label or number)

    def _add_table_rows(self, exchange, rows):
        table = {name: exchange.request[name] for name in ("source", "event")}
        self._add_rows(exchange, (convert_table_row(row) | table for row in rows))

    def _record(self, exchange):
        exchange.received = time.time()
        self._history.append(exchange)
        if exchange.is_answered:
            self.answered_interfaces.add(exchange.interface)
        return exchange

    async def _send(self, exchange, method, url, **options):
        try:
            async with self._http.request(method, url, timeout=REQUEST_TIMEOUT, **options) as response:
                exchange.response = await read_body(response)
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
        if exchange.status:
            self.unreachable_servers.discard(server)
        else:
            self.unreachable_servers.add(server)
        return self._record(exchange)

    async def is_key_served(self, server, api_key):
        exchange = Exchange("key probe", "events", server, {"to_block": "watermark", "limit": 1}, time.time())
        url = self._get_url(server, "/events")
        await self._send(exchange, "GET", url, params=exchange.request, headers=get_headers(api_key))
        return exchange.status == 200

    async def list_replicas(self, server):
        """Return an empty list unless `server` answers."""
        exchange = Exchange("operator", "cluster", server, {}, time.time())
        is_answered = await self._send(exchange, "GET", f"{self.api_urls[server]}/v1/cluster")
        return exchange.response["replicas"] if is_answered else []

    async def get_page(self, reader, interface, server, request, session=0):
        exchange = Exchange(reader, interface, server, request, time.time(), session=session)
        if await self._send(exchange, "GET", self._get_url(server, f"/{interface}"), params=request):
            items = exchange.response.pop(interface)
            self._add_rows(exchange, items)
            if interface == "children":
                self.false_children |= {item["address"] for item in items if is_false_log(item)}
            if items:
                self.recent_items[interface].append(items[len(items) // 2])
        return self._record(exchange)

    async def export_events(self, reader, server, request, interface="ndjson", session=0):
        exchange = Exchange(reader, interface, server, request, time.time(), session=session)
        url, parameters, body = (
            self._get_url(server, "/events"),
            request | EXPORT_PARAMETERS[interface],
            bytearray(),
        )
        try:
            async with self._http.get(url, params=parameters, timeout=REQUEST_TIMEOUT) as response:
                if response.status != 200:
                    exchange.response, exchange.status = await read_body(response), response.status
                    return self._record(exchange)
                exchange.status = 200
                exchange.response = {
                    "to_block": int(response.headers["Chainfill-To-Block"]),
                    "config_version": response.headers["Chainfill-Config-Version"],
                    "aborted": True,
                }
                async for data in response.content.iter_any():
                    body += data
                exchange.response["aborted"] = False
        except TRANSPORT_ERRORS as error:
            exchange.response["failure"] = type(error).__name__
        self._add_rows(
            exchange, read_ndjson_events(body) if interface == "ndjson" else read_arrow_events(body)
        )
        return self._record(exchange)

    async def export_file(self, server, request, file_format):
        """Run `chainfill export`. A file that exists counts as an answer, whatever the exit code."""
        exchange = Exchange("export command", f"{file_format} file", server, request, time.time())
        options = [f"--{name.replace('_', '-')}={value}" for name, value in request.items()]
        options.append(f"--chain={self._chain}")
        if self._api_key:
            options.append(f"--api-key={self._api_key}")
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            path = Path(directory) / f"events.{file_format}"
            command = ["-m", "chainfill", "export", path, "--url", self.api_urls[server], *options]
            process = await asyncio.create_subprocess_exec(
                sys.executable, *command, stderr=asyncio.subprocess.PIPE
            )
            try:
                # In Python 3.11, `asyncio.wait_for` loses a cancellation that arrives as the process exits.
                async with asyncio.timeout(COMMAND_TIMEOUT_SECONDS):
                    message = (await process.communicate())[1].decode()
            except TimeoutError:
                message = COMMAND_TIMEOUT_FAILURE
            finally:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await process.wait()
            if not path.exists():
                exchange.response = {"failure": message}
                return self._record(exchange)
            exchange.status = 200
            match = re.search(r"through block (\d+) under config version (\w+)", message)
            exchange.response = {"to_block": int(match[1]), "config_version": match[2]}
            if file_format in TABLE_READERS:
                self._add_table_rows(exchange, TABLE_READERS[file_format](path))
            else:
                self._add_rows(exchange, read_ndjson_events(path.read_bytes()))
        return self._record(exchange)

    async def read_sources(self, server):
        """Learn the topics of the events. The first answer is recorded as the initial config."""
        exchange = Exchange("sources", "sources", server, {}, time.time())
        if not await self._send(exchange, "GET", self._get_url(server, "/sources")):
            self._record(exchange)
            return
        sources = exchange.response["sources"]
        events = {(source["name"], event["name"]): event for source in sources for event in source["events"]}
        self._topics |= {key: event["topic0"] for key, event in events.items()}
        if self.initial_config is None:
            self.initial_config = InitialConfig(
                exchange.response["config_version"],
                [
                    (*key, [f"args.{argument['name']}" for argument in event["arguments"]])
                    for key, event in events.items()
                ],
            )
            self._history.append(self.initial_config)

    async def build_log_filter(self, server, request, source):
        """Return None until the event's topic is known."""
        if (source, request["event"]) not in self._topics:
            await self.read_sources(server)
            return None
        return {"address": request["address"], "topics": [self._topics[source, request["event"]]]}

    async def _call_rpc(self, exchange, method, parameter):
        url = self._get_url(exchange.server, "/rpc")
        return await self._send(exchange, "POST", url, json=build_call(method, parameter))

    def _add_log_changes(self, exchange, logs):
        """A removal after an addition ends up in `rows`, where it is a repeated row."""
        removed = list(itertools.takewhile(lambda log: log["removed"], logs))
        exchange.removed_rows = [create_row(convert_log(log), ROW_FIELDS["raw"]) for log in removed]
        exchange.rows = [create_row(convert_log(log), ROW_FIELDS["raw"]) for log in logs[len(removed) :]]
        exchange.response = {}

    async def create_filter(self, server, request, session, log_filter):
        """Return its id, or None."""
        exchange = Exchange("log filter", "log filter", server, request, time.time(), session=session)
        if await self._call_rpc(exchange, "eth_newFilter", log_filter):
            return exchange.response["result"]
        self._record(exchange)
        return None

    async def poll_filter(self, server, request, session, filter_id):
        exchange = Exchange("log filter", "log filter", server, request, time.time(), session=session)
        if await self._call_rpc(exchange, "eth_getFilterChanges", filter_id):
            self._add_log_changes(exchange, exchange.response["result"])
        return self._record(exchange)

    async def read_subscription(self, server, request, session, log_filter, handle_message):
        """Read until the connection ends or the subscription is refused."""
        arguments = "log subscription", "log subscription", server, request
        with contextlib.suppress(*TRANSPORT_ERRORS):
            async with self._http.ws_connect(self._get_url(server, "/rpc")) as socket:
                await socket.send_json(build_call("eth_subscribe", "logs", log_filter))
                async for message in socket:
                    if message.type is not aiohttp.WSMsgType.TEXT:
                        return
                    exchange = Exchange(*arguments, time.time(), 0, session, 200, message.json())
                    if not exchange.is_answered:
                        self._record(exchange)
                        return
                    if "params" in exchange.response:
                        self._add_log_changes(exchange, [exchange.response["params"]["result"]])
                        handle_message(self._record(exchange))

    async def get_logs(self, server, request, source):
        if not (log_filter := await self.build_log_filter(server, request, source)):
            return
        if "block_hash" in request:
            log_filter["blockHash"] = request["block_hash"]
        else:
            log_filter |= {"fromBlock": hex(request["from_block"]), "toBlock": hex(request["to_block"])}
        exchange = Exchange("rpc", "rpc", server, request, time.time())
        if await self._call_rpc(exchange, "eth_getLogs", log_filter):
            self._add_rows(exchange, map(convert_log, exchange.response["result"]))
            exchange.response = {"to_block": request["to_block"]}
        self._record(exchange)

    async def run_sql(self, server, interface, request):
        """`interface` selects the query's shape. An aggregate is over the argument `request["sum"]`."""
        exchange = Exchange("sql", interface, server, request, time.time())
        body = {"query": format_query(self._chain, interface, request), "to_block": request["to_block"]}
        if await self._send(exchange, "POST", f"{self.api_urls[server]}/v1/sql", json=body):
            result = exchange.response
            names = [column["name"] for column in result["columns"]]
            rows = (dict(zip(names, row, strict=True)) for row in result["rows"])
            if interface == "sql aggregate":
                exchange.rows = create_aggregate_rows(*result["rows"][0])
            elif interface == "calls":
                exchange.rows = sorted(map(convert_call_row, rows))
            elif interface in ("sql groups", "sql view"):
                exchange.rows = sorted(itertools.starmap(create_group_row, result["rows"]))
            elif interface == "sql events":
                self._add_rows(exchange, map(convert_events_row, rows))
            else:
                self._add_table_rows(exchange, rows)
            exchange.response = {
                name: result[name][self._chain] for name in ("to_block", "finalized_block", "config_version")
            }
            # A result that reaches its LIMIT claims only the positions through its last row.
            exchange.response["aborted"] = len(exchange.rows) == request.get("limit")
        return self._record(exchange)

    async def read_view(self, server, request):
        """Read all pages of the view `request["table"]`, each from the next server, as one answer."""
        exchange = Exchange("view", "view", server, request | VIEW_REQUEST, time.time())
        parameters = {name.replace(".", "_"): value for name, value in request.items()}
        path, rows, first_page = f"/views/{parameters.pop('table')}", [], None
        for page_index in itertools.count():
            url, exchange.status = self._get_url((server + page_index) % len(self.api_urls), path), 0
            if not await self._send(exchange, "GET", url, params=parameters):
                return self._record(exchange)
            rows += exchange.response.pop("rows")
            parameters["cursor"] = exchange.response.pop("next_cursor")
            first_page = first_page or exchange.response
            if not parameters["cursor"]:
                break
        exchange.response = first_page
        groups = (create_group_row(*row.values()) for row in rows)
        exchange.rows = sorted(groups, reverse=request.get("order") == "desc")
        return self._record(exchange)

    async def read_stream(
        self, server, request, session, last_event_id, deadline, reader="stream", handle_message=None
    ):
        """Read until the connection fails or `deadline` passes. Return the id to resume from."""
        exchange = Exchange(reader, "stream", server, request, time.time(), session=session)
        try:
            async with self._http.get(
                self._get_url(server, "/stream"),
                params=request,
                headers={"Last-Event-ID": last_event_id} if last_event_id else {},
                timeout=STREAM_TIMEOUT,
                read_bufsize=MAX_MESSAGE_BYTES,
            ) as response:
                if response.status != 200:
                    exchange.response, exchange.status = await read_body(response), response.status
                    self._record(exchange)
                    return last_event_id
                while time.time() < deadline and (text := await response.content.readuntil(b"\n\n")):
                    if not text.endswith(b"\n\n"):
                        break
                    fields = dict(line.split(": ", 1) for line in text.decode().splitlines() if line)
                    exchange.status, last_event_id = 200, fields["id"]
                    exchange.response = msgspec.json.decode(fields["data"]) | {"type": fields["event"]}
                    self._add_rows(exchange, exchange.response.pop("events", []))
                    sent = self._record(exchange).received
                    if handle_message:
                        handle_message(exchange)
                    exchange = Exchange(reader, "stream", server, request, sent, session=session)
        except TRANSPORT_ERRORS as error:
            exchange.response = {"failure": type(error).__name__}
            self._record(exchange)
        return last_event_id
