#!/usr/bin/env python3
"""Combines the files of sample_host.py and of `proofledger bench --report` into one report of a run."""

import argparse
import json
import math
import re
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import fmean

from program import run_command
from sample_host import TIMELINE_INTERVAL_SECONDS, TIMELINE_NAMES, JsonObject

STAGES = ("verification", "batching", "ordering", "custody", "proving", "certification", "finalization", "delivery")
PEER_ROLES = ("producer", "prover", "validator", "aggregator", "client")


def merge_load_reports(report_files: list[Path]) -> JsonObject:
    with tempfile.NamedTemporaryFile() as merged_file:
        run_command("bench", "merge", *report_files, "--report", merged_file.name)
        report: JsonObject = json.load(merged_file)
    del report["record"]
    return report


def group_by(items: Iterable[JsonObject], key: str) -> dict[str, list[JsonObject]]:
    groups = defaultdict(list)
    for item in items:
        groups[item[key]].append(item)
    return dict(sorted(groups.items()))


def summarize_values(values: list[float]) -> JsonObject:
    return {"mean": round(fmean(values), 3), "max": round(max(values), 3)}


def estimate_quantile_ms(buckets: list[tuple[float, float]], fraction: float) -> float | None:
    """Interpolates within ascending (upper bound, cumulative count) pairs. None is above the last finite bound."""
    rank = fraction * buckets[-1][1]
    index = next(index for index, (_, count) in enumerate(buckets) if count >= rank)
    lower_bound, lower_count = buckets[index - 1] if index > 0 else (0.0, 0.0)
    upper_bound, upper_count = buckets[index]
    seconds = lower_bound + (upper_bound - lower_bound) * (rank - lower_count) / (upper_count - lower_count)
    return round(1000 * seconds, 1) if math.isfinite(seconds) else None


def summarize_stages(nodes: list[JsonObject], stages: Iterable[str] = STAGES) -> JsonObject:
    summary = {}
    for stage in stages:
        totals: Counter[str] = Counter()
        for node in nodes:
            totals.update(node["stages"].get(stage, {}))
        if totals["inf"] > 0:
            buckets = sorted((float(bound), float(count)) for bound, count in totals.items() if bound != "sum")
            summary[stage] = {
                "mean": round(1000 * totals["sum"] / totals["inf"], 1),
                "p50": estimate_quantile_ms(buckets, 0.5),
                "p99": estimate_quantile_ms(buckets, 0.99),
            }
    return summary


def summarize_proving_steps(nodes: list[JsonObject]) -> JsonObject:
    """Adds to each step its number of samples, and the mean of each node in ascending order."""
    names = sorted({name for node in nodes for name in node["stages"] if name not in STAGES})
    summary = summarize_stages(nodes, names)
    for name, step in summary.items():
        histograms = [node["stages"][name] for node in nodes if node["stages"].get(name, {}).get("inf")]
        step["count"] = round(sum(histogram["inf"] for histogram in histograms))
        step["node_means"] = sorted(round(1000 * histogram["sum"] / histogram["inf"]) for histogram in histograms)
    return {name.removeprefix("proving_"): step for name, step in summary.items()}


def compute_usage(node: JsonObject) -> dict[str, float]:
    counters = node["counters"]
    seconds = counters["seconds"]
    usage = {
        "cpu_cores": counters["cpu_seconds"] / seconds,
        "protocol_thread_cores": counters["protocol_thread_cpu_microseconds_total"] / 1e6 / seconds,
        "peak_memory_mib": node["peak_memory_mib"],
    }
    is_holder = node["gauges"]["role"] == "producer"
    peer_groups = {f"{role}_": [role] for role in PEER_ROLES if is_holder}
    for prefix, roles in {"": list(PEER_ROLES), **peer_groups}.items():
        for direction, verb in (("in", "received"), ("out", "sent")):
            byte_count = sum(counters[f"network_{role}_{verb}_bytes_total"] for role in roles)
            usage[f"{prefix}mbit_s_{direction}"] = 8e-6 * byte_count / seconds
        usage[f"{prefix}connections"] = sum(node["gauges"][f"network_{role}_connections"] for role in roles)
    for name, cpu_seconds in sorted(node["thread_cpu_seconds"].items()):
        if cpu_seconds >= 0.01 * seconds and not name.startswith("proofledger"):
            usage[f"{name}_thread_cores"] = cpu_seconds / seconds
    return usage


def summarize_role(nodes: list[JsonObject]) -> JsonObject:
    usages = [compute_usage(node) for node in nodes]
    names = dict.fromkeys(name for usage in usages for name in usage)
    return {"count": len(nodes)} | {name: summarize_values([usage.get(name, 0) for usage in usages]) for name in names}


