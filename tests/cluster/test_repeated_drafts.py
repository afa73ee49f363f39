"""A deal executes once, whichever commands, senders and versions attempt it."""

import json
import shutil

from api_client import call_operation, sign_transactions
from deal_case import (OLD_REFERENCE, DealCase, make_cosignatures, make_old_exchange, make_old_redemption,
                       post_transaction)
from harness import SMALL_CLUSTER, run_command, send_http_request, wait_until
from known_failure import expect_known_failure
from payout_case import pause_finality


class RepeatedDraftTest(DealCase):
    shared_cluster_options = SMALL_CLUSTER

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.run_command("registry", "apply", add_issuer=["USD:24", "USD:25"])

    def execute_failing_deal(self, wallet, fee_wallet):
        """Returns the deal's command and the path of a draft that failed for lack of funds."""
        legs = self.write_legs([(wallet, wallet + 1, 500), (wallet + 1, fee_wallet, 1)])
        deal = "transfer", "--legs", legs, "--reference", "deal"
        self.cluster.transfer(wallet, 70, 1_000_000)
        path = self.try_signed_draft(deal)
        self.assert_refused("insufficient_funds", "transaction", "submit", path)
        self.cluster.transfer(70, wallet, 1_000_000)
        return deal, path

    def sign_on_another_machine(self, path, wallets):
        """Signs offline, with an empty record of signed redemptions."""
        directory = self.create_path("cluster")
        directory.mkdir()
        for name in "genesis.json", "wallet-seed.key":
            shutil.copy(self.cluster.directory / name, directory)
        for wallet in wallets:
            run_command("transaction", "sign", path, wallet=wallet, offline=True, cluster=directory)

    def make_pending(self, transaction, key):
        urls = [node["url"] for node in self.cluster.list_nodes("producer")]
        wait_until("a producer accepts the deal",
                   lambda: call_operation(urls[0], "submitTransaction", transaction)[0] < 300)
        wait_until("every producer has executed the deal", lambda: all(
            send_http_request(f"{url}/v1/transactions/{key}")[1].get("status") == "pending" for url in urls))

    def assert_all_attempts_apply_once(self, wallet, commands):
        """Signs a draft of each command offline, and then races these with all commands, twice."""
        drafts = [path for command in commands if (path := self.try_signed_draft(command, offline=True))]
        self.assertTrue(drafts)
        for _ in range(2):
            processes = [self.cluster.start_command(*command) for command in commands]
            for path in drafts:
                self.post_draft(path)
            for process in processes:
                process.wait_for_result()
        self.assertEqual(self.get_balance(wallet), "999996.00")

    def test_exchange_executes_once_with_any_sender_nonce_and_row_order(self):
        senders = [(), ("--from", 10), ("--from", 11), ("--from", 12)]
        self.assert_all_attempts_apply_once(10, [(*self.make_exchange(10, step=step), *sender, *nonce)
                                                 for step in (1, -1) for sender in senders
                                                 for nonce in [(), ("--nonce", 7)]])

    def test_redemption_executes_once_with_any_issuer_and_nonce(self):
        for wallet in 14, 25:
            self.assert_all_attempts_apply_once(wallet, [(*self.make_redemption(wallet, issuer=issuer), *nonce)
                                                         for issuer in (24, 25) for nonce in [(), ("--nonce", 7)]])

    def test_one_of_concurrent_commands_reports_the_deal(self):
        processes = [self.cluster.start_command(*self.make_exchange(16, step=step)) for step in (1, -1, 1, -1)]
        codes = [process.wait_for_result().get("error", {}).get("code", "applied") for process in processes]
        self.assertEqual(sorted(codes), ["applied"] + 3 * ["possible_duplicate"])

    def test_retry_with_the_printed_nonce_returns_the_outcome(self):
        for command in self.make_exchange(18), self.make_redemption(18):
            outcome = self.run_command(*command)
            self.assertEqual(self.run_command(*command, nonce=outcome["nonce"]), outcome)

    def test_deal_of_an_earlier_version_is_not_repeated(self):
        cases = [(30, 31, self.make_exchange(30, "old", -1), make_old_exchange(30, 31)),
                 (32, 39, self.make_exchange(32, "old"), make_old_exchange(32, 39)),
                 (34, 24, self.make_redemption(34, "old"), make_old_redemption(34)),
                 (35, 25, self.make_redemption(35, "old"), make_old_redemption(35))]
        for wallet, sender, command, operation in cases:
            with self.subTest(wallet=wallet):
                path = self.try_signed_draft(command)
                nonce = json.loads(path.read_text())["transaction"]["nonce"]
                post_transaction(self.cluster, *sign_transactions(self.cluster, [(sender, 900, operation)]))
                for arguments in (command, (*command, "--draft", self.create_path("json")),
                                  ("transaction", "sign", path, "--wallet", wallet), ("transaction", "submit", path)):
                    for options in {}, {"nonce": nonce}:
                        self.assertIn(f"nonce 900 of wallet {sender}",
                                      self.assert_refused("possible_duplicate", *arguments, **options))
                self.assertEqual(self.get_balance(wallet), "999996.00")
        for command in self.make_exchange(30, "old"), self.make_redemption(34, "old"):
            self.assertEqual(self.run_command(*command, nonce=900)["outcome"], "applied")

    def test_only_debited_wallet_does_not_repeat_the_deal_of_a_broker(self):
        command = "transfer", "--legs", self.write_legs([(84, 85, 3), (84, 86, 1)]), "--reference", "old"
        # Without a cosigner in either transfer, the reference is no idempotency key.
        for options in {}, {}, {"nonce": 500}:
            self.assertEqual(self.run_command(*command, **options)["outcome"], "applied")
        path = self.try_signed_draft(command)
        legs = [{"sender": 84, "recipient": 86, "amount": "100"}, {"sender": 84, "recipient": 85, "amount": "300"}]
        operation = {"kind": "atomic_transfer", "legs": legs, "reference": OLD_REFERENCE,
                     "cosignatures": make_cosignatures([84])}
        post_transaction(self.cluster, *sign_transactions(self.cluster, [(86, 900, operation)]))
        for arguments in (command, (*command, "--nonce", 501), (*command, "--draft", self.create_path("json")),
                          ("transaction", "sign", path, "--wallet", 84), ("transaction", "submit", path)):
            self.assertIn("nonce 900 of wallet 86", self.assert_refused("possible_duplicate", *arguments))
        self.assertEqual(self.run_command(*command, nonce=500)["outcome"], "applied")
        self.assertEqual(self.get_balance(84), "999984.00")

    def test_nonce_of_uncosigned_legs_does_not_accept_unsearched_pending_blocks(self):
        command = "transfer", "--legs", self.write_legs([(90, 91, 3), (90, 92, 1)]), "--reference", "old", "--nonce", 5
        legs = [{"sender": 90, "recipient": 91, "amount": "300"}, {"sender": 90, "recipient": 92, "amount": "100"}]
        operation = make_old_exchange(90, 92) | {"legs": legs, "cosignatures": make_cosignatures([90])}
        [transaction] = sign_transactions(self.cluster, [(92, 900, operation)])
        with pause_finality(self.cluster):
            self.make_pending(transaction, "92/900")
            self.assert_refused("timeout", *command, timeout=2)
        self.assert_refused("possible_duplicate", *command)
        self.assertEqual(self.get_balance(90), "999996.00")

    def test_delayed_deal_of_another_program_is_not_repeated(self):
        [delayed_deal] = sign_transactions(self.cluster, [(89, 900, make_old_exchange(87, 89))])
        self.run_command(*self.make_exchange(87, "old"))
        post_transaction(self.cluster, delayed_deal)
        balance = self.get_balance(87)
        with expect_known_failure("attempts of different senders share no nonce"):
            self.assertEqual(balance, "999996.00")

    def test_pending_deal_without_a_net_change_is_not_repeated(self):
        path = self.try_signed_draft(("transfer", "--legs", self.write_legs([(53, 52, 1), (52, 54, 1)]),
                                      "--reference", "old"))
        legs = [{"sender": 53, "recipient": 52, "amount": "100"}, {"sender": 52, "recipient": 54, "amount": "100"}]
        transaction, = sign_transactions(self.cluster, [(53, 900, make_old_exchange(52, 53) | {"legs": legs})])
        final_deal = self.make_exchange(56, "old")
        final_nonce = self.run_command(*final_deal, draft=self.create_path("json"))["nonce"]
        post_transaction(self.cluster, *sign_transactions(self.cluster, [(57, 900, make_old_exchange(56, 57))]))
        with pause_finality(self.cluster):
            self.make_pending(transaction, "53/900")
            self.try_command("transaction", "submit", path, timeout=2)
            # The confirmation accepts the unsearched pending blocks, and not a deal in a final one.
            self.try_command(*final_deal, nonce=final_nonce, timeout=2)
        self.assert_refused("possible_duplicate", "transaction", "submit", path)
        self.assertEqual([self.get_balance(wallet) for wallet in (54, 56)], ["1000001.00", "999996.00"])

    def test_draft_with_another_sender_or_nonce_cannot_be_signed(self):
        for field, value in ("sender", 37), ("nonce", "7"):
            path = self.create_path("json")
            self.run_command(*self.make_exchange(36), draft=path)
            content = json.loads(path.read_text())
            content["transaction"][field] = value
            path.write_text(json.dumps(content))
            self.assert_refused("possible_duplicate", "transaction", "sign", path, offline=True,
                                wallet=36 if field == "sender" else 37, nonce=content["transaction"]["nonce"])

    def test_draft_does_not_repeat_a_direct_redemption(self):
        self.run_command(*self.make_redemption(26))
        self.assert_refused("possible_duplicate", *self.make_redemption(26), draft=self.create_path("json"))

    def test_draft_does_not_repeat_a_direct_deal_after_a_failure(self):
        deal, _ = self.execute_failing_deal(40, 40)
        self.run_command(*deal)
        self.assert_refused("possible_duplicate", *deal, draft=self.create_path("json"))

    def test_failed_draft_keeps_its_outcome_after_its_successor(self):
        deal, failed_path = self.execute_failing_deal(60, 5)
        self.run_command("transaction", "submit", self.try_signed_draft(deal))
        self.assertEqual(self.try_command("transaction", "submit", failed_path).get("outcome"), "insufficient_funds")

    def test_scoped_cosigner_redrafts_a_failed_deal(self):
        deal, _ = self.execute_failing_deal(42, 5)
        path, token_file = self.create_path("json"), self.issue_token(43)
        nonce = self.run_command(*deal, draft=path, token_file=token_file)["nonce"]
        self.assert_refused("possible_duplicate", "transaction", "sign", path, wallet=43, token_file=token_file)
        self.run_command("transaction", "sign", path, wallet=43, nonce=nonce, token_file=token_file)
        self.run_command("transaction", "sign", path, wallet=42, nonce=nonce)
        self.assertEqual(self.run_command("transaction", "submit", path)["outcome"], "applied")

    def test_later_nonce_is_refused_while_an_earlier_one_is_unused(self):
        # The nonces of a deal are the same for each issuer.
        redeem = self.make_redemption(44, issuer=25)
        first_nonce = self.run_command(*redeem, draft=self.create_path("json"))["nonce"]
        self.run_command("wallet", "cancel-nonces", wallet=25, first=first_nonce, last=first_nonce)
        second_nonce = self.run_command(*redeem, draft=self.create_path("json"))["nonce"]
        self.assertIn(first_nonce,
                      self.assert_refused("possible_duplicate", *self.make_redemption(44), nonce=second_nonce))

    def test_failure_of_one_issuer_admits_another(self):
        failing_command = self.make_redemption(45, issuer=23)
        failure = self.run_command(*failing_command, expected_exit_code=1)
        self.assertEqual(self.run_command(*self.make_redemption(45))["outcome"], "applied")
        self.assertEqual(self.run_command(*failing_command, nonce=failure["nonce"], expected_exit_code=1), failure)

    def test_second_issuer_cannot_submit_a_signed_redemption_with_any_token(self):
        paths = {issuer: self.create_path("json") for issuer in (24, 25)}
        for issuer, path in paths.items():
            nonce = self.run_command(*self.make_redemption(48, issuer=issuer), draft=path)["nonce"]
            self.sign_on_another_machine(path, [48, issuer])
        first_token = self.issue_token(24)
        outcome = self.run_command("transaction", "submit", paths[24], token_file=first_token, nonce=nonce)
        for code, options in [("possible_duplicate", {}),
                              ("possible_duplicate", {"token_file": self.issue_token("25,48")}),
                              ("forbidden", {"token_file": self.issue_token(25)})]:
            self.assert_refused(code, "transaction", "submit", paths[25], **options)
            self.assert_refused(code, "transaction", "sign", paths[25], wallet=25, **options)
        self.assertEqual(self.run_command("transaction", "submit", paths[24], token_file=first_token), outcome)
        self.assertEqual(self.get_balance(48), "999996.00")

    def test_scoped_cosigner_finds_the_deal_of_another_sender(self):
        command, token_file = self.make_exchange(64, "old", -1), self.issue_token(65)
        nonce = self.run_command(*command, draft=self.create_path("json"), token_file=token_file)["nonce"]
        post_transaction(self.cluster, *sign_transactions(self.cluster, [(64, 77, make_old_exchange(64, 64))]))
        for options in {}, {"nonce": nonce}:
            self.assertIn("nonce 77 of wallet 64", self.assert_refused(
                "possible_duplicate", *command, draft=self.create_path("json"), token_file=token_file, **options))

    def test_two_machines_sign_a_redemption_for_one_issuer(self):
        first = self.try_signed_draft(self.make_redemption(50))
        second = self.create_path("json")
        self.run_command(*self.make_redemption(50, issuer=25), draft=second)
        message = self.assert_refused("possible_duplicate", "transaction", "sign", second, wallet=50)
        self.assertIn("signed-redemptions", message)
        self.sign_on_another_machine(second, [50, 25])
        for path in first, second:
            self.post_draft(path)
        balance = self.get_balance(50)
        with expect_known_failure("two machines with one key do not share the record of signed redemptions"):
            self.assertEqual(balance, "999996.00")


class SoleIssuerTest(DealCase):
    shared_cluster_options = SMALL_CLUSTER

    def test_token_of_the_sole_issuer_searches_its_receipts(self):
        self.run_command("registry", "apply", add_issuer="USD:24")
        token_file = self.issue_token(24)
        path, repeat_path = self.create_path("json"), self.try_signed_draft(self.make_redemption(30, "old"))
        self.run_command(*self.make_redemption(30), draft=path)
        self.run_command("transaction", "sign", path, wallet=30, token_file=self.issue_token(30))
        self.run_command("transaction", "sign", path, wallet=24, token_file=token_file)
        self.run_command("transaction", "submit", path, token_file=token_file)
        post_transaction(self.cluster, *sign_transactions(self.cluster, [(24, 900, make_old_redemption(30))]))
        self.assert_refused("possible_duplicate", "transaction", "submit", repeat_path, token_file=token_file)
        self.assertEqual(self.get_balance(30), "999992.00")
