"""The release times of blocks, and the latencies of each phase of payday.py."""

import http.client
import json
import math
import threading
import time
import urllib.parse
from typing import NamedTuple

from sample_host import JsonObject

POLL_INTERVAL_SECONDS = 0.002


class Phase(NamedTuple):
    name: str
    start_time_ms: float
    end_time_ms: float
    client_cpu_ms: int


def get_time_ms() -> float:
    """Returns CLOCK_MONOTONIC, as the client processes do."""
    return 1000 * time.monotonic()


def record_release_times(url: str, release_times_ms: dict[int, float], is_stopped: threading.Event) -> None:
    """Polls one producer. A height keeps the time of the first request that showed it as released at any producer."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=10)
    next_height = 0
    while not is_stopped.wait(POLL_INTERVAL_SECONDS):
        request_time_ms = get_time_ms()
        try:
            connection.request("GET", "/v1/status")
            released_height = json.load(connection.getresponse()).get("finalized_height", 0)
        except (OSError, http.client.HTTPException):
            connection.close()
            is_stopped.wait(0.1)
            continue
        for height in range(next_height, released_height + 1):
            release_times_ms.setdefault(height, request_time_ms)
        next_height = max(next_height, released_height + 1)
    connection.close()


def summarize_latencies(latencies_ms: list[float]) -> JsonObject:
    ordered = sorted(latencies_ms)
    return {"count": len(ordered), **{name: round(ordered[math.ceil(fraction * len(ordered)) - 1])
                                      for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1))}}


def summarize_phase(phase: Phase, apps: list[JsonObject], release_times_ms: dict[int, float]) -> JsonObject:
    """A subscription counts from the start of the phase, an event from the release of its block, and a read or
    payment from its first attempt."""
    def is_in_phase(time_ms: float) -> bool:
        return phase.start_time_ms <= time_ms < phase.end_time_ms

    latencies_ms = {
        "subscription_ms": [time_ms - phase.start_time_ms for app in apps for time_ms in app["subscription_times_ms"]
                            if is_in_phase(time_ms)],
        "event_ms": [event["time_ms"] - release_times_ms[event["height"]] for app in apps for event in app["outcomes"]
                     if is_in_phase(event["time_ms"])],
        **{name: [answer["time_ms"] - answer["request_time_ms"] for app in apps for answer in app[field]
                  if is_in_phase(answer["time_ms"])]
           for name, field in (("read_ms", "reads"), ("payment_ms", "payments"))}}
    duration_ms = phase.end_time_ms - phase.start_time_ms
    return {"seconds": round(duration_ms / 1000, 1), "client_cores": round(phase.client_cpu_ms / duration_ms, 1),
            **{name: summarize_latencies(values) for name, values in latencies_ms.items() if values}}


def summarize_fault(fault: JsonObject, phases: list[Phase], apps: list[JsonObject]) -> JsonObject:
    """Counts the events from the fault to the end of its phase."""
    end_time_ms = min((phase.end_time_ms for phase in phases if phase.end_time_ms > fault["time_ms"]), default=math.inf)
    return {"killed": fault["killed"], "later_events": sum(fault["time_ms"] < event["time_ms"] < end_time_ms
                                                           for app in apps for event in app["outcomes"])}
