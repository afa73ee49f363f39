"""A restore of the whole cluster from an older backup, while the one surviving disk has a fault."""

import contextlib
import shutil

from harness import flip_bit, wait_until
from known_failure import expect_known_failure
from restore_case import RestoreTestCase

SURVIVOR = "producer-3"
FILE_HEADER_SIZE = 128
HEADER_RECORD_SIZE = 256


class DamagedSurvivorTest(RestoreTestCase):
    def restore_all_but_survivor(self):
        """Leaves a stopped cluster, and returns the path of the survivor's header file."""
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        while cluster.fetch_node_status("producer-0")["finalized_height"] < 3:
            self.assert_payment_applies(cluster)
        cluster.run_command("backup", node="producer-0", output=self.get_path("backup"))
        self.payment = self.assert_payment_applies(cluster, nonce=20)
        wait_until("the survivor has the payment",
                   lambda: cluster.fetch_node_status(SURVIVOR)["finalized_height"] >= int(self.payment["height"]))
        cluster.stop()
        for node in cluster.list_nodes():
            if node["name"] != SURVIVOR:
                shutil.rmtree(node["data_directory"])
                if node["role"] == "producer":
                    cluster.run_command("restore", self.get_path("backup"), node=node["name"])
        return max(self.get_data_directory(SURVIVOR).rglob("*.headers"))

    def assert_recovery_keeps_payment(self):
        self.assertGreaterEqual(self.recover_cluster(survey_seconds=200)["lock_height"], int(self.payment["height"]))
        self.assertEqual(self.assert_payment_applies(self.cluster, nonce=20)["height"], self.payment["height"])
        self.assert_audit_passes(self.cluster)

    def test_headers_after_a_corrupt_one_are_kept(self):
        flip_bit(self.restore_all_but_survivor(), FILE_HEADER_SIZE + HEADER_RECORD_SIZE + 40)
        self.assert_recovery_keeps_payment()

    def test_corrupt_header_that_no_other_node_has_is_computed_again(self):
        path = self.restore_all_but_survivor()
        flip_bit(path, FILE_HEADER_SIZE + (int(self.payment["height"]) - 1) * HEADER_RECORD_SIZE + 40)
        self.assert_recovery_keeps_payment()

    def test_certificates_without_headers_raise_the_lock(self):
        self.restore_all_but_survivor().unlink()
        self.assert_recovery_keeps_payment()

    def test_headers_without_certificates_stop_the_recovery(self):
        self.restore_all_but_survivor().with_suffix(".certificates").unlink()
        self.assert_error(self.recover_cluster(survey_seconds=2, expected_exit_code=1), "recovery_outdated", SURVIVOR)
        self.cluster.kill_node(SURVIVOR)
        self.assert_error(self.recover_cluster(survey_seconds=2, expected_exit_code=1), "recovery_outdated", SURVIVOR)

    def test_blocks_without_headers_and_certificates_are_locked(self):
        shutil.rmtree(self.restore_all_but_survivor().parent)
        recovery = self.recover_cluster(survey_seconds=200)
        with expect_known_failure("a final block without its header and certificate is taken for a pending one"):
            self.assertGreaterEqual(recovery["lock_height"], int(self.payment["height"]))

    def is_survivor_halted(self):
        with contextlib.suppress(OSError):
            return self.cluster.fetch_node_status(SURVIVOR)["data_deleted"]

    def test_halted_survivor_stops_the_recovery(self):
        self.restore_all_but_survivor()
        self.cluster.run_command("cluster", "up", no_wait=True)
        self.get_data_directory(SURVIVOR).rename(self.get_path("unmounted"))
        wait_until("the survivor halts", self.is_survivor_halted)
        for options in ({}, {"status_urls": self.cluster.get_node(SURVIVOR)["url"]}):
            self.assert_error(self.recover_cluster(**options, expected_exit_code=1), "not_ready", SURVIVOR)
