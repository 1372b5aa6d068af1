"""Scans of stored records, compared with a plain filter over the list of logs."""

import asyncio
import shutil
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from random import Random
from typing import NamedTuple

import msgspec
import pytest

from chainfill.metastore.manifest import (
    InlineBlob,
    RecordKind,
    RemoveRecords,
    SaveTimestampPage,
    TimestampPage,
)
from chainfill.model.logs import LogBatch
from chainfill.model.logs.block_timestamps import BlockTimestamps
from chainfill.query.errors import IncompleteRangeError, MissingTimestampsError
from chainfill.query.filters import InvalidFilterError, build_event_filter
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.holders.shard_placement import ALL_INDEX_SHARDS
from chainfill.query.planning import candidate_sources
from chainfill.query.positions import ScanRange, get_block_end, get_block_start
from chainfill.query.scan import scanner as scan
from chainfill.query.scan.scanner import Scanner
from chainfill.query.segments import segment_reads
from chainfill.query.shard_index import builder
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError
from chainfill.storage.reader import SegmentReader, is_segment
from chainfill.storage.shard_index.manifest import MANIFEST_NAME
from tests.model.logs.builders import Log, build_batch, format_hex
from tests.query.stored_chain import StoredChain, encode_word, parse_definition

TRANSFER = "Transfer(address indexed from, address indexed to, uint256 amount)"
SOURCES = f"""
[sources.Token]
events = ["{TRANSFER}", "Paid(int256 amount, address to)"]
chains.test = {{ addresses = "*" }}
[sources.Stable]
events = ["{TRANSFER}"]
chains.test = {{ addresses = ["0x{"11" * 20}"] }}
[sources.Vault]
events = ["Note(bytes4 indexed selector, address indexed to) anonymous", "Closed()"]
chains.test = {{ addresses = ["0x{"22" * 20}"] }}
"""
DEFINITION = parse_definition(SOURCES)
TOPICS = {event.name: event.topic0 for source in DEFINITION.sources for event in source.events}
STABLE, VAULT = b"\x11" * 20, b"\x22" * 20
LAST_BLOCK = 599


class Entry(NamedTuple):
    log: Log
    event: str
    arguments: dict


def generate_entry(random, position, contracts, wallets):
    def encode_address(address):
        return (random.randbytes(12) if random.random() < 0.1 else bytes(12)) + address

    sender, receiver = (wallets[int(len(wallets) * random.random() ** 3)] for _ in range(2))
    address = contracts[int(len(contracts) * random.random() ** 3)]
    event = random.choices(["Transfer", "Paid", "Note", "Closed"], [700, 250, 50, 1])[0]
    amount = random.randrange(1000) - (500 if event == "Paid" else 0)
    if event == "Transfer":
        topics, data = (TOPICS[event], encode_address(sender), encode_address(receiver)), encode_word(amount)
        arguments, mask = {"from": sender, "to": receiver, "amount": amount}, 3 if address == STABLE else 1
    elif event == "Paid":
        topics, data = (TOPICS[event],), encode_word(amount) + encode_address(receiver)
        arguments, mask = {"to": receiver, "amount": amount}, 1
    elif event == "Note":
        selector = bytes([random.randrange(3)]) * 4
        topics, data = (
            (selector + random.choice([bytes(28), random.randbytes(28)]), encode_address(receiver)),
            b"",
        )
        arguments, mask, address = {"selector": selector, "to": receiver}, 4, VAULT
    else:
        topics, data, arguments, mask, address = (TOPICS[event],), b"", {}, 4, VAULT
    return Entry(
        replace(position, address=address, topics=topics, data=data, source_mask=mask), event, arguments
    )


