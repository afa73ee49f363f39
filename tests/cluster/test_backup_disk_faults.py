"""Backups of a holder with damaged block records, and restores to stores on their own volumes."""

import os
import shutil
from pathlib import Path
from unittest import mock

from harness import BIN_DIRECTORY, ClusterTestCase, flip_bit, wait_until

TARGET = "producer-2"
PAGE_SIZE = 4096


def inject_unreadable_page(path: Path, offset: int):
    """Returns a context in which new processes cannot read the page of `path` at `offset`."""
    return mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                           PROOFLEDGER_BAD_PAGE_FILE=str(path), PROOFLEDGER_BAD_PAGE_OFFSET=str(offset))


class BackupDiskFaultTest(ClusterTestCase):
    def setUp(self) -> None:
        self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        self.height = max(self.assert_payment_applies(self.cluster)["height"] for _ in range(3))
        wait_until(f"{TARGET} has every payment",
                   lambda: self.cluster.fetch_node_status(TARGET)["finalized_height"] >= self.height)
        self.cluster.kill_node(TARGET)
        self.data_directory = Path(self.cluster.get_node(TARGET)["data_directory"])
        self.block_path = min(self.data_directory.rglob("*.blocks"))
        self.relative_path = str(self.block_path.relative_to(self.data_directory))

    def create_backup(self, name: str) -> dict:
        return self.cluster.run_command("backup", node=TARGET, output=self.get_path(name))

    def assert_repair_completes_the_backup(self, unreadable_paths: list[str]) -> None:
        report = self.create_backup("damaged")
        self.assertEqual((report["complete"], report["corrupt_files"]), (False, [f"data/{self.relative_path}"]))
        self.assertGreater(self.restart_and_count_repairs(), 0)
        report = self.create_backup("repaired")
        self.assertTrue(report["complete"], report)
        self.assertEqual(report["unreadable_files"], unreadable_paths)

    def restart_and_count_repairs(self) -> int:
        """Returns once the holder is ready, and so has verified or repaired every block."""
        log_path = self.cluster.directory / f"logs/{TARGET}.log"
        previous_count = log_path.read_text().count("repairing")
        self.cluster.restart_node(TARGET)
        self.cluster.wait_until_ready(TARGET)
        wait_until(f"{TARGET} has all history",
                   lambda: self.cluster.fetch_node_status(TARGET)["history_height"] >= self.height)
        return log_path.read_text().count("repairing") - previous_count

    def assert_unreadable_page_is_repaired(self, offset: int) -> None:
        with inject_unreadable_page(self.block_path, offset):
            self.assert_repair_completes_the_backup([self.relative_path])
        self.cluster.kill_node(TARGET)
        shutil.rmtree(self.data_directory)
        self.cluster.run_command("restore", self.get_path("repaired"), node=TARGET)
        self.assertEqual(self.restart_and_count_repairs(), 0)

    def test_backup_is_complete_once_an_unreadable_block_is_repaired(self) -> None:
        self.assert_unreadable_page_is_repaired(PAGE_SIZE)

    def test_backup_is_complete_despite_an_unreadable_file_header(self) -> None:
        self.assert_unreadable_page_is_repaired(0)

    def test_backup_is_complete_once_a_corrupt_block_is_repaired(self) -> None:
        flip_bit(self.block_path, PAGE_SIZE + 20)
        self.assert_repair_completes_the_backup([])
        self.cluster.kill_node(TARGET)
        flip_bit(self.block_path, 2 * PAGE_SIZE + 20)
        self.assertEqual(self.create_backup("damaged-again")["corrupt_files"], [f"data/{self.relative_path}"])

    def test_unreadable_page_of_any_file_is_reported(self) -> None:
        self.create_backup("intact")
        intact_directory = self.get_path("intact") / "data"
        paths = [path.relative_to(intact_directory) for path in sorted(intact_directory.rglob("*"))
                 if path.is_file() and path.stat().st_size != 0 and path.suffix != ".blocks"]
        self.assertLessEqual({".headers", ".certificates", ".offsets"}, {path.suffix for path in paths})
        for path in paths:
            with self.subTest(path=str(path)):
                with inject_unreadable_page(self.data_directory / path, 0):
                    report = self.create_backup(path.name)
                self.assertEqual((report["complete"], report["unreadable_files"]), (False, [str(path)]))
                self.assertIn(f"data/{path}", report["corrupt_files"])
                self.data_directory.rename(self.get_path("source"))
                try:
                    restore_report = self.cluster.run_command("restore", self.get_path(path.name), node=TARGET)
                    self.assertEqual((restore_report["complete"], restore_report["corrupt_files"]),
                                     (False, report["corrupt_files"]))
                    self.restart_and_count_repairs()
                finally:
                    self.cluster.kill_node(TARGET)
                    shutil.rmtree(self.data_directory)
                    self.get_path("source").rename(self.data_directory)

    def test_corrupt_padding_leaves_the_backup_complete(self) -> None:
        self.assertEqual(self.block_path.read_bytes()[2 * PAGE_SIZE - 64:2 * PAGE_SIZE], bytes(64))
        flip_bit(self.block_path, 2 * PAGE_SIZE - 1)
        report = self.create_backup("backup")
        self.assertTrue(report["complete"], report)

    def test_restore_keeps_stores_on_their_volumes(self) -> None:
        self.create_backup("backup")
        shutil.rmtree(self.data_directory)
        (self.data_directory / "headers/lost+found").mkdir(parents=True)
        volume = self.get_path("volume")
        volume.mkdir()
        (self.data_directory / "blocks").symlink_to(volume)
        arguments = ("restore", self.get_path("backup"))
        self.cluster.run_command(*arguments, node=TARGET)
        self.assert_error(self.cluster.run_command(*arguments, node=TARGET, expected_exit_code=1),
                          "data_directory_not_empty", "blocks/")
        # The state after an interruption between two renames.
        for directory in (self.data_directory, volume):
            (directory / "restore.tmp").mkdir()
        self.block_path.parent.rename(volume / "restore.tmp" / self.block_path.parent.name)
        self.cluster.run_command(*arguments, node=TARGET)
        self.assertEqual(min(volume.rglob("*.blocks")).resolve(), self.block_path.resolve())
        self.assertEqual([*volume.rglob("restore.tmp"), *self.data_directory.rglob("restore.tmp")], [])
        self.assertEqual(self.restart_and_count_repairs(), 0)
