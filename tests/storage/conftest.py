import secrets

import pytest

from chainfill.settings import DirectoryLocation
from chainfill.storage import ObjectStore
from tests.storage.garage import run_garage


@pytest.fixture(scope="session")
def garage_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("garage")


@pytest.fixture(scope="session")
def garage(garage_directory):
    with run_garage(garage_directory) as location:
        yield location


@pytest.fixture(params=["directory", "garage"])
def objects(request, tmp_path):
    if request.param == "garage":
        return ObjectStore.open(request.getfixturevalue("garage"))
    return ObjectStore.open(DirectoryLocation(tmp_path / "store"))


@pytest.fixture
def prefix():
    """Separates the tests that share the bucket."""
    return secrets.token_hex(8)
