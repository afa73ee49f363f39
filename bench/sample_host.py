#!/usr/bin/env python3
"""Samples the nodes that run on this host over a wall-clock window, and writes one JSON file.

CPU time and memory are read from /proc, so they do not depend on what the nodes report about themselves.
"""

import argparse
import json
import os
import re
import socket
import sys
import time
import tomllib
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from phases import EVENT_NAMES, Event, encode_series, reduce_events

JsonObject = dict[str, Any]

TIMELINE_INTERVAL_SECONDS = 0.25
TIMELINE_NAMES = ("view", "executed_height", "proven_height", "finalized_height", "unproven_transfers")
READING_TIMEOUT_SECONDS = 5.0
TRACE_INTERVAL_SECONDS = 1.0
TRACE_PAGE_SIZE_MAX = 512
TRACED_VALIDATOR_COUNT_MAX = 9
# An index above every event: the response has only the node's time and its next index.
TRACE_END_INDEX = 2**64 - 1
CLOCK_PROBE_INTERVAL_SECONDS = 0.4
CLOCK_WINDOW_SECONDS = 15
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
STAGE_METRIC = re.compile(
    r'^proofledger_(?:stage_|(?=proving_))(\w+)_seconds_(?:sum|bucket\{le="(.+)"\}) (\S+)$', re.MULTILINE
)
READ_ERRORS = (OSError, HTTPException)
# Nodes are reached directly, whatever proxy the environment names.
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def fetch_text(url: str, timeout: float = READING_TIMEOUT_SECONDS) -> str:
    with HTTP_OPENER.open(url, timeout=timeout) as response:
        return str(response.read().decode())


def read_name_and_cpu_seconds(directory: Path) -> tuple[str, float]:
    """Takes the directory of a process or a thread in /proc."""
    prefix, _, suffix = (directory / "stat").read_text().rpartition(")")
    fields = suffix.split()
    return prefix.partition("(")[2], (int(fields[11]) + int(fields[12])) / CLOCK_TICKS_PER_SECOND


def read_peak_memory_mib(directory: Path) -> float:
    match = re.search(r"VmHWM:\s+(\d+)", (directory / "status").read_text())
    return int(match[1]) / 1024 if match else 0.0


def read_host_cpu_seconds() -> JsonObject:
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {"cpu": (user + nice + system + irq + softirq) / CLOCK_TICKS_PER_SECOND,
            "steal": steal / CLOCK_TICKS_PER_SECOND}


def read_node(node: JsonObject) -> JsonObject | None:
    """Returns the node's cumulative counters and its status, or None if it is stopped or does not answer."""
    directory = Path(f"/proc/{node['pid']}")
    thread_cpu_seconds: JsonObject = {}
    stages: JsonObject = {}
    try:
        status = json.loads(fetch_text(node["url"] + "/v1/status"))
        counters = {name: value for name, value in status.items() if name.endswith("_total")}
        counters |= {"seconds": time.monotonic(), "cpu_seconds": read_name_and_cpu_seconds(directory)[1]}
        peak_memory_mib = read_peak_memory_mib(directory)
        if status["role"] == "producer":
            for name, seconds in map(read_name_and_cpu_seconds, (directory / "task").iterdir()):
                thread_cpu_seconds[name] = thread_cpu_seconds.get(name, 0) + seconds
        if status["role"] in ("producer", "prover"):
            for stage, upper_bound, value in STAGE_METRIC.findall(fetch_text(node["url"] + "/metrics")):
                stages.setdefault(stage, {})[f"{float(upper_bound):g}" if upper_bound else "sum"] = float(value)
    except READ_ERRORS:
        return None
    return {
        "cumulative": {"counters": counters, "thread_cpu_seconds": thread_cpu_seconds, "stages": stages},
        "gauges": {name: value for name, value in status.items() if name not in counters and name != "chain_id"},
        "peak_memory_mib": round(peak_memory_mib, 1),
    }


