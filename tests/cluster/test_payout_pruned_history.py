"""A repeated payout on producers that have pruned its receipts."""

from harness import DEFAULT_BALANCE, ClusterTestCase, wait_until
from payout_case import Row, read_csv, start_payout
from test_retention import SETTINGS


class PayoutPrunedHistoryTest(ClusterTestCase):
    def test_pruned_row_is_read_from_an_archive_and_never_paid_again(self):
        cluster = self.workspace.start_cluster(archives=4, validators=4, set=SETTINGS, account_mode="ids")
        rows = [Row("INV-1", 1, 777)]
        start_payout(cluster, 99, rows).wait_for_json()
        height = int(read_csv(self.get_path("payout-99.results"))[0]["height"])
        producers = [node["name"] for node in cluster.list_nodes("producer")]
        while any(cluster.fetch_node_status(name)["snapshot_height"] < 1100 for name in producers):
            cluster.run_command("bench", rate=500, seconds=5, wallets=90)
        for name in producers:
            wait_until(f"{name} has pruned the row", lambda: cluster.fetch_node_status(name)["pruned_height"] >= height)

        archives = [node["name"] for node in cluster.list_nodes("archive")]
        for name in archives[:2]:
            cluster.kill_node(name)
        self.assertTrue(start_payout(cluster, 99, rows).wait_for_json()["is_already_paid"])
        self.assert_error(start_payout(cluster, 99, [Row("INV-1", 1, 778)]).wait_for_json(1), "idempotency_conflict")
        for name in archives[2:]:
            cluster.kill_node(name)
        error = start_payout(cluster, 99, rows, timeout=10).wait_for_json(1)["error"]
        # Half of the holders cannot confirm that their state is current.
        self.assertEqual(error["code"], "not_ready")
        cluster.start()
        self.assertEqual(cluster.export_balances()[99], DEFAULT_BALANCE - 777)
