"""A node that was down during a recovery returns with final blocks that the recovery has replaced."""

from harness import wait_until
from known_failure import expect_known_failure
from restore_case import RestoreTestCase


class ForkDetectionTest(RestoreTestCase):
    def test_diagnose_and_audit_fail_and_the_chain_keeps_running(self):
        survivor = self.restore_all_but_added_node("validator")
        cluster, directory = self.cluster, self.get_data_directory(survivor)
        directory.rename(self.get_path("offline-disk"))
        recovery = self.recover_cluster(survey_seconds=200)
        self.assertLess(recovery["generation"]["lock_height"], int(self.payment["height"]))
        with expect_known_failure("a recovery without witnesses replaces the final blocks of an unreachable node"):
            self.assertGreaterEqual(recovery["lock_height"], int(self.payment["height"]))
        cluster.kill_node(survivor)
        directory.rename(self.get_path("empty-disk"))
        self.get_path("offline-disk").rename(directory)
        cluster.restart_node(survivor)

        def fetch_holder_numbers(name):
            return [cluster.fetch_node_status(node["name"])[name] for node in cluster.list_nodes("producer")]

        wait_until("a holder rejects the hand-over", lambda: any(fetch_holder_numbers("handovers_rejected_total")))
        while min(fetch_holder_numbers("finalized_height")) <= cluster.fetch_node_status(survivor)["finalized_height"]:
            self.assert_payment_applies(cluster)
        self.assert_payment_applies(cluster)
        findings = {finding["code"]: finding["nodes"]
                    for finding in cluster.run_command("diagnose", expected_exit_code=1)["findings"]}
        self.assertIn(survivor, findings["headers_conflict"])
        self.assertEqual(findings["epoch_ahead"], [survivor])
        self.assert_error(cluster.run_command("audit", expected_exit_code=1), "validator_disagrees", "reports header")

        cluster.kill_node(survivor)
        (directory / "headers").rename(self.get_path("headers"))
        cluster.restart_node(survivor)
        self.assert_error(cluster.run_command("audit", expected_exit_code=1), "validator_disagrees", "stored epoch 1")
