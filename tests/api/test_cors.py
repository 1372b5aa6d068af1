import pytest

from chainfill.model.config.errors import ConfigError
from tests.api.scripted_leader import build_config


def load_config(origin):
    return build_config(f'[api]\npublic = true\ncors_origins = ["{origin}"]\n')


@pytest.mark.slow
async def test_origin_from_an_address_bar_can_read_the_range_of_a_sql_export(deployment):
    server = await deployment.start_server(load_config("https://App.example:443/"))
    body = {"query": "SELECT 1", "format": "csv"}
    async with server.request("/v1/sql", "POST", {"Origin": "https://app.example"}, body) as response:
        assert response.headers["Access-Control-Allow-Origin"] == "https://app.example"
        own_names = {name for name in response.headers if name.startswith("Chainfill-")}
        assert own_names == {"Chainfill-To-Blocks"}
        assert own_names <= set(response.headers["Access-Control-Expose-Headers"].split(", "))


@pytest.mark.parametrize("origin", ["*", "null", "http://[::1]:5173", "chrome-extension://abc"])
def test_valid_origin_is_kept(origin):
    assert load_config(origin).api.cors_origins == (origin,)


@pytest.mark.parametrize("origin", ["app.example", "https://app.example/page", "https://*.example"])
def test_origin_that_cannot_match_is_a_config_error(origin):
    with pytest.raises(ConfigError, match="cors_origins"):
        load_config(origin)
