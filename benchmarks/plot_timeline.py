"""Plot the samples that `remote.py watch --csv` wrote. Needs `pip install matplotlib`.

python benchmarks/plot_timeline.py timeline.csv timeline.png --mark "50=leader lost"
"""

import argparse
import csv
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

RATE_WINDOW_SECONDS = 4


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("samples", type=Path)
    parser.add_argument("image", type=Path)
    parser.add_argument("--mark", action="append", default=[], metavar="SECONDS=LABEL")
    options = parser.parse_args()
    with options.samples.open() as file:
        rows = list(csv.DictReader(file))
    columns = {name: np.array([float(row[name] or 0) for row in rows]) for name in rows[0] if name != "chain"}
    seconds, event_counts = columns["seconds"], columns["event_count"]
    rates = (
        event_counts - np.interp(seconds - RATE_WINDOW_SECONDS, seconds, event_counts)
    ) / RATE_WINDOW_SECONDS

    figure, (blocks, throughput) = plt.subplots(2, sharex=True, figsize=(9, 5.5), layout="constrained")
    for name in ("discovery_frontier", "watermark"):
        blocks.plot(seconds, columns[name] / 1e6, label=name.replace("_", " "))
    blocks.set(ylabel="block, millions")
    blocks.legend(loc="lower right")
    throughput.plot(seconds, rates / 1e6, color="tab:green")
    throughput.set(xlabel="seconds since the start", ylabel="events saved, millions a second", xlim=0)
    for mark in options.mark:
        position, label = mark.split("=", 1)
        for axes in (blocks, throughput):
            axes.axvline(float(position), color="tab:red", linestyle=":")
        blocks.text(float(position), 1, label, rotation=90, ha="right", va="bottom", color="tab:red", size=8)
    figure.savefig(options.image, dpi=110)


if __name__ == "__main__":
    main()
