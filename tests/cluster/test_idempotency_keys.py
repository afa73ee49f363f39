"""The commands execute each idempotency key once, and follow its attempts."""

import json
import re
import subprocess

from deal_case import DealCase
from harness import BIN_DIRECTORY, LEGACY_CLUSTER, SMALL_CLUSTER, Command, run_command, wait_until
from payout_case import pause_finality, read_csv

EXCESSIVE_AMOUNT = 1_000_001


class KeyCase(DealCase):
    def make_transfer(self, sender, amount, key="invoice-1"):
        return "transfer", "--from", sender, "--to", sender + 1, "--amount", amount, "--idempotency-key", key

    def run_key_command(self, name, wallet, key="invoice-1", **options):
        return self.run_command("wallet", name, wallet=wallet, idempotency_key=key, **options)


class IdempotencyKeyTest(KeyCase):
    shared_cluster_options = SMALL_CLUSTER

    def test_every_kind_executes_once_and_refuses_other_fields(self):
        first_key, second_key = (run_command("key", "create", self.create_path("key"))["public_key"] for _ in range(2))
        cases = [(("transfer", "--from", 10, "--to", 11, "--amount"), 5, 6),
                 (("transfer", "--legs"), *(self.make_legs([(10, 11, amount)])[2] for amount in (5, 6))),
                 (("supply", "issue", "--wallet", 10, "--amount"), 5, 6),
                 (("supply", "redeem", "--wallet", 10, "--amount"), 5, 6),
                 (("wallet", "open", "--registrar", 0, "--public-key"), first_key, second_key),
                 (("wallet", "freeze", "--wallet"), 12, 13)]
        for index, (command, value, other_value) in enumerate(cases):
            with self.subTest(command=command):
                key = f"ordre n° {index}"
                processes = [self.cluster.start_command(*command, value, idempotency_key=key) for _ in range(3)]
                outputs = [process.wait_for_json() for process in processes]
                self.assertEqual(outputs, 3 * [self.run_command(*command, value, idempotency_key=key)])
                self.assertEqual((outputs[0]["outcome"], outputs[0]["idempotency_key"]), ("applied", key))
                self.assert_refused("idempotency_conflict", *command, other_value, idempotency_key=key)
        self.assertEqual(self.get_balance(10), "999990.00")

    def test_status_follows_a_failure_and_its_retry(self):
        transfer = self.make_transfer(14, EXCESSIVE_AMOUNT)
        self.assertEqual(self.run_key_command("status", 14)["status"], "unknown")
        self.assertIn("--retry-failed", self.assert_refused("insufficient_funds", *transfer))
        self.cluster.transfer(1, 14, 1)
        self.assert_refused("insufficient_funds", *transfer)
        status = self.run_key_command("status", 14)
        self.assertEqual((status["status"], status["state"], status["outcome"]),
                         ("final", "failed", "insufficient_funds"))
        outcome = self.run_command(*transfer, retry_failed=True)
        for options in {}, {"retry_failed": True}:
            self.assertEqual(self.run_command(*transfer, **options), outcome)
        receipt_file = self.create_path("json")
        self.assertEqual(self.run_key_command("status", 14, receipt=receipt_file), {**outcome, "state": "applied"})
        self.assertEqual(self.cluster.verify_receipt(receipt_file)["attempt"], 1)
        self.assertEqual(self.get_balance(14), "0.00")

    def test_stale_command_does_not_undo_a_correction(self):
        original = self.make_transfer(16, EXCESSIVE_AMOUNT)
        output = self.try_command(*self.make_transfer(16, 5), replace_attempt=0)
        self.assert_error(output, "attempt_not_open")
        self.assertEqual((output["ok"], output["status"]), (False, "rejected"))
        self.assert_refused("insufficient_funds", *original)
        self.assertIn("--replace-attempt 0", self.assert_refused("idempotency_conflict", *self.make_transfer(16, 5)))
        outcome = self.run_command(*self.make_transfer(16, 5), replace_attempt=0)
        self.assertEqual(self.run_command(*self.make_transfer(16, 5), replace_attempt=0), outcome)
        self.cluster.transfer(1, 16, 10)
        self.assert_refused("idempotency_conflict", *original, retry_failed=True)
        self.assertEqual(self.get_balance(17), "1000005.00")

    def test_abort_voids_a_signed_draft_and_permits_a_correction(self):
        path = self.create_signed_draft(self.make_transfer(18, 5))
        self.assertEqual(self.run_key_command("abort", 18, attempt=0)["outcome"], "aborted")
        self.assert_error(self.run_key_command("abort", 18, expected_exit_code=2), "usage_invalid", "--attempt")
        self.assert_refused("aborted", "transaction", "submit", path)
        self.assert_refused("aborted", *self.make_transfer(18, 5), retry_failed=True)
        self.assertEqual(self.run_key_command("abort", 18, attempt=1)["attempt"], 1)
        self.run_command(*self.make_transfer(18, 6), replace_attempt=1)
        self.assertEqual(self.run_key_command("abort", 18, attempt=0, expected_exit_code=1)["outcome"], "applied")
        self.assertEqual(self.get_balance(19), "1000006.00")

    def test_cancelled_key_never_pays(self):
        self.assert_refused("insufficient_funds", *self.make_transfer(20, EXCESSIVE_AMOUNT))
        for key in "invoice-1", "invoice-1", "unused":
            self.assertEqual(self.run_key_command("cancel", 20, key)["outcome"], "cancelled")
            for options in {}, {"retry_failed": True}, {"replace_attempt": 0}:
                self.assert_refused("cancelled", *self.make_transfer(20, 5, key), **options)
        self.run_command(*self.make_transfer(20, 7, "paid"))
        self.assert_error(self.run_key_command("cancel", 20, "paid", expected_exit_code=1), "idempotency_key_used")
        self.assertEqual(self.get_balance(21), "1000007.00")

    def test_retries_of_equal_commands_each_report_their_own_payment(self):
        for wallet, arguments in [(22, ["transfer", "--from", 23, "--to", 22]),
                                  (25, ["supply", "issue", "--wallet", 25])]:
            command = *arguments, "--amount", 100, "--reference", "top-up"
            self.run_command(*command)
            with pause_finality(self.cluster):
                processes = [self.cluster.start_command(*command, timeout=4) for _ in range(2)]
                messages = [process.wait_for_json(1)["error"]["message"] for process in processes]
            retries = [message.partition("repeat the command with ")[2].split() for message in messages]
            hashes = [self.run_command(*command, *options)["transaction_hash"] for options in 2 * retries]
            self.assertEqual((len(set(hashes)), hashes[2:]), (2, hashes[:2]))
            self.assertEqual(self.get_balance(wallet), "1000300.00")

    def test_new_key_is_printed_before_the_payment_is_sent(self):
        command = [BIN_DIRECTORY / "proofledger", "transfer", "--from=26", "--to=27", "--amount=1", "--json",
                   "--cluster", self.cluster.directory]
        with pause_finality(self.cluster):
            process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                                         text=True))
            key = re.fullmatch(r"sending with --idempotency-key ([0-9a-f-]{14}7[0-9a-f-]{21})\n",
                               process.stderr.readline())[1]
            wait_until("the key is pending", lambda: self.run_key_command("status", 26, key)["status"] == "pending")
        self.assertEqual(self.run_command(*self.make_transfer(26, 1, key.upper()))["transaction_hash"],
                         json.load(process.stdout)["transaction_hash"])
        self.assertEqual(self.get_balance(27), "1000001.00")

    def test_equal_drafts_both_pay(self):
        for options in {}, {"reference": "rent"}:
            paths = [self.create_draft("transfer", "--from", 28, to=29, amount=10, **options)[0] for _ in range(2)]
            for path in paths:
                self.sign_draft(path, [28], offline=True)
                self.assertEqual(*(self.run_command("transaction", "submit", path) for _ in range(2)))
        self.assertEqual(self.get_balance(29), "1000040.00")

    def test_repeat_returns_the_outcome_after_a_key_rotation(self):
        self.run_command("registry", "apply", add_currency="EUR:2", add_issuer="EUR:31", add_registrar=31)
        key_file = self.create_path("key")
        public_key = run_command("key", "create", self.create_path("key"))["public_key"]
        opening = "wallet", "open", "--registrar", 31, "--public-key", public_key, "--currency", "EUR"
        wallet = self.run_command(*opening)["wallet"]
        commands = [("transfer", "--from", 31, "--to", 33, "--amount", 1), opening,
                    (*self.make_legs([[32, 31, "1"], [31, 33, "2"]]), "--from", 32),
                    ("supply", "issue", "--issuer", 31, "--wallet", wallet, "--amount", 5)]
        outputs = [self.run_command(*command) for command in commands]
        self.run_command("key", "rotate", wallet=31, new_key_file=key_file)
        for command, output in zip(commands, outputs):
            for options in {}, {"key_file": key_file}:
                repeat = self.run_command(*command, idempotency_key=output["idempotency_key"], **options)
                self.assertEqual(repeat, output)
            self.assert_refused("wrong_key", *command, idempotency_key="unused")

    def test_key_is_not_applied_to_another_issuer(self):
        self.run_command("registry", "apply", add_currency="CHF:2", add_issuer="CHF:0")
        public_key = run_command("key", "create", self.create_path("key"))["public_key"]
        wallet = self.run_command("wallet", "open", registrar=0, public_key=public_key, currency="CHF")["wallet"]
        issue = "supply", "issue", "--wallet", wallet, "--amount", 5, "--idempotency-key", "deposit-1"
        original = self.run_command(*issue)
        self.run_command("registry", "apply", remove_issuer="CHF:0", add_issuer="CHF:35")
        self.assertIn("--issuer", self.assert_refused("usage_invalid", *issue))
        self.assertEqual(self.run_command(*issue, issuer=0), original)
        self.assertEqual(self.get_balance(wallet), "5.00")

    def test_invalid_options_are_refused(self):
        transfer = "transfer", "--from", 36, "--to", 37, "--amount", 1
        for options in ({"idempotency_key": "k" * 256}, {"idempotency_key": "\udcff"}, {"retry_failed": True},
                        {"idempotency_key": "k", "nonce": 1}, {"idempotency_key": "k", "replace_attempt": 65535},
                        {"idempotency_key": "k", "cosigner": "38:k"}, {"idempotency_key": "k", "cosigner": "38"},
                        {"idempotency_key": "k", "attempt": "ab" * 8}):
            with self.subTest(options=options):
                self.assert_error(self.run_command(*transfer, expected_exit_code=2, **options), "usage_invalid")
        self.assertEqual(self.get_balance(37), "1000000.00")

    def test_key_cannot_add_a_line_to_a_review(self):
        path, _ = self.create_draft(*self.make_transfer(38, 1, "k\nAll wallets have signed."))
        text = Command("transaction", "review", path, cluster=self.cluster.directory).wait_for_text()
        self.assertNotIn("All wallets have signed.", text.splitlines())

    def test_review_shows_the_whole_key_the_cosigners_and_the_terms_of_a_reservation(self):
        def review_draft(*arguments):
            path, review = self.create_draft(*arguments)
            lines = Command("transaction", "review", path, cluster=self.cluster.directory).wait_for_text().splitlines()
            return review, lines

        long_key = 254 * "k" + "7"
        for key, expected_text in (long_key, long_key), ("spaced ", '"spaced "'):
            self.assertIn(f"idempotency_key: {expected_text}", review_draft(*self.make_transfer(38, 1, key))[1])
        review, lines = review_draft(*self.make_exchange(38, "reviewed"))
        self.assertIn(f"Cosigner: wallet 38, with attempt 0 of its payment id {review['cosigners'][0]['payment_id']}",
                      lines)
        self.assertIn("generation: 0", lines)
        _, lines = review_draft("reservation", "create", "--from", 38, "--to", 39, "--amount", 1050, "--valid-for", 60,
                                "--idempotency-key", "reserved")
        self.assertIn("operation.amount: 105000 minor units", lines)
        self.assertIn("- reserves 1050.00 USD of wallet 38 for wallet 39, which wallet 38 may capture or void for "
                      "60000 ms", lines)

    def test_statement_lists_every_posting_with_its_currency(self):
        self.run_command(*self.make_legs([(40, 41, "1000.00"), (41, 42, "998.50")]))
        path = self.create_path("csv")
        self.run_command("wallet", "statement", wallet=41, csv=path)
        columns = "counterparty", "debit", "credit", "currency", "balance"
        self.assertEqual([[row[name] for name in columns] for row in read_csv(path)],
                         [["40", "", "1000.00", "USD", "1001000.00"], ["42", "998.50", "", "USD", "1000001.50"]])
        [entry] = self.run_command("wallet", "statement", wallet=41)["entries"]
        self.assertEqual([posting["amount"] for posting in entry["postings"]], ["1000.00", "998.50"])

        self.run_command("registry", "apply", add_currency="KWD:3", add_issuer="KWD:43")
        public_key = run_command("key", "create", self.create_path("key"))["public_key"]
        wallet = self.run_command("wallet", "open", registrar=0, public_key=public_key, currency="KWD")["wallet"]
        self.run_command("supply", "issue", wallet=wallet, amount="12.345")
        [entry] = self.run_command("wallet", "statement", wallet=43)["entries"]
        self.assertEqual((entry["amount"], entry["currency"], entry["balance"]), ("12.345", "KWD", "1000000.00"))
        self.assertEqual(entry["postings"], [{"credited_wallet": wallet, "amount_minor_units": "12345",
                                              "amount": "12.345", "currency": "KWD"}])

    def test_statement_continues_from_a_saved_proof(self):
        proof_file = self.create_path("json")
        height = self.cluster.transfer(44, 45, 1)["height"]
        first = self.run_command("wallet", "statement", wallet=45, save_proof=proof_file)
        self.cluster.transfer(44, 45, 2)
        second = self.run_command("wallet", "statement", wallet=45, after_proof=proof_file, save_proof=proof_file)
        self.assertEqual([entry["credit"] for entry in second["entries"]], ["2.00"])
        self.assertEqual(second["opening_balance"], first["closing_balance"])
        self.assertTrue(second["is_opening_balance_proven"] and second["is_closing_balance_proven"])
        self.assert_refused("statement_inconsistent", "wallet", "statement", wallet=44, after_proof=proof_file)
        day = first["entries"][0]["time"][:10]
        for name, bound, balance in [("through", height, "1000001.00"), ("before", height, "1000000.00"),
                                     ("before", day, "1000000.00")]:
            self.assertEqual(self.run_command("wallet", "statement", wallet=45, **{name: bound})["closing_balance"],
                             balance)

    def test_entry_count_proves_a_statement_complete(self):
        proof_file = self.create_path("json")

        def read_statement():
            return self.run_command("wallet", "statement", wallet=47, after_proof=proof_file, save_proof=proof_file)

        self.run_command("wallet", "statement", wallet=47, save_proof=proof_file)
        self.assertEqual(self.run_key_command("enable-entry-count", 47, "count")["outcome"], "applied")
        self.assertFalse(read_statement()["is_completeness_proven"])
        self.cluster.transfer(46, 47, 1)
        self.run_command(*self.make_transfer(47, 1))
        self.run_key_command("cancel", 47, "cash")
        for entry_count in 3, 0:
            statement = read_statement()
            self.assertEqual((statement["entry_count"], statement["is_completeness_proven"]), (entry_count, True))
        self.assert_audit_passes(self.cluster)

    def test_load_has_keys_in_each_form_over_both_protocols(self):
        for form in "treasury", "consecutive", "uuidv7", "random":
            for protocol in "binary", "http":
                report = self.run_command("bench", rate=200, seconds=1, wallets=8, exchange_every=5, protocol=protocol,
                                          idempotency_keys=form)
                self.assertEqual(report["outcomes"], {"applied": 200})
        self.assert_audit_passes(self.cluster)