def generate_entries(seed):
    random = Random(seed)
    contracts = [STABLE, *(random.randbytes(20) for _ in range(400))]
    wallets = [
        random.randbytes(20),
        bytes(20),
        b"\0\0\0\0" + random.randbytes(16),
        b"\0" + random.randbytes(19),
    ]
    wallets += [random.randbytes(20) for _ in range(2000)]
    entries = []
    for block in range(LAST_BLOCK + 1):
        position = Log(block, block_hash=random.randbytes(32), block_timestamp=1000 + block // 2 * 10)
        for log_index in range(5000 if block == 300 else random.choice([0, 0, 1, 10, 150])):
            if log_index == 0 or random.random() < 0.4:
                position = replace(
                    position, transaction_index=log_index, transaction_hash=random.randbytes(32)
                )
            entries.append(generate_entry(random, replace(position, log_index=log_index), contracts, wallets))
    return entries


@pytest.fixture(scope="module")
def entries():
    return generate_entries(1)


def select_logs(entries, first_block, last_block):
    return [entry.log for entry in entries if first_block <= entry.log.block_number <= last_block]


async def store_blocks(chain, random, entries, first_block, last_block, source_indexes, record_count):
    cuts = sorted(random.sample(range(first_block + 1, last_block + 1), record_count - 1))
    for start, stop in pairwise([first_block, *cuts, last_block + 1]):
        logs = select_logs(entries, start, stop - 1)
        # A rollback leaves rows of the abandoned branch after the record's last block.
        logs += [
            replace(log, data=bytes(32)) for log in select_logs(entries, stop, stop + random.choice([-1, 9]))
        ]
        form = "inline" if start > 560 else random.choices(["segment", "inline", "bytes"], [10, 1, 1])[0]
        await chain.add_record(logs, start, stop - 1, source_indexes, form)


async def store_layout(chain, random, entries, layout):
    if layout == "one partition":
        await store_blocks(chain, random, entries, 0, LAST_BLOCK, [0, 1, 2], 40)
    else:
        await store_blocks(chain, random, entries, 0, 449, [2, None, 0], 12)
        await store_blocks(chain, random, entries, 0, 399, [1], 5)
        await store_blocks(chain, random, entries, 400, 449, [None, 1], 2)
        await store_blocks(chain, random, entries, 450, LAST_BLOCK, [0, 1, 2], 20)
    assert chain.snapshot.watermark == LAST_BLOCK


def generate_query(random, entries):
    """Return the arguments of `build_event_filter`, and the tests that an entry must pass."""
    samples = random.sample(entries, random.choice([1, 1, 3]))
    log, event, values = samples[0]
    options, tests = {}, []

    def add_filter(name, value, test):
        options[name] = {**options.get(name, {}), **value} if name == "arguments" else value
        tests.append(test)

    kinds = random.sample(
        ["source", "event", "address", "hash", "equal", "range", "time", "topics"], random.randint(0, 3)
    )
    if "source" in kinds:
        index = random.choice(
            [index for index in range(3) if log.source_mask >> index & 1][-1:] + [1] * (event == "Transfer")
        )
        add_filter(
            "sources", [DEFINITION.sources[index].name], lambda entry: entry.log.source_mask >> index & 1
        )
    if "event" in kinds:
        add_filter("events", [event], lambda entry: entry.event == event)
    if "address" in kinds:
        addresses = [sample.log.address for sample in samples]
        add_filter(
            "addresses",
            ["0x" + value.hex().upper() for value in addresses],
            lambda entry: entry.log.address in addresses,
        )
    if "hash" in kinds:
        hashes = [sample.log.transaction_hash for sample in samples]
        add_filter(
            "transaction_hashes",
            list(map(format_hex, hashes)),
            lambda entry: entry.log.transaction_hash in hashes,
        )
    if "equal" in kinds and values:
        name = random.choice(list(values))
        accepted = [sample.arguments[name] for sample in samples if sample.event == event]
        texts = [format_hex(value) if isinstance(value, bytes) else str(value) for value in accepted]
        add_filter("arguments", {name: texts}, lambda entry: entry.arguments.get(name) in accepted)
    if "range" in kinds and "amount" in values:
        bound = random.choice([0, 400, 995])
        add_filter(
            "arguments",
            {"amount.gte": [str(bound)]},
            lambda entry: entry.arguments.get("amount", -1) >= bound,
        )
    if "time" in kinds:
        from_time, to_time = (
            log.block_timestamp - random.choice([0, 5, 700]),
            log.block_timestamp + random.choice([0, 700]),
        )
        add_filter("from_time", from_time, lambda entry: entry.log.block_timestamp >= from_time)
        add_filter("to_time", to_time, lambda entry: entry.log.block_timestamp <= to_time)
    if "topics" in kinds:
        count = len(log.topics)
        add_filter(
            "topics",
            [None] * (count - 1) + [log.topics[-1:]],
            lambda entry: entry.log.topics[count - 1 : count] == log.topics[-1:],
        )
    return options, tests


@pytest.mark.slow
@pytest.mark.parametrize(
    ("layout", "is_merged", "is_remote", "page_budget"),
    [
        ("one partition", False, False, scan.PAGE_BUDGET),
        ("one partition", True, True, -1_000_000),
        ("overlapping partitions", False, True, -1_000_000),
        ("overlapping partitions", True, False, scan.PAGE_BUDGET),
    ],
)
async def test_scans_equal_a_filter_over_all_logs(
    tmp_path, entries, monkeypatch, layout, is_merged, is_remote, page_budget
):
    monkeypatch.setattr(scan, "PAGE_BUDGET", page_budget)
    monkeypatch.setattr(builder, "NEW_RUN_SEGMENTS", 2)
    if page_budget < 0:
        monkeypatch.setattr(candidate_sources, "MAX_SEARCH_GROUPS", 2)
        monkeypatch.setattr(candidate_sources, "DENSE_GROUPS_PER_SEGMENT", 2)
    random = Random(f"{layout} {is_merged}")
    chain = StoredChain(
        tmp_path, DEFINITION, LAST_BLOCK, is_remote=is_remote, cache_bytes=1 << 30 if is_merged else 500_000
    )
    await store_layout(chain, random, entries, layout)
    if is_merged:
        index = await chain.merge_indexes()
        records = chain.snapshot.get_records(RecordKind.EVENTS)
        assert len(index.segments) == sum(is_segment(record.logs) for record in records) > 2 * len(index.runs)
    await assert_random_queries_match(chain, random, entries, 70)


async def assert_random_queries_match(chain, random, entries, query_count):
    non_empty_count = 0
    for _ in range(query_count):
        options, tests = generate_query(random, entries)
        first_block, last_block = random.choice(
            [(0, LAST_BLOCK), (0, LAST_BLOCK), sorted(random.choices(range(600), k=2))]
        )
        scan_range = ScanRange(first_block, last_block, descending=random.random() < 0.5)
        logs = select_logs(
            [entry for entry in entries if all(test(entry) for test in tests)], first_block, last_block
        )
        expected = build_batch(logs[:: -1 if scan_range.descending else 1])
        for name in options.get("sources", ()):
            expected.source_mask[:] = 1 << [source.name for source in DEFINITION.sources].index(name)
        event_filter = build_event_filter(DEFINITION, **options)
        limit = len(logs) // random.choice([1, 2, 13]) + random.choice([0, 1]) or 1
        assert await chain.read_logs(event_filter, scan_range, limit) == expected, (
            options,
            scan_range,
            limit,
        )
        batches = [batch async for batch in chain.scanner.scan(chain.snapshot, event_filter, scan_range)]
        assert all(map(len, batches))
        assert LogBatch.concatenate(batches) == expected, (options, scan_range)
        non_empty_count += bool(logs)
    assert non_empty_count > query_count // 2


@pytest.fixture
async def chain(tmp_path, entries):
    """Ten segments of a store that counts its reads."""
    chain = StoredChain(tmp_path, DEFINITION, LAST_BLOCK, is_remote=True)
    for start in range(0, 600, 60):
        await chain.add_record(select_logs(entries, start, start + 59), start, start + 59)
    return chain


async def assert_finds_transaction(chain, entries, transaction_hash):
    event_filter = build_event_filter(DEFINITION, transaction_hashes=[format_hex(transaction_hash)])
    expected = [entry.log for entry in entries if entry.log.transaction_hash == transaction_hash]
    assert await chain.read_pages(event_filter, ScanRange(0, LAST_BLOCK), 100) == [build_batch(expected)]


async def test_merged_index_answers_without_reading_other_segments(chain, entries):
    await chain.merge_indexes()
    chain.scanner = Scanner(chain.blobs)
    chain.objects.read_count, chain.objects.read_keys = 0, frozenset()
    await assert_finds_transaction(chain, entries, b"\x99" * 32)
    assert chain.objects.read_count == 0
    await assert_finds_transaction(chain, entries, entries[777].log.transaction_hash)
    assert chain.objects.read_count <= 3  # A footer, one row group and its dictionary.
    assert len(chain.objects.read_keys) == 1


async def test_segments_are_merged_as_they_are_committed_out_of_order(tmp_path, entries):
    chain = StoredChain(tmp_path, DEFINITION, LAST_BLOCK, is_remote=True)
    for step, starts in enumerate([(60, 300, 540), (120, 360, 480), (180, 420, 240), (0,)], 1):
        for start in starts:
            await chain.add_record(select_logs(entries, start, start + 59), start, start + 59)
        assert len((await chain.merge_indexes()).segments) == min(3 * step, 10)
    chain.objects.read_count = 0
    await assert_finds_transaction(chain, entries, b"\x99" * 32)
    assert chain.objects.read_count == 0
    logs = [entry.log for entry in entries if entry.log.address == STABLE]
    event_filter = build_event_filter(DEFINITION, addresses=[format_hex(STABLE)])
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK), 99) == build_batch(logs)
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK, True), 99) == build_batch(logs[::-1])


