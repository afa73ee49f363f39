"""A backup of a running holder whose epoch ends meanwhile."""

import signal
from pathlib import Path

from harness import ClusterTestCase, wait_until


class BackupDuringHandoverTest(ClusterTestCase):
    def test_handover_after_the_copy_of_the_headers_leaves_the_backup_complete(self):
        cluster = self.workspace.start_cluster()

        def start_epoch(epoch):
            cluster.run_command("cluster", "add", "prover")
            wait_until("producer-0 has the epoch", lambda: cluster.fetch_node_status("producer-0")["epoch"] == epoch)
            height = self.assert_payment_applies(cluster)["height"]
            wait_until("producer-0 has the headers",
                       lambda: cluster.fetch_node_status("producer-0")["finalized_height"] >= height)

        start_epoch(1)
        # Evidence is copied after the headers and before the hand-overs.
        evidence_path = Path(cluster.get_node("producer-0")["data_directory"]) / "evidence/padding"
        evidence_path.parent.mkdir(exist_ok=True)
        evidence_path.write_bytes(b"x" * 5_000_000)
        output_directory = self.get_path("backup")
        backup = cluster.start_command("backup", node="producer-0", output=output_directory, rate=1)
        wait_until("the evidence is being copied", lambda: any(output_directory.glob("*/evidence")))
        backup.process.send_signal(signal.SIGSTOP)
        try:
            start_epoch(2)
        finally:
            backup.process.send_signal(signal.SIGCONT)
        report = backup.wait_for_json()
        self.assertEqual((report["complete"], report["epoch"]), (True, 2), report)
