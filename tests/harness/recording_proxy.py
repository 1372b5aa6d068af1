"""A JSON-RPC proxy that records the range queries of `eth_getLogs`."""

import json
import threading
from collections import defaultdict

from chainfill.rpc.endpoints.limits import is_round_count
from chainfill.testbed.http import request_json
from tests.harness.scripted_chain import start_rpc_server


class RecordingProxy:
    def __init__(self, upstream_url):
        self.cap_check_log_count = 0
        """The logs of the narrower queries that followed a response with a round or a new largest count."""
        self._upstream_url = upstream_url
        self._lock = threading.Lock()
        self._suspect_ranges = defaultdict(list)
        """By filter, the blocks of such responses that no narrower query has followed."""
        self._max_log_count = self._previous_max_log_count = 0
        self._server = start_rpc_server(self)
        self.url = f"http://127.0.0.1:{self._server.server_port}"

    def close(self):
        self._server.shutdown()
        self._server.server_close()

    def reset_count(self):
        self.cap_check_log_count, self._previous_max_log_count = 0, self._max_log_count

    def answer(self, request):
        response = request_json(self._upstream_url, body=request)
        if request["method"] == "eth_getLogs" and "result" in response and "toBlock" in request["params"][0]:
            with self._lock:
                self._record_response(request["params"][0], len(response["result"]))
        return response

    def _record_response(self, query, log_count):
        ranges = self._suspect_ranges[json.dumps([query.get("address"), query.get("topics")])]
        first_block, last_block = int(query["fromBlock"], 16), int(query["toBlock"], 16)
        if wider := [blocks for blocks in ranges if first_block in blocks and last_block + 1 in blocks]:
            ranges.remove(wider[0])
            self.cap_check_log_count += log_count
        elif is_round_count(log_count) or log_count >= self._previous_max_log_count:
            ranges.append(range(first_block, last_block + 1))
        self._max_log_count = max(self._max_log_count, log_count)
