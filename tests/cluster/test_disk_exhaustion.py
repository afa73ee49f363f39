"""A producer waits for space whichever resource of its disks is exhausted."""

import contextlib
import itertools
import shutil
import subprocess

from daemon_case import DaemonTestCase
from harness import wait_until
from known_failure import expect_known_failure


class DiskExhaustionTest(DaemonTestCase):
    def setUp(self):
        self.prepare_node("producer-3", set="producer.snapshot_interval_transactions=100")

    def start_on_own_volume(self, directory):
        """Moves `directory` to a tmpfs, and returns the producer's process once it is ready."""
        shutil.copytree(directory, self.get_path("copy"))
        if subprocess.run(["mount", "--types", "tmpfs", "--options", "size=200m,nr_inodes=200", "tmpfs",
                           directory]).returncode != 0:
            self.skipTest("mounting a tmpfs requires privileges")
        self.addCleanup(subprocess.run, ["umount", "--lazy", directory], check=True)
        shutil.copytree(self.get_path("copy"), directory, dirs_exist_ok=True)
        process = self.start_daemon()
        wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
        return process

    def assert_waits_for_space(self, process):
        def has_stopped_writing():
            self.cluster.run_command("bench", rate=300, seconds=1, timeout=280)
            return process.poll() is not None or self.try_fetch_status().get("disk_full")

        wait_until("the producer exits or reports disk_full", has_stopped_writing)
        exit_code = process.poll()
        if exit_code is not None:
            with open(self.node["log_file"]) as log:
                self.assertIn("No space left on device", log.read())
        with expect_known_failure("ENOSPC ends a producer whose data directory has free bytes"):
            self.assertIsNone(exit_code)

    def test_full_volume_of_the_block_directory(self):
        directory = self.data_directory / "blocks"
        process = self.start_on_own_volume(directory)
        with contextlib.suppress(OSError):
            (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).total))
        self.assert_waits_for_space(process)

    def test_no_free_inode(self):
        process = self.start_on_own_volume(self.data_directory)
        with contextlib.suppress(OSError):
            for index in itertools.count():
                (self.data_directory / f"filler-{index}").touch()
        self.assert_waits_for_space(process)
