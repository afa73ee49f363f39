"""Replicas on real processes: clients that know no producer, credentials, faults and a restore that loses blocks."""

import json
import re
import shutil
import signal
import subprocess
from pathlib import Path

import test_access
from harness import BIN_DIRECTORY, ClusterTestCase, format_payment_path, run_command, send_http_request, wait_until
from restore_case import RestoreTestCase

REPLICA_NAMES = ["replica-0", "replica-1"]


def format_endpoint(cluster, name, key_name=None):
    key = run_command("key", "show", cluster.directory / f"keys/{key_name or name}.key")["public_key"]
    address = re.search(r"listen_address = .(.*).", Path(cluster.get_node(name)["config_file"]).read_text())[1]
    return f"{key}@{address}"


def fetch_account(cluster, name, account_id):
    return send_http_request(f"{cluster.get_node(name)['url']}/v1/accounts/{account_id}")


class ReplicaTest(ClusterTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(replicas=2, validators=4, provers=1, set=[
            "producer.snapshot_interval_transactions=100", "replica.snapshot_sync_transactions_min=100"])

    def test_client_that_knows_only_replicas_pays_and_reads(self):
        cluster = self.cluster
        self.assertEqual([node["name"] for node in cluster.list_nodes("replica")], REPLICA_NAMES)
        endpoints = ",".join(format_endpoint(cluster, name) for name in REPLICA_NAMES)
        options = {"genesis": cluster.genesis_file, "wallet_seed_file": cluster.directory / "wallet-seed.key",
                   "from": 1, "to": 2, "amount": "12.50", "idempotency_key": "rent"}
        payment = run_command("transfer", replicas=endpoints, receipt=self.get_path("receipt.json"), **options)
        self.assertEqual(payment["outcome"], "applied")
        cluster.verify_receipt(self.get_path("receipt.json"))
        forwarded_counts = [cluster.fetch_node_status(name)["forwarded_transactions_total"] for name in REPLICA_NAMES]
        self.assertGreater(sum(forwarded_counts), 0)
        for name in REPLICA_NAMES:
            status_code, answer = send_http_request(cluster.get_node(name)["url"] + format_payment_path(payment))
            self.assertEqual((status_code, answer["outcome"]), (200, "applied"))

        cluster.run_command("cluster", "add", "validator")
        repeated = run_command("transfer", replicas=endpoints, **options)
        self.assertEqual(repeated["height"], payment["height"])
        self.assertEqual(run_command("transfer", replicas=endpoints, **{**options, "idempotency_key": "next epoch"})
                         ["outcome"], "applied")
        self.assertEqual(cluster.export_balances()[2], 100_002_500)

        wrong_endpoint = format_endpoint(cluster, "replica-0", key_name="replica-1")
        output = run_command("transfer", replicas=wrong_endpoint, timeout=2, expected_exit_code=1, **options)
        self.assertFalse(output["ok"])
        for replicas in ["producer-0", "127.0.0.1:1@x"]:
            cluster.transfer(1, 2, "1.00", replicas=replicas, expected_exit_code=2)

    def test_payout_needs_two_replicas_and_says_so(self):
        payout_file = self.get_path("payout.csv")
        payout_file.write_text("id,recipient,amount\nrent-1,2,1.00\n")
        options = {"from": 1, "plain_ids": True, "currency": "USD", "count": 1, "total": "1.00",
                   "results": self.get_path("results.csv")}
        refusal = self.cluster.run_command("payout", payout_file, replicas="replica-0", expected_exit_code=1, **options)
        self.assert_error(refusal, "producer_unknown", "2 producers or replicas")
        output = self.cluster.run_command("payout", payout_file, replicas=",".join(REPLICA_NAMES), **options)
        self.assertEqual((output["paid_row_count"], output["previously_paid_row_count"]), (1, 0))

    def test_load_survives_the_loss_of_a_replica_and_the_leader(self):
        cluster = self.cluster
        for protocol in ["binary", "http"]:
            forwarded_count = cluster.fetch_node_status("replica-1")["forwarded_transactions_total"]
            load = cluster.start_command("bench", replicas=",".join(REPLICA_NAMES), protocol=protocol, rate=100,
                                         seconds=5, timeout=280)
            wait_until("the load runs",
                       lambda: cluster.fetch_node_status("replica-1")["forwarded_transactions_total"] > forwarded_count)
            cluster.kill_node("replica-0")
            cluster.kill_node(cluster.wait_for_leader())
            self.assertEqual(load.wait_for_json()["finalized"], 500)
            shutil.rmtree(cluster.get_node("replica-0")["data_directory"])
            cluster.start()
        self.assertGreater(cluster.fetch_node_status("replica-0")["snapshot_syncs_total"], 0)
        statements = [send_http_request(cluster.get_node(name)["url"] + "/v1/accounts/0/statement")[1]["entries"]
                      for name in ["replica-0", "producer-0"]]
        self.assertGreater(len(statements[0]), 0)
        self.assertEqual(statements[0], statements[1])
        self.assert_audit_passes(cluster)

    def test_replica_without_a_quorum_of_holders_refuses(self):
        cluster = self.cluster
        self.assert_payment_applies(cluster, receipt=self.get_path("receipt.json"))
        transaction = json.loads(self.get_path("receipt.json").read_text())["transaction"]
        for name in ["producer-0", "producer-1"]:
            cluster.send_signal(name, signal.SIGSTOP)
        try:
            status_code, problem = fetch_account(cluster, "replica-0", 1)
            self.assertEqual((status_code, problem["code"]), (503, "not_ready"))
            wait_until("the replica is not serving", lambda: not cluster.fetch_node_status("replica-0")["serving"])
            batch = json.dumps({"transactions": [transaction]})
            result = send_http_request(cluster.get_node("replica-0")["url"] + "/v1/transactions/batch", batch)[1]
            self.assertEqual((result["finalized_height"], result["results"][0]["code"]), (0, "not_ready"))
        finally:
            for name in ["producer-0", "producer-1"]:
                cluster.send_signal(name, signal.SIGCONT)
        wait_until("the replica answers", lambda: fetch_account(cluster, "replica-0", 1)[0] == 200)


class ReplicaAccessTest(test_access.AccessTestCase):
    def restart_with_token(self, token_file):
        shutil.copy(token_file, self.cluster.directory / "host-keys/replica-0.token")
        self.cluster.restart_node("replica-0")

    def wait_for_refusal(self, code):
        log_file = Path(self.cluster.get_node("replica-0")["log_file"])
        wait_until(f"a holder has refused the replica as {code}", lambda: f"peer: {code}" in log_file.read_text())
        status = self.cluster.fetch_node_status("replica-0")
        self.assertEqual((status["serving"], status["live_source_count"], status["finalized_height"]), (False, 0, 0))

    def test_replica_needs_a_token_for_all_accounts(self):
        self.get_path("topology.toml").write_text(test_access.TOPOLOGY + "replica_count = 1\n")
        cluster = self.cluster = self.workspace.add_cluster()
        cluster.start(topology=self.get_path("topology.toml"), wallets=100)
        self.assert_payment_applies(cluster, replicas="replica-0")
        self.assertEqual(self.get_status_code("/v1/accounts/1", node="replica-0"), 401)
        scoped_file, _ = self.issue_token("scoped", accounts="1")
        wait_until("the replica accepts the scoped token",
                   lambda: self.get_status_code("/v1/accounts/1", scoped_file, node="replica-0") == 200)
        self.assertEqual(self.get_status_code("/v1/accounts/2", scoped_file, node="replica-0"), 403)

        token_id = next(token["token_id"] for token in cluster.run_command("token", "list")["tokens"]
                        if token["name"] == "replica-0")
        cluster.run_command("token", "revoke", token_id)
        wait_until("the replica is not serving", lambda: not cluster.fetch_node_status("replica-0")["serving"])
        findings = cluster.run_command("diagnose", expected_exit_code=1)["findings"]
        self.assertIn("replicas_unready", [finding["code"] for finding in findings])

        cluster.kill_node("replica-0")
        shutil.rmtree(cluster.get_node("replica-0")["data_directory"])
        Path(cluster.get_node("replica-0")["log_file"]).unlink()
        cluster.restart_node("replica-0")
        self.wait_for_refusal("unauthenticated")
        self.restart_with_token(scoped_file)
        self.wait_for_refusal("forbidden")

        self.restart_with_token(self.issue_token("reader", auditor=True)[0])
        cluster.wait_until_ready("replica-0")
        self.assertEqual(self.get_status_code("/v1/accounts/1", scoped_file, node="replica-0"), 200)

        config_file = cluster.get_node("replica-0")["config_file"]
        (cluster.directory / "host-keys/replica-0.token").unlink()
        check = subprocess.run([BIN_DIRECTORY / "proofledger-replica", "--config", config_file, "--check"],
                               capture_output=True, text=True)
        self.assertEqual(check.returncode, 1)
        self.assertIn("replica-0.token", check.stderr)


class ReplicaRestoreTest(RestoreTestCase):
    def test_running_replica_serves_no_lost_block_and_keeps_its_copy(self):
        cluster = self.cluster = self.workspace.start_cluster(replicas=1, validators=4, provers=1)
        self.back_up_holder("producer-0")
        lost = self.assert_payment_applies(cluster, replicas="replica-0", idempotency_key="lost")
        payment_url = cluster.get_node("replica-0")["url"] + format_payment_path(lost)
        members = [node for node in cluster.list_nodes() if node["role"] != "replica"]
        for node in members:
            cluster.kill_node(node["name"])
            shutil.rmtree(node["data_directory"])
        for node in cluster.list_nodes("producer"):
            cluster.run_command("restore", self.get_path("backup"), node=node["name"])
        for node in members:
            cluster.restart_node(node["name"])
        self.assertEqual(send_http_request(payment_url)[0], 503)
        # The holders would import the payment from a replica that answers them.
        cluster.send_signal("replica-0", signal.SIGSTOP)
        try:
            for node in cluster.list_nodes("producer"):
                cluster.kill_node(node["name"])
            self.recover_cluster(placeholder_count=10)
        finally:
            cluster.send_signal("replica-0", signal.SIGCONT)

        def fetch_payment():
            status_code, answer = send_http_request(payment_url)
            return status_code != 503 and answer

        wait_until("the replica has set its chain aside",
                   lambda: "chain-1" in [path.name for path in self.get_data_directory("replica-0").iterdir()])
        cluster.wait_until_ready("replica-0")
        self.assertNotIn("receipt", wait_until("the replica answers", fetch_payment))
        wait_until("a holder has the report",
                   lambda: cluster.fetch_node_status("producer-0")["declared_conflicts_total"])
        status = cluster.fetch_node_status("replica-0")
        self.assertEqual((status["abandoned_chains_total"], status["conflict_height"]), (1, 0))
        self.assertGreater(status["generation"], 0)
        self.assertTrue(list((self.get_data_directory("replica-0") / "chain-0/blocks").iterdir()))
        self.assert_payment_applies(cluster, replicas="replica-0")
