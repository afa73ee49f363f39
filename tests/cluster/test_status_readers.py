"""`audit` and `diagnose` with an older or outdated /v1/status, or a failed request."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import SMALL_CLUSTER, ClusterTestCase, Command, send_http_request, wait_until


@contextlib.contextmanager
def start_status_proxy(url, modify_status=dict, is_refused=lambda path: False):
    """Yields the URL of a proxy for `url` that calls `modify_status` on each body of /v1/status, and answers 503 to a
    request whose path `is_refused`."""
    class StatusProxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            code, body = (503, "rate limit") if is_refused(self.path) else send_http_request(url + self.path)
            if self.path == "/v1/status":
                modify_status(body)
            content = json.dumps(body).encode()
            self.send_response_only(code)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

    with ThreadingHTTPServer(("127.0.0.1", 0), StatusProxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_port}"
        finally:
            proxy.shutdown()


class StatusReaderTest(ClusterTestCase):
    shared_cluster_options = SMALL_CLUSTER

    def wait_for_status(self, url, description, predicate):
        wait_until(description, lambda: predicate(send_http_request(url + "/v1/status")[1]))

    def test_audit_compares_a_validator_with_the_status_of_0_2_0(self):
        url = self.cluster.get_node("validator-0")["url"]
        self.wait_for_status(url, "the validator serves a final header",
                             lambda status: status["serving"] and status["finalized_height"] > 0)
        with start_status_proxy(url, lambda status: status.pop("last_header_height")) as proxy_url:
            report = self.cluster.run_command("audit", validator_urls=proxy_url)
        self.assertEqual(report["checked_validator_count"], 1)

    def test_diagnosis_discards_a_stake_that_contradicts_the_absent_members(self):
        url = self.cluster.get_node("producer-0")["url"]
        self.wait_for_status(url, "all validators vote",
                             lambda status: not status["starting"] and status["stake_online"] == status["stake_total"])
        outdated_stakes = iter([0])

        def modify_status(status):
            status["stake_online"] = next(outdated_stakes, status["stake_online"])

        with start_status_proxy(url, modify_status) as proxy_url:
            output = Command("diagnose", urls=proxy_url, stall_seconds=3600).process.communicate(timeout=120)[0]
        self.assertIn("became final", output)
        self.assertNotIn("Missing: .", output)
        self.assertNotIn(" 0.0% of the stake", output)

    def test_diagnosis_with_a_failed_request_is_not_healthy(self):
        url = self.cluster.get_node("producer-0")["url"]
        self.wait_for_status(url, "a block is final", lambda status: status["finalized_height"] > 0)
        for prefix in ("/v1/absent-members", "/v1/blocks/"):
            with self.subTest(prefix), start_status_proxy(url, is_refused=lambda path: prefix in path) as proxy:
                diagnosis = Command("diagnose", "--json", urls=proxy).wait_for_result()
                self.assertIn("report_incomplete", [finding["code"] for finding in diagnosis["findings"]])
                self.assertNotEqual(diagnosis["state"], "healthy")
