"""The headers and proven receipts that the filters of a task share, since they stop at about one block."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any
from weakref import WeakKeyDictionary

from chainfill.ingest.admission.evidence import Reading
from chainfill.ingest.admission.reader import FIRST_HEADER_STEP, WitnessReader
from chainfill.rpc.client import ChainClient
from chainfill.rpc.headers import BlockHeader
from chainfill.verification.verdicts import Proven, VerifiedBlock

MAX_HEADER_COUNT = 768
MAX_BLOCK_COUNT, MAX_BLOCK_LOG_COUNT = 32, 500
"""Each task retains the logs of these blocks."""


class GapEvidence:
    """Of one endpoint. No I/O and no clock."""

    def __init__(self) -> None:
        self._headers: dict[int, BlockHeader] = {}
        self._proven_blocks: dict[bytes, VerifiedBlock] = {}

    def prepare_reader(self, reader: WitnessReader, gap: range) -> None:
        if not gap:
            return
        headers = self._headers
        reader.headers |= {number: headers[number] for number in gap if number in headers}
        reader.proven_blocks = dict(self._proven_blocks)
        reader.lacks_blooms = len(headers) >= FIRST_HEADER_STEP and not any(
            header.logs_bloom for header in headers.values()
        )

    def add_test(self, reader: WitnessReader, gap: range, readings: Iterable[Reading]) -> None:
        """The test has passed."""
        self._headers |= {number: reader.headers[number] for number in gap if number in reader.headers}
        self._proven_blocks |= {
            item.block.header.hash: item.block
            for item in readings
            if item.number in gap
            and isinstance(item.block.verdict, Proven)
            and len(item.block.logs) <= MAX_BLOCK_LOG_COUNT
        }
        _drop_oldest(self._headers, MAX_HEADER_COUNT)
        _drop_oldest(self._proven_blocks, MAX_BLOCK_COUNT)

    def clear(self) -> None:
        """After a failed test the next one makes its own calls, which may reach another backend."""
        self._headers.clear()
        self._proven_blocks.clear()


_evidence: WeakKeyDictionary[ChainClient, defaultdict[int, GapEvidence]] = WeakKeyDictionary()


def get_gap_evidence(client: ChainClient, endpoint_index: int) -> GapEvidence:
    """`client` is that of a task."""
    return _evidence.setdefault(client, defaultdict(GapEvidence))[endpoint_index]


def _drop_oldest(items: dict[Any, Any], max_count: int) -> None:
    for key in list(items)[:-max_count]:
        del items[key]
