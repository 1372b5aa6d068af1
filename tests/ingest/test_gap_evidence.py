"""Which receipts of a gap's test the task's other filters may reuse."""

import pytest
from msgspec.structs import replace

from chainfill.ingest.admission.gap_evidence import GapEvidence
from chainfill.ingest.admission.reader import WitnessReader
from chainfill.rpc.log_filter import UNFILTERED
from chainfill.verification.verdicts import Consistent, Proven
from tests.ingest.faulty_node import FaultyNode
from tests.rpc.fake_provider import open_client

GAP = range(100, 110)


@pytest.mark.parametrize(
    ("verdict", "has_failed_test", "header_changes", "is_reused"),
    [
        (Proven(), False, {}, True),
        (Consistent(True), False, {}, False),
        (Proven(), True, {}, False),
        (Proven(), False, {"receipts_root": b"\1" * 32}, False),
    ],
)
async def test_only_proven_receipts_of_the_same_header_are_reused_until_a_test_fails(
    verdict, has_failed_test, header_changes, is_reused
):
    async with open_client(FaultyNode(1)) as (client, _):
        first, second = (WitnessReader(client.select_endpoint(0, 0), UNFILTERED) for _ in range(2))
        [header] = await first.read_headers(GAP[:1])
        [reading] = await first.read_blocks([header])
        block, evidence = replace(reading.block, verdict=verdict), GapEvidence()
        evidence.add_test(first, GAP, [reading._replace(block=block)])
        if has_failed_test:
            evidence.clear()

        evidence.prepare_reader(second, GAP)
        [repeated] = await second.read_blocks([replace(header, **header_changes)], reading.logs)

    assert (repeated.block is block) == is_reused
    assert (second.client.call_count == 0) == is_reused
