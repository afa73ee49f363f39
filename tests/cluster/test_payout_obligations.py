"""Seeded payrolls with equal periods, paid by an operator who follows the advice of each error.

The command sees only rows, which recur. The model knows which obligation each payment was made for.
"""

import collections
import concurrent.futures
import dataclasses
import functools
import json
import os
import random
import re
import shutil
import threading

from harness import write_csv
from payout_case import (ROW_FIRST_NONCE, PayoutTestCase, fetch_executed_nonces, format_amount, interrupt_command,
                         read_csv, wait_for_final_status)

FIRST_SEED = int(os.environ.get("PROOFLEDGER_PAYOUT_FIRST_SEED", 0))
SEQUENCE_COUNT = int(os.environ.get("PROOFLEDGER_PAYOUT_SEQUENCE_COUNT", 18))
PERIOD_COUNT = 4
ADVICE_COUNT_MAX = 10
LOG_RECIPIENT = 2**32 - 1
FEE_RECIPIENT = 40
PAUSE_LOCK = threading.Lock()


@dataclasses.dataclass
class Obligation:
    """Its id is its period and recipient."""

    recipient: int
    amount: int
    paid_nonce: int = None
    paid_amount: int = None
    is_withheld: bool = False


@dataclasses.dataclass
class Period:
    name: str
    obligations: dict
    # The rows of the file, as recipients.
    rows: list
    # The row nonces of the last batch, and their recipients if they are known.
    row_nonces: range = range(0)
    nonces_by_recipient: dict = dataclasses.field(default_factory=dict)


