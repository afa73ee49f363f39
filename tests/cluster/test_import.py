"""The steps of `wallet import`, for payments in format 1: acceptance, repetition, a kill and a restore."""

import json
import signal

from api_client import make_transfer, sign_transactions
from harness import DEFAULT_BALANCE, LEGACY_CLUSTER, run_command, send_http_request, wait_until, write_csv
from import_case import import_wallet, try_import
from known_failure import expect_known_failure
from payout_case import Row, issue_token, kill_command, read_csv, start_payout
from restore_case import RestoreTestCase

RECIPIENT = 1
WALLET = 50
# More import_ids than one look-up of 64 reads.
LARGE_KEY_COUNT = 20_000


class ImportTest(RestoreTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(**{**LEGACY_CLUSTER, "validators": 4})

    def send_old_payments(self, amounts_by_nonce):
        """Returns the outcome, or else the code of the refusal, of each."""
        rows = [(WALLET, nonce, make_transfer(RECIPIENT, amount)) for nonce, amount in amounts_by_nonce.items()]
        url = self.cluster.get_node("producer-0")["url"] + "/v1/transactions/batch?wait=final"
        results = []
        for offset in range(0, len(rows), 5000):
            body = json.dumps({"transactions": sign_transactions(self.cluster, rows[offset:offset + 5000])})
            results += send_http_request(url, body)[1]["results"]
        return [result.get("outcome") or result["code"] for result in results]

    def write_keys(self, nonces, name="keys.csv"):
        return write_csv(self.get_path(name), ["key", "nonce"], [(f"order-{nonce}", nonce) for nonce in nonces])

    def pay_many_keys(self):
        self.assertEqual(set(self.send_old_payments(dict.fromkeys(range(LARGE_KEY_COUNT), 1))), {"applied"})
        return self.write_keys(range(LARGE_KEY_COUNT))

    def start_slow_import(self, keys, token_file):
        """Returns once the ledger has some of the keys."""
        command = self.cluster.start_command("wallet", "import", wallet=WALLET, keys=keys, token_file=token_file)
        self.addCleanup(command.process.kill)
        url = f"{self.cluster.get_node('producer-0')['url']}/v1/accounts/{WALLET}/payment?id={'00' * 24}02000000"
        wait_until("an import_ids is final", lambda: send_http_request(url)[1].get("state") == "applied", 0.02)
        return command

    def assert_many_keys_are_paid_once(self):
        rows = [Row(f"order-{index}", RECIPIENT, 1) for index in range(LARGE_KEY_COUNT)]
        self.assertTrue(start_payout(self.cluster, WALLET, rows, resume=True).wait_for_json()["is_already_paid"])
        self.assertEqual(self.fetch_debit(), LARGE_KEY_COUNT)

    def fetch_debit(self):
        return DEFAULT_BALANCE - self.cluster.export_balances()[WALLET]

    def fetch_mode(self):
        return self.cluster.run_command("wallet", "balance", wallet=WALLET)["mode"]

    def pay_key(self, nonce, amount="0.01"):
        return self.cluster.start_command("transfer", "--from", WALLET, to=RECIPIENT, amount=amount,
                                          idempotency_key=f"order-{nonce}").wait_for_result()

    def test_keys_are_paid_cancelled_or_unused(self):
        self.assertEqual(self.send_old_payments({0: 1, 1: DEFAULT_BALANCE}), ["applied", "insufficient_funds"])
        self.cluster.run_command("wallet", "cancel-nonces", wallet=WALLET, first=2, last=1_000_000)
        keys = self.write_keys([0, 1, 2, 2_000_000])
        token_file = issue_token(self.cluster, "own", accounts=WALLET)
        for _ in range(2):
            report = self.cluster.run_command("wallet", "import", wallet=WALLET, keys=keys, token_file=token_file)
            self.assertEqual([report[name] for name in ("mode", "paid_key_count", "cancelled_key_count",
                                                        "unused_key_count", "unmatched_count")], ["ids", 1, 1, 2, 0])
        self.assertEqual([self.pay_key(nonce)["outcome"] for nonce in (0, 2, 2_000_000)], ["applied"] * 3)
        self.assertFalse(self.pay_key(1)["ok"])
        self.assert_error(self.pay_key(0, "0.02"), "idempotency_conflict")
        self.assertEqual(self.fetch_debit(), 3)
        self.assert_audit_passes(self.cluster)

    def test_only_the_listed_payments_are_accepted(self):
        self.send_old_payments({0: 1, 1: 7})
        keys, unmatched_file = self.write_keys([0]), self.get_path("unmatched.csv")
        dry_run = try_import(self.cluster, WALLET, keys=keys, dry_run=True)
        self.assertEqual((dry_run["ok"], dry_run["unmatched_count"], self.fetch_mode()), (True, 1, "legacy"))
        self.assertEqual(self.send_old_payments({2: 8}), ["applied"])

        for options in {}, {"accept_unmatched": dry_run["unmatched_digest"]}:
            refusal = try_import(self.cluster, WALLET, keys=keys, unmatched=unmatched_file, **options)
            self.assert_error(refusal, "unmatched_payments", refusal["unmatched_digest"])
            self.assertEqual([(row["nonce"], row["minor_units"]) for row in read_csv(unmatched_file)],
                             [("1", "7"), ("2", "8")])
        self.assertEqual(self.fetch_mode(), "importing")
        self.assertEqual(self.send_old_payments({3: 9}), ["format_not_accepted"])
        self.assert_error(self.pay_key(0), "import_required")

        # A program that signs format 2 keeps paying, and does not change the list.
        self.cluster.transfer(WALLET, RECIPIENT, "1.00", nonce=4)
        self.assertTrue(try_import(self.cluster, WALLET, keys=keys, accept_unmatched=refusal["unmatched_digest"])["ok"])
        self.assertEqual(self.pay_key(0)["outcome"], "applied")
        self.assertEqual(self.fetch_debit(), 116)
        self.assert_error(try_import(self.cluster, WALLET, keys=self.write_keys([0, 1])), "import_finished", "1 paid")

    def test_invalid_input_leaves_the_wallet_unchanged(self):
        self.send_old_payments({0: 1})
        path = self.get_path("keys.csv")
        for text, code in [("key,nonce\na,0\nb,0\n", "import_ambiguous"), ("key,nonce\na,-1\n", "csv_invalid"),
                           ("key,nonse\na,0\n", "column_unknown"), ("id\na\n", "csv_invalid")]:
            path.write_text(text)
            self.assert_error(try_import(self.cluster, WALLET, keys=path), code)
        self.assert_error(try_import(self.cluster, WALLET, keys=path, unmatched=path), "usage_invalid")
        self.assert_error(try_import(self.cluster, WALLET, payout=["1=a.csv", "1=b.csv"]), "usage_invalid")
        self.assertEqual(self.fetch_mode(), "legacy")

    def test_concurrent_imports_do_not_give_a_payment_two_keys(self):
        self.send_old_payments(dict.fromkeys(range(1000), 1))
        files = [write_csv(self.get_path(f"{prefix}.csv"), ["key", "nonce"],
                           [(f"{prefix}-{nonce}", nonce) for nonce in range(1000)]) for prefix in ("first", "second")]
        commands = [self.cluster.start_command("wallet", "import", wallet=WALLET, keys=file) for file in files]
        self.assertCountEqual([command.wait_for_result()["ok"] for command in commands], [True, False])
        report = self.cluster.run_command("wallet", "import", wallet=WALLET)
        self.assertEqual((report["mode"], report["paid_key_count"], report["unmatched_count"]), ("ids", 1000, 0))

    def test_killed_import_continues(self):
        keys = self.pay_many_keys()
        kill_command(self.start_slow_import(keys, issue_token(self.cluster, "slow", submissions_per_second=2000)))
        self.assertEqual(self.fetch_mode(), "importing")
        self.assertEqual(import_wallet(self.cluster, WALLET, keys=keys)["paid_key_count"], LARGE_KEY_COUNT)
        self.assert_many_keys_are_paid_once()

    def test_replaced_key_does_not_prevent_the_repeat_of_a_lost_import(self):
        run, start = self.cluster.run_command, self.cluster.start_command
        self.assertEqual(self.send_old_payments({0: 1}), ["applied"])
        keys, key_file = self.write_keys([0]), self.get_path("new.key")
        height = int(run("wallet", "status", wallet=WALLET, nonce=0)["height"])
        wait_until("producer-0 has the payment",
                   lambda: self.cluster.fetch_node_status("producer-0")["finalized_height"] >= height)
        self.back_up_holder("producer-0")
        run("wallet", "import", wallet=WALLET, keys=keys)
        run("key", "rotate", wallet=WALLET, new_key_file=key_file)
        self.cluster.stop()
        self.restore_holders()
        run("cluster", "recover", accept="witnesses_missing")

        for arguments in ["enable-ids"], ["import", "--keys", keys], ["cancel-nonces", "--first", 1, "--last", 9]:
            self.assert_error(start("wallet", *arguments, wallet=WALLET).wait_for_result(), "payments_suspended",
                              "--draft")
        draft_file = self.get_path("unapproved.json")
        run("wallet", "enable-ids", wallet=WALLET, draft=draft_file)
        run("transaction", "sign", draft_file, wallet=WALLET, kind="enable_ids")
        self.assert_error(start("transaction", "submit", draft_file, timeout=2).wait_for_result(), "timeout")
        self.assertEqual(run("wallet", "cancel-nonces", wallet=WALLET, first=1, last=1)["cancelled_nonce_count"], 1)
        self.send_approved("wallet", "cancel-nonces", wallet=WALLET, first=2, last=9, expected_outcome="cancelled")
        self.send_approved("wallet", "import", wallet=WALLET)
        self.assertEqual(self.fetch_mode(), "importing")
        self.send_approved("wallet", "signers", "remove", wallet=WALLET,
                           public_key=run_command("key", "show", key_file)["public_key"])
        run("registry", "apply", resume_payments=True)

        self.assertEqual(run("wallet", "import", wallet=WALLET, keys=keys, key_file=key_file)["paid_key_count"], 1)
        run("transfer", "--from", WALLET, to=RECIPIENT, amount="0.01", idempotency_key="order-0", key_file=key_file)
        self.assertEqual(self.fetch_debit(), 1)

    def test_frozen_wallet_repeats_a_cancellation_that_followed_a_lost_import(self):
        run, authority = self.cluster.run_command, 8
        height = int(run("registry", "apply", add_compliance_authority=authority)["height"])
        wait_until("producer-0 has the role",
                   lambda: self.cluster.fetch_node_status("producer-0")["finalized_height"] >= height)
        self.back_up_holder("producer-0")
        keys = self.write_keys([0])
        run("wallet", "import", wallet=WALLET, keys=keys)
        run("wallet", "cancel", wallet=WALLET, idempotency_key="order-1")
        self.cluster.stop()
        self.restore_holders()
        run("cluster", "recover", accept="witnesses_missing")

        run("wallet", "freeze", wallet=WALLET, authority=authority)
        self.send_approved("wallet", "import", wallet=WALLET)
        run("registry", "apply", resume_payments=True)
        run("wallet", "import", wallet=WALLET, keys=keys)
        self.assertEqual(self.pay_key(1)["outcome"], "sender_frozen")
        run("wallet", "cancel", wallet=WALLET, idempotency_key="order-1")
        run("wallet", "unfreeze", wallet=WALLET, authority=authority)
        self.assertEqual(self.pay_key(1)["outcome"], "cancelled")
        self.assertEqual(self.pay_key(2)["outcome"], "applied")
        self.assertEqual(self.fetch_debit(), 1)

    def test_cancellation_that_followed_a_lost_import_is_repeated_before_the_resumption(self):
        run = self.cluster.run_command
        self.assert_payment_applies(self.cluster)
        self.back_up_holder("producer-0")
        run("wallet", "import", wallet=WALLET, keys=self.write_keys([0]))
        run("wallet", "cancel", wallet=WALLET, idempotency_key="order-1")
        self.cluster.stop()
        self.restore_holders()
        run("cluster", "recover", accept="witnesses_missing")
        self.send_approved("wallet", "import", wallet=WALLET)
        output = self.cluster.start_command("wallet", "cancel", wallet=WALLET,
                                            idempotency_key="order-1").wait_for_result()
        with expect_known_failure("a cancellation needs the end of the import, which needs the resumption"):
            self.assertNotEqual(output.get("error", {}).get("code"), "import_required")

    def test_import_starts_again_after_a_restore(self):
        keys = self.pay_many_keys()
        token_file = issue_token(self.cluster, "slow", submissions_per_second=2000)
        self.back_up_holder("producer-0")
        command = self.start_slow_import(keys, token_file)
        command.process.send_signal(signal.SIGSTOP)
        self.cluster.stop()
        self.restore_holders()
        self.recover_cluster()
        self.cluster.start()
        self.assertEqual(self.fetch_mode(), "legacy")
        command.process.send_signal(signal.SIGCONT)
        self.assertEqual(command.wait_for_json()["mode"], "ids")
        self.assert_many_keys_are_paid_once()
