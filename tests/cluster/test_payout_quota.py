"""A token's quota slows a payout down, and does not fail it."""

from payout_case import PayoutTestCase, make_rows


class PayoutQuotaTest(PayoutTestCase):
    def test_run_outlasts_its_timeout_while_rows_become_final(self):
        token_file = self.get_path("quota.token")
        self.cluster.run_command("token", "issue", accounts=self.sender, submissions_per_second=20, output=token_file)
        # Four producers admit about 1,700 rows within the timeout.
        rows = make_rows(2200)
        self.run_payout(self.write_rows(rows), token_file=token_file, timeout=20)
        self.assert_paid_exactly(rows)
