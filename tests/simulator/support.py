"""A simulator process, and a plain JSON-RPC client that uses none of the simulator's code."""

import json
import subprocess
import sys
from contextlib import contextmanager
from http.client import HTTPConnection
from urllib.parse import urlencode

COMMAND = [sys.executable, "-m", "chainfill.simulator"]


def build_call(method, *params):
    return {"jsonrpc": "2.0", "id": 1, "method": method, "params": list(params)}


def build_logs_call(first_block, last_block, **fields):
    return build_call("eth_getLogs", {"fromBlock": hex(first_block), "toBlock": hex(last_block)} | fields)


class Simulator:
    def __init__(self, process):
        self.process = process
        line = process.stdout.readline()
        assert line.startswith("Simulator ready at http://"), line
        self.url = line.split()[-1]

    def send_request(self, path, body=None, headers=None, timeout=60):
        """Each request has its own connection, so that requests spread over the nodes."""
        connection = HTTPConnection(self.url.removeprefix("http://"), timeout=timeout)
        try:
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request("GET" if body is None else "POST", path, payload, headers or {})
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        finally:
            connection.close()

    def control(self, path="", body=None, chain="sim", **query):
        status, _, text = self.send_request(f"/control/{chain}{path}?{urlencode(query, doseq=True)}", body)
        assert status == 200, text
        return json.loads(text)

    def apply_action(self, action, **fields):
        return self.control("/actions", {"action": action} | fields)

    def set_provider(self, **fields):
        return self.control("/provider", fields)

    def send_rpc(self, body, path="/"):
        return json.loads(self.send_request(path, body)[2])

    def call(self, method, *params, path="/"):
        return self.send_rpc(build_call(method, *params), path)["result"]

    def get_logs(self, first_block, last_block, **fields):
        return self.send_rpc(build_logs_call(first_block, last_block, **fields))["result"]

    def get_block(self, block, full=False):
        return self.call("eth_getBlockByNumber", hex(block) if isinstance(block, int) else block, full)


@contextmanager
def start_simulator(*options):
    command = [*COMMAND, "--profile=small", "--port=0", "--set=chain.block_time=0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield Simulator(process)
        finally:
            process.terminate()