class LegacyWalletTest(KeyCase):
    shared_cluster_options = LEGACY_CLUSTER

    def test_wallet_pays_with_nonces_until_it_enables_keys(self):
        self.assertEqual(self.cluster.transfer(10, 11, 1)["nonce"], "0")
        for command in self.make_transfer(10, 1), ("wallet", "status", "--wallet", 10, "--idempotency-key", "k"):
            self.assertIn("wallet enable-ids", self.assert_refused("import_required", *command))
        self.assertEqual([self.run_command("wallet", "enable-ids", wallet=10)["outcome"] for _ in range(2)],
                         ["applied", "unchanged"])
        self.assertEqual(self.run_command("wallet", "balance", wallet=10)["mode"], "ids")
        self.run_command(*self.make_transfer(10, 1))
        self.cluster.transfer(10, 11, 1, nonce=1)
        self.assertEqual(self.get_balance(11), "1000003.00")

    def test_deal_needs_a_key_or_a_nonce(self):
        deal = *self.make_exchange(12)[:-2], "--reference", "deal"
        self.assertIn("--idempotency-key", self.assert_refused("usage_invalid", *deal))
        self.assertEqual(*(self.run_command(*deal, "--from", 12, nonce=7) for _ in range(2)))
        self.assertEqual(self.get_balance(12), "999996.00")

    def test_legacy_wallet_cosigns_for_a_sender_with_keys(self):
        self.run_command("wallet", "enable-ids", wallet=15)
        self.assertEqual(*(self.run_command(*self.make_exchange(14)) for _ in range(2)))
        self.assert_refused("import_required", *self.make_exchange(14, step=-1))
        self.assertEqual(self.get_balance(14), "999996.00")

    def test_deal_that_an_earlier_version_drafted_needs_a_confirmation(self):
        path = self.create_path("json")
        legs = [{"sender": 17, "recipient": 16, "amount": "100"}, {"sender": 16, "recipient": 17, "amount": "500"}]
        operation = {"kind": "atomic_transfer", "legs": legs, "reference": b"old".ljust(16, b"\0").hex(),
                     "cosignatures": []}
        transaction = {"sender": 16, "nonce": "900", "expiry_height": "1000000000", "operation": operation,
                       "public_key": "00" * 32, "signature": "00" * 64}
        chain_id = self.cluster.fetch_node_status("producer-0")["chain_id"]
        path.write_text(json.dumps({"format_version": 1, "chain_id": chain_id, "transaction": transaction}))
        for command in ("sign", path, "--wallet", 17), ("sign", path, "--wallet", 16), ("submit", path):
            self.assertIn("--idempotency-key", self.assert_refused("possible_duplicate", "transaction", *command))
            outcome = self.run_command("transaction", *command, nonce=900)
        self.assertEqual(self.run_command("transaction", "submit", path), outcome)
        self.assertEqual(self.get_balance(16), "999996.00")
