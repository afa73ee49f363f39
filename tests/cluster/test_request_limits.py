"""Requests within the documented limits succeed, and the limits hold."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from api_client import sign_transactions
from failure_case import read_process_status
from harness import LEGACY_CLUSTER, ClusterTestCase, send_http_request, wait_until
from test_access import AccessTestCase


def format_status_request(row_count: int) -> str:
    return json.dumps({"transactions": [{"sender": 7, "nonce": str(nonce)} for nonce in range(row_count)]})


class RequestLimitTest(AccessTestCase):
    shared_cluster_options = LEGACY_CLUSTER

    def issue_loaded_token(self, name, accounts=7, **options):
        """Returns once the producer accepts the token. It reads the registry as a whole, so no quota is used."""
        token = self.issue_token(name, accounts=accounts, **options)
        probe_file, _ = self.issue_token(f"{name}-probe", accounts=7)
        wait_until("the producer has read the tokens",
                   lambda: self.get_status_code("/v1/accounts/7", probe_file) == 200)
        return token

    def test_first_request_of_a_token_is_within_its_query_quota(self):
        keys = json.dumps({"transactions": [{"sender": 7, "nonce": str(nonce)} for nonce in range(1100)]})
        for path, body, quota in (("/v1/accounts/7", None, 1), ("/v1/transactions/status", keys, 100)):
            with self.subTest(path):
                token_file, _ = self.issue_loaded_token(f"quota-{quota}", queries_per_second=quota)
                self.assertNotEqual(self.get_status_code(path, token_file, body=body), 429)

    def test_later_query_of_a_request_waits_for_the_quota(self):
        token_file, _ = self.issue_loaded_token("paced", accounts="7-8", queries_per_second=1)
        body = json.dumps({"payments": [{"account_id": account, "key": "invoice"} for account in (7, 8)]})
        start_time = time.monotonic()
        self.assertEqual(self.get_status_code("/v1/payments/status", token_file, body=body), 200)
        self.assertGreaterEqual(time.monotonic() - start_time, 0.9)

    def test_long_poll_leaves_its_token_a_quota(self):
        token_file, _ = self.issue_loaded_token("quiet", accounts=12, queries_per_second=100)
        cursor = self.send_request("/v1/outcomes?account=12")[1]["next_cursor"]
        # A page costs the quota of one second.
        path = f"/v1/outcomes?account=12&receipts=true&limit=1000&timeout_ms=25000&cursor={cursor}"
        with ThreadPoolExecutor() as executor:
            page = executor.submit(wait_until, "the poll returns a receipt",
                                   lambda: self.send_request(path, token_file)[1].get("receipts"))
            for _ in range(5):
                self.cluster.transfer(10, 11, "1")

            def read_after_blocks():
                self.cluster.transfer(10, 11, "1")
                return self.get_status_code("/v1/registry", token_file) == 200

            wait_until("five reads in a row pass the quota", lambda: all(read_after_blocks() for _ in range(5)))
            self.cluster.transfer(10, 12, "1")
            self.assertEqual(len(page.result()["results"]), 1)

    def test_empty_poll_is_not_charged_as_a_page(self) -> None:
        for timeout_ms in (0, 100):
            with self.subTest(timeout_ms=timeout_ms):
                token_file, _ = self.issue_loaded_token(f"idle-{timeout_ms}", accounts=13, queries_per_second=20)
                path = f"/v1/outcomes?account=13&receipts=true&limit=1000&timeout_ms={timeout_ms}"
                self.assertEqual([self.get_status_code(path, token_file) for _ in range(4)], [200] * 4)

    def test_status_request_that_the_quota_cannot_serve_in_time_is_refused(self) -> None:
        token_file, _ = self.issue_loaded_token("oversized", queries_per_second=100)
        status_code, problem = self.send_request("/v1/transactions/status", token_file,
                                                 body=format_status_request(12_289))
        self.assertEqual((status_code, problem["code"], problem["retryable"]), (413, "batch_too_large", False))
        self.assertIn("at most 12288", problem["detail"])

    def wait_for_session_count(self, count: int) -> None:
        wait_until(f"the producer has {count} sessions",
                   lambda: self.cluster.fetch_node_status("producer-0")["ingress_sessions"] == count)

    def test_disconnection_ends_a_request_under_a_quota(self) -> None:
        host, port = self.get_address().split(":")
        # These would take 101 s and 25 s.
        for method, path, body, expected_status in (
                ("POST", "/v1/transactions/status", format_status_request(2048), "429"),
                ("GET", "/v1/outcomes?account=7&timeout_ms=25000", "", "200")):
            with self.subTest(path):
                token_file, _ = self.issue_loaded_token(f"disconnected-{expected_status}", queries_per_second=10)
                self.wait_for_session_count(0)
                with socket.create_connection((host, int(port)), timeout=20) as connection:
                    connection.sendall(f"{method} {path} HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n"
                                       f"Authorization: Bearer {token_file.read_text().strip()}\r\n\r\n{body}".encode())
                    self.wait_for_session_count(1)
                    # The server receives the same FIN as after close(), and the test can still read the response.
                    connection.shutdown(socket.SHUT_WR)
                    with connection.makefile() as response:
                        self.assertEqual(response.readline().split()[1], expected_status)
                self.wait_for_session_count(0)

    def test_revocation_ends_a_long_poll(self):
        token_file, token_id = self.issue_loaded_token("poller")
        self.wait_for_session_count(0)
        with ThreadPoolExecutor() as executor:
            response = executor.submit(self.get_status_code, "/v1/outcomes?account=7&timeout_ms=15000", token_file)
            self.wait_for_session_count(1)
            self.cluster.run_command("token", "revoke", token_id)
            status_code = response.result()
        self.assertEqual(status_code, 401)

    def test_batch_of_atomic_transfers_within_the_limits_is_accepted(self):
        legs = [{"sender": 8, "recipient": 9, "amount": "1"}] * 16
        operation = {"kind": "atomic_transfer", "legs": legs, "reference": "00" * 16, "cosignatures": []}
        rows = sign_transactions(self.cluster, [(8, 0, operation)]) * 15_000
        body = json.dumps({"transactions": rows}, separators=(",", ":"))
        self.assertLess(len(body), 16 << 20)
        status_code = self.get_status_code("/v1/transactions/batch?timeout_ms=0", body=body)
        self.assertEqual(status_code, 200)


class TailMemoryTest(ClusterTestCase):
    def test_tail_of_salt_transactions_stays_near_the_memory_limit(self):
        memory_max_mib, wallet_count, salted_count = 8, 4096, 32
        cluster = self.workspace.start_cluster(validators=4, wallets=wallet_count, account_mode="legacy",
                                               set=f"producer.tail_memory_max_mib={memory_max_mib}")
        self.assert_payment_applies(cluster)
        for name in ("validator-2", "validator-3"):
            cluster.kill_node(name)
        node = cluster.get_node("producer-0")
        initial_memory_kib = read_process_status(node["pid"], "RssAnon")
        tail_size_max = cluster.fetch_node_status(node["name"])["unproven_transfers_max"]
        first_accounts = range(0, wallet_count, salted_count)
        tail_size, timeout_ms = 0, 2000
        for nonce in range(tail_size_max // len(first_accounts)):
            rows = [(first, nonce, {"kind": "salt_accounts", "first_account": first,
                                    "last_account": first + salted_count - 1}) for first in first_accounts]
            status_code, answer = send_http_request(node["url"] + f"/v1/transactions/batch?timeout_ms={timeout_ms}",
                                                    json.dumps({"transactions": sign_transactions(cluster, rows)}))
            self.assertEqual(status_code, 200, answer)
            previous_size, tail_size = tail_size, cluster.fetch_node_status(node["name"])["unfinalized_transfers"]
            # While the tail is full, every batch waits for its whole timeout.
            timeout_ms = 2000 if tail_size > previous_size else 100
        growth_mib = (read_process_status(node["pid"], "RssAnon") - initial_memory_kib) / 1024
        self.assertLess(growth_mib, 3 * memory_max_mib)
