"""Equal, independent commands of a legacy wallet that choose one nonce, and the status of a cancelled nonce."""

import contextlib
import fcntl
import json
import os
import subprocess

from currency_case import CurrencyCase
from harness import BIN_DIRECTORY, LEGACY_CLUSTER, wait_until
from payout_case import pause_finality


class ConcurrentRetryTest(CurrencyCase):
    shared_cluster_options = LEGACY_CLUSTER
    unused_wallets = iter(range(10, 100))

    def collect_retry_options(self, arguments):
        """Blocks two commands where they print their nonce, and releases them while the provers are paused. Returns
        the retry options of each error."""
        command = [BIN_DIRECTORY / "proofledger", *map(str, arguments), "--cluster", self.cluster.directory, "--json",
                   "--timeout", "4"]
        with contextlib.ExitStack() as stack:
            processes, pipes = [], []
            for _ in range(2):
                read_descriptor, write_descriptor = os.pipe()
                pipe_size = os.write(write_descriptor, b" " * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
                process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=write_descriptor)
                processes.append(stack.enter_context(process))
                pipes.append(stack.enter_context(open(read_descriptor, "rb")))
                os.close(write_descriptor)
            self.assert_payment_applies(self.cluster)
            stack.enter_context(pause_finality(self.cluster))
            for pipe in pipes:
                pipe.read(pipe_size)
            messages = [json.load(process.stdout)["error"]["message"] for process in processes]
        return [message.partition("repeat the command with ")[2].split() for message in messages]

    def create_nonce_collision(self, make_arguments):
        """Returns a wallet, `make_arguments(wallet)`, and the retry options of two commands with one nonce."""
        for wallet in self.unused_wallets:
            arguments = make_arguments(wallet)
            first, second = self.collect_retry_options([*arguments, "--reference", "top-up"])
            if first and first[:2] == second[:2]:
                return wallet, arguments, (first, second)
        raise AssertionError("no pair of commands chose the same nonce")

    def assert_one_retry_applies(self, make_arguments, expected_balance):
        wallet, arguments, retries = self.create_nonce_collision(make_arguments)
        outputs = [self.cluster.start_command(*arguments, *options).wait_for_result() for options in retries]
        self.assertEqual(self.get_balance(wallet), expected_balance)
        self.assertEqual([output["error"]["code"] for output in outputs if not output["ok"]], ["possible_duplicate"])
        repeats = [self.cluster.start_command(*arguments, *options).wait_for_result() for options in retries]
        self.assertEqual([output["ok"] for output in repeats], [output["ok"] for output in outputs])

    def test_retries_of_two_equal_transfers_report_one_payment_once(self):
        self.assert_one_retry_applies(lambda sender: ["transfer", "--from", sender, "--to", 3, "--amount", 100],
                                      "999900.00")

    def test_retries_of_two_equal_issues_report_one_issue_once(self):
        self.assert_one_retry_applies(lambda wallet: ["supply", "issue", "--wallet", wallet, "--amount", 100],
                                      "1000100.00")

    def test_equal_concurrent_commands_succeed_only_for_their_own_payments(self):
        commands = [self.cluster.start_command("transfer", "--from", 4, to=5, amount="1.00", reference="rent")
                    for _ in range(8)]
        self.assertEqual(len({command.wait_for_json()["nonce"] for command in commands}), 8)
        self.assertEqual(self.get_balance(5), "1000008.00")

    def test_pending_cancellation_is_not_shown_as_applied(self):
        with pause_finality(self.cluster):
            cancellation = self.cluster.start_command("wallet", "cancel-nonces", wallet=6, first=5, last=6)
            outcome = wait_until("the cancellation is pending",
                                 lambda: self.run_command("wallet", "status", wallet=6, nonce=5).get("pending_outcome"))
        cancellation.wait_for_json()
        self.assertEqual(outcome, "cancelled")
        receipt_file = self.get_path("cancelled.json")
        self.assertEqual(self.run_command("wallet", "status", wallet=6, nonce=5, receipt=receipt_file)["outcome"],
                         "cancelled")
        verified = self.cluster.verify_receipt(receipt_file, expected_exit_code=1)
        self.assertEqual((verified["status"], verified["outcome"]), ("final", "cancelled"))
        self.assert_error(verified, "cancelled")
