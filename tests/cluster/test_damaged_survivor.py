"""A restore of the whole cluster from an older backup, while the one surviving disk has a fault."""

import contextlib
import shutil

from harness import flip_bit, wait_until
from restore_case import RestoreTestCase

SURVIVOR = "producer-3"
FILE_HEADER_SIZE = 128
HEADER_RECORD_SIZE = 256


class DamagedSurvivorTest(RestoreTestCase):
    def restore_all_but_survivor(self, needs_snapshot=False, is_backup_offline=False, **options):
        """Leaves a stopped cluster, and returns the path of the survivor's header file."""
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1, **options)
        while cluster.fetch_node_status("producer-0")["finalized_height"] < 3:
            self.assert_payment_applies(cluster)
        if is_backup_offline:
            cluster.stop()
        cluster.run_command("backup", node="producer-0", output=self.get_path("backup"))
        if is_backup_offline:
            cluster.start()
        self.payment = self.assert_payment_applies(cluster, nonce=20)
        wait_until("the survivor has the payment",
                   lambda: cluster.fetch_node_status(SURVIVOR)["finalized_height"] >= int(self.payment["height"]))
        if needs_snapshot:
            directory = self.get_data_directory(SURVIVOR) / "snapshots"
            wait_until("a snapshot has the payment", lambda: any(
                int(path.stem) >= int(self.payment["height"]) for path in directory.glob("*.snapshot")))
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

    def remove_certificate_copy(self):
        (self.get_data_directory(SURVIVOR) / "blocks/final-certificate").unlink()
        # The lock in the voting record is a certificate too.
        shutil.rmtree(self.get_data_directory(SURVIVOR) / "consensus")

    def assert_survivor_stops_recovery(self):
        self.assert_error(self.recover_cluster(survey_seconds=2, expected_exit_code=1), "recovery_outdated", SURVIVOR)
        self.cluster.kill_node(SURVIVOR)
        self.assert_error(self.recover_cluster(survey_seconds=2, expected_exit_code=1), "recovery_outdated", SURVIVOR)

    def test_headers_without_certificates_stop_the_recovery(self):
        self.restore_all_but_survivor().with_suffix(".certificates").unlink()
        self.remove_certificate_copy()
        self.assert_survivor_stops_recovery()

    def test_lock_in_the_voting_record_does_not_hide_a_final_block(self):
        self.restore_all_but_survivor().with_suffix(".certificates").unlink()
        (self.get_data_directory(SURVIVOR) / "blocks/final-certificate").unlink()
        # Whether the lock commits the payment depends on when its block was proven.
        output = self.cluster.start_command("cluster", "recover", allow_payments=True, accept="witnesses_missing",
                                            survey_seconds=20).wait_for_result()
        if "error" in output:
            self.assert_error(output, "recovery_outdated", SURVIVOR)
        else:
            self.assertGreaterEqual(output["lock_height"], int(self.payment["height"]))
            self.assertEqual(self.assert_payment_applies(self.cluster, nonce=20)["height"], self.payment["height"])

    def test_certificate_copy_replaces_lost_certificates(self):
        self.restore_all_but_survivor().with_suffix(".certificates").unlink()
        self.assert_recovery_keeps_payment()

    def test_blocks_without_any_evidence_of_finality_stop_the_recovery(self):
        shutil.rmtree(self.restore_all_but_survivor().parent)
        self.remove_certificate_copy()
        self.assert_survivor_stops_recovery()

    def test_lost_newest_headers_without_a_certificate_copy_revert_no_payment(self) -> None:
        self.restore_all_but_survivor(is_backup_offline=True)
        header_directory = self.get_data_directory(SURVIVOR) / "headers"
        shutil.rmtree(header_directory)
        shutil.copytree(self.get_data_directory("producer-0") / "headers", header_directory)
        # Version 0.2.0 wrote no copy.
        self.remove_certificate_copy()
        # The index has the payment only if it happened to be flushed.
        shutil.rmtree(self.get_data_directory(SURVIVOR) / "index")
        self.assert_recovery_keeps_payment()

    def test_snapshot_alone_stops_the_recovery(self):
        self.restore_all_but_survivor(set="producer.snapshot_interval_transactions=1", needs_snapshot=True)
        for name in ("headers", "blocks", "consensus", "index"):
            shutil.rmtree(self.get_data_directory(SURVIVOR) / name)
        self.assert_survivor_stops_recovery()

    def test_index_alone_stops_the_recovery(self):
        self.restore_all_but_survivor(set="producer.snapshot_interval_transactions=1", needs_snapshot=True)
        for name in ("headers", "blocks", "consensus", "snapshots"):
            shutil.rmtree(self.get_data_directory(SURVIVOR) / name)
        self.assert_survivor_stops_recovery()

    def test_backup_of_blocks_without_headers_is_incomplete(self):
        self.restore_all_but_survivor().with_suffix(".certificates").unlink()
        max(self.get_data_directory(SURVIVOR).rglob("*.headers")).unlink()
        backup = self.cluster.run_command("backup", node=SURVIVOR, output=self.get_path("second-backup"))
        self.assertGreaterEqual(backup["final_height"], int(self.payment["height"]))
        self.assertFalse(backup["complete"])

    def test_blocks_without_headers_and_certificates_are_locked(self):
        shutil.rmtree(self.restore_all_but_survivor().parent)
        self.assert_recovery_keeps_payment()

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
