"""Reads new blocks as the head follower does, with one `HeadReader` for each `ChainClient`."""

import weakref

from chainfill.ingest.head.reader import HeadReader

_READERS = weakref.WeakKeyDictionary()


def get_head_reader(client):
    if client not in _READERS:
        _READERS[client] = HeadReader(client)
    return _READERS[client]


async def fetch_head_logs(client, headers, log_filter, endpoint_index):
    return await get_head_reader(client).fetch_logs(headers, log_filter, endpoint_index)


async def poll_head(client):
    get_head_reader(client).start_due_checks(0)
    return await client.get_header("latest", 0)
