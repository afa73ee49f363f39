"""Payouts on a chain whose first block is lost."""

import re
import time

from api_client import sign_transactions
from deal_case import make_old_exchange, post_transaction
from harness import run_command, wait_until, write_csv
from known_failure import expect_known_failure
from lost_block_case import LostBlockCase
from payout_case import pause_finality


class PayoutLostHistoryTest(LostBlockCase):
    def test_lost_block_disables_only_the_comparison_with_cosigned_legs(self):
        cluster = self.workspace.start_cluster(producers=5, validators=4,
                                               set="producer.snapshot_interval_transactions=1000")
        self.lose_block(cluster, 1)
        cluster.transfer(50, 10, "5.00", reference="INV-1")
        file = write_csv(self.get_path("rows.csv"), ["recipient", "amount", "reference"],
                         [(10, "5.00", "INV-1"), (11, "6.00", "INV-2")])
        arguments = "payout", file, "--from", 50
        error = cluster.run_command(*arguments, expected_exit_code=1)["error"]
        with expect_known_failure("nothing shows that a lost block has no leg that the wallet cosigned"):
            self.assertEqual(error["code"], "payout_similar")
        self.assertEqual(error["code"], "unavailable")
        self.assertIn("--cosigned-from-height", error["message"])
        arguments += "--cosigned-from-height", int(re.search(r"height \d+ to (\d+)", error["message"])[1]) + 1
        self.assert_error(cluster.run_command(*arguments, expected_exit_code=1), "payout_similar", "INV-1")
        report = cluster.run_command(*arguments, skip_paid=True)
        self.assertEqual((report["previously_paid_row_count"], report["paid_row_count"]), (1, 2))
        self.assert_later_wallet_needs_no_option(cluster, file)
        self.assert_deal_is_drafted_once(cluster)
        self.assert_nonce_accepts_lost_blocks_for_uncosigned_legs(cluster)
        self.assert_sole_issuer_drafts_a_redemption(cluster)

    def test_cosigned_leg_below_a_lost_block_is_compared(self):
        cluster = self.workspace.start_cluster("intact-leg", producers=5, validators=4,
                                               set="producer.snapshot_interval_transactions=1000")
        legs = write_csv(self.get_path("legs.csv"), ["sender", "recipient", "amount"], [(7, 8, "1"), (50, 10, "5")])
        cluster.run_command("transfer", legs=legs, reference="INV-1")
        lost_height = int(cluster.transfer(20, 21, "1")["height"])
        self.lose_block(cluster, lost_height)

        def run_payout(recipient, **options):
            file = write_csv(self.get_path("rows.csv"), ["recipient", "amount", "reference"],
                             [(recipient, "5.00", f"INV-{recipient - 9}")])
            return cluster.run_command("payout", file, "--from", 50, **options)

        self.assert_error(run_payout(10, expected_exit_code=1), "unavailable")
        self.assert_error(run_payout(10, cosigned_from_height=lost_height + 1, expected_exit_code=1),
                          "payout_similar", "cosigned")
        self.assertEqual(run_payout(11, cosigned_from_height=lost_height + 1)["paid_row_count"], 1)

    def test_cosigned_from_height_accepts_a_lost_block_that_is_still_indexed(self):
        cluster = self.workspace.start_cluster(producers=5, validators=4,
                                               set="producer.snapshot_interval_transactions=1000")
        lost_height = int(cluster.transfer(20, 50, "1")["height"])
        self.corrupt_blocks(cluster, lost_height)
        file = write_csv(self.get_path("rows.csv"), ["recipient", "amount", "reference"], [(10, "5.00", "INV-1")])
        arguments = "payout", file, "--cosigned-from-height", lost_height + 1
        # The lost block has no outcome of wallet 51.
        self.assertEqual(cluster.run_command(*arguments, "--from", 51)["paid_row_count"], 1)
        self.assertEqual(cluster.run_command(*arguments, "--from", 50)["paid_row_count"], 1)

    def test_cosigned_legs_around_two_lost_blocks_are_compared_within_the_timeout(self):
        cluster = self.workspace.start_cluster("two-lost-blocks", producers=5, validators=4,
                                               set="producer.snapshot_interval_transactions=1000")
        heights = []
        for recipient in 10, 11, 12:
            legs = write_csv(self.get_path("legs.csv"), ["sender", "recipient", "amount"],
                             [(7, 8, "1"), (50, recipient, "5")])
            cluster.run_command("transfer", legs=legs, reference=f"INV-{recipient}")
            heights.append(int(cluster.transfer(20, 21, "1")["height"]))
        self.lose_block(cluster, *heights[:2])
        timeout_seconds = 30

        def run_payout(recipient, **options):
            file = write_csv(self.get_path("rows.csv"), ["recipient", "amount", "reference"],
                             [(recipient, "5.00", f"INV-{recipient}")])
            return cluster.run_command("payout", file, "--from", 50, cosigned_from_height=heights[1] + 1,
                                       timeout=timeout_seconds, **options)

        start_time = time.monotonic()
        for recipient in 11, 10, 12:
            self.assert_error(run_payout(recipient, expected_exit_code=1), "payout_similar", "cosigned")
        self.assertEqual(run_payout(13)["paid_row_count"], 1)
        self.assertLess(time.monotonic() - start_time, timeout_seconds)

    def assert_later_wallet_needs_no_option(self, cluster, file):
        key_file = self.get_path("payer.key")
        run_command("key", "create", key_file)
        wallet = cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file)["wallet"]
        cluster.transfer(51, wallet, "20.00")
        self.assertEqual(cluster.run_command("payout", file, "--from", wallet, key_file=key_file)["paid_row_count"], 2)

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
