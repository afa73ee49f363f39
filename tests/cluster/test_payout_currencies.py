"""Payouts in currencies with no, three and four decimals."""

import openpyxl

from harness import DEFAULT_BALANCE, ClusterTestCase, run_command


class PayoutCurrencyTest(ClusterTestCase):
    def run_payout(self, cluster, rows, currency, total, **options):
        self.get_path("payout.csv").write_text("id;recipient;amount\n" + rows)
        return cluster.run_command("payout", self.get_path("payout.csv"), "--from", 1, currency=currency, total=total,
                                   count=rows.count("\n"), plain_ids=True, results=self.get_path("results.csv"),
                                   **options)

    def test_currency_without_decimals(self):
        cluster = self.workspace.start_cluster(currencies="JPY:0", account_mode="ids")
        self.assert_error(self.run_payout(cluster, "a;2;12.5\n", "JPY", 12, expected_exit_code=1), "amount_invalid",
                          "line 2")
        self.assertEqual(self.run_payout(cluster, "a;2;¥1,200\nb;3;7\n", "JPY", 1207)["total_amount"], "1207")
        self.assertEqual(cluster.export_balances()[2], DEFAULT_BALANCE + 1200)

    def test_numbered_copy_of_a_workbook_pays_only_amounts_that_kept_every_decimal(self):
        cluster = self.workspace.start_cluster(currencies="CLF:4", account_mode="ids")
        outputs = []
        for amount, expected_exit_code in (123456789012.5, 1), (0.25, 0):
            workbook = openpyxl.Workbook()
            for cells in ["recipient", "amount"], [2, amount]:
                workbook.active.append(cells)
            workbook.save(self.get_path("rows.xlsx"))
            copy = self.get_path(f"copy-{amount}.csv")
            run_command("payout", "add-ids", self.get_path("rows.xlsx"), prefix="a-", output=copy)
            outputs.append(cluster.run_command("payout", copy, "--from", 1, currency="CLF", total=amount, count=1,
                                               plain_ids=True, results=self.get_path("results.csv"),
                                               expected_exit_code=expected_exit_code))
        self.assert_error(outputs[0], "amount_invalid", "rounded the amounts to 3 decimals")
        self.assertEqual(cluster.export_balances()[2], DEFAULT_BALANCE + 2500)

    def test_three_decimals_and_a_recipient_in_another_currency(self):
        cluster = self.workspace.start_cluster(currencies="KWD:3,EUR:2", account_mode="ids")
        self.assert_error(cluster.start(currencies="KWD:2,EUR:2", expected_exit_code=1), "cluster_mismatch")
        public_key = run_command("key", "create", self.get_path("owner.key"))["public_key"]
        other = cluster.run_command("wallet", "open", registrar=0, public_key=public_key, currency="EUR")["address"]
        self.assert_error(self.run_payout(cluster, f"a;2;1\nb;{other};1\n", "KWD", 2, expected_exit_code=1),
                          "currency_mismatch", "line 3")
        self.assert_error(self.run_payout(cluster, "a;2;1,234\nb;3;1.234\n", "KWD", "1235.234", expected_exit_code=1),
                          "amount_invalid", "ambiguous")
        self.assertEqual(self.run_payout(cluster, "a;2;1,234\n", "KWD", "1.234")["total_amount"], "1.234")
        self.assertEqual(cluster.export_balances()[2], DEFAULT_BALANCE + 1234)
