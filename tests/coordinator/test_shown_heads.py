"""Which responses of an endpoint count as evidence of several backends."""

from types import SimpleNamespace

import pytest

from chainfill.coordinator.head.shown_heads import HeadSource


def create_header(number):
    return SimpleNamespace(number=number, hash=bytes([number]), parent_hash=bytes([number - 1]))


def poll_head(source, number, now):
    source.record_head(
        create_header(number), now - 0.1, now, lambda header, head: header.number < head.number
    )


@pytest.mark.parametrize("has_lagging_backend", [False, True])
def test_head_that_a_worker_saw_first_is_a_regression_only_after_a_later_lower_head(has_lagging_backend):
    source = HeadSource("node", 0)
    for number in (10, 20):
        poll_head(source, number, now=number)
        source.record_reported_head(create_header(number + 2), now=number + 1)
        if has_lagging_backend:
            poll_head(source, number, now=number + 2)
        poll_head(source, number + 2, now=number + 3)
    assert source.is_gateway(25) == has_lagging_backend
