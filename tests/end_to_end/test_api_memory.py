"""Many concurrent pages of large logs stay within the documented memory of an API process."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from chainfill.testbed.http import HttpError, open_response
from tests.end_to_end.test_prune import TOKEN, format_source
from tests.harness.scripted_chain import build_log

MAX_RESIDENT_MIB = 512


def read_page_and_close(url, _):
    try:
        with open_response(url, {"to_block": 1_000, "limit": 10_000}) as response:
            while response.read(1 << 20):
                pass
    except HttpError as error:
        return error.status
    return 200


def read_page_and_keep_alive(url, cleanups):
    connection = cleanups.enter_context(closing(HTTPConnection(urlsplit(url).netloc)))
    connection.request("GET", f"{urlsplit(url).path}?to_block=1000&limit=10000")
    response = connection.getresponse()
    while response.read(1 << 20):
        pass
    return response.status


@pytest.mark.parametrize("read_page", [read_page_and_close, read_page_and_keep_alive])
def test_concurrent_pages_of_large_logs(testbed, read_page):
    chain = testbed.start_scripted_chain(head_block=1_010, finality_depth=10)
    for number in range(1, 1_001):
        chain.add_log(number, build_log(TOKEN, "Note(bytes)", types=["bytes"], values=[os.urandom(40_000)]))
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config), arguments=["--api-processes=1"])
    indexer.wait_for_watermark(1_010)
    url = f"{indexer.api.chain_url}/events"

    with ExitStack() as cleanups, ThreadPoolExecutor(100) as executor:
        statuses = list(executor.map(lambda _: read_page(url, cleanups), range(200)))

    assert 200 in statuses and set(statuses) <= {200, 503}
    (process,) = indexer.list_processes("api")
    with open(f"/proc/{process['pid']}/status") as file:
        peak_kib = next(int(line.split()[1]) for line in file if line.startswith("VmHWM"))
    if peak_kib >> 10 > MAX_RESIDENT_MIB:
        raise MemoryError(f"peak resident size of {peak_kib >> 10} MiB")
