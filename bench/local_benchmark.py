#!/usr/bin/env python3
"""Runs the reference traffic on a fresh local cluster, audits it, and prints the report of combine_reports.py."""

import argparse
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from combine_reports import combine_samples, merge_load_reports, publish_report
from program import run_command, run_temporary_cluster
from sample_host import JsonObject, sample_host

# The load generator connects and signs its first two seconds before the start.
PREPARATION_SECONDS = 10


def measure_load(cluster: Path, rate: int, seconds: int, *bench_arguments: str) -> JsonObject:
    start_at_ms = round(1000 * (time.time() + PREPARATION_SECONDS))
    report_file = cluster.parent / "load.json"
    schedule = ["--rate", rate, "--seconds", seconds, "--start-at", start_at_ms]
    initial_cpu_seconds = sum(os.times()[2:4])
    with ThreadPoolExecutor() as pool:
        sample = pool.submit(sample_host, cluster, start_at_ms, seconds)
        run_command("bench", "--cluster", cluster, *schedule, *bench_arguments, "--report", report_file)
    load_cpu_seconds = sum(os.times()[2:4]) - initial_cpu_seconds
    report = merge_load_reports([report_file]) | combine_samples([sample.result()])
    report["cpu_us_per_transfer"]["load"] = round(1e6 * load_cpu_seconds / report["submitted"], 1)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `cluster up`.")
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--validators", type=int, default=64)
    parser.add_argument("--wallets", type=int, default=1_000_000)
    parser.add_argument("--output", type=Path, help="also write the report with its timelines, for plot_reports.py")
    options, cluster_arguments = parser.parse_known_args()

    sizes = ["--validators", options.validators, "--wallets", options.wallets]
    with run_temporary_cluster(*sizes, *cluster_arguments) as cluster:
        report = measure_load(cluster, options.rate, options.seconds)
        report["audit_ok"] = run_command("audit", "--cluster", cluster)["ok"]
    publish_report(report, options.output)
    sys.exit(0 if report["unresolved"] == 0 else 1)


if __name__ == "__main__":
    main()