def subtract_readings(last: JsonObject, first: JsonObject) -> JsonObject:
    return {
        name: subtract_readings(value, first.get(name, {}))
        if isinstance(value, dict)
        else round(value - first.get(name, 0), 4)
        for name, value in last.items()
    }


def record_timeline(node: JsonObject, start_time: float, seconds: int) -> JsonObject:
    """Returns a list for each of TIMELINE_NAMES, with None wherever the producer did not answer in time."""
    statuses: list[JsonObject] = []
    for index in range(round(seconds / TIMELINE_INTERVAL_SECONDS)):
        sleep_until(start_time + index * TIMELINE_INTERVAL_SECONDS)
        timeout = start_time + (index + 1) * TIMELINE_INTERVAL_SECONDS - time.time()
        try:
            statuses.append(json.loads(fetch_text(node["url"] + "/v1/status", timeout)) if timeout > 0 else {})
        except READ_ERRORS:
            statuses.append({})
    return {name: [status.get(name) for status in statuses] for name in TIMELINE_NAMES}


def sample_node(node: JsonObject, start_time: float, seconds: int) -> JsonObject:
    """A node that was not the same running process at both ends of the window has no counters."""
    is_relay = node["role"] == "validator" and "listen_address" in tomllib.loads(Path(node["config_file"]).read_text())
    sample: JsonObject = {"name": node["name"], "role": "relay" if is_relay else node["role"]}
    sleep_until(start_time)
    first = read_node(node)
    if node["role"] == "producer":
        sample["timeline"] = record_timeline(node, start_time, seconds)
    sleep_until(start_time + seconds)
    last = read_node(node)
    if first and last:
        sample |= subtract_readings(last.pop("cumulative"), first["cumulative"]) | last
    return sample


def collect_events(node: JsonObject, start_time: float, seconds: int) -> tuple[list[Event], int]:
    """Returns the node's events of the window, and the number that were overwritten before they were read."""
    events: list[Event] = []
    next_index, lost_count = TRACE_END_INDEX, 0
    for step in range(round(seconds / TRACE_INTERVAL_SECONDS) + 1):
        sleep_until(start_time + step * TRACE_INTERVAL_SECONDS)
        page_size = TRACE_PAGE_SIZE_MAX
        while page_size == TRACE_PAGE_SIZE_MAX and time.time() < start_time + seconds + TRACE_INTERVAL_SECONDS:
            try:
                page = json.loads(fetch_text(f"{node['url']}/v1/trace?first_index={next_index}"))
            except READ_ERRORS:
                break
            page_size = len(page["events"])
            lost_count += max(0, page["first_index"] - next_index)
            next_index = page["first_index"] + page_size
            events += (Event(sys.intern(name), *values) for name, *values in page["events"] if name in EVENT_NAMES)
    return events, lost_count


