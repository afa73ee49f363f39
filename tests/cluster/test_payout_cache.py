"""The payout cache on a chain that has lost its transactions, and with a pinned checkpoint."""

import shutil

from harness import DEFAULT_BALANCE, ClusterTestCase, write_csv


class PayoutCacheTest(ClusterTestCase):
    def run_payout(self, cluster, recipient, cache_name, **options):
        file = write_csv(self.get_path("payout.csv"), ["recipient", "amount"], [(recipient, f"{recipient}.00")])
        return cluster.run_command("payout", file, "--from", 1, cache_directory=self.get_path(cache_name), **options)

    def test_cache_of_another_history_with_the_same_chain_id_is_ignored(self):
        cluster = self.workspace.start_cluster(validators=4)
        self.assert_payment_applies(cluster)
        cluster.stop()
        producers = [node["name"] for node in cluster.list_nodes("producer")]
        for name in producers:
            cluster.run_command("backup", node=name, output=self.get_path(name))
        cluster.start()
        self.run_payout(cluster, 10, "stale-cache")
        cluster.stop()
        for node in cluster.list_nodes("producer") + cluster.list_nodes("validator"):
            shutil.rmtree(node["data_directory"])
        for name in producers:
            cluster.run_command("restore", self.get_path(name), node=name)
        cluster.start(no_wait=True)
        cluster.run_command("cluster", "recover", accept="witnesses_missing", survey_seconds=5)
        self.run_payout(cluster, 20, "new-cache", name="payroll")
        shutil.copytree(self.get_path("stale-cache"), self.get_path("second-stale-cache"))
        self.assertTrue(self.run_payout(cluster, 20, "stale-cache", name="payroll")["is_already_paid"])
        self.assert_error(self.run_payout(cluster, 20, "second-stale-cache", expected_exit_code=1), "payout_similar")
        self.assertEqual(cluster.export_balances()[20], DEFAULT_BALANCE + 2000)

    def test_checkpoint_needs_a_cache_for_earlier_payouts(self):
        cluster = self.workspace.start_cluster(validators=4)
        self.run_payout(cluster, 10, "old-cache")
        cluster.run_command("cluster", "add", "validator")
        self.assert_payment_applies(cluster)
        checkpoint = self.assert_audit_passes(cluster)["checkpoint"]
        self.run_payout(cluster, 11, "old-cache", checkpoint=checkpoint)
        self.assert_error(self.run_payout(cluster, 12, "new-cache", checkpoint=checkpoint, expected_exit_code=1),
                          "before_checkpoint", "without the checkpoint")
        self.run_payout(cluster, 12, "new-cache", dry_run=True)
        self.assertFalse(self.run_payout(cluster, 12, "new-cache", checkpoint=checkpoint)["is_already_paid"])
