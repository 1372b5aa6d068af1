"""Expected failures of docs/known-issues.md: handovers, and the provider's rate across coordinators."""

import asyncio
import random
import time
from bisect import bisect_left
from collections import deque
from pathlib import Path

from chainfill.coordinator.leadership.handover import PROBE_COUNT, HandoverPolicy
from chainfill.coordinator.leadership.probes import PROBE_INTERVAL_SECONDS, PROBE_TIMEOUT_SECONDS, Prober
from chainfill.model.config import parse_config
from chainfill.rpc.transport.http import RpcTransport, TransportError, classify_http_error
from tests.harness.known_issues import check_expected, mark_known_issue

RATE_LIMITED_CONFIG = """
[chains.test]
chain_id = 1
rpc_urls = [{ url = "http://127.0.0.1:1", max_requests_per_second = 4 }]

[sources.Token]
events = ["Ping()"]
chains.test.addresses = "*"
"""


@mark_known_issue("Each probe has a rate limiter of its own")
def test_handover_probes_of_three_coordinators_stay_within_the_rate_limit(virtual_loop):
    chain, call_times = parse_config(RATE_LIMITED_CONFIG, Path()).chains["test"], []

    async def refuse_request(*_arguments, **_options):
        call_times.append(time.monotonic())
        raise TransportError(classify_http_error(503, "Service Unavailable", 0.0))

    async def run_probes():
        async with RpcTransport() as transport, asyncio.TaskGroup() as group:
            transport.post = refuse_request
            for _ in range(3):
                Prober(transport, group, lambda: 0.0).set_chains({chain.definition.key: chain})

    virtual_loop.run_until_complete(run_probes())

    peak_count = max(bisect_left(call_times, start + 1) - index for index, start in enumerate(call_times))
    check_expected(peak_count <= 4, f"{peak_count} calls in one second, at max_requests_per_second = 4")


@mark_known_issue("Three probes of each coordinator are compared again after each probe, so chance suffices")
def test_provider_that_delays_half_of_all_responses_causes_no_handover():
    generator, policy = random.Random(1), HandoverPolicy()
    policy.start_term("test-1", False, 0.0)
    probes = {name: deque(maxlen=PROBE_COUNT) for name in ("leader", "a", "b")}
    for step in range(1_500):
        for seconds in probes.values():
            if policy.probed_chain:
                seconds.append(generator.choice([0.01, PROBE_TIMEOUT_SECONDS]))
            else:
                seconds.clear()
        now, peer_seconds = step * PROBE_INTERVAL_SECONDS, {name: probes[name] for name in "ab"}
        policy.update_policy({"test-1": 0.1}, probes["leader"], peer_seconds, 0.1, now)
        check_expected(not policy.handovers, f"the chain was handed over after {now:.0f} s")
