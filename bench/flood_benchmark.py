#!/usr/bin/env python3
"""Measures new transfers at one producer of a fresh local cluster while that producer also gets status polls and
duplicates. Prints one line of JSON for each run. The flood and the transfers share one token, which is the harder case.
"""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

from program import PROGRAM, run_command, run_temporary_cluster
from sample_host import JsonObject

# The load generator signs its first transfers before it starts.
FLOOD_MARGIN_SECONDS = 3
BULK_ROW_COUNT = 1000


def read_thread_cpu_ticks(pid: int) -> Counter[str]:
    tick_counts: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        name = "protocol" if task.name == str(pid) else (task / "comm").read_text().strip()
        ticks = (task / "stat").read_text().rpartition(")")[2].split()[11:13]
        tick_counts[name] += sum(map(int, ticks))
    return tick_counts


def count_signature_checks(producer: JsonObject) -> int:
    with urlopen(producer["url"] + "/v1/status") as response:
        return int(json.load(response)["ingress_signature_checks_total"])


def run_flood(options: argparse.Namespace, client_options: list[object], url: str, protocol: str) -> JsonObject:
    if protocol == "none":
        return {}
    arguments = [options.generator, "flood", "--json", *client_options, "--rate", options.flood_rate,
                 "--seconds", options.seconds + FLOOD_MARGIN_SECONDS]
    if protocol != "binary":
        arguments += ["--https", url.removeprefix("http://"), "--rows", BULK_ROW_COUNT if protocol == "bulk" else 1]
    result = subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, check=False)
    report: JsonObject = json.loads(result.stdout)
    return report


def measure_run(options: argparse.Namespace, cluster: Path, token_file: Path, protocol: str) -> JsonObject:
    producer = json.loads((cluster / "cluster.json").read_text())["nodes"][0]
    client_options = ["--cluster", cluster, "--token-file", token_file]
    initial_cpu_ticks = read_thread_cpu_ticks(producer["pid"])
    initial_check_count = count_signature_checks(producer)
    start_time = time.monotonic()
    with ThreadPoolExecutor() as pool:
        flood = pool.submit(run_flood, options, client_options, producer["url"], protocol)
        report = run_command("bench", *client_options, "--rate", options.rate, "--seconds", options.seconds,
                             "--failure-domain", 0)
    elapsed_seconds = time.monotonic() - start_time
    cpu_ticks = read_thread_cpu_ticks(producer["pid"]) - initial_cpu_ticks
    return {"protocol": protocol, "flood": flood.result(),
            **{name: report[name] for name in ("finalized", "unresolved", "latency_ms", "refusals", "resends")},
            "signature_checks": count_signature_checks(producer) - initial_check_count,
            "producer_cores": {name: round(tick_count / os.sysconf("SC_CLK_TCK") / elapsed_seconds, 2)
                               for name, tick_count in cpu_ticks.most_common(6)},
            "load_average": round(os.getloadavg()[0], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `cluster up`.")
    parser.add_argument("--rate", type=int, default=9400, help="new transfers a second")
    parser.add_argument("--flood-rate", type=int, default=75_000, help="polls and duplicates a second")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--generator", type=Path, default=PROGRAM.with_name("flood_generator"))
    options, cluster_arguments = parser.parse_known_args()

    with run_temporary_cluster("--validators", 8, "--wallets", 100_000, *cluster_arguments) as cluster:
        token_file = cluster.parent / "benchmark.token"
        run_command("token", "issue", "--cluster", cluster, "--accounts", "all", "--output", token_file)
        for protocol in options.repeats * ["none", "binary", "https", "bulk"]:
            print(json.dumps(measure_run(options, cluster, token_file, protocol)), flush=True)
        print(json.dumps({"audit_ok": run_command("audit", "--cluster", cluster)["ok"]}))


if __name__ == "__main__":
    main()
