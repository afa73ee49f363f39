"""Pays files from a shared cluster, and compares the balances with the rows."""

import collections
import contextlib
import csv
import functools
import itertools
import os
import signal
import tempfile
import weakref
from pathlib import Path

from harness import (SMALL_CLUSTER, TIMEOUT_SECONDS, ClusterTestCase, poll_until, send_http_request, wait_until,
                     write_csv)

LOG_FIRST_NONCE = 2**63
ROW_FIRST_NONCE = 2**63 + 2**32 + 1
# The senders are above the recipients.
RECIPIENT_COUNT = 40


def format_amount(amount):
    return f"{amount // 100}.{amount % 100:02}"


def make_rows(row_count, prefix="INV"):
    """Returns (recipient, minor units, reference). Every tenth row has no reference, so that many rows are equal."""
    return [(1 + index % RECIPIENT_COUNT, 1 + index % 7, f"{prefix}-{index}" if index % 10 != 9 else "")
            for index in range(row_count)]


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


@contextlib.contextmanager
def block_after_comparison(cluster, sender, start_command):
    """Yields a run that has read the log and its payments, and blocks when it saves its cosigned legs to a FIFO."""
    directory = Path(tempfile.mkdtemp(dir=cluster.directory.parent))
    path = directory / f"{cluster.fetch_node_status('producer-0')['chain_id']}-{sender}-legs"
    os.mkfifo(path)
    command = start_command(cache_directory=directory)

    def open_writer():
        with contextlib.suppress(OSError):
            return os.open(path, os.O_WRONLY | os.O_NONBLOCK)
        return None

    os.close(wait_until("the run reads the FIFO", open_writer, 0.02))
    try:
        yield command
    finally:
        weakref.finalize(command, os.close, os.open(path, os.O_RDONLY | os.O_NONBLOCK))
        path.unlink()


def interrupt_command(cluster, sender, start_command, may_wait_for_finality=False, is_continuation=False):
    """Kills a command while its first transaction is pending, or it waits, and waits until that is final.

    With `is_continuation`, finality pauses only after the run's comparison, so that it sends its rows.
    """
    used_nonces = fetch_executed_nonces(cluster, sender)
    with contextlib.ExitStack() as stack:
        if is_continuation:
            with block_after_comparison(cluster, sender, start_command) as command:
                stack.enter_context(pause_finality(cluster))
        else:
            stack.enter_context(pause_finality(cluster))
            command = start_command()

        def has_progress():
            return command.process.poll() is not None or fetch_executed_nonces(cluster, sender) - used_nonces

        if may_wait_for_finality and not is_continuation:
            poll_until(has_progress, 2, 0.02)
        else:
            wait_until("the command has sent a transaction or ended", has_progress, 0.02)
        kill_command(command)
    for nonce in fetch_executed_nonces(cluster, sender) - used_nonces:
        wait_for_final_status(cluster, sender, nonce)


class PayoutTestCase(ClusterTestCase):
    """Gives each test its own sender."""

    shared_cluster_options = SMALL_CLUSTER
    senders = itertools.count(RECIPIENT_COUNT + 1)

    def setUp(self):
        self.sender = next(self.senders)
        self.results_file = self.get_path(f"results-{self.sender}.csv")
        self.initial_balances = self.cluster.export_balances()

    def write_rows(self, rows, name="payout"):
        return write_csv(self.get_path(f"{name}-{self.sender}.csv"), ["recipient", "amount", "reference"],
                         [(recipient, format_amount(amount), reference) for recipient, amount, reference in rows])

    def start_payout(self, file, **options):
        options = {"from": self.sender, "timeout": TIMEOUT_SECONDS - 10, **options}
        return self.cluster.start_command("payout", file, **options)

    def run_payout(self, file, expected_exit_code=0, **options):
        return self.start_payout(file, **options).wait_for_json(expected_exit_code)

    def register_file(self, file, **options):
        """Leaves a final log entry for the file, and none of its rows sent."""
        used_nonces = fetch_executed_nonces(self.cluster, self.sender)
        interrupt_command(self.cluster, self.sender, lambda: self.start_payout(file, **options))
        self.assertGreater(fetch_executed_nonces(self.cluster, self.sender), used_nonces)

    def pause_finality(self):
        return pause_finality(self.cluster)

    def wait_until_pending(self, nonce):
        wait_until(f"nonce {nonce} is pending", lambda: self.get_nonce_status(nonce) == "pending")

    def suspend_after_entry(self, file, **options):
        with self.pause_finality():
            command = self.start_payout(file, **options)
            self.wait_until_pending(LOG_FIRST_NONCE)
            command.process.send_signal(signal.SIGSTOP)
        return command

    def block_after_comparison(self, file, **options):
        return block_after_comparison(self.cluster, self.sender, functools.partial(self.start_payout, file, **options))

    @contextlib.contextmanager
    def continue_without_finality(self, file, **options):
        """Yields a run of a registered file, whose rows stay pending. It needs finality until its comparison."""
        with contextlib.ExitStack() as stack:
            with self.block_after_comparison(file, **options) as command:
                stack.enter_context(self.pause_finality())
            yield command

    def get_nonce_status(self, nonce):
        return self.run_wallet_command("status", nonce=nonce)["status"]

    def run_wallet_command(self, name, **options):
        return self.cluster.run_command("wallet", name, wallet=self.sender, **options)

    def list_outcomes(self):
        return [row["outcome"] for row in read_csv(self.results_file)]

    def assert_paid_exactly(self, rows):
        expected = collections.Counter(self.initial_balances)
        for recipient, amount, _ in rows:
            expected[recipient] += amount
            expected[self.sender] -= amount
        self.assertEqual(self.cluster.export_balances(), dict(expected))
