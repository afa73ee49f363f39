"""A retry or a second draft has no second effect, and no command reports the effect of another as its own."""

import fcntl
import itertools
import json
import os
import shutil
import subprocess

from currency_case import CurrencyCase
from harness import BIN_DIRECTORY, SMALL_CLUSTER, run_command, send_http_request, wait_until
from known_failure import expect_known_failure


class RetryTest(CurrencyCase):
    shared_cluster_options = SMALL_CLUSTER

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
        self.assertEqual(self.run_command("transfer", legs=self.write_legs(rows), nonce=7), outcome)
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


class DraftTest(CurrencyCase):
    shared_cluster_options = SMALL_CLUSTER
    draft_indexes = itertools.count()

    def create_draft(self, *arguments, signers=(), **options):
        path = self.get_path(f"draft-{next(self.draft_indexes)}.json")
        review = self.run_command("transfer", *arguments, draft=path, **options)
        self.sign_draft(path, signers)
        return path, review

    def test_deal_executes_once_however_often_it_is_drafted(self):
        deal = ["--legs", self.write_legs([[10, 11, "1"], [11, 12, "500"]]), "--reference", "deal-42"]
        first, review = self.create_draft(*deal, signers=[11, 10])

        def create_other_draft():
            path, other_review = self.create_draft(*deal, signers=[11, 10])
            return other_review["digest"] != review["digest"] and path

        second = wait_until("a draft has another expiry height", create_other_draft)
        self.run_command("transaction", "submit", first)
        self.assert_error(self.run_command("transaction", "submit", second, expected_exit_code=1), "possible_duplicate")
        self.assert_error(self.create_draft(*deal, expected_exit_code=1)[1], "possible_duplicate")
        for options in (["--nonce", 5], ["--from", 13]):
            self.assert_error(self.create_draft(*deal, *options, expected_exit_code=2)[1], "usage_invalid", "omit")
        output = self.run_command("transaction", "sign", second, wallet=11, offline=True, nonce=6, expected_exit_code=1)
        self.assert_error(output, "draft_mismatch")
        self.assertEqual(self.get_balance(12), "1000500.00")

    def sign_draft(self, path, signers):
        for wallet in signers:
            self.run_command("transaction", "sign", path, wallet=wallet)

    def post_draft(self, path):
        """Submits a signed draft without the checks of `transaction submit`. Returns the final status code."""
        body = json.dumps(json.loads(path.read_text())["transaction"])
        url = self.cluster.get_node("producer-0")["url"] + "/v1/transactions?wait=final"
        return wait_until("the nonce is used", lambda: {send_http_request(url, body)[0]} & {200, 409}).pop()

    def test_deal_executes_once_in_any_row_order(self):
        rows = [[15, 14, "1"], [14, 16, "90"]]
        (first, review), (second, _) = (
            self.create_draft(legs=self.write_legs(rows[::step]), reference="deal-1", signers=[15, 14])
            for step in (1, -1))
        outcome = self.run_command("transaction", "submit", first)
        self.assertEqual(self.post_draft(second), 409)
        _, output = self.create_draft(legs=self.write_legs(rows[::-1]), reference="deal-1", expected_exit_code=1)
        self.assert_error(output, "possible_duplicate")
        repeat = self.run_command("transfer", legs=self.write_legs(rows), reference="deal-1", nonce=review["nonce"])
        self.assertEqual(repeat, outcome)
        self.assertEqual(self.get_balance(16), "1000090.00")

    def test_redemption_executes_once_with_two_issuers(self):
        self.run_command("registry", "apply", add_issuer=["USD:24", "USD:25"])
        redeem = ["supply", "redeem", "--wallet", 26, "--amount", 100, "--reference", "redemption-1"]
        first, second, third = (self.get_path(f"redemption-{index}.json") for index in range(3))
        for path, issuer in ((first, 24), (second, 25)):
            self.run_command(*redeem, issuer=issuer, draft=path)
        self.sign_draft(first, [26, 24])
        sign = ["transaction", "sign", second, "--wallet", 26]
        for command in (sign, [*sign, "--offline"], [*redeem, "--issuer", 25]):
            self.assert_error(self.run_command(*command, expected_exit_code=1), "possible_duplicate", "wallet 24")
        outcome = self.run_command("transaction", "submit", first)
        for command in ([*redeem, "--issuer", 25, "--draft", third], sign, [*sign, "--offline"]):
            self.assert_error(self.run_command(*command, expected_exit_code=1), "possible_duplicate", "wallet 24")
        self.assertEqual(self.run_command("transaction", "submit", first), outcome)
        self.assertEqual(self.get_balance(26), "999900.00")

    def test_scoped_token_drafts_with_a_nonce(self):
        rows = [[34, 35, "5"], [35, 34, "4"]]
        token_file = self.get_path("35.token")
        self.run_command("token", "issue", name="wallet-35", accounts=35, output=token_file)
        self.create_draft("--from", 34, legs=self.write_legs(rows), nonce=77, token_file=token_file)
        self.run_command("transfer", "--from", 34, legs=self.write_legs(rows), nonce=77)
        _, output = self.create_draft(legs=self.write_legs(rows[::-1]), nonce=77, token_file=token_file,
                                      expected_exit_code=2)
        self.assert_error(output, "usage_invalid", "--from")

    def test_default_draft_does_not_repeat_a_deal_of_another_sender(self):
        deal = ["--legs", self.write_legs([[61, 60, "500"], [60, 61, "4"]]), "--reference", "deal-1"]
        path, review = self.create_draft(*deal, signers=[61, 60])
        for options in ({}, {"nonce": review["nonce"]}):
            self.assert_error(self.create_draft(*deal, "--from", 61, expected_exit_code=2, **options)[1],
                              "usage_invalid", "wallet 60")
            self.run_command("transfer", *deal, "--from", 61, expected_exit_code=2, **options)
        self.post_draft(path)
        self.assertEqual(self.get_balance(60), "1000496.00")

    def test_scoped_cosigner_drafts_a_deal_once(self):
        legs, token_file = self.write_legs([[63, 62, "5"], [62, 63, "4"]]), self.get_path("63.token")
        self.run_command("token", "issue", name="wallet-63", accounts=63, output=token_file)
        path, _ = self.create_draft(legs=legs, reference="drafted", token_file=token_file)
        self.run_command("transaction", "sign", path, wallet=63, token_file=token_file)
        self.sign_draft(path, [62])
        self.run_command("transaction", "submit", path)
        self.run_command("transfer", legs=legs, reference="direct")
        for reference in ("drafted", "direct"):
            _, output = self.create_draft(legs=legs, reference=reference, token_file=token_file, expected_exit_code=1)
            self.assert_error(output, "possible_duplicate")

    def test_reordered_drafts_with_one_nonce_execute_once(self):
        rows = [[36, 38, "1"], [37, 38, "2"]]
        for step in (1, -1):
            legs = self.write_legs(rows[::step])
            self.assert_error(self.create_draft(legs=legs, nonce=7, expected_exit_code=2)[1], "usage_invalid", "--from")
            path, _ = self.create_draft("--from", 36, legs=legs, nonce=7)
            for wallet in (37, 36):
                self.run_command("transaction", "sign", path, wallet=wallet, nonce=7)
            self.post_draft(path)
        self.assertEqual(self.get_balance(38), "1000003.00")

    def test_deal_without_a_reference_executes_once(self):
        legs = self.write_legs([[27, 29, "1"], [28, 29, "2"]])
        for options in ({}, {"reference": "00" * 16}):
            _, output = self.create_draft(legs=legs, expected_exit_code=2, **options)
            self.assert_error(output, "usage_invalid", "--reference")
        path, _ = self.create_draft("--from", 27, legs=legs, nonce=7)
        self.assert_error(self.run_command("transaction", "sign", path, wallet=28, expected_exit_code=1),
                          "possible_duplicate", "--reference")

    def test_equal_drafts_that_draw_one_nonce_do_not_both_succeed(self):
        for options, code in (({}, "nonce_conflict"), ({"reference": "rent"}, "possible_duplicate")):
            first, review = self.create_draft("--from", 20, to=21, amount=10, signers=[20], **options)
            second, _ = self.create_draft("--from", 20, to=21, amount=10, valid_for=100_000, **options)
            content = json.loads(second.read_text())
            content["transaction"]["nonce"] = review["nonce"]
            second.write_text(json.dumps(content))
            self.run_command("transaction", "sign", second, wallet=20)
            self.run_command("transaction", "submit", first)
            self.assert_error(self.run_command("transaction", "submit", second, expected_exit_code=1), code)
        with expect_known_failure("of two drafts that draw one nonce, the second must be made again"):
            self.assertEqual(self.get_balance(21), "1000040.00")

    def test_draft_and_its_retry_return_one_outcome_in_either_order(self):
        for step in (1, -1):
            original, review = self.create_draft("--from", 22, to=23, amount=10, signers=[22])
            retry, _ = self.create_draft("--from", 22, to=23, amount=10, signers=[22], nonce=review["nonce"])
            self.assertEqual(*(self.run_command("transaction", "submit", path) for path in [original, retry][::step]))
        self.assertEqual(self.get_balance(23), "1000020.00")

    def test_signature_by_a_foreign_key_does_not_count(self):
        key_file, valid, complete = (self.get_path(name) for name in ("foreign.key", "valid.json", "complete.json"))
        run_command("key", "create", key_file)
        path, _ = self.create_draft(legs=self.write_legs([[30, 31, "1"], [31, 32, "2"]]), reference="deal")
        shutil.copy(path, valid)
        self.run_command("transaction", "sign", valid, wallet=31)
        self.run_command("transaction", "sign", path, wallet=31, key_file=key_file, offline=True)
        self.assertEqual(self.run_command("transaction", "review", path)["missing_signers"], [31, 30])
        self.assertEqual(self.run_command("transaction", "review", path, offline=True)["unverified_signers"], [31])
        self.assert_error(self.run_command("transaction", "review", path, valid, offline=True, expected_exit_code=1),
                          "draft_mismatch")
        shutil.copy(path, complete)
        self.run_command("transaction", "sign", complete, wallet=30, offline=True)
        self.assert_error(self.run_command("transaction", "submit", complete, expected_exit_code=1),
                          "signature_missing")
        self.run_command("transaction", "sign", path, valid, wallet=30)
        self.assertEqual(self.run_command("transaction", "submit", path)["outcome"], "applied")