def measure_clock_offsets(url: str, start_time: float, seconds: int) -> dict[int, float]:
    """Returns the seconds by which the clock at `url` is ahead, by clock window, from its shortest round trip."""
    best_probes: dict[int, tuple[float, float]] = {}
    sleep_until(start_time)
    with closing(HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=READING_TIMEOUT_SECONDS)) as connection:
        while time.time() < start_time + seconds:
            time.sleep(CLOCK_PROBE_INTERVAL_SECONDS)
            try:
                if connection.sock is None:
                    connection.connect()
                send_time = time.time()
                connection.request("GET", f"/v1/trace?first_index={TRACE_END_INDEX}")
                response = connection.getresponse()
                round_trip = time.time() - send_time
                remote_time = json.load(response)["time_us"] / 1e6
            except (*READ_ERRORS, KeyError):
                connection.close()
                continue
            probe = (round_trip, remote_time - send_time - round_trip / 2)
            window = int(min(send_time - start_time, seconds - 1) // CLOCK_WINDOW_SECONDS)
            best_probes[window] = min(probe, best_probes.get(window, probe))
    return {window: offset for window, (_, offset) in best_probes.items()}


def trace_nodes(nodes: list[JsonObject], reference_url: str, start_time: float, seconds: int) -> JsonObject:
    validators = [node for node in nodes if node["role"] == "validator"]
    # An odd stride reaches all sites.
    stride = -(-len(validators) // TRACED_VALIDATOR_COUNT_MAX) | 1
    traced = [node for node in nodes if node["role"] != "validator"] + validators[::stride]
    with ThreadPoolExecutor(max_workers=len(traced)) as pool:
        results = pool.map(lambda node: collect_events(node, start_time, seconds), traced)
        offsets = measure_clock_offsets(reference_url, start_time, seconds)
    node_events, lost_counts = zip(*results, strict=True)

    def convert_time(time_us: int) -> float:
        elapsed = time_us / 1e6 - start_time
        window = min(offsets, key=lambda index: abs(index - elapsed // CLOCK_WINDOW_SECONDS), default=0)
        return 1000 * (elapsed + offsets.get(window, 0))

    return {
        "clock_offsets_ms": [round(1000 * offset, 2) for offset in offsets.values()],
        "lost_event_count": sum(lost_counts),
        "series": encode_series({node["name"]: reduce_events(node["role"], events, seconds, convert_time)
                                 for node, events in zip(traced, node_events, strict=True)}),
    }


def list_nodes(cluster: Path) -> list[JsonObject]:
    """A host that only generates load has no node list."""
    node_list_file = cluster / "cluster.json"
    return list(json.loads(node_list_file.read_text())["nodes"]) if node_list_file.exists() else []


def list_local_nodes(cluster: Path, host_name: str | None) -> list[JsonObject]:
    return [node for node in list_nodes(cluster) if node["pid"] is not None and host_name in (None, node["host"])]


def sample_host(
    cluster: Path, start_at_ms: int, seconds: int, host_name: str | None = None, is_tracing: bool = False
) -> JsonObject:
    proof_profile = json.loads((cluster / "genesis.json").read_text())["proof_profile"]
    nodes = list_local_nodes(cluster, host_name)
    start_time = start_at_ms / 1000
    if start_time < time.time():
        raise ValueError(f"start_at_ms is {start_at_ms}, which is {time.time() - start_time:.1f} s in the past")
    with ThreadPoolExecutor(max_workers=len(nodes) + 1) as pool:
        trace = None
        if is_tracing and nodes:
            # The last producer is the least likely to lead.
            reference = [node for node in list_nodes(cluster) if node["role"] == "producer"][-1]
            trace = pool.submit(trace_nodes, nodes, reference["url"], start_time, seconds)
        node_samples = pool.map(lambda node: sample_node(node, start_time, seconds), nodes)
        sleep_until(start_time)
        initial_cpu_seconds = read_host_cpu_seconds()
        sleep_until(start_time + seconds)
        cpu_seconds = subtract_readings(read_host_cpu_seconds(), initial_cpu_seconds)
    return {
        "host": host_name or socket.gethostname(),
        "kind": "+".join(sorted({node["role"] for node in nodes})) or "load",
        **{f"{name}_percent": round(100 * value / seconds / (os.cpu_count() or 1), 1)
           for name, value in cpu_seconds.items()},
        "start_at_ms": start_at_ms,
        "seconds": seconds,
        "proof_profile": proof_profile,
        "nodes": list(node_samples),
        **({"trace": trace.result()} if trace else {}),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--start-at", type=int, required=True, metavar="UNIX_MS")
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--host", help="only this host's nodes (default: all that were started from the directory)")
    parser.add_argument("--trace", action="store_true", help="also record the phases for report_phases.py")
    options = parser.parse_args()
    if options.seconds < 1:
        parser.error(f"--seconds is {options.seconds}, expected at least 1")
    try:
        sample = sample_host(options.cluster, options.start_at, options.seconds, options.host, options.trace)
        options.output.write_text(json.dumps(sample, separators=(",", ":")) + "\n")
    except (OSError, ValueError) as error:
        parser.exit(1, f"error: {error}\n")


if __name__ == "__main__":
    main()
