#!/usr/bin/env python3
"""Kills and restarts one producer of a fresh local cluster at growing sizes of the history. Prints one line of JSON for
each size, with the seconds until the producer serves and is ready, its memory, and the seconds of a resumed audit."""

import argparse
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from program import run_command, run_temporary_cluster
from replace_disks import wait_for_probe
from sample_host import JsonObject, list_local_nodes

PRODUCER_NAME = "producer-3"
TIMEOUT_SECONDS = 600
POLL_INTERVAL_SECONDS = 0.01


def find_producer(cluster: Path) -> JsonObject:
    return next(node for node in list_local_nodes(cluster, None) if node["name"] == PRODUCER_NAME)


def read_resident_gib(cluster: Path) -> float:
    page_count = int(Path(f"/proc/{find_producer(cluster)['pid']}/statm").read_text().split()[1])
    return round(page_count * os.sysconf("SC_PAGESIZE") / 2**30, 2)


def start_producer(cluster: Path, core_count: int) -> None:
    """The producer inherits the affinity of the calling thread."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:core_count])
    run_command("cluster", "restart", PRODUCER_NAME, "--cluster", cluster)


def measure_restart(cluster: Path, core_count: int) -> JsonObject:
    node = find_producer(cluster)
    deadline = time.time() + TIMEOUT_SECONDS
    os.kill(node["pid"], signal.SIGKILL)
    wait_for_probe(node["url"] + "/readyz", "refused", deadline)
    start_time = time.time()
    with ThreadPoolExecutor(1) as pool:
        restart = pool.submit(start_producer, cluster, core_count)
        seconds = {f"{name}_s": round(wait_for_probe(f"{node['url']}/{name}z", "ok", deadline, POLL_INTERVAL_SECONDS)
                                      - start_time, 2) for name in ("serving", "ready")}
        restart.result()
    return seconds | {"resident_gib": read_resident_gib(cluster)}


def run_load(cluster: Path, rate: int, seconds: int) -> int:
    """Returns the number of submitted transfers."""
    report = run_command("bench", "--cluster", cluster, "--rate", rate, "--seconds", seconds)
    return int(report["submitted"])


def measure_audit(cluster: Path) -> float:
    start_time = time.time()
    if not run_command("audit", "--cluster", cluster, "--state-directory", cluster.parent / "audit")["ok"]:
        raise RuntimeError("the audit failed")
    return round(time.time() - start_time, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `cluster up`.")
    parser.add_argument("--rate", type=int, default=150_000)
    parser.add_argument("--load-seconds", type=int, nargs="+", default=[10, 90], help="the load before each size")
    parser.add_argument("--restarts", type=int, default=1, help="for each size")
    parser.add_argument("--cores", type=int, default=8, help="of the restarted producer")
    parser.add_argument("--audit", action="store_true", help="also time an audit of one more second of load")
    options, cluster_arguments = parser.parse_known_args()

    transfer_count = 0
    with run_temporary_cluster(*cluster_arguments) as cluster:
        for seconds in options.load_seconds:
            transfer_count += run_load(cluster, options.rate, seconds)
            report: JsonObject = {"transfers": transfer_count, "loaded_resident_gib": read_resident_gib(cluster)}
            report["restarts"] = [measure_restart(cluster, options.cores) for _ in range(options.restarts)]
            if options.audit:
                report["audit_s"] = measure_audit(cluster)
                transfer_count += run_load(cluster, options.rate, 1)
                report["resumed_audit_s"] = measure_audit(cluster)
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
