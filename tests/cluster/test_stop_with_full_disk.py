"""A write that fails during the drain does not cancel SIGTERM, and one during the start does not end the node."""

import os
import signal
import time
from pathlib import Path

from daemon_case import DaemonTestCase
from harness import BIN_DIRECTORY, wait_until

# A drain can end before the next sync.
ATTEMPT_COUNT_MAX = 30


def make_environment(trigger_file):
    return {**os.environ, "LD_PRELOAD": str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
            "PROOFLEDGER_DISK_FULL_FILE": str(trigger_file)}


class StopWithFullDiskTest(DaemonTestCase):
    def test_full_disk_during_the_drain_ends_the_process(self):
        self.prepare_node("producer-3", set=["producer.block_interval_ms=5"])
        self.addCleanup(self.cluster.start_command("bench", rate=300, seconds=280).process.kill)
        log_file = Path(self.node["log_file"])
        trigger_file = self.get_path("disk-full")
        for _ in range(ATTEMPT_COUNT_MAX):
            log_file.write_text("")
            process = self.start_daemon(env=make_environment(trigger_file))
            wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
            process.terminate()
            wait_until("the drain starts", lambda: "stopping on signal" in log_file.read_text(), 0.002)
            trigger_file.touch()
            exit_code = process.wait(timeout=30)
            self.assertNotIn("waiting for free space", log_file.read_text())
            self.assertEqual(exit_code, 0)
            trigger_file.unlink()
            if "No space left on device" in log_file.read_text():
                return
        self.fail(f"no sync failed in {ATTEMPT_COUNT_MAX} drains")

    def test_full_disk_just_before_the_signal_ends_the_process(self):
        self.prepare_node("producer-3", set=["producer.block_interval_ms=5"])
        self.addCleanup(self.cluster.start_command("bench", rate=300, seconds=280).process.kill)
        trigger_file = self.get_path("disk-full")
        for attempt_index in range(ATTEMPT_COUNT_MAX):
            process = self.start_daemon(env=make_environment(trigger_file))
            wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
            trigger_file.touch()
            time.sleep(0.001 * (attempt_index % 10))
            process.terminate()
            # SIGTERM has its default action between two hosts.
            self.assertIn(process.wait(timeout=30), (0, -signal.SIGTERM))
            trigger_file.unlink()

    def test_full_disk_while_the_index_opens_does_not_end_the_process(self):
        self.prepare_node("producer-3")
        trigger_file = self.data_directory / "index/disk-full"
        trigger_file.touch()
        process = self.start_daemon(env=make_environment(trigger_file.name))
        wait_until("the producer waits or has exited",
                   lambda: process.poll() or "waiting for free space" in Path(self.node["log_file"]).read_text())
        self.assertIsNone(process.poll())
        trigger_file.unlink()
        wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
