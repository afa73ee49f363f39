"""A running prover that has stored a later epoch must stop a recovery, like any other node of the cluster."""

import shutil

from harness import wait_until
from restore_case import RestoreTestCase

ATTEMPT_COUNT = 3
# Before and after the prover has delivered its hand-over.
REFUSAL_CODES = ["recovery_outdated", "block_data_missing"]


class SurvivingProverTest(RestoreTestCase):
    def restore_all_but_added_prover(self, name):
        """Leaves a stopped cluster in which only the added prover knows epoch 1, and returns that prover's name."""
        cluster = self.cluster = self.workspace.start_cluster(name, validators=4, provers=1)
        backup = self.get_path(f"{name}-backup")
        cluster.run_command("backup", node="producer-0", output=backup)
        survivor = cluster.run_command("cluster", "add", "prover")["name"]
        self.payment = self.assert_payment_applies(cluster, nonce=7)
        wait_until(f"{survivor} has epoch 1", lambda: cluster.fetch_node_status(survivor)["epoch"] == 1)
        cluster.stop()
        for node in cluster.list_nodes():
            if node["name"] != survivor:
                shutil.rmtree(node["data_directory"])
        for node in cluster.list_nodes("producer"):
            cluster.run_command("restore", backup, node=node["name"])
        return survivor

    def try_recovery(self, **options):
        # A hand-over shortly before the survey's end leaves few reports. That warning must not be the only obstacle.
        return self.cluster.start_command("cluster", "recover", allow_payments=True, survey_seconds=5,
                                          accept="witnesses_missing,nodes_missing,quorum_missing",
                                          **options).wait_for_result()

    def test_prover_in_status_urls_stops_the_recovery(self):
        survivor = self.restore_all_but_added_prover("cluster")
        recovery = self.try_recovery(status_urls=self.cluster.get_node(survivor)["url"])
        self.assertIn(recovery["error"]["code"], REFUSAL_CODES)

    def test_prover_of_the_cluster_stops_the_recovery(self):
        # The prover delivers its hand-over 2 s after its start, which is in time on a slow machine.
        for attempt in range(ATTEMPT_COUNT):
            survivor = self.restore_all_but_added_prover(f"cluster-{attempt}")
            recovery = self.try_recovery()
            if recovery["ok"]:
                self.assertEqual(self.cluster.fetch_node_status(survivor)["epoch"], 1)
                second_payment = self.cluster.transfer(1, 3, "1.00", nonce=7)
                self.assertNotEqual(second_payment["transaction_hash"], self.payment["transaction_hash"])
                break
            self.assertIn(recovery["error"]["code"], REFUSAL_CODES)
            self.cluster.stop()
        self.assertFalse(recovery["ok"])
