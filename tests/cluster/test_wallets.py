"""The commands for keys and wallets."""

import datetime
import stat

from api_client import call_operation, make_transfer, sign_transactions
from harness import LEGACY_CLUSTER, ClusterTestCase, Command, run_command, wait_until
from known_failure import expect_known_failure
from payout_case import pay_cents, read_csv


class WalletTest(ClusterTestCase):
    shared_cluster_options = LEGACY_CLUSTER

    def run_wallet_command(self, name, wallet, **options):
        return self.cluster.run_command("wallet", name, wallet=wallet, **options)

    def test_key_file_is_private_and_never_overwritten(self):
        key_file = self.get_path("private.key")
        public_key = run_command("key", "create", key_file)["public_key"]
        self.assertEqual(stat.S_IMODE(key_file.stat().st_mode), 0o600)
        self.assert_error(run_command("key", "create", key_file, expected_exit_code=1), "file_unwritable")
        self.assert_error(self.cluster.transfer(1, 2, "1", receipt=key_file, expected_exit_code=2), "usage_invalid")
        self.assertEqual(run_command("key", "show", key_file)["public_key"], public_key)
        key_file.chmod(0o640)
        self.assert_error(run_command("key", "show", key_file, expected_exit_code=1), "key_file_invalid", "0600")

    def test_opened_wallet_receives_and_pays(self):
        key_file = self.get_path("owner.key")
        public_key = run_command("key", "create", key_file)["public_key"]
        refusal = self.cluster.run_command("wallet", "open", registrar=1, public_key=public_key, expected_exit_code=1)
        self.assert_error(refusal, "not_registrar")
        opened = self.cluster.run_command("wallet", "open", registrar=0, public_key=public_key)
        repeated = self.cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file,
                                            nonce=opened["nonce"])
        self.assertEqual(repeated, opened)
        self.cluster.transfer(3, opened["address"], "5.00")
        self.cluster.transfer(opened["address"], 3, "1.25", key_file=key_file)
        balance = self.run_wallet_command("balance", opened["address"])
        self.assertEqual((balance["final_balance"], balance["pending_balance"], balance["currency"]),
                         ("3.75", "3.75", "USD"))

    def test_equal_concurrent_commands_each_have_their_own_effect(self):
        public_key = run_command("key", "create", self.get_path("custodian.key"))["public_key"]
        self.run_wallet_command("enable-ids", 50)
        openings = [self.cluster.start_command("wallet", "open", registrar=0, public_key=public_key) for _ in range(8)]
        transfers = {recipient: [self.cluster.start_command("transfer", "--from", sender, to=recipient, amount="1.00",
                                                            reference="rent") for _ in range(8)]
                     for sender, recipient in ((50, 51), (58, 59))}
        self.assertEqual(len({opening.wait_for_json()["wallet"] for opening in openings}), 8)
        for recipient, commands in transfers.items():
            height = max(command.wait_for_json()["height"] for command in commands)
            entries = self.run_wallet_command("statement", recipient, to=height)["entries"]
            self.assertEqual([(entry["credit"], entry["reference"]) for entry in entries], 8 * [("1.00", "rent")])
        self.assertEqual(self.run_wallet_command("balance", 58)["mode"], "legacy")

    def test_rotation_keeps_both_keys_and_can_be_repeated(self):
        first_file, second_file = self.get_path("first.key"), self.get_path("second.key")
        refusal = self.cluster.run_command("key", "rotate", wallet=10, new_key_file=self.get_path("absent/new.key"),
                                           expected_exit_code=1)
        self.assert_error(refusal, "file_unwritable")
        rotated = self.cluster.run_command("key", "rotate", wallet=10, new_key_file=first_file)
        repeated = self.cluster.run_command("key", "rotate", wallet=10, new_key_file=first_file)
        self.assertEqual(repeated["public_key"], rotated["public_key"])
        refusal = self.cluster.run_command("key", "rotate", wallet=10, new_key_file=second_file, expected_exit_code=1)
        self.assert_error(refusal, "wrong_key")
        self.assertFalse(second_file.exists())

        run_command("key", "create", second_file)
        rotations = [self.cluster.start_command("key", "rotate", wallet=10, key_file=first_file,
                                                new_key_file=second_file) for _ in range(2)]
        for rotation in rotations:
            rotation.wait_for_json()
        self.assertEqual(run_command("key", "show", first_file)["public_key"], rotated["public_key"])
        self.assert_error(self.cluster.transfer(10, 1, "1", key_file=first_file, expected_exit_code=1), "wrong_key")
        self.cluster.transfer(10, 1, "1", key_file=second_file)
        retired_files = list(self.get_path("second.key.retired").iterdir())
        self.assertEqual([path.stat().st_mode & 0o777 for path in retired_files], [0o600] * 2)
        self.assertIn(rotated["public_key"], [run_command("key", "show", path)["public_key"] for path in retired_files])

    def test_retired_keys_follow_a_symbolic_link_to_the_key_file(self):
        first_file, second_file, link = (self.get_path(name) for name in ("linked.key", "successor.key", "current.key"))
        self.cluster.run_command("key", "rotate", wallet=87, new_key_file=first_file)
        link.symlink_to(first_file)
        self.cluster.run_command("key", "rotate", wallet=87, key_file=link, new_key_file=second_file)
        self.assertEqual(len(list(self.get_path("successor.key.retired").iterdir())), 2)

    def test_repeated_rotation_writes_no_retired_key(self):
        first_file, second_file = self.get_path("restored.key"), self.get_path("latest.key")
        self.cluster.run_command("key", "rotate", wallet=88, new_key_file=first_file)
        self.cluster.run_command("key", "rotate", wallet=88, key_file=first_file, new_key_file=second_file)
        # This returns the wallet to a retired key, as a restore does.
        self.cluster.run_command("key", "rotate", wallet=88, key_file=second_file, new_key_file=first_file)
        directory = self.get_path("latest.key.retired")
        modification_time = directory.stat().st_mtime_ns
        self.cluster.run_command("key", "rotate", wallet=88, key_file=second_file, new_key_file=second_file)
        self.assertEqual(directory.stat().st_mtime_ns, modification_time)
        self.cluster.transfer(88, 89, "1", key_file=second_file)

    def test_statement_lists_debits_credits_and_failures_in_each_format(self):
        first_day = datetime.datetime.now(datetime.timezone.utc).date() - datetime.timedelta(days=1)
        credit = self.cluster.transfer(31, 30, "5.00", reference=b"=1+1".hex().ljust(32, "0"))
        debit = self.cluster.transfer(30, 32, "1.25")
        failure = self.cluster.transfer(30, 32, "9999999", expected_exit_code=1)
        statement = self.run_wallet_command("statement", 30, to=failure["height"])
        self.assertEqual((statement["opening_balance"], statement["closing_balance"]), ("1000000.00", "1000003.75"))
        self.assertEqual([(entry["outcome"], entry["counterparty"], entry.get("debit"), entry.get("credit"))
                          for entry in statement["entries"]],
                         [("applied", 31, None, "5.00"), ("applied", 32, "1.25", None),
                          ("insufficient_funds", 32, None, None)])

        part = self.run_wallet_command("statement", 30, **{"from": credit["height"] + 1, "to": debit["height"]})
        self.assertEqual((part["opening_balance"], part["entries"]), ("1000005.00", statement["entries"][1:2]))
        last_day = statement["entries"][-1]["time"][:10]
        by_date = self.run_wallet_command("statement", 30, **{"from": first_day, "to": last_day})
        self.assertEqual(by_date["entries"], statement["entries"])
        self.assertEqual(self.run_wallet_command("statement", 30, to="2020-01-01")["entries"], [])
        self.assert_error(self.run_wallet_command("statement", 30, to="01/02/2027", expected_exit_code=2),
                          "usage_invalid", "--to")

        latest = self.run_wallet_command("statement", 30, csv=self.get_path("statement.csv"))
        self.assertTrue(latest["is_closing_balance_proven"])
        self.assertEqual(read_csv(self.get_path("statement.csv"))[0]["reference"], "'=1+1")
        text = Command("wallet", "statement", cluster=self.cluster.directory, wallet=30).wait_for_text()
        self.assertRegex(text, r"insufficient_funds +32 +9999999.00 +1000003.75")

    def test_statement_of_a_payout_spans_pages(self):
        row_count = 10_050
        pay_cents(self.cluster, 40, 41, row_count)
        statement = self.run_wallet_command("statement", 40, csv=self.get_path("pages.csv"))
        self.assertEqual(statement["closing_balance"], "999899.50")
        entries = [row for row in read_csv(self.get_path("pages.csv")) if row["kind"] != "enable_ids"]
        self.assertEqual(sorted(entry["reference"] for entry in entries),
                         sorted(f"row-{index}" for index in range(row_count)))

    def test_statement_shows_no_amount_for_an_entry_of_the_former_payout_log(self):
        body = {"transactions": sign_transactions(self.cluster, [(42, 2**63, make_transfer(2**32 - 1, 5))])}
        wait_until("the entry is final", lambda: call_operation(
            self.cluster.get_node("producer-0")["url"], "submitBatch", body,
            wait="final")[1]["results"][0]["status"] == "final")
        self.run_wallet_command("statement", 42, csv=self.get_path("log.csv"))
        [log_entry] = read_csv(self.get_path("log.csv"))
        self.assertEqual((log_entry["kind"], log_entry["amount"]), ("payout_log_entry", ""))

    def test_wallet_with_a_large_nonce_tree_cancels_the_rows_of_a_payout(self):
        rows = [(77, 2048 * index + 1, {"kind": "cancel_nonces", "last_nonce": str(2048 * index + 2046)})
                for index in range(300)]
        body = {"transactions": sign_transactions(self.cluster, rows)}

        def try_batch():
            status, response = call_operation(self.cluster.get_node("producer-0")["url"], "submitBatch", body,
                                              wait="final")
            return status == 200 and all(row["status"] == "final" for row in response["results"])

        wait_until("the nonce tree has 1,200 leaves", try_batch)
        first_nonce = 2**63 + 2**32 + 5
        result = self.run_wallet_command("cancel-nonces", 77, first=first_nonce, last=first_nonce + 999_999)
        self.assertEqual(result["cancelled_nonce_count"], 1_000_000)

    def test_drafted_cancellation_skips_a_used_nonce_in_its_range(self):
        wallet, draft_file = 78, self.get_path("cancellation.json")
        self.cluster.transfer(wallet, 79, "1", nonce=3)
        self.run_wallet_command("cancel-nonces", wallet, first=0, last=9, draft=draft_file)
        self.cluster.run_command("transaction", "sign", draft_file, wallet=wallet, kind="cancel_nonces")
        output = self.cluster.start_command("transaction", "submit", draft_file).wait_for_result()
        with expect_known_failure("a drafted range with a used nonce fails with invalid_fields"):
            self.assertEqual(output.get("outcome"), "cancelled", output)

    def test_cancellation_closes_the_gaps(self):
        for nonce in 3, 9:
            self.cluster.transfer(20, 21, "1", nonce=nonce)
        self.assertEqual(self.run_wallet_command("balance", 20)["nonce_gaps"],
                         [{"first": "0", "last": "2"}, {"first": "4", "last": "8"}])
        self.assertEqual(self.run_wallet_command("status", 20, nonce=5)["status"], "unknown")
        refusal = self.run_wallet_command("cancel-nonces", 20, first=0, last=2**64 - 2, expected_exit_code=2)
        self.assert_error(refusal, "usage_invalid")
        self.assertEqual(self.run_wallet_command("cancel-nonces", 20, first=0, last=9)["cancelled_nonce_count"], 8)
        self.assertEqual(self.run_wallet_command("balance", 20)["next_nonce"], "10")
        self.assertEqual(self.run_wallet_command("status", 20, nonce=5)["status"], "final")
        self.assertEqual(self.run_wallet_command("status", 20, nonce=9)["recipient"], 21)
        self.assertEqual(self.cluster.transfer(20, 21, "1", nonce=5, expected_exit_code=1)["status"], "conflict")
