"""The phases of a block and of a vote round, and the reduction of one node's events of /v1/trace to them."""

import base64
import json
import lzma
import zlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import accumulate
from typing import Any, Literal, NamedTuple

BLOCK_ORIGIN = "block_created"
ROUND_ORIGIN = "proposal_sent"
# One event stands for all heights since the previous one.
WATERMARK_EVENTS = ("commit_proposed", "finality_received")
DISK_QUEUES = ("block-write", "voting-record", "header-append", "header-sync", "id-prefetch")
# A longer window keeps a sample of its blocks and rounds, so that the output does not grow.
UNSAMPLED_SECONDS_MAX = 40
TICKS_PER_MS = 10


class Event(NamedTuple):
    """All times are in microseconds."""

    name: str
    time: int
    key: int
    value: int
    duration: int
    cpu_time: int
    run_queue_time: int


class Completion(NamedTuple):
    """One node's end of one phase. The parts from `computing` on lie within `duration`, which ends at `time`."""

    time: float
    work: float = 0
    duration: float = 0
    computing: float = 0
    disk: float = 0
    run_queue: float = 0
    stalled: float = 0


@dataclass(frozen=True)
class Phase:
    title: str
    role: str
    event: str
    origin: str = BLOCK_ORIGIN
    # The phase starts at the latest of these events of the same node. Without any, it is the transit of a message.
    after: tuple[str, ...] = ()
    # The job queues that do the work.
    queues: tuple[str, ...] = ()
    # The category of the time in which none of `queues` runs.
    idle_category: Literal["upstream", "network", "protocol"] = "upstream"
    # The event whose values are the node's transfers.
    work_event: str | None = None


PHASES = (
    Phase("Block received", "producer", "manifest_received"),
    Phase("Batches received", "producer", "batches_received", after=("manifest_received", BLOCK_ORIGIN),
          queues=("batch-check",), idle_category="network"),
    Phase("Synced", "producer", "block_synced", after=("batches_received",), queues=("block-write",),
          idle_category="protocol"),
    Phase("Executed", "producer", "block_executed", after=("batches_received",), queues=("execute", "id-prefetch"),
          idle_category="protocol"),
    Phase("Witnesses sent", "producer", "witness_sent", after=("lease_started",), queues=("commit", "witness"),
          idle_category="protocol", work_event="lease_started"),
    Phase("State committed", "producer", "state_committed", after=("block_executed",), queues=("commit",)),
    Phase("First witness received", "prover", "witness_received", work_event="witness_received"),
    Phase("Segments proven", "prover", "segment_proven", after=("witness_received",), queues=("prove", "prove-segment"),
          idle_category="protocol", work_event="witness_received"),
    Phase("Lease proven", "producer", "lease_proven", after=("result_verified",), queues=("prover-results",),
          work_event="lease_started"),
    Phase("Block proven", "producer", "block_proven", after=("block_executed", "lease_proven"),
          queues=("proof-check", "prover-results")),
    Phase("Proposed for commit", "producer", "commit_proposed", after=("block_proven",)),
    Phase("Finality certificate received", "producer", "finality_received", after=("block_executed", "block_proven"),
          queues=("consensus",)),
    Phase("Released", "producer", "block_released", after=("finality_received",),
          queues=("header-append", "header-sync")),
    *(Phase("Proposal received", role, "proposal_received", ROUND_ORIGIN)
      for role in ("producer", "aggregator", "validator")),
    Phase("Proposal verified", "validator", "proposal_verified", ROUND_ORIGIN, ("proposal_received",), ("consensus",),
          "protocol"),
    Phase("Vote sent", "validator", "vote_sent", ROUND_ORIGIN, ("proposal_verified",), ("voting-record",), "protocol"),
    Phase("Two-thirds of its votes aggregated", "aggregator", "votes_aggregated", ROUND_ORIGIN, ("proposal_received",),
          ("consensus",)),
    Phase("Quorum reached", "producer", "quorum_reached", ROUND_ORIGIN, (ROUND_ORIGIN, "proposal_received"),
          ("consensus",)),
    *(Phase("Certificate received", role, "certificate_received", ROUND_ORIGIN,
            ("proposal_received", "quorum_reached"), ("consensus",)) for role in ("producer", "validator")),
)
EVENT_NAMES = frozenset(
    name for phase in PHASES for name in (phase.event, phase.origin, *phase.after, *phase.queues)
)

# By event name, then by height or ballot.
Series = dict[str, dict[int, Completion]]


def is_key_sampled(key: int, seconds: int) -> bool:
    return zlib.crc32(key.to_bytes(8, "little")) % seconds < UNSAMPLED_SECONDS_MAX


def select_time(events: list[Event]) -> int:
    """Returns the time that stands for `events`, which have one name and key."""
    name = events[0].name
    if name == "votes_aggregated":
        totals = list(accumulate(event.value for event in events))
        return events[bisect_left(totals, 2 * totals[-1] / 3)].time
    return events[-1 if name in ("witness_sent", "segment_proven", "result_verified", "lease_proven") else 0].time


