import re

from chainfill.testbed.ports import PortRange, is_range_free
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess


def test_demo_backfills_five_million_events_and_survives_a_reorg(testbed):
    ports = PortRange()
    testbed.call_on_exit(ports.release)
    arguments = ["demo", "--exit", "--seed", "1", "--workers", "2", "--port", str(ports.first_port)]
    demo = BackgroundProcess([*CHAINFILL_COMMAND, *arguments], testbed.directory / "demo.log")
    testbed.call_on_exit(demo.stop)

    assert demo.wait(timeout=540) == 0

    output = demo.read_log()
    assert int(re.search(r"Exact: all ([\d,]+) events", output)[1].replace(",", "")) >= 5_000_000
    assert re.search(r"Before: [1-9]\d* pools .* with [1-9]\d* unfinalized events", output)
    assert "The pools and their events are gone" in output
    assert "Traceback" not in output
    assert is_range_free(ports.first_port)
