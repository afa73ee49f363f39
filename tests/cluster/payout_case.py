"""Pays files from a shared cluster, and compares the balances with the rows."""

import collections
import contextlib
import csv
import itertools
import signal
import typing

from harness import SMALL_CLUSTER, TIMEOUT_SECONDS, ClusterTestCase, send_http_request, wait_until, write_csv

# A run sends no more rows until it has receipts.
FIRST_WINDOW_ROW_COUNT = 16_384
# The senders are above the recipients.
RECIPIENT_COUNT = 40


class Row(typing.NamedTuple):
    key: str
    recipient: int
    # In minor units.
    amount: int
    reference: str = ""


def format_amount(amount):
    return f"{amount // 100}.{amount % 100:02}"


def make_rows(row_count, prefix="INV"):
    """Every tenth row has no reference, so that many rows differ only in their ids."""
    return [Row(f"{prefix}-{index}", 1 + index % RECIPIENT_COUNT, 1 + index % 7,
                f"{prefix}-{index}" if index % 10 != 9 else "") for index in range(row_count)]


def write_rows(path, rows):
    """Replaces the file atomically, and returns the arguments that pay it with the results beside it."""
    write_csv(path.with_suffix(".new"), ["id", "recipient", "amount", "reference"],
              [(row.key, row.recipient, format_amount(row.amount), row.reference) for row in rows]).replace(path)
    return {"currency": "USD", "count": len(rows), "total": format_amount(sum(row.amount for row in rows)),
            "plain_ids": True, "results": path.with_suffix(".results"), "timeout": TIMEOUT_SECONDS - 10}


def start_payout(cluster, sender, rows, name="payout", **options):
    path = cluster.directory.parent / f"{name}-{sender}.csv"
    return cluster.start_command("payout", path, "--from", sender, **write_rows(path, rows) | options)


def pay_cents(cluster, sender, recipient, row_count):
    """Creates `row_count` outcomes, with the references row-0, row-1 and so on."""
    cluster.run_command("wallet", "enable-ids", wallet=sender)
    rows = [Row(f"row-{index}", recipient, 1, f"row-{index}") for index in range(row_count)]
    start_payout(cluster, sender, rows).wait_for_json()


def read_csv(path):
    with open(path, encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def kill_command(command):
    command.process.kill()
    command.process.communicate()


@contextlib.contextmanager
def pause_finality(cluster):
    provers = [node["name"] for node in cluster.list_nodes("prover")]
    for name in provers:
        cluster.send_signal(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in provers:
            cluster.send_signal(name, signal.SIGCONT)


def fetch_executed_balances(cluster, wallet):
    """Returns the balance at each producer, pending blocks included."""
    def fetch_account(node):
        return wait_until(f"{node['name']} returns the account",
                          lambda: send_http_request(f"{node['url']}/v1/accounts/{wallet}")[1].get("pending"))

    return [int(fetch_account(node)["balance"]) for node in cluster.list_nodes("producer")]


def issue_token(cluster, name, **options):
    token_file = cluster.directory.parent / f"{name}.token"
    cluster.run_command("token", "issue", output=token_file, **{"accounts": "all", **options})
    return token_file


class PayoutTestCase(ClusterTestCase):
    """Gives each test its own sender."""

    shared_cluster_options = SMALL_CLUSTER

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.senders = itertools.count(RECIPIENT_COUNT + 1)

    def setUp(self):
        self.sender = next(self.senders)
        self.results_file = self.get_path(f"payout-{self.sender}.results")
        self.initial_balances = self.cluster.export_balances()

    def start_payout(self, rows, **options):
        """Runs with the same `name` share their file and their results."""
        return start_payout(self.cluster, self.sender, rows, **options)

    def run_payout(self, rows, expected_exit_code=0, **options):
        return self.start_payout(rows, **options).wait_for_json(expected_exit_code)

    def run_text(self, text, count, total, expected_exit_code=0, **options):
        path = self.get_path(f"text-{self.sender}.csv")
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        options = {"currency": "USD", "count": count, "total": total, "results": self.results_file, **options}
        return self.cluster.run_command("payout", path, "--from", self.sender, expected_exit_code=expected_exit_code,
                                        **options)

    def register_rows(self, rows):
        """Leaves the results file of a run that ended before any row was admitted."""
        token_file = issue_token(self.cluster, f"read-only-{self.sender}", read_only=True)
        self.assertEqual(self.run_payout(rows, 1, token_file=token_file)["outcomes"], {"unknown": len(rows)})

    @contextlib.contextmanager
    def start_without_finality(self, rows, **options):
        """Yields a run with at least one pending row, and none final."""
        initial_balance = min(fetch_executed_balances(self.cluster, self.sender))
        with pause_finality(self.cluster):
            command = self.start_payout(rows, **options)
            self.addCleanup(command.process.kill)
            wait_until("a row is pending",
                       lambda: min(fetch_executed_balances(self.cluster, self.sender)) < initial_balance, 0.02)
            yield command

    def run_wallet_command(self, name, **options):
        return self.cluster.run_command("wallet", name, wallet=self.sender, **options)

    def pay_separately(self, row, **options):
        options |= {"reference": row.reference} if row.reference else {}
        return self.cluster.transfer(self.sender, row.recipient, format_amount(row.amount), idempotency_key=row.key,
                                     **options)

    @contextlib.contextmanager
    def freeze_wallet(self, wallet):
        self.cluster.run_command("wallet", "freeze", wallet=wallet)
        try:
            yield
        finally:
            self.cluster.run_command("wallet", "unfreeze", wallet=wallet)

    def list_outcomes(self):
        return [row["outcome"] for row in read_csv(self.results_file)]

    def assert_paid_exactly(self, rows):
        expected = collections.Counter(self.initial_balances)
        for row in rows:
            expected[row.recipient] += row.amount
            expected[self.sender] -= row.amount
        self.assertEqual(self.cluster.export_balances(), dict(expected))
