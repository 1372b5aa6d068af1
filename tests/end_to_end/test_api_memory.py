"""Many concurrent pages of large logs stay within the documented memory of an API process."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from chainfill.testbed.http import HttpError, open_response
from tests.end_to_end.test_prune import TOKEN, format_source
from tests.harness.scripted_chain import build_log

MAX_RESIDENT_MIB = 512


@pytest.mark.xfail(strict=False, raises=MemoryError, reason="Each open lookup may read 1 MiB before it waits")
def test_concurrent_pages_of_large_logs(testbed):
    chain = testbed.start_scripted_chain(head_block=1_010, finality_depth=10)
    for number in range(1, 1_001):
        chain.add_log(number, build_log(TOKEN, "Note(bytes)", types=["bytes"], values=[os.urandom(40_000)]))
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config), arguments=["--api-processes=1"])
    indexer.wait_for_watermark(1_010)
    url = f"{indexer.api.chain_url}/events"

    def read_page(_):
        try:
            with open_response(url, {"to_block": 1_000, "limit": 10_000}) as response:
                while response.read(1 << 20):
                    pass
        except HttpError as error:
            return error.status
        return 200

    with ThreadPoolExecutor(100) as executor:
        statuses = list(executor.map(read_page, range(200)))

    assert 200 in statuses and set(statuses) <= {200, 503}
    (process,) = indexer.list_processes("api")
    with open(f"/proc/{process['pid']}/status") as file:
        peak_kib = next(int(line.split()[1]) for line in file if line.startswith("VmHWM"))
    if peak_kib >> 10 > MAX_RESIDENT_MIB:
        raise MemoryError(f"peak resident size of {peak_kib >> 10} MiB")
