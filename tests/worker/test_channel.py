import asyncio
from contextlib import closing
from unittest.mock import Mock

from chainfill.protocol import LEADER_DECODER, WORKER_DECODER, Channel, Heartbeat, TaskStatus


async def test_frame_keeps_only_the_last_status_of_each_task():
    frames = asyncio.Queue()
    messages = [TaskStatus("a", 1, 9), TaskStatus("b", 11, 19), Heartbeat(3, None), Heartbeat(3, None)]
    with closing(Channel(Mock(send_bytes=frames.put), LEADER_DECODER)) as channel:
        for message in messages:
            channel.send_later(message, 3600)
        channel.send(TaskStatus("a", 2, 5))
        assert WORKER_DECODER.decode(await frames.get()) == [*messages[1:], TaskStatus("a", 2, 5)]
