"""An audit with --state-directory continues where the previous one ended, and one with --follow keeps running."""

import re
import threading

from harness import TIMEOUT_SECONDS, Command, wait_until
from membership_case import MembershipTestCase


class ResumedAuditTest(MembershipTestCase):
    def test_audit_resumes_across_epochs_and_equals_a_full_one(self):
        self.start_cluster()
        state_directory = self.get_path("audit-state")
        previous = {"finalized_height": 0}
        checkpoints = []
        for _ in range(3):
            self.add_node("prover")
            audit = self.cluster.run_command("audit", state_directory=state_directory)
            self.assertEqual(audit["resumed_height"], previous["finalized_height"])
            self.assertGreater(audit["finalized_height"], previous["finalized_height"])
            checkpoints.append(audit["checkpoint"])
            previous = audit
        self.assertEqual(len(set(checkpoints)), 3)
        self.assertTrue(self.cluster.run_command("audit", state_directory=state_directory,
                                                 checkpoint=checkpoints[0])["ok"])
        full_audit = self.cluster.run_command("audit")
        for key in ("transaction_count", "state_root", "supply", "checkpoint", "validator_count"):
            self.assertEqual(previous[key], full_audit[key])

    def watch_follower(self, follower):
        """Returns a function that waits for a line of the progress of `follower`."""
        watchdog = threading.Timer(2 * TIMEOUT_SECONDS, follower.process.kill)
        watchdog.start()
        self.addCleanup(watchdog.cancel)

        def wait_for_line(pattern, is_accepted=bool):
            matches = (re.match(pattern, line) for line in follower.process.stderr)
            self.assertTrue(any(match and is_accepted(match) for match in matches), "the audit has ended")

        return wait_for_line

    def test_following_audit_outlasts_all_holders_of_the_genesis(self):
        self.start_cluster(producers=4, provers=1, validators=4)
        directory = self.cluster.directory
        follower = Command("audit", "--json", follow=True, skip_validators=True, genesis=directory / "genesis.json",
                           genesis_accounts=directory / "genesis-accounts.snapshot")
        self.addCleanup(follower.process.kill)
        wait_for_line = self.watch_follower(follower)
        wait_for_line("audited")
        for index, name in enumerate(self.list_names("producer")):
            self.add_node("producer", failure_domain=10 + index)
            wait_until("all nodes are ready", lambda: set(self.cluster.get_states().values()) == {"ready"})
            wait_until(f"{name} is removed", lambda: self.cluster.start_command(
                "cluster", "remove", name, **self.sender).wait_for_result()["ok"])
        height = self.assert_payment_applies(self.cluster)["height"]
        wait_for_line(r"audited (\d+)", lambda match: int(match[1]) >= height)
        follower.process.terminate()
        self.assertGreaterEqual(follower.wait_for_json()["finalized_height"], height)

    def test_following_audit_outlasts_an_epoch_and_an_outage(self):
        self.start_cluster()
        state_directory = self.get_path("audit-state")
        follower = self.cluster.start_command("audit", follow=True, state_directory=state_directory)
        wait_for_line = self.watch_follower(follower)
        wait_for_line("audited")
        self.add_node("prover")
        self.cluster.stop()
        wait_for_line("warning: .*cluster_unreachable")
        self.cluster.start()
        full_audit = self.cluster.run_command("audit")
        wait_for_line(r"audited (\d+)", lambda match: int(match[1]) >= full_audit["finalized_height"])
        follower.process.terminate()
        followed = follower.wait_for_json()
        for key in ("ok", "transaction_count", "state_root", "checkpoint"):
            self.assertEqual(followed[key], full_audit[key])
        resumed = self.cluster.run_command("audit", state_directory=state_directory)
        self.assertGreaterEqual(resumed["resumed_height"], followed["finalized_height"])

        shards = [self.cluster.run_command("audit", signatures_only=True, signature_shard=f"{index}/2")
                  for index in range(2)]
        self.assertEqual(sum(shard["checked_transaction_count"] for shard in shards), full_audit["transaction_count"])
