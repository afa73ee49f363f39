"""Runs the instrumented daemons and commands, whose job queues have real threads, unlike the simulator's."""

import os
from unittest import mock

from harness import ClusterTestCase


class DataRaceTest(ClusterTestCase):
    def test_load_restart_backup_and_audit_cause_no_report(self):
        # With verbosity=1, every instrumented process writes a log, which shows that it received these options.
        options = f"verbosity=1 log_path={self.get_path('sanitizer')}"
        self.enterContext(mock.patch.dict(os.environ, TSAN_OPTIONS=options))
        cluster = self.workspace.start_cluster(producers=3, archives=1, provers=1, validators=4,
                                               set="producer.snapshot_interval_transactions=100")
        cluster.run_command("bench", rate=100, seconds=3)
        cluster.restart_node("producer-1")
        cluster.wait_until_ready("producer-1")
        self.assert_payment_applies(cluster)
        cluster.run_command("backup", node="producer-0", output=self.get_path("backup"))
        self.assertIn("findings", cluster.start_command("diagnose").wait_for_result())
        self.assert_audit_passes(cluster)
        process_ids = [node["pid"] for node in cluster.list_nodes()]
        cluster.stop()

        logs = {int(path.suffix[1:]): path.read_text() for path in self.workspace.directory.glob("sanitizer.*")}
        self.assertLessEqual(set(process_ids), set(logs))
        for log in logs.values():
            self.assertNotIn("SUMMARY: ThreadSanitizer", log)
