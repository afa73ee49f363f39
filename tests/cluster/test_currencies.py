"""The commands for currencies, supply, atomic transfers and freezing."""

import json
import shutil

from api_client import call_operation
from currency_case import LEG_COLUMNS, CurrencyCase
from harness import SMALL_CLUSTER, run_command, wait_until


class CurrencyTest(CurrencyCase):
    shared_cluster_options = SMALL_CLUSTER

    def test_exchange_applies_all_legs_once_or_none(self):
        key_file, provider, recipient = self.open_wallets("JPY:0", "20000")
        legs = self.write_legs([[10, 11, "100.00"], [provider, recipient, "15 000"], [10, 12, "1.50"]])
        self.assert_error(self.run_command("transfer", legs=legs, expected_exit_code=1), "wrong_key", str(provider))
        receipt_file = self.get_path("exchange-receipt.json")
        paid = self.run_command("transfer", legs=legs, key_file=key_file, receipt=receipt_file)
        repeated = self.run_command("transfer", legs=legs, key_file=key_file, idempotency_key=paid["idempotency_key"])
        self.assertEqual(repeated, paid)
        self.assertEqual(self.cluster.verify_receipt(receipt_file)["operation"], paid["operation"])
        failed = self.run_command("transfer", legs=legs, key_file=key_file, expected_exit_code=1)
        self.assertEqual(failed["outcome"], "insufficient_funds")
        self.assertEqual([self.get_balance(wallet) for wallet in (10, 12, recipient)],
                         ["999898.50", "1000001.50", "15000"])
        entries = self.run_command("wallet", "statement", wallet=provider)["entries"]
        self.assertEqual([(entry["kind"], entry["outcome"], entry.get("debit", "")) for entry in entries[1:]],
                         [("issue", "applied", ""), ("atomic_transfer", "applied", "15000"),
                          ("atomic_transfer", "insufficient_funds", "")])
        url = self.cluster.get_node("producer-0")["url"]
        self.assertEqual(call_operation(url, "getStatement", id=provider)[1]["closing_balance"], "5000")

    def test_supply_is_issued_less_redeemed(self):
        key_file, wallet, other = self.open_wallets("KWD:3", "10.125")
        self.cluster.transfer(wallet, other, "0.005", key_file=key_file)
        refusal = self.run_command("supply", "redeem", wallet=wallet, amount="4", expected_exit_code=1)
        self.assert_error(refusal, "wrong_key")
        self.run_command("supply", "redeem", wallet=wallet, amount="4", key_file=key_file)
        failed = self.run_command("supply", "issue", wallet=wallet, amount="4", issuer=1, expected_exit_code=1)
        self.assertEqual(failed["outcome"], "not_issuer")
        self.assertEqual(self.run_command("supply", "show")["supply"]["KWD"], "6.125")
        self.assertEqual(self.assert_audit_passes(self.cluster)["supply"]["KWD"], "6125")

    def test_frozen_wallet_neither_pays_nor_is_paid(self):
        commands = [self.cluster.start_command("wallet", "freeze", wallet=20) for _ in range(3)]
        self.assertEqual(sorted(command.wait_for_json()["outcome"] for command in commands),
                         ["applied", "unchanged", "unchanged"])
        self.assertTrue(self.run_command("wallet", "balance", wallet=20)["is_frozen"])
        self.assertEqual(self.cluster.transfer(20, 21, "1", expected_exit_code=1)["outcome"], "sender_frozen")
        self.assertEqual(self.cluster.transfer(21, 20, "1", expected_exit_code=1)["outcome"], "recipient_frozen")
        self.assertEqual(self.run_command("wallet", "unfreeze", wallet=20)["outcome"], "applied")
        self.assertEqual(self.cluster.transfer(20, 21, "1")["outcome"], "applied")

    def test_parties_sign_copies_of_a_draft(self):
        draft, copy = self.get_path("draft.json"), self.get_path("copy.json")
        legs = self.write_legs([[30, 31, "1.00"], [31, 32, "2.00"], [32, 33, "4.00"]])
        review = self.run_command("transfer", legs=legs, idempotency_key="deal", draft=draft)
        self.assertEqual(review["missing_signers"], [31, 32, 30])
        self.assertEqual(review["postings"][1], "2.00 USD from wallet 31 to wallet 32")
        shutil.copy(draft, copy)
        sign = "transaction", "sign", "--idempotency-key", "deal"
        self.assert_error(self.run_command(*sign, draft, wallet=33, expected_exit_code=1), "not_a_signer")
        self.run_command(*sign, draft, wallet=31, digest=review["digest"])
        self.run_command(*sign, copy, wallet=32, offline=True)
        self.assert_error(self.run_command("transaction", "submit", draft, expected_exit_code=1), "signature_missing")
        self.cluster.transfer(30, 34, "1")
        self.run_command(*sign, draft, copy, wallet=30)
        self.assertEqual(self.run_command("transaction", "submit", draft),
                         self.run_command("transaction", "submit", draft))
        self.assertEqual(self.get_balance(33), "1000004.00")
        edited = json.loads(copy.read_text())
        edited["transaction"]["operation"]["legs"][2]["amount"] = "500"
        copy.write_text(json.dumps(edited))
        self.assert_error(self.run_command("transaction", "review", copy, expected_exit_code=1), "signature_invalid")

    def test_governance_signs_a_registry_change_that_applies_once(self):
        change = self.get_path("change.json")
        refusal = self.run_command("registry", "draft", change, add_registrar=9999, expected_exit_code=1)
        self.assert_error(refusal, "unknown_account")
        self.run_command("registry", "draft", change, add_currency="EUR:2", add_issuer="EUR:40", add_registrar=41)
        submit = ["registry", "submit", change, "--from", 42]
        self.assert_error(self.run_command(*submit, expected_exit_code=1), "governance_unauthorized")
        self.run_command("registry", "sign", change, key_file=self.cluster.directory / "governance.key")
        self.assertIn("wallet 40 becomes issuer of EUR", self.run_command("registry", "review", change)["effects"])
        self.assertEqual(self.run_command(*submit)["outcome"], "applied")
        self.assert_error(self.run_command(*submit, expected_exit_code=1), "change_stale")
        public_key = run_command("key", "create", self.get_path("euro.key"))["public_key"]
        wallet = self.run_command("wallet", "open", registrar=41, public_key=public_key, currency="EUR")["wallet"]
        self.assertEqual(self.run_command("supply", "issue", wallet=wallet, amount="3")["sender"], 40)

    def test_failed_registry_change_cannot_be_replayed(self):
        change = self.get_path("failing-change.json")
        public_key = run_command("key", "create", self.get_path("next.key"))["public_key"]
        last_wallet = self.run_command("wallet", "open", registrar=0, public_key=public_key, currency="USD")["wallet"]
        self.run_command("registry", "draft", change, add_issuer=f"USD:{last_wallet}")
        edited = json.loads(change.read_text())
        edited["registry_change"]["delta"]["grants"][0]["account_id"] += 1
        change.write_text(json.dumps(edited))
        self.run_command("registry", "sign", change, key_file=self.cluster.directory / "governance.key")
        submit = ["registry", "submit", change, "--from", 43]
        self.assertEqual(self.run_command(*submit, expected_exit_code=1)["outcome"], "unknown_account")
        self.run_command("wallet", "open", registrar=0, public_key=public_key, currency="USD")
        self.assert_error(self.run_command(*submit, expected_exit_code=1), "change_stale")

    def test_load_with_exchanges_applies_over_both_protocols(self):
        for protocol in ("binary", "http"):
            report = self.run_command("bench", rate=300, seconds=1, wallets=8, exchange_every=3, protocol=protocol)
            self.assertEqual(report["outcomes"], {"applied": 300})
        entries = self.run_command("wallet", "statement", wallet=1)["entries"]
        self.assertEqual(sum(entry["kind"] == "atomic_transfer" for entry in entries), 200)

    def test_bad_legs_name_their_cause(self):
        cases = [(LEG_COLUMNS, 17 * [[50, 51, "1"]], "too_many_legs"), (LEG_COLUMNS, [], "csv_invalid"),
                 (LEG_COLUMNS, [[50, 51, "1"], [50, 51, "0"]], "amount_invalid"),
                 (LEG_COLUMNS, [[50, 51, "1.005"]], "amount_invalid"),
                 (LEG_COLUMNS, [[50, "bob", "1"]], "address_invalid"),
                 ([*LEG_COLUMNS, "note"], [[50, 51, "1", "250.00"]], "column_unknown"),
                 ([*LEG_COLUMNS, "Currency"], [[50, 51, "1", "eur"]], "currency_mismatch")]
        for columns, rows, code in cases:
            with self.subTest(rows=rows):
                legs = self.write_legs(rows, columns)
                self.assert_error(self.run_command("transfer", legs=legs, expected_exit_code=1), code)
        self.assertEqual(self.get_balance(50), "1000000.00")

    def test_legs_with_a_title_are_refused(self):
        legs = self.get_path("titled.csv")
        for title, exit_code in (("Amounts in PHP", 1), ("", 0)):
            legs.write_text(f"{title}\nsender,recipient,amount\n52,53,100\n")
            self.run_command("transfer", legs=legs, expected_exit_code=exit_code)
        self.assertEqual(self.get_balance(53), "1000100.00")

    def test_statement_lists_every_counterparty(self):
        self.run_command("transfer", legs=self.write_legs([[54, 56, "5000"], [54, 55, "1.50"]]))
        for wallet, expected in ((54, (None, [55, 56])), (55, (54, [54]))):
            [entry] = self.run_command("wallet", "statement", wallet=wallet)["entries"]
            self.assertEqual((entry.get("counterparty"), entry.get("counterparties")), expected)


class StoredCurrencyTest(CurrencyCase):
    def test_snapshots_have_the_registry(self):
        self.cluster = self.workspace.start_cluster(set="producer.snapshot_interval_transactions=40")
        recipient, height = self.use_every_kind()
        for node in self.cluster.list_nodes("producer"):
            directory = self.cluster.directory / node["data_directory"] / "snapshots"
            wait_until("a later snapshot exists",
                       lambda: any(int(path.stem) > height for path in directory.glob("*.snapshot")))
        self.cluster.stop()
        self.cluster.start()
        self.assert_state_is_kept(recipient)
        self.assertNotIn("skipping the snapshot", (self.cluster.directory / "logs/producer-0.log").read_text())
