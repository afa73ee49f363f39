"""Requests to a store that stalls, is slow or ignores ranges, and a head that no holder of the chain wrote."""

import itertools
import signal
import threading
import time

from harness import is_process_running, wait_until
from object_store_case import ObjectStoreTestCase

NAME = "producer-0"
STALL_SECONDS = 10
# It exceeds any fixed timeout that suits a node.
SLOW_RESPONSE_SECONDS = 21


def send_slow_response(request, size, chunks):
    """Sends one of `chunks` each second, and then makes the proxy close the connection."""
    request.send_response_only(200)
    request.send_header("Content-Length", str(size))
    request.end_headers()
    for chunk in chunks:
        request.wfile.write(chunk)
        time.sleep(1)
    raise ConnectionAbortedError


class ObjectTransferTest(ObjectStoreTestCase):
    def setUp(self):
        self.start_servers(1)
        self.proxy = self.start_proxy()
        self.create_cluster([NAME])
        self.cluster.start()
        self.height = max(self.assert_payment_applies(self.cluster)["height"] for _ in range(2))
        self.wait_until_shipped(self.height)

    def test_download_retries_a_stalled_response_and_awaits_a_slow_one(self):
        self.cluster.stop()
        stalled_keys, slow_key = [self.find_block_key(1)], self.find_block_key(2)
        content = self.servers[0].read_object(slow_key)

        def delay_response(request):
            if stalled_keys and request.path.endswith(stalled_keys[0]):
                stalled_keys.clear()
                time.sleep(STALL_SECONDS)
            if request.path.endswith(slow_key):
                chunks = [content[index:index + 1] for index in range(SLOW_RESPONSE_SECONDS)]
                send_slow_response(request, len(content), [*chunks, content[SLOW_RESPONSE_SECONDS:]])

        self.proxy.intercept_request = delay_response
        self.assertGreaterEqual(self.download_backup()["last_block_height"], self.height)

    def test_refused_snapshot_is_reported_and_does_not_prevent_a_download(self):
        self.replace_setting(NAME, "[ingress]", "[producer]\nsnapshot_interval_transactions = 1\n[ingress]")
        self.cluster.restart_node(NAME)
        height = self.assert_payment_applies(self.cluster)["height"]
        self.wait_until_shipped(height, field="snapshot_height")
        self.wait_until_shipped(height)
        refusal = 403, b"<Error><Code>InvalidObjectState</Code></Error>"
        self.proxy.intercept_request = lambda request: (
            refusal if request.command == "GET" and "/snapshots/parts/" in request.path else None)
        backup = self.download_backup()
        self.assertEqual((backup["complete"], backup["snapshot_height"]), (True, 0))
        self.assertGreaterEqual(backup["last_block_height"], height)
        self.assertIn("store0", wait_until("the store is reported",
                                           lambda: self.fetch_findings().get("shipping_behind")))
        self.proxy.intercept_request = lambda request: None
        wait_until("the finding is gone", lambda: not self.fetch_findings())

    def test_snapshot_with_a_lasting_server_error_is_reported_and_does_not_prevent_a_download(self):
        def fail_requests(method):
            self.proxy.intercept_request = lambda request: (
                (500, b"") if request.command == method and "/snapshots/parts/" in request.path else None)

        fail_requests("PUT")
        self.replace_setting(NAME, "[ingress]", "[producer]\nsnapshot_interval_transactions = 1\n[ingress]")
        self.cluster.restart_node(NAME)
        height = self.assert_payment_applies(self.cluster)["height"]
        self.wait_until_shipped(height)
        self.assertIn("store0", wait_until("the store is reported",
                                           lambda: self.fetch_findings().get("shipping_behind")))
        self.proxy.intercept_request = lambda request: None
        wait_until("the finding is gone", lambda: not self.fetch_findings())
        self.wait_until_shipped(height, field="snapshot_height")
        self.cluster.stop()
        *older_keys, _ = sorted(self.servers[0].list_keys(self.key_root + "snapshots/lists/"))
        for key in older_keys:
            self.servers[0].send_request("DELETE", "/" + key)
        fail_requests("GET")
        backup = self.download_backup()
        self.assertEqual((backup["complete"], backup["snapshot_height"]), (True, 0))
        self.assertGreaterEqual(backup["last_block_height"], height)

    def test_holder_copes_without_ranges_reports_a_foreign_head_and_cancels_requests(self):
        range_event = threading.Event()

        def remove_range(request):
            if "Range" in request.headers:
                del request.headers["Range"]
                range_event.set()

        self.proxy.intercept_request = remove_range
        wait_until("the holder has read a range", range_event.is_set)
        pass_count = self.get_number(NAME, "object_store_store0_scrub_passes_total")
        wait_until("a later pass has ended",
                   lambda: self.get_number(NAME, "object_store_store0_scrub_passes_total") > pass_count + 1)

        head_key = self.key_root + "heads/foreign"
        self.servers[0].write_object(head_key, b"damaged")
        self.assertIn("store0", wait_until("the head is reported",
                                           lambda: self.fetch_findings().get("object_heads_conflict")))
        self.assertIn(head_key, self.read_log(NAME))
        self.wait_until_shipped(self.assert_payment_applies(self.cluster)["height"])
        self.servers[0].send_request("DELETE", "/" + head_key)
        wait_until("the finding is gone", lambda: not self.fetch_findings())

        response_event = threading.Event()

        def send_endless_response(request):
            if request.command == "GET":
                response_event.set()
                send_slow_response(request, 1 << 20, itertools.repeat(b"x"))

        self.proxy.intercept_request = send_endless_response
        wait_until("a request is running", response_event.is_set)
        self.cluster.send_signal(NAME, signal.SIGTERM)
        wait_until("the holder has stopped", lambda: not is_process_running(self.cluster.get_node(NAME)["pid"]))
