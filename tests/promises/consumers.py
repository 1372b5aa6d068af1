"""Consumers that keep a copy of the events for a whole run. They use only what docs/api.md describes."""

import asyncio
import bisect
import math
import time

from tests.promises.history import ConsumerCopy

POLL_INTERVAL_SECONDS = 0.2
PAGE_LIMIT = 2_000
ANCHORED_BLOCK_COUNT = 8_000


class Consumer:
    """Sends each request to a random server. `run` never returns."""

    kind = ""

    def __init__(self, client, generator, filters, to_block="watermark", collection="events"):
        self._client = client
        self._generator = generator
        self._collection = collection
        self._rows = []
        self.request = filters | {"to_block": to_block}
        self.complete_block = -1
        """The copy has every row through this block."""
        self.confirmation_time = 0
        """When the request was sent whose answer gave `complete_block`."""
        self.rollbacks = []
        """(reason, ancestor block)"""

    def __str__(self):
        return f"{self.kind} of {self._collection} {self.request}"

    def create_copy(self, operation, config_version):
        rows = self._rows[: bisect.bisect_left(self._rows, (self.complete_block + 1,))]
        return ConsumerCopy(
            consumer=self.kind,
            operation=operation,
            time=time.time(),
            collection=self._collection,
            request=self.request,
            to_block=self.complete_block,
            config_version=config_version,
            rows=rows,
        )

    def pop_needless_rollbacks(self, first_changed_block, unchanged_sources):
        """Forget all rollbacks. Return those that dropped unchanged blocks, except for reorgs."""
        if self.request.get("source") in unchanged_sources:
            first_changed_block = math.inf
        rollbacks, self.rollbacks = self.rollbacks, []
        return [
            (reason, ancestor_block)
            for reason, ancestor_block in rollbacks
            if reason != "reorg" and ancestor_block < first_changed_block - 1
        ]

    def _draw_server(self):
        return self._generator.randrange(len(self._client.api_urls))

    def _roll_back(self, message):
        ancestor_block = message["ancestor_block"]
        self._rows = [row for row in self._rows if row[0] <= ancestor_block]
        self.complete_block = min(self.complete_block, ancestor_block)
        self.rollbacks.append((message["reason"], ancestor_block))


class PollConsumer(Consumer):
    kind = "poll consumer"

    async def run(self):
        request, session = self.request | {"limit": PAGE_LIMIT}, next(self._client.sessions)
        while True:
            page = await self._client.get_page(
                self.kind, self._collection, self._draw_server(), request, session
            )
            if page.is_answered:
                self._rows += page.rows
                request = request | {"cursor": page.response["next_cursor"] or page.response["poll_cursor"]}
                if page.response["next_cursor"]:
                    continue
                self.complete_block = max(self.complete_block, page.response["to_block"])
                self.confirmation_time = page.sent
            elif page.status == 409:
                self._roll_back(page.response["error"])
                request = request | {"cursor": page.response["error"]["resume_cursor"]}
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


class StreamConsumer(Consumer):
    kind = "stream consumer"

    def _handle_message(self, exchange):
        message = exchange.response
        if message["type"] == "rollback":
            self._roll_back(message)
        elif message["type"] in ("events", "heartbeat"):
            self._rows += exchange.rows
            self.complete_block, self.confirmation_time = message["to_block"], exchange.sent

    async def run(self):
        request, session, last_event_id = self.request | {"from_block": 0}, next(self._client.sessions), None
        while True:
            deadline = time.time() + self._generator.uniform(0.5, 20)
            last_event_id = await self._client.read_stream(
                self._draw_server(),
                request,
                session,
                last_event_id,
                deadline,
                self.kind,
                self._handle_message,
            )
            await asyncio.sleep(self._generator.uniform(0, 1))


class AnchorConsumer(Consumer):
    """Exports finalized ranges. Each request is anchored at the end of the copy, in the epoch before it."""

    kind = "anchor consumer"

    async def run(self):
        epoch = None
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            server = self._draw_server()
            status = self._client.statuses.get(server)
            if not status or (status["finalized_block"] or -1) < max(self.complete_block, 0):
                continue
            epoch = status["branch_epoch"] if self.complete_block < 0 else epoch
            to_block = min(status["finalized_block"], self.complete_block + ANCHORED_BLOCK_COUNT)
            # Without a new block, the last one is requested again only to learn of changes.
            request = self.request | {
                "from_block": min(self.complete_block + 1, to_block),
                "to_block": to_block,
            }
            request |= {"branch_epoch": epoch, "anchor_block": max(self.complete_block, 0)}
            export = await self._client.export_events(self.kind, server, request)
            if export.is_answered and not export.response["aborted"]:
                self._rows += [row for row in export.rows if row[0] > self.complete_block]
                self.complete_block, self.confirmation_time = to_block, export.sent
            elif export.status == 409:
                self._roll_back(export.response["error"])
            else:
                continue
            # The server sent `status` before the request, so it has reported all changes through that epoch.
            epoch = max(epoch, status["branch_epoch"])


def create_consumers(client, generator):
    """Every variant of the config has what their filters name."""
    return [
        PollConsumer(client, generator, {}),
        PollConsumer(client, generator, {"source": "V3Factory"}),
        PollConsumer(client, generator, {"event": "Swap", "args.amount0.gte": "0"}, "finalized"),
        PollConsumer(client, generator, {}, collection="children"),
        StreamConsumer(client, generator, {}),
        StreamConsumer(client, generator, {"source": "V3Pool"}, "finalized"),
        AnchorConsumer(client, generator, {}, "finalized"),
        AnchorConsumer(client, generator, {"source": "V2Pair", "event": "Sync"}, "finalized"),
    ]
