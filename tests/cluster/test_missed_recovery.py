"""A producer that is suspended through a restore of the other nodes, with an unordered transaction in its lane."""

import http.client
import json
import os
import shutil
import signal
import time
from pathlib import Path

from api_client import make_transfer, sign_transactions
from harness import DEFAULT_BALANCE, ClusterTestCase, poll_until, run_command, wait_until

SENDER = 1
RECIPIENT = 2


class MissedRecoveryTestCase(ClusterTestCase):
    def setUp(self):
        cluster = self.cluster = self.workspace.start_cluster(producers=5, validators=4, account_mode="legacy")
        backup = self.get_path(f"{self.id()}-backup")
        self.survivor = cluster.get_node("producer-3" if cluster.wait_for_leader() == "producer-4" else "producer-4")
        # The backup has all final blocks, so that no abort on a conflicting header races with the survivor's batches.
        self.create_backup(backup)
        self.other_nodes = [node for node in cluster.list_nodes() if node["name"] != self.survivor["name"]]
        self.transaction, = sign_transactions(cluster, [(SENDER, 0, make_transfer(RECIPIENT, 1))])
        self.submit_transaction()
        cluster.send_signal(self.survivor["name"], signal.SIGSTOP)
        self.kill_other_nodes()
        for node in self.other_nodes:
            shutil.rmtree(node["data_directory"])
            if node["role"] == "producer":
                cluster.run_command("restore", backup, node=node["name"])
        self.restart_other_nodes()
        cluster.run_command("cluster", "recover", allow_payments=True, accept=["witnesses_missing", "nodes_missing"],
                            survey_seconds=5,
                            status_urls=[node["url"] for node in self.other_nodes if node["role"] != "prover"])

    def create_backup(self, path):
        self.cluster.run_command("backup", node=self.survivor["name"], output=path)

    def submit_transaction(self):
        wait_until("the lane has the transaction", self.submit_without_peers)

    def post_transaction(self):
        connection = http.client.HTTPConnection(self.survivor["url"].removeprefix("http://"))
        self.addCleanup(connection.close)
        connection.request("POST", "/v1/transactions", json.dumps(self.transaction))

    def submit_without_peers(self):
        """Returns True, and leaves the other nodes suspended, if the survivor was still ready for the transaction."""
        self.cluster.wait_until_ready(self.survivor["name"])
        for node in self.other_nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        self.post_transaction()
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
        return self.count_payments_after_delay()

    def count_payments_after_delay(self):
        poll_until(self.count_payments, 10)
        self.cluster.transfer(3, 4, "0.01")
        return self.count_payments()


class MissedRecoveryTest(MissedRecoveryTestCase):
    def test_lane_from_before_the_recovery_is_dropped(self):
        self.assertEqual(self.count_payments_after_resume(), 0)
        self.assertIn("missed the recovery", Path(self.survivor["log_file"]).read_text())
        self.cluster.wait_until_ready(self.survivor["name"])

    def test_lane_is_dropped_after_all_other_nodes_have_restarted(self):
        self.kill_other_nodes()
        self.restart_other_nodes()
        self.cluster.transfer(3, 4, "0.01")
        self.assertEqual(self.count_payments_after_resume(), 0)

    def test_lane_is_dropped_in_a_later_epoch(self):
        path = self.get_path("change.json")
        self.cluster.run_command("membership", "draft", path, remove="prover-0")
        self.cluster.run_command("membership", "sign", path, key_file=self.cluster.directory / "governance.key")
        self.cluster.run_command("membership", "submit", path, "--from", 3)
        for node in self.other_nodes:
            if node["role"] == "producer":
                wait_until("the epoch has begun", lambda: self.cluster.fetch_node_status(node["name"])["epoch"])
        self.assertEqual(self.count_payments_after_resume(), 0)


class EarlierDraftTest(MissedRecoveryTestCase):
    def create_backup(self, path):
        self.cluster.run_command("recovery", "draft", self.get_path("unsigned.json"), survey_seconds=1,
                                 key_file=self.cluster.directory / "governance.key")
        super().create_backup(path)

    def test_lane_is_dropped_after_an_unsigned_draft(self):
        self.assertEqual(self.count_payments_after_resume(), 0)


