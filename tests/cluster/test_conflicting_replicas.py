"""A second restore of one backup, while a replica still has the chain that the first restore lost."""

import contextlib
import shutil
import signal

from harness import format_payment_path, is_process_running, poll_until, send_http_request, wait_until
from known_failure import expect_known_failure
from restore_case import RestoreTestCase

LOST_REPLICA = "replica-0"
CURRENT_REPLICA = "replica-1"


class ConflictingReplicasTest(RestoreTestCase):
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

    def survey_until_import(self, names):
        cluster = self.cluster

        def have_imported():
            self.get_path("draft.json").unlink(missing_ok=True)
            cluster.start_command("recovery", "draft", self.get_path("draft.json"), survey_seconds=1,
                                  key_file=cluster.directory / "governance.key",
                                  status_urls=cluster.get_node(names[0])["url"]).wait_for_result()
            return all(cluster.fetch_node_status(name)["finalized_height"] > self.backup_height for name in names)

        wait_until(f"{names} have imported a block", have_imported)

    def attempt_recovery(self, **options):
        return self.cluster.start_command("cluster", "recover", accept="witnesses_missing", **options).wait_for_result()

    def test_lost_chain_with_a_later_epoch_does_not_silently_replace_the_current_one(self):
        cluster, change_file = self.cluster, self.get_path("change.json")
        cluster.run_command("membership", "draft", change_file, stake=[f"validator-{index}=2" for index in range(4)])
        cluster.run_command("membership", "sign", change_file, key_file=cluster.directory / "governance.key")
        cluster.run_command("membership", "submit", change_file, "--from", 5)
        # --status-urls compares only epochs and heights, so the lost chain must also be the longer one.
        cluster.run_command("bench", rate=100, seconds=3)
        payment_url = cluster.get_node("producer-0")["url"] + format_payment_path(self.create_conflicting_chains())
        for name in self.list_holder_names():
            cluster.restart_node(name)
        # The order of the replicas' answers decides which chain a holder imports.
        with self.pause_node(CURRENT_REPLICA):
            self.survey_until_import(self.list_holder_names())
        is_recovered = self.attempt_recovery(survey_seconds=10)["ok"]
        if is_recovered:
            cluster.wait_until_ready("producer-0")
        result = send_http_request(payment_url)[1]["status"] if is_recovered else "refused"
        with expect_known_failure("a recovery gives up a running replica's final blocks without a warning"):
            self.assertIn(result, ["final", "refused"])

    def test_holders_that_reach_different_replicas_keep_running(self):
        cluster = self.cluster
        self.create_conflicting_chains()
        first_name, *other_names = self.list_holder_names()
        with self.pause_node(CURRENT_REPLICA):
            cluster.restart_node(first_name)
            self.survey_until_import([first_name])
        cluster.kill_node(first_name)
        with self.pause_node(LOST_REPLICA):
            for name in other_names:
                cluster.restart_node(name)
            self.survey_until_import(other_names)
        cluster.restart_node(first_name)
        exited_names = poll_until(lambda: [node["name"] for node in cluster.list_nodes("producer")
                                           if not is_process_running(node["pid"])], 10)
        with expect_known_failure("holders import conflicting chains, and abort on each other's certificates"):
            self.assertEqual(exited_names, [])
