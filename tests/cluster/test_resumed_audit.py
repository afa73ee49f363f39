"""An audit with --state-directory continues where the previous one ended."""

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
