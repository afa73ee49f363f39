"""A running node whose file of hand-overs becomes corrupt."""

import tempfile
from pathlib import Path

from harness import ClusterTestCase, flip_bit, send_http_request, wait_until

PAGE_SIZE = 4096


class HandoverRepairTest(ClusterTestCase):
    def test_corrupt_handover_is_refused_and_then_fetched_again(self):
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        for _ in range(2):
            cluster.run_command("cluster", "add", "prover")
        node = cluster.get_node("producer-1")
        url = node["url"] + "/v1/handovers"

        def fetch_deltas():
            return [handover["delta"] for handover in send_http_request(url)[1].get("handovers", [])]

        wait_until("producer-1 has both hand-overs", lambda: len(fetch_deltas()) == 2)
        deltas = fetch_deltas()
        with open(Path(node["data_directory"]) / "handovers", "r+b") as file:
            file.seek(200)
            file.write(b"corrupt")
        code, problem = send_http_request(url)
        self.assertEqual((code, problem.get("code")), (503, "unavailable"))
        self.assertEqual(wait_until("the hand-over is repaired", fetch_deltas), deltas)

    def test_nodes_combine_the_intact_records_of_their_damaged_files(self) -> None:
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        for _ in range(2):
            cluster.run_command("cluster", "add", "prover")
        names = [node["name"] for node in cluster.list_nodes()]

        def is_last_epoch_everywhere() -> bool:
            return all(cluster.fetch_node_status(name)["epoch"] == 2 for name in names)

        wait_until("all nodes have both hand-overs", is_last_epoch_everywhere)
        cluster.stop()
        paths = {name: Path(cluster.get_node(name)["data_directory"]) / "handovers" for name in names}
        content = paths["producer-1"].read_bytes()
        # Only producer-1 has the second record, and only the others have the first.
        for path in paths.values():
            path.write_bytes(content[:PAGE_SIZE])
        paths["producer-1"].write_bytes(content)
        flip_bit(paths["producer-1"], 200)
        cluster.start()
        wait_until("all nodes have both hand-overs again", is_last_epoch_everywhere)
        self.assertEqual(paths["producer-1"].read_bytes()[PAGE_SIZE:len(content)], content[PAGE_SIZE:])
        self.assertIn("hand-over of epoch 0 is corrupt", Path(cluster.get_node("producer-1")["log_file"]).read_text())
        self.assert_payment_applies(cluster)

    def test_backup_reports_a_corrupt_record_only_until_its_repair(self) -> None:
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        for _ in range(2):
            cluster.run_command("cluster", "add", "prover")
        name = "producer-1"
        path = Path(cluster.get_node(name)["data_directory"]) / "handovers"

        def stop_in_last_epoch() -> None:
            wait_until("the producer has both hand-overs", lambda: cluster.fetch_node_status(name)["epoch"] == 2)
            cluster.stop()

        def list_corrupt_files() -> list[str]:
            with tempfile.TemporaryDirectory() as directory:
                report = cluster.run_command("backup", node=name, output=Path(directory) / "backup")
            return report["corrupt_files"]

        stop_in_last_epoch()
        flip_bit(path, 200)
        self.assertEqual(list_corrupt_files(), ["data/handovers"])
        cluster.start()
        stop_in_last_epoch()
        self.assertEqual(list_corrupt_files(), [])
        flip_bit(path, len(path.read_bytes().rstrip(b"\0")) - 50)
        self.assertEqual(list_corrupt_files(), ["data/handovers"])

    def test_scrub_restores_a_deleted_file_and_an_unread_corrupt_record(self):
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        cluster.run_command("cluster", "add", "prover")
        names = ("producer-1", "producer-2")
        wait_until("both have the hand-over", lambda: all(cluster.fetch_node_status(name)["epoch"] for name in names))
        deleted_path, corrupt_path = (Path(cluster.get_node(name)["data_directory"]) / "handovers" for name in names)
        content = deleted_path.read_bytes()
        deleted_path.unlink()
        with open(corrupt_path, "r+b") as file:
            file.seek(200)
            file.write(b"corrupt")
        wait_until("the file is restored", deleted_path.exists)
        self.assertEqual(deleted_path.read_bytes(), content)
        wait_until("the record is repaired", lambda: b"corrupt" not in corrupt_path.read_bytes())
