#!/usr/bin/env python3
"""Measures shipping to MinIO servers on loopback under load, and prints one line of JSON.

One producer ships to every store. After the load it fills an emptied store again. Under a second load every node
is killed, and the download shows what a restore would lose. With --stores 0, only the first load runs.
"""

import argparse
import importlib
import json
import os
import random
import signal
import sys
import time
from pathlib import Path
from typing import Any

from sample_host import JsonObject

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/cluster"))
harness: Any = importlib.import_module("harness")
object_stores: Any = importlib.import_module("object_stores")

SHIPPER = "producer-1"


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100


def measure_load(cluster: Any, options: argparse.Namespace) -> JsonObject:
    pids = [cluster.get_node(name)["pid"] for name in (SHIPPER, "producer-2")]
    initial_cpu_seconds = list(map(read_cpu_seconds, pids))
    load = cluster.start_command("bench", rate=options.rate, seconds=options.seconds)
    lags_ms = []
    while load.process.poll() is None:
        lags_ms.append(cluster.fetch_node_status(SHIPPER)["shipping_lag_ms"])
        time.sleep(0.1)
    report = load.wait_for_json()
    status = cluster.fetch_node_status(SHIPPER)
    return {"finalized_per_second": round(report["finalized_per_second"]), "p99_ms": round(report["latency_ms"]["p99"]),
            "lag_ms_p50": sorted(lags_ms)[len(lags_ms) // 2], "lag_ms_max": max(lags_ms),
            "uploaded_mb": round(status.get("object_store_store0_uploaded_bytes_total", 0) / 1e6),
            "shipper_and_other_cpu_seconds": [round(read_cpu_seconds(pid) - seconds, 1)
                                              for pid, seconds in zip(pids, initial_cpu_seconds)]}


def measure_catch_up(cluster: Any, server: Any) -> JsonObject:
    """Empties `server`, and times the upload of all blocks."""
    def get_number(name: str) -> int:
        return int(cluster.fetch_node_status(SHIPPER)[f"object_store_{server.name}_{name}"])

    server.kill()
    harness.wait_until("the store has failed", lambda: get_number("lag_ms") > 5000)
    height, initial_size = get_number("shipped_height"), get_number("uploaded_bytes_total")
    server.start_empty()
    harness.wait_until("the upload has begun", lambda: get_number("uploaded_bytes_total") > initial_size, 0.01)
    start_time = time.monotonic()
    harness.wait_until("the store is current", lambda: get_number("lag_ms") < 5000, 0.01)
    seconds = time.monotonic() - start_time
    return {"catch_up_mb_per_second": round((get_number("uploaded_bytes_total") - initial_size) / 1e6 / seconds),
            "catch_up_blocks_per_second": round(height / seconds)}


def measure_loss(cluster: Any, stores_file: Path, rate: int) -> JsonObject:
    load = cluster.start_command("bench", rate=rate, seconds=60)
    time.sleep(random.uniform(8, 9))
    url = cluster.get_node("producer-0")["url"]
    height = cluster.fetch_node_status("producer-0")["finalized_height"]
    _, header = harness.send_http_request(f"{url}/v1/blocks/{height}")
    for node in cluster.list_nodes():
        os.kill(node["pid"], signal.SIGKILL)
    load.process.kill()
    start_time = time.monotonic()
    backup = harness.run_command("download", object_stores=stores_file, genesis=cluster.genesis_file,
                                 output=stores_file.with_name("backup"))
    return {"lost_ms": int(header["timestamp_ms"]) - backup["last_block_timestamp_ms"],
            "download_complete": backup["complete"],
            "download_mb_per_second": round(backup["total_bytes"] / 1e6 / (time.monotonic() - start_time))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=150_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--wallets", type=int, default=1_000_000)
    parser.add_argument("--stores", type=int, default=3)
    options = parser.parse_args()
    workspace = harness.Workspace()
    servers = [object_stores.MinioServer(workspace.directory / f"store{index}") for index in range(options.stores)]
    stores_file = workspace.directory / "object-stores.toml"
    cluster = workspace.add_cluster()
    cluster.run_command("cluster", "create", producers=4, provers=2, validators=4, wallets=options.wallets,
                        set="proof_profile.transfer_cpu_us=1")
    if servers:
        object_stores.add_stores_file(cluster, [SHIPPER], object_stores.write_stores_file(stores_file, servers))
    cluster.start()
    result = measure_load(cluster, options)
    result["audit_ok"] = cluster.run_command("audit")["ok"]
    if servers:
        result |= measure_catch_up(cluster, servers[0]) | measure_loss(cluster, stores_file, options.rate)
    for server in servers:
        server.close()
    workspace.close()
    print(json.dumps(result))


if __name__ == "__main__":
    main()
