"""Random sequences of edits, reruns, kills and separate payments, compared with a model of what is owed."""

import collections
import concurrent.futures
import contextlib
import dataclasses
import json
import os
import random
import shutil
import subprocess
import time

from harness import write_csv
from payout_case import RECIPIENT_COUNT, ROW_FIRST_NONCE, PayoutTestCase, format_amount

SEQUENCE_COUNT = int(os.environ.get("PROOFLEDGER_PAYOUT_SEQUENCE_COUNT", 6))
STEP_COUNT = 40
REFUSALS = {"payout_similar", "payout_changed", "payout_row_changed", "payout_not_found", "payout_ambiguous"}


@dataclasses.dataclass
class File:
    rows: list
    name: str = None
    period: str = ""


def get_debt_id(amount):
    """Every version of a debt's row has the debt's id as the integer part of its amount."""
    return amount // 100


class Sequence:
    """A user who makes any mistake except to declare a paid debt as new."""

    def __init__(self, test, sender, seed):
        self.test, self.sender, self.random = test, sender, random.Random(seed)
        self.trace = [f"seed {seed}"]
        self.statistics = collections.Counter()
        self.original_rows, self.files = {}, []
        self.due_counts, self.paid_counts = collections.Counter(), collections.Counter()
        self.last_row_nonce = ROW_FIRST_NONCE
        self.run_seconds = 0
        self.predecessor_names = []
        self.cache_directory = test.get_path(f"cache-{sender}")

    def check(self, condition, description):
        self.test.assertTrue(condition, "\n".join([description, *self.trace]))

    def create_debts(self, debt_count):
        for debt_id in range(len(self.original_rows) + 1, len(self.original_rows) + 1 + debt_count):
            self.original_rows[debt_id] = (self.random.randint(1, 3), 100 * debt_id, f"{debt_id:05}")
            self.due_counts[debt_id] = 1
            yield self.original_rows[debt_id]

    def edit_row(self, row):
        """Each debt has one field that edits change."""
        recipient, amount, reference = row
        versions = [(self.random.randint(1, RECIPIENT_COUNT), amount, reference), (recipient, amount + 1, reference),
                    (recipient, amount, reference.lstrip("0") if reference.startswith("0") else "")]
        return versions[get_debt_id(amount) % 3]

    def edit_file(self, file):
        rows = list(file.rows)
        kind = self.random.choice(["none", "none", "fields", "sort", "subset", "add", "merge", "period"])
        if kind == "fields":
            rows = [self.edit_row(row) if self.random.random() < 0.6 else row for row in rows]
        elif kind in ("sort", "subset"):
            rows = self.random.sample(rows, len(rows) if kind == "sort" else self.random.randint(1, len(rows)))
        elif kind == "merge":
            rows = list({get_debt_id(row[1]): row for row in rows + self.random.choice(self.files).rows}.values())
        if kind == "add" or self.random.random() < 0.15:
            rows += self.create_debts(1)
        return File(rows, file.name, f"week {len(self.trace)}" if kind == "period" else file.period)

    def start_run(self, file, options):
        self.trace.append(f"payout {file} {options}")
        self.last_row_nonce += 3 * len(file.rows)
        header = self.random.choice([["recipient", "amount", "reference"], ["Payee", "Amount (USD)", "paymentRef"]])
        path = write_csv(self.test.get_path(f"model-{self.sender}.csv"), header + ["period"],
                         [(recipient, format_amount(amount), reference, file.period)
                          for recipient, amount, reference in file.rows])
        return self.test.start_payout(path, cache_directory=self.cache_directory, **{"from": self.sender}, **options)

    def read_payments(self):
        """Returns how often each debt was paid, up to a transfer that follows all finished commands."""
        height = self.test.cluster.transfer(self.sender, 0, "0.01")["height"]
        entries = self.test.cluster.run_command("wallet", "statement", wallet=self.sender, to=height)["entries"]
        debits = [int(entry["debit"].replace(".", "")) for entry in entries if "debit" in entry]
        self.paid_counts = collections.Counter(map(get_debt_id, debits))
        del self.paid_counts[0]
        self.check(self.paid_counts <= self.due_counts, f"paid too often: {self.paid_counts - self.due_counts}")
        return self.paid_counts

    def finish_run(self, file, options):
        """Returns the error code, or "ok"."""
        process = self.start_run(file, options).process
        output, error_output = process.communicate()
        self.check(output, f"no report, and exit code {process.returncode}: {error_output}")
        report = json.loads(output)
        code = "ok" if report["ok"] else report["error"]["code"]
        self.trace.append(code)
        self.statistics[code] += 1
        self.check(code in REFUSALS | {"ok", "rows_failed"}, f"unexpected result: {report}")
        return code

    def run_file(self, file, options, is_new=False):
        previous_counts = self.paid_counts
        is_killed = self.run_seconds != 0 and self.random.random() < 0.4
        if is_killed:
            process = self.start_run(file, options).process
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(self.random.uniform(0, self.run_seconds))
            process.kill()
            process.communicate()
            self.trace.append("killed")
        if is_killed and self.random.random() < 0.6:
            self.test.cluster.run_command("wallet", "cancel-nonces", wallet=self.sender, first=ROW_FIRST_NONCE,
                                          last=self.last_row_nonce)
            self.statistics["abandoned"] += 1
            self.read_payments()
            return
        start_time = time.monotonic()
        code = self.finish_run(file, options)
        if is_new and not is_killed:
            self.run_seconds = time.monotonic() - start_time
        new_counts = self.read_payments() - previous_counts
        row_counts = collections.Counter(get_debt_id(amount) for _, amount, _ in file.rows)
        self.check(new_counts <= row_counts, f"paid {new_counts}, which exceeds the file")
        self.check(code not in REFUSALS or not new_counts, f"a refused file paid {new_counts}")
        self.check(code != "ok" or row_counts <= self.paid_counts, "a successful run left a debt unpaid")
        self.check(not is_new or (code == "ok" and new_counts == row_counts), "a file of new debts was not paid")

    def pay_predecessor(self):
        """Returns the name of a payout that follows all earlier payments, and pays no debt."""
        name = f"predecessor-{len(self.trace)}"
        options = {"name": name, "after": self.predecessor_names[-1:], "allow_repeats": True}
        self.check(self.finish_run(File([(0, 2, "")]), options) == "ok", "the predecessor was refused")
        self.predecessor_names.append(name)
        return name

    def pay_new_file(self):
        name = f"name-{len(self.trace)}"
        options = {}
        if self.files and self.random.random() < 0.2:
            options = {"after": self.pay_predecessor()}
            file = File(self.random.choice(self.files).rows, name)
            self.due_counts.update(get_debt_id(amount) for _, amount, _ in file.rows)
        else:
            file = File(list(self.create_debts(self.random.randint(1, 5))), self.random.choice([None, name]))
        self.files.append(file)
        self.run_file(file, {"name": file.name, **options} if file.name else {}, is_new=True)

    def run_edited_file(self):
        file = self.edit_file(self.random.choice(self.files[-2:] if self.random.random() < 0.7 else self.files))
        self.files.append(file)
        flag = self.random.choice([None, "amend", "amend", "retry_failed", "skip_paid"])
        name = self.random.choice([file.name] * 4 + [None, "mistyped" if flag in ("amend", "retry_failed") else None])
        # A run that was killed before its log entry has not used its name, so the name would declare new debts.
        if name and flag in (None, "skip_paid"):
            if self.finish_run(file, {"name": name, "retry_failed": True, "dry_run": True}) == "payout_not_found":
                name = None
        self.run_file(file, ({flag: True} if flag else {}) | ({"name": name} if name else {}))

    def pay_separately(self):
        unpaid_ids = [debt_id for debt_id in self.due_counts if self.paid_counts[debt_id] == 0]
        if unpaid_ids:
            recipient, amount, _ = row = self.original_rows[self.random.choice(unpaid_ids[-4:])]
            self.trace.append(f"transfer {row}")
            options = {} if get_debt_id(amount) % 3 == 2 else {"reference": row[2]}
            self.test.cluster.transfer(self.sender, recipient, format_amount(amount), **options)
            self.statistics["paid separately"] += 1
            self.paid_counts[get_debt_id(amount)] += 1

    def run_steps(self):
        self.pay_new_file()
        for _ in range(STEP_COUNT):
            self.random.choices([self.pay_new_file, self.run_edited_file, self.pay_separately], [2, 6, 1])[0]()
            if self.random.random() < 0.15:
                shutil.rmtree(self.cache_directory, ignore_errors=True)
        return self.statistics


class PayoutModelTest(PayoutTestCase):
    def test_no_sequence_pays_a_debt_more_often_than_it_is_due(self):
        sequences = [Sequence(self, next(self.senders), random.randrange(2**32)) for _ in range(SEQUENCE_COUNT)]
        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            print(dict(sum(executor.map(Sequence.run_steps, sequences), collections.Counter())))
