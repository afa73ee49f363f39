"""Offloaded blocks have as many copies as independent stores deliver them."""

import shutil
import tempfile

from harness import format_payment_path, send_http_request, wait_until
from object_store_case import OFFLOADING_SETTINGS, ObjectStoreTestCase
from object_stores import write_stores_file

NAMES = [f"producer-{index}" for index in range(4)]
LOCAL_HOLDER = "producer-4"


def setUpModule():
    """A holder fetches blocks back only while a tenth of its file system is free."""
    usage = shutil.disk_usage(tempfile.gettempdir())
    if usage.free < usage.total / 8:
        tempfile.tempdir = "/dev/shm"


class ObjectCopyTest(ObjectStoreTestCase):
    def restart_holders(self, original, replacement):
        self.cluster.stop()
        for name in NAMES:
            self.replace_setting(name, original, replacement)
        self.cluster.start()

    def assert_payment_is_served(self, name):
        url = self.cluster.get_node(name)["url"] + format_payment_path(self.payment)
        wait_until(f"{name} serves the payment",
                   lambda: send_http_request(url)[1].get("height") == self.payment["height"])

    def assert_outage_is_reported_without_fetching_back(self):
        for server in self.servers[1:]:
            server.kill()
        wait_until("every holder counts two copies",
                   lambda: all(self.get_number(name, "under_replicated_blocks") >= 1024 for name in NAMES))
        self.assertIn("copies_low", self.fetch_findings())
        path = self.get_path("removal.json")
        self.cluster.run_command("membership", "draft", path, remove=LOCAL_HOLDER)
        self.cluster.run_command("membership", "sign", path, key_file=self.cluster.directory / "governance.key")
        removal = self.cluster.run_command("membership", "submit", path, **{"from": 5}, timeout=10,
                                           expected_exit_code=1)
        self.assert_error(removal, "timeout", "last refusal: not_ready")
        for name in NAMES:
            self.assertTrue(self.cluster.fetch_node_status(name)["ready"])
            self.assertFalse(self.has_first_segment(name))
        for server in self.servers[1:]:
            server.start()
        wait_until("the stores count again", lambda: not self.fetch_findings())

    def test_copies_are_counted_served_and_fetched_back(self):
        self.start_servers(3)
        write_stores_file(self.stores_file, self.servers)
        self.create_cluster(NAMES, producers=5, set=[*OFFLOADING_SETTINGS, "producer.object_scrub_interval_ms=10000"])
        self.replace_setting(LOCAL_HOLDER, "local_block_count = 1", "")
        self.cluster.start()
        self.payment = self.assert_payment_applies(self.cluster, idempotency_key="old")
        self.fill_first_segment(NAMES)
        wait_until("the first segment is offloaded", lambda: not any(map(self.has_first_segment, NAMES)))
        self.assert_outage_is_reported_without_fetching_back()

        # As after a restore with --skip-old-blocks, a sharding holder has only peers that have offloaded the block.
        self.restart_holders("local_block_count = 1", "unsharded_block_count = 100")
        self.cluster.kill_node(LOCAL_HOLDER)
        self.assert_payment_is_served(NAMES[0])

        # Removing two stores from the file confirms their loss.
        write_stores_file(self.stores_file, self.servers[:1])
        self.restart_holders("unsharded_block_count = 100", "")
        wait_until("one store and two disks have the first segment",
                   lambda: any(self.get_number(name, "offloaded_height") == 0 for name in NAMES))
        wait_until("every block has three copies", lambda: not self.fetch_findings())
        name = min(NAMES, key=lambda name: self.get_number(name, "offloaded_height"))
        self.assertTrue(self.has_first_segment(name))

        self.assertTrue((self.get_data_directory(name) / "offloaded-height").exists())
        self.replace_setting(name, "object_stores_file", "# object_stores_file")
        self.cluster.restart_node(name)
        self.assert_payment_is_served(name)
        wait_until("the offloaded height is removed",
                   lambda: not (self.get_data_directory(name) / "offloaded-height").exists())

    def test_start_without_the_stores_file_is_reversible(self):
        self.start_servers(1)
        write_stores_file(self.stores_file, self.servers)
        self.create_cluster(NAMES, set=[setting for setting in OFFLOADING_SETTINGS if "local_block" not in setting])
        self.cluster.start()
        self.payment = self.assert_payment_applies(self.cluster, idempotency_key="old")
        self.fill_first_segment(NAMES)
        self.wait_until_shipped(1025, field="snapshot_height")
        self.wait_until_shipped(self.get_number(NAMES[0], "finalized_height"))
        self.cluster.stop()
        self.assertGreaterEqual(self.download_backup(skip_old_blocks=True)["offloaded_height"], 1024)
        for name in NAMES:
            self.replace_setting(name, "object_stores_file", "# object_stores_file")
        self.restore_holders()
        self.recover_cluster()
        wait_until("the blocks are reported", lambda: "blocks_unavailable" in self.fetch_findings())

        self.restart_holders("# object_stores_file", "object_stores_file")
        wait_until("a holder has fetched the blocks back", lambda: any(map(self.has_first_segment, NAMES)))
        wait_until("every block has three copies", lambda: not self.fetch_findings())
        self.assert_payment_is_served(NAMES[0])
