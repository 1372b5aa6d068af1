"""Clients of log filters and log subscriptions that check what they receive."""

import asyncio

import aiohttp

from tests.harness.waiting import wait_until_async


class CallError(Exception):
    def __init__(self, error):
        super().__init__(error)
        self.code, self.message, self.data = error["code"], error["message"], error.get("data")


def build_call(method, *params):
    return {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}


def get_result(reply):
    if "error" in reply:
        raise CallError(reply["error"])
    return reply["result"]


async def call_rpc(server, method, *params, **options):
    return get_result(await server.get("rpc", method="POST", body=build_call(method, *params), **options))


class LogList:
    """What a client holds. A removed log must be its newest one, with the content that it was sent with."""

    def __init__(self):
        self.logs, self.removed = [], []

    def apply_logs(self, logs):
        for log in logs:
            if log["removed"]:
                assert self.logs.pop() == {**log, "removed": False}
                self.removed.append(log)
            else:
                self.logs.append(log)
        return logs

    async def read_history(self, server, log_filter):
        """Start with the result of `eth_getLogs`, as a bot does beside a watch without `fromBlock`."""
        self.logs = await call_rpc(server, "eth_getLogs", log_filter)

    async def wait_for_logs(self, expected):
        async def has_expected_logs():
            await self.receive_logs()
            return self.logs == expected

        await wait_until_async(has_expected_logs, timeout=30)


class FilterClient(LogList):
    """Each poll goes to the next server."""

    @classmethod
    async def create(cls, servers, log_filter, **options):
        client = cls()
        client.servers, client.options = list(servers), options
        client.id = await call_rpc(servers[0], "eth_newFilter", log_filter, **options)
        return client

    async def call(self, method):
        self.servers.append(self.servers.pop(0))
        return await call_rpc(self.servers[0], method, self.id, **self.options)

    async def receive_logs(self):
        return self.apply_logs(await self.call("eth_getFilterChanges"))


class SocketClient(LogList):
    @classmethod
    async def connect(cls, server, **options):
        client = cls()
        client.socket = await server.session.ws_connect(f"{server.chain_url}/rpc", **options)
        client._replies, client._ids = asyncio.Queue(), set()
        client.closure = asyncio.create_task(client._read_messages())
        return client

    @classmethod
    async def create(cls, servers, log_filter, **options):
        client = await cls.connect(servers[0], **options)
        client.id = await client.call("eth_subscribe", "logs", log_filter)
        return client

    async def _read_messages(self):
        """Return the code and the reason of the close frame."""
        while (message := await self.socket.receive()).type is aiohttp.WSMsgType.TEXT:
            if "method" in (body := message.json()):
                assert body["params"]["subscription"] in self._ids, "a notification preceded its id"
                self.apply_logs([body["params"]["result"]])
            else:
                self._ids.add(str(body.get("result")))
                self._replies.put_nowait(body)
        return message.data, message.extra

    async def call(self, method, *params):
        await self.socket.send_json(build_call(method, *params))
        return await self.receive_result()

    async def receive_result(self):
        return get_result(await asyncio.wait_for(self._replies.get(), 30))

    async def receive_logs(self):
        if self.closure.done():
            raise CallError({"code": -32000, "message": self.closure.result()[1].partition(":")[0]})