class Sequence:
    def __init__(self, test, sender, seed):
        self.test, self.cluster, self.sender, self.random = test, test.cluster, sender, random.Random(seed)
        self.trace = [f"seed {seed}"]
        self.statistics = collections.Counter()
        # Unnamed files have a column with the period.
        self.is_named = seed % 3 != 0
        self.periods, self.used_nonces = [], set()
        self.results_file = test.get_path(f"results-{sender}.csv")
        self.cache_directories = [test.get_path(f"cache-{sender}-{index}") for index in range(2)]

    @property
    def period(self):
        return self.periods[-1]

    def check(self, condition, description):
        if not condition:
            raise AssertionError("\n".join([description, *self.trace]))

    def record_payments(self):
        """Attributes the new transactions to the current period, and returns the count of those that moved money."""
        payment_count = 0
        for nonce in sorted(fetch_executed_nonces(self.cluster, self.sender) - self.used_nonces):
            self.used_nonces.add(nonce)
            status = wait_for_final_status(self.cluster, self.sender, nonce)
            operation = status["receipt"]["transaction"]["operation"]
            transfer = operation.get("legs", [operation])[-1]
            if transfer.get("recipient") == LOG_RECIPIENT:
                offset, row_count = divmod(int(transfer["amount"]), 2**24)
                if offset and row_count:
                    first_nonce = ROW_FIRST_NONCE - 1 + offset
                    self.period.row_nonces = range(first_nonce, first_nonce + row_count)
                    unpaid_rows = [row for row in self.period.rows if self.period.obligations[row].paid_nonce is None]
                    self.period.nonces_by_recipient = dict(zip(unpaid_rows, self.period.row_nonces))
            elif "recipient" in transfer and status["outcome"] == "applied":
                obligation = self.period.obligations[transfer["recipient"]]
                self.check(obligation.paid_nonce is None, f"paid twice: {obligation}")
                self.check(not obligation.is_withheld, f"paid although cancelled: {obligation}")
                obligation.paid_nonce, obligation.paid_amount = nonce, int(transfer["amount"])
                payment_count += 1
        return payment_count

    def start_run(self, options, cache_directory=None):
        rows = [(row, format_amount(self.period.obligations[row].amount), "salary") for row in self.period.rows]
        self.trace.append(f"payout of {self.period.name}: {rows} {options}")
        extra_fields = {} if self.is_named else {"period": self.period.name}
        file = write_csv(self.test.get_path(f"payroll-{self.sender}.csv"),
                         ["recipient", "amount", "reference", *extra_fields],
                         [(*row, *extra_fields.values()) for row in rows])
        random_directory = self.random.choice(self.cache_directories)
        return self.test.start_payout(file, cache_directory=cache_directory or random_directory,
                                      results=self.results_file, **{"from": self.sender}, **options)

    def run_once(self, options):
        """Returns the error, or None."""
        report = json.loads(self.start_run(options).process.communicate()[0])
        error = report.get("error")
        self.trace.append(str(error))
        self.statistics[error["code"] if error else "ok"] += 1
        payment_count = self.record_payments()
        if error or "dry_run" in options:
            has_results = "outcomes" in report and error and error["code"] == "rows_failed"
            self.check(payment_count == 0 or has_results, "a refusal or dry run moved money")
            return error
        for row in read_csv(self.results_file):
            obligation = self.period.obligations[int(row["recipient"])]
            self.check(row["nonce"].lstrip("'") == str(obligation.paid_nonce),
                       f"success without its own receipt: {obligation} cites {row}")
        return None

    def get_initial_options(self):
        return {"name": self.period.name} if self.is_named else {}

    def follow_repeat_advice(self, message, options):
        """The operator checks only the payments that the message lists."""
        listed_nonces = set(map(int, re.findall(r"nonce (\d+)\)", message)))
        paid_rows = [row for row in self.period.rows if self.period.obligations[row].paid_nonce in listed_nonces]
        predecessor = next((period for period in self.periods[-2::-1] if period.row_nonces), None)
        if "exact name" in message and options["name"] != self.period.name:
            options["name"] = self.period.name
        elif "give --after" in message and predecessor and not {"after", "after_nonce"} & options.keys():
            options |= {"after": predecessor.name} if self.is_named else {"after_nonce": predecessor.row_nonces[0]}
        elif not paid_rows and "or further payments" not in message and re.search("--allow-repeats|ALL", message):
            options["allow_repeats"] = True
        elif "edited version" in message and self.period.row_nonces and "amend" not in options:
            options["amend"] = True
        elif (re.search("add --skip-paid|--skip-paid omits", message) and len(paid_rows) == len(listed_nonces)
              and "skip_paid" not in options):
            options["skip_paid"] = True
        else:
            self.period.rows = [row for row in self.period.rows if row not in paid_rows]
            options.pop("skip_paid", None)
            options |= {"amend": True} if self.period.row_nonces else {}

    def follow_advice(self, error, options):
        code, message = error["code"], error["message"]
        if code in ("payout_similar", "payout_repeated"):
            self.follow_repeat_advice(message, options)
        elif code == "payout_row_changed":
            edited = [obligation for obligation in self.period.obligations.values()
                      if obligation.paid_amount not in (None, obligation.amount)]
            for obligation in edited:
                obligation.amount = obligation.paid_amount
            if not edited:
                options["allow_changed_rows" if "--allow-changed-rows" in message else "allow_repeats"] = True
        elif code in ("payout_changed", "rows_failed"):
            options["amend" if code == "payout_changed" else "retry_failed"] = True
        else:
            self.check(code in ("payout_unfinished", "payout_not_found", "payout_ambiguous"), "unexpected error")
            options |= {"amend": True, **self.get_initial_options()}
            if not self.is_named and "--payout-nonce" in message:
                options["payout_nonce"] = self.period.row_nonces[0]
        if {"amend", "retry_failed"} & options.keys():
            for obligation in self.period.obligations.values():
                obligation.is_withheld = False

    def run_until_success(self, options):
        for _ in range(ADVICE_COUNT_MAX):
            if not (error := self.run_once(options)):
                return options
            self.follow_advice(error, options)
        return self.check(False, "the advice does not lead to a success")

    def interrupt_run(self):
        options = self.run_until_success({**self.get_initial_options(), "dry_run": True})
        del options["dry_run"]
        has_open_rows = bool(set(self.period.row_nonces) - self.used_nonces)
        # With either option, a run needs further rounds of finality before its rows.
        is_continuation = has_open_rows and not {"amend", "skip_paid"} & options.keys()
        with PAUSE_LOCK:
            interrupt_command(self.cluster, self.sender, functools.partial(self.start_run, options),
                              may_wait_for_finality=has_open_rows, is_continuation=is_continuation)
        self.trace.append("killed")
        if self.record_payments() and is_continuation:
            self.statistics["killed_with_rows_in_flight"] += 1

    def run_next_period_early(self):
        """The next period's file must not take over the open rows."""
        if set(self.period.row_nonces) - self.used_nonces:
            self.periods.append(dataclasses.replace(self.period, name="next"))
            self.check(self.run_once({**self.get_initial_options(), "allow_repeats": True}),
                       "the next period's file has finished this one")
            self.periods.pop()

    def choose_unpaid_obligation(self):
        """Returns None for the last one, so that every period has a row for its payout."""
        unpaid = [obligation for obligation in self.period.obligations.values() if obligation.paid_nonce is None]
        return self.random.choice(unpaid) if len(unpaid) > 1 else None

    def find_open_nonce(self, obligation):
        nonce = obligation and self.period.nonces_by_recipient.get(obligation.recipient)
        return None if nonce in self.used_nonces else nonce

    def pay_separately(self):
        if not (obligation := self.choose_unpaid_obligation()):
            return
        obligation.is_withheld = False
        options = {"reference": "salary"} if self.random.random() < 0.7 else {}
        if (nonce := self.find_open_nonce(obligation)) and self.random.random() < 0.5:
            options["nonce"] = nonce
        amount = format_amount(obligation.amount)
        if self.random.random() < 0.3:
            options["legs"] = write_csv(self.test.get_path(f"legs-{self.sender}.csv"),
                                        ["sender", "recipient", "amount"],
                                        [(self.sender, FEE_RECIPIENT, "0.01"),
                                         (self.sender, obligation.recipient, amount)])
        else:
            options |= {"from": self.sender, "to": obligation.recipient, "amount": amount}
        self.trace.append(f"transfer for {obligation}: {options}")
        self.cluster.run_command("transfer", **options)
        self.record_payments()

    def cancel_row(self):
        obligation = self.choose_unpaid_obligation()
        if nonce := self.find_open_nonce(obligation):
            self.trace.append(f"cancel {obligation}")
            self.cluster.run_command("wallet", "cancel-nonces", wallet=self.sender, first=nonce, last=nonce)
            obligation.is_withheld = True
            self.record_payments()

    def edit_amount(self):
        if obligation := self.choose_unpaid_obligation():
            obligation.amount += 1

    def edit_paid_amount(self):
        """Edits a row that the last batch has paid, so that the payment has the row's other two fields."""
        if self.period.nonces_by_recipient:
            self.period.obligations[self.random.choice(list(self.period.nonces_by_recipient))].amount += 1

    def add_row(self):
        recipient = max(self.period.obligations) + 1
        self.period.obligations[recipient] = Obligation(recipient, 100 * recipient)
        self.period.rows.append(recipient)

    def shuffle_rows(self):
        self.random.shuffle(self.period.rows)

    def delete_cache(self):
        shutil.rmtree(self.random.choice(self.cache_directories), ignore_errors=True)

    def pay_period(self, index):
        self.periods.append(Period(f"März-2027-{index + 10}", {row: Obligation(row, 100 * row) for row in range(1, 5)},
                                   list(range(1, 5))))
        steps = []
        if self.random.random() < 0.75:
            steps = [self.pay_separately] * (self.random.random() < 0.3) + [self.interrupt_run]
            steps += self.random.choices([self.pay_separately, self.cancel_row, self.shuffle_rows, self.edit_amount,
                                          self.add_row, self.delete_cache, self.interrupt_run,
                                          self.run_next_period_early],
                                         [5, 3, 3, 1, 1, 1, 2, 0.5], k=self.random.randint(1, 4))
        for step in steps:
            step()
        options = self.run_until_success(self.get_initial_options())
        is_ordinary = not steps and not any(line.startswith("transfer") for line in self.trace)
        self.check(not is_ordinary or not self.is_named or options.keys() <= {"name", "after"},
                   f"an ordinary payroll needs {options}")
        self.check(self.run_once(self.get_initial_options()) is None, "the paid file is not recognized")

        if self.is_named and self.random.random() < 0.3:
            name = self.period.name
            self.run_once(options | {"name": self.random.choice([name.upper(), name.replace("-", ""), name + "0"])})
        for step in self.random.sample([self.shuffle_rows, self.add_row, self.edit_paid_amount],
                                       self.random.randint(0, 2)):
            step()
        self.run_until_success(self.get_initial_options())
        self.check(all(obligation.paid_nonce is not None for obligation in self.period.obligations.values()),
                   "an obligation is unpaid")

    def pay_periods(self):
        for index in range(PERIOD_COUNT):
            self.pay_period(index)
        return self.statistics


class PayoutObligationTest(PayoutTestCase):
    def test_each_obligation_is_paid_once_and_cites_its_own_receipt(self):
        statistics = collections.Counter()
        with concurrent.futures.ThreadPoolExecutor(9) as executor:
            futures = {seed: executor.submit(Sequence(self, next(self.senders), seed).pay_periods)
                       for seed in range(FIRST_SEED, FIRST_SEED + SEQUENCE_COUNT)}
        for seed, future in futures.items():
            with self.subTest(seed=seed):
                statistics += future.result()
        print(dict(statistics))
        self.assertGreater(statistics["killed_with_rows_in_flight"], 0)
