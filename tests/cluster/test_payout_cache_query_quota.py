"""The verification of the payout cache does not exhaust a small query quota."""

from payout_case import PayoutTestCase


class PayoutCacheQueryQuotaTest(PayoutTestCase):
    def pay_under_quota(self, queries_per_second, **options):
        rows = [(index, index, f"INV-{index}") for index in range(1, 6)]
        self.run_payout(self.write_rows(rows[:1]))
        token_file = self.get_path(f"quota-{self.sender}.token")
        self.cluster.run_command("token", "issue", accounts=self.sender, queries_per_second=queries_per_second,
                                 output=token_file)
        for row in rows[1:]:
            self.run_payout(self.write_rows([row]), token_file=token_file, **options)
        self.assert_paid_exactly(rows)

    def test_consecutive_payouts_of_one_row_fit_the_quota(self):
        self.pay_under_quota(2, timeout=10)

    def test_consecutive_payouts_of_one_row_fit_the_smallest_quota(self):
        self.pay_under_quota(1, timeout=30)
