"""The connection of the commands that call an API server."""

import socket

from chainfill.api_requests import open_response


def test_connection_probes_a_silent_server(testbed):
    url = testbed.start_simulator("tiny").url
    with (
        open_response(url, None, "/control") as response,
        socket.fromfd(response.fileno(), socket.AF_INET, socket.SOCK_STREAM) as connection,
    ):
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) < 10
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL) < 10
