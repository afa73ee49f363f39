"""Every disk of a cluster is lost, and it is restored from one object store."""

import shutil

from object_store_case import ObjectStoreTestCase
from object_stores import write_stores_file


class ObjectRestoreTest(ObjectStoreTestCase):
    def setUp(self):
        self.start_servers(1)
        write_stores_file(self.stores_file, self.servers)
        self.create_cluster(["producer-0", "producer-1"],
                            set=["producer.snapshot_interval_transactions=1", "producer.id_buffer_mib=0"])
        self.cluster.start()

    def restore_cluster(self, **options):
        for node in self.cluster.list_nodes():
            self.cluster.kill_node(node["name"])
        shutil.rmtree(self.get_path("backup"), ignore_errors=True)
        backup = self.download_backup(**options)
        self.assertTrue(backup["complete"], backup)
        self.restore_holders()
        self.recover_cluster()
        return backup

    def test_restore_has_the_shipped_payments_snapshots_and_handovers(self):
        self.cluster.run_command("cluster", "add", "validator")
        payment = self.assert_payment_applies(self.cluster, idempotency_key="first")
        self.wait_until_shipped(payment["height"], field="snapshot_height")
        self.wait_until_shipped(self.assert_payment_applies(self.cluster)["height"])
        balances = self.cluster.export_balances()
        # curl expands the range. These keys fill the first page of the listing.
        self.servers[0].write_object(f"{self.key_root}snapshots/lists/0-[1-1000]", b"x")
        backup = self.restore_cluster()
        self.assertEqual(backup["epoch"], 1)
        self.assertGreaterEqual(backup["snapshot_height"], payment["height"])
        self.assertTrue(list(self.get_path("backup").glob("data/snapshots/*.pages")))
        self.assertEqual(self.assert_payment_applies(self.cluster, idempotency_key="first")["height"],
                         payment["height"])
        self.assertEqual(self.cluster.export_balances(), balances)
        self.assert_audit_passes(self.cluster)

    def test_restore_to_a_height_starts_a_branch_beside_the_lost_chain(self):
        kept_height = self.assert_payment_applies(self.cluster)["height"]
        balances = self.cluster.export_balances()
        self.cluster.transfer(3, 4, "77.00")
        self.cluster.run_command("bench", rate=100, seconds=2)
        self.wait_until_shipped(self.get_number("producer-0", "finalized_height"))
        lost_head = self.restore_cluster(height=kept_height)["head"]
        self.assertEqual(self.cluster.export_balances(), balances)

        self.wait_until_shipped(self.assert_payment_applies(self.cluster)["height"])
        balances = self.cluster.export_balances()
        backup = self.restore_cluster()
        self.assertIn({"head": lost_head, "generation": 0}, backup["other_heads"])
        self.assertEqual(self.cluster.export_balances(), balances)
        self.assert_audit_passes(self.cluster)
        lost_chain = self.download_backup("lost-chain", head=lost_head)
        self.assertTrue(lost_chain["complete"])
        self.assertGreater(lost_chain["final_height"], kept_height)