@pytest.mark.slow
@pytest.mark.parametrize(
    ("key", "values", "is_match"),
    [
        ("amount.gte", [-100], lambda amount: amount >= -100),
        ("amount.lte", [-100], lambda amount: amount <= -100),
        ("amount.lte", [2**255], lambda amount: True),
        ("amount.gte", [-(2**300)], lambda amount: True),
        ("amount.gte", [2**255, 400], lambda amount: amount >= 400),
        ("amount", [-5, 7], lambda amount: amount in (-5, 7)),
    ],
)
async def test_value_outside_the_type_of_one_event_hides_none_of_its_rows(
    chain, entries, key, values, is_match
):
    event_filter = build_event_filter(DEFINITION, arguments={key: list(map(str, values))})
    expected = [
        log for log, _, arguments in entries if "amount" in arguments and is_match(arguments["amount"])
    ]
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK)) == build_batch(expected)


async def test_last_full_page_has_no_resume(chain, entries):
    pages = await chain.read_pages(build_event_filter(DEFINITION), ScanRange(300, 300), 2500)
    assert list(map(len, pages)) == [2500, 2500]


async def test_page_ends_early_when_its_logs_are_large(tmp_path, monkeypatch):
    monkeypatch.setattr(scan, "MAX_PAGE_DATA_BYTES", 1 << 20)
    monkeypatch.setattr(segment_reads, "MAX_BATCH_DATA_BYTES", 1 << 20)
    logs = [Log(block, data=bytes([block]) * 400_000, source_mask=1) for block in range(12)]
    chain = StoredChain(tmp_path, DEFINITION, LAST_BLOCK)
    await chain.add_record(logs, 0, LAST_BLOCK)
    pages = await chain.read_pages(build_event_filter(DEFINITION), ScanRange(0, LAST_BLOCK), 100)
    assert max(map(len, pages)) == 4
    assert LogBatch.concatenate(pages) == build_batch(logs)


