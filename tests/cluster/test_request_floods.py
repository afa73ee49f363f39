"""Requests of every kind, at their limits, cost a producer bounded memory and time while another client pays."""

import contextlib
import json
import resource
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from api_client import make_transfer, sign_transactions
from failure_case import read_process_status
from harness import run_command, send_http_request, wait_until
from test_bad_input import CLIENT_FRAME, encode_frame
from test_resource_limits import KEEPALIVE, MIB, ResourceLimitTestCase, read_frame, try_send

MEMBERSHIP_FRAME = 6
FLOOD_SECONDS_MIN = 3
FLOOD_SECONDS_MAX = 120


def encode_query(tag, fields=b""):
    return encode_frame(CLIENT_FRAME, struct.pack("<BQB", 1, 0, tag) + fields)


def encode_list(element, count):
    return struct.pack("<I", count) + element * count


SMALL_REQUESTS = {
    "status": encode_query(0),
    "look-up": encode_query(1, struct.pack("<IQ", 1, 1 << 40)),
    "epoch status": encode_frame(MEMBERSHIP_FRAME, struct.pack("<BQ", 0, 0)),
    "survey of another epoch": encode_frame(MEMBERSHIP_FRAME, struct.pack("<BBQ137x", 2, 0, 99)),
}
LARGE_REQUESTS = {
    "accounts": encode_query(2, encode_list(struct.pack("<I", 1), 16384)),
    "account proof": encode_query(3, struct.pack("<IQ", 1, 0)),
    "headers": encode_query(4, struct.pack("<Q", 1)),
    "block": encode_query(5, struct.pack("<Q", 1)),
    "bulk look-up": encode_query(6, encode_list(struct.pack("<IQ", 1, 0), 1024)),
    "statement": encode_query(7, struct.pack("<I3xIB", 1, 10_000, 0)),
    "outcomes": encode_query(8, struct.pack("<QI2xIB", 1, 0, 10_000, 1)),
    "registry": encode_query(9),
    "forged transfers": encode_frame(
        CLIENT_FRAME, b"\0" + encode_list(struct.pack("<IQQBIQ112x", 3, 0, 1 << 40, 0, 4, 1), 4096) + b"\0"),
}


