"""Sample the CPU, disks, links and processes of one machine of a cluster, as lines of JSON.

    python benchmarks/machine_recorder.py --data-dir DIRECTORY [--simulator URL] [--api URL] > NAME.jsonl

`--simulator` is the one that serves only this machine's workers. Give `--api` on one machine, which then
also records the cluster's worker metrics. benchmarks/machine_report.py joins the files.
"""

import argparse
import contextlib
import json
import time
import urllib.request
from collections import Counter
from pathlib import Path

import psutil
from process_cpu import list_process_tree
from prometheus_client.parser import text_string_to_metric_families

TIMEOUT_SECONDS = 5


def fetch_text(url):
    with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS) as response:
        return response.read().decode()


def sample_machine(data_directory):
    links = [item for name, item in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    disk = psutil.disk_io_counters()
    return {
        "time": time.time(),
        "cpu": psutil.cpu_times()._asdict(),
        # A tunnel's traffic also passes the interface below it, so the sum would count it twice.
        "sent_bytes": max((item.bytes_sent for item in links), default=0),
        "written_bytes": disk.write_bytes,
        "read_bytes": disk.read_bytes,
        "disk_seconds": max(item.busy_time for item in psutil.disk_io_counters(perdisk=True).values()) / 1000,
        "free_bytes": psutil.disk_usage(data_directory).free,
        "available_memory": psutil.virtual_memory().available,
    }


def sample_roles(data_directory, cpu_seconds):
    """`cpu_seconds` is by role and process id, and keeps the processes that have exited."""
    private_bytes, role_seconds = Counter(), Counter()
    for entry in json.loads((data_directory / "processes.json").read_text()):
        for pid in list_process_tree(entry["pid"]) if entry["pid"] else ():
            with contextlib.suppress(psutil.Error):
                process, role = psutil.Process(pid), entry["role"]
                cpu_seconds[role, pid] = sum(process.cpu_times()[:2])
                memory = process.memory_info()
                private_bytes[role] = max(private_bytes[role], memory.rss - memory.shared)
    for (role, _), seconds in cpu_seconds.items():
        role_seconds[role] += seconds
    return {"role_seconds": role_seconds, "private_bytes": private_bytes}


def sample_workers(api_url):
    metrics = {
        item.name: item.samples for item in text_string_to_metric_families(fetch_text(f"{api_url}/metrics"))
    }
    return {
        "worker_counts": {item.labels["node"]: item.value for item in metrics["chainfill_workers"]},
        "worker_seconds": {
            item.labels["activity"]: item.value for item in metrics.get("chainfill_worker_seconds", ())
        },
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--simulator", metavar="URL", help="the chain's control URL")
    parser.add_argument("--api", metavar="URL")
    parser.add_argument("--interval", type=float, default=0.5)
    parser.add_argument("--seconds", type=float, default=600)
    options = parser.parse_args()
    options.data_dir.mkdir(parents=True, exist_ok=True)
    end_time, cpu_seconds = time.time() + options.seconds, {}
    while time.time() < end_time:
        sample = sample_machine(options.data_dir)
        with contextlib.suppress(OSError):
            sample |= sample_roles(options.data_dir, cpu_seconds)
        if options.simulator:
            with contextlib.suppress(OSError):
                counters = json.loads(fetch_text(f"{options.simulator}/counters"))
                sample["provider"] = {
                    name: counters[name] for name in ("calls", "logs_served", "cpu_seconds")
                }
        if options.api:
            with contextlib.suppress(OSError):
                sample |= sample_workers(options.api)
        print(json.dumps(sample), flush=True)
        time.sleep(options.interval - time.time() % options.interval)


if __name__ == "__main__":
    main()
