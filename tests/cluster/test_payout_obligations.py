"""Seeded payrolls with equal periods, paid by an operator who follows the advice of each error.

Only the ids distinguish the periods. The model reads the payments from the statement, and knows their obligations.
"""

import collections
import concurrent.futures
import dataclasses
import json
import os
import random
import re
import threading

from harness import poll_until, write_csv
from payout_case import (PayoutTestCase, Row, fetch_executed_balances, format_amount, issue_token, kill_command,
                         pause_finality, read_csv, start_payout)

FIRST_SEED = int(os.environ.get("PROOFLEDGER_PAYOUT_FIRST_SEED", 0))
SEQUENCE_COUNT = int(os.environ.get("PROOFLEDGER_PAYOUT_SEQUENCE_COUNT", 18))
PERIOD_COUNT = 4
ADVICE_COUNT_MAX = 10
FEE_RECIPIENT = 40
PAUSE_LOCK = threading.Lock()


@dataclasses.dataclass
class Obligation:
    key: str
    recipient: int
    amount: int
    paid_height: int = None
    paid_amount: int = None
    is_withheld: bool = False

    def make_row(self):
        return Row(self.key, self.recipient, self.amount, "salary")


class Sequence:
    def __init__(self, test, sender, seed):
        self.test, self.cluster, self.sender, self.random = test, test.cluster, sender, random.Random(seed)
        self.trace = [f"seed {seed}"]
        self.statistics = collections.Counter()
        # Of the current period, by recipient.
        self.obligations, self.cancelled_keys = {}, set()
        self.period, self.rows, self.entry_count = "", [], 0

    @property
    def results_file(self):
        return self.test.get_path(f"{self.period}-{self.sender}.results")

    def check(self, condition, description):
        if not condition:
            raise AssertionError("\n".join([description, *self.trace]))

    def record_payments(self):
        """Attributes the new debits to the current period, and returns their count."""
        # It is final only after all pending rows.
        self.cluster.transfer(self.sender, FEE_RECIPIENT, "0.01")
        entries = self.cluster.run_command("wallet", "statement", wallet=self.sender)["entries"]
        new_entries, self.entry_count = entries[self.entry_count:], len(entries)
        payments = [(recipient, entry) for entry in new_entries if "debit" in entry
                    for recipient in entry["counterparties"] if recipient != FEE_RECIPIENT]
        for recipient, entry in payments:
            obligation = self.obligations[recipient]
            self.check(obligation.paid_height is None, f"paid twice: {obligation}")
            self.check(not obligation.is_withheld, f"paid although withheld: {obligation}")
            obligation.paid_height, obligation.paid_amount = entry["height"], int(entry["debit"].replace(".", ""))
        return len(payments)

    def start_run(self, options):
        rows = [self.obligations[recipient].make_row() for recipient in self.rows]
        self.trace.append(f"payout {rows} {options}")
        return start_payout(self.cluster, self.sender, rows, **{"name": self.period, **options})

    def run_once(self, options):
        """Returns the report."""
        report = json.loads(self.start_run(options).process.communicate()[0])
        error = report.get("error")
        self.trace.append(str(error))
        self.statistics[error["code"] if error else "ok"] += 1
        payment_count = self.record_payments()
        if error or "dry_run" in options:
            self.check(payment_count == 0 or (error and error["code"] == "rows_failed"),
                       "a refusal or dry run moved money")
            return report
        for row in read_csv(self.results_file):
            obligation = self.obligations[int(row["recipient"])]
            self.check((row["height"], row["amount"]) == (str(obligation.paid_height),
                                                          format_amount(obligation.paid_amount)),
                       f"success without its own receipt: {obligation} cites {row}")
        return report

    def find_obligation(self, key):
        return next(obligation for obligation in self.obligations.values() if obligation.key == key)

    def resolve_conflict(self, row, options):
        obligation = self.obligations[self.rows[row["line"] - 2]]
        self.check(obligation.paid_amount != obligation.amount, f"a conflict without an edit: {obligation}")
        if amount := re.search(r"used for (\d+)\.(\d\d) to .* outcome applied", row["message"]):
            obligation.amount = int(amount[1] + amount[2])
        elif "--correct-failed" in row["message"]:
            options["correct_failed"] = True
        else:
            # An atomic transfer has paid it.
            self.rows[row["line"] - 2] = None
            self.results_file.unlink(missing_ok=True)

    def resolve_failures(self, options):
        for row in read_csv(self.results_file):
            obligation = self.find_obligation(row["id"])
            if row["outcome"] == "cancelled":
                obligation.key += "-again"
                obligation.is_withheld = False
            elif row["outcome"] == "aborted":
                options["correct_failed"] = True
            elif row["outcome"] != "applied":
                options["retry_failed"] = True

    def follow_advice(self, report, options):
        code = report["error"]["code"]
        if code == "idempotency_conflict":
            for row in report["invalid_rows"]:
                self.resolve_conflict(row, options)
            self.rows = [recipient for recipient in self.rows if recipient]
        elif code == "rows_failed":
            self.resolve_failures(options)
        else:
            self.check(code == "resume_required", "unexpected error")
            options["resume"] = True
        if "correct_failed" in options:
            for obligation in self.obligations.values():
                obligation.is_withheld &= obligation.key in self.cancelled_keys

    def run_until_success(self, options):
        for _ in range(ADVICE_COUNT_MAX):
            if (report := self.run_once(options))["ok"]:
                return options
            self.follow_advice(report, options)
        return self.check(False, "the advice does not lead to a success")

    def interrupt_run(self):
        """Kills a run before it has sent a row, or while its rows are pending."""
        options = self.run_until_success({"dry_run": True})
        del options["dry_run"]
        if self.random.random() < 0.6:
            self.start_run(options | {"token_file": self.test.read_only_token_file}).wait_for_result()
        else:
            with PAUSE_LOCK, pause_finality(self.cluster):
                balance = min(fetch_executed_balances(self.cluster, self.sender))
                command = self.start_run(options)
                poll_until(lambda: command.process.poll() is not None
                           or min(fetch_executed_balances(self.cluster, self.sender)) < balance, 10, 0.02)
                kill_command(command)
            self.trace.append("killed")
        self.statistics["killed_with_rows_in_flight"] += self.record_payments() > 0

    def run_next_period_with_these_ids(self):
        """Such a file must not pass for paid, and must not take over the open rows."""
        if any(self.obligations[recipient].paid_height for recipient in self.rows):
            self.check(not self.run_once({"name": f"{self.period}-next"})["ok"], "the next period counts as paid")

    def choose_open_obligation(self):
        """Returns None for the last one, so that every period has a row for its payout."""
        unpaid = [obligation for obligation in self.obligations.values()
                  if obligation.paid_height is None and not obligation.is_withheld]
        return self.random.choice(unpaid) if len(unpaid) > 1 else None

    def pay_separately(self):
        if not (obligation := self.choose_open_obligation()):
            return
        options = {"reference": "salary", "idempotency_key": obligation.key}
        amount = format_amount(obligation.amount)
        if self.random.random() < 0.3:
            options["legs"] = write_csv(self.test.get_path(f"legs-{self.sender}.csv"),
                                        ["sender", "recipient", "amount"],
                                        [(self.sender, FEE_RECIPIENT, "0.01"),
                                         (self.sender, obligation.recipient, amount)])
        else:
            options |= {"from": self.sender, "to": obligation.recipient, "amount": amount}
        self.trace.append(f"transfer for {obligation}: {options}")
        self.cluster.start_command("transfer", **options).wait_for_result()
        self.record_payments()

    def withhold_row(self):
        if obligation := self.choose_open_obligation():
            action = self.random.choice(["cancel", "abort"])
            self.trace.append(f"{action} {obligation}")
            options = {"attempt": 0} if action == "abort" else {}
            self.cluster.run_command("wallet", action, wallet=self.sender, idempotency_key=obligation.key, **options)
            obligation.is_withheld = True
            if action == "cancel":
                self.cancelled_keys.add(obligation.key)

    def edit_amount(self):
        if obligation := self.choose_open_obligation():
            obligation.amount += 1

    def edit_paid_amount(self):
        self.obligations[self.random.choice(self.rows)].amount += 1

    def add_row(self):
        recipient = len(self.obligations) + 1
        self.obligations[recipient] = Obligation(f"{self.period}/{recipient}", recipient, 100 * recipient)
        self.rows.append(recipient)

    def shuffle_rows(self):
        self.random.shuffle(self.rows)

    def delete_results(self):
        self.results_file.unlink(missing_ok=True)

    def pay_period(self, index):
        self.period, self.obligations, self.rows, self.cancelled_keys = f"salary-2027-{index + 10}", {}, [], set()
        for _ in range(4):
            self.add_row()
        steps = []
        if self.random.random() < 0.75:
            steps = [self.pay_separately] * (self.random.random() < 0.3) + [self.interrupt_run]
            steps += self.random.choices([self.pay_separately, self.withhold_row, self.shuffle_rows, self.edit_amount,
                                          self.add_row, self.delete_results, self.interrupt_run,
                                          self.run_next_period_with_these_ids],
                                         [5, 3, 3, 1, 1, 1, 2, 0.5], k=self.random.randint(1, 4))
        for step in steps:
            step()
        options = self.run_until_success({})
        self.check(steps or not options, f"an ordinary payroll needs {options}")
        self.check(self.run_once({}).get("is_already_paid"), "the paid file is not recognized")

        for step in self.random.sample([self.shuffle_rows, self.add_row, self.edit_paid_amount,
                                        self.run_next_period_with_these_ids], self.random.randint(0, 2)):
            step()
        self.run_until_success({})
        self.check(all(obligation.paid_height is not None for obligation in self.obligations.values()),
                   "an obligation is unpaid")

    def pay_periods(self):
        for index in range(PERIOD_COUNT):
            self.pay_period(index)
        return self.statistics


class PayoutObligationTest(PayoutTestCase):
    def test_each_obligation_is_paid_once_and_cites_its_own_receipt(self):
        self.read_only_token_file = issue_token(self.cluster, "read-only", read_only=True)
        statistics = collections.Counter()
        with concurrent.futures.ThreadPoolExecutor(9) as executor:
            futures = {seed: executor.submit(Sequence(self, next(self.senders), seed).pay_periods)
                       for seed in range(FIRST_SEED, FIRST_SEED + SEQUENCE_COUNT)}
        for seed, future in futures.items():
            with self.subTest(seed=seed):
                statistics += future.result()
        print(dict(statistics))
        self.assertGreater(statistics["killed_with_rows_in_flight"], 0)
