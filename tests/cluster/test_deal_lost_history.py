"""Deals on a chain whose first block is lost."""

import re

from api_client import sign_transactions
from deal_case import make_old_exchange, post_transaction
from harness import run_command, wait_until, write_csv
from known_failure import expect_known_failure
from lost_block_case import LostBlockCase
from payout_case import pause_finality


class DealLostHistoryTest(LostBlockCase):
    def test_lost_block_requires_the_nonce_of_a_deal(self):
        cluster = self.workspace.start_cluster(producers=5, validators=4,
                                               set="producer.snapshot_interval_transactions=1000")
        self.lose_block(cluster, 1)
        self.assert_deal_is_drafted_once(cluster)
        self.assert_nonce_accepts_lost_blocks_for_uncosigned_legs(cluster)
        self.assert_sole_issuer_drafts_a_redemption(cluster)

    def assert_deal_is_drafted_once(self, cluster):
        legs = write_csv(self.get_path("legs.csv"), ["sender", "recipient", "amount"], [(31, 30, "1"), (30, 31, "5")])
        deal = "transfer", "--legs", legs, "--reference", "old"
        error = cluster.run_command(*deal, draft=self.get_path("deal-1.json"), expected_exit_code=1)["error"]
        self.assertEqual(error["code"], "unavailable")
        nonce = re.search(r"add --nonce (\d+)", error["message"])[1]
        cluster.run_command(*deal, nonce=nonce, draft=self.get_path("deal-1.json"))
        post_transaction(cluster, *sign_transactions(cluster, [(31, int(nonce), make_old_exchange(30, 31))]))
        output = cluster.run_command(*deal, nonce=nonce, draft=self.get_path("deal-2.json"), expected_exit_code=1)
        self.assert_error(output, "possible_duplicate", "wallet 31")

    def assert_nonce_accepts_lost_blocks_for_uncosigned_legs(self, cluster):
        path = self.get_path("legs.csv")
        path.write_text("sender,recipient,amount\n27,28,1\n27,29,2\n")
        command = "transfer", "--legs", path, "--reference", "legs-1"
        self.assert_error(cluster.run_command(*command, expected_exit_code=1), "unavailable", "an unused --nonce")
        self.assertEqual(cluster.run_command(*command, nonce=500)["outcome"], "applied")

        def has_pending_block(node):
            status = cluster.fetch_node_status(node["name"])
            return status["unproven_transfers"] > 0

        with pause_finality(cluster):
            payment = cluster.start_command("transfer", "--from", 28, "--to", 29, "--amount", 1)
            wait_until("a block is pending", lambda: all(map(has_pending_block, cluster.list_nodes("producer"))))
            output = cluster.run_command(*command, nonce=501, timeout=3, expected_exit_code=1)
            self.assert_error(output, "timeout", "finality")
        payment.wait_for_result()
        # The command sent nothing, so its nonce is unused.
        cluster.transfer(27, 28, 1, nonce=501)

    def assert_sole_issuer_drafts_a_redemption(self, cluster):
        redeem = "supply", "redeem", "--amount", 1, "--reference", "redemption-1", "--issuer", 24
        cluster.run_command("registry", "apply", add_issuer="USD:24")
        cluster.run_command(*redeem, wallet=26, draft=self.get_path("redemption-1.json"))
        cluster.run_command("registry", "apply", add_issuer="USD:25")
        key = run_command("key", "create", self.get_path("owner.key"))["public_key"]
        new_wallet = cluster.run_command("wallet", "open", registrar=0, public_key=key)["wallet"]
        cluster.run_command(*redeem, wallet=new_wallet, draft=self.get_path("redemption-2.json"))
        path = self.get_path("redemption-3.json")
        output = cluster.run_command(*redeem, wallet=26, draft=path, expected_exit_code=1)
        self.assert_error(output, "unavailable", "--nonce")
        with expect_known_failure("nothing shows that a lost block has no redemption by another issuer"):
            self.assertTrue(path.exists())
