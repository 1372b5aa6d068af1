from chainfill.query.filter_index import FilterIndex
from chainfill.query.filters import build_event_filter
from chainfill.query.segments.row_filter import filter_logs
from tests.api.scripted_leader import POOL_A, POOL_B, POOL_C, WALLETS, build_config, generate_block
from tests.model.logs.builders import build_batch, format_hex

DEFINITION = build_config().chains["test"].definition
POOLS = [format_hex(pool) for pool in (POOL_A, POOL_B, POOL_C)]
BLOCKS = [
    build_batch([log for log, source, *_ in generate_block(number, 0, 1) if source != "Token"])
    for number in range(100, 110)
] + [build_batch([generate_block(number, 0, 1)[0][0]]) for number in (2, 10)]
SELECTIVE_FILTERS = [
    *({"addresses": [pool]} for pool in POOLS),
    *({"arguments": {"sender": [format_hex(wallet)]}} for wallet in WALLETS),
    {"arguments": {"pool": POOLS[:1]}},
    {"arguments": {"pool": POOLS[1:]}},
    {"arguments": {"amount.lte": ["0"], "sender": [format_hex(WALLETS[0])]}},
    {"transaction_hashes": [format_hex(BLOCKS[1].transaction_hash[0].tobytes())]},
]
OTHER_FILTERS = [{}, {"events": ["Swap"]}, {"sources": ["Factory"]}, {"arguments": {"amount.lte": ["0"]}}]


def test_candidates_include_every_match_and_leave_out_filters_of_absent_values():
    filters = [build_event_filter(DEFINITION, **item) for item in SELECTIVE_FILTERS + OTHER_FILTERS]
    index, matched_keys, excluded_keys = FilterIndex(), set(), set()
    for key, event_filter in enumerate(filters):
        index.add_filter(key, event_filter)

    for logs in BLOCKS:
        expected = {key for key, event_filter in enumerate(filters) if len(filter_logs(logs, event_filter))}
        candidates = index.find_candidates(logs)
        assert expected <= candidates
        matched_keys |= expected
        excluded_keys |= set(range(len(filters))) - candidates if len(logs) else set()

    assert matched_keys == set(range(len(filters)))
    assert excluded_keys == set(range(len(SELECTIVE_FILTERS)))


def test_removing_a_filter_keeps_another_with_the_same_value():
    index = FilterIndex()
    for key in "ab":
        index.add_filter(key, build_event_filter(DEFINITION, addresses=POOLS[:1]))
    index.remove_filter("a")
    assert index.find_candidates(BLOCKS[0]) == {"b"}
