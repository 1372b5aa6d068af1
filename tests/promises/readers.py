"""The workload: clients of every interface. Sessions move between servers from page to page."""

import asyncio
import itertools
import time

from tests.promises.client import EXPORT_PARAMETERS, TABLE_READERS
from tests.promises.configs import VIEW_REQUEST
from tests.promises.derived import CALL_REQUESTS, VIEW_KEYS
from tests.promises.filters import (
    CHILD_FILTER_KINDS,
    EVENT_FILTER_KINDS,
    draw_filter,
    get_filter_values,
    list_integer_arguments,
    parse_conditions,
)
from tests.promises.history import AGGREGATE_INTERFACES

PROBE_INTERVAL_SECONDS = 0.1
MAX_PAGE_COUNT = 12
ANCHORED_BLOCK_COUNT = 20
FOLLOWER_FILTER_KINDS = ("source", "event", "address", "argument", "comparison")
EVENTS_TABLE_FILTER_KINDS = ("source", "event", "address", "transaction_hash", "time")
TABLE_FILTER_KINDS = ("address", "transaction_hash", "argument", "comparison", "time")


class Readers:
    """Each `run_*` method is one client that runs until it is cancelled."""

    def __init__(self, client, chain, pause_seconds):
        self._client = client
        self._chain = chain
        self._pause_seconds = pause_seconds

    def list_probes(self):
        """Clients that stay on their server and never wait, so that their record shows its outages."""
        return [self.run_status_probe, self.run_head_probe, self.run_finalized_probe]

    def list_clients(self):
        return [
            self.run_pager,
            self.run_poller,
            self.run_stream,
            self.run_exporter,
            self.run_anchored_exporter,
            self.run_export_command,
            self.run_rpc,
            self.run_sql,
            self.run_view,
        ]

    def list_derived_clients(self):
        """They need `DERIVED_CONFIG`."""
        return [self.run_derived_view, self.run_calls, self.run_lookup]

    async def _pause(self, generator, factor=1):
        await asyncio.sleep(generator.uniform(0, 2 * factor * self._pause_seconds))

    def _draw_server(self, generator):
        return generator.randrange(len(self._client.api_urls))

    def _get_watermark(self):
        return max((status["watermark"] or 0 for status in self._client.statuses.values()), default=0)

    def _draw_range(self, generator, max_block_count):
        """Ranges at the watermark and across it are where a wrong answer is most likely."""
        watermark, block_count = self._get_watermark(), round(max_block_count ** generator.random())
        to_block = generator.choice(
            [
                "latest",
                "watermark",
                "watermark",
                "finalized",
                watermark + generator.randint(0, 3),
                generator.randint(0, watermark),
                generator.randint(0, self._chain.head_block),
            ]
        )
        end = {"latest": self._chain.head_block, "finalized": min(watermark, self._chain.finalized_block)}
        last_block = to_block if isinstance(to_block, int) else end.get(to_block, watermark)
        return {"from_block": max(last_block - block_count, 0), "to_block": to_block}

    def _draw_item_range(self, generator, item, max_block_count):
        """Half of the ranges contain `item`, so that a filter that it satisfies has a result."""
        block_range = self._draw_range(generator, max_block_count)
        if item and generator.random() < 0.5:
            before, after = (int((max_block_count / 2) ** generator.random()) - 1 for _ in range(2))
            number = item["block_number"]
            return {
                "from_block": max(number - before, 0),
                "to_block": max(number, min(number + after, self._get_watermark())),
            }
        return block_range

    def _draw_item(self, generator, collection="events"):
        return generator.choice(self._client.recent_items[collection] or [None])

    def _draw_filters(self, generator, item, kinds=EVENT_FILTER_KINDS, collection="events"):
        """Up to two filters that `item` satisfies."""
        other_item, filters = generator.random() < 0.25 and self._draw_item(generator, collection), {}
        for kind in generator.sample(kinds, generator.choice([0, 0, 0, 1, 1, 2]) if item else 0):
            filters |= draw_filter(generator, kind, item, other_item)
        return filters

    async def _draw_event(self, generator):
        while not self._client.recent_items["events"]:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        return generator.choice(self._client.recent_items["events"])

    async def run_status_probe(self, server, generator):
        while True:
            await self._client.get_status(server)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def run_head_probe(self, server, generator):
        while True:
            request = {"to_block": "latest", "order": "desc", "limit": 20, "timeout": 0}
            await self._client.get_page("head probe", "events", server, request)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def run_finalized_probe(self, server, generator):
        while True:
            finalized_block = self._client.statuses.get(server, {}).get("finalized_block")
            if finalized_block is not None:
                request = {"from_block": generator.randint(0, finalized_block), "to_block": "finalized"}
                await self._client.get_page("finalized probe", "events", server, request | {"limit": 20})
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def run_pager(self, server, generator):
        while True:
            interface = generator.choice(["events", "events", "events", "children"])
            kinds = EVENT_FILTER_KINDS if interface == "events" else CHILD_FILTER_KINDS
            item = self._draw_item(generator, interface)
            filters = self._draw_filters(generator, item, kinds, interface)
            is_selective = interface == "children" or any(
                condition.field not in ("source", "event") for condition in parse_conditions(filters)
            )
            request = filters | self._draw_item_range(
                generator, filters and item, self._chain.head_block if is_selective else 300
            )
            request |= {"order": generator.choice(["asc", "desc"]), "limit": generator.choice([7, 60, 400])}
            session = next(self._client.sessions)
            for _ in range(MAX_PAGE_COUNT):
                request = request | {"timeout": generator.choice([0, 0, 0.5])}
                page = await self._client.get_page(
                    "pager", interface, self._draw_server(generator), request, session
                )
                await self._pause(generator)
                if page.is_answered and page.response["next_cursor"]:
                    request = request | {"cursor": page.response["next_cursor"]}
                elif page.is_answered or page.status == 409 or "cursor" not in request:
                    break

    async def run_poller(self, server, generator):
        """Follows the watermark with `poll_cursor`, as docs/api.md shows."""
        while True:
            request = self._draw_filters(generator, self._draw_item(generator), FOLLOWER_FILTER_KINDS) | {
                "to_block": "watermark",
                "limit": 500,
            }
            request["from_block"] = max(self._get_watermark() - generator.randint(0, 200), 0)
            session = next(self._client.sessions)
            for _ in range(200):
                page = await self._client.get_page(
                    "poller", "events", self._draw_server(generator), request, session
                )
                await self._pause(generator, 3)
                body = page.response.get("error", page.response)
                if cursor := body.get("next_cursor") or body.get("poll_cursor") or body.get("resume_cursor"):
                    request = {name: value for name, value in request.items() if name != "from_block"}
                    request["cursor"] = cursor
                elif page.status == 409:
                    break

    async def run_stream(self, server, generator):
        while True:
            request = self._draw_filters(generator, self._draw_item(generator), FOLLOWER_FILTER_KINDS)
            request["from_block"] = max(self._get_watermark() - generator.randint(0, 300), 0)
            if generator.random() < 0.2:
                request["to_block"] = "finalized"
            session, last_event_id = next(self._client.sessions), None
            for _ in range(10):
                deadline = time.time() + generator.uniform(0.5, 12)
                last_event_id = await self._client.read_stream(
                    server, request, session, last_event_id, deadline
                )
                server = self._draw_server(generator)
                await self._pause(generator, 10)

    async def run_exporter(self, server, generator):
        while True:
            item = self._draw_item(generator)
            filters = self._draw_filters(generator, item)
            request = filters | self._draw_item_range(generator, filters and item, 1_000)
            request["order"] = generator.choice(["asc", "asc", "desc"])
            await self._client.export_events(
                "exporter", server, request, generator.choice([*EXPORT_PARAMETERS])
            )
            await self._pause(generator, 10)

    async def run_anchored_exporter(self, server, generator):
        """Spreads consecutive ranges over the servers with `anchor_block`, as docs/api.md describes."""
        while True:
            await self._pause(generator, 10)
            status = self._client.statuses.get(server, {})
            if (anchor_block := status.get("finalized_block") or 0) < ANCHORED_BLOCK_COUNT:
                continue
            anchor = {"anchor_block": anchor_block, "branch_epoch": status["branch_epoch"]}
            from_block, session = anchor_block - ANCHORED_BLOCK_COUNT, next(self._client.sessions)
            for to_block in (anchor_block - generator.randint(1, 3), anchor_block, "watermark"):
                request = anchor | {"from_block": from_block, "to_block": to_block}
                export = await self._client.export_events(
                    "anchored exporter", self._draw_server(generator), request, session=session
                )
                if not export.is_answered or export.response["aborted"]:
                    break
                from_block = export.response["to_block"] + 1
                await self._pause(generator, 20)

    async def run_export_command(self, server, generator):
        while True:
            await self._pause(generator, 200)
            event, file_format = (
                await self._draw_event(generator),
                generator.choice(["ndjson", *TABLE_READERS]),
            )
            request = {"source": event["source"], "event": event["event"]} | self._draw_range(
                generator, 5_000
            )
            await self._client.export_file(server, request, file_format)

    async def run_rpc(self, server, generator):
        while True:
            event = await self._draw_event(generator)
            last_block = min(event["block_number"] + 5_000, self._get_watermark() + generator.randint(0, 2))
            request = {
                "address": event["address"],
                "event": event["event"],
                "from_block": event["block_number"],
            }
            request["to_block"] = max(last_block, event["block_number"])
            if not event["finalized"] and generator.random() < 0.3:
                request |= {"block_hash": event["block_hash"], "to_block": event["block_number"]}
            await self._client.get_logs(server, request, event["source"])
            await self._pause(generator, 4)

    async def run_sql(self, server, generator):
        """Each shape is split differently between the storage nodes and the API server."""
        for interface in itertools.cycle(("sql", "sql aggregate", "sql events", "sql", "sql groups")):
            event = await self._draw_event(generator)
            if interface == "sql events":
                filters = self._draw_filters(generator, event, EVENTS_TABLE_FILTER_KINDS)
                request = dict(filters)
            else:
                filters = self._draw_filters(generator, event, TABLE_FILTER_KINDS)
                request = filters | {"source": event["source"], "event": event["event"]}
            if interface in AGGREGATE_INTERFACES:
                if not (names := list_integer_arguments(event)):
                    continue
                request["sum"] = generator.choice(names)
            elif generator.random() < 0.4:
                request |= {"order": generator.choice(["asc", "desc"]), "limit": generator.choice([7, 400])}
            has_small_result = "sum" in request or "limit" in request
            max_block_count = self._chain.head_block if has_small_result else 300
            request |= self._draw_item_range(generator, filters and event, max_block_count)
            if has_small_result and generator.random() < 0.3:
                request["from_block"] = 0
            await self._client.run_sql(server, interface, request)
            await self._pause(generator, 10)

    async def run_view(self, server, generator):
        """Most reads are at the head, where a view has to follow each reorg."""
        while True:
            await self._pause(generator, 10)
            events = self._client.recent_items["events"]
            pools = sorted({event["address"] for event in events if event["source"] == "V3Pool"})
            if pools and self._client.statuses.get(server, {}).get("views"):
                to_block = generator.choice(
                    ["latest", "watermark", self._draw_range(generator, 1)["to_block"]]
                )
                addresses = generator.sample(pools, min(len(pools), 5))
                await self._client.read_view(
                    server, {"table": "pool_totals", "address": addresses, "to_block": to_block}
                )

    def _draw_values(self, generator, source, name):
        """Up to five values of the filter `name`, from received events of `source`."""
        events = [event for event in self._client.recent_items["events"] if event["source"] == source]
        events = generator.sample(events, min(len(events), generator.choice([1, 5])))
        return sorted({value for event in events if (value := get_filter_values(event).get(name))})

    async def run_derived_view(self, server, generator):
        """Both views, in pages of two rows and through SQL."""
        for (table, key), is_sql in itertools.cycle(itertools.product(VIEW_KEYS.items(), (False, True))):
            await self._pause(generator, 5)
            if not (values := self._draw_values(generator, VIEW_REQUEST["source"], key)):
                continue
            request = {"table": table, key: values, "to_block": self._draw_range(generator, 1)["to_block"]}
            if is_sql:
                await self._client.run_sql(server, "sql view", request | VIEW_REQUEST)
            else:
                await self._client.read_view(
                    server, request | {"limit": 2, "order": generator.choice(["asc", "desc"])}
                )

    async def run_calls(self, server, generator):
        for table, events in itertools.cycle(CALL_REQUESTS.items()):
            await self._pause(generator, 5)
            request = {"table": table} | events | self._draw_range(generator, 300)
            if table == "first_balances":
                request |= {
                    "from_block": 0,
                    "address": self._draw_values(generator, events["source"], "address"),
                }
            if request.get("address") != []:
                await self._client.run_sql(server, "calls", request)

    async def run_lookup(self, server, generator):
        """The newest events of one key, which key-ordered copies serve, or of some senders."""
        keys = [
            ("V3Pool", "transaction.from"),
            ("V3Pool", "address"),
            ("V2Pair", "address"),
            ("V3Pool", "args.recipient"),
            ("V2Pair", "args.to"),
        ]
        for source, name in itertools.cycle(keys):
            await self._pause(generator, 2)
            if values := self._draw_values(generator, source, name):
                request = {name: values if name == "transaction.from" else values[0], "order": "desc"}
                request |= {
                    "limit": generator.choice([50, 600]),
                    "to_block": self._draw_range(generator, 1)["to_block"],
                }
                session = next(self._client.sessions)
                for _ in range(3):
                    page = await self._client.get_page("lookup", "events", server, request, session)
                    if not page.is_answered or not page.response["next_cursor"]:
                        break
                    request = request | {"cursor": page.response["next_cursor"]}
