import contextlib
import secrets

import pytest

from chainfill.settings import DirectoryLocation
from chainfill.storage.object_store.factory import open_object_store
from tests.storage.garage import run_garage
from tests.storage.storage_nodes import StorageCluster


@pytest.fixture(scope="session")
def garage_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("garage")


@pytest.fixture(scope="session")
def garage(garage_directory):
    with run_garage(garage_directory) as location:
        yield location


@pytest.fixture(params=["directory", "garage", "direct"])
async def objects(request, tmp_path, garage):
    if request.param == "direct":
        async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
            await cluster.start_nodes("abc")
            yield cluster.objects
    else:
        yield open_object_store(
            garage if request.param == "garage" else DirectoryLocation(tmp_path / "store")
        )


@pytest.fixture
def prefix():
    """Separates the tests that share the bucket."""
    return secrets.token_hex(8)
