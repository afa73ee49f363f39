#!/usr/bin/env python3
"""Measures what old history costs on a running cluster: stored bytes, query latency and the time to replace a disk."""

import argparse
import http.client
import json
import random
import ssl
import time
from pathlib import Path
from urllib.parse import urlsplit

from replace_disks import replace_disk, wait_for_probe
from sample_host import JsonObject, fetch_text, list_local_nodes

READY_TIMEOUT_SECONDS = 1800


def measure_size(options: argparse.Namespace) -> JsonObject:
    sizes = {}
    for node in list_local_nodes(options.cluster, None):
        directory = Path(node["data_directory"])
        if node["role"] != "producer" or not directory.exists():
            continue
        sizes[node["name"]] = {
            **{name: sum(path.stat().st_size for path in (directory / name).rglob("*"))
               for name in ("blocks", "index", "headers", "snapshots")},
            "old_blocks": sum(path.stat().st_size for path in directory.glob("blocks/*/*")
                              if int(path.stem) <= options.last_height),
            "transfers": json.loads(fetch_text(node["url"] + "/v1/status"))["finalized_transfers_total"]}
    return sizes


def measure_latency(options: argparse.Namespace) -> JsonObject:
    url = urlsplit(options.url)
    connection = http.client.HTTPConnection(url.netloc, timeout=30)
    if url.scheme == "https":
        context = ssl.create_default_context(cafile=options.ca_file)
        connection = http.client.HTTPSConnection(url.netloc, timeout=30, context=context)
    headers = {"Authorization": "Bearer " + options.token_file.read_text().strip()} if options.token_file else {}
    durations_ms: dict[str, list[float]] = {}

    def time_query(kind: str, path: str) -> JsonObject:
        start_time = time.perf_counter()
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        body = response.read()
        durations_ms.setdefault(kind, []).append(1000 * (time.perf_counter() - start_time))
        if response.status != 200:
            raise RuntimeError(f"GET {path} returned {response.status}, expected 200: {body!r}")
        answer: JsonObject = json.loads(body)
        return answer

    for _ in range(options.count):
        height = random.randint(1, options.last_height)
        entries = time_query("page of 1,000 outcomes", f"/v1/blocks/{height}/outcomes?limit=1000")["outcomes"]
        if not entries:
            continue
        entry = random.choice(entries)
        answer = time_query("receipt", f"/v1/transactions/{entry['sender']}/{entry['nonce']}")
        if answer["height"] != height:
            raise RuntimeError(f"the receipt has height {answer['height']}, expected {height}")
        time_query("statement of 100 entries", f"/v1/accounts/{entry['sender']}/statement?from_height={height}")
    return {kind: {f"p{percent}": round(sorted(values)[len(values) * percent // 100], 2) for percent in (50, 90, 99)}
            for kind, values in durations_ms.items()}


def measure_replacement(options: argparse.Namespace) -> JsonObject:
    node = {node["name"]: node for node in list_local_nodes(options.cluster, None)}[options.node]
    start_time = time.time()
    replace_disk(options.cluster, node)
    return {path: round(wait_for_probe(node["url"] + path, "ok", start_time + READY_TIMEOUT_SECONDS) - start_time, 1)
            for path in ("/servingz", "/readyz")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    size = commands.add_parser("size", help="bytes in the data directories of this host's producers")
    size.set_defaults(handler=measure_size)
    latency = commands.add_parser("latency", help="milliseconds of sequential queries at random old heights")
    latency.set_defaults(handler=measure_latency)
    latency.add_argument("--url", required=True, help="of a producer's HTTP API")
    latency.add_argument("--ca-file", type=Path)
    latency.add_argument("--token-file", type=Path)
    latency.add_argument("--count", type=int, default=300, help="heights to sample (default: 300)")
    replacement = commands.add_parser("replace", help="erases a local producer, and times it until it is ready")
    replacement.set_defaults(handler=measure_replacement)
    replacement.add_argument("--node", required=True)
    for command in (size, replacement):
        command.add_argument("--cluster", type=Path, required=True)
    for command in (size, latency):
        command.add_argument("--last-height", type=int, required=True, help="of the old blocks; a multiple of 1,024")
    options = parser.parse_args()
    print(json.dumps(options.handler(options)))


if __name__ == "__main__":
    main()
