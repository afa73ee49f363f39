"""A halt recovery after an earlier recovery or draft."""

import os
import shutil
from unittest import mock

from harness import BIN_DIRECTORY, ClusterTestCase, wait_until
from known_failure import expect_known_failure
from test_diagnose import wait_for_diagnosis

SYSTEM_FAULT_LIBRARY = BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"


class RepeatedRecoveryTest(ClusterTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(producers=5)
        self.key_file = self.cluster.directory / "governance.key"
        self.halt_chain()

    def halt_chain(self):
        for name in ("validator-0", "validator-1", "validator-2"):
            self.cluster.kill_node(name)
            shutil.rmtree(self.cluster.get_node(name)["data_directory"])
        self.cluster.start(no_wait=True)
        wait_for_diagnosis("stalled", ["voting_records_lost"], cluster=self.cluster.directory)

    def run_recovery(self, step, file_name, **options):
        return self.cluster.start_command("recovery", step, self.get_path(file_name), **options).wait_for_result()

    def test_recovery_of_an_earlier_halt_is_not_reported_as_applied(self):
        path = self.get_path("recovery.json")
        for step in ("draft", "sign"):
            self.cluster.run_command("recovery", step, path, key_file=self.key_file)
        self.cluster.run_command("recovery", "apply", path)
        self.assert_payment_applies(self.cluster)

        self.halt_chain()
        result = self.run_recovery("apply", path.name, timeout=20)
        wait_for_diagnosis("stalled", ["voting_records_lost"], cluster=self.cluster.directory)
        with expect_known_failure("recovery apply reports success while the chain stays halted"):
            self.assertFalse(result["ok"])

    def test_draft_from_a_fast_clock_does_not_block_the_next_draft(self):
        self.assertTrue(SYSTEM_FAULT_LIBRARY.exists(), SYSTEM_FAULT_LIBRARY)

        def survey_all_nodes():
            self.get_path("first.json").unlink(missing_ok=True)
            return self.run_recovery("draft", "first.json", key_file=self.key_file).get("missing_nodes") == []

        with mock.patch.dict(os.environ, LD_PRELOAD=str(SYSTEM_FAULT_LIBRARY),
                             PROOFLEDGER_CLOCK_OFFSET_SECONDS="86400"):
            wait_until("every node has answered the fast clock's survey", survey_all_nodes)
        result = self.run_recovery("draft", "second.json", key_file=self.key_file, survey_seconds=3)
        with expect_known_failure("nodes ignore every survey after one from a fast clock"):
            self.assertNotEqual(result.get("error", {}).get("code"), "cluster_unreachable")
