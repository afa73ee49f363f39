"""Payouts on a chain with a block that no holder has."""

from lost_block_case import LostBlockCase
from payout_case import Row, start_payout

ROWS = [Row("INV-1", 10, 500), Row("INV-2", 11, 600)]


class PayoutLostHistoryTest(LostBlockCase):
    def test_lost_block_neither_stops_new_ids_nor_repeats_its_own(self):
        cluster = self.workspace.start_cluster(producers=5, validators=4,
                                               set="producer.snapshot_interval_transactions=1000")
        for sender in 50, 51:
            cluster.run_command("wallet", "enable-ids", wallet=sender)
        lost_height = int(cluster.transfer(51, 10, "5.00", idempotency_key="INV-1")["height"])
        self.lose_block(cluster, lost_height)

        cluster.transfer(50, 10, "5.00", idempotency_key="INV-1")
        report = start_payout(cluster, 50, ROWS, resume=True).wait_for_json()
        self.assertEqual((report["previously_paid_row_count"], report["paid_row_count"]), (1, 2))
        self.assert_error(start_payout(cluster, 51, ROWS, resume=True, timeout=20).wait_for_json(1), "unavailable")
        start_payout(cluster, 51, ROWS[1:]).wait_for_json()
        for sender in 50, 51:
            self.assertEqual(cluster.run_command("wallet", "balance", wallet=sender)["final_balance"], "999989.00")