async def test_unindexed_filter_stops_at_the_budget(chain, monkeypatch):
    monkeypatch.setattr(scan, "PAGE_BUDGET", 5000)
    event_filter = build_event_filter(DEFINITION, arguments={"amount.gte": ["5000"]})
    pages = await chain.read_pages(event_filter, ScanRange(0, LAST_BLOCK), 1)
    assert len(pages) > 2
    assert not any(map(len, pages))


@pytest.mark.slow
@pytest.mark.parametrize(
    "damage",
    [
        lambda data: bytes(len(data) - 1000) + data[-1000:],
        lambda data: bytes(byte ^ 1 for byte in data[:-1000]) + data[-1000:],
        lambda data: data[: len(data) // 2],
        lambda data: b"",
    ],
    ids=["zeroed", "entries", "truncated", "empty"],
)
@pytest.mark.parametrize("is_open", [False, True])
async def test_damaged_run_hides_no_event_and_is_rebuilt(chain, entries, damage, is_open):
    (path,) = (await chain.merge_indexes()).directory.glob("*.run")
    path.write_bytes(damage(path.read_bytes()))
    if not is_open:
        chain.scanner = Scanner(chain.blobs)
    for entry in entries[::3000]:
        await assert_finds_transaction(chain, entries, entry.log.transaction_hash)
    index = await chain.merge_indexes()
    assert not path.exists()
    assert len(index.segments) == 10
    await assert_finds_transaction(chain, entries, entries[0].log.transaction_hash)


async def test_replaced_record_is_not_answered_from_its_run(chain, entries):
    await chain.merge_indexes()
    removed = select_logs(entries, 120, 179)
    await assert_finds_transaction(chain, entries, removed[0].transaction_hash)
    chain.commit(RemoveRecords((chain.snapshot.get_records(RecordKind.EVENTS, 120, 120)[0].id,)))
    replacement = replace(removed[0], transaction_hash=b"\x77" * 32)
    await chain.add_record([replacement], 120, 179)
    entries = [
        *(entry for entry in entries if not 120 <= entry.log.block_number < 180),
        Entry(replacement, "", {}),
    ]
    for _ in range(2):
        for log in (removed[0], replacement, entries[0].log, entries[-2].log):
            await assert_finds_transaction(chain, entries, log.transaction_hash)
        await chain.merge_indexes()


async def test_run_entries_of_a_removed_segment_are_skipped(chain, entries):
    await chain.merge_indexes()
    chain.commit(RemoveRecords((chain.snapshot.get_records(RecordKind.EVENTS, 120, 120)[0].id,)))
    await chain.add_record([], 120, 179)
    logs = [*select_logs(entries, 0, 119), *select_logs(entries, 180, LAST_BLOCK)]
    event_filter = build_event_filter(DEFINITION, addresses=[format_hex(STABLE)])
    expected = build_batch([log for log in logs if log.address == STABLE])
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK)) == expected


