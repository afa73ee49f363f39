"""Load through a membership change, backups, the replacement of every disk, a kill of all nodes and a restore."""

import http.client
import itertools
import json
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from api_client import make_transfer, sign_transactions
from failure_case import FailureTestCase
from harness import DEFAULT_BALANCE, send_http_request, wait_until

SENDERS = range(10, 30)
RECIPIENT = 5
BATCH_COUNT = 2500
REQUEST_ROW_COUNT_MAX = 2000


def try_post_rows(url, rows):
    """Returns the results, or an empty list if the producer is down or not ready."""
    try:
        status_code, body = send_http_request(url, json.dumps({"transactions": rows}))
    except (OSError, http.client.HTTPException):
        return []
    return body["results"] if status_code == 200 else []


class DisasterSequenceTest(FailureTestCase):
    def run_load(self, transactions, urls):
        """Submits one batch after another, to each producer in turn, until each of its rows is final."""
        for offset in range(0, len(transactions), len(SENDERS)):
            rows = transactions[offset:offset + len(SENDERS)]
            while rows and not self.abort_event.wait(0.1):
                results = try_post_rows(next(urls) + "/v1/transactions/batch?timeout_ms=2000", rows)
                for row, result in zip(rows, results):
                    self.assertIn(result["status"], ("final", "pending", "unknown", "refused"))
                    if result["status"] == "final":
                        self.assertEqual(result["outcome"], "applied")
                        self.final_heights[row["sender"], row["nonce"]] = result["height"]
                rows = [row for row in rows if (row["sender"], row["nonce"]) not in self.final_heights]
            if self.stop_event.is_set() or self.abort_event.is_set():
                return
        self.fail(f"the load ended after BATCH_COUNT = {BATCH_COUNT} batches")

    def wait_for_receipts(self):
        count = len(self.final_heights) + 3 * len(SENDERS)
        wait_until("the load has more receipts", lambda: self.load.done() or len(self.final_heights) >= count)
        if self.load.done():
            self.load.result()

    def kill_all_nodes(self):
        for node in self.cluster.list_nodes():
            self.cluster.send_signal(node["name"], signal.SIGSTOP)
        for node in self.cluster.list_nodes():
            self.cluster.kill_node(node["name"])

    def run_sequence(self):
        cluster = self.cluster
        self.wait_for_receipts()
        cluster.run_command("cluster", "add", "producer")
        holder_names = self.list_names("producer")
        self.wait_for_receipts()
        old_backup = self.get_path("old-backup")
        self.assertTrue(cluster.run_command("backup", node=holder_names[-1], output=old_backup)["ok"])

        for name in holder_names + self.list_names("validator"):
            self.erase_node(name)
            cluster.restart_node(name)
            cluster.wait_until_ready(name)
            if name not in holder_names:
                wait_until(f"{name} votes", lambda: cluster.fetch_node_status(name)["votes_total"])
            self.wait_for_receipts()

        self.kill_all_nodes()
        cluster.start(timeout=280)
        self.wait_for_receipts()

        # Four of the six holders had each block with a receipt, so any three have all of them.
        self.kill_all_nodes()
        backups = dict.fromkeys(holder_names, old_backup)
        for name in holder_names[:3]:
            backups[name] = self.get_path(f"backup-{name}")
            cluster.run_command("backup", node=name, output=backups[name])
        for node in cluster.list_nodes():
            shutil.rmtree(node["data_directory"])
        for name, backup in backups.items():
            cluster.run_command("restore", backup, node=name)
        cluster.run_command("cluster", "recover", allow_payments=True, accept="witnesses_missing", survey_seconds=200)
        self.wait_for_receipts()

    def assert_serves_all_receipts(self, name):
        url = self.cluster.get_node(name)["url"]
        keys = list(self.final_heights)
        for offset in range(0, len(keys), REQUEST_ROW_COUNT_MAX):
            page = keys[offset:offset + REQUEST_ROW_COUNT_MAX]
            rows = [{"sender": sender, "nonce": nonce} for sender, nonce in page]
            results = wait_until(f"{name} answers", lambda: try_post_rows(url + "/v1/transactions/status", rows))
            self.assertEqual([(result["status"], result.get("height")) for result in results],
                             [("final", self.final_heights[key]) for key in page], name)
        for sender, nonce in (keys[0], keys[len(keys) // 2], keys[-1]):
            receipt_file = self.get_path("receipt.json")
            receipt_file.unlink(missing_ok=True)
            self.cluster.run_command("wallet", "status", wallet=sender, nonce=nonce, receipt=receipt_file)
            self.assertEqual(self.cluster.verify_receipt(receipt_file)["height"], self.final_heights[sender, nonce])

    def test_every_receipt_survives(self):
        self.start_cluster(["producer.snapshot_interval_transactions=500", "producer.snapshot_sync_transactions_min=1"],
                           producers=5, provers=2, validators=4, account_mode="legacy")
        rows = [(sender, nonce, make_transfer(RECIPIENT, 1)) for nonce in range(BATCH_COUNT) for sender in SENDERS]
        transactions = [transaction for offset in range(0, len(rows), REQUEST_ROW_COUNT_MAX)
                        for transaction in sign_transactions(self.cluster, rows[offset:offset + REQUEST_ROW_COUNT_MAX])]
        urls = itertools.cycle([node["url"] for node in self.cluster.list_nodes("producer")])
        self.final_heights = {}
        self.stop_event, self.abort_event = threading.Event(), threading.Event()
        with ThreadPoolExecutor() as executor:
            self.load = executor.submit(self.run_load, transactions, urls)
            try:
                self.run_sequence()
                self.stop_event.set()
                wait_until("the last batch is final", self.load.done)
            finally:
                self.abort_event.set()
            self.load.result()
        for name in self.list_names("producer"):
            self.cluster.wait_until_ready(name)
            self.assert_serves_all_receipts(name)
        self.assertEqual(self.cluster.export_balances()[RECIPIENT], DEFAULT_BALANCE + len(self.final_heights))
        self.assert_audit_passes(self.cluster)
