#!/usr/bin/env python3
"""Times small and large payout files on a local cluster, and compares the large ones with `proofledger bench`."""

import argparse
import itertools
import json
import os
import random
import subprocess
import sys
import time
import uuid
from pathlib import Path

from program import PROGRAM, format_address, run_command, run_temporary_cluster
from sample_host import JsonObject

FILE_NUMBERS = itertools.count(1)
# In minor units.
ROW_AMOUNT = 5


def write_payout_file(path: Path, row_count: int, options: argparse.Namespace) -> None:
    """Each file has its own ids, and so no results yet."""
    number = next(FILE_NUMBERS)
    path.with_name("results.csv").unlink(missing_ok=True)
    with path.open("w") as file:
        file.write("id,recipient,amount,reference\n")
        for index in range(row_count):
            key = uuid.uuid4() if options.random_ids else f"INV-{number}-{index}"
            address = format_address(random.randrange(options.wallets))
            file.write(f"{key},{address},{ROW_AMOUNT / 100:.2f},INV-{number}-{index}\n")


def measure_payout(cluster: Path, row_count: int, *arguments: str) -> JsonObject:
    """Times the whole process, from reading the file to writing the results."""
    command = [str(PROGRAM), "payout", str(cluster.parent / "payout.csv"), "--cluster", str(cluster), "--from",
               "1", "--results", str(cluster.parent / "results.csv"), "--currency", "USD", "--count", str(row_count),
               "--total", f"{row_count * ROW_AMOUNT / 100:.2f}", "--json", *arguments]
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        assert process.stdout is not None
        report = json.load(process.stdout)
        usage = os.wait4(process.pid, 0)[2]
    seconds = time.monotonic() - start_time
    if not report["ok"] or report["paid_row_count"] != row_count:
        sys.exit(f"the payout failed: {report}")
    return {"seconds": round(seconds, 2), "rows_per_second": round(row_count / seconds),
            "cpu_us_per_row": round(1e6 * (usage.ru_utime + usage.ru_stime) / row_count, 1),
            "peak_memory_mib": usage.ru_maxrss // 1024}


def measure_cluster(cluster: Path, options: argparse.Namespace) -> JsonObject:
    report: JsonObject = {"small": [], "large": [], "bench_finalized_per_second": []}
    for index in range(options.repeats):
        write_payout_file(cluster.parent / "payout.csv", options.small_rows, options)
        report["small"].append(measure_payout(cluster, options.small_rows))
        load = run_command("bench", "--cluster", cluster, "--rate", options.rate, "--seconds",
                           max(1, round(options.large_rows / options.rate)))
        report["bench_finalized_per_second"].append(round(load["finalized_per_second"]))
        write_payout_file(cluster.parent / "payout.csv", options.large_rows, options)
        report["large"].append(measure_payout(cluster, options.large_rows))
    report["large_already_paid"] = measure_payout(cluster, options.large_rows)
    report["large_already_paid_dry_run"] = measure_payout(cluster, options.large_rows, "--dry-run")
    report["rate_ratios"] = [round(payout["rows_per_second"] / rate, 2)
                             for payout, rate in zip(report["large"], report["bench_finalized_per_second"])]
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `cluster up`.")
    parser.add_argument("--small-rows", type=int, default=15_000)
    parser.add_argument("--large-rows", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=200_000, help="of bench; must exceed the cluster's capacity")
    parser.add_argument("--wallets", type=int, default=1_000_000)
    parser.add_argument("--random-ids", action="store_true", help="random UUIDs instead of consecutive ids")
    parser.add_argument("--repeats", type=int, default=3)
    options, cluster_arguments = parser.parse_known_args()

    with run_temporary_cluster("--wallets", options.wallets, "--account-mode", "ids", *cluster_arguments) as cluster:
        report = measure_cluster(cluster, options)
        report["audit_ok"] = run_command("audit", "--cluster", cluster)["ok"]
    print(json.dumps(report, indent=2))


if __name__ == "__main__":
    main()
