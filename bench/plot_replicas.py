#!/usr/bin/python3
"""Plots read throughput against replica count from docs/data/replicas.csv. Needs python3-matplotlib."""

import argparse
import csv
from itertools import groupby
from pathlib import Path

from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", type=Path, help="sorted by offered rate, then by replica count")
    parser.add_argument("--output", type=Path, required=True, help="image file, such as replicas.png")
    options = parser.parse_args()
    rows = [{name: int(text) for name, text in row.items()}
            for row in csv.DictReader(options.table.read_text().splitlines())]

    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for offered_rate, group in groupby(rows, lambda row: row["offered_per_replica_per_s"]):
        series = list(group)
        axes.errorbar([row["replicas"] for row in series],
                      [(row["verified_per_s_max"] + row["verified_per_s_min"]) / 2000 for row in series],
                      [(row["verified_per_s_max"] - row["verified_per_s_min"]) / 2000 for row in series],
                      marker="o", capsize=4, label=f"{offered_rate:,}/s offered to each, runs: {series[0]['runs']}")
    replica_counts = sorted({row["replicas"] for row in rows})
    single_rate = max(row["verified_per_s_max"] for row in rows if row["replicas"] == 1) / 1000
    axes.plot(replica_counts, [count * single_rate for count in replica_counts], "--", color="gray", label="linear")
    axes.set(xlabel="Replicas, with one core each", ylabel="Thousand verified balances/s", xticks=replica_counts)
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(options.output)


if __name__ == "__main__":
    main()
