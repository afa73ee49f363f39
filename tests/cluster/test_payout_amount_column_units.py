"""Amount columns whose names state another currency or scale in words."""

from harness import write_csv
from payout_case import PayoutTestCase


class AmountColumnUnitTest(PayoutTestCase):
    def pay_column(self, name):
        """Returns the amount that the recipient of one row of 500 has received."""
        file = write_csv(self.get_path("payout.csv"), ["recipient", name], [(1, "500")])
        self.start_payout(file, column=f"amount={name}").wait_for_result()
        return self.cluster.export_balances()[1] - self.initial_balances[1]

    def test_code_of_another_currency_is_refused(self):
        self.assertEqual(self.pay_column("Amount (PHP)"), 0)

    def test_cents_are_refused(self):
        self.assertEqual(self.pay_column("Amount in cents"), 0)

    def test_name_of_another_currency_is_refused(self):
        received_amount = self.pay_column("Amount in pesos")
        self.assertEqual(received_amount, 0)

    def test_thousands_are_refused(self):
        received_amount = self.pay_column("Amount in thousands")
        self.assertEqual(received_amount, 0)
