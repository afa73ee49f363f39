"""Deals on a chain whose blocks are lost or pruned."""

from deal_case import DealCase
from lost_block_case import LostBlockCase
from test_retention import SETTINGS


class DealLostHistoryTest(DealCase, LostBlockCase):
    def test_lost_blocks_neither_repeat_nor_prevent_a_deal(self):
        cluster = self.cluster = self.workspace.start_cluster(producers=5, validators=4,
                                                              set="producer.snapshot_interval_transactions=1000")
        self.run_command("registry", "apply", add_issuer=["USD:24", "USD:25"])
        lost_height = self.run_command(*self.make_exchange(10), "--from", 12)["height"]
        kept_outcome = self.run_command(*self.make_exchange(14))
        self.lose_block(cluster, 1, lost_height, cluster.transfer(1, 2, 1)["height"])
        self.assertFalse(self.try_command(*self.make_exchange(10), timeout=5)["ok"])
        self.assertEqual(self.run_command(*self.make_exchange(14, step=-1)), kept_outcome)
        cluster.stop()
        cluster.start()
        self.assertEqual(self.run_command(*self.make_exchange(14)), kept_outcome)
        cluster.kill_node("producer-0")
        self.assertEqual(self.run_command(*self.make_exchange(14)), kept_outcome)
        self.run_command(*self.make_exchange(30))
        self.run_command("transaction", "submit", self.create_signed_draft(self.make_redemption(26)))
        self.assertEqual([self.get_balance(wallet) for wallet in (10, 14, 26, 30)], 4 * ["999996.00"])

    def test_archive_returns_the_outcome_of_a_pruned_deal(self):
        cluster = self.cluster = self.workspace.start_cluster(archives=4, validators=4, set=SETTINGS)
        outcome = self.run_command(*self.make_exchange(10), "--from", 12)
        while not all(cluster.fetch_node_status(node["name"])["pruned_height"] > outcome["height"]
                      for node in cluster.list_nodes("producer")):
            cluster.run_command("bench", rate=500, seconds=5, wallets=8)
        self.assertEqual(self.run_command(*self.make_exchange(10)), outcome)
        self.assertEqual(self.get_balance(10), "999996.00")
