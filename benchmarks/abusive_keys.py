"""Three keys that stay within a default quota and try to take all capacity.

    CHAINFILL_SECRET=... python benchmarks/abusive_keys.py SECONDS API_URL...

On every server, one sends ten unindexed scans a second, one keeps two large joins running, and one downloads
16 exports at 60 KB/s each. benchmarks/api_keys.py creates the keys.
"""

import asyncio
import contextlib
import random
import sys
import time
from collections import Counter

import aiohttp
from api_keys import derive_token

KINDS = ("scans", "joins", "downloads")
SCANS_PER_SECOND = 10
JOIN_COUNT = 2
JOIN = "SELECT count(*) FROM V2Pair_Swap a JOIN V2Pair_Sync b USING (address) WHERE a.log_index < b.log_index"
DOWNLOAD_COUNT = 16
DOWNLOAD_BYTES_PER_SECOND = 60_000


async def _count_outcome(request, outcomes, bytes_per_second=float("inf")):
    try:
        async with request as response:
            outcomes[response.status] += 1
            while data := await response.content.read(1 << 14):
                await asyncio.sleep(len(data) / bytes_per_second)
        if not response.ok:
            await asyncio.sleep(0.1)
    except aiohttp.ClientError as error:
        outcomes[type(error).__name__] += 1
        await asyncio.sleep(0.1)


async def _send_scans(session, url, chain, outcomes):
    async with asyncio.TaskGroup() as tasks:
        while True:
            parameters = {"args.amount0In.gte": str(2**200 + random.getrandbits(64)), "order": "desc"}
            request = session.get(f"{url}/v1/chains/{chain}/events", params=parameters)
            tasks.create_task(_count_outcome(request, outcomes))
            await asyncio.sleep(random.expovariate(SCANS_PER_SECOND))


async def _repeat_join(session, url, chain, outcomes):
    while True:
        await _count_outcome(session.post(f"{url}/v1/sql", json={"query": JOIN}), outcomes)


async def _repeat_download(session, url, chain, outcomes):
    while True:
        request = session.get(f"{url}/v1/chains/{chain}/events?format=ndjson&to_block=finalized")
        await _count_outcome(request, outcomes, DOWNLOAD_BYTES_PER_SECOND)


async def _run_key(kind, urls, chain, end_time):
    functions = {
        "scans": [_send_scans],
        "joins": [_repeat_join] * JOIN_COUNT,
        "downloads": [_repeat_download] * DOWNLOAD_COUNT,
    }[kind]
    outcomes = Counter()
    session = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {derive_token(kind)}"},
        timeout=aiohttp.ClientTimeout(None),
    )
    with contextlib.suppress(TimeoutError):
        async with session, asyncio.timeout(end_time - time.time()):
            await asyncio.gather(*(run(session, url, chain, outcomes) for url in urls for run in functions))
    return kind, dict(outcomes)


def run_abusive_keys(urls, end_time, kinds=KINDS, chain="sim"):
    """Run until the Unix time `end_time`, and return each key's responses by HTTP status or exception."""

    async def run_keys():
        return dict(await asyncio.gather(*(_run_key(kind, urls, chain, end_time) for kind in kinds)))

    return asyncio.run(run_keys())


if __name__ == "__main__":
    print(run_abusive_keys(sys.argv[2:], time.time() + float(sys.argv[1])))
