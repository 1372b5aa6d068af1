"""The API keys in RPC URLs and headers appear in no log, response, command line or stored byte."""

import subprocess

import pytest

from chainfill.testbed.http import open_response
from chainfill.testbed.processes import CHAINFILL_COMMAND
from tests.harness.ground_truth import assert_matches_ground_truth

SECRETS = {
    "PASSWORD": "s3cretUserPassword",
    "PATH_KEY": "s3cretPathKey0123456789",
    "HEADER_KEY": "s3cretHeaderKey",
    "QUERY_KEY": "s3cretQueryKey",
}
MARKER = b"s3cret"
PUBLIC_PATHS = (
    "/v1/chains",
    "/v1/chains/sim",
    "/v1/chains/sim/sources",
    "/v1/chains/sim/activity",
    "/v1/cluster",
    "/metrics",
    "/",
)


def add_secrets(simulator):
    """Put variables for all kinds of secret into the endpoint of the written config."""
    (url,) = simulator.chain.get_status()["rpc_urls"]
    secret_url = url.replace("//", "//user:${PASSWORD}@") + "/${PATH_KEY}?apikey=${QUERY_KEY}"
    config = simulator.config_path.read_text()
    assert f'["{url}"]' in config
    entry = f'{{ url = "{secret_url}", headers.X-Api-Key = "${{HEADER_KEY}}" }}'
    simulator.config_path.write_text(config.replace(f'"{url}"', entry))


def assert_no_secret_is_served(indexer):
    for url in indexer.api_urls:
        for path in PUBLIC_PATHS:
            with open_response(url + path) as response:
                assert MARKER not in response.read(), path


@pytest.mark.parametrize("mode", ["run", "cluster"])
def test_failing_provider_leaks_no_secret(testbed, mode):
    simulator = testbed.start_simulator("small,html-errors,cut-bodies", {"chain.block_time": 0.5})
    add_secrets(simulator)
    indexer = testbed.start_indexer(simulator.config_path, mode, environment=SECRETS)
    indexer.wait_for_head()

    for outage in ("http", "reset"):
        simulator.chain.post("provider", outage=outage)
        status = indexer.wait_for_status(lambda status: status["stall_reason"], "a stall reason")
        assert simulator.url.removeprefix("http://") in status["stall_reason"]
        assert_no_secret_is_served(indexer)
        simulator.chain.post("provider", outage="none")
        indexer.wait_for_status(lambda status: not status["stall_reason"], "the end of the stall")
    assert_matches_ground_truth(indexer, simulator.chain)

    assert_no_secret_is_served(indexer)
    for process in indexer.process.list_processes():
        assert MARKER not in " ".join(process.cmdline()).encode()
    indexer.kill()  # A clean exit could delete files that hold secrets.
    paths = [path for path in testbed.directory.rglob("*") if path.is_file()]
    assert indexer.log_path in paths
    assert [path for path in paths if MARKER in path.read_bytes()] == []


@pytest.mark.parametrize(
    "url",
    [
        "{chain_url}/${{PATH_KEY}}?apikey=${{QUERY_KEY}}",
        "ftp://user:${{PASSWORD}}@127.0.0.1/${{PATH_KEY}}",
        "http://user:${{PASSWORD}}@127.0.0.1:port/${{PATH_KEY}}",
        "${{PATH_KEY}}",
    ],
    ids=["wrong_chain_id", "wrong_scheme", "wrong_port", "key_without_url"],
)
def test_start_up_error_leaks_no_secret(testbed, monkeypatch, url):
    url = url.format(chain_url=testbed.start_scripted_chain().url)
    config_path = testbed.write_config(
        f'[chains.main]\nchain_id = 1\nrpc_urls = ["{url}"]\n'
        '[sources.Any]\nevents = ["Ping()"]\nchains.main = { addresses = "*" }\n'
    )
    for name, value in SECRETS.items():
        monkeypatch.setenv(name, value)

    command = [*CHAINFILL_COMMAND, *testbed.create_indexer(config_path).arguments]
    result = subprocess.run(command, capture_output=True, timeout=90)

    assert result.returncode > 0
    assert b"main" in result.stderr
    assert MARKER not in result.stdout + result.stderr
