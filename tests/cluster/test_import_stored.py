"""Imports the payouts and deals that versions 0.1.0, 0.2.0 and 0.2.1 wrote, and repeats them with keys."""

import json
import tarfile

import write_stored_imports as stored
from currency_case import LEG_COLUMNS
from harness import ClusterTestCase, write_csv
from import_case import import_wallet, try_import, write_payout_arguments
from payout_case import Row, issue_token, read_csv, start_payout
from write_stored_payouts import PAYOUT_ARCHIVE, PAYOUTS


class StoredImportTest(ClusterTestCase):
    def start_stored_cluster(self, archive_path):
        with tarfile.open(archive_path) as archive:
            archive.extractall(self.workspace.directory)
        self.cluster = self.workspace.add_cluster()
        # An extracted voting record counts as a copy.
        self.cluster.run_command("cluster", "recover", allow_payments=True, accept="witnesses_missing")
        self.cluster.start()
        self.stored_balances = json.loads((self.cluster.directory / "expected.json").read_text())["balances"]

    def fetch_debit(self, wallet):
        """Returns the decrease of the balance since the archive was written."""
        return self.stored_balances[str(wallet)] - self.cluster.export_balances()[wallet]

    def import_payouts(self, wallet, files, **options):
        return import_wallet(self.cluster, wallet, **write_payout_arguments(self.cluster, files), **options)

    def assert_refused(self, wallet, files, code, message_part, **options):
        output = try_import(self.cluster, wallet, **write_payout_arguments(self.cluster, files), **options)
        self.assert_error(output, code, message_part)
        self.assertEqual(output["mode"], "legacy")

    def assert_resume_pays(self, wallet, rows, due_rows, name="payout"):
        earlier_debit = self.fetch_debit(wallet)
        report = start_payout(self.cluster, wallet, rows, name, resume=True).wait_for_json()
        self.assertEqual((report["previously_paid_row_count"], report["paid_row_count"]),
                         (len(rows) - len(due_rows), len(rows)))
        self.assertEqual(self.fetch_debit(wallet) - earlier_debit, sum(row.amount for row in due_rows))

    def test_payouts_of_versions_010_and_020_are_paid_once(self):
        self.start_stored_cluster(PAYOUT_ARCHIVE)
        rows = [Row("INV-1", 1, 100_100, "INV-1"), Row("INV-2", 2, 100_200, "INV-2")]
        for wallet, (_, old_options, is_interrupted) in PAYOUTS.items():
            with self.subTest(wallet=wallet):
                options, due_rows = {}, rows if is_interrupted else []
                if "skip_paid" in old_options:
                    # The log does not show that a transfer has paid the first row.
                    self.assert_refused(wallet, {1: rows}, "import_ambiguous", 'id "INV-1" equals nonce')
                    options["keys"] = write_csv(self.get_path("keys.csv"), ["key", "reference"], [["INV-1"] * 2])
                    due_rows = due_rows[1:]
                self.import_payouts(wallet, {1: rows}, **options)
                self.assert_resume_pays(wallet, rows, due_rows)
        self.assert_audit_passes(self.cluster)

    def test_payouts_and_deals_of_version_021_are_paid_once(self):
        self.start_stored_cluster(stored.IMPORT_ARCHIVE)
        for check in (self.check_monthly_files, self.check_killed_run, self.check_retry, self.check_amendment,
                      self.check_skipped_rows, self.check_exchange, self.check_redemption):
            with self.subTest(check.__name__):
                check()
        self.assert_audit_passes(self.cluster)

    def check_monthly_files(self):
        wallet = stored.MONTHLY
        january, february, march = ([row._replace(key=f"2027-{month}/{row.key}") for row in stored.ROWS]
                                    for month in ("01", "02", "03"))
        payouts = try_import(self.cluster, wallet, dry_run=True)["payouts"]
        self.assertEqual([(payout["number"], payout["row_count"], payout["paid_row_count"], payout["paid_amount"])
                          for payout in payouts], [(1, 3, 3, "3000.06"), (2, 3, 2, "2000.03")])
        first_time, second_time = (payout["time"] for payout in payouts)
        self.assert_refused(wallet, {2: january, 1: february}, "import_ambiguous", "fit both payout")
        self.assert_refused(wallet, {f"2@{first_time}": january, f"1@{second_time}": february}, "payout_mismatch",
                            "first ran at")
        self.assert_refused(wallet, {f"1@{first_time[:4]}": january, "2@20": february}, "import_ambiguous", "fit both")
        self.assert_refused(wallet, {2: february}, "import_ambiguous", "in payout 1")
        self.assert_refused(wallet, {None: march}, "import_ambiguous", "in payout 1")
        self.assert_refused(wallet, {1: january, 2: january}, "payout_mismatch", "payout 2 has paid 1000.01")
        self.assert_refused(wallet, {3: march}, "payout_mismatch", "has 2 payouts")
        report = try_import(self.cluster, wallet, dry_run=True, allow_repeats=True, unmatched=self.get_path("rest.csv"),
                            **write_payout_arguments(self.cluster, {f"2@{second_time}": february}))
        self.assertEqual((report["paid_key_count"], report["unused_key_count"]), (2, 1))
        self.assertEqual([row["reference"] for row in read_csv(self.get_path("rest.csv")) if row["payout"] == "1"],
                         ["INV-1", "INV-2", "INV-3"])

        self.import_payouts(wallet, {f"1@{first_time}": january, f"2@{second_time}": february[::-1]})
        self.assert_resume_pays(wallet, january, [], "january")
        self.assert_resume_pays(wallet, february, february[2:], "february")
        self.assert_resume_pays(wallet, march, march, "march")

    def check_killed_run(self):
        wallet, rows = stored.KILLED, stored.EQUAL_ROWS
        paid_count = self.import_payouts(wallet, {1: rows})["paid_key_count"]
        self.assertTrue(30 <= paid_count < len(rows), paid_count)
        start_payout(self.cluster, wallet, rows, resume=True).wait_for_json()
        entries = self.cluster.run_command("wallet", "statement", wallet=wallet)["entries"]
        self.assertEqual(sum(entry.get("debit") == "1000.00" for entry in entries), len(rows))

    def check_retry(self):
        self.import_payouts(stored.RETRIED, {1: stored.ROWS})
        self.assert_resume_pays(stored.RETRIED, stored.ROWS, [])

    def check_amendment(self):
        wallet, rows = stored.AMENDED, stored.AMENDED_ROWS
        self.assert_refused(wallet, {1: stored.ROWS}, "payout_mismatch", '"INV-4"')
        self.import_payouts(wallet, {1: rows})
        self.assert_resume_pays(wallet, rows, [rows[2]])

    def check_skipped_rows(self):
        rows = stored.ROWS
        self.import_payouts(stored.SKIPPED, {1: rows})
        self.assert_resume_pays(stored.SKIPPED, rows, [])
        self.assert_refused(stored.UNLOGGED, {None: rows}, "import_ambiguous", 'id "INV-1" equals nonce')
        self.assert_refused(stored.SKIPPED_LEG, {1: rows}, "import_ambiguous", "remove the row", allow_repeats=True)
        self.import_payouts(stored.SKIPPED_LEG, {1: rows[1:]})
        self.assert_resume_pays(stored.SKIPPED_LEG, rows[1:], [])

    def import_deal(self, wallets, key):
        keys = write_csv(self.get_path("deals.csv"), ["key", "reference"], [[key, key]])
        for wallet in wallets:
            token_file = issue_token(self.cluster, f"wallet-{wallet}", accounts=wallet)
            self.assertEqual(import_wallet(self.cluster, wallet, keys=keys, token_file=token_file)["paid_key_count"], 1)

    def check_exchange(self):
        # The exchange leaves both balances unchanged.
        self.import_deal([stored.BUYER, stored.SELLER], "deal-1")
        legs = write_csv(self.get_path("legs.csv"), LEG_COLUMNS, stored.LEGS)
        for sender in stored.BUYER, stored.SELLER:
            repeat = self.cluster.run_command("transfer", "--from", sender, legs=legs, reference="deal-1",
                                              idempotency_key="deal-1")
            self.assertEqual(repeat["outcome"], "applied")
        entries = self.cluster.run_command("wallet", "statement", wallet=stored.SELLER)["entries"]
        self.assertEqual(sum(entry.get("reference") == "deal-1" for entry in entries), 1)

    def check_redemption(self):
        self.import_deal([0, stored.REDEEMED], "wire-1")
        repeat = self.cluster.run_command("supply", "redeem", wallet=stored.REDEEMED, amount="1000.00",
                                          reference="wire-1", idempotency_key="wire-1")
        self.assertEqual((repeat["outcome"], self.fetch_debit(stored.REDEEMED)), ("applied", 0))
