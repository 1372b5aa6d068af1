"""Conversion between `LogBatch` and one plain object per log."""

from dataclasses import dataclass

import numpy as np

from chainfill.model.logs import LogBatch


@dataclass(frozen=True)
class Log:
    block_number: int = 0
    transaction_index: int = 0
    log_index: int = 0
    address: bytes = bytes(20)
    topics: tuple[bytes, ...] = ()
    data: bytes = b""
    block_hash: bytes = bytes(32)
    transaction_hash: bytes = bytes(32)
    block_timestamp: int = 1_700_000_000
    source_mask: int = 0


def stack_bytes(values, *row_shape):
    return np.frombuffer(bytearray().join(values), np.uint8).reshape(-1, *row_shape)


def build_batch(logs):
    return LogBatch(
        block_number=np.array([log.block_number for log in logs], np.int64),
        block_timestamp=np.array([log.block_timestamp for log in logs], np.int64),
        transaction_index=np.array([log.transaction_index for log in logs], np.uint32),
        log_index=np.array([log.log_index for log in logs], np.uint32),
        block_hash=stack_bytes([log.block_hash for log in logs], 32),
        transaction_hash=stack_bytes([log.transaction_hash for log in logs], 32),
        address=stack_bytes([log.address for log in logs], 20),
        topic_count=np.array([len(log.topics) for log in logs], np.uint8),
        topics=stack_bytes([b"".join(log.topics).ljust(128, b"\0") for log in logs], 4, 32),
        data_offsets=np.cumsum([0, *(len(log.data) for log in logs)], dtype=np.int64),
        data=stack_bytes([log.data for log in logs]),
        source_mask=np.array([log.source_mask for log in logs], np.uint64),
    )


def generate_log(random):
    return Log(
        block_number=random.getrandbits(random.choice([3, 25, 63])),
        transaction_index=random.choice([random.getrandbits(8), random.getrandbits(32), 0xFFFFFFFF]),
        log_index=random.choice([random.getrandbits(10), random.getrandbits(32), 0xFFFFFFFC]),
        address=random.randbytes(20),
        topics=tuple(random.randbytes(32) for _ in range(random.randint(0, 4))),
        data=random.randbytes(random.choice([0, 32, 64, 128, random.randrange(200)])),
        block_hash=random.randbytes(32),
        transaction_hash=random.choice([random.randbytes(32)] * 4 + [bytes(32)]),
        block_timestamp=random.choice([0, random.getrandbits(31)]),
    )


def format_hex(value):
    return f"0x{value.hex()}"
