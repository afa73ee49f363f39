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

    def assert_one_retry_applies(self, make_arguments, expected_balance):
        wallet, arguments, retries = self.create_nonce_collision(make_arguments)
        outputs = [self.cluster.start_command(*arguments, *options).wait_for_result() for options in retries]
        self.assertEqual(self.get_balance(wallet), expected_balance)
        self.assertEqual(sum(output["ok"] for output in outputs), 1)
        refused, applied = sorted(outputs, key=lambda output: output["ok"])
        self.assert_error(refused, "possible_duplicate", f"applied at height {applied['height']}")

    def test_retries_of_two_equal_transfers_report_one_payment_once(self):
        self.assert_one_retry_applies(lambda sender: ["transfer", "--from", sender, "--to", 3, "--amount", 100],
                                      "999900.00")

    def test_retries_of_two_equal_issues_report_one_issue_once(self):
        self.assert_one_retry_applies(lambda wallet: ["supply", "issue", "--wallet", wallet, "--amount", 100],
                                      "1000100.00")

    def test_uncosigned_legs_print_an_attempt_id(self):
        process = subprocess.run([BIN_DIRECTORY / "proofledger", "transfer", "--legs", self.write_legs([(6, 3, 1)]),
                                  "--reference", "top-up", "--cluster", self.cluster.directory],
                                 capture_output=True, text=True, check=True)
        options = process.stderr.partition("sending with ")[2].splitlines()[0].split()
        self.assertEqual(options[-2], "--attempt")
        retry = "transfer", "--legs", self.write_legs([(6, 3, 1)]), *options[:-1]
        self.assertEqual(self.run_command(*retry, options[-1])["outcome"], "applied")
        self.assert_error(self.run_command(*retry, "ab" * 8, expected_exit_code=1), "possible_duplicate")

    def test_retry_recognizes_an_earlier_retry_after_a_key_rotation(self):
        self.run_command("registry", "apply", add_issuer="USD:8")
        retry = ("supply", "issue", "--issuer", 8, "--wallet", 9, "--amount", 1, "--reference", "top-up",
                 "--nonce", 50, "--attempt", "ab" * 8)
        self.run_command(*retry)
        self.run_command("registry", "apply", remove_issuer="USD:8")
        self.run_command("key", "rotate", wallet=8, new_key_file=self.get_path("8.key"))
        output = self.cluster.start_command(*retry).wait_for_result()
        self.assertEqual(self.get_balance(9), "1000001.00")
        self.assertEqual(output.get("outcome"), "applied", output)
        self.assertEqual(self.run_command(*retry, key_file=self.get_path("8.key"))["outcome"], "applied")
        self.assert_error(self.cluster.run_command(*retry[:-1], "cd" * 8, expected_exit_code=1), "possible_duplicate")

    def test_retry_with_only_the_new_key_recognizes_an_earlier_retry(self):
        retry = ("transfer", "--from", 10, "--to", 11, "--amount", 1, "--reference", "top-up", "--nonce", 50,
                 "--attempt", "ab" * 8)
        self.run_command(*retry)
        self.run_command("key", "rotate", wallet=10, new_key_file=self.get_path("10.key"))
        self.assertEqual(self.run_command(*retry)["outcome"], "applied")
        output = self.cluster.start_command(*retry, key_file=self.get_path("10.key")).wait_for_result()
        self.assertEqual(self.get_balance(10), "999999.00")
        with expect_known_failure("only the key of a retry can recognize its attempt id"):
            self.assertNotEqual(output.get("error", {}).get("code"), "possible_duplicate")

    def test_commands_with_one_given_nonce_are_one_payment(self):
        arguments = ["transfer", "--from", 4, "--to", 3, "--amount", 100]
        for options in self.collect_retry_options([*arguments, "--nonce", 7, "--reference", "top-up"]):
            self.assertNotIn("--attempt", options)
            self.run_command(*arguments, nonce=7, reference="top-up")
        self.assertEqual(self.get_balance(4), "999900.00")

    def test_invalid_attempt_option_is_refused(self):
        for options in ({"attempt": "ab" * 8}, {"attempt": "ab", "nonce": 0}, {"attempt": "", "nonce": 0},
                        {"attempt": "ab" * 8, "nonce": 0, "draft": self.get_path("draft.json")}):
            output = self.cluster.transfer(5, 3, "1", expected_exit_code=2, **options)
            self.assert_error(output, "usage_invalid", "--attempt")
