"""Nodes that have taken the chain which a restore has lost return to the current one."""

import shutil
import signal
from pathlib import Path

from harness import wait_until
from restore_case import RestoreTestCase
from test_voting_records import run_daemon
from upgrade_case import NEXT_RELEASE, UpgradeTestCase

HOLDER = "producer-0"
SECOND_HOLDER = "producer-1"
PROVER = "prover-0"
REPLICA = "replica-0"
VALIDATOR = "validator-0"


class LostChainTest(RestoreTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        self.assert_payment_applies(self.cluster)
        self.back_up_holder(HOLDER)

    def fetch_status_number(self, name, field):
        """Returns 0 while the node `name` does not answer."""
        try:
            return self.cluster.fetch_node_status(name)[field]
        except ConnectionError:
            return 0

    def change_membership(self):
        cluster, change_file = self.cluster, self.get_path("change.json")
        cluster.run_command("membership", "draft", change_file, stake=[f"validator-{index}=2" for index in range(4)])
        cluster.run_command("membership", "sign", change_file, key_file=cluster.directory / "governance.key")
        cluster.run_command("membership", "submit", change_file, "--from", 5)

    def create_lost_backup(self):
        """Leaves a stopped cluster whose chain has replaced the last payment of the backup. Returns its height."""
        cluster = self.cluster
        lost_height = int(self.assert_payment_applies(cluster)["height"])
        wait_until(f"{HOLDER} has the payment",
                   lambda: cluster.fetch_node_status(HOLDER)["finalized_height"] >= lost_height)
        cluster.run_command("backup", node=HOLDER, output=self.get_path("lost-backup"))
        cluster.stop()
        self.restore_holders()
        self.recover_cluster()
        wait_until("the chain has replaced the lost block",
                   lambda: int(self.assert_payment_applies(cluster)["height"]) > lost_height)
        cluster.stop()
        for name in (HOLDER, VALIDATOR):
            shutil.rmtree(self.get_data_directory(name))
        return lost_height

    def give_lost_chain_to_validator(self, lost_height):
        """Leaves only VALIDATOR running, and HOLDER erased. A validator takes a hand-over only from two holders."""
        cluster, holder_names = self.cluster, (HOLDER, SECOND_HOLDER)
        shutil.move(self.get_data_directory(SECOND_HOLDER), self.get_path("current-disk"))
        for name in holder_names:
            cluster.run_command("restore", self.get_path("lost-backup"), node=name)
        for name in (*holder_names, VALIDATOR):
            cluster.restart_node(name)
        wait_until(f"{VALIDATOR} has the lost header",
                   lambda: self.fetch_status_number(VALIDATOR, "last_header_height") >= lost_height)
        for name in holder_names:
            cluster.kill_node(name)
            shutil.rmtree(self.get_data_directory(name))
        shutil.move(self.get_path("current-disk"), self.get_data_directory(SECOND_HOLDER))

    def assert_validator_leaves_lost_chain(self, lost_height, stopped_names=()):
        cluster = self.cluster
        self.give_lost_chain_to_validator(lost_height)
        for node in cluster.list_nodes():
            if node["name"] not in (VALIDATOR, *stopped_names):
                cluster.restart_node(node["name"])
        height = int(self.assert_payment_applies(cluster)["height"])
        wait_until(f"{VALIDATOR} has the current chain",
                   lambda: self.fetch_status_number(VALIDATOR, "finalized_height") >= height)

    def test_empty_validator_leaves_the_lost_chain_of_a_restored_holder(self):
        self.assert_validator_leaves_lost_chain(self.create_lost_backup())

    def test_empty_validator_leaves_the_hand_over_of_a_lost_chain(self):
        cluster = self.cluster
        self.change_membership()
        self.assert_validator_leaves_lost_chain(self.create_lost_backup(), stopped_names=[HOLDER])
        self.assertEqual(cluster.fetch_node_status(VALIDATOR)["epoch"], 0)

    def wait_for_candidate(self, name):
        log_file = Path(self.cluster.get_node(name)["log_file"])
        wait_until(f"{name} has got the lost hand-over",
                   lambda: "too few holders" in log_file.read_text() or self.fetch_status_number(name, "epoch") == 1)
        self.assertEqual(self.cluster.fetch_node_status(name)["epoch"], 0)

    def test_erased_holder_leaves_the_hand_over_of_a_lost_chain(self):
        cluster = self.cluster
        self.change_membership()
        lost_height = self.create_lost_backup()
        self.give_lost_chain_to_validator(lost_height)
        cluster.restart_node(HOLDER)
        self.wait_for_candidate(HOLDER)
        for node in cluster.list_nodes():
            if node["name"] not in (HOLDER, VALIDATOR):
                cluster.restart_node(node["name"])
        height = int(self.assert_payment_applies(cluster)["height"])
        for name in (HOLDER, VALIDATOR):
            wait_until(f"{name} has the current chain",
                       lambda: self.fetch_status_number(name, "finalized_height") >= height)

    def test_prover_leaves_the_hand_over_of_a_lost_chain(self):
        cluster = self.cluster
        self.change_membership()
        self.create_lost_backup()
        cluster.run_command("restore", self.get_path("lost-backup"), node=HOLDER)
        for name in (HOLDER, PROVER):
            cluster.restart_node(name)
        self.wait_for_candidate(PROVER)
        cluster.kill_node(HOLDER)
        for node in cluster.list_nodes():
            if node["name"] not in (HOLDER, PROVER):
                cluster.restart_node(node["name"])
        self.assert_payment_applies(cluster)
        self.assertEqual(cluster.fetch_node_status(PROVER)["epoch"], 0)

    def test_client_leaves_the_hand_over_of_a_lost_chain(self):
        cluster = self.cluster
        self.change_membership()
        self.create_lost_backup()
        cluster.run_command("restore", self.get_path("lost-backup"), node=HOLDER)
        for node in cluster.list_nodes():
            if node["name"] != HOLDER:
                cluster.restart_node(node["name"])
        self.assert_payment_applies(cluster)
        cluster.restart_node(HOLDER)
        wait_until(f"{HOLDER} runs the lost epoch", lambda: self.fetch_status_number(HOLDER, "epoch") == 1)
        heights = [int(self.assert_payment_applies(cluster)["height"]) for _ in range(5)]
        balance = cluster.run_command("wallet", "balance", wallet=1, allow_stale=True)
        self.assertGreaterEqual(int(balance["final_height"]), heights[0])

    def test_validator_with_an_unused_record_leaves_the_lost_chain(self):
        lost_height = self.create_lost_backup()
        (self.cluster.directory / f"keys/{VALIDATOR}.key.start-id").unlink()
        self.assertEqual(run_daemon(self.cluster, VALIDATOR, "--initialize", "--development").returncode, 0)
        self.assert_validator_leaves_lost_chain(lost_height)


class LostActivationTest(UpgradeTestCase, RestoreTestCase):
    def test_replica_leaves_the_activation_of_a_lost_chain(self):
        self.start_cluster(validators=4, provers=1, replicas=1)
        cluster = self.cluster
        self.back_up_holder(HOLDER)
        names = self.install_until_reported(excluded_names=[REPLICA])
        self.submit_change(self.create_signed_change(activate_release=NEXT_RELEASE), accept="upgrade_unready")
        self.wait_until_awaiting(REPLICA, "release_missing")
        cluster.send_signal(REPLICA, signal.SIGSTOP)
        try:
            for name in names:
                cluster.kill_node(name)
                shutil.rmtree(self.get_data_directory(name))
            for node in cluster.list_nodes("producer"):
                cluster.run_command("restore", self.get_path("backup"), node=node["name"])
            self.recover_cluster(status_urls=cluster.get_node(HOLDER)["url"])
        finally:
            cluster.send_signal(REPLICA, signal.SIGCONT)
        height = int(self.assert_payment_applies(cluster)["height"])
        wait_until(f"{REPLICA} has the current chain",
                   lambda: self.find_status(REPLICA).get("finalized_height", 0) >= height)
        self.assertEqual(self.find_status(REPLICA)["abandoned_chains_total"], 1)
        self.assertTrue((self.get_data_directory(REPLICA) / "chain-0/handovers").exists())
