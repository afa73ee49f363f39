"""A producer that is suspended through a restore of the other nodes, with an unordered transaction in its lane."""

import http.client
import json
import os
import shutil
import signal
from pathlib import Path

from api_client import make_transfer, sign_transactions
from harness import DEFAULT_BALANCE, ClusterTestCase, poll_until, wait_until
from known_failure import expect_known_failure

SENDER = 1
RECIPIENT = 2


class MissedRecoveryTest(ClusterTestCase):
    def setUp(self):
        cluster = self.cluster = self.workspace.start_cluster(producers=5, validators=4)
        backup = self.get_path(f"{self.id()}-backup")
        self.survivor = cluster.get_node("producer-3" if cluster.wait_for_leader() == "producer-4" else "producer-4")
        # The backup has all final blocks, so that no abort on a conflicting header races with the survivor's batches.
        cluster.run_command("backup", node=self.survivor["name"], output=backup)
        self.other_nodes = [node for node in cluster.list_nodes() if node["name"] != self.survivor["name"]]
        self.transaction, = sign_transactions(cluster, [(SENDER, 0, make_transfer(RECIPIENT, 1))])
        wait_until("the lane has the transaction", self.submit_without_peers)
        cluster.send_signal(self.survivor["name"], signal.SIGSTOP)
        self.kill_other_nodes()
        for node in self.other_nodes:
            shutil.rmtree(node["data_directory"])
            if node["role"] == "producer":
                cluster.run_command("restore", backup, node=node["name"])
        self.restart_other_nodes()
        cluster.run_command("cluster", "recover", accept=["witnesses_missing", "nodes_missing"], survey_seconds=5,
                            status_urls=[node["url"] for node in self.other_nodes if node["role"] != "prover"])

    def submit_without_peers(self):
        """Returns True, and leaves the other nodes suspended, if the survivor was still ready for the transaction."""
        self.cluster.wait_until_ready(self.survivor["name"])
        for node in self.other_nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        connection = http.client.HTTPConnection(self.survivor["url"].removeprefix("http://"))
        self.addCleanup(connection.close)
        connection.request("POST", "/v1/transactions", json.dumps(self.transaction))
        if poll_until(lambda: self.cluster.fetch_node_status(self.survivor["name"])["ingress_ordered_total"], 5):
            return True
        for node in self.other_nodes:
            os.kill(node["pid"], signal.SIGCONT)
        return False

    def kill_other_nodes(self):
        for node in self.other_nodes:
            self.cluster.kill_node(node["name"])

    def restart_other_nodes(self):
        for node in self.other_nodes:
            self.cluster.restart_node(node["name"])

    def count_payments(self):
        return self.cluster.export_balances()[RECIPIENT] - DEFAULT_BALANCE

    def count_payments_after_resume(self):
        self.cluster.send_signal(self.survivor["name"], signal.SIGCONT)
        poll_until(self.count_payments, 10)
        self.cluster.transfer(3, 4, "0.01")
        return self.count_payments()

    def test_lane_from_before_the_recovery_is_dropped(self):
        self.assertEqual(self.count_payments_after_resume(), 0)
        self.assertIn("missed the recovery", Path(self.survivor["log_file"]).read_text())
        self.cluster.wait_until_ready(self.survivor["name"])

    def test_lane_is_dropped_after_all_other_nodes_have_restarted(self):
        self.kill_other_nodes()
        self.restart_other_nodes()
        self.cluster.transfer(3, 4, "0.01")
        payment_count = self.count_payments_after_resume()
        with expect_known_failure("no node stores a recovery on its disk"):
            self.assertEqual(payment_count, 0)
