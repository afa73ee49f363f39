"""Conflicting replicas, of which the one with the lost chain also has a membership change."""

import shutil

from harness import wait_until
from test_conflicting_replicas import CURRENT_REPLICA, LOST_REPLICA, ConflictingReplicasTestCase


class ConflictingReplicaEpochsTest(ConflictingReplicasTestCase):
    def setUp(self):
        super().setUp()
        cluster, change_file = self.cluster, self.get_path("change.json")
        cluster.run_command("membership", "draft", change_file, stake=[f"validator-{index}=2" for index in range(4)])
        cluster.run_command("membership", "sign", change_file, key_file=cluster.directory / "governance.key")
        cluster.run_command("membership", "submit", change_file, "--from", 5)
        # The lost chain is also the longer one, so the heights in --status-urls show no loss.
        cluster.run_command("bench", rate=100, seconds=3)

    def test_hand_over_of_a_lost_chain_does_not_displace_the_current_one(self):
        cluster = self.cluster
        payment = self.create_conflicting_chains()
        with self.pause_node(CURRENT_REPLICA):
            for name in self.list_holder_names():
                cluster.restart_node(name)
            wait_until(f"{LOST_REPLICA} reaches every holder",
                       lambda: cluster.fetch_node_status(LOST_REPLICA)["live_source_count"] == 4)
        options = {"status_urls": cluster.get_node(CURRENT_REPLICA)["url"]}
        self.assert_error(self.recover_cluster(survey_seconds=8, expected_exit_code=1, **options), "replica_conflict")
        self.assert_recovery_keeps_payment(payment, **options)
        wait_until(f"{LOST_REPLICA} has abandoned its chain",
                   (self.get_data_directory(LOST_REPLICA) / "chain-1").exists)

    def test_lost_chain_with_a_later_epoch_does_not_silently_replace_the_current_one(self):
        cluster = self.cluster
        payment = self.create_conflicting_chains()
        for name in self.list_holder_names():
            cluster.restart_node(name)
        with self.pause_node(CURRENT_REPLICA):
            self.survey_until_import(self.list_holder_names())
        self.assert_recovery_names_conflict(CURRENT_REPLICA)

        cluster.kill_node(LOST_REPLICA)
        shutil.rmtree(self.get_data_directory(LOST_REPLICA))
        self.restore_members()
        self.assert_recovery_keeps_payment(payment)
