#!/usr/bin/env python3
"""Runs keyed reference traffic on a local cluster that keeps its ids between runs, and audits it."""

import argparse
import json
import os
import sys
import threading
from pathlib import Path

from local_benchmark import measure_load
from program import run_command
from sample_host import JsonObject

EVICTION_INTERVAL_SECONDS = 0.1


def list_page_files(cluster: Path) -> list[Path]:
    return list(cluster.glob("**/snapshots/*.pages"))


def evict_pages(cluster: Path, is_done: threading.Event) -> None:
    """Keeps the pages of ids out of the operating system's cache."""
    directories = {path.parent for path in list_page_files(cluster)}
    while not is_done.wait(EVICTION_INTERVAL_SECONDS):
        for path in [path for directory in directories for path in directory.glob("*.pages")]:
            try:
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                continue


def measure_keyed_load(options: argparse.Namespace) -> JsonObject:
    is_done = threading.Event()
    if options.evict:
        threading.Thread(target=evict_pages, args=(options.cluster, is_done)).start()
    try:
        return measure_load(options.cluster, options.rate, options.seconds, "--idempotency-keys", options.keys)
    finally:
        is_done.set()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `cluster up`.")
    parser.add_argument("--cluster", type=Path, required=True, help="created if it is missing, and kept")
    parser.add_argument("--keys", choices=["none", "treasury", "consecutive", "uuidv7", "random"], default="random")
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--evict", action="store_true", help="empty the operating system's cache of id pages")
    options, cluster_arguments = parser.parse_known_args()

    run_command("cluster", "up", "--cluster", options.cluster, *cluster_arguments)
    try:
        report = measure_keyed_load(options)
        audit = run_command("audit", "--cluster", options.cluster, "--state-directory", options.cluster / "audit")
    finally:
        run_command("cluster", "down", "--cluster", options.cluster)
    report["audit_ok"] = audit["ok"]
    report["stored_transactions"] = audit["transaction_count"]
    report["id_page_mib_of_all_holders"] = sum(path.stat().st_size for path in list_page_files(options.cluster)) >> 20
    del report["producer_timeline"]
    print(json.dumps(report, indent=2))
    sys.exit(0 if report["unresolved"] == 0 else 1)


if __name__ == "__main__":
    main()
