"""A backup copies the blocks last, so it can have a final block without its header and certificate."""

import shutil
from pathlib import Path

from harness import wait_until
from known_failure import expect_known_failure
from restore_case import RestoreTestCase

HOLDER = "producer-2"


class UncertifiedBlockTest(RestoreTestCase):
    def setUp(self) -> None:
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        self.assert_payment_applies(cluster)
        cluster.run_command("backup", node=HOLDER, output=self.get_path("backup"))
        self.receipt_path = self.get_path("receipt.json")
        self.height = int(self.assert_payment_applies(cluster, nonce=7, receipt=self.receipt_path)["height"])
        wait_until(f"{HOLDER} has the payment",
                   lambda: cluster.fetch_node_status(HOLDER)["finalized_height"] >= self.height)
        cluster.stop()
        block_directory: Path = self.get_data_directory(HOLDER) / "blocks"
        later_directory = block_directory.rename(self.get_path("later-blocks"))
        for node in cluster.list_nodes():
            shutil.rmtree(node["data_directory"])
        for node in cluster.list_nodes("producer"):
            cluster.run_command("restore", self.get_path("backup"), node=node["name"])
        shutil.copytree(later_directory, block_directory, dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("final-certificate"))

    def test_recovery_locks_a_final_block_that_is_stored_without_a_certificate(self) -> None:
        recovery = self.recover_cluster()
        self.assertIn(f"Blocks above height {recovery['lock_height']} can be replaced even if a holder has their data",
                      str(recovery["warnings"]))
        with expect_known_failure("a recovery without witnesses can replace a final block that a holder has"):
            self.assertGreaterEqual(recovery["lock_height"], self.height)

    def test_receipt_keeps_a_block_that_is_stored_without_a_certificate(self) -> None:
        self.assertGreaterEqual(self.recover_cluster(receipt=self.receipt_path)["lock_height"], self.height)
        self.assertEqual(int(self.assert_payment_applies(self.cluster, nonce=7)["height"]), self.height)
        self.assert_audit_passes(self.cluster)
