"""A producer prunes what archives have offloaded only while three stores deliver it."""

from harness import wait_until
from object_store_case import OFFLOADING_SETTINGS, ObjectStoreTestCase
from object_stores import write_stores_file


class ObjectRetentionTest(ObjectStoreTestCase):
    def test_archives_that_share_two_stores_pass_no_custody_check(self):
        self.start_servers(3)
        write_stores_file(self.stores_file, self.servers)
        archive_names = ["producer-1", "producer-2", "producer-3"]
        self.create_cluster(archive_names, producers=1, archives=3, replicas=1,
                            set=[*OFFLOADING_SETTINGS, "producer.retention_archive_count=3"])
        self.replace_setting("producer-0", "local_block_count = 1", "retention_block_count = 0")
        self.cluster.start()
        self.cluster.kill_node("replica-0")
        payment = self.assert_payment_applies(self.cluster, nonce=7)
        self.fill_first_segment(["producer-0", *archive_names])
        wait_until("no archive has the first segment", lambda: not any(map(self.has_first_segment, archive_names)))

        self.servers[0].kill()
        self.replace_setting("producer-0", "retention_block_count = 0", "retention_block_count = 1")
        self.cluster.restart_node("producer-0")
        wait_until("the check of the first blocks has failed",
                   lambda: "failed the custody challenge of heights 1 to 16" in self.read_log("producer-0"))
        self.assertEqual(self.get_number("producer-0", "pruned_height"), 0)
        self.servers[0].start()
        wait_until("the producer has pruned", lambda: not self.has_first_segment("producer-0"))

        self.assertEqual(self.assert_payment_applies(self.cluster, nonce=7)["height"], payment["height"])
        self.cluster.restart_node("replica-0")
        self.cluster.wait_until_ready("replica-0")
        self.assert_audit_passes(self.cluster)
