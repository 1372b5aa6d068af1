"""Decides whether an endpoint lacks blocks for which it gives less evidence than for others, and which."""

import contextlib
import math
from collections.abc import Iterator, Sequence
from itertools import chain, islice, pairwise, zip_longest
from typing import NamedTuple

from chainfill.ingest.admission.evidence import (
    Defect,
    Reading,
    count_defects,
    describe_defect,
    has_other_roots,
    is_specific,
)
from chainfill.ingest.admission.reader import REPEAT_COUNT, WitnessReader, bisect_boundary
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import Finding
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH, BlockHeader
from chainfill.verification.verdicts import Proven

SURVEY_SIZES = (8, 64, 512)
"""The blocks with transactions that are compared on each side, until the result is clear."""
MAX_SURVEY_HEADERS = 4_096
MAX_HEADER_STEP = 256
CONTROL_HEADER_COUNT = 256
MAX_SKIPPED_RUN = 64
MIN_DEFECT_COUNT = 3
CLEAN_RUN_FACTOR = 6
"""A run of this many times the distance between defects ends them."""


class FirstHeader(NamedTuple):
    number: int
    starts_chain: bool = False
    """The chain has no block with a lower number."""


def get_vouched_block(client: EndpointClient) -> int:
    """From this block on, the operator's word replaces missing evidence."""
    block = client.endpoint.history_start_block
    return block if isinstance(block, int) else MAX_BLOCK


async def find_first_header(reader: WitnessReader, blocks: range) -> FirstHeader:
    """Return the lowest of `blocks` that has a header or is skipped. Raises `RpcError`."""
    client, number, max_run = reader.client, max(1, blocks.start), 0

    async def has_header(number: int) -> bool:
        found = await resolve_header(reader, [number])
        if found is not None and found.hash != ZERO_HASH:
            return True
        return bool(max_run and await reader.read_headers(range(number + 1, number + 1 + max_run)))

    # A node that prunes headers keeps that of block 0.
    served = {header.number for header in await reader.read_headers(sorted({blocks.start, number}))}
    has_first = (served and number not in blocks) or await has_header(number)
    if not has_first and (max_run := await _estimate_unproven_run(reader, blocks[-CONTROL_HEADER_COUNT:])):
        has_first = await has_header(number)
    if has_first:
        return FirstHeader(blocks.start) if blocks.start or 0 in served else FirstHeader(1, starts_chain=True)
    if not await has_header(first_block := blocks[-1] - max_run):
        raise client.build_error(f"it does not serve the header of block {first_block}")
    if max_run:
        first_block = await bisect_boundary(first_block, number, has_header) + max_run
        parent = await resolve_header(reader, range(first_block - 1, first_block + 2))
        return FirstHeader(first_block, starts_chain=parent is not None and parent.hash == ZERO_HASH)
    # A lagging backend can make the bisection end too high, so only the block below its result decides.
    while first_block > number:
        first_block = await bisect_boundary(first_block, number, has_header)
        parent = await resolve_header(reader, range(first_block - 1, first_block + 2))
        if parent is None or parent.hash == ZERO_HASH:
            return FirstHeader(first_block, starts_chain=parent is not None)
        if not (parent.is_skipped or await _serves_by_number(reader, range(number, first_block))):
            return FirstHeader(first_block)
        first_block -= 1
    raise client.build_error(f"it serves the header of block {number} only at times")


async def _estimate_unproven_run(reader: WitnessReader, blocks: range) -> int:
    """Return how many numbers in a row the chain may skip without a parent hash that proves it."""
    pairs = list(pairwise(await reader.read_headers(blocks)))
    if all(upper.parent_hash == lower.hash for lower, upper in pairs if upper.number == lower.number + 1):
        return 0
    longest_run = max(upper.number - lower.number - 1 for lower, upper in pairs)
    return min(3 * longest_run, MAX_SKIPPED_RUN)


async def resolve_header(reader: WitnessReader, numbers: Sequence[int]) -> BlockHeader | None:
    """Return the header of the first of `numbers`, or None. The others may prove that it is skipped."""
    if headers := await reader.read_headers(numbers[:1]):
        return headers[0]
    with contextlib.suppress(RpcError):
        return (await reader.client.get_headers(numbers, raises_if_pruned=False))[0]
    return None


async def _serves_by_number(reader: WitnessReader, blocks: range) -> bool:
    """Whether one of the last `blocks` is served by number. `get_headers` also follows parent hashes."""
    for number in (*[blocks[-1]] * REPEAT_COUNT, *blocks[-2::-1][:REPEAT_COUNT]):
        if await reader.read_headers([number]):
            return True
    return False


async def confirm_defects(reader: WitnessReader, header: BlockHeader, defects: Defect, count: int) -> Defect:
    """Return those of `defects` that `count` further readings all have."""
    for _ in range(count):
        if defects:
            defects &= (await reader.read_blocks([header]))[0].defects
    return defects


def choose_compared_blocks(number: int, limits: EndpointLimits) -> tuple[range, range]:
    """Return the neighbours of a block, and the controls: the newest admitted blocks that are not those."""
    first_block, last_block = limits.lowest_block, limits.admission.admitted_through
    if number > last_block:
        return range(last_block + 1, limits.lowest_head + 1), range(last_block, first_block - 1, -1)
    if 16 * (last_block - number) < number - first_block:
        middle = (first_block + number) // 2
        return range(middle + 1, last_block + 1), range(middle, first_block - 1, -1)
    middle = (number + last_block) // 2
    return range(first_block, middle + 1), range(last_block, middle, -1)


