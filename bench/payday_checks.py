"""Compares what the apps of payday.py have verified with the ledger, and the ledger with the planned payments."""

import bisect
from collections import Counter, defaultdict
from typing import NamedTuple

from sample_host import JsonObject


class Payment(NamedTuple):
    """`key` is also the reference, so it has at most 16 bytes. `amount` is in minor units."""
    key: str
    sender: int
    recipient: int
    amount: int


def parse_payment(entry: JsonObject) -> Payment:
    operation = entry["operation"]
    key = bytes.fromhex(operation["reference"]).rstrip(b"\0").decode()
    return Payment(key, entry["sender"], operation["recipient"], int(operation["amount"]))


def identify_outcome(entry: JsonObject) -> tuple[object, ...]:
    return entry["height"], entry["index"], entry["transaction_hash"], entry["outcome"]


def count_app_violations(app: JsonObject, entries: list[JsonObject]) -> Counter[str]:
    """`entries` are the ledger's outcomes of the app's wallet, which opened with a balance of 0."""
    balances = [0]
    for payment in map(parse_payment, entries):
        sign = (payment.recipient == app["account"]) - (payment.sender == app["account"])
        balances.append(balances[-1] + sign * payment.amount)
    heights = [entry["height"] for entry in entries]
    expected, received = ([identify_outcome(entry) for entry in items] for items in (entries, app["outcomes"]))
    return Counter(
        missing_events=(Counter(expected) - Counter(received)).total(),
        excess_events=(Counter(received) - Counter(expected)).total(),
        misordered_streams=int(received != sorted(received)),
        wrong_balance_reads=sum(read["balance"] != balances[bisect.bisect_right(heights, read["height"])]
                                for read in app["reads"]),
        stale_reads=sum(read["height"] < read["height_min"] for read in app["reads"]),
        lost_receipts=len(set(map(identify_outcome, app["payments"])) - set(expected)))


def count_violations(payments: list[Payment], entries: list[JsonObject], balances: dict[int, int],
                     apps: list[JsonObject]) -> Counter[str]:
    """`entries` are a producer's outcomes of the senders of `payments`. `balances` come from a replay of the blocks."""
    paid = Counter(parse_payment(entry) for entry in entries if entry["outcome"] == "applied")
    expected_balances: Counter[int] = Counter()
    for payment in payments:
        expected_balances[payment.sender] -= payment.amount
        expected_balances[payment.recipient] += payment.amount
    violations = Counter(
        unpaid_keys=(Counter(payments) - paid).total(),
        excess_payments=(paid - Counter(payments)).total(),
        wrong_final_balances=sum(balances[app["account"]] != expected_balances[app["account"]] for app in apps))
    entries_by_account = defaultdict(list)
    for entry in entries:
        for account in {entry["sender"], entry["operation"]["recipient"]}:
            entries_by_account[account].append(entry)
    for app in apps:
        violations.update(count_app_violations(app, entries_by_account[app["account"]]))
    return violations
