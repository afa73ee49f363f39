"""A running holder restores the files that it derives from its headers and blocks."""

from pathlib import Path

from harness import SMALL_CLUSTER, ClusterTestCase, flip_bit, poll_until, wait_until

TARGET = "producer-2"
# Six times the interval of the checks.
RESTORE_TIMEOUT_SECONDS = 60
RECORD_PAYLOAD_OFFSET = 150


class DerivedFileTest(ClusterTestCase):
    shared_cluster_options = SMALL_CLUSTER

    def setUp(self) -> None:
        self.assert_payment_applies(self.cluster)
        self.path = Path(self.cluster.get_node(TARGET)["data_directory"]) / "rules-heights"
        wait_until("rules-heights exists", self.path.exists)

    def test_corrupt_files_leave_no_backup_incomplete(self) -> None:
        content = self.path.read_bytes()
        corrupt_path = self.get_path("corrupt")
        corrupt_path.write_bytes(content)
        flip_bit(corrupt_path, RECORD_PAYLOAD_OFFSET)
        unneeded_paths = [self.path.with_name(name) for name in ("timestamps", "unprovable-heights")]
        for path in self.path, *unneeded_paths:
            path.write_bytes(corrupt_path.read_bytes())

        def is_restored() -> bool:
            return self.path.read_bytes() == content and not any(path.exists() for path in unneeded_paths)

        poll_until(is_restored, RESTORE_TIMEOUT_SECONDS)
        report = self.cluster.run_command("backup", node=TARGET, output=self.get_path("backup"))
        self.assertEqual(report["corrupt_files"], [])
        self.assertTrue(is_restored())

    def test_deleted_rules_heights_are_written_again(self) -> None:
        content = self.path.read_bytes()
        self.path.unlink()
        self.assertTrue(poll_until(self.path.exists, RESTORE_TIMEOUT_SECONDS))
        self.assertEqual(self.path.read_bytes(), content)