class RequestFloodTest(ResourceLimitTestCase):
    def setUp(self):
        super().setUp()
        data_size_max = read_process_status(self.target["pid"], "VmData") * 1024 + 2048 * MIB
        resource.prlimit(self.target["pid"], resource.RLIMIT_DATA, (data_size_max, data_size_max))

    @contextlib.contextmanager
    def flood_links(self, payload, link_count):
        """Repeats `payload` on each link without reading, and replaces a link that the producer closes."""
        stop_event = threading.Event()
        deadline = time.monotonic() + FLOOD_SECONDS_MAX

        def send_requests():
            while not stop_event.is_set() and time.monotonic() < deadline:
                with contextlib.suppress(OSError), self.open_link() as link:
                    while not stop_event.is_set() and time.monotonic() < deadline:
                        link.sendall(payload)

        with ThreadPoolExecutor(link_count) as executor:
            senders = [executor.submit(send_requests) for _ in range(link_count)]
            try:
                time.sleep(FLOOD_SECONDS_MIN)
                yield
                self.assertLess(time.monotonic(), deadline, "the payment completed only after the flood")
            finally:
                stop_event.set()
            for sender in senders:
                sender.result()

    def assert_requests_are_valid(self, requests):
        """A malformed request would close the link before the answer to a last status query."""
        request_id = struct.pack("<Q", 0x0123456789ABCDEF)
        with self.open_link() as link:
            link.sendall(requests + encode_frame(CLIENT_FRAME, b"\1" + request_id + b"\0"))
            while read_frame(link)[1][1:9] != request_id:
                link.sendall(KEEPALIVE)

    def test_small_requests_with_unread_answers(self):
        requests = SMALL_REQUESTS["status"] * 50 + b"".join(SMALL_REQUESTS.values())
        self.assert_requests_are_valid(requests)
        with self.flood_links(requests * 16, link_count=32):
            self.assert_target_is_served_and_bounded(768)

    def test_client_that_reads_no_status_answer_is_disconnected(self):
        with self.flood_links(SMALL_REQUESTS["status"] * 4096, link_count=1):
            wait_until("the client is disconnected", lambda: self.cluster.fetch_node_status(
                self.target["name"])["ingress_slow_clients_disconnected_total"])
        self.assert_target_is_served_and_bounded(512)

    def test_largest_requests_with_unread_answers(self):
        requests = b"".join(LARGE_REQUESTS.values())
        self.assert_requests_are_valid(requests)
        with self.flood_links(requests, link_count=16):
            self.assert_target_is_served_and_bounded(1024)

    def test_incomplete_requests_share_one_limit(self):
        incomplete_frame = encode_frame(CLIENT_FRAME, bytes(MIB - 1000), declared_size=MIB)
        for index in range(1000):
            try_send(self.open_link(), incomplete_frame)
            if index % 50 == 0:
                for connection in self.connections:
                    try_send(connection, b"\0")
        self.assert_target_is_served_and_bounded(900)

    def submit_large_transaction(self, sender):
        """Uses nonce 0 of `sender` for a change that adds 60 validators."""
        applicant_directory, change_file = self.get_path("applicants"), self.get_path("change.json")
        applicant_directory.mkdir()
        for index in range(60):
            node_directory = self.get_path(f"node-{index}")
            run_command("node", "create", "validator", directory=node_directory)
            next(node_directory.glob("*.json")).rename(applicant_directory / f"{index}.json")
        self.cluster.run_command("membership", "draft", change_file, add=applicant_directory,
                                 stake=[f"validator-{index}=1000" for index in range(4)])
        self.cluster.run_command("membership", "sign", change_file, key_file=self.cluster.directory / "governance.key")
        self.cluster.run_command("membership", "submit", change_file, **{"from": sender})

    def test_rows_that_repeat_a_large_transaction(self):
        self.submit_large_transaction(sender=5)
        self.assert_target_is_served_and_bounded(256)
        conflicting_row = sign_transactions(self.cluster, [(5, 0, make_transfer(6, 1))])[0]

        def post_rows(path, rows):
            status_code, body = send_http_request(f"{self.target['url']}/v1/transactions/{path}",
                                                  json.dumps({"transactions": rows}))
            is_complete = not body.get("retryable") and not any(row["resubmit"] for row in body.get("results", []))
            return is_complete and (status_code, body)

        def post_oversized_batch():
            status_code, body = send_http_request(f"{self.target['url']}/v1/transactions/batch",
                                                  json.dumps({"transactions": [conflicting_row] * 15_000}))
            self.assertEqual((status_code, len(body.get("results", []))), (200, 15_000))
            return body["proofs"] and {(row["status"], row["resubmit"]) for row in body["results"]}

        self.assertEqual(wait_until("the batch has a receipt", post_oversized_batch),
                         {("conflict", False), ("refused", True)})
        key = {"sender": 5, "nonce": "0"}
        status_code, body = wait_until("15,000 rows are answered", lambda: post_rows("status", [key] * 15_000))
        self.assertEqual((status_code, body.get("code")), (422, "answer_too_large"))
        for path, row in (("status", key), ("batch", conflicting_row)):
            status_code, body = wait_until("100 rows are answered", lambda: post_rows(path, [row] * 100))
            self.assertEqual([result["transaction"]["operation"]["kind"] for result in body["results"]],
                             ["change_membership"] * 100)
        with self.flood_links(encode_query(1, struct.pack("<IQ", 5, 0)) * 1024, link_count=4):
            self.assert_target_is_served_and_bounded(1024)
