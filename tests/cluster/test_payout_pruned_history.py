"""A payout without a cache, on producers that have pruned a leg that the wallet cosigned."""

from harness import ClusterTestCase, wait_until, write_csv
from test_retention import SETTINGS


class PayoutPrunedHistoryTest(ClusterTestCase):
    def test_pruned_leg_is_read_from_two_archives(self):
        cluster = self.workspace.start_cluster(archives=4, validators=4, set=SETTINGS)
        legs = write_csv(self.get_path("legs.csv"), ["sender", "recipient", "amount"], [(9, 50, "1"), (50, 1, "7.77")])
        height = cluster.run_command("transfer", legs=legs, reference="INV-1")["height"]
        producers = [node["name"] for node in cluster.list_nodes("producer")]
        while any(cluster.fetch_node_status(name)["snapshot_height"] < 1100 for name in producers):
            cluster.run_command("bench", rate=500, seconds=5)
        for name in producers:
            wait_until(f"{name} has pruned the leg", lambda: cluster.fetch_node_status(name)["pruned_height"] >= height)
        file = write_csv(self.get_path("rows.csv"), ["recipient", "amount", "reference"], [(1, "7.77", "INV-1")])

        def refuse_payout(cache_name, **options):
            return cluster.run_command("payout", file, "--from", 50, cache_directory=self.get_path(cache_name),
                                       expected_exit_code=1, **options)

        archives = [node["name"] for node in cluster.list_nodes("archive")]
        cluster.kill_node(archives[0])
        self.assert_error(refuse_payout("first-cache"), "payout_similar", "of wallet 9")
        for name in archives[1:3]:
            cluster.kill_node(name)
        self.assertIn(refuse_payout("second-cache", timeout=10)["error"]["code"], ("answer_unconfirmed", "timeout"))
