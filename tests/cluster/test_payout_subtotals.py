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
