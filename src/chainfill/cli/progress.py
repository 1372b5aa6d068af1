"""Backfill progress: bars on a terminal, log lines otherwise."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator
from typing import Any

from rich import get_console
from rich.progress import BarColumn, Progress, TaskID, TextColumn
from rich.table import Column

from chainfill.api_requests import ApiRequestError
from chainfill.cli.status import fetch_statuses, format_count, format_state

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 0.5
POLL_SECONDS_PER_CHAIN = 0.1
"""Each status takes the API server about 2 ms."""
BACKFILL_LOG_INTERVAL_SECONDS = 5.0
LIVE_LOG_INTERVAL_SECONDS = 60.0

Statuses = AsyncIterator[dict[str, Any]]


async def _poll_statuses(api_url: str, api_key: str | None) -> Statuses:
    while True:
        statuses = []
        # The server may be starting or restarting, which its supervisor logs.
        with contextlib.suppress(ApiRequestError):
            statuses = await asyncio.to_thread(fetch_statuses, api_url, api_key)
        for status in statuses:
            yield status
        await asyncio.sleep(max(POLL_INTERVAL_SECONDS, len(statuses) * POLL_SECONDS_PER_CHAIN))


async def _draw_bars(statuses: Statuses) -> None:
    tasks: dict[str, TaskID] = {}
    with Progress(
        TextColumn("{task.description}", style="bold", markup=False),
        BarColumn(bar_width=None, table_column=Column(ratio=1, min_width=8)),
        TextColumn("{task.fields[details]}", markup=False, table_column=Column(overflow="fold")),
        console=get_console(),
        expand=True,
    ) as progress:
        async for status in statuses:
            if status["chain"] not in tasks:
                tasks[status["chain"]] = progress.add_task(status["chain"], total=1.0, details="")
            is_done = status["state"] in ("live", "complete")
            position = f" at block {format_count(status['watermark'])}" if is_done else ""
            event_count = format_count(status["saved_event_count"])
            progress.update(
                tasks[status["chain"]],
                completed=1.0 if is_done else status["saved_fraction"],
                details=f"{event_count} events, {format_state(status)}{position}",
            )


async def _log_lines(statuses: Statuses) -> None:
    last_logged: dict[str, tuple[str, float]] = {}
    async for status in statuses:
        state, log_time = last_logged.get(status["chain"], ("", 0.0))
        interval = BACKFILL_LOG_INTERVAL_SECONDS if state == "backfilling" else LIVE_LOG_INTERVAL_SECONDS
        if status["state"] != state or (state != "complete" and time.monotonic() - log_time >= interval):
            last_logged[status["chain"]] = status["state"], time.monotonic()
            counts = map(
                format_count, (status["watermark"], status["head_block"], status["saved_event_count"])
            )
            logger.info(
                "%s: %s; watermark %s of %s, %s events", status["chain"], format_state(status), *counts
            )


async def show_progress(api_url: str, api_key: str | None = None) -> None:
    """Show the progress of every chain until cancelled."""
    statuses = _poll_statuses(api_url, api_key)
    await (_draw_bars(statuses) if get_console().is_terminal else _log_lines(statuses))
