"""`complete` tells the operator that an older backup may be deleted, so a backup without blocks must not have it."""

import shutil
from pathlib import Path

from harness import ClusterTestCase, run_command


class BackupWithoutHistoryTest(ClusterTestCase):
    def setUp(self):
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        self.payment = self.assert_payment_applies(cluster)
        cluster.stop()
        self.data_directory = Path(cluster.get_node("producer-0")["data_directory"])
        self.previous_report = cluster.run_command("backup", node="producer-0", output=self.get_path("previous"))

    def create_next_backup(self):
        return self.cluster.start_command("backup", node="producer-0", output=self.get_path("next"),
                                          previous=self.get_path("previous")).wait_for_result()

    def link_to_unmounted_volume(self, names):
        for name in names:
            shutil.rmtree(self.data_directory / name)
            (self.data_directory / name).symlink_to(self.get_path("unmounted") / name)

    def test_holder_without_blocks_is_incomplete(self):
        self.link_to_unmounted_volume(["blocks"])
        self.assert_error(self.create_next_backup(), "data_directory_invalid", "blocks is a link to a missing path")

    def test_holder_without_blocks_and_index_is_incomplete(self):
        self.link_to_unmounted_volume(["blocks", "index", "snapshots"])
        self.assert_error(self.create_next_backup(), "data_directory_invalid", "is a link to a missing path")

    def test_holder_with_only_headers_is_incomplete(self):
        for name in ("blocks", "index", "snapshots"):
            shutil.rmtree(self.data_directory / name)
        self.assertFalse(self.create_next_backup()["complete"])

    def test_holder_with_only_headers_and_no_identity_is_incomplete(self) -> None:
        for name in ("blocks", "index", "snapshots"):
            shutil.rmtree(self.data_directory / name)
        (self.data_directory / "identity").unlink()
        for report in (self.create_next_backup(), run_command("restore", self.get_path("next"), verify_only=True)):
            self.assertFalse(report["complete"])
            self.assertTrue(report["unknown_role"])

    def test_validator_is_complete_with_and_without_identity(self) -> None:
        # Versions up to 0.2.0 write no identity file.
        (Path(self.cluster.get_node("validator-0")["data_directory"]) / "identity").unlink()
        for name in ("validator-0", "validator-1"):
            for report in (self.cluster.run_command("backup", node=name, output=self.get_path(name)),
                           run_command("restore", self.get_path(name), verify_only=True)):
                self.assertFalse(report["unknown_role"])
                self.assertTrue(report["complete"], report)

    def test_holder_with_empty_mount_points_is_incomplete(self) -> None:
        for name in ("blocks", "headers", "snapshots"):
            shutil.rmtree(self.data_directory / name)
            (self.data_directory / name).mkdir()
        report = self.cluster.run_command("backup", node="producer-0", output=self.get_path("next"))
        self.assertEqual((report["complete"], report["final_height"]), (False, 0))

    def test_backup_below_its_predecessor_is_incomplete(self):
        shutil.rmtree(self.data_directory)
        self.cluster.restart_node("producer-0")
        report = self.create_next_backup()
        self.assertGreater(self.previous_report["final_height"], 0)
        self.assert_error(report, "data_directory_invalid", "has the final height 0, below")
