import asyncio
import gc
import ssl
import weakref

import numpy as np
import trustme
import uvloop

from chainfill.query.readers.task_connection import TaskConnection


async def receive_over_tls():
    """Return weak references to both ends, and to the buffer of the message."""
    authority, loop = trustme.CA(), asyncio.get_running_loop()
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("127.0.0.1").configure_cert(server_context)
    client_context = ssl.create_default_context()
    authority.configure_trust(client_context)
    sender = TaskConnection()
    server = await loop.create_server([sender].pop, "127.0.0.1", 0, ssl=server_context)
    address = server.sockets[0].getsockname()
    _, receiver = await loop.create_connection(TaskConnection, *address, ssl=client_context)
    receiver.send_message("request")
    assert await sender.receive_message() == "request"
    sender.send_message(np.arange(1000))
    assert (await receiver.receive_message()).sum() == 499_500
    receiver.transport.abort()
    await asyncio.gather(sender.closed, receiver.closed)
    receiver.transport.abort()
    receiver.send_message("dropped")
    server.close()
    return [weakref.ref(item) for item in (sender, receiver, receiver._received_frame.result().obj)]


def test_closed_connection_frees_its_message_without_the_garbage_collector():
    gc.disable()
    try:
        assert [reference() for reference in uvloop.run(receive_over_tls())] == [None] * 3
    finally:
        gc.enable()
