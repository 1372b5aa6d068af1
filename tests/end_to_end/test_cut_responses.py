"""A body that the end of the server cuts is an error, also without chunked encoding."""

import contextlib
import http.client
import json
import signal
import socket
import subprocess
import urllib.request
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

import psutil
import pyarrow as pa
import pytest

from chainfill.testbed.processes import CHAINFILL_COMMAND, is_running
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


@contextlib.contextmanager
def serve_proxy(upstream_port, max_response_bytes=None, edit_response=bytes):
    """Yield the URL of an HTTP/1.0 proxy that ends each response without a reset, even a cut one."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
            with socket.create_connection(("127.0.0.1", upstream_port), timeout=60) as connection:
                connection.sendall(f"{self.command} {self.path} HTTP/1.0\r\n{headers}\r\n".encode() + body)
                with connection.makefile("rb") as file:
                    self.wfile.write(edit_response(file.read(max_response_bytes)))

        def do_POST(self):
            self.do_GET()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def run_export(indexer, path, options, max_response_bytes=None):
    indexer.wait_for_head()
    with serve_proxy(indexer.port, max_response_bytes) as url:
        command = [*CHAINFILL_COMMAND, "export", path, "--url", url, "--to-block", "5000", *options]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


@pytest.mark.xdist_group("cut_responses")
@pytest.mark.parametrize("options", [[], ["--sql", "FROM events ORDER BY ALL"]], ids=list(REQUESTS))
def test_export_command_detects_a_cut_that_a_proxy_hides(indexer, tmp_path, options):
    path = tmp_path / "events.ndjson"

    result = run_export(indexer, path, options, 100_000)
    assert result.returncode == 1 and "ended its response early" in result.stderr
    assert not path.exists()
    assert run_export(indexer, path, options).returncode == 0
    rows = list(map(json.loads, path.read_bytes().splitlines()))
    assert len(rows) == len(indexer.api.list_events(to_block=5000))


@pytest.mark.xdist_group("cut_responses")
def test_export_command_gets_a_late_error_through_a_proxy(indexer, tmp_path):
    query = "SELECT if(range < 5000000, range, error('late failure')) FROM range(6000000)"

    result = run_export(indexer, path := tmp_path / "result.csv", ["--sql", query])

    assert result.returncode == 1 and "late failure" in result.stderr
    assert not path.exists()


def drop_last_arrow_batch(response):
    """What remains is a valid Arrow stream, since its end marker is optional."""
    head, separator, body = response.partition(b"\r\n\r\n")
    if b"arrow.stream" not in head:
        return response
    source = pa.BufferReader(body)
    message_ends = [source.tell() for _ in pa.ipc.MessageReader.open_stream(source)]
    return head + separator + body[: message_ends[max(0, len(message_ends) - 2)]]


@pytest.mark.xdist_group("cut_responses")
def test_verify_takes_no_export_that_was_cut_between_two_batches_for_the_stored_events(indexer):
    def run_verify(edit_response):
        with serve_proxy(indexer.port, edit_response=edit_response) as url:
            command = [*CHAINFILL_COMMAND, "verify", indexer.config_path, "--url", url]
            command += ["--from-block", "4000", "--to-block", "5000"]
            return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)

    indexer.wait_for_head()
    result = run_verify(drop_last_arrow_batch)
    assert result.returncode and "ended its response early" in result.stderr
    assert "chainfill repair" not in result.stdout
    assert run_verify(bytes).returncode == 0


@pytest.mark.xdist_group("cut_responses")
@pytest.mark.xfail(strict=True, reason="A line format has no end that the server could leave out")
def test_client_without_an_end_marker_detects_a_cut_that_a_proxy_hides(indexer):
    indexer.wait_for_head()
    with (
        serve_proxy(indexer.port, 100_000) as url,
        urllib.request.urlopen(f"{url}/v1/chains/sim/events?format=csv&to_block=5000") as response,
        pytest.raises((OSError, http.client.HTTPException)),
    ):
        response.read()
