"""Drafts whose reference an earlier transaction has used."""

import itertools

from harness import SMALL_CLUSTER, ClusterTestCase, write_csv
from known_failure import expect_known_failure

FILE_INDEXES = itertools.count()


class RepeatedDraftTest(ClusterTestCase):
    shared_cluster_options = SMALL_CLUSTER

    def try_command(self, *arguments, **options):
        return self.cluster.start_command(*arguments, **options).wait_for_result()

    def execute_draft(self, command, signers):
        """Returns the draft's path and its outcome, which is None after a refusal."""
        path = self.get_path(f"draft-{next(FILE_INDEXES)}.json")
        review = self.try_command(*command, draft=path)
        if not review["ok"]:
            return path, None
        for wallet in signers:
            self.try_command("transaction", "sign", path, wallet=wallet, nonce=review["nonce"])
        return path, self.try_command("transaction", "submit", path).get("outcome")

    def execute_failing_deal(self, wallet, fee_wallet):
        """Returns the deal's command and the path of a draft that failed for lack of funds."""
        legs = write_csv(self.get_path(f"legs-{wallet}.csv"), ["sender", "recipient", "amount"],
                         [(wallet, wallet + 1, 500), (wallet + 1, fee_wallet, 1)])
        deal = "transfer", "--legs", legs, "--reference", "deal"
        self.cluster.transfer(wallet, 70, 1_000_000)
        path, outcome = self.execute_draft(deal, [wallet + 1, wallet])
        self.assertEqual(outcome, "insufficient_funds")
        self.cluster.transfer(70, wallet, 1_000_000)
        return deal, path

    def test_draft_does_not_repeat_a_direct_redemption(self):
        self.cluster.run_command("registry", "apply", add_issuer="USD:24")
        redeem = "supply", "redeem", "--wallet", 26, "--amount", 100, "--reference", "redemption", "--issuer", 24
        self.cluster.run_command(*redeem)
        _, outcome = self.execute_draft(redeem, [26, 24])
        with expect_known_failure("a draft is not compared with the same issuer's direct redemptions"):
            self.assertNotEqual(outcome, "applied")

    def test_draft_does_not_repeat_a_direct_deal_after_a_failure(self):
        deal, _ = self.execute_failing_deal(40, 40)
        self.cluster.run_command(*deal)
        _, outcome = self.execute_draft(deal, [41, 40])
        with expect_known_failure("a second attempt at a deal skips the search of the statement"):
            self.assertNotEqual(outcome, "applied")

    def test_failed_draft_keeps_its_outcome_after_its_successor(self):
        deal, failed_path = self.execute_failing_deal(60, 5)
        self.assertEqual(self.execute_draft(deal, [61, 60])[1], "applied")
        result = self.try_command("transaction", "submit", failed_path)
        with expect_known_failure("the statement of a party that only receives lacks the failure"):
            self.assertEqual(result.get("outcome"), "insufficient_funds")
