"""Responses that number one log in different ways."""

import random
from dataclasses import replace

import pytest

from chainfill.ingest.verification import compare_logs
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.log_comparison import match_any_hash, match_logs, merge_responses, subtract_logs
from chainfill.rpc.log_filter import UNFILTERED, build_head_filter
from tests.harness.head_reader import fetch_head_logs
from tests.model.logs.builders import Log, build_batch
from tests.rpc.fake_provider import DEFINITION, FakeProvider, RefusalError, open_client

# One transaction emits the same log twice.
LOGS = [Log(5, 0, 0, data=b"a"), Log(5, 0, 1, data=b"a"), Log(5, 0, 2, data=b"b"), Log(6, 0, 0, data=b"a")]
SHIFTED = [replace(log, log_index=log.log_index + 1) for log in LOGS]


@pytest.mark.parametrize(
    ("other", "expected"),
    [
        (SHIFTED, []),
        ([], LOGS),
        (SHIFTED[1:], LOGS[1:2]),
        (SHIFTED[:3], LOGS[3:]),
        ([replace(log, transaction_hash=b"x" * 32) for log in LOGS], LOGS),
        ([replace(log, topics=(bytes(32),)) for log in LOGS], LOGS),
    ],
)
def test_logs_are_compared_as_multisets_of_transaction_hash_and_content(other, expected):
    assert subtract_logs(build_batch(LOGS), build_batch(other)) == build_batch(expected)


@pytest.mark.parametrize(
    ("preferred", "other", "expected"),
    [
        (LOGS, SHIFTED, LOGS),
        (LOGS[:1], SHIFTED, SHIFTED),
        (LOGS[:3], SHIFTED, LOGS[:3] + SHIFTED[3:]),
        (LOGS[:2], LOGS[2:], LOGS),
    ],
)
def test_merged_block_is_numbered_by_one_response(preferred, other, expected):
    assert merge_responses(build_batch(preferred), build_batch(other)) == build_batch(expected)


@pytest.mark.parametrize(
    ("other", "message"),
    [
        ([SHIFTED[2], Log(5, 0, 9, data=b"c")], "number the logs of block 5 differently"),
        ([replace(LOGS[0], block_hash=b"x" * 32)], "two hashes"),
        ([replace(LOGS[0], data=b"c")], "differ in data"),
    ],
)
def test_contradicting_responses_are_refused(other, message):
    with pytest.raises(InvalidResponseError, match=message):
        merge_responses(build_batch(LOGS), build_batch(other))


@pytest.mark.parametrize("cap", [None, 50])
@pytest.mark.parametrize(("field", "offset"), [("transactionIndex", 1), ("logIndex", 1), ("logIndex", 500)])
async def test_block_whose_receipts_are_numbered_differently_has_each_log_once(field, offset, cap):
    class Provider(FakeProvider):
        def _get_result(self, method, *parameters):
            result = super()._get_result(method, *parameters)
            for log in result[0]["logs"] if method == "eth_getBlockReceipts" else ():
                log[field] = hex(int(log.get(field, "0x0"), 16) + offset)
            return result

    provider = Provider([7] * 100, head_block=10)
    provider.corrupt_block = lambda logs: logs[:cap]
    async with open_client(provider) as (client, _):
        headers = await client.get_headers([7], 0)
        logs = await fetch_head_logs(client, headers, build_head_filter(DEFINITION.sources), 0)
    first_index = offset if cap and field == "logIndex" else 0
    assert logs.log_index.tolist() == list(range(first_index, first_index + 100))
    assert len(set(logs.transaction_index.tolist())) == 1


@pytest.mark.parametrize(
    ("stored", "expected_kinds", "expected_renumbered_count"),
    [
        (SHIFTED, [], 4),
        (SHIFTED[1:], ["missing"], 3),
        ([*LOGS, SHIFTED[3]], ["duplicate"], 0),
        ([*LOGS, Log(7)], ["unexpected"], 0),
        ([*LOGS[:3], replace(LOGS[3], data=b"c")], ["different"], 0),
        ([*LOGS[:3], replace(SHIFTED[3], block_timestamp=1)], ["different"], 1),
    ],
)
def test_verification_tells_copies_from_another_numbering(stored, expected_kinds, expected_renumbered_count):
    differences, renumbered_count = compare_logs(build_batch(stored), build_batch(LOGS), has_timestamps=True)
    assert [difference.kind for difference in differences] == expected_kinds
    assert renumbered_count == expected_renumbered_count


def test_responses_that_differ_in_transaction_hashes_are_not_united():
    rehashed = build_batch(
        [replace(log, transaction_hash=b"x" * 32, transaction_index=1) for log in LOGS[:2]]
    )
    assert merge_responses(rehashed, build_batch(LOGS)) == build_batch(LOGS)


async def test_oversized_block_is_numbered_by_eth_getlogs_where_its_addresses_allow_a_split():
    class Provider(FakeProvider):
        def _get_result(self, method, *parameters):
            result = super()._get_result(method, *parameters)
            if method == "eth_getLogs" and len(result) > 60:
                raise RefusalError("query returned more than 60 results")
            for log in result[0]["logs"] if method == "eth_getBlockReceipts" else ():
                log["transactionIndex"] = "0x5"
            return result

    async with open_client(Provider([7] * 45, head_block=10, other_blocks=[7] * 45)) as (client, _):
        logs = await fetch_head_logs(client, await client.get_headers([7], 0), UNFILTERED, 0)
    assert logs.transaction_index.tolist() == [0] * 90


@pytest.mark.parametrize("seed", range(20))
def test_each_log_is_paired_with_the_first_unused_equal_one(seed):
    generator = random.Random(seed)

    def draw_logs():
        for index in range(generator.randrange(80)):
            yield Log(
                generator.randrange(2),
                0,
                index,
                data=bytes(generator.choice([0, 3, 11])) + generator.choice([b"", b"a"]),
                topics=(bytes(32),) * generator.randrange(2),
                transaction_hash=generator.choice([b"x", b"y"]) * 32,
            )

    prefix = list(draw_logs())
    logs, other = [*prefix, *draw_logs()], [*prefix, *draw_logs()]
    expected, unused = [-1] * len(logs), dict(enumerate(other))
    for match, ignored in (match_logs, {}), (match_any_hash, {"transaction_hash": None}):
        for row, log in enumerate(logs):
            key = replace(log, log_index=0, **ignored)
            rows = (index for index, item in unused.items() if replace(item, log_index=0, **ignored) == key)
            if expected[row] < 0:
                expected[row] = next(rows, -1)
                unused.pop(expected[row], None)
        assert match(build_batch(logs), build_batch(other)).tolist() == expected
