"""`cluster remove` while the holders that stay run, but restore their history."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import ClusterTestCase, send_http_request


class UnreadyHoldersTest(ClusterTestCase):
    def test_removal_is_refused_as_not_ready(self) -> None:
        cluster = self.workspace.start_cluster(producers=5, validators=4, provers=1)
        self.assert_payment_applies(cluster)
        url = cluster.get_node("producer-0")["url"]
        names = [f"producer-{index}" for index in range(1, 5)]

        class StatusProxy(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                code, body = send_http_request(url + self.path)
                if self.path == "/v1/status":
                    body["restoring_holders"] = ",".join(names)
                content = json.dumps(body).encode()
                self.send_response_only(code)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

        path = cluster.directory / "deployment.json"
        original_text = path.read_text()
        with ThreadingHTTPServer(("127.0.0.1", 0), StatusProxy) as proxy:
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            description = json.loads(original_text)
            # Only an added node can have its own http_port. A node's peer port follows its real HTTP port.
            producers = cluster.list_nodes("producer")
            description["retired_nodes"] = [node["name"] for node in producers]
            description["added_nodes"] = {"producer": [
                {"index": index, "host": node["host"], "is_archive": False, "http_port": proxy.server_port,
                 "peer_port": int(node["url"].rpartition(":")[2]) + 1, "network_thread_count": 1,
                 "worker_thread_count": 1} for index, node in enumerate(producers)]}
            path.write_text(json.dumps(description))
            try:
                output = cluster.run_command("cluster", "remove", "producer-0", expected_exit_code=1)
            finally:
                path.write_text(original_text)
                proxy.shutdown()
        self.assert_error(output, "not_ready", ", ".join(names))
        self.assertNotIn("--accept", output["error"]["message"])
        self.assertEqual(cluster.run_command("cluster", "remove", "producer-0")["epoch"], 1)
