"""A large page holds no rows while it waits for its admission."""

from chainfill.query.filters import build_event_filter
from chainfill.query.positions import ScanRange
from chainfill.query.scan import partition_scan, scanner
from tests.model.abi.generators import encode_log
from tests.query.stored_chain import StoredChain, parse_definition


async def test_page_that_drops_its_rows_before_a_wait_reads_them_again(tmp_path, monkeypatch):
    async def admit_after_wait(drop_rows):
        admissions.append(drop_rows)
        drop_rows()

    monkeypatch.setattr(scanner, "LARGE_PAGE_DATA_BYTES", 10_000)
    monkeypatch.setattr(partition_scan, "MAX_ADVANCE_DATA_BYTES", 10_000)
    definition = parse_definition(
        '[sources.Token]\nevents = ["Note(bytes value)"]\nchains.test.addresses = "*"'
    )
    chain, event, admissions = StoredChain(tmp_path, definition, 19), definition.sources[0].events[0], []
    for number in range(20):
        log = encode_log(event, [bytes(5_000)], block_number=number, block_timestamp=1, source_mask=1)
        await chain.add_record([log], number, number)

    logs, resume = await chain.scanner.read_page(
        chain.snapshot,
        build_event_filter(definition),
        ScanRange(0, 19),
        100,
        admit_large_page=admit_after_wait,
    )
    assert (logs.block_number.tolist(), resume, len(admissions)) == (list(range(20)), None, 1)
