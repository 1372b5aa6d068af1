import pytest

from chainfill.api import context


@pytest.mark.parametrize(
    ("process_count", "queue_length", "expected_count"), [(2, 0, 1), (1, 0, 0), (2, 1, 0)]
)
async def test_busy_process_closes_one_connection_per_interval_if_it_has_peers(
    deployment, monkeypatch, process_count, queue_length, expected_count
):
    server = await deployment.start_server(api_process_count=process_count)
    monkeypatch.setattr(context, "MIN_REBALANCED_QUEUE_LENGTH", queue_length)
    monkeypatch.setattr(context, "REBALANCE_INTERVAL_SECONDS", 3600)
    responses = [await server.request("/healthz") for _ in range(3)]
    assert [response.headers.get("Connection") for response in responses].count("close") == expected_count
