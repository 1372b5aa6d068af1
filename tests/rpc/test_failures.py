"""Error texts of real clients and services."""

import pytest

from chainfill.model.config.model import Endpoint
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.failures import classify_error, classify_http_error
from chainfill.rpc.request_context import redact_secrets

ALCHEMY_RESULTS = (
    "Log response size exceeded. You can make eth_getLogs requests with up to a 2K block range and no limit"
    " on the response size, or you can request any block range with a cap of 10K logs in the response."
    " Based on your parameters and the response size limit, this block range should work: [0x0, 0x133e71]"
)

LIMITS_BY_OUTCOME = {
    Outcome.RANGE_TOO_WIDE: {
        "exceed maximum block range 5000": 5_000,
        "query block range exceeds server limit, narrow your filter: 1000": 1_000,
        "Block range 7000 exceeds the maximum of 1000 blocks per logs request.": 1_000,
        "Requested range exceeds maximum RPC range limit": None,
        "You can make eth_getLogs requests with up to a 500 block range. This should work: [0x1, 0x1f4]": 500,
        "range 12000 exceeds limit of 10000": 10_000,
        "eth_getLogs is limited to a 10,000 range": 10_000,
        "block range is too wide": None,
        "ranges over 10000 blocks are not supported on freetier": 10_000,
        "block range greater than 10000 max": 10_000,
        "requested too many blocks from 5 to 9000, maximum is set to 2048": 2_048,
        "Max range: 800": 800,
        "maximum [from, to] blocks distance: 10000": 10_000,
        "exceeds the range allowed for your plan (2000 > 500)": 500,
        "query must be smaller than size 1024": 1_024,
        "block range exceeds 1000": 1_000,
        "Log response size exceeded. Maximum allowed number of requested blocks is 1000": 1_000,
        "please limit the query to at most 1000 blocks": 1_000,
        "Maximum allowed number of requested blocks is 1000": 1_000,
        "eth_getLogs range is too large, max is 10k blocks": 10_000,
    },
    Outcome.TOO_MANY_RESULTS: {
        ALCHEMY_RESULTS: 10_000,
        "query returns too many logs, narrow your filter: 20000": 20_000,
        "query exceeds max results 20000, retry with the range 5-9": 20_000,
        "Too many logs requested. Max logs per response is 20000.": 20_000,
        "query returned more than 10000 results. Try with this block range [0x0, 0x30f].": 10_000,
        "logs matched by query exceeds limit of 10000": 10_000,
        "backend response too large": None,
        "response size should not greater than 10000000 bytes": None,
    },
    Outcome.TOO_MANY_ADDRESSES: {
        "exceed max addresses or topics per search position": None,
        "query exceeds the maximum of 1000 addresses or topics per search position": 1_000,
        "This query contains 5600 filters. The current limit is 5000.": 5_000,
        "request body too large": None,
        "Filter address count exceeds limit": None,
        "please specify less number of addresses": None,
    },
    Outcome.BATCH_TOO_LARGE: {
        "batch too large": None,
        "method eth_getLogs in batch triggered rate limit": None,
        "batch limit 100 exceeded: 200 requests given": 100,
        "Batch of more than 3 requests are not allowed on free tier": 3,
        "too many RPC calls in batch request": None,
    },
}
TEXTS_BY_OUTCOME = {
    Outcome.RATE_LIMITED: [
        "Your app has exceeded its compute units per second capacity.",
        "50/second request limit reached",
        "credits limited to 6000/sec",
        "over rate limit",
        "backend is over capacity",
        "limit exceeded",
        "Exceeded the quota usage",
    ],
    Outcome.QUOTA_EXCEEDED: ["Monthly capacity limit exceeded.", "Payment Required"],
    Outcome.QUERY_TOO_SLOW: [
        "Request timeout on the free tier, please upgrade your tier to the paid one",
        "Query timeout exceeded. Consider reducing your block range",
        "request timed out",
        "query timeout exceeded",
        "Timeout expired",
    ],
    Outcome.UNKNOWN_BLOCK: [
        "block range extends beyond current head block",
        "requested block range [1, 9] is beyond latest executed block 5 (node is still syncing)",
        "requested block range is in the future",
        "invalid block range params",
        "block is out of range",
        "invalid block range",
        "header range not found, start block Number(10), end block Number(12)",
        "request beyond head block: requested 11, head 10",
        "block 123 not found",
        "begin (12) > latest (11)",
        "One of the blocks specified in filter (fromBlock, toBlock or blockHash) cannot be found.",
        "requested epoch was a null round (5)",
        "finalized block not found",
    ],
    Outcome.PRUNED: [
        "Invalid Request. Requested data is older than 128 blocks.",
        "Receipt not available for 'From' block '11052984'.",
        "pruned history unavailable: requested 5, earliest available 900",
    ],
    Outcome.ADDRESS_REQUIRED: ["Please specify an address in your request"],
    Outcome.UNSUPPORTED_METHOD: [
        "the method eth_getBlockReceipts does not exist/is not available",
        "Unsupported method: eth_getBlockReceipts",
    ],
    Outcome.UNAVAILABLE: ["backend offline", "head block not available"],
    Outcome.UNKNOWN_ERROR: ["operation declined", ""],
}


