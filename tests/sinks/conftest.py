import pytest

from chainfill.testbed.postgres import PostgresServer
from tests.sinks.postgres_copy import PostgresCopy


@pytest.fixture
def copy(testbed):
    with PostgresServer(testbed.directory) as server:
        postgres_copy = PostgresCopy(server, testbed.directory)
        yield postgres_copy
        postgres_copy.kill_sinks()
