"""Exports over one HTTP connection and by `chainfill export`, for serving.py and sql.py."""

import subprocess
import time

import numpy as np
import pyarrow.parquet

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.http import open_response, request_json
from chainfill.testbed.processes import CHAINFILL_COMMAND

FILE_FORMATS = ("parquet", "ndjson", "csv")
SMALL_EVENT_COUNT = 100


def count_lines(source):
    buffer, line_count = np.empty(1 << 20, np.uint8), 0
    while size := source.readinto(buffer):
        line_count += np.count_nonzero(buffer[:size] == ord("\n"))
    return line_count


def check_count(label, count, expected_count):
    if count != expected_count:
        raise ChainfillError(f"the {label} export has {count} events, expected {expected_count}")


def time_http_export(chain_url, parameters, expected_count):
    start_time = time.perf_counter()
    with open_response(f"{chain_url}/events", parameters) as response:
        is_arrow = parameters["format"] == "arrow"
        count = sum(map(len, pyarrow.ipc.open_stream(response))) if is_arrow else count_lines(response)
    check_count(parameters["format"], count, expected_count)
    return time.perf_counter() - start_time


def measure_http_exports(url, simulator, event_count, repeat_count):
    """Export the last finalized blocks: as many as hold `event_count` events at the average density."""
    chain_url = f"{url}/v1/chains/{simulator.chain}"
    status = request_json(chain_url)
    last_block, share = status["finalized_block"], min(1, event_count / status["event_count"])
    blocks = {"from_block": round(last_block * (1 - share)), "to_block": last_block}
    count = simulator.get("truth", **blocks)["event_count"]
    print(f"\nExport of {count:,} events on one connection, millions a second")
    for name in ("ndjson", "arrow"):
        times = [time_http_export(chain_url, {**blocks, "format": name}, count) for _ in range(repeat_count)]
        print(f"  {name:<8}", *(f"{count / seconds / 1e6:.2f}" for seconds in times))


def time_command(url, *arguments):
    start_time = time.perf_counter()
    result = subprocess.run([*CHAINFILL_COMMAND, *arguments, f"--url={url}"], capture_output=True, text=True)
    if result.returncode:
        raise ChainfillError(f"chainfill {arguments[0]} failed: {result.stderr}")
    return time.perf_counter() - start_time


def time_file_export(url, path, last_block, expected_count):
    selection = ["--chain=sim", "--source=V3Pool", "--event=Swap", f"--to-block={last_block}"]
    seconds = time_command(url, "export", path, *selection)
    if path.suffix == ".parquet":
        count = len(pyarrow.parquet.read_table(path, columns=["log_index"]))
    else:
        with path.open("rb") as file:
            count = count_lines(file) - (path.suffix == ".csv")
    check_count(path.suffix, count, expected_count)
    path.unlink()
    return seconds


def find_first_swaps(url, swap_count):
    """Return the block of the swap with this number, and the count of swaps through that block."""
    query = f"SELECT max(#1) FROM (SELECT block_number FROM V3Pool_Swap LIMIT {swap_count})"
    ((last_block,),) = request_json(f"{url}/v1/sql", body={"query": query, "to_block": "finalized"})["rows"]
    body = {"query": "SELECT count(*) FROM V3Pool_Swap", "to_block": last_block}
    return last_block, request_json(f"{url}/v1/sql", body=body)["rows"][0][0]


def measure_file_exports(url, directory, event_count, repeat_count):
    for swap_count in (SMALL_EVENT_COUNT, event_count):
        last_block, count = find_first_swaps(url, swap_count)
        print(f"\nchainfill export of {count:,} swaps, seconds (millions a second)")
        for name in FILE_FORMATS:
            path = directory / f"swaps.{name}"
            times = [time_file_export(url, path, last_block, count) for _ in range(repeat_count)]
            print(f"  {name:<8}", *(f"{seconds:.2f} ({count / seconds / 1e6:.2f})" for seconds in times))
