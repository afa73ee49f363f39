"""Payouts to a recipient that has many used nonce ranges, as one draft for each deal leaves them."""

from api_client import call_operation, make_transfer, sign_transactions
from harness import wait_until
from payout_case import PayoutTestCase, Row

FIRST_DRAFT_NONCE = 3 << 62
DRAFT_COUNT = 600
ROW_COUNT = 1000


class BusyRecipientTest(PayoutTestCase):
    shared_cluster_options = {**PayoutTestCase.shared_cluster_options, "account_mode": "legacy"}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.run_command("registry", "apply", add_currency="PHP:2")
        rows = [(1, FIRST_DRAFT_NONCE + 6000 * index, make_transfer(1, 1)) for index in range(DRAFT_COUNT)]
        batch = {"transactions": sign_transactions(cls.cluster, rows)}
        url = cls.cluster.get_node("producer-0")["url"]
        wait_until("all transfers are final", lambda: all(
            row["status"] == "final" for row in call_operation(url, "submitBatch", batch, wait="final")[1]["results"]))

    def pay_invoices(self, recipient):
        self.run_wallet_command("enable-ids")
        rows = [Row(f"INV-{index}", recipient, 1 + index) for index in range(ROW_COUNT)]
        return self.start_payout(rows).wait_for_result()

    def test_recipient_without_nonce_ranges_is_paid(self):
        self.assertTrue(self.pay_invoices(2)["ok"])

    def test_recipient_with_many_nonce_ranges_is_paid(self):
        result = self.pay_invoices(1)
        self.assertTrue(result["ok"], result)
