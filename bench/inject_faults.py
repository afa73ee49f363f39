#!/usr/bin/env python3
"""Kills, pauses, throttles or triggers the producers and provers of this host on a wall-clock schedule.

Run it with the same arguments on every host. The victims of each fault follow from the leader at that time. A follower
is the second producer after the leader, and a domain includes its provers. `triggered` creates --trigger-file, for
producers that run as proofledger-faulty-node.
"""

import argparse
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from program import run_command
from sample_host import READ_ERRORS, JsonObject, fetch_text, list_local_nodes, sleep_until

KINDS = ("killed", "paused", "throttled", "triggered")
VICTIMS = ("leader", "follower", "leader_domain", "follower_domain")
STATUS_TIMEOUT_SECONDS = 0.3
THROTTLE_PAUSE_SECONDS = 0.08
THROTTLE_RUN_SECONDS = 0.02


class Fault(NamedTuple):
    second: int
    victims: str
    kind: str


def parse_fault(text: str) -> Fault:
    second, victims, kind = text.split(":")
    if victims not in VICTIMS or kind not in KINDS:
        raise argparse.ArgumentTypeError(f"got {text}, expected VICTIMS in {VICTIMS} and KIND in {KINDS}")
    return Fault(int(second), victims, kind)


def fetch_status(node: JsonObject) -> JsonObject:
    try:
        return dict(json.loads(fetch_text(node["url"] + "/v1/status", STATUS_TIMEOUT_SECONDS)))
    except READ_ERRORS:
        return {}


def list_domain(cluster: Path, producer_index: int) -> list[str]:
    """Returns the names of the servers in that producer's failure domain, as of the genesis."""
    membership = json.loads((cluster / "genesis.json").read_text())["membership"]
    domains = [producer["failure_domain"] for producer in membership["producers"]]
    home_indexes = {f"producer-{index}": index for index in range(len(domains))}
    home_indexes |= {f"prover-{index}": prover["home_producer"] for index, prover in enumerate(membership["provers"])}
    node_domains = {name: domains[index] for name, index in home_indexes.items()}
    for index, aggregator in enumerate(membership.get("aggregators", [])):
        node_domains[f"aggregator-{index}"] = aggregator["failure_domain"]
    return [name for name, domain in node_domains.items() if domain == domains[producer_index]]


def select_victims(cluster: Path, victims: str) -> list[JsonObject]:
    nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
    producers = [node for node in nodes if node["role"] == "producer"]
    with ThreadPoolExecutor(len(producers)) as executor:
        statuses = [status for status in executor.map(fetch_status, producers) if status.get("leader")]
    if not statuses:
        raise ValueError("no producer reports a leader")
    leader_index = [node["name"] for node in producers].index(max(statuses, key=itemgetter("view"))["leader"])
    victim_index = (leader_index + (0 if victims.startswith("leader") else 2)) % len(producers)
    names = list_domain(cluster, victim_index) if victims.endswith("domain") else [f"producer-{victim_index}"]
    return [node for node in list_local_nodes(cluster, None) if node["name"] in names]


def send_signal(nodes: list[JsonObject], number: signal.Signals) -> None:
    for node in nodes:
        os.kill(node["pid"], number)


def pause_nodes(nodes: list[JsonObject], end_time: float) -> None:
    send_signal(nodes, signal.SIGSTOP)
    try:
        sleep_until(end_time)
    finally:
        send_signal(nodes, signal.SIGCONT)


def inject_fault(fault: Fault, options: argparse.Namespace) -> None:
    start_time = options.start_at / 1000 + fault.second
    end_time = start_time + options.seconds
    sleep_until(start_time - 2 * STATUS_TIMEOUT_SECONDS)
    nodes = select_victims(options.cluster, fault.victims)
    if not nodes:
        return
    sleep_until(start_time)
    print(*fault, *(node["name"] for node in nodes), flush=True)
    if fault.kind == "killed":
        send_signal(nodes, signal.SIGKILL)
        sleep_until(end_time)
        for node in nodes:
            run_command("cluster", "restart", node["name"], "--cluster", options.cluster)
    elif fault.kind == "paused":
        pause_nodes(nodes, end_time)
    elif fault.kind == "throttled":
        while time.time() < end_time:
            pause_nodes(nodes, time.time() + THROTTLE_PAUSE_SECONDS)
            time.sleep(THROTTLE_RUN_SECONDS)
    else:
        options.trigger_file.touch()
        sleep_until(end_time)
        options.trigger_file.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="+", type=parse_fault, metavar="SECOND:VICTIMS:KIND")
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--start-at", type=int, required=True, metavar="UNIX_MS")
    parser.add_argument("--seconds", type=int, default=8, help="of each fault (default: 8)")
    parser.add_argument("--trigger-file", type=Path)
    options = parser.parse_args()
    if not options.trigger_file and any(fault.kind == "triggered" for fault in options.faults):
        parser.error("the kind triggered requires --trigger-file")
    try:
        for fault in sorted(options.faults):
            inject_fault(fault, options)
    except (OSError, ValueError) as error:
        parser.exit(1, f"error: {error}\n")


if __name__ == "__main__":
    main()
