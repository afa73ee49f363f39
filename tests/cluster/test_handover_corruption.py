"""A holder whose stored hand-overs become corrupt while it runs."""

from pathlib import Path

from harness import ClusterTestCase, send_http_request, wait_until
from known_failure import expect_known_failure


class HandoverCorruptionTest(ClusterTestCase):
    def test_corrupt_handover_is_not_served_as_an_empty_list(self):
        cluster = self.workspace.start_cluster()
        cluster.run_command("cluster", "add", "validator")
        node = cluster.get_node("producer-2")
        url = node["url"] + "/v1/handovers"
        wait_until("the producer serves the hand-over", lambda: send_http_request(url)[1].get("handovers"))
        with open(Path(node["data_directory"]) / "handovers", "r+b") as file:
            content = bytearray(file.read())
            # This byte is in the first record, which follows a file header of 128 bytes.
            content[300] ^= 1
            file.seek(0)
            file.write(content)
        response = send_http_request(url)
        with expect_known_failure("a damaged handovers file is served as an empty list"):
            self.assertNotEqual(response, (200, {"handovers": []}))
