"""A JSON-RPC proxy that records the range queries of `eth_getLogs`."""

import json
import threading
from collections import defaultdict

from chainfill.testbed.http import request_json
from tests.harness.scripted_chain import start_rpc_server


class RecordingProxy:
    def __init__(self, upstream_url):
        self.cap_check_log_count = 0
        """The logs of the narrower queries that have repeated a response, at most its count for each."""
        self.served_positions = set()
        """The block numbers and log indexes of the logs that range queries have returned."""
        self._upstream_url = upstream_url
        self._lock = threading.Lock()
        self._unrepeated_counts = defaultdict(dict)
        """By filter and range, of the responses since the last reset."""
        self._server = start_rpc_server(self)
        self.url = f"http://127.0.0.1:{self._server.server_port}"

    def close(self):
        self._server.shutdown()
        self._server.server_close()

    def reset_count(self):
        self.cap_check_log_count, self._unrepeated_counts = 0, defaultdict(dict)
        self.served_positions = set()

    def answer(self, request):
        response = request_json(self._upstream_url, body=request)
        if request["method"] == "eth_getLogs" and "result" in response and "toBlock" in request["params"][0]:
            with self._lock:
                self._record_response(request["params"][0], len(response["result"]))
                self.served_positions.update(
                    (int(log["blockNumber"], 16), int(log["logIndex"], 16)) for log in response["result"]
                )
        return response

    def _record_response(self, query, log_count):
        unrepeated = self._unrepeated_counts[json.dumps([query.get("address"), query.get("topics")])]
        first_block, last_block = int(query["fromBlock"], 16), int(query["toBlock"], 16)
        for blocks, count in unrepeated.items():
            if first_block in blocks and last_block + 1 in blocks and count:
                unrepeated[blocks] -= min(count, log_count)
                self.cap_check_log_count += min(count, log_count)
                break
        unrepeated[range(first_block, last_block + 1)] = log_count
