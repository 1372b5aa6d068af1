import pytest

from chainfill.runtime.hedging import Hedger


@pytest.fixture
def without_hedges(monkeypatch):
    """For tests that count calls in real time, where a pause of the process makes a request overdue."""
    monkeypatch.setattr(Hedger, "run_request", lambda _, request, *__: request)
