#!/usr/bin/env python3
"""Reads from the replicas of a local cluster over TLS, beside a load of transfers, and reports their cost."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from connection_benchmark import TOPOLOGY, read_thread_seconds
from program import PROGRAM, run_command
from sample_host import JsonObject


def set_affinity(pid: int, cpus: set[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cpus)


def sum_thread_seconds(nodes: list[JsonObject]) -> Counter[str]:
    return sum((read_thread_seconds(node["pid"]) for node in nodes), Counter())


def measure_load(cluster: Path, replicas: list[JsonObject], options: argparse.Namespace, load: str) -> JsonObject:
    """`load` is KIND:RATE or KIND:RATE:omit. The result has the CPU time of the whole load, with its transfers."""
    kind, rate, *flags = load.split(":")
    arguments = ["--rate", str(options.rate), "--seconds", str(options.seconds)]
    if int(rate) > 0:
        arguments += ["--read-rate", rate, "--read-kind", kind]
        arguments += ["--http-nodes", ",".join(node["name"] for node in replicas)]
        arguments += ["--omit-known-finality"] if flags == ["omit"] else []
    initial_seconds = sum_thread_seconds(replicas)
    # The exit code is 1 if the node cannot serve the rate, which is a result too.
    output = subprocess.run([PROGRAM, "bench", "--cluster", cluster, "--json", *arguments], stdout=subprocess.PIPE)
    report = json.loads(output.stdout)
    used_seconds = sum_thread_seconds(replicas) - initial_seconds
    cores = {name: round(seconds / options.seconds, 2) for name, seconds in used_seconds.most_common(5)}
    return {"load": load, "write_p99_ms": report["latency_ms"]["p99"], "unresolved": report["unresolved"],
            "reads": report.get("reads"), "cores": round(used_seconds.total() / options.seconds, 2), "threads": cores}


def measure_loads(cluster: Path, options: argparse.Namespace) -> list[JsonObject]:
    nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
    replicas = [node for node in nodes if node["role"] == "replica"]
    if options.cpus:
        cpus = sorted(os.sched_getaffinity(0))
        for index, replica in enumerate(replicas):
            set_affinity(replica["pid"], set(cpus[index * options.cpus:][:options.cpus]))
        for pid in (os.getpid(), *(node["pid"] for node in nodes if node not in replicas)):
            set_affinity(pid, set(cpus[len(replicas) * options.cpus:]))
    return [measure_load(cluster, replicas, options, load) for load in options.loads]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="+", metavar="KIND:RATE[:omit]", help="run in turn; balance:0 has no reads")
    parser.add_argument("--rate", type=int, default=150_000, help="transfers per second")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--wallets", type=int, default=40_000_000)
    parser.add_argument("--cpus", type=int, help="reserve this many cores for each replica")
    parser.add_argument("--replicas", type=int, default=1, help="they share the rate of each load")
    parser.add_argument("--base-port", type=int)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="proofledger-benchmark-") as directory:
        cluster, topology_file = Path(directory) / "cluster", Path(directory) / "topology.toml"
        replica_settings = f"core_count = {32 + 8 * options.replicas}\nreplica_count = {options.replicas}"
        topology_file.write_text(TOPOLOGY.replace("core_count = 32", replica_settings))
        run_command("genesis", "--cluster", cluster, "--topology", topology_file, "--wallets", options.wallets,
                    *(("--base-port", options.base_port) if options.base_port else ()))
        run_command("cluster", "up", "--cluster", cluster, "--host", "server")
        try:
            results = measure_loads(cluster, options)
        finally:
            run_command("cluster", "down", "--cluster", cluster)
    for result in results:
        print(json.dumps(result, separators=(",", ":")))
    sys.exit(any("invalid_response" in (result["reads"] or {}).get("events", {}) for result in results))


if __name__ == "__main__":
    main()
