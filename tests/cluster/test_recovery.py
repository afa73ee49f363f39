"""Nodes recover from erased and damaged disks without an operator."""

import os
import shutil
from unittest import mock

from harness import BIN_DIRECTORY, ClusterTestCase, format_payment_path, send_http_request, wait_until

TARGET = "producer-2"


class RecoveryTest(ClusterTestCase):
    def get_data_directory(self, cluster, name):
        return cluster.directory / "data" / name

    def assert_history_is_restored(self, cluster, payment):
        """Checks that the target returns the receipt of `payment`, and never calls it unknown meanwhile."""
        url = cluster.get_node(TARGET)["url"] + format_payment_path(payment)

        def fetch_transaction():
            status_code, body = send_http_request(url)
            self.assertIn(status_code, (200, 503), body)
            return status_code == 200 and body

        cluster.wait_until_ready(TARGET)
        transaction = wait_until(f"{TARGET} has the old receipt", fetch_transaction)
        self.assertEqual((transaction["status"], transaction["height"]), ("final", payment["height"]))
        height = cluster.get_status()["finalized_height"]
        wait_until(f"{TARGET} has all history", lambda: cluster.fetch_node_status(TARGET)["history_height"] >= height)

    def test_erased_producer_syncs_under_load(self):
        cluster = self.workspace.add_cluster()
        cluster.run_command("cluster", "up", "--set", "producer.snapshot_interval_transactions=10000",
                            "--set", "producer.snapshot_sync_transactions_min=5000",
                            producers=4, provers=2, validators=4, wallets=100_000)
        payment = self.assert_payment_applies(cluster)
        self.assertEqual(cluster.run_command("bench", rate=5000, seconds=10)["unresolved"], 0)
        load = cluster.start_command("bench", rate=2000, seconds=8)
        cluster.kill_node(TARGET)
        shutil.rmtree(self.get_data_directory(cluster, TARGET))
        cluster.restart_node(TARGET)
        self.assert_history_is_restored(cluster, payment)
        self.assertEqual(load.wait_for_json()["unresolved"], 0)
        self.assert_audit_passes(cluster)

    def test_flipped_bit_in_every_file_is_repaired(self):
        cluster = self.workspace.start_cluster(validators=4, set="producer.snapshot_interval_transactions=500")
        payment = self.assert_payment_applies(cluster)
        self.assertEqual(cluster.run_command("bench", rate=500, seconds=3)["unresolved"], 0)
        for name in (TARGET, "validator-1"):
            cluster.kill_node(name)
            for path in self.get_data_directory(cluster, name).rglob("*"):
                if path.is_file() and (content := bytearray(path.read_bytes())):
                    content[len(content) // 2] ^= 1
                    path.write_bytes(content)
            cluster.restart_node(name)
            cluster.wait_until_ready(name)
        self.assert_history_is_restored(cluster, payment)
        self.assert_audit_passes(cluster)

    def test_block_in_an_unreadable_sector_is_fetched_again(self):
        cluster = self.workspace.start_cluster(validators=4)
        payment = self.assert_payment_applies(cluster)
        self.assertEqual(cluster.run_command("bench", rate=500, seconds=1)["unresolved"], 0)
        [path] = self.get_data_directory(cluster, TARGET).rglob("*.blocks")
        for offset in (0, 4096):
            cluster.kill_node(TARGET)
            content = path.read_bytes()
            with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                                 PROOFLEDGER_BAD_PAGE_FILE=str(path), PROOFLEDGER_BAD_PAGE_OFFSET=str(offset)):
                cluster.restart_node(TARGET)
            self.assert_history_is_restored(cluster, payment)
            self.assertIn("Input/output error", (cluster.directory / f"logs/{TARGET}.log").read_text())
            self.assertEqual(path.read_bytes()[:8192], content[:8192])
        self.assert_audit_passes(cluster)

    def test_holder_that_cannot_read_new_blocks_exits(self):
        cluster = self.workspace.start_cluster(validators=4)
        self.assertEqual(cluster.run_command("bench", rate=500, seconds=1)["unresolved"], 0)
        cluster.kill_node(TARGET)
        [path] = self.get_data_directory(cluster, TARGET).rglob("*.blocks")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                             PROOFLEDGER_BAD_PAGE_FILE=str(path), PROOFLEDGER_BAD_PAGE_OFFSET="4096",
                             PROOFLEDGER_BAD_PAGE_COUNT="1000000"):
            cluster.restart_node(TARGET)
        wait_until(f"{TARGET} has exited", lambda: cluster.get_states()[TARGET] == "stopped")
        self.assertIn("is unreadable too; replace the disk", (cluster.directory / f"logs/{TARGET}.log").read_text())
        self.assert_payment_applies(cluster)

    def test_running_producer_rebuilds_a_corrupt_index(self):
        cluster = self.workspace.start_cluster(validators=4, set="producer.snapshot_interval_transactions=500")
        payment = self.assert_payment_applies(cluster)
        self.assertEqual(cluster.run_command("bench", rate=500, seconds=3)["unresolved"], 0)
        # A snapshot moves the index from memory into tables, whose first block then holds the payment.
        wait_until(f"{TARGET} has a snapshot",
                   lambda: cluster.fetch_node_status(TARGET)["snapshot_height"] >= payment["height"])
        for path in (self.get_data_directory(cluster, TARGET) / "index").glob("*.sst"):
            with path.open("r+b") as table:
                first_byte = table.read(1)[0]
                table.seek(0)
                table.write(bytes([first_byte ^ 1]))
        self.assert_history_is_restored(cluster, payment)
        self.assertEqual(cluster.fetch_node_status(TARGET)["index_discards_total"], 1)
        self.assert_audit_passes(cluster)
