"""Restores of a whole cluster in which only a replica still has the latest final blocks."""

import shutil
import signal

from harness import format_payment_path, send_http_request, wait_until
from restore_case import RestoreTestCase
from test_retention import SETTINGS as PRUNING_SETTINGS


class SurvivingReplicaTest(RestoreTestCase):
    def start_and_back_up(self, **options):
        self.cluster = self.workspace.start_cluster(producers=4, replicas=1, validators=4, provers=1, wallets=100,
                                                    **options)
        self.back_up_holder("producer-0")

    def pay_and_restore_members(self):
        """Returns a final payment that, among all disks, only the running replica has."""
        cluster = self.cluster
        payment = self.assert_payment_applies(cluster, idempotency_key="after the backup")
        wait_until("replica-0 has the payment",
                   lambda: cluster.fetch_node_status("replica-0")["finalized_height"] >= int(payment["height"]))
        members = [node for node in cluster.list_nodes() if node["role"] != "replica"]
        for node in members:
            cluster.kill_node(node["name"])
            shutil.rmtree(node["data_directory"])
        for node in cluster.list_nodes("producer") + cluster.list_nodes("archive"):
            cluster.run_command("restore", self.get_path("backup"), node=node["name"])
        return payment

    def fetch_payment_status(self, payment, name="producer-0"):
        def fetch_answer():
            status_code, answer = send_http_request(self.cluster.get_node(name)["url"] + format_payment_path(payment))
            return status_code == 200 and answer

        return wait_until(f"{name} answers", fetch_answer)["status"]

    def list_member_urls(self):
        return [node["url"] for node in self.cluster.list_nodes() if node["role"] not in ("prover", "replica")]

    def assert_payment_is_kept(self, payment, recovery):
        self.assertGreaterEqual(recovery["generation"]["lock_height"], int(payment["height"]))
        self.assertEqual(self.fetch_payment_status(payment), "final")
        self.assertEqual(self.fetch_payment_status(payment, "replica-0"), "final")
        self.assertEqual(self.cluster.fetch_node_status("replica-0")["abandoned_chains_total"], 0)
        self.assertTrue(self.cluster.run_command("audit")["ok"])

    def test_recovery_keeps_or_reports_the_final_blocks_of_a_replica(self):
        self.start_and_back_up()
        self.cluster.run_command("bench", rate=5000, seconds=4)
        payment = self.pay_and_restore_members()
        self.assert_payment_is_kept(payment, self.recover_cluster())

    def test_handover_from_a_replica_does_not_halt_the_restored_cluster(self):
        self.start_and_back_up()
        self.cluster.run_command("cluster", "add", "validator")
        payment = self.pay_and_restore_members()
        recovery = self.recover_cluster()
        self.assertEqual(recovery["epoch"], 1)
        self.assert_payment_is_kept(payment, recovery)

    def test_holders_import_the_blocks_that_surviving_validators_have_finalized(self):
        self.start_and_back_up()
        cluster = self.cluster
        payment = self.assert_payment_applies(cluster, idempotency_key="after the backup")
        cluster.kill_node("prover-0")

        def has_last_proven_block():
            height = cluster.fetch_node_status("replica-0")["finalized_height"]
            statuses = [cluster.fetch_node_status(node["name"]) for node in cluster.list_nodes("producer")]
            return height >= int(payment["height"]) and all(
                status["connected_prover_threads"] == 0 and status["proven_height"] == height for status in statuses)

        wait_until("replica-0 has the last proven block", has_last_proven_block)
        replica_view = cluster.fetch_node_status("producer-0")["view"]
        for node in cluster.list_nodes("producer"):
            cluster.kill_node(node["name"])
            shutil.rmtree(node["data_directory"])
            cluster.run_command("restore", self.get_path("backup"), node=node["name"])
        cluster.start(no_wait=True)
        wait_until("the validators have left the replica's view",
                   lambda: cluster.fetch_node_status("producer-0").get("view", 0) > replica_view + 1)
        self.assertIsNone(cluster.run_command("cluster", "recover", accept="not_halted").get("generation"))
        self.assertEqual(self.fetch_payment_status(payment), "final")
        self.assert_payment_applies(cluster)
        self.assert_audit_passes(cluster)

    def test_replica_abandons_a_lost_chain_whose_heights_the_producers_have_pruned(self):
        self.start_and_back_up(archives=4, set=PRUNING_SETTINGS)
        cluster = self.cluster
        payment = self.pay_and_restore_members()
        cluster.send_signal("replica-0", signal.SIGSTOP)
        try:
            self.recover_cluster(status_urls=self.list_member_urls())
            while any(cluster.fetch_node_status(node["name"])["pruned_height"] <= int(payment["height"])
                      for node in cluster.list_nodes("producer")):
                cluster.run_command("bench", rate=500, seconds=5)
        finally:
            cluster.send_signal("replica-0", signal.SIGCONT)
        directory = self.get_data_directory("replica-0")
        wait_until("replica-0 has abandoned its chain", (directory / "chain-1").exists)
        self.assertNotEqual(self.fetch_payment_status(payment, "replica-0"), "final")
        self.assertTrue(any((directory / "chain-0" / "blocks").iterdir()))
