import pytest

from chainfill.metastore.connect import create_metadata_store
from chainfill.settings import SqliteLocation
from tests.supervisor.config_steps import ConfigSteps


@pytest.fixture
async def config_steps(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        yield ConfigSteps(store)
