"""What a backup says about the chain in it, for sources that lack data or are corrupt."""

import fcntl
import shutil
import signal
import tarfile
import time
from pathlib import Path

from harness import SMALL_CLUSTER, ClusterTestCase, Command, flip_bit, run_command, wait_until

OLD_BACKUPS = Path(__file__).parents[1] / "fixtures/backups/old-backups.tar.xz"
FRAME_SIZE = 128
RECORD_TAG = 0xA5


def list_record_offsets(path):
    content = path.read_bytes()
    return [offset for offset in range(FRAME_SIZE, len(content), FRAME_SIZE) if content[offset] == RECORD_TAG]


class BackupContentTest(ClusterTestCase):
    shared_cluster_options = {**SMALL_CLUSTER, "validators": 4, "wallets": 50_000,
                              "set": "producer.snapshot_interval_transactions=500"}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.original = Path(cls.cluster.get_node("producer-0")["data_directory"])
        cls.cluster.run_command("cluster", "add", "prover")
        # Custody then needs producer-0, so it has every later final block when it stops.
        cls.cluster.kill_node("producer-3")
        initial_paths = set(cls.original.rglob("*.snapshot"))
        while len(set(cls.original.rglob("*.snapshot")) - initial_paths) < 2:
            cls.cluster.run_command("bench", rate=1000, seconds=1, wallets=100)
        cls.final_height = cls.cluster.fetch_node_status("producer-0")["finalized_height"]
        cls.cluster.stop()

    def setUp(self):
        self.directory = self.get_path(self.id())
        self.source = self.directory / "source"
        shutil.copytree(self.original, self.source)

    def create_backup(self, name="backup", **options):
        """Returns the report, after checking that a verification and a restore give the same one."""
        output = self.directory / name
        report = run_command("backup", data_directory=self.source, output=output, **options)
        verification = run_command("restore", output, verify_only=True)
        self.assertEqual(verification, {field: report[field] for field in verification})
        self.assertEqual(run_command("restore", output, data_directory=f"{output}-restored"),
                         verification | {"ok": True})
        return report

    def test_intact_source_is_complete(self):
        report = self.create_backup()
        self.assertEqual((report["complete"], report["epoch"], report["missing_block_segments"]), (True, 1, 0), report)
        self.assertGreaterEqual(report["final_height"], self.final_height)

    def test_missing_blocks_are_counted(self):
        path = min(self.source.rglob("*.blocks"))
        path.write_bytes(path.read_bytes()[:list_record_offsets(path)[1]])
        report = self.create_backup()
        self.assertEqual(report["missing_block_segments"], 1)
        self.assertGreaterEqual(report["missing_blocks"], min(report["final_height"], 1024) - 1)
        shutil.rmtree(self.source / "blocks")
        report = self.create_backup("no-blocks")
        fields = ("complete", "missing_blocks", "first_missing_block_height", "last_missing_block_height")
        self.assertEqual([report[name] for name in fields], [False, report["final_height"], 1, report["final_height"]])

    def test_missing_handover_is_counted(self):
        (self.source / "handovers").unlink()
        report = self.create_backup()
        self.assertEqual((report["complete"], report["epoch"], report["missing_handovers"]), (False, 0, 1))

    def test_missing_file_of_the_header_store_is_counted(self):
        final_height = self.create_backup()["final_height"]
        for extension in ("certificates", "headers"):
            path = max(self.source.rglob(f"*.{extension}"))
            path.rename(self.directory / "removed")
            report = self.create_backup(extension)
            self.assertEqual((report["complete"], report["final_height"]), (False, final_height))
            self.assertGreater(report["missing_headers"], 0)
            (self.directory / "removed").rename(path)

    def test_truncated_header_file_is_counted(self):
        final_height = self.create_backup()["final_height"]
        path = max(self.source.rglob("*.headers"))
        for size in (list_record_offsets(path)[-1], 0):
            path.write_bytes(path.read_bytes()[:size])
            report = self.create_backup(f"size-{size}")
            self.assertEqual((report["complete"], report["final_height"]), (False, final_height))
            self.assertGreater(report["missing_headers"], 0)

    def test_corruption_is_reported_in_every_kind_of_file(self):
        for pattern in ("*.blocks", "*.offsets", "*.headers", "*.certificates", "*.snapshot", "handovers", "*.sst"):
            path = max(self.source.rglob(pattern))
            record_offsets = [] if pattern == "*.sst" else list_record_offsets(path)
            for offset in {0, *record_offsets[:1], *record_offsets[-1:]}:
                flip_bit(path, offset + 20)
                with self.subTest(file=path.name, offset=offset):
                    report = self.create_backup(f"{path.name}-{offset}")
                    self.assertEqual(report["corrupt_files"], [f"data/{path.relative_to(self.source)}"])
                    self.assertFalse(report["complete"])
                    self.assertGreater(report["snapshot_height"], 0)
                flip_bit(path, offset + 20)

    def test_linked_corrupt_file_is_reported_again(self):
        path = max(self.source.rglob("*.blocks"))
        flip_bit(path, list_record_offsets(path)[1] + 20)
        wait_until("a backup trusts the change times", lambda: time.time() > path.stat().st_ctime + 3)
        first = self.create_backup("first")
        second = self.create_backup("second", previous=self.directory / "first")
        self.assertEqual(len(first["corrupt_files"]), 1)
        self.assertEqual((second["copied_bytes"], second["corrupt_files"]), (0, first["corrupt_files"]))

    def start_backup_and_change_source(self, change_source):
        output = self.directory / "backup"
        # A write lease blocks the backup's open() of the snapshot, and its break raises SIGIO here.
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with open(max(self.source.rglob("*.snapshot")), "rb") as snapshot:
            fcntl.fcntl(snapshot, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            backup = Command("backup", data_directory=self.source, output=output, rate=1, json=True)
            wait_until("the backup opens the snapshot",
                       lambda: fcntl.fcntl(snapshot, fcntl.F_GETLEASE) == fcntl.F_RDLCK)
            change_source()
        return backup, output

    def test_pass_is_repeated_if_blocks_above_its_snapshot_are_removed(self):
        newest = max(self.source.rglob("*.snapshot"))
        newest.rename(self.directory / "next.snapshot")

        def take_snapshot_and_remove_blocks():
            (self.directory / "next.snapshot").rename(newest)
            shutil.rmtree(next(self.source.glob("blocks/0*")))

        backup, _ = self.start_backup_and_change_source(take_snapshot_and_remove_blocks)
        self.assertEqual(backup.wait_for_json()["snapshot_height"], int(newest.stem))

    def assert_backup_fails(self, change_source):
        backup, output = self.start_backup_and_change_source(change_source)
        self.assert_error(backup.wait_for_json(1), "data_directory_invalid")
        self.assert_error(run_command("restore", output, verify_only=True, expected_exit_code=1), "backup_incomplete")

    def test_backup_fails_if_the_source_is_replaced(self):
        self.assert_backup_fails(lambda: (self.source.rename(self.directory / "unmounted"), self.source.mkdir()))

    def test_backup_fails_if_the_source_loses_its_headers(self):
        self.assert_backup_fails(lambda: shutil.rmtree(next(self.source.glob("headers/0*"))))

    def test_staging_directory_of_a_restore_is_excluded(self):
        shutil.copytree(self.original, self.source / "restore.tmp")
        self.assertEqual(self.create_backup()["excluded_files"], ["restore.tmp"])

    def test_restore_that_was_interrupted_between_its_renames_can_be_repeated(self):
        self.create_backup()
        backup, target = self.directory / "backup", self.directory / "backup-restored"
        paths = sorted(target.rglob("*"))

        def repeat_restore(**options):
            (target / "restore.tmp").mkdir()
            (target / "snapshots").rename(target / "restore.tmp/snapshots")
            return run_command("restore", backup, data_directory=target, **options)

        repeat_restore()
        self.assertEqual(sorted(target.rglob("*")), paths)
        flip_bit(target / "handovers", 20)
        self.assert_error(repeat_restore(expected_exit_code=1), "data_directory_not_empty", "handovers")

    def test_backups_of_earlier_versions_verify_and_restore(self):
        """Each is of a stopped producer, with the `restore.tmp` that those versions copied."""
        with tarfile.open(OLD_BACKUPS) as archive:
            archive.extractall(self.directory)
        for version in ("0.1.0", "0.2.0"):
            backup, target = self.directory / version, self.directory / f"restored-{version}"
            report = run_command("restore", backup, verify_only=True)
            self.assertEqual(run_command("restore", backup, data_directory=target), report)
            self.assertTrue(report["complete"] and report["final_height"] > 0, report)
            self.assertEqual({path.name for path in target.iterdir()},
                             {path.name for path in (backup / "data").iterdir()} - {"restore.tmp"})
