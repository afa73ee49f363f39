"""Shipping on a chain with a block that every holder lost before any store had it."""

from harness import wait_until
from lost_block_case import LostBlockCase
from object_store_case import ObjectStoreTestCase
from object_stores import write_stores_file


class ObjectGapTest(ObjectStoreTestCase, LostBlockCase):
    def test_payments_after_a_lost_block_survive_the_loss_of_every_disk(self):
        self.start_servers(1)
        write_stores_file(self.stores_file, self.servers)
        self.create_cluster(["producer-0"], set="producer.snapshot_interval_transactions=1000")
        self.servers[0].kill()
        self.cluster.start()
        lost_height = self.assert_payment_applies(self.cluster)["height"]
        self.lose_block(self.cluster, lost_height)
        height = self.assert_payment_applies(self.cluster, idempotency_key="invoice-1")["height"]
        self.servers[0].start_empty()
        self.wait_until_shipped(height)
        self.wait_until_shipped(lost_height + 1, field="snapshot_height")
        self.assertIn("store0", wait_until("the gap is reported", lambda: self.fetch_findings().get("objects_damaged")))

        self.cluster.stop()
        backup = self.download_backup(expected_exit_code=1)
        self.assertEqual((backup["complete"], backup["missing_blocks"]), (False, 1))
        self.restore_holders()
        self.recover_cluster()
        self.assertEqual(self.assert_payment_applies(self.cluster, idempotency_key="invoice-1")["height"], height)
