"""Stopping, resuming, moving and distributing a cluster."""

import os
import shutil
import signal
import socket
from pathlib import Path

from harness import PORT_BLOCK_SIZE, ClusterTestCase, is_process_running, send_http_request, wait_until

TOPOLOGY = "".join(f"""
[[hosts]]
name = "host-{index}"
address = "127.0.0.{index + 1}"
failure_domain = {index}
core_count = 2
producer_count = 1
prover_count = 1
validator_count = 2
""" for index in range(3))


class LifecycleTest(ClusterTestCase):
    def test_harness_keeps_the_port_block_of_a_stopped_cluster(self):
        cluster = self.workspace.add_cluster()
        base_port = cluster.run_command("cluster", "create", provers=1, validators=1, wallets=10)["base_port"]
        cluster.start()
        cluster.stop()
        with self.assertRaisesRegex(OSError, "already in use"):
            socket.create_server(("127.0.0.1", base_port + PORT_BLOCK_SIZE - 1)).close()

    def test_harness_keeps_the_port_block_of_a_stopped_added_node(self):
        cluster = self.workspace.start_cluster()
        url = cluster.get_node(cluster.run_command("cluster", "add", "prover")["name"])["url"]
        cluster.stop()
        with self.assertRaisesRegex(OSError, "already in use"):
            socket.create_server(("127.0.0.1", int(url.rpartition(":")[2]) + PORT_BLOCK_SIZE - 1)).close()

    def test_down_and_up_keep_every_receipt_and_balance(self):
        cluster = self.workspace.start_cluster()
        payments = [cluster.transfer(wallet, 50, "3.00", nonce=7, receipt=self.get_path(f"receipt-{wallet}.json"))
                    for wallet in range(3)]
        cluster.run_command("bench", rate=500, seconds=2)
        balances = cluster.export_balances()
        nodes = cluster.list_nodes()
        self.assertEqual(cluster.run_command("cluster", "down")["stopped_count"], len(nodes))
        self.assertEqual([node["name"] for node in nodes if is_process_running(node["pid"])], [])
        self.assertEqual(set(cluster.get_states().values()), {"stopped"})

        moved_cluster = self.workspace.add_cluster("moved")
        cluster.directory.rename(moved_cluster.directory)
        self.assertFalse(moved_cluster.start()["created"])
        for wallet, payment in enumerate(payments):
            receipt_file = self.get_path(f"receipt-{wallet}.json")
            self.assertEqual(moved_cluster.verify_receipt(receipt_file)["height"], payment["height"])
            repeated = moved_cluster.transfer(wallet, 50, "3.00", nonce=7)
            self.assertEqual(repeated["height"], payment["height"])
            self.assertEqual(repeated["transaction_hash"], payment["transaction_hash"])
        self.assertEqual(moved_cluster.export_balances(), balances)
        self.assert_payment_applies(moved_cluster)
        self.assert_audit_passes(moved_cluster)

    def test_up_resumes_after_every_node_is_killed(self):
        cluster = self.workspace.start_cluster()
        payment = self.assert_payment_applies(cluster, nonce=0)
        nodes = cluster.list_nodes()
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        self.assertEqual(cluster.start()["started_count"], len(nodes))
        self.assertEqual(self.assert_payment_applies(cluster, nonce=0)["height"], payment["height"])
        self.assert_audit_passes(cluster)

    def test_up_starts_only_the_missing_nodes_and_down_stops_paused_ones(self):
        cluster = self.workspace.start_cluster()
        pids = {node["name"]: node["pid"] for node in cluster.list_nodes()}
        for pid in pids.values():
            self.assertEqual(os.getsid(pid), pid)
        self.assertEqual(cluster.start()["started_count"], 0)
        cluster.kill_node("prover-1")
        cluster.kill_node("validator-2")
        cluster.send_signal("validator-5", signal.SIGSTOP)
        self.assertEqual(cluster.start()["started_count"], 2)
        restarted_names = {node["name"] for node in cluster.list_nodes() if node["pid"] != pids[node["name"]]}
        self.assertEqual(restarted_names, {"prover-1", "validator-2"})
        self.assertEqual(cluster.get_states()["validator-5"], "paused")
        cluster.stop()
        self.assertFalse(is_process_running(pids["validator-5"]))

    def test_validators_with_erased_disks_get_no_new_voting_record(self):
        cluster = self.workspace.start_cluster()
        cluster.stop()
        for validator in cluster.list_nodes("validator"):
            shutil.rmtree(validator["data_directory"])
        # With new records they would form a quorum that has forgotten its votes.
        self.assert_error(cluster.start(expected_exit_code=1), "voting_records_lost")
        self.assertEqual(set(cluster.get_states().values()), {"stopped"})

    def test_nodes_with_erased_disks_catch_up(self):
        cluster = self.workspace.start_cluster()
        payment = self.assert_payment_applies(cluster, nonce=3)
        for name in ("validator-4", "producer-2"):
            cluster.kill_node(name)
            shutil.rmtree(cluster.get_node(name)["data_directory"])
            cluster.restart_node(name)
            cluster.wait_until_ready(name)
            self.assertGreaterEqual(cluster.fetch_node_status(name)["finalized_height"], payment["height"])
        status_code, answer = send_http_request(cluster.get_node("producer-2")["url"] + "/v1/transactions/1/3")
        self.assertEqual((status_code, answer["height"]), (200, payment["height"]))
        self.assert_audit_passes(cluster)

    def test_copies_of_the_directory_run_one_host_each(self):
        topology_file = self.get_path("topology.toml")
        topology_file.write_text(TOPOLOGY)
        original = self.workspace.add_cluster("original")
        original.run_command("cluster", "create", topology=topology_file, wallets=100)
        self.assert_error(original.start(expected_exit_code=2), "usage_invalid", "--host")

        copies = [self.workspace.add_cluster(f"copy-{index}") for index in range(3)]
        for copy in copies:
            shutil.copytree(original.directory, copy.directory, ignore=shutil.ignore_patterns("*.snapshot"))
        copies[0].start(host="host-0", no_wait=True)
        copies[1].start(host="host-1", no_wait=True, data_root=self.get_path("disk"))
        copies[2].start(host="host-2")

        self.assertIn(self.get_path("disk").resolve(), Path(copies[1].get_node("producer-1")["data_directory"]).parents)
        self.assertEqual(copies[2].get_states()["producer-0"], "remote")
        self.assert_payment_applies(original)
        self.assertEqual(self.assert_audit_passes(copies[2])["checked_validator_count"], 2)
        self.assertEqual(copies[0].run_command("cluster", "down", host="host-0")["stopped_count"], 4)
        wait_until("the other hosts still answer", lambda: copies[1].get_states()["prover-1"] == "ready")
