"""Restores of a whole cluster in which only a replica still has the latest final blocks."""

import shutil
import signal

from harness import format_payment_path, poll_until, send_http_request, wait_until
from known_failure import expect_known_failure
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

    def attempt_recovery(self):
        return self.cluster.start_command("cluster", "recover", accept="witnesses_missing").wait_for_result()

    def fetch_payment_status(self, payment):
        def fetch_answer():
            status_code, answer = send_http_request(self.cluster.get_node("producer-0")["url"] +
                                                    format_payment_path(payment))
            return status_code == 200 and answer

        return wait_until("producer-0 answers", fetch_answer)["status"]

    def test_recovery_keeps_or_reports_the_final_blocks_of_a_replica(self):
        self.start_and_back_up()
        payment = self.pay_and_restore_members()
        recovery = self.attempt_recovery()
        result = self.fetch_payment_status(payment) if recovery["ok"] else recovery["error"]["code"]
        with expect_known_failure("a recovery discards final blocks that a running replica has, without a warning"):
            self.assertIn(result, ["final", "block_data_missing"])

    def test_handover_from_a_replica_does_not_halt_the_restored_cluster(self):
        self.start_and_back_up()
        self.cluster.run_command("cluster", "add", "validator")
        self.pay_and_restore_members()
        recovery = self.attempt_recovery()
        with expect_known_failure("a replica gives restored holders a hand-over, but not the blocks before it"):
            self.assertIsNone(recovery.get("error"))

    def test_replica_abandons_a_lost_chain_whose_heights_the_producers_have_pruned(self):
        self.start_and_back_up(archives=4, set=PRUNING_SETTINGS)
        cluster = self.cluster
        payment = self.pay_and_restore_members()
        cluster.send_signal("replica-0", signal.SIGSTOP)
        try:
            status_urls = [node["url"] for node in cluster.list_nodes() if node["role"] not in ("prover", "replica")]
            self.recover_cluster(status_urls=status_urls)
            while any(cluster.fetch_node_status(node["name"])["pruned_height"] <= int(payment["height"])
                      for node in cluster.list_nodes("producer")):
                cluster.run_command("bench", rate=500, seconds=5)
        finally:
            cluster.send_signal("replica-0", signal.SIGCONT)
        next_chain_directory = self.get_data_directory("replica-0") / "chain-1"
        with expect_known_failure("pruned holders do not count for the read quorum that abandons a lost chain"):
            self.assertTrue(poll_until(next_chain_directory.exists, 30))
