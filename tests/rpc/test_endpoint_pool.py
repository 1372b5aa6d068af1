"""The pool's decisions, in simulated time."""

import msgspec
import pytest

from chainfill.model.config.model import ChainConfig, Endpoint
from chainfill.rpc.endpoints.findings import AdmissionReport, Finding, HistoryReport, Workaround
from chainfill.rpc.endpoints.limits import INFERRED_LIMIT_LIFETIME
from chainfill.rpc.endpoints.observations import HeadBlock, ProbedLimit
from chainfill.rpc.endpoints.outcomes import Dimension
from chainfill.rpc.endpoints.permits import (
    HEAD_PRIORITY,
    CallPurpose,
    ExchangeReport,
    ObservationReport,
    Outcome,
    PermitRequest,
    ProbeReport,
    QueryShape,
)
from chainfill.rpc.endpoints.pool import PERMIT_LIFETIME, PROBE_TIMEOUT, EndpointPool
from tests.harness.known_issues import KnownIssueError, mark_known_issue
from tests.rpc.fake_provider import DEFINITION


def build_chain(name="test", endpoint_count=1, **options):
    endpoints = tuple(
        Endpoint(f"http://{name}/{index}", f"e{index}", **options) for index in range(endpoint_count)
    )
    return ChainConfig(msgspec.structs.replace(DEFINITION, name=name), endpoints)


def build_pruning_report(history_start):
    return AdmissionReport(Finding(history_start - 1, "it is pruned", history_start=history_start))


class Driver:
    def __init__(self, *chains):
        self.pool = EndpointPool({chain.definition.name: chain for chain in chains})
        self.now = 0.0
        for chain in chains:
            for index in range(len(chain.endpoints)):
                name = chain.definition.name
                self.finish_probe(
                    AdmissionReport(history=HistoryReport(admitted_through=0)),
                    chain=name,
                    endpoint_index=index,
                )
                self.observe(HeadBlock(10**6), chain=name, endpoint_index=index)

    def enqueue(self, priority=0, chain="test", **fields):
        return self.pool.enqueue(PermitRequest(chain, priority, **fields), self.now)

    def collect_permits(self, permit_count=1):
        permits = []
        while True:
            granted, next_time = self.pool.dispatch(self.now)
            permits += granted
            if len(permits) >= permit_count:
                return permits
            self.now = next_time

    def acquire(self, priority=0, **fields):
        self.enqueue(priority, **fields)
        return self.collect_permits()[0]

    def report(self, chain="test", endpoint_index=0, **fields):
        self.pool.record_report(ExchangeReport(chain, endpoint_index, **fields), self.now)

    def observe(self, *observations, chain="test", endpoint_index=0):
        self._record_observations(ObservationReport(chain, endpoint_index, observations))

    def finish_probe(self, *observations, chain="test", endpoint_index=0):
        self._record_observations(ProbeReport(chain, endpoint_index, observations=observations))

    def _record_observations(self, report):
        """After a finding, the endpoint passes the admission that the finding has made necessary."""
        self.pool.record_report(report, self.now)
        if any(isinstance(item, AdmissionReport) and item.finding for item in report.observations):
            epoch = self.pool.describe_endpoints(report.chain)[report.endpoint_index].limits.admission.epoch
            admission = AdmissionReport(history=HistoryReport(admitted_through=0), epoch=epoch)
            self.observe(admission, chain=report.chain, endpoint_index=report.endpoint_index)

    def finish(self, permit, outcome=Outcome.SUCCESS, **fields):
        fields |= {"permit_id": permit.permit_id, "outcome": outcome, "call_count": 1}
        self.report(endpoint_index=permit.endpoint_index, **fields)


@pytest.mark.parametrize(("backfill_count", "expected_head_count"), [(0, 200), (200, 160)])
def test_head_gets_the_rate_that_the_backfill_leaves_unused(backfill_count, expected_head_count):
    driver = Driver(build_chain(max_requests_per_second=10))
    head_tickets = {driver.enqueue(HEAD_PRIORITY, endpoint_index=0) for _ in range(200)}
    for _ in range(backfill_count):
        driver.enqueue()
    head_count = sum(permit.permit_id in head_tickets for permit in driver.collect_permits(200))
    assert (head_count, driver.now) == pytest.approx((expected_head_count, 20), rel=0.02)


