import pytest

from chainfill.api import responses
from tests.api.deployment import Deployment


@pytest.fixture
async def deployment(tmp_path, monkeypatch):
    monkeypatch.setattr(responses, "ROWS_PER_SLICE", 2)
    async with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def leader(deployment):
    return deployment.leader


@pytest.fixture
async def server(deployment, leader):
    """A live chain: blocks 0 to 100 are finalized, and 101 to 110 are not."""
    await leader.save_blocks(0, 49)
    await leader.save_blocks(50, 100)
    await leader.mine_blocks(10)
    server = await deployment.start_server()
    await server.wait_for_status(state="live")
    return server
