import asyncio
import io
import logging

import pytest
from rich.console import Console

from chainfill.api.auth import keys
from chainfill.api_requests import ApiRequestError
from chainfill.cli import progress
from chainfill.cli.status import show_status
from tests.harness.waiting import wait_until_async


async def test_status_prints_a_backfill_and_names_each_failure(deployment, leader, capsys):
    await leader.save_blocks(0, 49)
    token = await keys.create_key(deployment.store, "operator", 100, 1)
    server = await deployment.start_server()
    await leader.publish_progress()
    await asyncio.to_thread(show_status, server.url, token)
    lines = capsys.readouterr().out.splitlines()
    assert lines[0] == "test: backfilling 49.5%, 1,234 events/s, ETA 0:02:05"
    assert lines[1].split() == ["watermark", "49"]
    address = server.url.removeprefix("http://")
    overflowing_port = int(address.partition(":")[2]) + 65536
    invalid_urls = [
        address,
        f"http://[{address}",
        f"http://a:b@{address}",
        f"http://127.0.0.1:{overflowing_port}",
    ]
    for url, api_key, expected_text in [
        (server.url, None, "HTTP 401"),
        (server.url, f"{token[:8]}…", "--api-key has a character"),
        *((url, token, "--url must be http://") for url in invalid_urls),
    ]:
        with pytest.raises(ApiRequestError, match=expected_text):
            await asyncio.to_thread(show_status, url, api_key)


@pytest.mark.parametrize("is_terminal", [False, True])
async def test_progress_is_bars_on_a_terminal_and_log_lines_otherwise(
    server, caplog, monkeypatch, is_terminal
):
    console = Console(file=io.StringIO(), force_terminal=is_terminal, force_interactive=True, width=80)
    monkeypatch.setattr(progress, "get_console", lambda: console)
    monkeypatch.setenv("TERM", "xterm")
    caplog.set_level(logging.INFO, progress.logger.name)
    task = asyncio.create_task(progress.show_progress(server.url))

    async def has_reported():
        return "live at block 110" in console.file.getvalue() or "test: live; watermark 110" in caplog.text

    await wait_until_async(has_reported, timeout=30)
    task.cancel()
    await asyncio.wait([task])
    assert (bool(console.file.getvalue()), bool(caplog.text)) == (is_terminal, not is_terminal)
