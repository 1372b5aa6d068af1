"""Times each interface on small and large inputs, one request after another."""

import statistics
import time
from collections import Counter
from functools import partial

import msgspec
from eth_hash.auto import keccak

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.http import open_response

SYNC_TOPIC = f"0x{keccak(b'Sync(uint112,uint112)').hex()}"
MAX_LIMIT = 10_000


class _Page(msgspec.Struct):
    events: list[msgspec.Raw] = []
    children: list[msgspec.Raw] = []
    result: list[msgspec.Raw] = []
    error: dict | None = None
    next_cursor: str | None = None
    to_block: int = -1
    finalized_block: int = -1


def fetch_page(url, parameters=None, body=None):
    with open_response(url, parameters, body) as response:
        page = msgspec.json.decode(response.read(), type=_Page)
    if page.error:
        raise ChainfillError(f"{url}: {page.error}")
    return page


def count_page_rows(url, parameters):
    page = fetch_page(url, parameters)
    return len(page.events + page.children)


def count_all_rows(url, parameters):
    parameters, row_count = {**parameters, "limit": MAX_LIMIT}, 0
    while True:
        page = fetch_page(url, parameters)
        row_count += len(page.events + page.children)
        if page.next_cursor is None:
            return row_count
        parameters["cursor"] = page.next_cursor


def count_logs(chain_url, addresses, first_block):
    log_filter = {"address": addresses, "topics": [SYNC_TOPIC], "fromBlock": hex(first_block)}
    call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [log_filter]}
    return len(fetch_page(f"{chain_url}/rpc", body=call).result)


def count_streamed_events(chain_url, parameters, last_block):
    row_count = 0
    with open_response(f"{chain_url}/stream", parameters) as response:
        for line in response:
            if line.startswith(b"data: "):
                message = msgspec.json.decode(line[len(b"data: ") :], type=_Page)
                row_count += len(message.events)
                if max(message.to_block, -1 if message.events else message.finalized_block) >= last_block:
                    break
    return row_count


def list_requests(chain_url, chain, keys):
    """Return a function for each request, which returns the number of rows."""
    events, children, last_block = f"{chain_url}/events", f"{chain_url}/children", keys.last_block
    pairs = {
        child["address"]: child["creation_block"]
        for child in chain.list_children(to_block=last_block * 9 // 10)
        if child["source"] == "V2Pair"
    }
    counts = Counter(address for address, _ in keys.pool_events)
    ranked = sorted(pairs, key=counts.__getitem__, reverse=True)
    busy, quiet = ranked[0], ranked[len(ranked) // 2]
    wallet_counts = Counter(wallet for wallet, _ in keys.wallets).most_common()
    busy_wallet, quiet_wallet = wallet_counts[0][0], wallet_counts[-1][0]
    sampled_block = keys.pool_events[0][1]
    sampled_time = chain.list_events(from_block=sampled_block, to_block=sampled_block)[0]["block_timestamp"]
    cursor = {}
    for _ in range(100):
        cursor = {"cursor": fetch_page(events, {**cursor, "limit": MAX_LIMIT}).next_cursor}
    page, child_page = partial(partial, count_page_rows, events), partial(partial, count_page_rows, children)
    logs, stream = partial(partial, count_logs, chain_url), partial(partial, count_streamed_events, chain_url)
    return {
        "page 1": page({}),
        "page 10,000": page(cursor),
        "10,000 events": page({"from_block": last_block // 2, "limit": MAX_LIMIT}),
        "absent hash": page({"transaction_hash": "0x" + "5a" * 32}),
        "1,000 quiet pools": page({"address": ranked[-1000:], "order": "desc"}),
        "wallet in data": page({"args.user": busy_wallet, "order": "desc"}),
        "time range": page({"from_time": sampled_time}),
        "pool, event that it lacks": page({"address": busy, "event": "Supply"}),
        "unindexed, no match": page({"args.amount0In.gte": 2**200}),
        "quiet pool, all": partial(count_all_rows, events, {"address": quiet}),
        "quiet wallet, all": partial(count_all_rows, events, {"args.to": quiet_wallet}),
        "children, page": child_page({"order": "desc"}),
        "children, by address": child_page({"address": quiet}),
        "children, all": partial(count_all_rows, children, {}),
        "getLogs, 100 blocks": logs([busy], last_block - 100),
        "getLogs, 1,000 pools": logs(ranked[-1000:], last_block - 100),
        "getLogs, quiet pool, all": logs([quiet], pairs[quiet]),
        "stream, quiet pool, all": stream({"address": quiet, "from_block": 0}, last_block),
        "stream, 2,000 blocks": stream({"from_block": last_block - 2000}, last_block),
    }


def measure_requests(chain_url, chain, keys, repeat_count):
    print("\nSingle requests: rows, then the median and the maximum in ms")
    for name, count_rows in list_requests(chain_url, chain, keys).items():
        durations = []
        for _ in range(repeat_count):
            start_time = time.perf_counter()
            row_count = count_rows()
            durations.append(1000 * (time.perf_counter() - start_time))
        print(f"  {name:<28}{row_count:>8}{statistics.median(durations):>9.1f}{max(durations):>9.1f}")
