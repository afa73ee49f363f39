#!/usr/bin/env python3
"""Writes tests/fixtures/stored-payouts.tar.xz, a cluster with the payouts of versions 0.1.0 and 0.2.0.

PROOFLEDGER_BIN_DIRECTORY must have the programs of version 0.2.0, and PROOFLEDGER_OLD_BIN_DIRECTORY those of 0.1.0.
"""

import os
from pathlib import Path

import harness
from harness import BIN_DIRECTORY, send_http_request, wait_until, write_csv
from payout_case import kill_command, pause_finality
from write_stored_cluster import ARCHIVE, write_archive

PAYOUT_ARCHIVE = ARCHIVE.with_name("stored-payouts.tar.xz")
ROWS = [(1, "1001.00", "INV-1", "Alice"), (2, "1002.00", "INV-2", "Bob")]
# By sender: the version, the options, and whether the run was killed after its entry.
PAYOUTS = {
    4: ("0.1.0", {"name": "Payroll January"}, False),
    5: ("0.1.0", {"name": "Payroll January"}, True),
    6: ("0.1.0", {}, False),
    7: ("0.1.0", {}, True),
    8: ("0.2.0", {"name": "Payroll January"}, False),
    9: ("0.2.0", {"name": "Payroll January"}, True),
    10: ("0.2.0", {}, False),
    11: ("0.2.0", {}, True),
    12: ("0.2.0", {"name": "Payroll January", "skip_paid": True}, False),
    13: ("0.2.0", {"name": "Payroll January", "skip_paid": True}, True),
    14: ("0.2.0", {"skip_paid": True}, False),
    15: ("0.2.0", {"skip_paid": True}, True),
}


def fetch_executed_nonces(cluster, sender):
    """Returns the union over all producers, since any of them may lag."""
    nonces = set()
    for node in cluster.list_nodes("producer"):
        account = wait_until(f"{node['name']} returns the account",
                             lambda: send_http_request(f"{node['url']}/v1/accounts/{sender}")[1].get("pending"))
        nonces.update(range(int(account["next_nonce"])),
                      *(range(int(used["first"]), int(used["last"]) + 1) for used in account["used_nonces"]))
    return nonces


def wait_for_final_status(cluster, sender, nonce):
    """Returns the status of the nonce once it is final at every producer."""
    def fetch_final_status():
        statuses = [send_http_request(f"{node['url']}/v1/transactions/{sender}/{nonce}")[1]
                    for node in cluster.list_nodes("producer")]
        return all(status.get("status") == "final" for status in statuses) and statuses[0]

    return wait_until(f"nonce {nonce} is final", fetch_final_status, 0.02)


def interrupt_command(cluster, sender, start_command):
    """Kills a command while its first transaction is pending, and waits until that is final."""
    used_nonces = fetch_executed_nonces(cluster, sender)
    with pause_finality(cluster):
        command = start_command()
        wait_until("the command has sent a transaction", lambda: fetch_executed_nonces(cluster, sender) - used_nonces)
        kill_command(command)
    for nonce in fetch_executed_nonces(cluster, sender) - used_nonces:
        wait_for_final_status(cluster, sender, nonce)


def start_payout(cluster, sender, **options):
    return cluster.start_command("payout", cluster.directory / "payout.csv", "--from", sender, **options)


def send_payouts(cluster, running_version):
    for sender, (version, options, is_interrupted) in PAYOUTS.items():
        if version != running_version:
            continue
        if "skip_paid" in options:
            cluster.transfer(sender, *ROWS[0][:2], reference=ROWS[0][2])
        if is_interrupted:
            interrupt_command(cluster, sender, lambda: start_payout(cluster, sender, **options))
        else:
            start_payout(cluster, sender, **options).wait_for_json()


def extend_chain(cluster):
    write_csv(cluster.directory / "payout.csv", ["recipient", "amount", "reference", "note"], ROWS)
    send_payouts(cluster, "0.1.0")
    cluster.stop()
    harness.BIN_DIRECTORY = BIN_DIRECTORY
    cluster.start()
    send_payouts(cluster, "0.2.0")


if __name__ == "__main__":
    harness.BIN_DIRECTORY = Path(os.environ["PROOFLEDGER_OLD_BIN_DIRECTORY"])
    write_archive(PAYOUT_ARCHIVE, extend_chain)