class PaymentAfterDraftTest(MissedRecoveryTestCase):
    def create_backup(self, path):
        self.cluster.run_command("recovery", "draft", self.get_path("draft.json"), survey_seconds=5,
                                 key_file=self.cluster.directory / "governance.key")
        self.cluster.transfer(3, 4, "0.01")
        super().create_backup(path)

    def test_lane_is_dropped_after_an_unsigned_draft_and_a_payment(self):
        self.assertEqual(self.count_payments_after_resume(), 0)


class StoredBlockTest(MissedRecoveryTestCase):
    """The transaction is in an unproven block on the survivor's disk."""

    def create_backup(self, path):
        for node in self.cluster.list_nodes("prover"):
            os.kill(node["pid"], signal.SIGSTOP)
        super().create_backup(path)

    def submit_transaction(self):
        self.post_transaction()

        def is_block_stored():
            status = self.cluster.fetch_node_status(self.survivor["name"])
            return status["unproven_transfers"] and status["available_height"] == status["executed_height"]

        wait_until("the block of the transaction has custody", is_block_stored)

    def test_restarted_holder_returns_no_stored_batch_to_its_pool(self):
        self.cluster.kill_node(self.survivor["name"])
        self.cluster.restart_node(self.survivor["name"])
        self.assertEqual(self.count_payments_after_delay(), 0)


class RestartedPeerTest(MissedRecoveryTestCase):
    def resume_beside_restarted_peer(self, erases_disk):
        """Gives the survivor 3 s in which it reaches only one restarted holder."""
        peer = self.cluster.get_node("producer-0")
        suspended_nodes = [node for node in self.cluster.list_nodes()
                           if node["name"] not in (peer["name"], self.survivor["name"])]
        self.cluster.kill_node(peer["name"])
        if erases_disk:
            shutil.rmtree(peer["data_directory"])
        for node in suspended_nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        log_path = Path(peer["log_file"])
        start_count = log_path.read_text().count("started on chain")
        restart = self.cluster.start_command("cluster", "restart", peer["name"])
        wait_until("the peer has started", lambda: log_path.read_text().count("started on chain") > start_count)
        os.kill(self.survivor["pid"], signal.SIGCONT)
        time.sleep(3)
        for node in suspended_nodes:
            os.kill(node["pid"], signal.SIGCONT)
        restart.wait_for_json()
        self.cluster.wait_until_ready(peer["name"])

    def test_restarted_peer_accepts_no_batch_from_before_the_recovery(self):
        self.resume_beside_restarted_peer(erases_disk=False)
        self.assertEqual(self.count_payments_after_delay(), 0)

    def test_peer_with_an_empty_disk_drops_the_batches_from_before_the_recovery(self):
        self.resume_beside_restarted_peer(erases_disk=True)
        self.assertEqual(self.count_payments_after_delay(), 0)


class LateRecoveryTest(ClusterTestCase):
    def test_holders_that_restarted_after_the_draft_keep_running(self):
        cluster = self.workspace.start_cluster(producers=4, validators=4)
        path = self.get_path("recovery.json")
        key_file = cluster.directory / "governance.key"
        draft = cluster.run_command("recovery", "draft", path, survey_seconds=1, key_file=key_file)
        run_command("recovery", "sign", path, genesis=cluster.genesis_file, key_file=key_file, digest=draft["digest"],
                    accept=["not_halted", "witnesses_missing", "nodes_missing"])
        producers = cluster.list_nodes("producer")
        for node in producers:
            cluster.restart_node(node["name"])
            cluster.wait_until_ready(node["name"])
        cluster.run_command("recovery", "apply", path)
        self.assertFalse(poll_until(
            lambda: [node["name"] for node in producers if "missed the recovery" in Path(node["log_file"]).read_text()],
            5))
        self.assert_payment_applies(cluster)