def sum_counter(nodes: list[JsonObject], name: str) -> float:
    return float(sum(node["counters"][name] for node in nodes))


def summarize_proving(provers: list[JsonObject], profile: JsonObject, finalized_count: int) -> JsonObject:
    proven_count = sum_counter(provers, "proven_transfers_total")
    segment_us = proven_count * int(profile["transfer_cpu_us"])
    merge_us = sum_counter(provers, "merged_children_total") * int(profile["merged_child_cpu_us"])
    cpu_us = max(1.0, 1e6 * sum_counter(provers, "cpu_seconds"))
    return {
        "profile_cpu_share": round((segment_us + merge_us) / cpu_us, 4),
        "merge_cpu_share": round(merge_us / cpu_us, 4),
        "proven_per_finalized_transfer": round(proven_count / finalized_count, 4) if finalized_count else None,
    }


def merge_timelines(timelines: list[JsonObject]) -> JsonObject:
    """Takes the highest value that any producer reported in each interval."""
    return {
        name: [
            max((value for value in values if value is not None), default=None)
            for values in zip(*(timeline[name] for timeline in timelines), strict=True)
        ]
        for name in TIMELINE_NAMES
    }


def combine_samples(samples: list[JsonObject]) -> JsonObject:
    windows = {(sample["start_at_ms"], sample["seconds"]) for sample in samples}
    if len(windows) != 1:
        raise ValueError(f"expected host samples of one window, got (start_at_ms, seconds) {sorted(windows)}")
    start_at_ms, seconds = windows.pop()
    all_nodes = [node for sample in samples for node in sample["nodes"]]
    if len({node["name"] for node in all_nodes}) != len(all_nodes):
        raise ValueError("a node occurs in two host samples")
    nodes_by_role = group_by((node for node in all_nodes if "counters" in node), "role")
    producers = nodes_by_role.get("producer", [])
    leaders = [node for node in producers if node["gauges"].get("leader") == node["name"]]
    finalized_count = max((node["counters"]["finalized_transfers_total"] for node in producers), default=0)
    timeline = merge_timelines([node["timeline"] for node in all_nodes if "timeline" in node])
    views = [view for view in timeline["view"] if view is not None]
    return {
        "window": {"start_at_ms": start_at_ms, "seconds": seconds, "finalized": finalized_count},
        "view": max(views, default=None),
        "view_changes": max(views, default=0) - min(views, default=0),
        "leader": leaders[0]["name"] if leaders else None,
        "unproven_transfers_max": max(filter(None, timeline["unproven_transfers"]), default=0),
        "incomplete_node_count": sum("counters" not in node for node in all_nodes),
        "stage_ms": {
            "leader": summarize_stages(leaders),
            "followers": summarize_stages([node for node in producers if node not in leaders]),
        },
        "proving_step_ms": summarize_proving_steps(producers + nodes_by_role.get("prover", [])),
        "roles": {role: summarize_role(nodes) for role, nodes in nodes_by_role.items()},
        **{
            f"host_{name}": {
                kind: summarize_values([host[name] for host in hosts])
                for kind, hosts in group_by(samples, "kind").items()
            }
            for name in ("cpu_percent", "steal_percent")
        },
        "cpu_us_per_transfer": {
            role: round(1e6 * sum_counter(nodes, "cpu_seconds") / finalized_count, 1)
            for role, nodes in nodes_by_role.items()
            if finalized_count
        },
        "proving": summarize_proving(nodes_by_role.get("prover", []), samples[0]["proof_profile"], finalized_count),
        "producer_timeline": {"interval_ms": round(1000 * TIMELINE_INTERVAL_SECONDS)} | timeline,
    }


def publish_report(report: JsonObject, output_file: Path | None) -> None:
    """Writes `report` to `output_file`, and prints it without its timelines, with each innermost object on one line."""
    if output_file:
        output_file.write_text(json.dumps(report, separators=(",", ":")) + "\n")
    text = json.dumps({name: value for name, value in report.items() if not name.endswith("timeline")}, indent=1)
    print(re.sub(r"\{[^{}]*\}", lambda match: json.dumps(json.loads(match[0])), text))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="host samples and load reports, in any order")
    parser.add_argument("--output", type=Path, help="also write the report with its timelines, for plot_reports.py")
    options = parser.parse_args()
    try:
        documents = {path: json.loads(path.read_text()) for path in options.files}
        load_files = [path for path, document in documents.items() if "nodes" not in document]
        samples = [document for document in documents.values() if "nodes" in document]
        report = merge_load_reports(load_files) if load_files else {}
        publish_report(report | (combine_samples(samples) if samples else {}), options.output)
    except (OSError, ValueError) as error:
        parser.exit(1, f"error: {error}\n")


if __name__ == "__main__":
    main()
