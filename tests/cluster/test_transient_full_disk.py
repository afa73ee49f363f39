"""A node survives a disk that another program fills, also if that program deletes its file after the failed write."""

import contextlib
import os
import shutil
import subprocess
import time

from daemon_case import DaemonTestCase
from harness import poll_until, wait_until

# Further attempts would fill the volume with the load's blocks.
FAILED_WRITE_COUNT = 5


class TransientFullDiskTest(DaemonTestCase):
    def setUp(self):
        self.prepare_node("producer-3")
        shutil.copytree(self.data_directory, self.get_path("copy"))
        if subprocess.run(["mount", "--types", "tmpfs", "--options", "size=200m", "tmpfs",
                           self.data_directory]).returncode != 0:
            self.skipTest("mounting a tmpfs requires privileges")
        self.addCleanup(subprocess.run, ["umount", "--lazy", self.data_directory], check=True)
        shutil.copytree(self.get_path("copy"), self.data_directory, dirs_exist_ok=True)
        self.process = self.start_daemon()
        self.addCleanup(self.cluster.start_command("bench", rate=2000, seconds=280).process.kill)

    def fill_disk_repeatedly(self, full_seconds, attempt_count):
        """Returns the producer's exit code, or None if it still runs."""
        for _ in range(attempt_count):
            wait_until("the producer is ready or has exited",
                       lambda: self.process.poll() or self.try_fetch_status().get("ready"))
            filler = self.data_directory / "filler"
            with open(filler, "wb", buffering=0) as file, contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(self.data_directory).free - 2**16)
                file.seek(0, os.SEEK_END)
                while True:
                    file.write(bytes(2**16))
            time.sleep(full_seconds)
            filler.unlink()
            if poll_until(self.process.poll, 0.1, 0.02):
                with open(self.node["log_file"]) as log:
                    self.assertIn("No space left on device", log.read())
                break
            with open(self.node["log_file"]) as log:
                if log.read().count("No space left on device") >= FAILED_WRITE_COUNT:
                    break
        return self.process.poll()

    def test_disk_that_stays_full_for_seconds(self):
        self.assertIsNone(self.fill_disk_repeatedly(full_seconds=3, attempt_count=3))

    def test_disk_that_is_full_for_milliseconds(self):
        exit_code = self.fill_disk_repeatedly(full_seconds=0.003, attempt_count=200)
        self.assertIsNone(exit_code)