def index_events(events: Iterable[Event]) -> dict[str, dict[int, list[Event]]]:
    index: dict[str, dict[int, list[Event]]] = defaultdict(lambda: defaultdict(list))
    watermarks: dict[str, int] = {}
    for event in events:
        first_key = event.key
        if event.name in WATERMARK_EVENTS:
            first_key = watermarks.get(event.name, event.key) + 1
            watermarks[event.name] = max(event.key, first_key - 1)
        for key in range(first_key, event.key + 1):
            index[event.name][key].append(event)
    return index


class SpanIndex:
    def __init__(self, spans: Iterable[Event]) -> None:
        self.spans = sorted(spans, key=lambda span: span.time)
        self.end_times = [span.time for span in self.spans]
        self.duration_max = max((span.duration for span in self.spans), default=0)

    def split_interval(self, start: int, end: int) -> list[float]:
        """Divides the time in which any span runs into computing, disk, run queue and stalled, as the spans do."""
        parts = [0.0] * 4
        overlaps = []
        for span in self.spans[bisect_left(self.end_times, start):bisect_left(self.end_times, end + self.duration_max)]:
            overlap_start, overlap_end = max(start, span.time - span.duration), min(end, span.time)
            if overlap_start >= overlap_end:
                continue
            overlaps.append((overlap_start, overlap_end))
            share = (overlap_end - overlap_start) / span.duration
            parts[0] += share * span.cpu_time
            parts[2] += share * span.run_queue_time
            blocked_time = max(0, span.duration - span.cpu_time - span.run_queue_time)
            parts[1 if span.name in DISK_QUEUES else 3] += share * blocked_time
        covered_time, covered_end = 0, start
        for overlap_start, overlap_end in sorted(overlaps):
            covered_time += max(0, overlap_end - max(overlap_start, covered_end))
            covered_end = max(covered_end, overlap_end)
        return [part and part * covered_time / sum(parts) for part in parts]


def reduce_events(role: str, events: list[Event], seconds: int, convert_time: Callable[[int], float]) -> Series:
    """`convert_time` maps the node's clock to the reference clock. All results are in milliseconds."""
    index = index_events(events)

    def list_sampled(name: str) -> list[tuple[int, list[Event]]]:
        return [(key, found) for key, found in index[name].items() if is_key_sampled(key, seconds)]

    series: Series = defaultdict(dict)
    for name in (BLOCK_ORIGIN, ROUND_ORIGIN):
        for key, found in list_sampled(name):
            series[name][key] = Completion(convert_time(found[0].time), found[0].value)
    for key, found in list_sampled("witness_sent"):
        for event in found:
            series[f"witness_sent:prover-{event.value}"].setdefault(key, Completion(convert_time(event.time)))
    for phase in (phase for phase in PHASES if phase.role == role):
        spans = SpanIndex(span for queue in phase.queues for span in index[queue][0])
        for key, found in list_sampled(phase.event):
            end = select_time(found)
            times = (select_time(index[name][key]) for name in phase.after if key in index[name])
            start = max((time for time in times if time <= end), default=None if phase.after else end)
            if start is None:
                continue
            work = sum(event.value for event in index[phase.work_event].get(key, ())) if phase.work_event else 0
            durations = (duration / 1000 for duration in (end - start, *spans.split_interval(start, end)))
            series[phase.event][key] = Completion(convert_time(end), work, *durations)
    return series


def encode_series(series_by_node: dict[str, Series]) -> str:
    """Writes each key once, and times relative to the key's earliest, in columns, which compress best."""
    base_times: dict[int, int] = {}
    for series in series_by_node.values():
        for completions in series.values():
            for key, completion in completions.items():
                ticks = round(completion.time * TICKS_PER_MS)
                base_times[key] = min(ticks, base_times.get(key, ticks))
    keys = sorted(base_times, key=base_times.__getitem__)
    key_indexes = {key: index for index, key in enumerate(keys)}

    def encode_columns(completions: dict[int, Completion]) -> list[list[int]]:
        indexes = sorted(key_indexes[key] for key in completions)
        rows = ([index - previous, round(completions[keys[index]].time * TICKS_PER_MS) - base_times[keys[index]],
                 *(round(value * TICKS_PER_MS) for value in completions[keys[index]][1:])]
                for previous, index in zip([0, *indexes], indexes, strict=False))
        return [list(column) for column in zip(*rows, strict=True)]

    nodes = {node: {name: encode_columns(completions) for name, completions in series.items()}
             for node, series in series_by_node.items()}
    text = json.dumps([keys, [base_times[key] for key in keys], nodes], separators=(",", ":"))
    return base64.b85encode(lzma.compress(text.encode())).decode()


def decode_series(text: str) -> dict[str, Series]:
    keys, base_times, nodes = json.loads(lzma.decompress(base64.b85decode(text)))

    def decode_columns(columns: list[Any]) -> dict[int, Completion]:
        return {
            keys[index]: Completion(*(ticks / TICKS_PER_MS for ticks in (base_times[index] + time, *values)))
            for index, time, *values in zip(accumulate(columns[0]), *columns[1:], strict=True)
        }

    return {node: {name: decode_columns(columns) for name, columns in series.items()} for node, series in nodes.items()}
