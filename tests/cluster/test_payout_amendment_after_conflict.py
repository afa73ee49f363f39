"""A nonce conflict in a payout's first batch does not prevent its amendment."""

from api_client import call_operation, make_transfer, sign_transactions
from harness import DEFAULT_BALANCE, wait_until
from payout_case import ROW_FIRST_NONCE, PayoutTestCase, wait_for_final_status

SALARIES = [(1, 100, "salary"), (2, 200, "salary"), (3, 300, "salary")]


class AmendmentAfterConflictTest(PayoutTestCase):
    def submit_failing_transfer(self, nonce):
        transactions = sign_transactions(self.cluster, [(self.sender, nonce, make_transfer(9, 2 * DEFAULT_BALANCE))])
        url = self.cluster.get_node("producer-0")["url"]
        wait_until("the transfer is final", lambda: call_operation(
            url, "submitBatch", {"transactions": transactions}, wait="final")[1]["results"][0]["status"] == "final")
        wait_for_final_status(self.cluster, self.sender, nonce)

    def test_added_row_may_equal_a_payment_of_the_predecessor(self):
        self.run_payout(self.write_rows(SALARIES), name="january")
        options = {"name": "february", "after": "january"}
        file = self.write_rows(SALARIES[:2])
        self.register_file(file, **options)
        self.submit_failing_transfer(ROW_FIRST_NONCE + len(SALARIES))
        self.run_payout(file, **options)
        self.assert_paid_exactly(SALARIES + SALARIES[:2])
        self.run_payout(self.write_rows(SALARIES), amend=True, **options)
        self.assert_paid_exactly(2 * SALARIES)
