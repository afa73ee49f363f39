"""A running node whose file of hand-overs becomes corrupt."""

from pathlib import Path

from harness import ClusterTestCase, send_http_request, wait_until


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
