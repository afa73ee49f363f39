"""Random sequences of edits, reruns, kills and separate payments, compared with a model of what is owed."""

import collections
import concurrent.futures
import contextlib
import dataclasses
import json
import os
import random
import subprocess
import time

from payout_case import RECIPIENT_COUNT, PayoutTestCase, Row, format_amount, start_payout

SEQUENCE_COUNT = int(os.environ.get("PROOFLEDGER_PAYOUT_SEQUENCE_COUNT", 6))
STEP_COUNT = 40
REFUSALS = {"idempotency_conflict", "resume_required", "row_missing"}
FLAGS = ["resume", "retry_failed", "correct_failed", "cancel_missing"]


@dataclasses.dataclass
class File:
    rows: list
    # Selects the results file.
    name: str


def get_debt_id(amount):
    """Every version of a debt's row has the debt's id as the integer part of its amount."""
    return amount // 100


class Sequence:
    """A user who makes any mistake except to give a paid debt a new id."""

    def __init__(self, test, sender, seed):
        self.test, self.cluster, self.sender, self.random = test, test.cluster, sender, random.Random(seed)
        self.trace = [f"seed {seed}"]
        self.statistics = collections.Counter()
        self.original_rows, self.files = {}, []
        self.due_counts, self.paid_counts = collections.Counter(), collections.Counter()
        self.run_seconds = 0

    def check(self, condition, description):
        self.test.assertTrue(condition, "\n".join([description, *self.trace]))

    def create_debts(self, debt_count):
        for debt_id in range(len(self.original_rows) + 1, len(self.original_rows) + 1 + debt_count):
            self.original_rows[debt_id] = Row(f"debt-{debt_id}", self.random.randint(1, 3), 100 * debt_id,
                                              f"{debt_id:05}")
            self.due_counts[debt_id] = 1
            yield self.original_rows[debt_id]

    def edit_row(self, row):
        """Changes any of the fields but the id."""
        edits = {"recipient": self.random.randint(1, RECIPIENT_COUNT), "amount": row.amount + 1,
                 "reference": row.reference.lstrip("0") if row.reference.startswith("0") else ""}
        return row._replace(**dict(self.random.sample(sorted(edits.items()), self.random.randint(1, 3))))

    def edit_file(self, file):
        rows = list(file.rows)
        kind = self.random.choice(["none", "none", "fields", "sort", "subset", "add", "merge", "results"])
        if kind == "fields":
            rows = [self.edit_row(row) if self.random.random() < 0.6 else row for row in rows]
        elif kind in ("sort", "subset"):
            rows = self.random.sample(rows, len(rows) if kind == "sort" else self.random.randint(1, len(rows)))
        elif kind == "merge":
            rows = list({get_debt_id(row.amount): row for row in rows + self.random.choice(self.files).rows}.values())
        if kind == "add" or self.random.random() < 0.15:
            rows += self.create_debts(1)
        # A first or last row with the sum of eight or more others is refused as a total.
        for index in 0, -1:
            if len(rows) > 8 and 2 * rows[index].amount == sum(row.amount for row in rows):
                rows.insert(1, rows.pop(index))
        return File(rows, f"other-{len(self.trace)}" if kind == "results" else file.name)

    def start_run(self, file, options):
        self.trace.append(f"payout {file} {options}")
        return start_payout(self.cluster, self.sender, file.rows, name=file.name, **options)

    def read_payments(self):
        """Returns how often each debt was paid, up to a transfer that follows all finished commands."""
        self.cluster.transfer(self.sender, 0, "0.01")
        entries = self.cluster.run_command("wallet", "statement", wallet=self.sender)["entries"]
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

    def abandon_file(self, file):
        """Cancels every row, so that none stays in flight. A paid row refuses its cancellation."""
        commands = [self.cluster.start_command("wallet", "cancel", wallet=self.sender, idempotency_key=row.key)
                    for row in file.rows]
        for command in commands:
            self.check("outcome" in command.wait_for_result(), "a cancellation has no outcome")
        self.statistics["abandoned"] += 1
        self.read_payments()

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
            self.abandon_file(file)
            return
        start_time = time.monotonic()
        code = self.finish_run(file, options)
        if is_new and not is_killed:
            self.run_seconds = time.monotonic() - start_time
        new_counts = self.read_payments() - previous_counts
        row_counts = collections.Counter(get_debt_id(row.amount) for row in file.rows)
        self.check(new_counts <= row_counts, f"paid {new_counts}, which exceeds the file")
        self.check(code not in REFUSALS or not new_counts, f"a refused file paid {new_counts}")
        self.check(code != "ok" or row_counts <= self.paid_counts, "a successful run left a debt unpaid")
        self.check(not is_new or (code == "ok" and new_counts == row_counts), "a file of new debts was not paid")

    def pay_new_file(self):
        name = f"name-{len(self.trace)}"
        if self.files and self.random.random() < 0.2:
            # The same rows are due again, in another period.
            rows = [row._replace(key=f"{name}/{get_debt_id(row.amount)}")
                    for row in self.random.choice(self.files).rows]
            self.due_counts.update(get_debt_id(row.amount) for row in rows)
        else:
            rows = list(self.create_debts(self.random.randint(1, 5)))
        self.files.append(File(rows, name))
        self.run_file(self.files[-1], {}, is_new=True)

    def run_edited_file(self):
        file = self.edit_file(self.random.choice(self.files[-2:] if self.random.random() < 0.7 else self.files))
        self.files.append(file)
        self.run_file(file, dict.fromkeys(self.random.sample(FLAGS, self.random.randint(0, len(FLAGS))), True))

    def pay_separately(self):
        """The user does not know whether the debt is paid."""
        row = self.original_rows[self.random.choice(list(self.original_rows)[-6:])]
        self.trace.append(f"transfer {row}")
        self.cluster.start_command("transfer", "--from", self.sender, to=row.recipient, reference=row.reference,
                                   amount=format_amount(row.amount), idempotency_key=row.key).wait_for_result()
        self.statistics["paid separately"] += 1
        self.read_payments()

    def run_steps(self):
        self.pay_new_file()
        for _ in range(STEP_COUNT):
            self.random.choices([self.pay_new_file, self.run_edited_file, self.pay_separately], [2, 6, 1])[0]()
            if self.random.random() < 0.15:
                self.test.get_path(f"{self.files[-1].name}-{self.sender}.results").unlink(missing_ok=True)
        return self.statistics


class PayoutModelTest(PayoutTestCase):
    def test_no_sequence_pays_a_debt_more_often_than_it_is_due(self):
        sequences = [Sequence(self, next(self.senders), random.randrange(2**32)) for _ in range(SEQUENCE_COUNT)]
        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            print(dict(sum(executor.map(Sequence.run_steps, sequences), collections.Counter())))
