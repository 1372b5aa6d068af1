"""A damaged file that the API processes of a node share changes no total."""

import math
import struct

from chainfill.api.admission.ledger import Ledger
from chainfill.api.admission.usage_saver import save_usage
from chainfill.api.auth.usage import read_usage
from chainfill.api.request_metrics import RequestMetrics


async def test_usage_outlives_its_process_and_is_never_saved_from_a_damaged_file(deployment, tmp_path):
    directory, store = tmp_path / "shared", deployment.store
    directory.mkdir()
    ledger = Ledger(directory)
    ledger.count_request(1)
    await save_usage(store, ledger, directory, math.inf)
    [path] = directory.glob("*usage")
    data = path.read_bytes()
    for offset in range(len(data)):
        path.write_bytes(data[:offset] + bytes([data[offset] ^ 0x10]) + data[offset + 1 :])
        await save_usage(store, Ledger(directory), directory, 0)
    assert await read_usage(store) == {}

    path.write_bytes(data)
    for _ in range(2):
        await save_usage(store, Ledger(directory), directory, 0)
    assert await read_usage(store) == {1: (1, 0, 0, 0)}


def test_damaged_load_does_not_stay_with_its_client(tmp_path):
    (tmp_path / "loads").write_bytes(struct.pack("4d", math.nan, 0, math.inf, 100))
    assert [Ledger(tmp_path).get_load(slot, 100) for slot in range(2)] == [0, 0]


async def test_damaged_counters_of_another_process_are_left_out(tmp_path):
    metrics, other = (RequestMetrics(name, tmp_path) for name in ("api0", "api1"))
    other.record_response("route", "ok", None)
    await other.publish(0, 0)
    assert len(metrics.read_all()) == 2
    path = tmp_path / "api1.counters"
    path.write_bytes(path.read_bytes().replace(b"ok\x01", b"ok\x41"))
    assert metrics.read_all() == [metrics.counters]
