"""Reads new blocks as the head follower does, with one `HeadReader` for each `ChainClient`."""

import weakref

from chainfill.ingest.head.reader import HeadReader, HeadRequest

_READERS = weakref.WeakKeyDictionary()


def get_head_reader(client):
    if client not in _READERS:
        _READERS[client] = HeadReader(client)
    return _READERS[client]


async def read_head_blocks(client, headers, log_filter, endpoint_index=0, **options):
    return await get_head_reader(client).fetch_logs(
        HeadRequest(headers, log_filter, **options), endpoint_index
    )


async def fetch_head_logs(client, headers, log_filter, endpoint_index):
    return (await read_head_blocks(client, headers, log_filter, endpoint_index)).logs
