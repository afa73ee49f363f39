#!/usr/bin/python3
"""Plots throughput against producer count from docs/data/scaling.csv. Needs python3-matplotlib."""

import argparse
import csv
from pathlib import Path

from matplotlib.figure import Figure

TARGET_RATE = 1_000_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="image file, such as scaling.png")
    options = parser.parse_args()
    points_by_series: dict[str, list[tuple[int, float]]] = {}
    with options.table.open(newline="") as file:
        for row in csv.DictReader(file):
            point = (int(row["producers"]), int(row["finalized_per_s"]) / 1000)
            points_by_series.setdefault(row["series"], []).append(point)

    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for series, points in points_by_series.items():
        axes.plot(*zip(*sorted(points)), marker="o", label=series)
    axes.axhline(TARGET_RATE / 1000, color="gray", linestyle="--", label="target")
    producer_counts = sorted({count for points in points_by_series.values() for count, _ in points})
    axes.set(xlabel="Producers", ylabel="Thousand finalized transfers/s", xticks=producer_counts, ylim=(0, 1100))
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
    figure.savefig(options.output)


if __name__ == "__main__":
    main()
