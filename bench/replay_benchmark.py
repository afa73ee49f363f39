#!/usr/bin/env python3
"""Measures how fast a producer and the audit replay transfers with random keys. `prepare` creates a stopped local
cluster with such a history, and passes unknown options to `cluster up`. `measure` starts it, and prints the
transactions a second as JSON, without the time that loading the accounts takes."""

import argparse
import json
import os
import re
import subprocess
import time
from pathlib import Path

from program import PROGRAM, run_command
from sample_host import JsonObject, fetch_text, list_nodes

PRODUCER_NAME = "producer-0"
POLL_INTERVAL_SECONDS = 0.05
TIMEOUT_SECONDS = 600
INTERVAL_SETTING = "snapshot_interval_transactions"


def prepare_cluster(cluster: Path, rate: int, seconds: int, up_arguments: list[str]) -> None:
    """Leaves each producer one snapshot, from the first half of the load, so that a replay reads pages of ids."""
    run_command("cluster", "up", "--cluster", cluster, "--set", f"producer.{INTERVAL_SETTING}={rate * seconds // 2}",
                *up_arguments)
    try:
        run_command("bench", "--cluster", cluster, "--rate", rate, "--seconds", seconds, "--idempotency-keys", "random")
    finally:
        run_command("cluster", "down", "--cluster", cluster)
    for path in cluster.glob("config/producer-*.toml"):
        path.write_text(re.sub(rf"{INTERVAL_SETTING} = \d+", f"{INTERVAL_SETTING} = {2**31}", path.read_text()))
        for snapshot in sorted((cluster / "data" / path.stem).glob("snapshots/*.snapshot"))[1:]:
            snapshot.unlink()


def fetch_metrics(url: str) -> dict[str, float]:
    lines = fetch_text(url + "/metrics").splitlines()
    pairs = (line.removeprefix("proofledger_").rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in pairs}


def compute_rate(samples: list[tuple[float, float]]) -> int:
    """`samples` are pairs of a time and a transaction count."""
    if len(samples) < 2:
        raise RuntimeError(f"got {len(samples)} samples of the progress, expected 2; raise --seconds of `prepare`")
    return round((samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0]))


def measure_replay(cluster: Path, taskset: list[str]) -> JsonObject:
    """Runs the producer alone, so that it cannot load the snapshot of a peer."""
    url = next(node["url"] for node in list_nodes(cluster) if node["name"] == PRODUCER_NAME)
    command = [*taskset, f"{PROGRAM}-producer", "--config", str(cluster / f"config/{PRODUCER_NAME}.toml")]
    samples: list[tuple[float, float]] = []
    deadline = time.time() + TIMEOUT_SECONDS
    with subprocess.Popen(command) as producer:
        try:
            while producer.poll() is None and time.time() < deadline:
                time.sleep(POLL_INTERVAL_SECONDS)
                try:
                    metrics = fetch_metrics(url)
                except OSError:
                    continue
                samples.append((time.time(), metrics["finalized_transfers_total"]))
                if metrics["finalized_height"] >= metrics["last_header_height"]:
                    return {"replayed": int(samples[-1][1]), "replay_per_s": compute_rate(samples)}
        finally:
            producer.kill()
    raise RuntimeError(f"{PRODUCER_NAME} did not finish its replay")


def measure_audit(cluster: Path, taskset: list[str]) -> JsonObject:
    command = [*taskset, str(PROGRAM), "audit", "--cluster", str(cluster), "--json"]
    with subprocess.Popen([*command, "--signature-shard", "0/1000"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
                          text=True) as audit:
        samples = [(time.time(), float(match[1])) for line in audit.stderr or ()
                   if (match := re.search(r"replayed .* (\d+) transactions", line))]
    if audit.returncode != 0:
        raise RuntimeError(f"the audit failed with exit code {audit.returncode}")
    start_time = time.time()
    report = json.loads(subprocess.check_output([*command, "--signatures-only", "--signature-shard", "0/2"]))
    return {"audit_per_s": compute_rate(samples),
            "signatures_per_s": round(report["checked_transaction_count"] / (time.time() - start_time))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["prepare", "measure"])
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--rate", type=int, default=150_000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--cores", type=int, default=8, help="of the replaying process")
    options, up_arguments = parser.parse_known_args()
    if options.action == "prepare":
        prepare_cluster(options.cluster, options.rate, options.seconds, up_arguments)
        return
    taskset = ["taskset", "--cpu-list", ",".join(map(str, sorted(os.sched_getaffinity(0))[:options.cores]))]
    report = measure_replay(options.cluster, taskset)
    run_command("cluster", "up", "--cluster", options.cluster)
    try:
        report |= measure_audit(options.cluster, taskset)
    finally:
        run_command("cluster", "down", "--cluster", options.cluster)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
