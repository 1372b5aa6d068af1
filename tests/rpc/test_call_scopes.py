"""The pool's chain profile, call counts and background requests."""

from msgspec.structs import replace

from chainfill.model.chain_profile import ChainProfile
from chainfill.model.config.model import ChainConfig, ChainDefinition, Endpoint
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.endpoints.permits import (
    CallCount,
    CallPurpose,
    ExchangeReport,
    ObservationReport,
    PermitRequest,
)
from chainfill.rpc.endpoints.pool import EndpointPool

PROFILE = ChainProfile("ethereum", has_exact_blooms=True)


def create_pool(chain_id=1):
    definition = ChainDefinition(name="main", version="v", chain_id=chain_id, sources=())
    endpoints = (Endpoint("http://a.test", "a"), Endpoint("http://b.test", "b"))
    return EndpointPool({"main": ChainConfig(definition, endpoints)})


def test_every_permit_has_the_merged_profile():
    pool = create_pool()
    pool.record_report(ObservationReport("main", 0, (ObservedProfile(PROFILE),)), 0.0)
    observation = ObservedProfile(ChainProfile(has_logs_outside_root=True))
    pool.record_report(ObservationReport("main", 0, (observation,)), 0.0)
    pool.enqueue(PermitRequest("main", 0, endpoint_index=1), 0.0)
    [permit], _ = pool.dispatch(0.0)
    assert permit.limits.profile == replace(PROFILE, has_logs_outside_root=True)


def test_saved_profile_belongs_to_one_chain_id():
    pool, same_chain, other_chain = create_pool(), create_pool(), create_pool(chain_id=2)
    pool.record_report(ObservationReport("main", 0, (ObservedProfile(PROFILE),)), 0.0)
    for successor in same_chain, other_chain:
        successor.import_state(pool.export_state(), 0.0)
    assert (same_chain.get_profile("main"), other_chain.get_profile("main")) == (PROFILE, None)


def test_calls_are_counted_by_method_and_purpose():
    pool = create_pool()
    ticket = pool.enqueue(PermitRequest("main", 0, 2, 0, purpose=CallPurpose.PROOF), 0.0)
    pool.dispatch(0.0)
    pool.record_report(ExchangeReport("main", 0, ticket, call_count=2, method_counts={"eth_getLogs": 2}), 0.1)
    assert pool.describe_endpoints("main")[0].calls == [CallCount("eth_getLogs", CallPurpose.PROOF, 2, 2)]


def test_background_request_waits_for_those_of_higher_blocks():
    pool = create_pool()
    background = pool.enqueue(PermitRequest("main", 0, endpoint_index=0, is_background=True), 0.0)
    others = [pool.enqueue(PermitRequest("main", block, endpoint_index=0), 0.0) for block in range(100, 140)]
    assert pool.get_waiting_count("main") == len(others)
    granted = [permit.permit_id for step in range(100) for permit in pool.dispatch(step / 10)[0]]
    assert granted == [*others, background]