@pytest.mark.parametrize(
    ("message", "outcome", "limit"),
    [
        (message, outcome, limit)
        for outcome, cases in LIMITS_BY_OUTCOME.items()
        for message, limit in cases.items()
    ]
    + [(message, outcome, ...) for outcome, messages in TEXTS_BY_OUTCOME.items() for message in messages],
)
def test_message_decides_outcome_and_limit(message, outcome, limit):
    failure = classify_error({"code": -32005, "message": message})
    assert failure.outcome is outcome
    assert limit is ... or failure.stated_limit == limit


def test_data_holds_reason_hint_and_delay():
    def classify(message, data):
        return classify_error({"code": -32602, "message": message, "data": data})

    failure = classify("invalid params", {"payload": "range 9009594 is bigger than range limit 2000"})
    assert (failure.outcome, failure.stated_limit) == (Outcome.RANGE_TOO_WIDE, 2_000)
    hint = {"from": "0xCB3D", "limit": 10000, "to": "0x7B737"}
    assert classify("query returned more than 10000 results", hint).suggested_range == (0xCB3D, 0x7B737)
    failure = classify("daily request count exceeded", {"rate": {"backoff_seconds": 30}})
    assert (failure.outcome, failure.retry_after) == (Outcome.QUOTA_EXCEEDED, 30)


def test_message_holds_hint_exemption_and_delay():
    failure = classify_error({"message": ALCHEMY_RESULTS}, 400)
    assert (failure.suggested_range, failure.uncapped_range) == ((0, 0x133E71), 2_000)
    assert classify_error("query exceeds max results 9, retry with the range 5-9").suggested_range == (5, 9)
    for delay, seconds in (("10s", 10), ("10m0s", 600), ("250ms", 0.25)):
        assert classify_error(f"call rate limit exhausted, retry in {delay}").retry_after == seconds


@pytest.mark.parametrize(
    ("status", "body", "outcome"),
    [
        (503, "<html>The range of our services is limited</html>", Outcome.UNAVAILABLE),
        (429, "", Outcome.RATE_LIMITED),
        (401, "", Outcome.QUOTA_EXCEEDED),
        (413, "content length too large (6000000>5242880)", Outcome.TOO_MANY_ADDRESSES),
        (200, "response is cut short", Outcome.UNAVAILABLE),
    ],
)
def test_status_decides_without_json(status, body, outcome):
    assert classify_http_error(status, body, 0).outcome is outcome


def test_signature_ignores_numbers():
    def get_signature(message):
        return classify_error({"code": 1, "message": message}).signature

    assert (
        get_signature("declined 0x1f, 12") == get_signature("declined 0xabc, 7,000") != get_signature("no 12")
    )


def test_signature_is_the_same_inside_a_batch():
    error = {"code": -32005, "message": "rate limit exceeded"}
    assert classify_error(error, 429).signature == classify_error(error).signature


def test_secrets_and_control_characters_are_removed():
    url = "https://user:password1@host/v2/pathsecret?key=querysecret"
    endpoint = Endpoint(url, "host", headers=(("Authorization", "Bearer tokensecret"),))
    text = redact_secrets("bad pathsecret, querysecret, tokensecret or password1\x1b[2J", endpoint)
    assert text == "bad ***, ***, *** or *** [2J"
