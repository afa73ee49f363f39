"""A second restore of one backup, while a replica still has the chain that the first restore lost."""

import contextlib
import shutil
import signal

from harness import format_payment_path, is_process_running, send_http_request, wait_until
from restore_case import RestoreTestCase

LOST_REPLICA = "replica-0"
CURRENT_REPLICA = "replica-1"


class ConflictingReplicasTestCase(RestoreTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(replicas=2, validators=4, provers=1)
        self.assert_payment_applies(self.cluster)
        self.back_up_holder("producer-0")
        self.backup_height = self.cluster.fetch_node_status("producer-0")["finalized_height"]

    @contextlib.contextmanager
    def pause_node(self, name):
        self.cluster.send_signal(name, signal.SIGSTOP)
        try:
            yield
        finally:
            self.cluster.send_signal(name, signal.SIGCONT)

    def pay_and_wait_for_replica(self, name):
        payment = self.assert_payment_applies(self.cluster, idempotency_key=f"payment of {name}")
        wait_until(f"{name} has the payment",
                   lambda: self.cluster.fetch_node_status(name)["finalized_height"] >= int(payment["height"]))
        return payment

    def restore_members(self):
        for node in self.cluster.list_nodes():
            if node["role"] != "replica":
                self.cluster.kill_node(node["name"])
                shutil.rmtree(node["data_directory"])
        for node in self.cluster.list_nodes("producer"):
            self.cluster.run_command("restore", self.get_path("backup"), node=node["name"])

    def create_conflicting_chains(self):
        """Leaves the members restored and stopped. Returns the payment that only CURRENT_REPLICA has."""
        cluster = self.cluster
        self.pay_and_wait_for_replica(LOST_REPLICA)
        with self.pause_node(LOST_REPLICA):
            cluster.kill_node(CURRENT_REPLICA)
            shutil.rmtree(self.get_data_directory(CURRENT_REPLICA))
            self.restore_members()
            self.recover_cluster(status_urls=cluster.get_node(CURRENT_REPLICA)["url"])
            payment = self.pay_and_wait_for_replica(CURRENT_REPLICA)
            self.restore_members()
        return payment

    def list_holder_names(self):
        return [node["name"] for node in self.cluster.list_nodes("producer")]

    def create_draft(self, name):
        self.get_path("draft.json").unlink(missing_ok=True)
        self.cluster.start_command("recovery", "draft", self.get_path("draft.json"), survey_seconds=1,
                                   key_file=self.cluster.directory / "governance.key",
                                   status_urls=self.cluster.get_node(name)["url"]).wait_for_result()

    def survey_until_import(self, names):
        def have_imported():
            self.create_draft(names[0])
            return all(self.cluster.fetch_node_status(name)["finalized_height"] > self.backup_height for name in names)

        wait_until(f"{names} have imported a block", have_imported)

    def assert_recovery_names_conflict(self, name, **options):
        """Asserts that the recovery is refused, with the last header of the replica `name` as the one given up."""
        height = self.cluster.fetch_node_status(name)["stored_header_height"]
        header = send_http_request(f"{self.cluster.get_node(name)['url']}/v1/blocks/{height}?allow_stale=true")[1]
        result = self.cluster.start_command("cluster", "recover", allow_payments=True, accept="witnesses_missing",
                                            survey_seconds=8,
                                            **options).wait_for_result()
        self.assertFalse(result["ok"])
        self.assertIn("replica_conflict", str(result))
        self.assertIn(f"gives up the chain to header {header['header_hash']} at height {height}", str(result))

    def assert_recovery_keeps_payment(self, payment, **options):
        self.cluster.run_command("cluster", "recover", allow_payments=True,
                                 accept="witnesses_missing,replica_conflict", **options)
        for node in self.cluster.list_nodes("producer"):
            self.cluster.wait_until_ready(node["name"])
            self.assertEqual(send_http_request(node["url"] + format_payment_path(payment))[1]["status"], "final")


class ConflictingReplicasTest(ConflictingReplicasTestCase):
    def test_holders_import_the_later_chain_and_the_recovery_names_the_other(self):
        payment = self.create_conflicting_chains()
        self.assert_recovery_names_conflict(LOST_REPLICA)
        self.assert_recovery_keeps_payment(payment)

    def test_holders_that_reach_different_replicas_keep_running(self):
        cluster = self.cluster
        payment = self.create_conflicting_chains()
        first_name, *other_names = self.list_holder_names()
        with self.pause_node(CURRENT_REPLICA):
            cluster.restart_node(first_name)
            for _ in range(2):
                self.create_draft(first_name)
            self.assertLessEqual(cluster.fetch_node_status(first_name)["last_header_height"], self.backup_height)
        cluster.kill_node(first_name)
        with self.pause_node(LOST_REPLICA):
            for name in other_names:
                cluster.restart_node(name)
            self.survey_until_import(other_names)
        cluster.restart_node(first_name)
        wait_until(f"{first_name} has the chain of the others",
                   lambda: cluster.fetch_node_status(first_name)["last_header_height"] >= int(payment["height"]))
        process_ids = [node["pid"] for node in cluster.list_nodes("producer")]
        self.assert_recovery_keeps_payment(payment)
        self.assertTrue(all(map(is_process_running, process_ids)))
