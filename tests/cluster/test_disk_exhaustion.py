"""A producer waits for space whichever resource of its disks is exhausted."""

import contextlib
import itertools
import shutil
import subprocess
import urllib.request

from daemon_case import DaemonTestCase
from harness import wait_until


class DiskExhaustionTest(DaemonTestCase):
    def setUp(self):
        self.prepare_node("producer-3", set="producer.snapshot_interval_transactions=100")

    def move_to_own_volume(self, directory, size_mib=200):
        copy = self.get_path(f"copy-{directory.name}")
        shutil.copytree(directory, copy)
        if subprocess.run(["mount", "--types", "tmpfs", "--options", f"size={size_mib}m,nr_inodes=200", "tmpfs",
                           directory]).returncode != 0:
            self.skipTest("mounting a tmpfs requires privileges")
        self.addCleanup(subprocess.run, ["umount", "--lazy", directory], check=True)
        shutil.copytree(copy, directory, dirs_exist_ok=True)

    def start_on_own_volume(self, directory):
        """Moves `directory` to a tmpfs, and returns the producer's process once it is ready."""
        self.move_to_own_volume(directory)
        process = self.start_daemon()
        wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
        return process

    def assert_waits_for_space(self, process, directory):
        def has_stopped_writing():
            self.cluster.run_command("bench", rate=300, seconds=1, timeout=280)
            return process.poll() is not None or self.try_fetch_status().get("disk_full")

        wait_until("the producer exits or reports disk_full", has_stopped_writing)
        self.assertIsNone(process.poll())
        for path in directory.glob("filler*"):
            path.unlink()
        wait_until("the producer is ready again", lambda: self.try_fetch_status().get("ready"))
        self.assertIsNone(process.poll())

    def assert_survives_full_volume(self, directory):
        process = self.start_on_own_volume(directory)
        with contextlib.suppress(OSError):
            (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).total))
        self.assert_waits_for_space(process, directory)

    def test_full_volume_of_the_block_directory(self):
        self.assert_survives_full_volume(self.data_directory / "blocks")

    def test_full_volume_of_the_index(self):
        self.assert_survives_full_volume(self.data_directory / "index")

    def test_small_volume_does_not_hide_an_almost_full_one(self):
        blocks = self.data_directory / "blocks"
        self.move_to_own_volume(self.data_directory / "headers", size_mib=24)
        self.move_to_own_volume(blocks, size_mib=400)
        self.start_daemon()
        wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
        subprocess.run(["fallocate", "--length", str(shutil.disk_usage(blocks).free - (36 << 20)), blocks / "filler"],
                       check=True)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.node["url"] + "/metrics") as response:
            samples = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines())

        def get_free_share(name):
            return (float(samples[f'proofledger_volume_available_bytes{{directory="{name}"}}'])
                    / float(samples[f'proofledger_volume_size_bytes{{directory="{name}"}}']))

        self.assertLess(get_free_share("blocks"), 0.1)
        self.assertGreater(get_free_share("headers"), 0.5)

    def test_no_free_inode(self):
        process = self.start_on_own_volume(self.data_directory)
        with contextlib.suppress(OSError):
            for index in itertools.count():
                (self.data_directory / f"filler-{index}").touch()
        self.assert_waits_for_space(process, self.data_directory)
