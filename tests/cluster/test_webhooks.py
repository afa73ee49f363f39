"""Delivers outcomes to receivers on the loopback, which verify the signatures independently."""

import base64
import hmac
import http.server
import json
import signal
import ssl
import subprocess
import threading
import time

from harness import run_command, wait_until
from payout_case import PayoutTestCase, kill_command, make_rows


class Receiver(http.server.ThreadingHTTPServer):
    """Answers with `statuses` in turn, and then with 204. The status None closes the connection instead, and the
    body of the status 202 never ends."""

    def __init__(self, statuses=(), tls_context=None):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.url = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}/events"
        self.statuses = list(statuses)
        self.requests = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def stop(self):
        self.shutdown()
        self.server_close()

    def list_accepted_events(self):
        return [event for request in self.requests if request["status"] == 204
                for event in json.loads(request["body"])["data"]]


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        status = self.server.statuses.pop(0) if self.server.statuses else 204
        self.server.requests.append({"path": self.path, "headers": self.headers, "body": body, "status": status,
                                     "time": time.monotonic()})
        if status is None:
            self.close_connection = True
            return
        self.send_response(status)
        self.send_header("content-length", "1" if status == 202 else "0")
        self.send_header("location", "/moved")
        if status == 429:
            self.send_header("retry-after", "2")
        self.end_headers()

    def log_message(self, *arguments):
        pass


def compute_signature(secret_file, request):
    secret = base64.b64decode(secret_file.read_text().removeprefix("whsec_"))
    prefix = f"{request['headers']['webhook-id']}.{request['headers']['webhook-timestamp']}."
    return "v1," + base64.b64encode(hmac.digest(secret, prefix.encode() + request["body"], "sha256")).decode()


