"""Stateless HTTP workers pay the same keys with different bytes, while producers are killed and erased."""

import http.client
import threading
from concurrent.futures import ThreadPoolExecutor

from api_client import call_operation, make_payment, sign_transactions
from failure_case import FailureTestCase
from harness import DEFAULT_BALANCE, wait_until

TREASURY = 7
RECIPIENT = 8
WORKER_COUNT = 4
KEY_COUNT = 600
BATCH_SIZE = 20


class HttpPaymentsTest(FailureTestCase):
    def call_until_answered(self, urls, name, body, is_complete=bool, **parameters):
        """Tries `urls` in turn."""
        def try_urls():
            for url in urls:
                try:
                    status, response = call_operation(url, name, body, **parameters)
                except (OSError, http.client.HTTPException):
                    continue
                if status != 200:
                    self.assertTrue(response["retryable"], response)
                elif is_complete(response):
                    return response
            return None

        return wait_until(f"{name} is answered", try_urls)

    def run_worker(self, urls, transactions, progress):
        """Returns the hash of the transaction that paid each key."""
        hashes = []
        for offset in range(0, len(transactions), BATCH_SIZE):
            response = self.call_until_answered(
                urls, "submitBatch", {"transactions": transactions[offset:offset + BATCH_SIZE]},
                lambda response: all(row["status"] in ("final", "conflict") for row in response["results"]),
                wait="final")
            hashes += self.list_paid_hashes(response)
            progress.release()
        return hashes

    def list_paid_hashes(self, response):
        self.assertEqual({(row["status"], row.get("state")) for row in response["results"]}, {("final", "applied")})
        return [response["proofs"][row["proof_index"]]["records"][row["record_index"]]["transaction_hash"]
                for row in response["results"]]

    def test_each_key_is_paid_once_and_every_producer_finds_its_receipt(self):
        self.start_cluster(["producer.snapshot_interval_transactions=200", "producer.snapshot_sync_transactions_min=1"],
                           account_mode="ids")
        names = self.list_names("producer")
        urls = [self.cluster.get_node(name)["url"] for name in names]
        lookup = {"payments": [{"account_id": TREASURY, "key": f"invoice-{index}"} for index in range(KEY_COUNT)]}
        ids = [row["id"] for row in self.call_until_answered(urls, "getPaymentStatuses", lookup)["results"]]
        progress = threading.Semaphore(0)

        def wait_for_batches(count):
            for _ in range(count):
                wait_until("a worker finishes a batch", lambda: progress.acquire(blocking=False))

        with ThreadPoolExecutor(WORKER_COUNT) as pool:
            workers = []
            for index in range(WORKER_COUNT):
                rows = [(TREASURY, {"id": payment_id, "attempt": 0}, make_payment(RECIPIENT, 1), 10**9 + index)
                        for payment_id in ids]
                workers.append(pool.submit(self.run_worker, urls[index:] + urls[:index],
                                           sign_transactions(self.cluster, rows), progress))
            wait_for_batches(30)
            leader = self.cluster.wait_for_leader()
            self.cluster.kill_node(leader)
            wait_for_batches(30)
            self.cluster.restart_node(leader)
            self.cluster.wait_until_ready(leader)
            erased_name = next(name for name in names if name != leader)
            self.erase_node(erased_name)
            self.cluster.restart_node(erased_name)
            results = [worker.result() for worker in workers]

        self.assertEqual(len(set(results[0])), KEY_COUNT)
        self.assertEqual(results, [results[0]] * WORKER_COUNT)
        # The erased producer must give errors until it has every receipt, and never the status unknown.
        for url in urls:
            response = self.call_until_answered([url], "getPaymentStatuses", lookup)
            self.assertEqual(self.list_paid_hashes(response), results[0])
        self.assertEqual(self.cluster.export_balances()[RECIPIENT], DEFAULT_BALANCE + KEY_COUNT)
        self.assert_audit_passes(self.cluster)
