"""Retries of equal, independent commands that chose one nonce and timed out."""

import contextlib
import fcntl
import json
import os
import subprocess

from currency_case import CurrencyCase
from harness import BIN_DIRECTORY, SMALL_CLUSTER
from known_failure import expect_known_failure
from payout_case import pause_finality


class ConcurrentRetryTest(CurrencyCase):
    shared_cluster_options = SMALL_CLUSTER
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

    def test_retries_of_two_equal_transfers_report_one_payment_once(self):
        wallet, arguments, retries = self.create_nonce_collision(
            lambda sender: ["transfer", "--from", sender, "--to", 3, "--amount", 100])
        outputs = [self.cluster.start_command(*arguments, *options).wait_for_result() for options in retries]
        self.assertEqual(self.get_balance(wallet), "999900.00")
        applied_count = sum(output["ok"] for output in outputs)
        self.assertGreater(applied_count, 0)
        with expect_known_failure("the printed retry options do not identify the command"):
            self.assertEqual(applied_count, 1)