class WebhookTest(PayoutTestCase):
    def setUp(self):
        super().setUp()
        self.secret_file = self.create_secret("secret")
        self.state_directory = self.get_path(f"state-{self.sender}")

    def create_secret(self, name):
        run_command("webhook", "create-secret", self.get_path(f"{name}-{self.sender}"))
        return self.get_path(f"{name}-{self.sender}")

    def start_receiver(self, *arguments, **options):
        receiver = Receiver(*arguments, **options)
        self.addCleanup(receiver.stop)
        return receiver

    def start_delivery(self, receiver, **options):
        defaults = {"url": receiver.url, "secret_file": self.secret_file, "state_directory": self.state_directory,
                    "from_height": 1} | ({} if "all_wallets" in options else {"wallet": self.sender})
        command = self.cluster.start_command("webhook", "deliver", **defaults | options)
        self.addCleanup(command.process.kill)
        return command

    def run_delivery(self, receiver, expected_exit_code=0, **options):
        return self.start_delivery(receiver, until_current=True, **options).wait_for_json(expected_exit_code)

    def test_events_are_signed_and_have_verifiable_receipts(self):
        self.cluster.transfer(1, self.sender, "12.50", reference='=1+1 "é"')
        self.cluster.transfer(self.sender, 1, "9999999.00", expected_exit_code=1)
        receiver = self.start_receiver()
        secret_files = [self.secret_file, self.create_secret("next")]
        self.assertEqual(self.run_delivery(receiver, receipts=True, secret_file=secret_files)["event_count"], 2)
        (request,) = receiver.requests
        self.assertEqual(request["headers"]["webhook-signature"].split(),
                         [compute_signature(path, request) for path in secret_files])
        credit, failure = receiver.list_accepted_events()
        self.assertEqual([credit[name] for name in ["outcome", "reference", "change", "balance"]],
                         ["applied", '=1+1 "é"', "12.50", "1000012.50"])
        self.assertEqual(credit["postings"], [{"debited_wallet": 1, "credited_wallet": self.sender, "currency": "USD",
                                               "amount_minor_units": "1250", "amount": "12.50"}])
        self.assertEqual((failure["outcome"], failure["postings"]), ("insufficient_funds", []))
        self.get_path("receipt.json").write_text(json.dumps(credit["receipt"]))
        self.assertEqual(self.cluster.verify_receipt(self.get_path("receipt.json"))["transaction_hash"],
                         credit["transaction_hash"])
        self.assertEqual(self.run_delivery(receiver)["event_count"], 0)

    def test_request_is_repeated_until_it_is_accepted(self):
        self.cluster.transfer(1, self.sender, "1.00")
        receiver = self.start_receiver([410, 500, 500, None, 302, 429])
        self.assert_error(self.run_delivery(receiver, 1), "delivery_failed", "410")
        self.assert_error(self.run_delivery(receiver, 1, attempts=2), "delivery_failed", "500")
        self.assertEqual(self.run_delivery(receiver)["event_count"], 1)
        self.assertEqual(len(receiver.requests), 7)
        self.assertEqual(len({(request["path"], request["headers"]["webhook-id"], request["body"])
                              for request in receiver.requests}), 1)
        self.assertGreaterEqual(receiver.requests[-1]["time"] - receiver.requests[-2]["time"], 2)

    def test_status_counts_although_the_body_of_its_response_times_out(self):
        self.cluster.transfer(1, self.sender, "1.00")
        receiver = self.start_receiver([202])
        output = self.run_delivery(receiver, request_timeout=5)
        self.assertEqual((output["event_count"], len(receiver.requests)), (1, 1))

    def test_restart_needs_no_block_below_its_cursor(self):
        self.cluster.transfer(1, self.sender, "1.00")
        receiver = self.start_receiver()
        self.run_delivery(receiver)
        self.cluster.run_command("cluster", "add", "validator")
        self.cluster.transfer(1, 2, "1.00")
        self.run_delivery(receiver)
        checkpoint = self.cluster.run_command("audit")["checkpoint"]
        self.cluster.transfer(1, self.sender, "2.00")
        self.assertEqual(self.run_delivery(receiver, checkpoint=checkpoint)["event_count"], 1)

    def test_kills_and_a_paused_producer_lose_and_reorder_nothing(self):
        rows = make_rows(5000)
        payout = self.start_payout(rows)
        # Each run is killed while its fourth request is unacknowledged.
        receiver = self.start_receiver()
        for _ in range(3):
            receiver.statuses = [204, 204, 204] + 100 * [503]
            command = self.start_delivery(receiver, batch_size=37)
            wait_until("a request is repeated", lambda: len(receiver.statuses) < 99)
            self.assert_error(self.run_delivery(receiver, 1), "data_directory_in_use")
            kill_command(command)
        payout.wait_for_json()
        receiver.statuses = []
        self.cluster.send_signal("producer-1", signal.SIGSTOP)
        try:
            command = self.start_delivery(receiver)
            self.cluster.transfer(1, self.sender, "1.00", reference="last")
            wait_until("all events arrive", lambda: len(receiver.list_accepted_events()) > len(rows))
        finally:
            self.cluster.send_signal("producer-1", signal.SIGCONT)
        kill_command(command)
        self.assertEqual([(event["height"], event["balance"]) for event in receiver.list_accepted_events()],
                         [(entry["height"], entry["balance"])
                          for entry in self.run_wallet_command("statement")["entries"]])

    def test_whole_ledger_has_every_outcome_once(self):
        self.run_payout(make_rows(2500))
        receiver = self.start_receiver()
        self.run_delivery(receiver, all_wallets=True, batch_size=1000)
        self.cluster.transfer(1, 2, "1.00")
        self.run_delivery(receiver, all_wallets=True)
        positions = [(event["height"], event["index"]) for event in receiver.list_accepted_events()]
        headers = [self.cluster.fetch_json("producer-0", f"/v1/blocks/{height}")
                   for height in range(1, positions[-1][0])]
        self.assertEqual(positions[:-1], [(height, index) for height, header in enumerate(headers, 1)
                                          for index in range(header["outcome_count"])])
        self.assert_error(self.run_delivery(receiver, 1), "state_mismatch")

    def test_cursor_of_a_lost_block_stops_the_delivery(self):
        height = self.cluster.transfer(1, self.sender, "1.00")["height"]
        receiver = self.start_receiver()
        self.run_delivery(receiver)
        cursor_file = self.state_directory / "cursor"
        cursor_file.write_text(cursor_file.read_text().rpartition(".")[0] + "." + 64 * "0" + "\n")
        self.assert_error(self.run_delivery(receiver, 1), "chain_mismatch")
        self.state_directory = self.get_path("new-state")
        self.assertEqual(self.run_delivery(receiver, from_height=height)["event_count"], 1)

    def test_receiver_needs_a_trusted_certificate(self):
        self.cluster.transfer(1, self.sender, "1.00")
        certificate, key = self.get_path("receiver.pem"), self.get_path("receiver.key")
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=receiver", "-addext",
                        "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate],
                       check=True, capture_output=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate, key)
        receiver = self.start_receiver(tls_context=context)
        self.assert_error(self.run_delivery(receiver, 1, attempts=1), "delivery_failed", "certificate")
        self.assert_error(self.run_delivery(receiver, 2, url=receiver.url.replace("https", "ftp")), "usage_invalid")
        self.assert_error(self.run_delivery(receiver, 1, secret_file=key), "secret_file_invalid")
        self.assertEqual(self.run_delivery(receiver, receiver_ca_file=certificate)["event_count"], 1)
