"""A catch-up from an endpoint that serves all logs, but answers old headers with an error."""

import pytest

from chainfill.testbed.waiting import WaitTimeoutError
from tests.harness.balanced_chain import get_header_number
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer

UNKNOWN_ERROR = pytest.mark.xfail(
    strict=True, raises=WaitTimeoutError, reason="journal/bug-catch-up-stalls-on-old-header-errors.md"
)


@pytest.mark.parametrize(
    ("message", "timeout"),
    [
        ("pruned history unavailable", 90),
        pytest.param("Archive requests require a personal token", 30, marks=UNKNOWN_ERROR),
    ],
)
def test_catch_up_needs_no_old_header(testbed, message, timeout):
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": [chain]})
    assert_follows_chain(indexer, "main", chain)
    indexer.stop()
    answer = chain.answer

    def refuse_old_header(request):
        if get_header_number(request) in range(201, 2_500):
            return {"jsonrpc": "2.0", "id": request["id"], "error": {"code": -32602, "message": message}}
        return answer(request)

    chain.answer = refuse_old_header
    chain.mine_through(3_000)
    indexer.start(wait=False)

    indexer.wait_for_watermark(3_000, timeout=timeout)
