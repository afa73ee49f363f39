"""The search for a deal that precedes a lost block."""

from api_client import sign_transactions
from deal_case import DealCase, make_cosignatures, make_old_exchange, post_transaction
from lost_block_case import LostBlockCase


class DealBelowLostBlockTest(DealCase, LostBlockCase):
    def test_nonce_does_not_accept_intact_blocks_below_a_lost_one(self):
        cluster = self.cluster = self.workspace.start_cluster(producers=5, validators=4,
                                                              set="producer.snapshot_interval_transactions=1000")
        operation = make_old_exchange(10, 12) | {"legs": [{"sender": 10, "recipient": 11, "amount": "400"}],
                                                 "cosignatures": make_cosignatures([10])}
        post_transaction(cluster, *sign_transactions(cluster, [(12, 900, operation)]))
        command = "transfer", "--legs", self.write_legs([(10, 11, 4)]), "--reference", "old", "--nonce", 5
        self.assert_refused("possible_duplicate", *command)
        self.lose_block(cluster, cluster.transfer(1, 2, 1)["height"])
        self.try_command(*command)
        balance = self.get_balance(10)
        self.assertEqual(balance, "999996.00")
