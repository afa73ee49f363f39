"""What commands read over a slow link, from an isolated producer and from a fast chain."""

import contextlib
import json
import select
import signal
import socket
import socketserver
import threading
import time

from harness import ClusterTestCase, run_command
from payout_case import pay_cents
from test_webhooks import Receiver

LINK_BYTES_PER_SECOND = 250_000


class SlowLinkHandler(socketserver.BaseRequestHandler):
    """Forwards a connection to `server.target`. All connections share one link."""

    link_lock = threading.Lock()
    idle_time = 0
    byte_count = 0

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            peers = {self.request: upstream, upstream: self.request}
            while True:
                for source in select.select(peers, [], [])[0]:
                    if not (data := source.recv(4096)):
                        return
                    with self.link_lock:
                        now = time.monotonic()
                        SlowLinkHandler.idle_time = max(self.idle_time, now) + len(data) / self.server.bytes_per_second
                        SlowLinkHandler.byte_count += len(data)
                        delay_seconds = self.idle_time - now
                    time.sleep(delay_seconds)
                    peers[source].sendall(data)


def start_slow_proxy(test_case, address, bytes_per_second=LINK_BYTES_PER_SECOND):
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), SlowLinkHandler)
    server.target = tuple(address.split(":"))
    server.bytes_per_second = bytes_per_second
    threading.Thread(target=server.serve_forever).start()
    test_case.addCleanup(server.server_close)
    test_case.addCleanup(server.shutdown)
    return f"127.0.0.1:{server.server_address[1]}"


class ClientReadTest(ClusterTestCase):
    def test_statement_arrives_over_a_slow_link(self):
        cluster = self.workspace.start_cluster()
        pay_cents(cluster, 1, 2, 10_000)
        producers = json.loads(cluster.genesis_file.read_text())["membership"]["producers"]
        endpoints = ",".join(start_slow_proxy(self, producer["address"]) for producer in producers)
        statement = cluster.run_command("wallet", "statement", wallet=2, csv=self.get_path("statement.csv"),
                                        endpoints=endpoints)
        self.assertEqual(statement["entry_count"], 10_000)

    def test_whole_statement_from_one_endpoint_matches_the_used_nonces_and_ids(self):
        cluster = self.workspace.start_cluster(replicas=1, validators=4, provers=1)
        cluster.transfer(1, 2, "1.00")
        pay_cents(cluster, 1, 2, 2000)
        cluster.run_command("reservation", "create", "--from", 1, to=2, amount="1.00", valid_for=3600,
                            idempotency_key="reserve")
        for wallet in [1, 2]:
            entries = cluster.run_command("wallet", "statement", wallet=wallet)["entries"]
            statement = cluster.run_command("wallet", "statement", wallet=wallet, replicas="replica-0")
            self.assertEqual((len(statement["entries"]), statement["is_completeness_proven"]), (len(entries), False))

    def test_webhook_delivers_a_backlog_over_a_slow_link(self):
        cluster = self.workspace.start_cluster()
        pay_cents(cluster, 1, 2, 1100)
        producers = json.loads(cluster.genesis_file.read_text())["membership"]["producers"]
        endpoints = ",".join(start_slow_proxy(self, producer["address"], 40_000) for producer in producers)
        receiver = Receiver()
        self.addCleanup(receiver.stop)
        run_command("webhook", "create-secret", self.get_path("secret"))
        output = cluster.run_command("webhook", "deliver", wallet=2, url=receiver.url, from_height=1, attempts=3,
                                     secret_file=self.get_path("secret"), state_directory=self.get_path("state"),
                                     until_current=True, endpoints=endpoints)
        self.assertEqual(output["event_count"], 1100)

    def test_export_downloads_each_block_once_over_a_slow_link(self):
        cluster = self.workspace.start_cluster()
        pay_cents(cluster, 1, 2, 10_000)
        producers = json.loads(cluster.genesis_file.read_text())["membership"]["producers"]

        def measure_export(bytes_per_second):
            endpoints = ",".join(start_slow_proxy(self, entry["address"], bytes_per_second) for entry in producers)
            SlowLinkHandler.byte_count = 0
            output = cluster.run_command("export", "balances", endpoints=endpoints)
            return output["balances"], SlowLinkHandler.byte_count

        expected_balances, fast_byte_count = measure_export(10**9)
        balances, slow_byte_count = measure_export(80_000)
        self.assertEqual(balances, expected_balances)
        self.assertLess(slow_byte_count, 1.5 * fast_byte_count)

    def test_export_refuses_the_balances_of_an_isolated_producer(self):
        cluster = self.workspace.start_cluster()
        for index in (1, 2, 3):
            cluster.send_signal(f"producer-{index}", signal.SIGKILL)
        self.assertNotIn("balances", cluster.run_command("export", "balances", expected_exit_code=1))

    def test_draft_lasts_for_its_validity_with_a_short_block_interval(self):
        interval_ms, validity_seconds = 10, 3600
        cluster = self.workspace.start_cluster(set=f"producer.block_interval_ms={interval_ms}")
        review = cluster.transfer(1, 2, "1", draft=self.get_path("draft.json"), valid_for=validity_seconds)
        self.assertGreaterEqual(int(review["expiry_height"]) * interval_ms, validity_seconds * 1000)
