"""A disk image, or a backup of an earlier version, can have a final block without its header and certificate."""

import shutil

from harness import wait_until
from restore_case import RestoreTestCase

HOLDER = "producer-2"


class UncertifiedBlockTest(RestoreTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        self.assert_payment_applies(self.cluster)

    def pay_and_save_blocks(self, name, **options):
        """Returns the height of a payment with nonce 7, and stops the cluster. The directory `name` has its block."""
        height = int(self.assert_payment_applies(self.cluster, nonce=7, **options)["height"])
        wait_until(f"{HOLDER} has the payment",
                   lambda: self.cluster.fetch_node_status(HOLDER)["finalized_height"] >= height)
        self.cluster.stop()
        (self.get_data_directory(HOLDER) / "blocks").rename(self.get_path(name))
        return height

    def add_saved_blocks(self, name, holder):
        shutil.copytree(self.get_path(name), self.get_data_directory(holder) / "blocks", dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("final-certificate"))

    def restore_with_later_blocks(self, **options):
        self.back_up_holder(HOLDER)
        height = self.pay_and_save_blocks("later-blocks", **options)
        self.restore_holders()
        self.add_saved_blocks("later-blocks", HOLDER)
        return height

    def assert_payment_is_kept(self, recovery, height):
        self.assertGreaterEqual(recovery["lock_height"], height)
        self.assertEqual(int(self.assert_payment_applies(self.cluster, nonce=7)["height"]), height)
        self.assert_audit_passes(self.cluster)

    def test_recovery_locks_a_final_block_that_is_stored_without_a_certificate(self):
        height = self.restore_with_later_blocks()
        recovery = self.recover_cluster()
        self.assertLess(recovery["generation"]["lock_height"], height)
        self.assertEqual(recovery["generation"]["kept_chain"]["holders"], [HOLDER])
        self.assert_payment_is_kept(recovery, height)

    def test_receipt_keeps_a_block_that_is_stored_without_a_certificate(self):
        receipt = self.get_path("receipt.json")
        height = self.restore_with_later_blocks(receipt=receipt)
        recovery = self.recover_cluster(receipt=receipt)
        self.assertGreaterEqual(recovery["generation"]["lock_height"], height)
        self.assert_payment_is_kept(recovery, height)

    def test_blocks_that_a_backup_copied_after_membership_changes_are_kept(self):
        self.cluster.run_command("cluster", "add", "prover")
        wait_until(f"{HOLDER} has the hand-over", lambda: self.cluster.fetch_node_status(HOLDER)["epoch"] == 1)
        self.back_up_holder(HOLDER)
        for _ in range(2):
            self.cluster.run_command("cluster", "add", "prover")
        height = self.pay_and_save_blocks("later-blocks")
        self.restore_holders()
        self.add_saved_blocks("later-blocks", HOLDER)
        recovery = self.recover_cluster()
        self.assertEqual(recovery["epoch"], 1)
        self.assert_payment_is_kept(recovery, height)
        self.assertEqual(self.cluster.fetch_node_status(HOLDER)["epoch"], 3)

    def test_conflicting_blocks_are_named_and_the_operator_chooses(self):
        self.back_up_holder(HOLDER)
        height = self.pay_and_save_blocks("first-blocks")
        self.restore_holders()
        self.recover_cluster()
        self.pay_and_save_blocks("second-blocks")
        self.restore_holders()
        self.add_saved_blocks("first-blocks", "producer-1")
        self.add_saved_blocks("second-blocks", "producer-3")
        self.assert_error(self.recover_cluster(survey_seconds=5, expected_exit_code=1), "blocks_conflict")

        draft = self.cluster.run_command("recovery", "draft", self.get_path("recovery.json"), survey_seconds=5,
                                         key_file=self.cluster.directory / "keys/producer-0.key")
        [dropped_chain] = draft["generation"]["dropped_chains"]
        self.assertEqual(draft["generation"]["kept_chain"]["holders"], ["producer-3"])
        self.assertEqual(dropped_chain["holders"], ["producer-1"])
        self.assertIn(dropped_chain["ordering_id"], str(draft["warnings"]))
        recovery = self.cluster.run_command("cluster", "recover", allow_payments=True,
                                            accept="witnesses_missing,blocks_conflict",
                                            keep_block=dropped_chain["ordering_id"])
        self.assert_payment_is_kept(recovery, height)
