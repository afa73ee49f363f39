#!/usr/bin/python3
"""Plots reports that combine_reports.py or local_benchmark.py wrote with --output. Needs python3-matplotlib."""

import argparse
import json
import math
from operator import itemgetter
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from sample_host import JsonObject


def replace_nulls(values: list[float | None]) -> list[float]:
    """An infinite latency or a missing reading becomes a gap in the line."""
    return [math.nan if value is None else value for value in values]


def plot_series(axes: Any, values: list[float | None], interval_ms: int, label: str, offset_ms: int = 0) -> None:
    seconds = [(offset_ms + index * interval_ms) / 1000 for index in range(len(values))]
    axes.plot(seconds, replace_nulls(values), label=label, linewidth=1)


def plot_throughput(axes: Any, report: JsonObject, group_size: int) -> None:
    timeline = report["timeline"]
    interval_ms = group_size * timeline["interval_ms"]
    for name in ("sent", "receipts"):
        counts = timeline[name]
        totals = [sum(counts[index:][:group_size]) for index in range(0, len(counts), group_size)]
        plot_series(axes, [1000 * total / interval_ms for total in totals], interval_ms, name)
    axes.set_ylabel("Transfers/s")


def plot_latency(figure: Figure, reports: list[JsonObject]) -> None:
    reports = sorted(reports, key=itemgetter("rate"))
    axes = figure.subplots()
    for name in ("p50", "p99", "p999"):
        latencies = replace_nulls([report["latency_ms"][name] for report in reports])
        axes.plot([report["rate"] for report in reports], latencies, marker="o", label=name.replace("999", "99.9"))
    axes.set(xlabel="Offered load (transfers/s)", ylabel="Submit to verified receipt (ms)")


def plot_failover(figure: Figure, reports: list[JsonObject]) -> None:
    throughput_axes, latency_axes = figure.subplots(2, sharex=True)
    plot_throughput(throughput_axes, reports[0], group_size=1)
    for name in ("p50", "p99"):
        plot_series(latency_axes, reports[0]["timeline"][f"{name}_ms_by_second"], 1000, name, offset_ms=500)
    latency_axes.set(xlabel="Time (s)", ylabel="Latency by scheduled time (ms)")


def plot_backlog(figure: Figure, reports: list[JsonObject]) -> None:
    report = reports[0]
    throughput_axes, backlog_axes = figure.subplots(2, sharex=True)
    plot_throughput(throughput_axes, report, group_size=10)
    timeline = report["producer_timeline"]
    offset_ms = report["window"]["start_at_ms"] - report["start_at_ms"]
    plot_series(backlog_axes, timeline["unproven_transfers"], timeline["interval_ms"], "executed, unproven", offset_ms)
    backlog_axes.set(xlabel="Time (s)", ylabel="Transfers")


def count_validators(report: JsonObject) -> int:
    return sum(report["roles"].get(role, {}).get("count", 0) for role in ("validator", "relay"))


def plot_traffic(figure: Figure, reports: list[JsonObject]) -> None:
    reports = sorted(reports, key=count_validators)
    axes = figure.subplots()
    for direction, label in (("out", "to validators"), ("in", "from validators")):
        rates = [report["roles"]["producer"][f"validator_mbit_s_{direction}"]["max"] for report in reports]
        axes.plot([count_validators(report) for report in reports], rates, marker="o", label=label)
    axes.set(xlabel="Validators", ylabel="Busiest producer (Mbit/s)")


PLOTTERS = {"latency": plot_latency, "failover": plot_failover, "backlog": plot_backlog, "traffic": plot_traffic}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=PLOTTERS)
    parser.add_argument("reports", nargs="+", type=Path, help="one for each point, or one for a timeline")
    parser.add_argument("--output", type=Path, required=True, help="image file, such as latency.svg")
    parser.add_argument("--title")
    parser.add_argument("--x-range", type=float, nargs=2, metavar=("MIN", "MAX"))
    options = parser.parse_args()
    if options.kind in ("failover", "backlog") and len(options.reports) != 1:
        parser.error(f"{options.kind} takes one report, got {len(options.reports)}")

    figure = Figure(figsize=(8, 5), layout="constrained")
    PLOTTERS[options.kind](figure, [json.loads(path.read_text()) for path in options.reports])
    for axes in figure.axes:
        axes.set_xlim(options.x_range)
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
        axes.legend()
    if options.title:
        figure.suptitle(options.title)
    figure.savefig(options.output)


if __name__ == "__main__":
    main()
