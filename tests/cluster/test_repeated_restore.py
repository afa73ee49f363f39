"""The holders are restored again before the generation of the first restore is final."""

import shutil

from harness import wait_until
from restore_case import RestoreTestCase


class RepeatedRestoreTest(RestoreTestCase):
    def apply_recovery_without_provers(self):
        cluster, recovery_file = self.cluster, self.get_path("recovery.json")
        key_file = cluster.directory / "governance.key"
        cluster.start(no_wait=True)
        cluster.kill_node("prover-0")

        def find_draft():
            recovery_file.unlink(missing_ok=True)
            draft = cluster.start_command("recovery", "draft", recovery_file, key_file=key_file,
                                          survey_seconds=1).wait_for_result()
            return [warning["code"] for warning in draft.get("warnings", [])] == ["witnesses_missing"]

        wait_until("all nodes report", find_draft)
        cluster.run_command("recovery", "sign", recovery_file, key_file=key_file, accept="witnesses_missing")
        application = cluster.start_command("recovery", "apply", recovery_file)
        for node in cluster.list_nodes("validator"):
            wait_until(f"{node['name']} has a voting record",
                       lambda: cluster.fetch_node_status(node["name"])["has_voting_record"])
        application.process.kill()
        application.process.communicate()

    def test_recovery_replaces_a_generation_that_only_validators_remember(self):
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        self.back_up_holder("producer-0")
        cluster.stop()
        self.restore_holders()
        self.apply_recovery_without_provers()
        for node in cluster.list_nodes("producer"):
            cluster.kill_node(node["name"])
        for node in cluster.list_nodes("producer"):
            shutil.rmtree(node["data_directory"])
            cluster.run_command("restore", self.get_path("backup"), node=node["name"])

        recovery = cluster.run_command("cluster", "recover", accept="witnesses_missing")
        self.assertTrue(recovery["generation"]["suspends_payments"])
        cluster.run_command("registry", "apply", resume_payments=True)
        self.assert_payment_applies(cluster)
        self.assert_audit_passes(cluster)