@pytest.mark.slow
async def test_processes_share_one_index(chain, entries):
    scanners = [Scanner(BlobStore(chain.objects, chain.directory / "cache", 1 << 30)) for _ in range(3)]
    for chain.scanner in scanners:
        await assert_finds_transaction(chain, entries, b"\x99" * 32)
    node = builder.NodeIndexes(LookupClient(SegmentReader(chain.blobs), None), "node", ALL_INDEX_SHARDS)
    task = asyncio.create_task(builder.maintain_index(node, DEFINITION.key, lambda: chain.snapshot))
    async with asyncio.timeout(120):
        while not any(chain.blobs.cache.index_directory.glob(f"*/*/*/{MANIFEST_NAME}")):
            await asyncio.sleep(0.05)
    task.cancel()
    await chain.objects.delete([record.logs.key for record in chain.snapshot.get_records(RecordKind.EVENTS)])
    shutil.rmtree(chain.directory / "cache" / "objects")
    for chain.scanner in scanners:
        chain.scanner.refresh_indexes()
        await assert_finds_transaction(chain, entries, b"\x99" * 32)


async def test_scan_needs_no_writable_cache(chain, entries, tmp_path):
    (tmp_path / "file").touch()
    chain.scanner = Scanner(BlobStore(chain.objects, tmp_path / "file", 1 << 30))
    expected = build_batch([entry.log for entry in entries if entry.log.address == STABLE])
    event_filter = build_event_filter(DEFINITION, addresses=[format_hex(STABLE)])
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK), 500) == expected


@pytest.mark.parametrize("is_remote", [False, True])
async def test_scan_of_several_dictionaries_and_of_a_log_larger_than_its_buffers(tmp_path, is_remote):
    random = Random(5)
    logs = [
        Log(
            index // 20,
            log_index=index,
            address=STABLE if index % 90 == 0 else VAULT,
            topics=tuple(random.randbytes(32) for _ in range(4)),
            data=random.randbytes(3_000_001 if index == 900 else 32 * 12),
            source_mask=1,
        )
        for index in range(11_000)
    ]
    chain = StoredChain(tmp_path, DEFINITION, LAST_BLOCK, is_remote)
    blob = (await chain.add_record(logs, 0, LAST_BLOCK)).logs
    assert (await SegmentReader(chain.blobs).open_segment(blob)).footer.dictionary_count > 1
    event_filter = build_event_filter(DEFINITION, addresses=[format_hex(STABLE)])
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK), 7) == build_batch(logs[::90])
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK, True)) == build_batch(
        logs[::90][::-1]
    )
    assert await chain.read_logs(build_event_filter(DEFINITION), ScanRange(0, LAST_BLOCK)) == build_batch(
        logs
    )


