#!/usr/bin/env python3
"""Prints where the time of a block and of a vote round goes, from the files of `sample_host.py --trace`."""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

from phases import BLOCK_ORIGIN, PHASES, Completion, Phase, Series, decode_series
from sample_host import JsonObject

CATEGORIES = {
    "upstream": "Upstream",
    "computing": "Computing",
    "disk": "Disk",
    "sending": "Sending",
    "network": "Network",
    "run_queue": "Run queue",
    "stalled": "Steal, locks",
    "protocol": "Protocol thread",
}
# Later blocks and rounds of the window would lack their slowest nodes.
END_MARGIN_MS = 2000
LAST_HOST_COUNT = 3


class Node(NamedTuple):
    name: str
    host: str
    steal_percent: float
    series: Series


class Finish(NamedTuple):
    """Times are in milliseconds from the origin of the block or round."""

    end: float
    start: float
    work: float
    parts: dict[str, float]
    node: Node


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def merge_series(nodes: list[Node], name: str) -> dict[int, Completion]:
    """Takes the earliest completion of each key."""
    merged: dict[int, Completion] = {}
    for node in nodes:
        for key, completion in node.series.get(name, {}).items():
            merged[key] = min(completion, merged.get(key, completion))
    return merged


def list_finishes(phase: Phase, node: Node, nodes: list[Node], origins: dict[int, Completion]) -> dict[int, Finish]:
    completions = {key: value for key, value in node.series.get(phase.event, {}).items() if key in origins}
    if phase.after:
        starts = {key: completion.time - completion.duration for key, completion in completions.items()}
    else:
        sends = merge_series(nodes, f"witness_sent:{node.name}") if phase.role == "prover" else origins
        starts = {key: sends[key].time for key in completions if key in sends}
    if not starts:
        return {}
    shortest_transit = get_quantile((completions[key].time - start for key, start in starts.items()), 0.01)
    finishes = {}
    for key, start in starts.items():
        completion, origin_time = completions[key], origins[key].time
        parts = dict.fromkeys(CATEGORIES, 0.0) | {"upstream": start - origin_time}
        if phase.after:
            measured = {name: getattr(completion, name) for name in ("computing", "disk", "run_queue", "stalled")}
            parts |= measured
            parts[phase.idle_category] += max(0.0, completion.duration - sum(measured.values()))
        else:
            parts["network"] = min(shortest_transit, completion.time - start)
            parts["sending"] = completion.time - start - parts["network"]
        finishes[key] = Finish(completion.time - origin_time, start - origin_time, completion.work, parts, node)
    return finishes


def describe_last_hosts(groups: list[list[Finish]]) -> str:
    """Each of `groups` has the finishes of one block or round, in ascending order."""
    groups_by_host = defaultdict(list)
    for group in groups:
        if len(group) > 1:
            groups_by_host[group[-1].node.host].append(group)
    descriptions = []
    for host, count in Counter({host: len(own) for host, own in groups_by_host.items()}).most_common(LAST_HOST_COUNT):
        own = groups_by_host[host]
        start_delay = fmean(group[-1].start - median(finish.start for finish in group) for group in own)
        text = f"{host} {count / len(groups):.0%} (steal {own[0][-1].node.steal_percent:.0f}%, start {start_delay:+.0f}"
        if mean_work := sum(fmean(finish.work for finish in group) for group in own):
            text += f", work {sum(group[-1].work for group in own) / mean_work:.1f}x"
        descriptions.append(text + ")")
    return "; ".join(descriptions)


def format_phase(phase: Phase, nodes: list[Node], origins: dict[int, Completion]) -> list[str] | None:
    finishes_by_key = defaultdict(list)
    for node in nodes:
        if node.name.startswith(phase.role):
            for key, finish in list_finishes(phase, node, nodes, origins).items():
                finishes_by_key[key].append(finish)
    groups = [sorted(finishes, key=lambda finish: finish.end) for finishes in finishes_by_key.values()]
    if not groups:
        return None
    cells = [phase.title, f"{median(map(len, groups)):.0f} {phase.role}"]
    for fraction in (0.5, 0.9, 1.0):
        times = [get_quantile((finish.end for finish in group), fraction) for group in groups]
        cells.append(f"{get_quantile(times, 0.5):.0f} / {get_quantile(times, 0.99):.0f}")
    early_finishes = [finish for group in groups for finish in group[:math.ceil(0.9 * len(group))]]
    cells += [f"{fmean(finish.parts[name] for finish in early_finishes):.1f}" for name in CATEGORIES]
    return [*cells, describe_last_hosts(groups)]


def format_report(samples: list[JsonObject]) -> str:
    traced = [sample for sample in samples if "trace" in sample]
    if len(windows := {(sample["start_at_ms"], sample["seconds"]) for sample in traced}) != 1:
        raise ValueError(f"expected samples with --trace of one window, got (start_at_ms, seconds) {sorted(windows)}")
    nodes = [Node(name, sample["host"], sample["steal_percent"], series)
             for sample in traced for name, series in decode_series(sample["trace"]["series"]).items()]
    header = ["Phase", "Nodes", "Half", "90%", "Last", *CATEGORIES.values(), "Last most often"]
    rows = [header, ["---"] * len(header)]
    end_time = 1000 * traced[0]["seconds"] - END_MARGIN_MS
    for name in dict.fromkeys(phase.origin for phase in PHASES):
        origins = {key: origin for key, origin in merge_series(nodes, name).items()
                   if origin.time < end_time and (origin.work or name != BLOCK_ORIGIN)}
        subject = "creation of a block" if name == BLOCK_ORIGIN else "proposal of a round"
        rows.append([f"**From the {subject}** ({len(origins)} samples)", *[""] * (len(header) - 1)])
        rows += filter(None, (format_phase(phase, nodes, origins) for phase in PHASES if phase.origin == name))
    traces = [sample["trace"] for sample in traced]
    offsets = [abs(offset) for trace in traces for offset in trace["clock_offsets_ms"]]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows) + (
        "\n\nAll times are in ms. Half, 90% and last are the median / p99 over blocks or rounds. Later columns "
        "divide the mean time of the nodes up to the 90%.\n"
        f"Clocks were corrected by up to {max(offsets, default=0):.1f} ms; "
        f"{sum(not trace['clock_offsets_ms'] for trace in traces)} hosts did not reach the reference clock. "
        f"{sum(trace['lost_event_count'] for trace in traces)} events were lost."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="host samples")
    options = parser.parse_args()
    try:
        print(format_report([json.loads(path.read_text()) for path in options.files]))
    except (OSError, ValueError) as error:
        parser.exit(1, f"error: {error}\n")


if __name__ == "__main__":
    main()
