from random import Random

import pytest

from chainfill.rpc.transport.compression import SAMPLE_BYTES, EncodingChooser


def measure_gzip_share(chooser, get_link_rate, request_count=1000):
    gzip_count = 0
    for _ in range(request_count):
        if chooser.choose_encoding() == "gzip":
            gzip_count += 1
        else:
            chooser.record_plain_sample(SAMPLE_BYTES, SAMPLE_BYTES / get_link_rate())
    return gzip_count / request_count


@pytest.mark.parametrize("link_rate", [1e6, 12.5e6, 125e6])
def test_a_slow_link_gets_gzip_until_it_becomes_fast(link_rate):
    chooser = EncodingChooser()
    assert measure_gzip_share(chooser, lambda: 3e9) == 0
    assert measure_gzip_share(chooser, lambda: link_rate) > 0.98
    measure_gzip_share(chooser, lambda: 3e9)
    assert measure_gzip_share(chooser, lambda: 3e9) == 0


def test_a_fast_link_with_stalls_stays_plain():
    random = Random(1)
    assert measure_gzip_share(EncodingChooser(), lambda: 1e5 if random.random() < 0.05 else 3e9) < 0.02