async def find_missing_history(
    reader: WitnessReader,
    reading: Reading,
    defects: Defect,
    blocks: range,
    control_blocks: range,
    is_contradicted: bool = False,
) -> Finding | None:
    """Compare the neighbours of `reading` among `blocks` with the first of `control_blocks`.

    With `is_contradicted`, verification has judged the block, so it suffices that no control has its defect.
    """
    header, number = reading.block.header, reading.number
    if number >= get_vouched_block(reader.client):
        return None
    if not (defects := await confirm_defects(reader, header, defects, REPEAT_COUNT // 2)):
        return None
    lower_blocks, upper_blocks = range(number - 1, blocks.start - 1, -1), range(number + 1, blocks.stop)
    neighbours, controls = (
        _Survey(reader, _interleave(lower_blocks, upper_blocks), defects),
        _Survey(reader, iter(control_blocks), defects),
    )
    may_match = reader.may_match(reading)
    for size in SURVEY_SIZES:
        is_exhausted = not (await neighbours.extend(size) | await controls.extend(size))
        lower_readings = [item for item in neighbours.readings if item.number < number]
        if neighbours.readings and has_other_roots([reading, *(lower_readings or neighbours.readings)]):
            return None
        for defect in defects:
            count = count_defects(neighbours.readings, defect)
            control_count = count_defects(controls.readings, defect)
            is_lacking = is_specific(defect, neighbours.readings, controls.readings)
            # Few blocks suffice if they are known to lack logs, and no control does.
            if not control_count and (defect in (Defect.ROOT, Defect.BLOOM) or not reading.logs):
                has_root = any(isinstance(item.block.verdict, Proven) for item in controls.readings)
                is_lacking |= may_match and has_root and defect in (Defect.ROOT, Defect.BLOOM)
                if is_exhausted or size == SURVEY_SIZES[-1]:
                    is_oldest = all(defect in item.defects for item in lower_readings)
                    is_repeated = count >= MIN_DEFECT_COUNT - is_oldest and (
                        is_oldest or len(controls.readings) >= SURVEY_SIZES[1]
                    )
                    # One block with some receipts may only have the bloom of a reverted transaction.
                    is_explained = not count and Defect.MISSING_RECEIPTS in reading.defects
                    is_lacking |= is_oldest + is_repeated + may_match >= 2 and not (
                        is_explained or defect is Defect.NO_LOGS
                    )
            is_lacking |= is_contradicted and not control_count and (is_exhausted or size > SURVEY_SIZES[0])
            # An outage during the survey must not pass for a difference.
            if is_lacking and await confirm_defects(reader, header, defect, REPEAT_COUNT // 2):
                return await _find_history_start(reader, defect, [reading, *neighbours.readings])
            is_common = control_count >= MIN_DEFECT_COUNT and control_count * 2 > count
            is_isolated = size > SURVEY_SIZES[0] and not count and not (may_match and header.logs_bloom)
            defects &= ~defect if is_common or is_isolated or is_lacking else defects
        if is_exhausted or not defects:
            break
    return None


async def _find_history_start(reader: WitnessReader, defect: Defect, readings: list[Reading]) -> Finding:
    """Bisect the blocks above `readings`. Where the defect is rare, the result errs upwards."""
    numbers = [item.number for item in readings if defect in item.defects]
    lowest_number, number = min(numbers), max(numbers)
    affected = [item for item in readings if lowest_number <= item.number <= number]
    spacing = len(affected) / count_defects(affected, defect)
    run_length = 1 if spacing == 1 else min(math.ceil(CLEAN_RUN_FACTOR * spacing), SURVEY_SIZES[1] * 2)
    lower, upper = number, max(number, reader.client.limits.lowest_head) + 1
    while upper - lower > (1 if run_length == 1 else 4 * run_length):
        survey = _Survey(reader, iter(range(middle := (lower + upper) // 2, upper)), defect)
        defective: list[Reading] = []
        while not defective and len(survey.readings) < run_length:
            if not await survey.extend(min(run_length, 2 * len(survey.readings) + 1)):
                break
            defective = [item for item in survey.readings if defect in item.defects]
        if defective and await confirm_defects(reader, defective[-1].block.header, defect, MIN_DEFECT_COUNT):
            lower = number = defective[-1].number
        elif survey.header_count >= MAX_SURVEY_HEADERS:
            lower = middle
        else:
            upper = middle
    return Finding(number, describe_defect(defect, number), history_start=upper, defects=int(defect))


def _interleave(first: range, second: range) -> Iterator[int]:
    return (number for number in chain.from_iterable(zip_longest(first, second)) if number is not None)


class _Survey:
    """Reads the first of some blocks that could show `defects`."""

    def __init__(self, reader: WitnessReader, numbers: Iterator[int], defects: Defect) -> None:
        self.readings: list[Reading] = []
        self.header_count = 0
        self._reader = reader
        self._numbers = numbers
        self._reads_empty_blocks = defects == Defect.NO_LOGS
        self._headers: list[BlockHeader] = []

    async def extend(self, size: int) -> bool:
        """Return whether there were further blocks."""
        while len(self._headers) < size and self.header_count < MAX_SURVEY_HEADERS:
            step = min(max(size - len(self._headers), self.header_count), MAX_HEADER_STEP)
            if not (numbers := list(islice(self._numbers, step))):
                break
            self.header_count += len(numbers)
            self._reader.report_progress(numbers[0], "it is being checked for missing history")
            self._headers += (
                item
                for item in await self._reader.read_headers(numbers)
                if item.has_transactions or self._reads_empty_blocks
            )
        readings = await self._reader.read_blocks(self._headers[len(self.readings) : size])
        self.readings += readings
        return bool(readings)
