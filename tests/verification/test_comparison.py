"""The comparison of two reads by transaction hash and content."""

import itertools
import random
import subprocess
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest

from chainfill.verification.comparison import BlockTimestamps, find_differing_blocks, hash_logs
from tests.model.logs.builders import Log, build_batch, generate_log

LOG = Log(7, 1, 2, b"a" * 20, (b"t" * 32, b"u" * 32), b"d" * 37, b"b" * 32, b"h" * 32)


def compare_logs(stored, fetched):
    return tuple(find_differing_blocks(build_batch(stored), build_batch(fetched)))


def list_byte_flips(value):
    return [value[:index] + bytes([value[index] ^ 0x80]) + value[index + 1 :] for index in range(len(value))]


def test_only_two_known_timestamps_of_a_block_can_differ():
    def build_logs(pairs):
        return build_batch(
            [replace(LOG, block_number=number, block_timestamp=time) for number, time in pairs]
        )

    stored = BlockTimestamps()
    stored.add_logs(build_logs([(1, 10), (2, 0), (3, 30), (4, 40), (4, 41), (5, 50), (6, 60), (9, 90)]))
    fetched = build_logs([(1, 10), (2, 20), (3, 0), (4, 40), (5, 50), (5, 51), (7, 70)])
    assert stored.find_differing_blocks(fetched) == [4, 5]
    assert stored.find_differing_blocks(build_logs([])) == []


def test_every_byte_of_the_content_counts():
    changes = [
        *(
            {name: item}
            for name in ("address", "data", "transaction_hash")
            for item in list_byte_flips(getattr(LOG, name))
        ),
        *({"topics": (LOG.topics[0], topic)} for topic in list_byte_flips(LOG.topics[1])),
        {"topics": (*LOG.topics, bytes(32))},
        {"topics": LOG.topics[::-1]},
        {"data": LOG.data + b"\0"},
    ]
    for change in changes:
        assert compare_logs([LOG], [replace(LOG, **change)]) == ([7], [7]), change


def test_positions_hashes_of_blocks_and_timestamps_do_not_count():
    other = replace(LOG, transaction_index=0, log_index=9, block_hash=bytes(32), block_timestamp=0)
    assert compare_logs([LOG], [other]) == ([], [])


def test_identical_logs_are_counted():
    assert compare_logs([LOG] * 3, [LOG]) == ([7], [])
    assert compare_logs([], [LOG] * 2) == ([], [7])


@pytest.mark.parametrize("seed", range(20))
def test_result_equals_that_of_multisets(seed):
    rng = random.Random(seed)
    logs = [replace(generate_log(rng), block_number=rng.randrange(30)) for _ in range(60)]
    stored, fetched = (rng.sample(logs + logs[:10], 66) for _ in range(2))
    surpluses = Counter(stored) - Counter(fetched), Counter(fetched) - Counter(stored)
    expected = tuple(sorted({log.block_number for log in surplus}) for surplus in surpluses)
    batches = (build_batch([LOG, *items]).slice(1, 67) for items in (stored, fetched))
    assert tuple(find_differing_blocks(*batches)) == expected


def test_rearranged_and_changed_words_of_long_data_count():
    words = [random.Random(index).randbytes(8) for index in range(300)]
    versions = {b"".join(words) + tail for tail in (b"", b"\0", b"ab", b"ba", bytes(32))}
    for first in range(0, 300, 7):
        for distance in 1, 2, 4, 128, 256:
            swapped, second = list(words), (first + distance) % 300
            swapped[first], swapped[second] = swapped[second], swapped[first]
            versions.add(b"".join(swapped))
    versions.update(list_byte_flips(b"".join(words)), list_byte_flips(bytes(1_100)))
    hashes = hash_logs(build_batch([replace(LOG, data=data) for data in versions]))
    assert len(set(hashes.value.tolist())) == len(versions)


def test_block_hash_seed_and_positions_count_on_request():
    logs = build_batch([replace(LOG, block_hash=item) for item in list_byte_flips(LOG.block_hash)])
    values = {value for seed in (0, 1) for value in hash_logs(logs, seed, True).value.tolist()}
    assert len(values) == 2 * len(logs)
    indexes = [0, 0xFFFFFFFF, *(1 << bit for bit in range(32))]
    logs = build_batch([Log(0, *pair) for pair in itertools.product(indexes, indexes)])
    assert len(set(hash_logs(logs, includes_position=True).position.tolist())) == len(logs)
    assert not hash_logs(logs).position.any()


def test_hashes_cannot_be_predicted_outside_the_process():
    program = (
        "from chainfill.verification.comparison import hash_logs;"
        "from tests.model.logs.builders import Log, build_batch;"
        "print(hash_logs(build_batch([Log()])).value[0])"
    )
    output = subprocess.check_output([sys.executable, "-c", program], cwd=Path(__file__).parents[2])
    assert int(output) != hash_logs(build_batch([Log()])).value[0]
