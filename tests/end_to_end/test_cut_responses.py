"""A body that the end of the server cuts is an error, also without chunked encoding."""

import json
import signal
import socket

import psutil
import pytest

from chainfill.testbed.processes import is_running
from chainfill.testbed.waiting import wait_until

SQL_BODY = json.dumps({"query": "FROM events", "format": "csv", "to_block": "finalized"})
REQUESTS = {
    "events": "GET /v1/chains/sim/events?format=ndjson&to_block=19000 HTTP/1.0\r\nHost: localhost\r\n\r\n",
    "sql": f"POST /v1/sql HTTP/1.0\r\nHost: localhost\r\nContent-Length: {len(SQL_BODY)}\r\n\r\n{SQL_BODY}",
}


@pytest.fixture(scope="module")
def indexer(module_testbed):
    simulator = module_testbed.start_simulator("small")
    return module_testbed.start_indexer(simulator.config_path)


def open_export(indexer, route):
    indexer.wait_for_head()
    connection = socket.create_connection(("127.0.0.1", indexer.port), timeout=60)
    connection.sendall(REQUESTS[route].encode())
    with connection:
        file = connection.makefile("rb")
    assert b" 200 " in file.readline()
    return file


@pytest.mark.xdist_group("cut_responses")
@pytest.mark.parametrize("route", REQUESTS)
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_export_to_an_http_1_0_proxy_is_reset_when_the_server_ends(indexer, route, signal_number):
    with open_export(indexer, route) as file:
        processes = [psutil.Process(entry["pid"]) for entry in indexer.list_processes("api")]
        indexer.signal_processes("api", signal_number=signal_number)
        wait_until(lambda: not any(map(is_running, processes)), "the API processes to end")
        with pytest.raises(ConnectionResetError):
            file.read()


@pytest.mark.xdist_group("cut_responses")
@pytest.mark.parametrize("route", REQUESTS)
def test_complete_export_to_an_http_1_0_proxy_ends_without_a_reset(indexer, route):
    with open_export(indexer, route) as file:
        body = file.read().partition(b"\r\n\r\n")[2]
    assert len(body.splitlines()) > 150_000
    assert body.endswith(b"\n")
