from types import SimpleNamespace

import pytest

from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.stored_config import apply_config
from chainfill.model.config.model import ChainConfig, Config, Endpoint
from chainfill.runtime.redaction import redact_text
from tests.rpc.fake_provider import DEFINITION


@pytest.mark.slow
async def test_secrets_of_an_applied_config_are_removed_from_the_log(store):
    endpoint = Endpoint(
        "https://host/applied-path", "host", headers=(("Authorization", "Bearer applied-token"),)
    )
    await apply_config(store, bytes(32), Config({"test": ChainConfig(DEFINITION, (endpoint,))}))
    await ActiveConfig.open(store, SimpleNamespace(config_key=bytes(32), node="a"), Config({}))
    assert redact_text(f"{endpoint.url} refused applied-token") == "host refused ***"
