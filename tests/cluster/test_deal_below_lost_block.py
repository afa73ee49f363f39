"""The search for a deal that precedes a lost block."""

from deal_case import DealCase
from lost_block_case import LostBlockCase


class DealBelowLostBlockTest(DealCase, LostBlockCase):
    def test_nonce_does_not_accept_intact_blocks_below_a_lost_one(self):
        cluster = self.cluster = self.workspace.start_cluster(producers=5, validators=4,
                                                              set="producer.snapshot_interval_transactions=1000")
        command = self.apply_brokered_deal()
        self.assert_refused("possible_duplicate", *command)
        self.lose_block(cluster, cluster.transfer(1, 2, 1)["height"])
        self.try_command(*command)
        balance = self.get_balance(10)
        self.assertEqual(balance, "999996.00")

    def lose_blocks_around_deal(self):
        """Returns a command that repeats the deal."""
        cluster = self.cluster = self.workspace.start_cluster(producers=5, validators=4,
                                                              set="producer.snapshot_interval_transactions=1000")
        first_height = cluster.transfer(1, 2, 1)["height"]
        command = self.apply_brokered_deal()
        self.lose_block(cluster, first_height, cluster.transfer(1, 2, 1)["height"])
        return command

    def test_outcomes_above_a_lost_block_survive_a_restart(self):
        command = self.lose_blocks_around_deal()
        self.assert_refused("possible_duplicate", *command)
        self.cluster.stop()
        self.cluster.start()
        self.try_command(*command)
        balance = self.get_balance(10)
        self.assertEqual(balance, "999996.00")

    def test_nonce_does_not_accept_intact_blocks_between_two_lost_ones(self):
        command = self.lose_blocks_around_deal()
        self.assert_refused("possible_duplicate", *command)
        self.cluster.kill_node("producer-0")
        self.assert_refused("possible_duplicate", *command)
        new_command = "transfer", "--legs", self.write_legs([(10, 11, 4)]), "--reference", "new", "--nonce", 6
        self.assertEqual(self.run_command(*new_command)["outcome"], "applied")