@pytest.mark.parametrize("priority", [HEAD_PRIORITY, 0], ids=["head", "lowest block"])
@pytest.mark.parametrize("rate", [10, 40, 200])
def test_batch_does_not_starve_behind_later_single_calls_under_a_configured_rate(rate, priority):
    driver = Driver(build_chain(max_requests_per_second=rate))
    for _ in range(30 * rate):
        driver.enqueue(1_000)
    grant_times = []
    for _ in range(5):
        grant_times += [driver.now for _ in range(2 * rate) for _ in driver.collect_permits()]
        start_time, ticket = driver.now, driver.enqueue(priority, call_count=rate // 4, endpoint_index=0)
        while ticket not in [permit.permit_id for permit in driver.collect_permits()]:
            assert driver.now - start_time < 0.5
    assert len(grant_times) > 0.7 * rate * grant_times[-1]


def test_batch_that_waits_for_one_endpoint_delays_no_call_of_another():
    driver = Driver(build_chain(endpoint_count=2, max_requests_per_second=40))
    for _ in range(400):
        driver.enqueue(1_000)
    driver.collect_permits(160)
    driver.enqueue(HEAD_PRIORITY, call_count=10, endpoint_index=0)
    assert [permit.endpoint_index for permit in driver.collect_permits(5)] == [1] * 5


def test_head_goes_first_then_the_lowest_block():
    driver = Driver(build_chain(max_requests_per_second=5))
    tickets = [driver.enqueue(block) for block in (30, 10, 20)]
    head_ticket = driver.enqueue(HEAD_PRIORITY, endpoint_index=0)
    order = [permit.permit_id for permit in driver.collect_permits(4)]
    assert order == [head_ticket, tickets[1], tickets[2], tickets[0]]


def test_required_recheck_goes_before_the_derived_data_of_lower_blocks():
    driver = Driver(build_chain(max_requests_per_second=5))
    call_ticket = driver.enqueue(1, purpose=CallPurpose.CALLS)
    tickets = [driver.enqueue(block, endpoint_index=0, purpose=CallPurpose.RECHECK) for block in (900, 800)]
    order = [permit.permit_id for permit in driver.collect_permits(3)]
    assert order == [tickets[1], tickets[0], call_ticket]


def test_chains_of_one_account_share_its_rate_evenly():
    options = {"account": "shared", "max_requests_per_second": 10}
    driver = Driver(build_chain("low", **options), build_chain("high", **options))
    low_tickets = {driver.enqueue(block, "low") for block in range(100)}
    for block in range(100):
        driver.enqueue(10**6 + block, "high")
    permits = driver.collect_permits(100)
    assert 9.5 < driver.now < 10.5
    assert 48 <= sum(permit.permit_id in low_tickets for permit in permits) <= 52


def test_a_cap_reaches_the_next_permit_and_survives_a_failover():
    driver = Driver(build_chain())
    driver.finish(driver.acquire(), Outcome.RANGE_TOO_WIDE, query=QueryShape(0, 9_999), stated_limit=2_000)
    assert driver.acquire().limits.max_range == 2_000
    successor = Driver(build_chain())
    successor.pool.import_state(driver.pool.export_state(), 0.0)
    assert successor.pool.get_range_cap("test") == 2_000


def test_an_unstated_range_cap_is_found_and_a_false_one_is_refuted():
    driver = Driver(build_chain())
    driver.finish(driver.acquire(), query=QueryShape(0, 0))

    def run_queries(true_cap):
        refusal_count = 0
        for _ in range(600):
            permit = driver.acquire()
            query = QueryShape(0, min(permit.limits.max_range or 50_000, 50_000) - 1)
            is_refused = query.block_count > true_cap
            refusal_count += is_refused
            outcome = Outcome.RANGE_TOO_WIDE if is_refused else Outcome.SUCCESS
            driver.finish(permit, outcome, query=query, error_signature=7 * is_refused)
        return refusal_count

    assert run_queries(3_333) < 30
    assert 3_200 <= driver.pool.get_range_cap("test") <= 3_333
    run_queries(10**6)
    assert driver.pool.get_range_cap("test") is None


def test_a_probed_limit_replaces_the_guesses_from_the_same_error_and_expires():
    driver = Driver(build_chain())
    default_limits = driver.acquire().limits
    for outcome in (Outcome.RANGE_TOO_WIDE, Outcome.TOO_MANY_ADDRESSES):
        driver.finish(
            driver.acquire(), outcome, query=QueryShape(0, 99, 50), stated_limit=20, error_signature=7
        )
    limits = driver.acquire().limits
    assert (limits.max_range, limits.max_addresses) == (20, 20)

    driver.observe(ProbedLimit(Dimension.TOPIC_COUNT, 20, 7, Outcome.RANGE_TOO_WIDE))
    limits = driver.acquire().limits
    assert (limits.max_range, limits.max_addresses, limits.max_topics) == (
        None,
        default_limits.max_addresses,
        20,
    )

    driver.now += INFERRED_LIMIT_LIFETIME + 1
    assert driver.acquire(HEAD_PRIORITY, endpoint_index=0).limits.max_topics == default_limits.max_topics


def test_probes_are_not_paced_until_the_endpoint_limits_the_rate():
    driver = Driver(build_chain())
    permits = [driver.acquire(endpoint_index=0) for _ in range(10)]
    assert driver.now == 0
    driver.finish(permits[-1], Outcome.RATE_LIMITED, refused_count=1, retry_after=1)
    for _ in range(5):
        driver.acquire(endpoint_index=0)
    assert driver.now > 1.4


def test_a_failure_beside_successes_leaves_the_endpoint_healthy():
    driver = Driver(build_chain())
    for _ in range(10):
        hanging, other = driver.acquire(), driver.acquire()
        driver.now += 1
        driver.finish(other, query=QueryShape(5, 9))
        driver.finish(hanging, Outcome.TIMEOUT, query=QueryShape(0, 4))
    assert driver.pool.describe_endpoints("test")[0].is_healthy


def test_served_query_beside_a_pruning_error_keeps_the_endpoint_healthy():
    driver, query = Driver(build_chain()), QueryShape(0, 99, 1, 0)
    for _ in range(8):
        driver.report(permit_id=driver.acquire().permit_id, outcome=Outcome.UNAVAILABLE, query=query)
        served = {"query": query, "served_ranges": ((0, 99),)}
        driver.report(permit_id=driver.acquire().permit_id, outcome=Outcome.PRUNED, **served)
    assert driver.pool.describe_endpoints("test")[0].is_healthy


def test_a_pruned_endpoint_serves_only_its_history():
    driver = Driver(build_chain(endpoint_count=2))
    driver.finish_probe(build_pruning_report(500))
    assert {driver.acquire(499).endpoint_index for _ in range(6)} == {1}
    assert driver.acquire(500).endpoint_index == 0


def test_stall_reason_names_range_endpoints_and_causes():
    driver = Driver(build_chain(endpoint_count=2))
    driver.finish_probe(build_pruning_report(500))
    driver.finish(driver.acquire(), Outcome.QUOTA_EXCEEDED, error="Payment Required")
    assert driver.acquire(10, last_block=99).endpoint_index == 0  # Headers may outlast the logs.
    driver.enqueue(10, last_block=99, is_log_query=True)
    assert driver.pool.get_stall_reason("test", driver.now + 6) == (
        "no endpoint can serve blocks 10-99 "
        "(e0: its log history starts at about block 500: it is pruned. Add an archive endpoint to rpc_urls,"
        " raise start_block, or set its history_start_block if it has all logs; e1: Payment Required)"
    )


def test_lost_reports_leak_nothing():
    chain = build_chain(endpoint_count=2)
    driver = Driver(chain)
    for _ in range(5):
        driver.acquire(HEAD_PRIORITY, endpoint_index=0)
    driver.now += 1
    assert driver.acquire().endpoint_index == 1
    driver.now += PERMIT_LIFETIME + 1
    for index in (0, 1):
        driver.observe(HeadBlock(1), endpoint_index=index)
    assert driver.acquire().endpoint_index == 0


def test_a_probe_whose_holder_died_is_handed_out_again():
    driver = Driver()
    driver.pool = EndpointPool({"test": build_chain()})
    assert driver.acquire().probe_from_block == 0
    assert driver.acquire().probe_from_block == 0
    assert driver.now >= PROBE_TIMEOUT


def test_backfill_that_uses_the_whole_rate_leaves_none_spare_until_it_stops():
    driver = Driver(build_chain(max_requests_per_second=10))
    pool = driver.pool
    for block in range(50):
        driver.enqueue(block)
    driver.collect_permits(50)
    assert pool.has_rate_limit("test")
    assert pool.is_backfill_paced("test", driver.now) and not pool.has_spare_rate("test", driver.now)
    assert not pool.is_backfill_paced("test", driver.now + 1) and pool.has_spare_rate("test", driver.now + 1)


def test_endpoint_without_a_known_limit_always_has_spare_rate():
    driver = Driver(build_chain())
    for block in range(50):
        driver.enqueue(block)
    driver.collect_permits(50)
    assert not driver.pool.has_rate_limit("test") and driver.pool.has_spare_rate("test", driver.now)


def raise_rate(driver):
    for _ in range(1000):
        driver.finish(driver.acquire())


def test_spares_are_granted_only_at_a_high_rate_with_no_known_limit():
    driver = Driver(build_chain())
    assert driver.acquire(prefetch_count=5).prefetch_count == 0
    raise_rate(driver)
    permit = driver.acquire(prefetch_count=5)
    assert permit.prefetch_count == 5
    permit.permit_id = permit.prefetch_id
    driver.finish(permit, Outcome.RATE_LIMITED, refused_count=1, retry_after=1)
    assert driver.acquire(prefetch_count=5).prefetch_count == 0


@pytest.mark.parametrize("endpoint_index", [None, 0])
def test_first_rate_limit_revokes_the_prefetched_permits(endpoint_index):
    driver = Driver(build_chain())
    raise_rate(driver)
    permit = driver.acquire(prefetch_count=5, endpoint_index=endpoint_index)
    epoch = driver.pool.get_limits_epoch("test")
    assert permit.prefetch_count == 5
    driver.finish(permit, Outcome.RATE_LIMITED, refused_count=1, retry_after=1)
    assert driver.pool.get_limits_epoch("test") > epoch
    assert driver.acquire(prefetch_count=5, endpoint_index=endpoint_index).prefetch_count == 0


def test_endpoint_with_pruned_history_grants_no_spares():
    driver = Driver(build_chain())
    raise_rate(driver)
    driver.finish_probe(build_pruning_report(5000))
    assert driver.acquire(6000, prefetch_count=5).prefetch_count == 0


def test_next_leader_does_not_repeat_the_slow_start():
    driver, successor = Driver(build_chain()), Driver(build_chain())
    raise_rate(driver)
    successor.pool.import_state(driver.pool.export_state(), 0)
    rates = [entry.pool.describe_endpoints("test")[0].requests_per_second for entry in (driver, successor)]
    assert 200 < rates[1] < rates[0]


def test_trailing_endpoint_is_probed_soon_when_the_other_one_fails():
    driver = Driver(build_chain(endpoint_count=2))
    head_block = 10**6 + 600
    driver.observe(HeadBlock(head_block), endpoint_index=1)
    driver.now = 1.0
    while (permit := driver.acquire(10**6, last_block=10**6 + 300)).endpoint_index == 1:
        driver.finish(permit, Outcome.UNAVAILABLE)
    assert permit.checks_head_only and driver.now < 2

    driver.observe(HeadBlock(head_block))
    driver.finish_probe()
    permit = driver.acquire(10**6, last_block=10**6 + 300)
    assert (permit.endpoint_index, permit.probe_from_block) == (0, None)


def test_trailing_endpoint_serves_the_start_of_a_request_that_a_pruned_one_lacks():
    driver = Driver(build_chain(endpoint_count=2))
    admission = build_pruning_report(500)
    driver.observe(HeadBlock(2 * 10**6), endpoint_index=1)
    driver.finish_probe(admission, endpoint_index=1)
    permit = driver.acquire(0, last_block=2 * 10**6, is_log_query=True)
    assert permit.endpoint_index == 0 and 500 <= permit.limits.max_block < 10**6
    permit = driver.acquire(500, last_block=2 * 10**6, is_log_query=True)
    assert (permit.endpoint_index, permit.limits.max_block) == (1, None)


@pytest.mark.parametrize("outcome", [Outcome.SUCCESS, Outcome.RATE_LIMITED, Outcome.CANCELLED])
def test_omission_makes_every_served_range_of_a_batch_suspect(outcome):
    driver = Driver(build_chain())
    driver.finish(driver.acquire(), outcome, query=QueryShape(0, 499), served_ranges=((0, 499), (500, 999)))
    driver.observe(AdmissionReport(Finding(7, "it omits a log", workaround=Workaround(max_range=9))))
    assert driver.pool.list_trust_states("test")[0].admission.suspect_blocks == (0, 999)


def test_stall_reason_names_an_endpoint_of_another_network_that_still_answers():
    """Its probes and polls succeed, and each probe makes the request arrive anew."""
    driver = Driver(build_chain(endpoint_count=2))
    driver.finish_probe(build_pruning_report(500))
    driver.finish(driver.acquire(HEAD_PRIORITY, endpoint_index=1), Outcome.SUCCESS)
    driver.pool.set_endpoint_excluded("test", 1, "it does not have block 900")
    driver.pool.set_mismatch("test", 1, "it does not have block 900")
    driver.enqueue(10, last_block=99, is_log_query=True)
    assert driver.pool.get_stall_reason("test", driver.now + 1).endswith("e1: it does not have block 900)")


@pytest.mark.parametrize("remaining_chain", ["test", "other"])
def test_returning_endpoint_answers_for_the_blocks_that_it_has_served(remaining_chain):
    chains = {"test": build_chain(endpoint_count=2)}
    pool, reduced_chains = EndpointPool(chains), {remaining_chain: build_chain(remaining_chain)}
    state = pool.list_trust_states("test")[1].admission
    state.served_blocks = (0, 99)
    for next_chains in reduced_chains, reduced_chains, chains:
        saved_state, pool = pool.export_state(), EndpointPool(next_chains)
        pool.import_state(saved_state, 0.0)
    state = pool.list_trust_states("test")[1].admission
    assert state.served_blocks == (0, 99)
    assert b"removed test-" not in pool.export_state()


def test_endpoint_that_returns_beside_its_successor_answers_for_the_blocks_that_it_has_served():
    def create_pool(*paths):
        endpoints = tuple(Endpoint(f"http://host/{path}", f"host#{path}") for path in paths)
        return EndpointPool({"test": ChainConfig(DEFINITION, endpoints)})

    pool = create_pool("faulty")
    pool.list_trust_states("test")[0].admission.served_blocks = (0, 99)
    for paths in ["sound"], ["faulty", "sound"]:
        saved_state, pool = pool.export_state(), create_pool(*paths)
        pool.import_state(saved_state, 0.0)
    assert [trust.admission.served_blocks for trust in pool.list_trust_states("test")] == [(0, 99)] * 2


@mark_known_issue("A query of the head can outlive its term")
def test_request_can_be_cancelled_after_its_chain_was_removed():
    driver = Driver(build_chain())
    ticket = driver.enqueue()
    driver.pool.remove_chain("test")
    try:
        driver.pool.cancel("test", ticket)
    except KeyError as error:
        raise KnownIssueError(f"cancel raised {error!r}") from error
