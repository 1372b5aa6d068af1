"""The forecast of the calls at the head, against those that the simulator has counted in 72 s.

With a subscription, the full header of each block is added to the count.
"""

from types import SimpleNamespace

import pytest
from msgspec import UNSET

from chainfill.ingest.forecast.costs import SECONDS_PER_DAY, _estimate_head_calls


@pytest.mark.parametrize(
    ("block_seconds", "chain_id", "has_subscription", "calls_per_second"),
    [
        (0.1, 424242, False, 27.33),
        (0.2, 424242, False, 13.07),
        (0.2, 56, False, 12.67),
        (0.25, 42161, False, 11.65),
        (0.25, 42161, True, 8.81 + 4),
        (1, 424242, False, 5.03),
        (2, 424242, False, 3.19),
        (2, 8453, False, 3.19),
        (2, 8453, True, 1.83 + 1 / 2),
        (12, 1, False, 0.79),
        (12, 1, True, 0.99 + 1 / 12),
    ],
)
def test_expected_calls_are_near_the_measured_ones(
    block_seconds, chain_id, has_subscription, calls_per_second
):
    endpoint = SimpleNamespace(websocket_url="ws://node" if has_subscription else UNSET)
    chain = SimpleNamespace(definition=SimpleNamespace(chain_id=chain_id), endpoints=[endpoint])
    survey = SimpleNamespace(block_seconds=block_seconds, bloom_match_share=1, receipt_call_count=1)
    expected = sum(item.expected for item in _estimate_head_calls(chain, survey).values())
    assert expected / SECONDS_PER_DAY == pytest.approx(calls_per_second, rel=0.1)
