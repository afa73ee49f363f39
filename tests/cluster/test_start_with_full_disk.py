"""A start during which every sync fails with ENOSPC, although space seems to be free."""

from pathlib import Path

from daemon_case import DaemonTestCase
from harness import wait_until
from test_stop_with_full_disk import make_environment


class StartWithFullDiskTest(DaemonTestCase):
    def start_with_full_disk(self, trigger_file):
        log_file = Path(self.node["log_file"])
        log_file.write_text("")
        trigger_file.touch()
        process = self.start_daemon(env=make_environment(trigger_file))
        wait_until("the producer waits or has exited",
                   lambda: process.poll() or "waiting for free space" in log_file.read_text())
        self.assertIsNone(process.poll())
        self.assertIn("handovers", log_file.read_text())
        return process

    def test_full_disk_while_the_handovers_open_does_not_end_the_process(self):
        self.prepare_node("producer-3")
        self.cluster.start()
        self.cluster.run_command("cluster", "add", "prover")
        wait_until("the producer has the hand-over", lambda: self.try_fetch_status().get("epoch") == 1)
        self.cluster.kill_node("producer-3")
        trigger_file = self.get_path("disk-full")
        process = self.start_with_full_disk(trigger_file)
        process.terminate()
        self.assertEqual(process.wait(timeout=30), 0)
        self.start_with_full_disk(trigger_file)
        trigger_file.unlink()
        wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
