from dataclasses import replace
from random import Random

import msgspec
import numpy as np
import pytest

from chainfill.metastore.manifest import InlineBlob, RecordKind
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children
from chainfill.query.children import ChildLister, build_child_filter
from chainfill.query.errors import UnavailableError
from chainfill.query.filters import InvalidFilterError
from chainfill.query.positions import ScanRange
from chainfill.storage.child_index import ChildIndex
from tests.model.logs.builders import Log, build_batch, format_hex, stack_bytes
from tests.query.stored_chain import StoredChain, encode_word, parse_definition

FACTORIES = [b"\x11" * 20, b"\x22" * 20]
DEFINITION = parse_definition(f"""
[sources.Factory]
events = [
    "Created(address indexed token, address pool)",
    "CreatedMany(address indexed token, address[] pools)",
]
chains.test = {{ addresses = {list(map(format_hex, FACTORIES))} }}
[sources.Pool]
events = ["Sync()"]
factories = [
    {{ source = "Factory", event = "Created", parameter = "pool" }},
    {{ source = "Factory", event = "CreatedMany", parameter = "pools" }},
]
[sources.Token]
events = ["Minted()"]
factories = [{{ source = "Factory", event = "Created", parameter = "token" }}]
""")
CREATED, CREATED_MANY = (event.topic0 for event in DEFINITION.sources[0].events)
TOKENS = [bytes([value]) * 20 for value in range(1, 9)]


def generate_creations(random):
    """Return the creation logs and each announcement as (log, source index, child), with many repeats."""
    logs, announcements = [], []
    for block in range(100):
        pools = [bytes(20), *(Random(block + offset).randbytes(20) for offset in range(-2, 5))]
        for log_index in range(random.choice([0, 1, 6])):
            token = random.choice(TOKENS)
            log = Log(block, 0, log_index, random.choice(FACTORIES), block_timestamp=1000 + block)
            if random.random() < 0.5:
                children = [(1, random.choice(pools)), (2, token)]
                log = replace(
                    log, topics=(CREATED, encode_word(token)), data=encode_word(children[0][1]), source_mask=6
                )
            else:
                children = [(1, pool) for pool in random.choices(pools, k=random.randint(0, 4))]
                words = [32, len(children), *(pool for _, pool in children)]
                log = replace(
                    log,
                    topics=(CREATED_MANY, encode_word(token)),
                    data=b"".join(map(encode_word, words)),
                    source_mask=2,
                )
            logs.append(log)
            announcements += [(log, source, child) for source, child in children if any(child)]
    return logs, announcements


