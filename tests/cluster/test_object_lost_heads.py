"""Downloads from a store that has lost its newest head, and further objects."""

from object_store_case import ObjectStoreTestCase
from object_stores import write_stores_file

SHIPPER = "producer-0"


class LostHeadTest(ObjectStoreTestCase):
    def setUp(self):
        self.start_servers(1)
        write_stores_file(self.stores_file, self.servers)
        self.create_cluster([SHIPPER])
        self.cluster.start()
        self.ship_payment()

    def ship_payment(self, **options):
        height = self.assert_payment_applies(self.cluster, **options)["height"]
        self.wait_until_shipped(height)
        return height

    def list_keys(self, *directory_names):
        return {key for name in directory_names for key in self.servers[0].list_keys(f"{self.key_root}{name}/")}

    def delete_objects(self, keys):
        for key in keys:
            self.servers[0].send_request("DELETE", "/" + key)

    def test_blocks_without_their_headers_are_restored(self):
        self.cluster.kill_node(SHIPPER)
        earlier_keys = self.list_keys("heads", "headers")
        self.cluster.restart_node(SHIPPER)
        self.cluster.run_command("cluster", "add", "validator")
        height = self.ship_payment(idempotency_key="last")
        balances = self.cluster.export_balances()
        self.cluster.stop()
        self.delete_objects(self.list_keys("heads", "headers") - earlier_keys)
        backup = self.download_backup()
        self.assertLess(backup["final_height"], height)
        self.assertGreaterEqual(backup["last_block_height"], height)
        self.restore_holders()
        self.recover_cluster()
        self.assertEqual(self.assert_payment_applies(self.cluster, idempotency_key="last")["height"], height)
        self.assertEqual(self.cluster.export_balances(), balances)
        self.assert_audit_passes(self.cluster)

    def test_lower_branch_without_its_head_needs_a_choice(self):
        kept_height = self.ship_payment()
        while self.ship_payment() < kept_height + 40:
            self.cluster.run_command("bench", rate=100, seconds=1)
        self.cluster.stop()
        earlier_keys = self.list_keys("heads", "headers")
        lost_head = self.download_backup(height=kept_height)["head"]
        self.restore_holders()
        self.recover_cluster()
        self.ship_payment()
        self.cluster.stop()
        # Only a branch that is lower than the lost one stays in the store.
        self.delete_objects(key for key in self.list_keys("headers", "blocks")
                            if key.rpartition("/")[2][:20] > lost_head[:20])
        for directory_name in "heads", "published", "headers":
            with self.subTest(directory_name):
                self.delete_objects(self.list_keys(directory_name) - earlier_keys)
                refusal = self.download_backup(directory_name, expected_exit_code=1)
                self.assert_error(refusal, "history_forked", lost_head)

    def test_start_without_its_head_and_marker_needs_a_choice(self):
        self.cluster.stop()
        earlier_keys = self.list_keys("heads")
        self.download_backup()
        self.restore_holders()
        self.recover_cluster()
        self.ship_payment()
        self.cluster.stop()
        later_heads = self.list_keys("heads") - earlier_keys
        last_split_name = max(self.list_keys("splits")).rpartition("/")[2]
        later_runs = {key for key in self.list_keys("headers") if key.rpartition("/")[2] > last_split_name}
        self.delete_objects(later_heads | later_runs | self.list_keys("published"))
        self.assert_error(self.download_backup("refused", expected_exit_code=1), "history_forked", "--head")
