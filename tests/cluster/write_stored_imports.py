#!/usr/bin/env python3
"""Writes tests/fixtures/stored-imports.tar.xz, a cluster with the payouts and deals of version 0.2.1.

PROOFLEDGER_BIN_DIRECTORY must have the programs of that version.
"""

from harness import wait_until, write_csv
from payout_case import Row, format_amount, issue_token, kill_command
from write_stored_cluster import ARCHIVE, write_archive
from write_stored_payouts import fetch_executed_nonces, interrupt_command

IMPORT_ARCHIVE = ARCHIVE.with_name("stored-imports.tar.xz")
MONTHLY, KILLED, RETRIED, AMENDED, SKIPPED, SKIPPED_LEG, BUYER, SELLER, REDEEMED, UNLOGGED = range(4, 14)
# The amounts are above those of the archive's background load.
ROWS = [Row(f"INV-{index}", index, 100_000 + index, f"INV-{index}") for index in (1, 2, 3)]
AMENDED_ROWS = [*ROWS[:2], ROWS[2]._replace(amount=200_000), Row("INV-4", 1, 100_004, "INV-4")]
# These differ only in their ids, in groups of 100.
EQUAL_ROWS = [Row(f"line-{index}", 1 + index % 3, 100_000) for index in range(300)]
LEGS = [(BUYER, SELLER, "1000.00"), (SELLER, BUYER, "1000.00")]


def start_old_payout(cluster, sender, rows, **options):
    file = write_csv(cluster.directory.parent / "payout.csv", ["recipient", "amount", "reference"],
                     [(row.recipient, format_amount(row.amount), row.reference) for row in rows])
    return cluster.start_command("payout", file, "--from", sender, **options)


def send_legs(cluster, legs, reference):
    file = write_csv(cluster.directory.parent / "legs.csv", ["sender", "recipient", "amount"], legs)
    cluster.run_command("transfer", legs=file, reference=reference)


def send_failing_payouts(cluster):
    start_old_payout(cluster, MONTHLY, ROWS, name="2027-01").wait_for_json()
    cluster.run_command("wallet", "freeze", wallet=3)
    start_old_payout(cluster, MONTHLY, ROWS, name="2027-02", after="2027-01").wait_for_json(1)
    start_old_payout(cluster, RETRIED, ROWS).wait_for_json(1)
    start_old_payout(cluster, AMENDED, ROWS, name="invoices").wait_for_json(1)
    start_old_payout(cluster, AMENDED, AMENDED_ROWS, name="invoices", amend=True).wait_for_json(1)
    cluster.run_command("wallet", "unfreeze", wallet=3)
    start_old_payout(cluster, RETRIED, ROWS, retry_failed=True).wait_for_json()


def send_killed_payout(cluster):
    used_count = len(fetch_executed_nonces(cluster, KILLED))
    token_file = issue_token(cluster, "slow", submissions_per_second=20)
    command = start_old_payout(cluster, KILLED, EQUAL_ROWS, token_file=token_file)
    wait_until("30 rows are executed", lambda: len(fetch_executed_nonces(cluster, KILLED)) > used_count + 30)
    kill_command(command)


def extend_chain(cluster):
    send_failing_payouts(cluster)
    send_killed_payout(cluster)
    for sender in SKIPPED, UNLOGGED:
        cluster.transfer(sender, 1, "1000.01", reference="INV-1")
    send_legs(cluster, [(SKIPPED_LEG, 1, "1000.01"), (SKIPPED_LEG, 2, "7.00")], "INV-1")
    for sender in SKIPPED, SKIPPED_LEG:
        start_old_payout(cluster, sender, ROWS, skip_paid=True).wait_for_json()
    # This run ends between its skip entry and the entry of its rows.
    interrupt_command(cluster, UNLOGGED, lambda: start_old_payout(cluster, UNLOGGED, ROWS, skip_paid=True))
    send_legs(cluster, LEGS, "deal-1")
    cluster.run_command("supply", "redeem", wallet=REDEEMED, amount="1000.00", reference="wire-1")


if __name__ == "__main__":
    write_archive(IMPORT_ARCHIVE, extend_chain)
