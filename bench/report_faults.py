#!/usr/bin/env python3
"""Prints a CSV row for each fault of one run, from the output file of combine_reports.py. Times are in ms.

The gap and the slowest transfer cover the time from a second before the fault until a second before the next, and so
include the recovery. late_p99 is the highest p99 of the whole seconds from 5 s after the fault began until it ended.
"""

import argparse
import json
import math

RECOVERY_SECONDS = 5


def parse_fault(text: str) -> tuple[int, str]:
    second, name = text.split(":", 1)
    if int(second) < 1:
        raise argparse.ArgumentTypeError(f"SECOND is {second}, expected at least 1")
    return int(second), name


def find_maximum(values: list[float | None]) -> float:
    """None is the latency of a transfer without a receipt. Returns NaN for no values."""
    return max((math.inf if value is None else round(value) for value in values), default=math.nan)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("report", type=argparse.FileType())
    parser.add_argument("faults", nargs="+", type=parse_fault, metavar="SECOND:NAME")
    parser.add_argument("--seconds", type=int, default=8, help="of each fault (default: 8)")
    options = parser.parse_args()
    report = json.load(options.report)
    timeline = report["timeline"]
    samples_per_second = 1000 // report["producer_timeline"]["interval_ms"]
    faults = sorted(options.faults)
    ends = [second - 1 for second, _ in faults[1:]] + [len(timeline["finality_gap_ms_by_second"])]
    print("second,fault,gap,slowest,late_p99,first_view,last_view")
    for (second, name), end in zip(faults, ends, strict=True):
        samples = report["producer_timeline"]["view"][(second - 1) * samples_per_second:end * samples_per_second]
        views = [view for view in samples if view is not None]
        print(
            second,
            name,
            find_maximum(timeline["finality_gap_ms_by_second"][second - 1:end]),
            find_maximum(timeline["max_ms_by_second"][second - 1:end]),
            find_maximum(timeline["p99_ms_by_second"][second + RECOVERY_SECONDS:second + options.seconds]),
            min(views, default=""),
            max(views, default=""),
            sep=",",
        )


if __name__ == "__main__":
    main()
