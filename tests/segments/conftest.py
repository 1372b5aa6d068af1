import secrets

import pytest

from chainfill.segments import ObjectStore
from chainfill.settings import DirectoryLocation
from tests.segments.garage import run_garage


@pytest.fixture(scope="session")
def garage(tmp_path_factory):
    with run_garage(tmp_path_factory.mktemp("garage")) as location:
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
