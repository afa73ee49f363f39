#!/usr/bin/env python3
"""Loads one node of a local cluster with single transfers and subscriptions over TLS, and reports what they cost it."""

import argparse
import json
import os
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from program import run_command
from sample_host import JsonObject

# Each holder gets the threads of an 8-core host.
TOPOLOGY = """
[[hosts]]
name = "server"
address = "127.0.0.1"
core_count = 32
producer_count = 4
prover_count = 1
validator_count = 4
"""


def read_thread_seconds(pid: int) -> Counter[str]:
    """Returns the CPU time by thread name."""
    seconds: dict[str, float] = {}
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        head, _, tail = path.read_text().rpartition(")")
        name, fields = head.partition("(")[2], tail.split()
        seconds[name] = seconds.get(name, 0) + (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return Counter(seconds)


def read_memory_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0]) >> 10


def measure_node(cluster: Path, options: argparse.Namespace, bench_arguments: list[str]) -> JsonObject:
    leader = run_command("cluster", "status", "--cluster", cluster)["leader"]
    nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
    node = next(node for node in nodes if node["role"] == "producer" and node["name"] != leader)
    if options.cpus:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            os.sched_setaffinity(int(task.name), range(options.cpus))
    initial_seconds = read_thread_seconds(node["pid"])
    initial_memory_mib = memory_max_mib = read_memory_mib(node["pid"])
    with ThreadPoolExecutor() as executor:
        run = executor.submit(run_command, "bench", "--cluster", cluster, "--protocol", "http", "--http-nodes",
                              node["name"], "--rate", options.rate, "--seconds", options.seconds, *bench_arguments)
        while not run.done():
            memory_max_mib = max(memory_max_mib, read_memory_mib(node["pid"]))
            time.sleep(0.2)
    report = run.result()
    used_seconds = read_thread_seconds(node["pid"]) - initial_seconds
    microseconds = {name: round(1e6 * seconds / report["submitted"], 1) for name, seconds in used_seconds.most_common()}
    return {**{name: report[name] for name in ("unresolved", "finalized_per_second", "latency_ms", "connections")},
            "cpu_us_per_transfer_by_thread": microseconds, "memory_growth_mib": memory_max_mib - initial_memory_mib,
            "cpu_us_per_transfer": round(sum(microseconds.values()), 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options, such as --connections, go to `bench`.")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--wallets", type=int, default=1_000_000)
    parser.add_argument("--cpus", type=int, help="confine the node to this many cores")
    parser.add_argument("--base-port", type=int)
    options, bench_arguments = parser.parse_known_args()

    with tempfile.TemporaryDirectory(prefix="proofledger-benchmark-") as directory:
        cluster, topology_file = Path(directory) / "cluster", Path(directory) / "topology.toml"
        topology_file.write_text(TOPOLOGY)
        run_command("genesis", "--cluster", cluster, "--topology", topology_file, "--wallets", options.wallets,
                    *(("--base-port", options.base_port) if options.base_port else ()))
        run_command("cluster", "up", "--cluster", cluster, "--host", "server")
        try:
            report = measure_node(cluster, options, bench_arguments)
            report["audit_ok"] = run_command("audit", "--cluster", cluster)["ok"]
        finally:
            run_command("cluster", "down", "--cluster", cluster)
    print(json.dumps(report))
    sys.exit(0 if report["audit_ok"] and report["unresolved"] == report["connections"]["missing_outcomes"] == 0 else 1)


if __name__ == "__main__":
    main()
