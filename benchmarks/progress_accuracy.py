"""Compare the status readings of finished backfills with what happened.

python benchmarks/provider_floor.py --rows steps --floor-seconds 60 --json runs.json
python benchmarks/progress_accuracy.py runs.json
"""

import json
import sys
from pathlib import Path

from chainfill.testbed.timeline import Sample

SKIPPED_SHARE = 0.2
MAX_FACTOR = 2


def format_accuracy(result):
    [rows], total_seconds = result["samples"].values(), result["wall_seconds"]
    samples = [Sample(*row) for row in rows]
    readings = [sample for sample in samples if sample.seconds > SKIPPED_SHARE * total_seconds]
    ratios = [
        (item.estimated_seconds_left or 0) / max(total_seconds - item.seconds, 1e-3) for item in readings
    ]
    accurate_share = sum(1 / MAX_FACTOR <= ratio <= MAX_FACTOR for ratio in ratios) / len(ratios)
    fraction_error = max(abs(sample.saved_fraction - sample.seconds / total_seconds) for sample in readings)
    stalled_count = sum(sample.is_stalled for sample in samples)
    prefix = f"{result['row']:<23}{total_seconds:>7.0f}"
    return f"{prefix}{accurate_share:>15.0%}{fraction_error:>23.2f}{stalled_count:>18}"


if __name__ == "__main__":
    print(f"{'row':<23} time s  ETA within 2x  saved_fraction off by  stalled readings")
    for path in sys.argv[1:]:
        for result in json.loads(Path(path).read_text()):
            print(result.get("error") or format_accuracy(result))
