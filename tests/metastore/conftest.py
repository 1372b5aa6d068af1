import dataclasses
import secrets

import pytest

from chainfill.metastore.connect import create_metadata_store
from chainfill.settings import SqliteLocation
from tests.supervisor.nodes import NodeCluster


@pytest.fixture(scope="module")
def etcd_location(module_testbed):
    return NodeCluster(module_testbed, peer_count=1).start().peers[0].stores.metadata


@pytest.fixture(
    params=["sqlite", pytest.param("etcd", marks=[pytest.mark.slow, pytest.mark.xdist_group("etcd")])]
)
def create_location(request, tmp_path):
    """Returns the location of a new, empty store of each kind."""
    if request.param == "sqlite":
        return lambda: SqliteLocation(tmp_path / f"{secrets.token_hex(4)}.sqlite")
    location = request.getfixturevalue("etcd_location")
    return lambda: dataclasses.replace(location, key_prefix=f"{secrets.token_hex(4)}/")


@pytest.fixture
def location(create_location):
    return create_location()


@pytest.fixture
async def store(location):
    async with create_metadata_store(location) as store:
        yield store


@pytest.fixture
async def other_store(location):
    """A second client of the same store."""
    async with create_metadata_store(location) as store:
        yield store