async def store_creations(chain, logs, announcements, source_index, record_blocks):
    for start in range(0, 100, record_blocks):
        blocks = range(start, start + record_blocks)
        rows = [
            (log.block_number, child)
            for log, source, child in announcements
            if source == source_index and log.block_number in blocks
        ]
        children = Children(
            stack_bytes([child for _, child in rows], 20),
            np.array([block for block, _ in rows], np.int64),
            np.zeros(len(rows), np.uint8),
        )
        await chain.add_record(
            [log for log in logs if log.block_number in blocks],
            blocks[0],
            blocks[-1],
            [source_index],
            "inline" if start >= 80 else "segment",
            kind=RecordKind.CHILDREN,
            children=InlineBlob(children.to_bytes()),
        )


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "max_data_bytes"), [(0, 1 << 20), (1, 1 << 20), (2, 1 << 20), (3, 300)])
async def test_pages_list_each_first_creation_once(tmp_path, monkeypatch, seed, max_data_bytes):
    monkeypatch.setattr("chainfill.query.children.MAX_PAGE_DATA_BYTES", max_data_bytes)
    random = Random(seed)
    logs, announcements = generate_creations(random)
    chain = StoredChain(tmp_path, DEFINITION, 99)
    await store_creations(chain, logs, announcements, 1, 10)
    await store_creations(chain, logs, announcements, 2, 25)
    first_creations = {}
    for log, source, child in announcements:
        first_creations.setdefault((source, child), (log, source, child))
    creations = list(first_creations.values())
    pool = random.choice([child for _, source, child in creations if source == 1])
    lister, index = ChildLister(chain.scanner), ChildIndex(chain.blobs)

    for options, test in [
        ({}, lambda log, source, child: True),
        ({"sources": ["Token"]}, lambda log, source, child: source == 2),
        ({"parents": [format_hex(FACTORIES[1])]}, lambda log, source, child: log.address == FACTORIES[1]),
        (
            {"addresses": [format_hex(pool), format_hex(TOKENS[0])]},
            lambda log, source, child: child in (pool, TOKENS[0]),
        ),
        (
            {"arguments": {"token": [format_hex(TOKENS[1])]}},
            lambda log, source, child: log.topics[1][12:] == TOKENS[1],
        ),
        ({"from_time": 1020, "to_time": 1060}, lambda log, source, child: 20 <= log.block_number <= 60),
    ]:
        child_filter = build_child_filter(DEFINITION, **options)
        for descending, limit in [(False, 1), (True, 1), (False, 7), (True, 7), (False, 1000)]:
            expected = [creation for creation in creations if test(*creation)][:: -1 if descending else 1]
            assert expected
            pages = []
            while not pages or pages[-1].resume is not None:
                scan_range = ScanRange(0, 99, descending, pages[-1].resume if pages else None)
                pages.append(await lister.read_page(chain.snapshot, child_filter, scan_range, limit, index))
                assert len(pages[-1].logs) <= limit
                assert (pages[-1].logs.data_offsets[:-1] < max_data_bytes).all()
            children = [
                (source, address.tobytes())
                for page in pages
                for source, address in zip(page.source_index, page.address, strict=True)
            ]
            assert children == [(source, child) for _, source, child in expected], (
                options,
                descending,
                limit,
            )
            expected_logs = build_batch([replace(log, source_mask=1) for log, _, _ in expected])
            assert LogBatch.concatenate([page.logs for page in pages]) == expected_logs


async def test_page_is_refused_if_the_children_are_reset_while_it_is_read(tmp_path, monkeypatch):
    logs, announcements = generate_creations(Random(0))
    chain = StoredChain(tmp_path, DEFINITION, 99)
    for source_index in (1, 2):
        await store_creations(chain, logs, announcements, source_index, 10)
    index, read_blocks = ChildIndex(chain.blobs), chain.scanner.read_blocks

    async def read_blocks_during_reset(*arguments):
        index.roll_back(index.branch_epoch + 1, 0)  # As a request with a newer snapshot does.
        return await read_blocks(*arguments)

    monkeypatch.setattr(chain.scanner, "read_blocks", read_blocks_during_reset)
    with pytest.raises(UnavailableError):
        await ChildLister(chain.scanner).read_page(
            chain.snapshot, build_child_filter(DEFINITION), ScanRange(0, 99), 1000, index
        )


async def test_child_count_ends_at_end_block(tmp_path):
    logs, announcements = generate_creations(Random(0))
    chain, definition = (
        StoredChain(tmp_path, DEFINITION, 99),
        msgspec.structs.replace(DEFINITION, end_block=54),
    )
    for source_index in (1, 2):
        await store_creations(chain, logs, announcements, source_index, 10)
    index = ChildIndex(chain.blobs)
    await index.synchronize(chain.snapshot)
    expected = {(source, child) for log, source, child in announcements if log.block_number <= 54}
    assert index.count_children(definition) == len(expected) < index.count_children(DEFINITION)


async def test_chain_without_factories_has_no_children(tmp_path):
    definition = parse_definition('[sources.Token]\nevents = ["Minted()"]\nchains.test = { addresses = "*" }')
    chain = StoredChain(tmp_path, definition, 9)
    page = await ChildLister(chain.scanner).read_page(
        chain.snapshot, build_child_filter(definition), ScanRange(0, 9), 10, ChildIndex(chain.blobs)
    )
    assert (len(page.logs), len(page.address), page.resume) == (0, 0, None)
    with pytest.raises(InvalidFilterError, match="no factories"):
        build_child_filter(definition, sources=["Token"])