async def test_lookups_work_when_the_index_exceeds_the_cache(chain, entries):
    chain.blobs = BlobStore(chain.objects, chain.directory / "cache", 100_000)
    assert len((await chain.merge_indexes()).segments) < 10
    await assert_finds_transaction(chain, entries, entries[5000].log.transaction_hash)


@pytest.mark.parametrize("error_type", [MissingObjectError, CorruptObjectError])
@pytest.mark.parametrize("options", [{}, {"addresses": [format_hex(STABLE)]}])
async def test_unreadable_object_is_an_error(chain, error_type, options):
    blob = chain.snapshot.get_records(RecordKind.EVENTS)[4].logs
    if error_type is MissingObjectError:
        await chain.objects.delete([blob.key])
    else:
        await chain.objects.put(blob.key, bytes(blob.size))
    assert len((await chain.merge_indexes()).segments) == 9
    with pytest.raises(error_type) as raised:
        await chain.read_logs(build_event_filter(DEFINITION, **options), ScanRange(0, LAST_BLOCK))
    assert raised.value.key == blob.key


@pytest.mark.slow
@pytest.mark.parametrize("is_cached", [False, True])
async def test_flipped_bit_never_changes_an_answer(tmp_path, entries, is_cached):
    """A damaged cached file is downloaded again, and a damaged object is an error."""
    logs, random = select_logs(entries, 0, 119), Random(4)
    chain = StoredChain(tmp_path, DEFINITION, LAST_BLOCK, is_remote=is_cached)
    blob = (await chain.add_record(logs, 0, LAST_BLOCK)).logs
    await chain.blobs.read_bytes(blob)
    await chain.merge_indexes()
    path = Path(chain.objects.get_local_path(blob.key) or chain.blobs.cache.get_path(blob))
    content = path.read_bytes()
    chain.objects.read_count = error_count = 0
    for offset in range(0, len(content), 997):
        # One bit of each of many bytes, so that a part that is used without its checksum is noticed.
        damaged = bytes(byte ^ 1 << random.randrange(8) for byte in content[offset : offset + 997])
        path.write_bytes(content[:offset] + damaged + content[offset + 997 :])
        chain.scanner = Scanner(chain.blobs)
        option, field = random.choice([("addresses", "address"), ("transaction_hashes", "transaction_hash")])
        values = {getattr(log, field) for log in random.sample(logs, 4)}
        event_filter = build_event_filter(DEFINITION, **{option: list(map(format_hex, values))})
        try:
            actual = await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK))
        except CorruptObjectError:
            error_count += 1
        else:
            assert actual == build_batch([log for log in logs if getattr(log, field) in values]), offset
    assert (chain.objects.read_count if is_cached else error_count) > 50
    assert not (is_cached and error_count)


async def test_time_bounds_are_exact_where_timestamps_decrease(tmp_path, entries):
    random, chain = Random(7), StoredChain(tmp_path, DEFINITION, LAST_BLOCK)
    timestamps = [1000 + block + random.choice([0, 0, 0, -90, 90]) for block in range(LAST_BLOCK + 1)]
    logs = [replace(entry.log, block_timestamp=timestamps[entry.log.block_number]) for entry in entries]
    for first_block in range(0, LAST_BLOCK, 50):
        rows = [log for log in logs if first_block <= log.block_number < first_block + 50]
        await chain.add_record(rows, first_block, first_block + 49)

    for from_time in range(850, 1750, 45):
        event_filter = build_event_filter(DEFINITION, from_time=from_time, to_time=from_time + 20)
        expected = [log for log in logs if from_time <= log.block_timestamp <= from_time + 20]
        assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK)) == build_batch(expected)


