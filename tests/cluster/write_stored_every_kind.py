#!/usr/bin/env python3
"""Usage: write_stored_every_kind.py tests/fixtures/stored-cluster-VERSION.tar.xz

Writes a stopped cluster whose blocks after the snapshot have every kind of transaction, with the programs in
PROOFLEDGER_BIN_DIRECTORY. Its directory `stored` has the keys, the receipts, a backup and the objects of a store.
test_stored_every_kind.py opens it.
"""

import shutil
import signal
import sys
import tempfile
from pathlib import Path

from harness import run_command, wait_until
from import_case import import_wallet
from object_stores import MinioServer, add_stores_file, write_stores_file
from write_stored_cluster import use_other_kinds, write_archive

BASE_PORT = 1900
YEAR_SECONDS = 366 * 86400
PAYER, RESERVING_WALLET, TREASURY, OWNER, RECOVERED_WALLET, RECOVERY_WALLET = range(5, 11)
KEY_NAMES = ("signer", "hot", "requested", "recovered")
# By idempotency key: the commands that test_stored_every_kind.py repeats.
PAYMENTS = {
    "invoice": ["transfer", "--from", PAYER, "--to", 2, "--amount", "3"],
    "captured": ["reservation", "create", "--from", RESERVING_WALLET, "--to", 2, "--amount", "5", "--valid-for", 600],
    "capture": ["reservation", "capture", "--from", RESERVING_WALLET, "--reservation", "captured", "--amount", "4"],
    "hot": ["transfer", "--from", TREASURY, "--to", 2, "--amount", "60"],
}


def send_payment(cluster, key, **options):
    if key == "hot":
        options["key_file"] = cluster.directory / "stored/hot.key"
    if key != "capture":
        options["idempotency_key"] = key
    return cluster.run_command(*PAYMENTS[key], **options)


def start_generation(cluster):
    cluster.stop()
    for node in cluster.list_nodes("validator"):
        shutil.rmtree(node["data_directory"])
    cluster.run_command("cluster", "recover", accept="witnesses_missing", highest_wallet_id=19)


def use_ids(cluster):
    cluster.transfer(PAYER, 2, "1", nonce=7)
    cluster.run_command("wallet", "cancel-nonces", wallet=PAYER, first=100, last=200)
    cluster.run_command("salt-accounts", "--from", PAYER)
    import_wallet(cluster, PAYER)
    for wallet in (0, 3, 4, RESERVING_WALLET, TREASURY, OWNER, RECOVERED_WALLET, RECOVERY_WALLET):
        cluster.run_command("wallet", "enable-ids", wallet=wallet)
    cluster.run_command("wallet", "enable-entry-count", wallet=PAYER)
    cluster.run_command("wallet", "abort", wallet=PAYER, idempotency_key="aborted", attempt=0)
    cluster.run_command("wallet", "cancel", wallet=PAYER, idempotency_key="cancelled")


def use_reservations(cluster):
    for key, seconds in (("voided", 600), ("expired", 1), ("open", YEAR_SECONDS)):
        cluster.run_command("reservation", "create", "--from", RESERVING_WALLET, to=2, amount="7", valid_for=seconds,
                            idempotency_key=key)
    cluster.run_command("reservation", "void", "--from", RESERVING_WALLET, reservation="voided")
    wait_until("the reservation expires", lambda: cluster.run_command(
        "reservation", "status", "--from", RESERVING_WALLET, reservation="expired")["state"] == "expired")


def use_controls(cluster, keys):
    cluster.run_command("wallet", "signers", "set", wallet=TREASURY, signer=keys["signer"], threshold=1,
                        hot_key=keys["hot"], limit="100", period=YEAR_SECONDS)
    cluster.run_command("wallet", "open", registrar=0, public_key=keys["signer"], recovery_wallet=RECOVERY_WALLET,
                        recovery_delay=60)
    for wallet, seconds, key in ((OWNER, YEAR_SECONDS, "requested"), (RECOVERED_WALLET, 1, "recovered")):
        options = {"wallet": wallet, "recovery_wallet": RECOVERY_WALLET}
        cluster.run_command("wallet", "recovery", "set", **options, recovery_delay=seconds)
        cluster.run_command("wallet", "recovery", "request", **options, public_key=keys[key])
        cluster.run_command("wallet", "recovery", "cancel", wallet=wallet)
        cluster.run_command("wallet", "recovery", "request", **options, public_key=keys[key])
    wait_until("the recovery completes", lambda: cluster.start_command(
        "wallet", "recovery", "complete", **options, public_key=keys["recovered"]).wait_for_result()["ok"])


def save_objects(cluster, output_directory):
    with tempfile.TemporaryDirectory() as directory:
        server = MinioServer(Path(directory, "store"))
        cluster.stop()
        add_stores_file(cluster, ["producer-0"], write_stores_file(Path(directory, "stores.toml"), [server]))
        cluster.start()
        height = cluster.fetch_node_status("producer-0")["finalized_height"]
        wait_until("the store has the blocks",
                   lambda: cluster.fetch_node_status("producer-0")["object_store_store_shipped_height"] >= height)
        cluster.run_command("backup", node="producer-0", output=output_directory / "backup")
        # A paused holder ships no head whose objects the listing lacks.
        cluster.send_signal("producer-0", signal.SIGSTOP)
        for key in server.list_keys(""):
            path = output_directory / "objects" / key
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(server.read_object(key))
        cluster.send_signal("producer-0", signal.SIGCONT)
        server.close()


def use_every_kind(cluster):
    directory = cluster.directory / "stored"
    directory.mkdir()
    keys = {name: run_command("key", "create", directory / f"{name}.key")["public_key"] for name in KEY_NAMES}
    cluster.run_command("cluster", "add", "prover", base_port=BASE_PORT + 40)
    start_generation(cluster)
    use_ids(cluster)
    use_other_kinds(cluster)
    use_reservations(cluster)
    use_controls(cluster, keys)
    for key in PAYMENTS:
        send_payment(cluster, key, receipt=directory / f"{key}.receipt.json")
    save_objects(cluster, directory)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]), use_every_kind, BASE_PORT, account_mode="legacy")
