"""Receipts, saved balances and keys after a restore that has lost their blocks."""

import shutil

from harness import ClusterTestCase


class ReceiptConfirmationTest(ClusterTestCase):
    def test_only_a_surviving_block_is_confirmed(self):
        cluster = self.workspace.start_cluster(validators=4)
        kept_file, lost_file, proof_file = (self.get_path(name) for name in ("kept.json", "lost.json", "balance.json"))
        kept = self.assert_payment_applies(cluster, idempotency_key="kept", receipt=kept_file)
        cluster.stop()
        self.assertFalse(cluster.run_command("receipt", "verify", kept_file, timeout=1)["is_block_confirmed"])
        self.assert_error(cluster.verify_receipt(kept_file, online=True, timeout=1, expected_exit_code=1),
                          "cluster_unreachable")
        names = [node["name"] for node in cluster.list_nodes("producer")]
        for name in names:
            cluster.run_command("backup", node=name, output=self.get_path(name))
        cluster.start()
        lost = self.assert_payment_applies(cluster, idempotency_key="lost", receipt=lost_file)
        self.assertTrue(cluster.run_command("receipt", "verify", lost_file)["is_block_confirmed"])
        cluster.run_command("wallet", "statement", wallet=2, save_proof=proof_file)

        cluster.stop()
        for node in cluster.list_nodes("producer") + cluster.list_nodes("validator"):
            shutil.rmtree(node["data_directory"])
        for name in names:
            cluster.run_command("restore", self.get_path(name), node=name)
        cluster.start(no_wait=True)
        cluster.run_command("cluster", "recover", allow_payments=True, accept="witnesses_missing", survey_seconds=5)

        self.assertEqual(self.assert_payment_applies(cluster, idempotency_key="kept"), kept)
        self.assertTrue(cluster.verify_receipt(kept_file, online=True)["is_block_confirmed"])
        self.assertFalse(cluster.verify_receipt(lost_file)["is_block_confirmed"])
        failure = cluster.run_command("receipt", "verify", lost_file, expected_exit_code=1)
        self.assert_error(failure, "chain_mismatch", f"last common height is {failure['last_common_height']}")
        self.assertIn(failure["last_common_height"], range(kept["height"], lost["height"]))
        self.assert_error(cluster.run_command("wallet", "statement", wallet=2, after_proof=proof_file,
                                              expected_exit_code=1), "chain_mismatch")
        for _ in range(2):
            self.assert_payment_applies(cluster, idempotency_key="lost")
        self.assertEqual(cluster.run_command("wallet", "balance", wallet=2)["final_balance"], "1000002.00")