@pytest.mark.parametrize("form", ["segment", "inline"])
async def test_time_bounds_are_exact_in_records_with_only_some_timestamps(tmp_path, entries, form):
    definition = msgspec.structs.replace(DEFINITION, chain_id=77)  # Not in `ORDERED_CHAIN_IDS`.
    chain, logs = StoredChain(tmp_path, definition, 199), select_logs(entries, 0, 199)
    untimed = {log.block_number: log.block_timestamp for log in logs if log.block_number % 100 < 20}
    stored = [replace(log, block_timestamp=0) if log.block_number in untimed else log for log in logs]
    for first_block in range(0, 200, 50):
        rows = [log for log in stored if first_block <= log.block_number < first_block + 50]
        await chain.add_record(rows, first_block, first_block + 49, form=form)
    blob = InlineBlob(BlockTimestamps.from_pairs(untimed.items()).to_bytes())
    page = TimestampPage(0, 199, blob, min(untimed.values()), max(untimed.values()), True)
    chain.commit(SaveTimestampPage(page, (0, 199)))

    for from_time in range(1000, 2000, 50):
        event_filter = build_event_filter(definition, from_time=from_time, to_time=from_time + 40)
        expected = [log for log in logs if from_time <= log.block_timestamp <= from_time + 40]
        assert await chain.read_logs(event_filter, ScanRange(0, 199)) == build_batch(expected)


@pytest.mark.parametrize("descending", [False, True])
async def test_page_that_exhausts_its_budget_resumes_inside_the_range(
    tmp_path, entries, monkeypatch, descending
):
    monkeypatch.setattr(scan, "PAGE_BUDGET", 1)
    chain = StoredChain(tmp_path, DEFINITION, LAST_BLOCK)
    for source_indexes in ([0], [1, 2]):
        await chain.add_record(select_logs(entries, 0, LAST_BLOCK), 0, LAST_BLOCK, source_indexes)
    event_filter = build_event_filter(DEFINITION, arguments={"amount.gte": ["5000"]})
    scan_range = ScanRange(100, 500, descending)
    _, resume = await chain.scanner.read_page(chain.snapshot, event_filter, scan_range, 1)
    assert get_block_start(100) < resume < get_block_end(500)


async def test_time_bounds_are_refused_over_timestamps_that_were_stored_in_milliseconds(tmp_path, entries):
    chain, logs = StoredChain(tmp_path, DEFINITION, LAST_BLOCK), select_logs(entries, 0, 49)
    await chain.add_record([replace(log, block_timestamp=17 * 10**11) for log in logs], 0, 49)
    with pytest.raises(IncompleteRangeError, match="repair"):
        await chain.read_logs(build_event_filter(DEFINITION, to_time=18 * 10**8), ScanRange(0, 49))


async def test_time_bounds_are_refused_over_blocks_without_timestamps(tmp_path, entries):
    chain = StoredChain(tmp_path, DEFINITION, LAST_BLOCK)
    await chain.add_record([replace(log, block_timestamp=0) for log in select_logs(entries, 0, 49)], 0, 49)
    await chain.add_record(select_logs(entries, 50, 99), 50, 99)
    event_filter = build_event_filter(DEFINITION, from_time=1)
    assert await chain.read_logs(event_filter, ScanRange(50, 99)) == build_batch(select_logs(entries, 50, 99))
    with pytest.raises(MissingTimestampsError):
        await chain.read_logs(event_filter, ScanRange(0, 99))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"sources": ["Tokens"]}, "unknown source 'Tokens'"),
        ({"sources": ["Stable"], "events": ["Paid"]}, "unknown event 'Paid'"),
        ({"addresses": ["0x12"]}, "address must be"),
        ({"transaction_hashes": ["0x" + "g" * 64]}, "transaction_hash must be"),
        ({"arguments": {"owner": ["1"]}}, "args.owner: no selected event"),
        ({"events": ["Transfer"], "arguments": {"amount": ["-1"]}}, "args.amount"),
        ({"arguments": {"to.gte": ["1"]}}, "args.to.gte"),
        ({"topics": [None] * 5}, "topics must have"),
    ],
)
def test_invalid_filter_is_named(options, message):
    with pytest.raises(InvalidFilterError, match=message):
        build_event_filter(DEFINITION, **options)


def test_time_bounds_need_block_timestamps():
    with pytest.raises(InvalidFilterError, match="block_timestamps"):
        build_event_filter(parse_definition(SOURCES, "block_timestamps = false"), to_time=5)
