"""With nonces, a retry or a second draft has no second effect, and no command reports that of another as its own."""

import fcntl
import json
import os
import subprocess

from currency_case import CurrencyCase
from deal_case import DealCase
from harness import BIN_DIRECTORY, LEGACY_CLUSTER, TIMEOUT_SECONDS, run_command, wait_until
from known_failure import expect_known_failure


class RetryTest(CurrencyCase):
    shared_cluster_options = LEGACY_CLUSTER

    def run_with_earlier_retry(self, sender, arguments):
        """Blocks a command where it prints its nonce, and retries it meanwhile. Returns both outputs, or None if the
        command chose its nonce only after the retry."""
        nonce = self.run_command("wallet", "balance", wallet=sender)["next_nonce"]
        read_descriptor, write_descriptor = os.pipe()
        os.write(write_descriptor, b" " * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
        command = [BIN_DIRECTORY / "proofledger", *map(str, arguments), "--cluster", self.cluster.directory, "--json"]
        with (subprocess.Popen(command, stdout=subprocess.PIPE, stderr=write_descriptor) as process,
              open(read_descriptor) as error_output):
            os.close(write_descriptor)
            self.assert_payment_applies(self.cluster)
            retry = self.run_command(*arguments, nonce=nonce)
            printed_nonce = error_output.read().split()[3]
            original = json.load(process.stdout)
        return (original, retry) if printed_nonce == nonce else None

    def test_command_does_not_pay_again_after_its_retry(self):
        self.run_command("registry", "apply", add_issuer="USD:13")
        transfer = ["transfer", "--from", 10, "--to", 19, "--amount", 1]
        for sender, arguments in [(10, transfer), (10, [*transfer, "--reference", "invoice-7"]),
                                  (11, ["transfer", "--legs", self.write_legs([[11, 19, "1"], [12, 19, "1"]]),
                                        "--from", 11]),
                                  (13, ["supply", "issue", "--issuer", 13, "--wallet", 19, "--amount", 1])]:
            with self.subTest(arguments=arguments):
                original, retry = wait_until("the retry is first",
                                             lambda: self.run_with_earlier_retry(sender, arguments))
                self.assert_error(original, "possible_duplicate", f"applied at height {retry['height']}")
                next_nonce = self.run_command("wallet", "balance", wallet=sender)["next_nonce"]
                self.assertEqual(int(next_nonce), int(retry["nonce"]) + 1)

    def test_only_the_second_command_with_a_nonce_is_called_a_repeat(self):
        for is_repeat in False, True:
            command = self.cluster.start_command("transfer", "--from", 18, to=15, amount=1, nonce=77)
            self.assertEqual("this is a repeat" in command.process.communicate(timeout=TIMEOUT_SECONDS)[1], is_repeat)
            self.assertEqual(command.process.returncode, 0)

    def test_retry_may_omit_the_random_reference_of_an_earlier_version(self):
        reference = "8c1f5be2a07d93c4661b0e7fd2a9c358"
        nonce = self.cluster.transfer(14, 15, "1", reference=reference)["nonce"]
        process = subprocess.run([BIN_DIRECTORY / "proofledger", "transfer", "--from=14", "--to=15", "--amount=1",
                                  "--nonce", nonce, "--cluster", self.cluster.directory, "--json"],
                                 capture_output=True, text=True, check=False)
        for expected_text in (reference, "applied"):
            self.assertIn(expected_text, process.stdout)
        self.assertNotIn("another nonce", process.stdout)
        with expect_known_failure("a random reference of 0.2.0 cannot be told from another caller's"):
            self.assertEqual(process.returncode, 0)

    def test_transfer_cannot_write_a_payout_log_entry(self):
        output = self.cluster.transfer(16, 2**32 - 1, "1", nonce=2**63, expected_exit_code=2)
        self.assert_error(output, "usage_invalid", "payout log")

    def test_statement_that_begins_in_the_future_is_not_final(self):
        self.assertFalse(self.run_command("wallet", "statement", "--from", "2099-01-01", wallet=17)["is_range_final"])

    def test_nonce_is_not_applied_to_another_issuer(self):
        self.run_command("registry", "apply", add_currency="EUR:2", add_issuer="EUR:20")
        key = run_command("key", "create", self.get_path("euro.key"))["public_key"]
        wallet = self.run_command("wallet", "open", registrar=0, public_key=key, currency="EUR")["wallet"]
        issue = ["supply", "issue", "--wallet", wallet, "--amount", 5, "--nonce", 41]
        original = self.run_command(*issue, issuer=20)
        self.run_command("registry", "apply", remove_issuer="EUR:20", add_issuer="EUR:21")
        self.assert_error(self.run_command(*issue, expected_exit_code=2), "usage_invalid", "--issuer")
        self.assertEqual(self.run_command(*issue, issuer=20), original)
        self.assertEqual(self.get_balance(wallet), "5.00")

    def test_nonce_is_not_applied_to_another_first_row(self):
        rows = [[22, 24, "1"], [23, 24, "2"]]
        outcome = self.run_command("transfer", "--from", 22, legs=self.write_legs(rows), nonce=7)
        self.assertEqual(self.run_command("transfer", "--from", 22, legs=self.write_legs(rows[::-1]), nonce=7), outcome)
        for _ in range(2):
            output = self.run_command("transfer", legs=self.write_legs(rows[::-1]), nonce=7, expected_exit_code=2)
            self.assert_error(output, "usage_invalid", "--from")
            self.cluster.transfer(23, 25, "1", nonce=7)
        self.assertEqual(self.get_balance(24), "1000003.00")

    def test_repeat_returns_the_outcome_after_a_key_rotation(self):
        self.run_command("registry", "apply", add_issuer="USD:30", add_registrar=31)
        key = run_command("key", "create", self.get_path("owner.key"))["public_key"]
        commands = [["transfer", "--legs", self.write_legs([[32, 31, "1"], [31, 33, "2"]]), "--from", 32],
                    ["supply", "redeem", "--issuer", 30, "--wallet", 31, "--amount", 5],
                    ["wallet", "open", "--registrar", 31, "--public-key", key]]
        outputs = [self.run_command(*command) for command in commands]
        self.run_command("key", "rotate", wallet=31, new_key_file=self.get_path("31.key"))
        for command, output in zip(commands, outputs):
            self.assertEqual(self.run_command(*command, nonce=output["nonce"]), output)
            self.assert_error(self.run_command(*command, nonce=99, expected_exit_code=1), "wrong_key")

    def test_attempt_id_is_recognized_after_a_key_rotation(self):
        transfer = "transfer", "--from", 40, "--to", 41, "--amount", 1, "--reference", "rent"
        process = subprocess.run([BIN_DIRECTORY / "proofledger", *map(str, transfer), "--cluster",
                                  self.cluster.directory, "--json"], capture_output=True, text=True, check=True)
        original, attempt_id = json.loads(process.stdout), process.stderr.partition("--attempt ")[2].split()[0]
        key_file, receipt_file = self.get_path("40.key"), self.get_path("other-attempt.json")
        self.run_command("key", "rotate", wallet=40, new_key_file=key_file)
        for options in {"key_file": key_file}, {}:
            retry = self.run_command(*transfer, nonce=original["nonce"], attempt=attempt_id, **options)
            self.assertEqual(retry, original)
            output = self.run_command(*transfer, nonce=original["nonce"], attempt="ab" * 8, receipt=receipt_file,
                                      expected_exit_code=1, **options)
            self.assert_error(output, "possible_duplicate", "applied")
            self.assertFalse(receipt_file.exists())
        self.assertEqual(self.get_balance(41), "1000001.00")


class DraftTest(DealCase):
    shared_cluster_options = LEGACY_CLUSTER

    def test_scoped_token_drafts_with_a_nonce(self):
        rows, token_file = [[34, 35, "5"], [35, 34, "4"]], self.issue_token(35)
        self.create_draft(*self.make_legs(rows), "--from", 34, nonce=77, token_file=token_file)
        self.run_command(*self.make_legs(rows), "--from", 34, nonce=77)
        _, output = self.create_draft(*self.make_legs(rows[::-1]), nonce=77, token_file=token_file,
                                      expected_exit_code=2)
        self.assert_error(output, "usage_invalid", "--from")

    def test_reordered_drafts_with_one_nonce_execute_once(self):
        for step in (1, -1):
            legs = self.make_legs([[36, 38, "1"], [37, 38, "2"]][::step])
            self.assert_error(self.create_draft(*legs, nonce=7, expected_exit_code=2)[1], "usage_invalid", "--from")
            path, _ = self.create_draft(*legs, "--from", 36, nonce=7)
            self.sign_draft(path, [37, 36], nonce=7)
            self.post_draft(path)
        self.assertEqual(self.get_balance(38), "1000003.00")

    def test_signers_of_a_deal_confirm_its_nonce(self):
        path, review = self.create_draft(*self.make_legs([[27, 29, "1"], [28, 29, "2"]]))
        for wallet in 27, 28:
            sign = "transaction", "sign", path, "--wallet", wallet
            self.assertIn(f"--nonce {review['nonce']}", self.assert_refused("possible_duplicate", *sign))
            self.assert_refused("draft_mismatch", *sign, offline=True, nonce=6)

    def test_equal_drafts_that_draw_one_nonce_do_not_both_succeed(self):
        transfer = "transfer", "--from", 20, "--to", 21, "--amount", 10
        for options, code in ({}, "nonce_conflict"), ({"reference": "rent"}, "possible_duplicate"):
            (first, review), (second, _) = (self.create_draft(*transfer, **options) for _ in range(2))
            content = json.loads(second.read_text())
            content["transaction"]["nonce"] = review["nonce"]
            content["transaction"]["expiry_time_ms"] = json.loads(first.read_text())["transaction"]["expiry_time_ms"]
            second.write_text(json.dumps(content))
            for path in first, second:
                self.sign_draft(path, [20])
            outcome = self.run_command("transaction", "submit", first)
            self.assert_refused(code, "transaction", "submit", second)
            self.assertEqual(self.run_command("transaction", "submit", first), outcome)
        self.assertEqual(self.get_balance(21), "1000020.00")

    def sign_format_1_draft(self, sender, expiry_height):
        path, _ = self.create_draft("transfer", "--from", sender, to=sender + 1, amount=10, reference="rent")
        content = json.loads(path.read_text())
        for field in "format", "generation", "expiry_time_ms":
            del content["transaction"][field]
        del content["transaction"]["operation"]["currency"]
        content["transaction"].update(nonce=str(3 << 62), expiry_height=str(expiry_height))
        path.write_text(json.dumps(content))
        self.sign_draft(path, [sender])
        return path

    def test_equal_format_1_drafts_with_one_nonce_and_expiry_height_do_not_both_succeed(self):
        first, second = (self.sign_format_1_draft(84, 2**30) for _ in range(2))
        self.run_command("transaction", "submit", first)
        is_successful = self.try_command("transaction", "submit", second)["ok"]
        self.assertEqual(self.get_balance(85), "1000010.00")
        with expect_known_failure("such drafts are one transaction, so both report its payment"):
            self.assertFalse(is_successful)

    def test_equal_format_1_drafts_with_one_nonce_do_not_both_succeed(self):
        outputs = []
        for expiry_height in 2**30, 2**31:
            path = self.sign_format_1_draft(42, expiry_height)
            outputs.append(self.try_command("transaction", "submit", path))
            copy = self.get_path("copy.json")
            copy.write_bytes(path.read_bytes())
            self.assertEqual(self.try_command("transaction", "submit", copy), outputs[-1])
        self.assertEqual(self.get_balance(43), "1000010.00")
        self.assertEqual([output["ok"] for output in outputs], [True, False])
        self.assert_error(outputs[1], "possible_duplicate", "another draft")

    def test_draft_and_its_retry_share_an_attempt_id(self):
        transfer = "transfer", "--from", 24, "--to", 25, "--amount", 10, "--reference", "rent"
        for step in (1, -1):
            original, review = self.create_draft(*transfer)
            attempt_id = int(review["expiry_height"])
            retry, other = (self.create_draft(*transfer, nonce=review["nonce"], attempt=f"{value:016x}")[0]
                            for value in (attempt_id, attempt_id ^ 1))
            for path in original, retry, other:
                self.sign_draft(path, [24])
            self.assertEqual(*(self.run_command("transaction", "submit", path) for path in [original, retry][::step]))
            self.assert_refused("possible_duplicate", "transaction", "submit", other)
        self.assertEqual(self.get_balance(25), "1000020.00")

    def test_draft_and_its_retry_return_one_outcome_in_either_order(self):
        transfer = "transfer", "--from", 22, "--to", 23, "--amount", 10
        for step in (1, -1):
            original, review = self.create_draft(*transfer)
            retry, _ = self.create_draft(*transfer, nonce=review["nonce"])
            for path in original, retry:
                self.sign_draft(path, [22])
            self.assertEqual(*(self.run_command("transaction", "submit", path) for path in [original, retry][::step]))
        self.assertEqual(self.get_balance(23), "1000020.00")
