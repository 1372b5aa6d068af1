"""Runs the promise checker's probes in a process of their own.

The recorder's event loop also decodes exports, which delays its probes by up to 2 s.
"""

import asyncio
import contextlib
import multiprocessing
import random
import shutil
from collections.abc import AsyncIterator
from multiprocessing.synchronize import Event
from pathlib import Path

import aiohttp

from tests.promises.client import RecordingClient
from tests.promises.history import Exchange, HistoryWriter, read_history
from tests.promises.readers import Readers
from tests.promises.recorder import Recorder, Workload
from tests.promises.truth import TRUTH_FILE_NAME


async def _run_probes(directory: Path, api_urls: list[str], stop: Event) -> None:
    async with aiohttp.ClientSession() as http:
        with contextlib.closing(HistoryWriter(directory)) as history:
            readers = Readers(RecordingClient(http, api_urls, Workload.chain, history), None, 0)
            async with asyncio.TaskGroup() as group:
                tasks = [
                    group.create_task(run_probe(server, random.Random(server)))
                    for server in range(len(api_urls))
                    for run_probe in readers.list_probes()
                ]
                await asyncio.to_thread(stop.wait)
                for task in tasks:
                    task.cancel()


def _run_process(directory: Path, api_urls: list[str], stop: Event) -> None:
    asyncio.run(_run_probes(directory, api_urls, stop))


@contextlib.asynccontextmanager
async def record_probes(directory: Path, recorder: Recorder) -> AsyncIterator[None]:
    context = multiprocessing.get_context("spawn")
    stop = context.Event()
    process = context.Process(target=_run_process, args=(directory, recorder.client.api_urls, stop))
    process.start()
    try:
        yield
    finally:
        stop.set()
        await asyncio.to_thread(process.join)
    assert process.exitcode == 0, f"the probes exited with code {process.exitcode}"
    hashes = (exchange.response.get("watermark_hash") for exchange in read_history(directory))
    recorder.client.watermark_hashes.update(filter(None, hashes))


def add_ground_truth(directory: Path, recorder_directory: Path) -> None:
    """Complete the probes' history in `directory`, so that `check_history` can check their answers."""
    entries = [entry for entry in read_history(recorder_directory) if not isinstance(entry, Exchange)]
    entries += read_history(directory)
    with contextlib.closing(HistoryWriter(directory)) as history:
        for entry in entries:
            history.append(entry)
    shutil.copy(recorder_directory / TRUTH_FILE_NAME, directory)
