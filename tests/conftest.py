"""Fixtures shared by all test packages."""

from pathlib import Path

import pytest

REAL_DATA_DIRECTORY = Path(__file__).resolve().parents[2] / "shared" / "data"


@pytest.fixture(scope="session")
def real_data_directory():
    """Recorded provider responses and third-party ABIs, which are not part of the repository."""
    if not REAL_DATA_DIRECTORY.is_dir():
        pytest.skip(f"{REAL_DATA_DIRECTORY} does not exist")
    return REAL_DATA_DIRECTORY
