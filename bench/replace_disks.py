#!/usr/bin/env python3
"""Erases the data directory of every producer in turn, and counts the copies of final blocks in the others' files.

Start `run` once for each producer, on its host. The instances coordinate only through /readyz, as an orchestrator
would: a batch is erased as soon as the previous one is ready. `combine` prints the result from their output files.
"""

import argparse
import json
import os
import shutil
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from block_files import read_ordering_ids
from program import run_command
from sample_host import READ_ERRORS, JsonObject, fetch_text, list_local_nodes, sleep_until

POLL_INTERVAL_SECONDS = 0.1
# Long enough for every instance to find the port closed.
DOWNTIME_SECONDS = 1.0


def probe_url(url: str) -> str:
    try:
        fetch_text(url)
        return "ok"
    except READ_ERRORS as error:
        return "refused" if isinstance(getattr(error, "reason", None), ConnectionRefusedError) else "failed"


def wait_for_probe(url: str, expected_result: str, deadline: float,
                   interval_seconds: float = POLL_INTERVAL_SECONDS) -> float:
    """Returns the Unix time of the first probe with `expected_result`."""
    while probe_url(url) != expected_result:
        if time.time() > deadline:
            raise TimeoutError(f"no probe of {url} was {expected_result} within --timeout")
        time.sleep(interval_seconds)
    return time.time()


def observe_replacement(url: str, start_time: float, deadline: float) -> JsonObject:
    """Returns the seconds from `start_time` until the producer at `url` stopped, served and was ready."""
    sleep_until(start_time)
    probes = (("stopped", "/readyz", "refused"), ("serving", "/servingz", "ok"), ("ready", "/readyz", "ok"))
    return {name: round(wait_for_probe(url + path, result, deadline) - start_time, 1) for name, path, result in probes}


def replace_disk(cluster: Path, node: JsonObject) -> None:
    os.kill(node["pid"], signal.SIGKILL)
    wait_for_probe(node["url"] + "/readyz", "refused", time.time() + 60)
    time.sleep(DOWNTIME_SECONDS)
    shutil.rmtree(node["data_directory"])
    run_command("cluster", "restart", node["name"], "--cluster", cluster)


def run_replacements(options: argparse.Namespace) -> None:
    node = {node["name"]: node for node in list_local_nodes(options.cluster, None)}[f"producer-{options.index}"]
    start_time = options.start_at / 1000
    urls = options.producer_urls
    listings: list[tuple[int, set[str]]] = []

    def record_listing(is_erased: bool) -> None:
        final_height = json.loads(fetch_text(options.validator_url + "/v1/status"))["finalized_height"]
        listings.append((final_height, set() if is_erased else read_ordering_ids(node["data_directory"])))

    with ThreadPoolExecutor(len(urls)) as pool:
        observations = [pool.submit(observe_replacement, url, start_time, start_time + options.timeout) for url in urls]
        sleep_until(start_time + options.delay)
        for first_index in range(0, len(urls), options.batch_size):
            batch = range(len(urls))[first_index:first_index + options.batch_size]
            record_listing(options.index in batch)
            if options.index in batch:
                replace_disk(options.cluster, node)
            for index in batch:
                print(f"producer-{index}: {observations[index].result()}", flush=True)
    record_listing(False)

    final_ids = [json.loads(fetch_text(f"{options.validator_url}/v1/blocks/{height}"))["ordering_id"]
                 for height in range(1, listings[-1][0] + 1)]
    counts = [{"final_height": final_height,
               "missing_heights": [index + 1 for index in range(final_height) if final_ids[index] not in stored_ids]}
              for final_height, stored_ids in listings]
    report = {"name": node["name"], "seconds": observations[options.index].result(), "counts": counts}
    options.output.write_text(json.dumps(report) + "\n")


def combine_reports(options: argparse.Namespace) -> None:
    """Prints the fewest copies at each erasure, without the batch being erased, and after the last replacement."""
    reports = [json.loads(path.read_text()) for path in options.files]
    rows = []
    for counts in zip(*(report["counts"] for report in reports), strict=True):
        final_height = min(count["final_height"] for count in counts)
        missing = Counter(height for count in counts for height in count["missing_heights"] if height <= final_height)
        rows.append({"final_height": final_height, "copy_count_min": len(reports) - max(missing.values(), default=0)})
    print(json.dumps({"counts": rows, "seconds": {report["name"]: report["seconds"] for report in reports}}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run")
    run.set_defaults(handler=run_replacements)
    run.add_argument("--cluster", type=Path, required=True)
    run.add_argument("--index", type=int, required=True, help="of the local producer, whose data is erased")
    run.add_argument("--producer-urls", nargs="+", required=True, help="status URLs of all producers, by index")
    run.add_argument("--validator-url", required=True, help="status URL of the validator that defines what is final")
    run.add_argument("--start-at", type=int, required=True, metavar="UNIX_MS", help="of the load")
    run.add_argument("--delay", type=float, default=30, help="seconds of load before the first erasure (default: 30)")
    run.add_argument("--batch-size", type=int, default=1, help="producers that are erased together (default: 1)")
    run.add_argument("--timeout", type=float, default=1800, help="seconds for all replacements (default: 1800)")
    run.add_argument("--output", type=Path, required=True)
    combine = commands.add_parser("combine")
    combine.set_defaults(handler=combine_reports)
    combine.add_argument("files", type=Path, nargs="+")
    options = parser.parse_args()
    options.handler(options)


if __name__ == "__main__":
    main()
