#!/usr/bin/env python3
"""Usage: write_stored_cluster.py tests/fixtures/NAME.tar.xz

Writes a stopped cluster, which test_stored_format.py opens.

Every later version must open a released archive, so after a release add another one instead of replacing it.
"""

import json
import os
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Workspace, run_command, wait_until, write_csv

ARCHIVE = Path(__file__).parents[1] / "fixtures/stored-cluster.tar.xz"
# The genesis fixes the addresses. Other tests choose their ports from 10,240 up.
BASE_PORT = 9600
PAYMENT = {"sender": 1, "recipient": 2, "amount": "12.34", "nonce": 1_000_000}


def make_anonymous(entry):
    entry.uid = entry.gid = entry.mtime = 0
    entry.uname = entry.gname = ""
    return entry


def write_archive(archive_path, extend_chain=lambda cluster: None, base_port=BASE_PORT, **options):
    """Calls `extend_chain` once all holders have a snapshot. Those that take no later one replay its blocks."""
    workspace = Workspace()
    workspace.port_locks.acquire(base_port)
    cluster = workspace.start_cluster(producers=3, archives=1, provers=1, validators=4, wallets=16, base_port=base_port,
                                      set="producer.snapshot_interval_transactions=100", **options)
    height = cluster.transfer(**PAYMENT, receipt=cluster.directory / "receipt.json")["height"]
    cluster.run_command("bench", rate=50, seconds=2, seed=1)
    holders = [node["name"] for node in cluster.list_nodes() if node["role"] in ("producer", "archive")]
    wait_until("all holders have a snapshot",
               lambda: all(cluster.fetch_node_status(name)["snapshot_height"] > height for name in holders))
    extend_chain(cluster)
    expected = {"payment_height": height, "balances": cluster.export_balances()}
    cluster.stop()
    (cluster.directory / "expected.json").write_text(json.dumps(expected))

    # These are no part of any stored format, and a start writes them again.
    for name in ("config", "logs", "processes"):
        shutil.rmtree(cluster.directory / name)
    for path in [cluster.directory / "cluster.json", *cluster.directory.rglob("LOG*"),
                 *cluster.directory.rglob("OPTIONS-*")]:
        os.remove(path)
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(cluster.directory, "cluster", filter=make_anonymous)
    workspace.close()
    print(f"wrote {archive_path.stat().st_size} bytes to {archive_path}")


def use_other_kinds(cluster):
    """Adds a currency, and stores an opening, an issuance, an exchange, a redemption, a freeze and a new key."""
    with tempfile.TemporaryDirectory() as directory:
        key_file, legs = Path(directory, "owner.key"), Path(directory, "legs.csv")
        run_command("key", "create", key_file)
        cluster.run_command("registry", "apply", add_currency="KWD:3")
        first, second = (cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file,
                                             currency="KWD")["wallet"] for _ in range(2))
        cluster.run_command("supply", "issue", wallet=first, amount="100")
        write_csv(legs, ["sender", "recipient", "amount"], [[3, 4, "1"], [first, second, "56"]])
        cluster.run_command("transfer", legs=legs, key_file=key_file)
        cluster.run_command("supply", "redeem", wallet=second, amount="6", key_file=key_file)
        cluster.run_command("wallet", "freeze", wallet=second)
        cluster.run_command("key", "rotate", wallet=first, key_file=key_file, new_key_file=Path(directory, "new.key"))


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]), use_other_kinds)
