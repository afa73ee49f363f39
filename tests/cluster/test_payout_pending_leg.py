"""A pending atomic transfer that changes neither the balance nor the nonces of a wallet that it debits."""

from api_client import call_operation, sign_transactions
from deal_case import make_cosignatures, post_transaction
from harness import poll_until, send_http_request, wait_until
from payout_case import ROW_FIRST_NONCE, PayoutTestCase

ROWS = [(1, 10_000, "INV-1")]
FUNDING_WALLET = 9


class PendingLegTest(PayoutTestCase):
    def continue_payout_beside_pending_leg(self, funding_amount):
        """Returns the amount that the recipient has received from the leg and the continued payout."""
        file = self.write_rows(ROWS)
        self.register_file(file)
        legs = [{"sender": FUNDING_WALLET, "recipient": self.sender, "amount": str(funding_amount)},
                {"sender": self.sender, "recipient": 1, "amount": "10000"}]
        operation = {"kind": "atomic_transfer", "legs": legs, "reference": b"INV-1".ljust(16, b"\0").hex(),
                     "cosignatures": make_cosignatures([self.sender])}
        transaction, = sign_transactions(self.cluster, [(FUNDING_WALLET, self.sender, operation)])
        with self.pause_finality():
            call_operation(self.cluster.get_node("producer-0")["url"], "submitTransaction", transaction)
            wait_until("the atomic transfer is pending",
                       lambda: all(send_http_request(f"{node['url']}/v1/transactions/{FUNDING_WALLET}/{self.sender}")[1]
                                   .get("status") == "pending" for node in self.cluster.list_nodes("producer")))
            payout = self.start_payout(file)
            poll_until(lambda: self.get_nonce_status(ROW_FIRST_NONCE) == "pending", 5)
        post_transaction(self.cluster, transaction)
        self.assert_error(payout.wait_for_json(1), "payout_similar", f"of wallet {FUNDING_WALLET}")
        return self.cluster.export_balances()[1] - self.initial_balances[1]

    def test_pending_leg_with_a_net_change_is_compared(self):
        self.assertEqual(self.continue_payout_beside_pending_leg(10_001), 10_000)

    def test_pending_leg_without_a_net_change_is_compared(self):
        received_amount = self.continue_payout_beside_pending_leg(10_000)
        self.assertEqual(received_amount, 10_000)
