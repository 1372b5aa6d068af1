"""A server that cannot confine SQL runs it only while it serves nobody but its own machine."""

import pytest

from chainfill.api.auth import keys
from tests.api.test_access import build_headers, wait_for_response

QUERY = "SELECT count(*) > 0 FROM Pool_Swap WHERE log_index > 0"


@pytest.mark.slow
async def test_sql_without_libseccomp_is_refused_once_there_are_keys(
    deployment, server, tmp_path, monkeypatch
):
    (directory := tmp_path / "modules").mkdir()
    (directory / "pyseccomp.py").write_text('raise RuntimeError("Unable to find libseccomp")')
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    assert (await server.get("/v1/sql", method="POST", body={"query": QUERY}))["rows"] == [[True]]

    token = await keys.create_key(deployment.store, "alice", 1000, 1)
    await wait_for_response(server, 200, token)
    for body in ({"query": QUERY}, {"query": QUERY, "format": "csv"}):
        error = await server.get_error("/v1/sql", 503, method="POST", body=body, headers=build_headers(token))
        assert "libseccomp" in error["message"]
