"""Totals rows that sum only their own group."""

from payout_case import PayoutTestCase

FIRST_GROUP = [(1, 100, "INV-1"), (1, 50, "INV-2")]
SECOND_GROUP = [(2, 20, "INV-3"), (2, 30, "INV-4")]
FIRST_SUBTOTAL = (1, 150, "Subtotal")
SECOND_SUBTOTAL = (2, 50, "Subtotal")


class SubtotalTest(PayoutTestCase):
    def test_subtotal_of_the_first_group_is_refused(self):
        self.assert_error(self.run_payout(self.write_rows(FIRST_GROUP + [FIRST_SUBTOTAL] + SECOND_GROUP), 1),
                          "totals_row", "line 4")

    def test_every_subtotal_is_listed(self):
        rows = FIRST_GROUP + [FIRST_SUBTOTAL] + SECOND_GROUP + [SECOND_SUBTOTAL]
        message = self.run_payout(self.write_rows(rows), 1)["error"]["message"]
        self.assertIn("line 7", message)

    def test_subtotal_of_the_second_group_is_not_paid(self):
        self.start_payout(self.write_rows(FIRST_GROUP + SECOND_GROUP + [SECOND_SUBTOTAL])).wait_for_result()
        received_amount = self.cluster.export_balances()[2] - self.initial_balances[2]
        self.assertEqual(received_amount, 0)

    def test_total_in_an_unknown_language_is_refused(self):
        for rows in FIRST_GROUP + [(1, 150, "合计")], FIRST_GROUP + SECOND_GROUP + [(4, 200, "Итого")]:
            self.assert_error(self.run_payout(self.write_rows(rows), 1), "totals_row", f"line {len(rows) + 1}")

    def test_compound_label_is_refused(self):
        for label in "Totalt", "Totalbetrag", "GrandTotalUSD", "SUMA":
            self.assert_error(self.run_payout(self.write_rows(FIRST_GROUP + [(9, 150, label)]), 1), "totals_row")

    def test_label_in_every_row_hides_no_other_label(self):
        path = self.get_path("labels.csv")
        path.write_text("reference,recipient,amount,supplier\nINV-1,1,1.00,Total Wine\nAcme Total,1,1.00,Total Wine\n")
        self.assert_error(self.run_payout(path, 1), "totals_row", "Acme Total")

    def test_payment_line_admits_only_its_row(self):
        rows = FIRST_GROUP + [(1, 150, "Deposit")]
        self.assert_error(self.run_payout(self.write_rows(rows + SECOND_GROUP + [SECOND_SUBTOTAL]), 1, payment_line=4),
                          "totals_row", "1 invalid row")
        self.run_payout(self.write_rows(rows), payment_line=4)
        self.assert_paid_exactly(rows)
