"""The verification of the payout cache does not exhaust a small query quota."""

from known_failure import expect_known_failure
from payout_case import PayoutTestCase


class PayoutCacheQueryQuotaTest(PayoutTestCase):
    def test_consecutive_payouts_of_one_row_fit_the_quota(self):
        self.run_payout(self.write_rows([(1, 1, "INV-1")]))
        token_file = self.get_path("quota.token")
        self.cluster.run_command("token", "issue", accounts=self.sender, queries_per_second=2, output=token_file)
        for index in range(2, 6):
            file = self.write_rows([(index, index, f"INV-{index}")])
            result = self.start_payout(file, token_file=token_file, timeout=10).wait_for_result()
            if not result["ok"]:
                break
        with expect_known_failure("each cache anchor costs about 100 units of a producer's query quota"):
            self.assertIsNone(result.get("error"))
