"""Sorted logs with repeated values and with every kind of data word."""

from dataclasses import replace

from chainfill.model.logs import LogBatch
from chainfill.storage import SegmentWriter
from chainfill.storage.format import whole_segment
from chainfill.storage.format.decoder import RowDecoder
from chainfill.storage.format.layout import Footer
from tests.model.logs.builders import Log


def generate_word(random):
    value = random.randbytes(random.choice([0, 1, 7, 8, 12, 13, 19, 20, 21, 31, 32]))
    return random.choice([value.rjust(32, b"\0"), value.rjust(32, b"\xff"), value.ljust(32, b"\0")])


def generate_sorted_logs(random, count):
    addresses = [random.randbytes(20) for _ in range(random.choice([1, 5, 3000]))]
    topics = [generate_word(random) for _ in range(random.choice([1, 9, 3000]))]
    masks = [random.getrandbits(64) for _ in range(random.choice([1, 3, 300]))]
    max_topic_count = random.randint(0, 4)
    log = Log(block_number=random.getrandbits(random.choice([3, 25, 62])))
    logs = []
    for _ in range(count):
        log = replace(log, log_index=log.log_index + random.choice([1, 1, 2, 900]))
        if random.random() < 0.4:
            log = replace(
                log, transaction_index=log.transaction_index + 1, transaction_hash=random.randbytes(32)
            )
        if random.random() < 0.05:
            log = Log(
                block_number=log.block_number + random.choice([1, 1, 5, 1 << 40]),
                block_timestamp=random.getrandbits(random.choice([0, 31, 63])),
                block_hash=random.randbytes(32),
                transaction_hash=log.transaction_hash,
                transaction_index=random.choice([0, 7, 0xFFFF0000]),
                log_index=random.choice([0, 7, 0xFF000000]),
            )
        words = b"".join(generate_word(random) for _ in range(random.choice([0, 1, 2, 4, 15])))
        logs.append(
            replace(
                log,
                address=random.choice(addresses),
                topics=tuple(random.choices(topics, k=random.randint(0, max_topic_count))),
                data=words + random.randbytes(random.choice([0, 0, 0, 1, 31])),
                source_mask=random.choice(masks),
            )
        )
    return logs


def encode_segment(*batches):
    writer = SegmentWriter()
    for batch in batches:
        writer.append(batch)
    return writer.finish()


def list_row_groups(segment):
    footer = Footer("test", segment.data[-segment.footer_size :])
    entries = map(footer.get_row_group, range(footer.row_group_count))
    return [segment.data[entry.offset : entry.offset + entry.size] for entry in entries]


def decode_segment(segment, clauses=(), descending=False):
    decoder = RowDecoder(clauses, descending=descending)
    batches = whole_segment.decode_segment("test", segment.data, segment.footer_size, decoder)
    return LogBatch.concatenate(list(batches))
