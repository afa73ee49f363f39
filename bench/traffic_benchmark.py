#!/usr/bin/env python3
"""Runs uneven traffic and overloads on a fresh local cluster, and prints one line of JSON for each case."""

import argparse
import json
import sys
from pathlib import Path

from program import run_command, run_temporary_cluster
from sample_host import JsonObject


def list_cases(capacity: int, seconds: int) -> dict[str, list[object]]:
    """Returns the options of `proofledger bench` by case. A surge takes the second quarter of a run."""
    rate = capacity // 2
    steady: list[object] = ["--rate", rate, "--seconds", seconds]
    surge = [*steady, "--surge-start", seconds // 4]
    overload = [*surge, "--surge-seconds", seconds // 4, "--surge-rate", 2 * capacity - rate]
    return {
        "steady": steady,
        "shuffled-narrowly": [*steady, "--nonce-window", 4096],
        "shuffled-widely": [*steady, "--nonce-window", 1 << 24],
        "short-bursts": [*steady, "--burst-ms", 200],
        "long-bursts": [*steady, "--burst-ms", 2000],
        "overload": overload,
        "shuffled-overload": [*overload, "--nonce-window", 1 << 24],
        "bulk-sender": [*overload, "--bulk"],
        "bulk-file": [*surge, "--surge-seconds", 1, "--surge-rate", min(10 * capacity, 5_000_000), "--bulk"],
    }


def measure_case(cluster: Path, arguments: list[object], seconds: int) -> JsonObject:
    report_file = cluster.parent / "load.json"
    report = run_command("bench", "--cluster", cluster, *arguments, "--report", report_file)
    timeline = json.loads(report_file.read_text())["timeline"]
    # The second quarter, without its first second.
    first, end = (1000 * second // timeline["interval_ms"] for second in (seconds // 4 + 1, 2 * (seconds // 4)))
    goodput = round(sum(timeline["receipts"][first:end]) / (seconds // 4 - 1))
    names = ("unresolved", "light_senders", "heavy_senders", "refusals", "resends")
    return {"goodput": goodput} | {name: report[name] for name in names}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `cluster up`.")
    parser.add_argument("--capacity", type=int, required=True, help="transfers a second that the cluster can finalize")
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--wallets", type=int, default=1_000_000)
    parser.add_argument("--case", action="append", choices=list(list_cases(0, 0)), help="default: all")
    options, cluster_arguments = parser.parse_known_args()
    if options.seconds < 8 or options.capacity < 2:
        parser.error("--seconds must be at least 8, and --capacity at least 2")

    cases = list_cases(options.capacity, options.seconds)
    unresolved_count = 0
    with run_temporary_cluster("--wallets", options.wallets, *cluster_arguments) as cluster:
        for name in options.case or cases:
            result = measure_case(cluster, cases[name], options.seconds)
            unresolved_count += result["unresolved"]
            print(json.dumps({"case": name} | result), flush=True)
        is_audit_ok = run_command("audit", "--cluster", cluster)["ok"]
    print(json.dumps({"audit_ok": is_audit_ok}))
    sys.exit(0 if is_audit_ok and unresolved_count == 0 else 1)


if __name__ == "__main__":
    main()
