"""Runs the `proofledger` program for the benchmark scripts."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sample_host import JsonObject

DEFAULT_BIN_DIRECTORY = Path(__file__).resolve().parent.parent / "build/release/bin"
PROGRAM = Path(os.environ.get("PROOFLEDGER_BIN_DIRECTORY", DEFAULT_BIN_DIRECTORY)) / "proofledger"
CHECKSUM_MODULUS = 9973


def format_address(account: int) -> str:
    return f"pl-{account:010}-{(account * 10_000 + 1) % CHECKSUM_MODULUS:04}"


def run_command(*arguments: object) -> JsonObject:
    """Returns the command's result, also if its "ok" is false, and exits if the command has none."""
    result = subprocess.run([PROGRAM, *map(str, arguments), "--json"], stdout=subprocess.PIPE, check=False)
    report: JsonObject = json.loads(result.stdout)
    if "error" in report:
        sys.exit(f"proofledger {arguments[0]} failed: {report['error']['message']}")
    return report


@contextmanager
def run_temporary_cluster(*up_arguments: object) -> Iterator[Path]:
    """Starts a cluster and yields its directory. Afterwards stops it and deletes the parent of that directory."""
    with tempfile.TemporaryDirectory(prefix="proofledger-benchmark-") as directory:
        cluster = Path(directory) / "cluster"
        run_command("cluster", "up", "--cluster", cluster, *up_arguments)
        try:
            yield cluster
        finally:
            run_command("cluster", "down", "--cluster", cluster)
