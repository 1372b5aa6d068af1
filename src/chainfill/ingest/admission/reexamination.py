"""Examines the block of a contradiction, and later that of a finding."""

from msgspec.structs import replace

from chainfill.ingest.admission.evidence import Defect, Reading
from chainfill.ingest.admission.missing_history import (
    choose_compared_blocks,
    confirm_defects,
    find_missing_history,
    resolve_header,
)
from chainfill.ingest.admission.reader import REPEAT_COUNT, WitnessReader
from chainfill.ingest.admission.witnesses import Query, build_witness_filter
from chainfill.ingest.admission.workarounds import QUICK_TRIAL_COUNT, check_shape, find_workaround, has_ceased
from chainfill.ingest.blocks.other_log_hashes import is_log_of_header
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import Contradiction, Finding, ReferenceLog
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log


async def examine_contradiction(reader: WitnessReader, contradiction: Contradiction) -> Finding:
    """Return the way around it. If it does not repeat, the finding only makes other endpoints preferred."""
    number, log, limits = contradiction.block_number, contradiction.log, reader.client.limits
    finding = Finding(number, contradiction.reason, log, is_last_resort=True)
    if (header := await reader.read_known_header(number)) is None:
        return finding
    if log is None:
        [reading] = await reader.read_blocks([header])
        defects = reading.defects & ~reader.usual_defects
        if missing := await find_missing_history(
            reader, reading, defects, *choose_compared_blocks(number, limits), is_contradicted=True
        ):
            return replace(missing, is_last_resort=True)
        if (log := await _find_altered_log(reader, reading)) is None:
            return finding
        finding = replace(finding, log=log)
    if not await is_log_of_header(reader.client, log, header):
        return replace(finding, log=None)
    if not (witnesses := await read_witnesses(reader, header, log)):
        return replace(finding, history_start=MAX_BLOCK)
    log_filter = reader.log_filter.apply_workaround(limits.admission.workaround).partition(limits)[0]
    for shape in Query(log_filter, range(3)).shape, *limits.admission.shapes:
        width = min(shape.block_count, limits.max_range or MAX_BLOCK)
        for start in sorted({number, number - width // 2, number + 1 - width}):
            blocks = range(
                max(start, min(number, limits.lowest_block)),
                min(start + width, max(number, limits.lowest_head) + 1),
            )
            query = Query(log_filter, limits.admission.workaround.clip_range(blocks, number))
            if isinstance(
                result := await check_shape(reader, query, shape, witnesses, QUICK_TRIAL_COUNT), Finding
            ):
                return result
    if limits.admission.workaround.reads_blocks:
        return replace(finding, workaround=await reader.find_block_route(header, witnesses, log_filter))
    return finding


async def _find_altered_log(reader: WitnessReader, reading: Reading) -> ReferenceLog | None:
    header = reading.block.header
    query = Query(
        reader.source_filter.partition(reader.client.limits)[0], range(header.number, header.number + 1)
    )
    served = (await reader.send_query(query)).logs
    missing = served is not None and reader.find_missing_logs(query.select_logs(reading.logs), served)
    return build_reference_log(missing, 0) if missing else None


async def has_expired(reader: WitnessReader, finding: Finding, first_needed_block: int) -> bool:
    number, log = finding.block_number, finding.log
    if log is None and finding.history_start and number < first_needed_block:
        return first_needed_block < finding.history_start  # That is an upper bound, and may be too high.
    if log is None and not finding.history_start:
        return finding.workaround is None
    if (header := await resolve_header(reader, range(number, number + 3))) is None:
        return False
    if log is None:
        # The probe that follows samples the history again.
        return not await confirm_defects(reader, header, Defect(finding.defects), QUICK_TRIAL_COUNT)
    if not await is_log_of_header(reader.client, log, header):
        return True
    if not (witnesses := await read_witnesses(reader, header, log)):
        return False
    if (shape := finding.shape) is None:
        return True
    blocks = range(finding.first_block, finding.first_block + shape.block_count)
    # An outage may have passed for a fault of all queries, and the range proof copes with what is left of it.
    allows_noise = finding.is_last_resort and not finding.is_intermittent
    for is_last in True, False:
        query = Query(build_witness_filter(shape, witnesses, is_last), blocks)
        if not await has_ceased(reader, query, witnesses, allows_noise):
            return False
    return True


async def replace_block_reads(reader: WitnessReader, finding: Finding) -> Finding | None:
    """Return a finding of the same fault whose workaround is a range query. An outage hides all of those."""
    log, shape = finding.log, finding.shape
    if log is None or shape is None or finding.workaround is None or not finding.workaround.reads_blocks:
        return None
    header = await reader.read_known_header(finding.block_number)
    if header is None or not (witnesses := await read_witnesses(reader, header, log)):
        return None
    blocks = range(finding.first_block, finding.first_block + shape.block_count)
    query = Query(build_witness_filter(shape, witnesses), blocks)
    if not (expected := query.select_logs(witnesses)):
        return None
    found = await find_workaround(reader, query, expected, expected)
    return None if found is None or found.is_last_resort or found.workaround is None else found


async def read_witnesses(reader: WitnessReader, header: BlockHeader, log: ReferenceLog) -> LogBatch:
    """Return the block's logs of the event of `log`, or none if every route of the endpoint lacks some."""
    query = Query(build_reference_filter(log), range(header.number, header.number + 1))
    for _ in range(REPEAT_COUNT):
        [reading] = await reader.read_blocks([header], reads_by_hash=True)
        for logs in reading.logs, (await reader.send_query(query)).logs or LogBatch.empty():
            if len(logs := query.select_logs(logs)) >= log.log_count and Defect.ROOT not in reading.defects:
                return logs
    return LogBatch.empty()
