"""A deal executes once for its key, whichever commands, senders and machines attempt it."""

import json
import shutil
import time

from deal_case import DealCase
from harness import SMALL_CLUSTER, run_command
from payout_case import pause_finality


class DealTest(DealCase):
    shared_cluster_options = SMALL_CLUSTER

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.run_command("registry", "apply", add_issuer=["USD:24", "USD:25"])

    def execute_failing_deal(self, wallet):
        """Returns the deal's command and the path of a draft that failed for lack of funds."""
        deal = *self.make_legs([(wallet, wallet + 1, 500), (wallet + 1, 5, 1)]), "--idempotency-key", "deal"
        self.cluster.transfer(wallet, 70, 1_000_000)
        path = self.create_signed_draft(deal)
        self.assert_refused("insufficient_funds", "transaction", "submit", path)
        self.cluster.transfer(70, wallet, 1_000_000)
        return deal, path

    def assert_all_attempts_apply_once(self, wallet, commands):
        """Signs a draft of each command offline, and then races these with all commands, twice."""
        drafts = [self.create_signed_draft(command, offline=True) for command in commands]
        for _ in range(2):
            processes = [self.cluster.start_command(*command) for command in commands]
            for path in drafts:
                self.post_draft(path)
            for process in processes:
                process.wait_for_result()
        self.assertEqual(self.get_balance(wallet), "999996.00")

    def test_exchange_executes_once_with_any_sender_and_row_order(self):
        senders = [(), ("--from", 10), ("--from", 11), ("--from", 12)]
        self.assert_all_attempts_apply_once(10, [(*self.make_exchange(10, step=step), *sender)
                                                 for step in (1, -1) for sender in senders])

    def test_redemption_executes_once_with_any_issuer(self):
        for wallet in 14, 25:
            self.assert_all_attempts_apply_once(wallet, [self.make_redemption(wallet, issuer=issuer)
                                                         for issuer in (24, 25)])

    def test_concurrent_commands_report_one_execution(self):
        processes = [self.cluster.start_command(*self.make_exchange(16, step=step)) for step in (1, -1, 1, -1)]
        outputs = [process.wait_for_json() for process in processes]
        self.assertEqual(outputs, 4 * outputs[:1])
        self.assertEqual(self.get_balance(16), "999996.00")

    def test_retry_with_a_new_amount_is_a_conflict(self):
        for wallet, make_command in (18, self.make_exchange), (20, self.make_redemption):
            outcome = self.run_command(*make_command(wallet), reference="PAYOUT-77")
            self.assertEqual(self.run_command(*make_command(wallet), reference="PAYOUT-77"), outcome)
            for options in {}, {"draft": self.create_path("json")}, {"retry_failed": True}, {"replace_attempt": 0}:
                self.assert_refused("idempotency_conflict", *make_command(wallet, amount=6), reference="PAYOUT-77",
                                    **options)
            self.assertEqual(self.get_balance(wallet), "999996.00")

    def test_reference_without_a_key_is_refused(self):
        for command in self.make_exchange(22)[:-2], self.make_redemption(22)[:-2]:
            for options in {}, {"draft": self.create_path("json")}:
                output = self.run_command(*command, reference="deal", expected_exit_code=2, **options)
                self.assert_error(output, "usage_invalid", "--idempotency-key")
        self.assertEqual(self.get_balance(22), "1000000.00")

    def test_draft_does_not_repeat_a_direct_deal(self):
        for command in self.make_exchange(26), self.make_redemption(26):
            self.run_command(*command)
            self.assert_refused("idempotency_key_used", *command, draft=self.create_path("json"))
        self.assert_refused("idempotency_key_used", *self.make_redemption(26, issuer=25),
                            draft=self.create_path("json"))

    def test_only_debited_wallet_does_not_repeat_the_deal_of_a_broker(self):
        command = *self.make_legs([(84, 85, 3), (84, 86, 1)]), "--idempotency-key", "deal"
        path = self.create_signed_draft(command)
        outcome = self.run_command(*command, "--from", 86)
        self.assertEqual(self.run_command(*command), outcome)
        self.assertEqual(self.run_command("transaction", "submit", path), outcome)
        self.assertEqual(self.get_balance(84), "999996.00")

    def test_delayed_deal_of_another_program_is_not_repeated(self):
        path, _ = self.create_draft(*self.make_exchange(87, key="broker-1"), "--from", 89)
        self.sign_draft(path, [87, 88, 87], idempotency_key="deal")
        self.sign_draft(path, [89], idempotency_key="broker-1")
        self.run_command(*self.make_exchange(87))
        self.assert_refused("cosigner_id_used", "transaction", "submit", path)
        self.assertEqual(self.get_balance(87), "999996.00")

    def test_pending_deal_without_a_net_change_is_not_repeated(self):
        command = *self.make_legs([(53, 52, 1), (52, 54, 1)]), "--idempotency-key", "deal"
        paths = [self.create_signed_draft((*command, "--from", sender)) for sender in (52, 53)]
        with pause_finality(self.cluster):
            for path in paths:
                self.assert_refused("timeout", "transaction", "submit", path, timeout=2)
        self.assertEqual(*(self.run_command("transaction", "submit", path) for path in paths))
        self.assertEqual(self.get_balance(54), "1000001.00")

    def test_two_machines_sign_a_redemption_for_one_issuer(self):
        paths = []
        for issuer in 24, 25:
            path, _ = self.create_draft(*self.make_redemption(50, key=f"order-{issuer}", issuer=issuer))
            self.sign_draft(path, [50], offline=True, idempotency_key="wire-9")
            self.sign_draft(path, [issuer], offline=True, idempotency_key=f"order-{issuer}")
            paths.append(path)
        processes = [self.cluster.start_command("transaction", "submit", path, token_file=self.issue_token(issuer))
                     for path, issuer in zip(paths, (24, 25))]
        self.assertEqual(sorted(process.wait_for_result()["outcome"] for process in processes),
                         ["applied", "cosigner_id_used"])
        self.assertEqual(self.get_balance(50), "999996.00")
        status = self.run_command("wallet", "status", wallet=50, idempotency_key="wire-9")
        self.assertEqual((status["status"], status["outcome"]), ("final", "applied"))

    def test_failure_of_one_issuer_admits_another(self):
        self.assert_refused("not_issuer", *self.make_redemption(45, issuer=23))
        self.assertEqual(self.run_command(*self.make_redemption(45))["outcome"], "applied")
        self.assert_refused("not_issuer", *self.make_redemption(45, issuer=23))
        self.assertEqual(self.get_balance(45), "999996.00")

    def test_issuers_that_share_a_cosigner_issue_once(self):
        issue = "supply", "issue", "--wallet", 46, "--amount", 4, "--idempotency-key", "deposit-1"
        outcomes = [self.run_command(*issue, issuer=issuer, cosigner="47:deposit-1") for issuer in (24, 25)]
        self.assertEqual(*outcomes)
        self.assertEqual(self.get_balance(46), "1000004.00")

    def test_failed_deal_is_repeated_only_on_request(self):
        deal, failed_path = self.execute_failing_deal(40)
        self.assert_refused("insufficient_funds", *deal)
        self.assert_refused("insufficient_funds", *deal, "--from", 41)
        self.assert_refused("idempotency_key_used", *deal, draft=self.create_path("json"))
        outcome = self.run_command(*deal, retry_failed=True)
        self.assertEqual(self.run_command("transaction", "submit", failed_path), outcome)
        self.assert_refused("idempotency_key_used", *deal, retry_failed=True, draft=self.create_path("json"))
        self.assertEqual(self.get_balance(40), "999500.00")

    def test_sender_signs_a_later_attempt_only_on_request(self):
        deal, _ = self.execute_failing_deal(42)
        path, review = self.create_draft(*deal, retry_failed=True)
        self.assertEqual(review["attempt"], 1)
        self.sign_draft(path, [43], idempotency_key="deal", token_file=self.issue_token(43))
        sign = "transaction", "sign", path, "--wallet", 42, "--idempotency-key", "deal"
        self.assert_refused("idempotency_key_used", *sign)
        self.assert_refused("attempt_not_open", *sign, offline=True)
        self.run_command(*sign, offline=True, replace_attempt=0)
        self.assertEqual(self.run_command("transaction", "submit", path)["attempt"], 1)

    def test_parties_with_their_own_tokens_and_keys_sign_in_turn(self):
        tokens = {wallet: self.issue_token(wallet) for wallet in (61, 62, 63)}
        legs = self.make_legs([(61, 62, 5), (62, 61, 4), (63, 61, 1)])
        path, review = self.create_draft(*legs, idempotency_key="order-61", token_file=tokens[61])
        for wallet, missing_signers in (62, [62, 63, 61]), (63, [62, 61]), (61, [62]), (62, []):
            signed = self.sign_draft(path, [wallet], idempotency_key=f"order-{wallet}", token_file=tokens[wallet],
                                     digest=review["digest"])
            self.assertEqual(signed["missing_signers"], missing_signers)
        outcome = self.run_command("transaction", "submit", path, token_file=tokens[61])
        status = self.run_command("wallet", "status", wallet=63, idempotency_key="order-63", token_file=tokens[63])
        self.assertEqual(status["transaction_hash"], outcome["transaction_hash"])

        second, _ = self.create_draft(*legs, idempotency_key="order-61b", token_file=tokens[61])
        self.assert_refused("idempotency_key_used", "transaction", "sign", second, wallet=62,
                            idempotency_key="order-62", token_file=tokens[62])

    def test_signer_uses_no_key_that_a_counterparty_chose(self):
        path, _ = self.create_draft(*self.make_exchange(64, key="invoice-1000"))
        for wallet in 64, 65:
            self.assertIn("--idempotency-key",
                          self.assert_refused("possible_duplicate", "transaction", "sign", path, wallet=wallet))
        self.assert_refused("draft_mismatch", "transaction", "sign", path, wallet=65, idempotency_key="other")
        self.sign_draft(path, [64], without_idempotency_key=True)
        self.sign_draft(path, [65], idempotency_key="invoice-1000")
        self.run_command("transaction", "submit", path)
        self.assertEqual(self.run_command("wallet", "status", wallet=64, idempotency_key="invoice-1000")["status"],
                         "unknown")

    def test_cosigner_withdraws_its_signature_with_an_abort(self):
        path = self.create_signed_draft(self.make_exchange(66))
        self.run_command("wallet", "abort", wallet=66, idempotency_key="deal", attempt=0)
        self.assert_refused("cosigner_id_used", "transaction", "submit", path)
        self.assertEqual(self.get_balance(66), "1000000.00")

    def test_abort_or_cancellation_of_a_cosigner_is_no_outcome_of_the_sender(self):
        for key, options in ("cancel", {}), ("abort", {"attempt": 0}):
            with self.subTest(command=key):
                self.run_command("wallet", key, wallet=96, idempotency_key=key, **options)
                exchange, receipt = self.make_exchange(96, key), self.create_path("json")
                result = self.run_command(*exchange, receipt=receipt, expected_exit_code=1)
                self.assertEqual((result.get("outcome"), receipt.exists()), (None, False))
                self.assert_error(result, "idempotency_key_used")
                self.assertIn("cosigner 96", result["error"]["message"])
                self.assertEqual(self.run_command(*exchange, cosigner=f"96:{key}-again")["outcome"], "applied")

    def test_draft_expires_at_its_time(self):
        path = self.create_signed_draft((*self.make_exchange(68), "--valid-for", 5), offline=True)
        expiry_time_ms = int(json.loads(path.read_text())["transaction"]["expiry_time_ms"])
        self.assertLessEqual(expiry_time_ms / 1000, time.time() + 5)
        time.sleep(max(0, expiry_time_ms / 1000 - time.time()))
        self.assert_payment_applies(self.cluster)
        self.assert_refused("expired", "transaction", "submit", path)
        self.assertEqual(self.get_balance(68), "1000000.00")
        self.assertEqual(self.run_command(*self.make_exchange(68))["attempt"], 0)

    def test_signature_by_a_foreign_key_does_not_count(self):
        key_file, valid, complete = (self.create_path(suffix) for suffix in ("key", "json", "json"))
        run_command("key", "create", key_file)
        path, _ = self.create_draft(*self.make_legs([[30, 31, "1"], [31, 32, "2"]]), idempotency_key="deal")
        shutil.copy(path, valid)
        self.sign_draft(valid, [31], idempotency_key="deal")
        self.sign_draft(path, [31], idempotency_key="deal", key_file=key_file, offline=True)
        self.assertEqual(self.run_command("transaction", "review", path)["missing_signers"], [31, 30])
        self.assertEqual(self.run_command("transaction", "review", path, offline=True)["unverified_signers"], [31])
        self.assert_refused("draft_mismatch", "transaction", "review", path, valid, offline=True)
        shutil.copy(path, complete)
        self.sign_draft(complete, [30], idempotency_key="deal", offline=True)
        self.assert_refused("signature_missing", "transaction", "submit", complete)
        self.run_command("transaction", "sign", path, valid, wallet=30, idempotency_key="deal")
        self.assertEqual(self.run_command("transaction", "submit", path)["outcome"], "applied")
