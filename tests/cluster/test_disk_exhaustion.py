"""A producer waits for space whichever resource of its disks is exhausted."""

import contextlib
import itertools
import re
import shutil
import subprocess
import urllib.request

from daemon_case import DaemonTestCase
from harness import poll_until, wait_until
from known_failure import expect_known_failure
from test_retention import SETTINGS as RETENTION_SETTINGS


def fill_volume(directory, free_size):
    """Leaves `free_size` bytes free."""
    (directory / "filler").unlink(missing_ok=True)
    subprocess.run(["fallocate", "--length", str(shutil.disk_usage(directory).free - free_size), directory / "filler"],
                   check=True)


class VolumeTestCase(DaemonTestCase):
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


class DiskExhaustionTest(VolumeTestCase):
    def setUp(self):
        self.prepare_node("producer-3", set="producer.snapshot_interval_transactions=100")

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
        fill_volume(blocks, 36 << 20)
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

    def test_unfinished_snapshot_does_not_keep_the_disk_full(self):
        self.move_to_own_volume(self.data_directory)
        paths = [self.data_directory / "snapshots" / name
                 for name in ("00000000000000999999.snapshot.tmp", "00000000000000000001.pages")]
        for path in paths:
            subprocess.run(["fallocate", "--length", "92M", path], check=True)
        self.start_daemon()
        wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
        self.assertFalse(any(path.exists() for path in paths))


class SnapshotSpaceTest(VolumeTestCase):
    def setUp(self):
        self.prepare_node("producer-3", wallets=30_000,
                          set=["producer.snapshot_interval_transactions=500", "producer.id_buffer_mib=0"])
        self.directory = self.data_directory / "snapshots"
        self.start_on_own_volume(self.directory)

    def pay_until(self, description, get_value, **options):
        def pay_and_get_value():
            self.cluster.start_command("bench", rate=1000, seconds=1, timeout=5, **options).wait_for_result()
            return get_value()

        wait_until(description, pay_and_get_value)

    def test_older_snapshot_makes_room_for_the_next(self):
        self.pay_until("two snapshots exist", lambda: len(list(self.directory.glob("*.snapshot"))) == 2)
        height = self.try_fetch_status()["finalized_height"]
        # A snapshot requires 1.5 times its size and 16 MiB.
        fill_volume(self.directory, max(self.directory.glob("*.snapshot")).stat().st_size + (16 << 20))
        self.pay_until("a snapshot is written", lambda: self.try_fetch_status().get("snapshot_height", 0) > height)

    def test_refusal_of_new_ids_is_diagnosed(self):
        def list_affected_nodes():
            output = self.cluster.start_command("diagnose").wait_for_result()
            return [row["nodes"] for row in output["findings"] if row["code"] == "id_buffer_full"]

        fill_volume(self.directory, 1 << 20)
        self.pay_until("the buffer is full", lambda: self.try_fetch_status().get("id_buffer_full"),
                       idempotency_keys="random")
        self.assertEqual(list_affected_nodes(), [["producer-3"]])
        (self.directory / "filler").unlink()
        wait_until("the finding ends", lambda: not list_affected_nodes())


class PruningSpaceTest(VolumeTestCase):
    archive_name = "producer-7"

    def setUp(self):
        self.prepare_node("producer-3", archives=4, set=RETENTION_SETTINGS)
        self.cluster.kill_node(self.archive_name)
        self.start_on_own_volume(self.data_directory)
        self.pay_until_prunable()

    def get_number(self, name):
        return self.try_fetch_status().get(name, 0)

    def pay_until_prunable(self):
        while not self.get_number("prunable_blocks"):
            self.cluster.run_command("bench", rate=500, seconds=5)

    def use_up_reserve(self):
        reserve = self.data_directory / "blocks/space-reserve"
        wait_until("the reserve is allocated", lambda: reserve.exists() and reserve.stat().st_size == 48 << 20)
        fill_volume(self.data_directory, 8 << 20)
        wait_until("the reserve is released", lambda: not reserve.exists())
        wait_until("the producer runs again", lambda: "prunable_blocks" in self.try_fetch_status())

    def test_producer_stops_storing_blocks_in_time_to_prune(self):
        def read_compaction_interval():
            text = max(self.data_directory.glob("index/OPTIONS-*[0-9]")).read_text()
            return int(re.search(r"periodic_compaction_seconds=(\d+)", text)[1])

        fill_volume(self.data_directory, 60 << 20)
        wait_until("the producer reports disk_full", lambda: self.get_number("disk_full"))
        self.cluster.restart_node(self.archive_name)
        wait_until("the producer has pruned", lambda: self.get_number("pruned_height"))
        wait_until("it has freed the space", lambda: not list(self.data_directory.rglob("*0000000001.blocks")))
        # The volume cannot hold a second copy of the index and its reserve.
        self.assertEqual(read_compaction_interval(), 0)
        (self.data_directory / "filler").unlink()
        wait_until("the producer resumes", lambda: self.get_number("ready") and not self.get_number("disk_full"))

        self.cluster.kill_node(self.archive_name)
        self.pay_until_prunable()
        oldest_file = min(self.data_directory.rglob("*.blocks"))
        self.use_up_reserve()
        self.cluster.restart_node(self.archive_name)
        wait_until("the producer has pruned again", lambda: not oldest_file.exists())

    def test_producer_prunes_after_its_reserve_is_used_up(self):
        self.use_up_reserve()
        fill_volume(self.data_directory, 8 << 20)
        wait_until("the producer has halted",
                   lambda: (status := self.try_fetch_status()).get("disk_full") and "prunable_blocks" not in status)
        oldest_file = min(self.data_directory.rglob("*.blocks"))
        self.cluster.restart_node(self.archive_name)
        self.cluster.wait_until_ready(self.archive_name)
        has_pruned = poll_until(lambda: not oldest_file.exists(), 5)
        with expect_known_failure("a producer with under 16 MiB free and no reserve never prunes"):
            self.assertTrue(has_pruned)
