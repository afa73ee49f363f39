"""Chains that have halted for lack of voting records, and their recovery by governance."""

import shutil
import unittest

from harness import ClusterTestCase, run_command, wait_until
from test_diagnose import wait_for_diagnosis


class HaltRecoveryTest(ClusterTestCase):
    def require_two_signatures(self, cluster):
        """Returns the files of both governance keys."""
        key_files = [cluster.directory / "governance.key", self.get_path("second.key")]
        change = self.get_path("change.json")
        public_key = run_command("key", "create", key_files[1])["public_key"]
        cluster.run_command("membership", "draft", change, add_governance_key=public_key, governance_threshold=2)
        cluster.run_command("membership", "sign", change, key_file=key_files[0])
        cluster.run_command("membership", "submit", change, **{"from": 0})
        return key_files

    def test_two_signers_resume_a_chain_that_lost_a_third_of_its_records(self):
        cluster = self.workspace.start_cluster(producers=5)
        key_files = self.require_two_signatures(cluster)
        receipt = self.get_path("receipt.json")
        payment = self.assert_payment_applies(cluster, nonce=500, receipt=receipt)
        erased_names = [f"validator-{index}" for index in range(3)]
        for name in erased_names:
            cluster.kill_node(name)
            shutil.rmtree(cluster.get_node(name)["data_directory"])
        cluster.start(no_wait=True)
        _, findings = wait_for_diagnosis("stalled", ["voting_records_lost"], cluster=cluster.directory)
        self.assertEqual(findings["voting_records_lost"]["nodes"], erased_names)
        self.assertIn("proofledger recovery draft", findings["voting_records_lost"]["message"])

        def run_recovery(*arguments, **options):
            return run_command("recovery", *arguments, genesis=cluster.genesis_file, **options)

        def assert_failure(code, *arguments, **options):
            self.assert_error(run_recovery(*arguments, expected_exit_code=1, **options), code)

        copies = [self.get_path("first.json"), self.get_path("second.json")]
        producer_key = cluster.directory / "keys/producer-1.key"
        draft = run_recovery("draft", copies[0], key_file=producer_key)
        self.assertEqual((draft["epoch"], draft["process_count"], draft["warnings"]), (1, 3, []))
        self.assertEqual(run_recovery("review", copies[0], receipt=receipt), draft)
        shutil.copy(*copies)
        assert_failure("file_exists", "draft", copies[0], key_file=producer_key)
        assert_failure("governance_unauthorized", "sign", copies[0], key_file=producer_key)
        assert_failure("recovery_mismatch", "sign", copies[0], key_file=key_files[0], digest="00")
        for copy, key_file in zip(copies, key_files):
            run_recovery("sign", copy, key_file=key_file, digest=draft["digest"])
        assert_failure("governance_unauthorized", "apply", copies[0])
        self.assertGreater(run_recovery("apply", *copies)["finalized_height"], draft["lock_height"])

        self.assertEqual(self.assert_payment_applies(cluster, nonce=500)["height"], payment["height"])
        later_receipt = self.get_path("later.json")
        self.assert_payment_applies(cluster, receipt=later_receipt)
        cluster.verify_receipt(later_receipt)
        assert_failure("recovery_outdated", "review", copies[0], receipt=later_receipt)
        self.assert_audit_passes(cluster)

        for name in erased_names:
            cluster.kill_node(name)
        wait_until("finality has stopped",
                   lambda: cluster.fetch_node_status("producer-0")["finalized_height_age_ms"] > 2000)
        assert_failure("timeout", "apply", *copies, timeout=3)

    def test_apply_succeeds_if_a_pending_change_then_ends_the_epoch(self):
        cluster = self.workspace.start_cluster(producers=5)
        key_file = cluster.directory / "governance.key"
        change, recovery = self.get_path("change.json"), self.get_path("recovery.json")
        public_key = run_command("key", "create", self.get_path("second.key"))["public_key"]
        cluster.run_command("membership", "draft", change, add_governance_key=public_key)
        cluster.run_command("membership", "sign", change, key_file=key_file)
        for name in [f"validator-{index}" for index in range(3)]:
            cluster.kill_node(name)
            shutil.rmtree(cluster.get_node(name)["data_directory"])
        submission = cluster.start_command("membership", "submit", change, timeout=250, **{"from": 0})
        cluster.start(no_wait=True)
        wait_for_diagnosis("stalled", ["voting_records_lost"], cluster=cluster.directory)
        draft = cluster.run_command("recovery", "draft", recovery, key_file=key_file)
        cluster.run_command("recovery", "sign", recovery, key_file=key_file, digest=draft["digest"])
        # The command awaits this holder's answer, and gets the hand-over meanwhile.
        cluster.kill_node("producer-4")
        self.assertGreater(cluster.run_command("recovery", "apply", recovery)["finalized_height"], draft["lock_height"])
        self.assertEqual((draft["epoch"], submission.wait_for_json()["epoch"]), (0, 1))

    def test_whole_cluster_is_restored_from_backups_of_its_holders(self):
        cluster = self.workspace.start_cluster()
        receipt = self.get_path("receipt.json")
        payment = self.assert_payment_applies(cluster, nonce=500, receipt=receipt)
        balances = cluster.export_balances()
        cluster.stop()
        holder_names = [node["name"] for node in cluster.list_nodes("producer")]
        for name in holder_names:
            cluster.run_command("backup", node=name, output=self.get_path(name))

        def restore_cluster():
            for node in cluster.list_nodes():
                shutil.rmtree(node["data_directory"])
            for name in holder_names:
                cluster.run_command("restore", self.get_path(name), node=name)

        restore_cluster()
        self.assert_error(cluster.start(expected_exit_code=1), "voting_records_lost", "cluster recover")
        refusal = cluster.run_command("cluster", "recover", survey_seconds=1, expected_exit_code=1)
        self.assertIn("witnesses_missing", refusal["error"]["message"])
        cluster.run_command("cluster", "recover", allow_payments=True, accept="witnesses_missing", receipt=receipt)
        self.assertEqual(cluster.export_balances(), balances)
        self.assertEqual(self.assert_payment_applies(cluster, nonce=500)["height"], payment["height"])
        later_receipt = self.get_path("later.json")
        self.assert_payment_applies(cluster, receipt=later_receipt)
        self.assert_audit_passes(cluster)

        cluster.stop()
        restore_cluster()
        refusal = cluster.run_command("cluster", "recover", accept="witnesses_missing", receipt=later_receipt,
                                      survey_seconds=1, expected_exit_code=1)
        self.assertIn("block_data_missing", refusal["error"]["message"])


if __name__ == "__main__":
    unittest.main()
