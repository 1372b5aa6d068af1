import re
import time

import psutil

from chainfill.testbed.ports import PortRange, is_range_free
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess, is_running
from chainfill.testbed.waiting import wait_until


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
    assert re.search(r"Exact: its [1-9][\d,]* swaps in [1-9][\d,]* days", output)
    assert "Traceback" not in output
    assert is_range_free(ports.first_port)


def test_repeated_signals_do_not_interrupt_the_cleanup(testbed, tmp_path_factory):
    ports = PortRange()
    testbed.call_on_exit(ports.release)
    temporary_directory = tmp_path_factory.mktemp("demo")
    arguments = ["demo", "--scale", "0.01", "--seed", "1", "--workers", "1", "--port", str(ports.first_port)]
    demo = BackgroundProcess(
        [*CHAINFILL_COMMAND, *arguments], testbed.directory / "demo.log", {"TMPDIR": str(temporary_directory)}
    )
    testbed.call_on_exit(demo.stop)
    wait_until(lambda: demo.check_running() or "Processes: " in demo.read_log(), "the cluster to start", 300)

    process = psutil.Process(demo.pid)
    deadline = time.monotonic() + 60
    while is_running(process) and time.monotonic() < deadline:
        process.terminate()
        time.sleep(0.001)

    demo.wait(timeout=1)
    assert not list(temporary_directory.glob("chainfill-demo-*"))
    assert "Traceback" not in demo.read_log()
