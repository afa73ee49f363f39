#!/usr/bin/env python3
"""Upgrades clusters that version 0.1.0, 0.2.0 or 0.2.1 writes under load.

PROOFLEDGER_OLD_BIN_DIRECTORY has its programs, and PROOFLEDGER_OLD_SDK_DIRECTORY its built SDK.
"""

import json
import os
import shutil
import signal
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from api_client import make_transfer, sign_transactions
from harness import DEFAULT_BALANCE, ClusterTestCase, is_process_running, send_http_request, wait_until, write_csv
from import_case import import_wallet, write_payout_arguments
from payout_case import Row, start_payout
from sdk_worker import BATCH_SIZE, SdkWorker, count_funded_keys, export_store
from test_retention import SETTINGS

# The background load uses the wallets below LOAD_WALLET_COUNT.
LOAD_WALLET_COUNT = 100
RECIPIENT = 199
CONFLICT_RECIPIENT = 198
SDK_WALLET = 130
GAP_TRANSFER_COUNT = 3000
PAYOUT_ROW_COUNTS = {120: 500, 121: 500, 122: 500, 123: 20_000}
# Arguments: the genesis file, a holder's URL, and the number of outcomes whose receipts the SDK must verify.
STREAM_VERIFIER = f"""
import {{ Client }} from "{Path(__file__).resolve().parents[2]}/sdk/dist/src/index.js";
let [genesisFile, url, remainingCount] = process.argv.slice(1);
const client = await Client.fromGenesisFile(genesisFile, {{ urls: [url] }});
for await (const _ of client.streamOutcomes({{ verify: true, follow: false }}))
  if (--remainingCount === 0) process.exit(0);
process.exit(1);
"""


def post_json(url, value):
    return send_http_request(url, json.dumps(value))


def read_stream(url, last_height):
    """Returns each outcome up to `last_height`, with the header and the record of its receipt."""
    entries, cursor = [], "1-0"
    while int(cursor.partition("-")[0]) <= last_height:
        status, page = send_http_request(f"{url}/v1/outcomes?cursor={cursor}&receipts=true&timeout_ms=1000")
        assert status == 200, page
        for index, outcome in enumerate(page["outcomes"]):
            row = page["receipts"]["results"][index]
            proof = page["receipts"]["proofs"][row["proof_index"]]
            entries.append((outcome, proof["finality"]["headers"][0], proof["records"][row["record_index"]]))
        cursor = page["next_cursor"]
    return [entry for entry in entries if entry[0]["height"] <= last_height]


def make_payout_rows(sender):
    return [Row(f"INV-{index}", 150 + index % 40, 1, f"INV-{index}") for index in range(PAYOUT_ROW_COUNTS[sender])]


class UpgradeCheck(ClusterTestCase):
    def submit_to_all(self, transactions, query):
        """Sends a share to each producer at once, so that admission cannot see the gaps that the others add."""
        urls = [f"{node['url']}/v1/transactions/batch?{query}" for node in self.cluster.list_nodes("producer")]
        batches = [{"transactions": transactions[index::len(urls)]} for index in range(len(urls))]
        with ThreadPoolExecutor() as pool:
            return [row for _, body in pool.map(post_json, urls, batches) for row in body.get("results", [])]

    def submit_gaps(self, sender):
        rows = [(sender, 2 * index + 1, make_transfer(RECIPIENT, 1)) for index in range(GAP_TRANSFER_COUNT)]
        self.gap_transactions[sender] = sign_transactions(self.cluster, rows)
        self.submit_to_all(self.gap_transactions[sender], "wait=final&timeout_ms=2000")

    def start_old_payout(self, sender):
        rows = [(row.recipient, "0.01", row.reference) for row in make_payout_rows(sender)]
        file = write_csv(self.get_path(f"payout-{sender}.csv"), ["recipient", "amount", "reference"], rows)
        options = {"from": sender, **({"name": "Jan-2027"} if sender == 121 else {})}
        return self.cluster.start_command("payout", file, **options)

    def fetch_status(self, name="producer-4"):
        return self.cluster.fetch_node_status(name)

    def write_pruned_history(self):
        cluster = self.cluster
        self.submit_gaps(110)
        audit = cluster.run_command("audit")
        skipped_count = audit["transaction_count"] - len(read_stream(self.archive_url, audit["finalized_height"]))
        print(f"{skipped_count} transfers of wallet 110 were skipped")
        # Only the rules of version 0.1.0 skip them. Later versions are recognized by their voting records' markers.
        self.assertEqual(skipped_count > 0, not (cluster.directory / "data/validator-0/voting-sequence").exists())
        for sender in (120, 121):
            self.start_old_payout(sender).wait_for_json()
        cluster.run_command("wallet", "cancel-nonces", wallet=113, first=5, last=500)
        payout_height = self.fetch_status()["finalized_height"]
        self.load = cluster.start_command("bench", rate=500, seconds=280, wallets=LOAD_WALLET_COUNT)
        self.old_worker = SdkWorker(cluster, SDK_WALLET, 100_000, Path(os.environ["PROOFLEDGER_OLD_SDK_DIRECTORY"]),
                                    self.get_path("sdk-store"))
        cluster.run_command("cluster", "add", "validator")
        for node in cluster.list_nodes("producer"):
            wait_until(f"{node['name']} has pruned the payouts",
                       lambda: self.fetch_status(node["name"])["pruned_height"] > payout_height)
        cluster.run_command("cluster", "remove", "validator-3")
        self.start_old_payout(122).wait_for_json()
        self.submit_gaps(111)

    def save_receipts(self):
        self.old_height = self.fetch_status()["finalized_height"]
        self.old_entries = read_stream(self.archive_url, self.old_height)
        cancellation = next(entry for entry in self.old_entries if entry[0]["sender"] == 113)
        for outcome, _, _ in [cancellation, *self.old_entries[::len(self.old_entries) // 40]]:
            sender, nonce = outcome["sender"], outcome["nonce"]
            path = self.get_path(f"receipt-{sender}-{nonce}.json")
            self.cluster.run_command("wallet", "status", wallet=sender, nonce=nonce, receipt=path)
            self.receipts[path] = outcome

    def stop_with_unproven_tail(self, is_killed):
        cluster = self.cluster
        payout = self.start_old_payout(123)
        wait_until("the payout has a final row", lambda: send_http_request(
            f"{self.archive_url}/v1/transactions/123/{2**63 + 2**32 + 1}")[1].get("status") == "final", 0.005)
        payout.process.kill()
        self.backup_height = self.fetch_status()["finalized_height"]
        cluster.run_command("backup", node="producer-4", output=self.get_path("backup"))
        key_count = len(self.old_worker.read_results())
        wait_until("the SDK has paid keys that the backup lacks",
                   lambda: len(self.old_worker.read_results()) > key_count + 3 * BATCH_SIZE)
        for node in cluster.list_nodes("prover"):
            cluster.send_signal(node["name"], signal.SIGKILL if is_killed else signal.SIGTERM)
        self.submit_gaps(112)
        self.old_worker.process.kill()
        status = self.fetch_status()
        print(f"stopping at the final height {status['finalized_height']}, executed {status['executed_height']}")
        self.assertGreater(status["executed_height"], status["finalized_height"])
        self.old_height = status["finalized_height"]
        self.old_entries = read_stream(self.archive_url, self.old_height)
        if is_killed:
            for node in cluster.list_nodes():
                if node["role"] != "prover":
                    cluster.send_signal(node["name"], signal.SIGKILL)
            wait_until("all nodes have exited",
                       lambda: not any(is_process_running(node["pid"]) for node in cluster.list_nodes()))
        else:
            cluster.stop()
        self.load.process.kill()

    def check_receipts(self):
        for node in self.cluster.list_nodes("archive"):
            self.cluster.wait_until_ready(node["name"])
            for old, new in zip(self.old_entries, read_stream(node["url"], self.old_height), strict=True):
                # The time of a block of version 0.1.0 may be an estimate, which has bounds.
                time_ms = old[0]["time_ms"]
                self.assertLessEqual(new[0].pop("earliest_time_ms", time_ms), time_ms)
                self.assertGreaterEqual(new[0].pop("latest_time_ms", time_ms), time_ms)
                # Earlier versions list no postings.
                new[0].pop("postings", None)
                self.assertEqual(old, new)
        subprocess.run(["node", "--input-type=module", "--eval", STREAM_VERIFIER, self.cluster.genesis_file,
                        self.archive_url, str(len(self.old_entries))], check=True)
        for path, outcome in self.receipts.items():
            # The stream has the outcome of a cancellation, and the commands that of the nonce which it cancels.
            expected = "cancelled" if outcome["operation"]["kind"] == "cancel_nonces" else outcome["outcome"]
            exit_code = 0 if expected in ("applied", "unchanged") else 1
            self.assertEqual(self.cluster.verify_receipt(path, expected_exit_code=exit_code)["outcome"], expected)
            status = self.cluster.run_command("wallet", "status", wallet=outcome["sender"], nonce=outcome["nonce"])
            self.assertEqual((status["height"], status["outcome"]), (outcome["height"], expected))

    def check_nonces(self):
        used_nonces = [(outcome["sender"], outcome["nonce"]) for outcome, _, _ in self.old_entries]
        used_nonces += [(113, nonce) for nonce in range(6, 501)]
        conflicts = [(*key, make_transfer(CONFLICT_RECIPIENT, 1)) for key in used_nonces]
        for offset in range(0, len(conflicts), 4000):
            batch = sign_transactions(self.cluster, conflicts[offset:offset + 4000])
            rows = self.submit_to_all(batch, "wait=final")
            self.assertEqual(len(rows), len(batch))
            self.assertLessEqual({row.get("code", row["status"]) for row in rows}, {"conflict", "pruned"})
        for transactions in self.gap_transactions.values():
            def count_used_nonces():
                rows = self.submit_to_all(transactions, "wait=final")
                return sum(row["status"] == "final" or row.get("code") == "pruned" for row in rows)

            wait_until("the skipped transfers are final", lambda: count_used_nonces() == GAP_TRANSFER_COUNT)

    def import_payouts(self):
        for sender in PAYOUT_ROW_COUNTS:
            self.assert_error(self.start_old_payout(sender).wait_for_json(2), "usage_invalid")
            self.assert_error(start_payout(self.cluster, sender, [Row("INV-0", 150, 1, "INV-0")], name="keyed")
                              .wait_for_json(1), "import_required")
            self.cluster.run_command("wallet", "import", wallet=sender,
                                     **write_payout_arguments(self.cluster, {1: make_payout_rows(sender)}))

    def check_payouts_and_balances(self, unfinished_sender=None):
        for sender in PAYOUT_ROW_COUNTS:
            report = start_payout(self.cluster, sender, make_payout_rows(sender), "keyed", resume=True).wait_for_json()
            self.assertEqual(report["is_already_paid"], sender != unfinished_sender)
            self.assertGreater(report["previously_paid_row_count"], 0)
        balances = self.cluster.export_balances()
        debits = {**PAYOUT_ROW_COUNTS, **dict.fromkeys(self.gap_transactions, GAP_TRANSFER_COUNT),
                  CONFLICT_RECIPIENT: 0}
        self.assertEqual({wallet: DEFAULT_BALANCE - balances[wallet] for wallet in debits}, debits)

    def import_sdk_store(self):
        keys_file = export_store(self.get_path("sdk-store"), SDK_WALLET, self.get_path("keys.csv"))
        print(import_wallet(self.cluster, SDK_WALLET, keys=keys_file, accept_untagged=True))

    def check_sdk_keys(self):
        """Pays every old key again, including those that were in flight, and some new ones."""
        old_results = self.old_worker.read_results()
        key_count = max(old_results) + 3 * BATCH_SIZE
        worker = SdkWorker(self.cluster, SDK_WALLET, key_count)
        self.assertEqual(worker.process.wait(), 0)
        new_results = worker.read_results()
        for index, old in old_results.items():
            if int(old["receipt"]["proof"]["finality"]["headers"][0]["height"]) > self.old_height:
                continue
            if old["outcome"] == "applied":
                self.assertEqual(new_results[index]["receipt"]["transaction"], old["receipt"]["transaction"])
            self.assertEqual(new_results[index]["outcome"], "applied" if old["outcome"] == "applied" else "cancelled")
        self.assertEqual(DEFAULT_BALANCE - self.cluster.export_balances()[SDK_WALLET], count_funded_keys(key_count))

    def replace_disk(self, name, has_backup):
        shutil.rmtree(self.cluster.get_node(name)["data_directory"])
        if has_backup:
            self.cluster.run_command("restore", self.get_path("backup"), node=name)

    def restore_old_backup(self):
        for node in self.cluster.list_nodes():
            self.replace_disk(node["name"], has_backup=node["role"] in ("producer", "archive"))
        self.cluster.run_command("cluster", "recover", allow_payments=True, accept="witnesses_missing",
                                 placeholder_count=0)
        self.old_height = self.backup_height
        self.old_entries = [entry for entry in self.old_entries if entry[0]["height"] <= self.backup_height]

    def check_upgrade(self, is_killed, is_restored=False):
        self.gap_transactions, self.receipts = {}, {}
        with mock.patch("harness.BIN_DIRECTORY", Path(os.environ["PROOFLEDGER_OLD_BIN_DIRECTORY"])):
            cluster = self.cluster = self.workspace.start_cluster(archives=4, validators=4, wallets=200, set=SETTINGS)
            self.archive_url = cluster.get_node("producer-4")["url"]
            self.write_pruned_history()
            self.save_receipts()
            self.stop_with_unproven_tail(is_killed)
        print(f"upgrading {len(self.old_entries)} outcomes")
        if is_restored:
            self.restore_old_backup()
        else:
            cluster.start()
        self.check_receipts()
        self.check_nonces()
        self.import_sdk_store()
        self.check_sdk_keys()
        self.import_payouts()
        self.check_payouts_and_balances(unfinished_sender=123)

        cluster.run_command("salt-accounts", **{"from": 0})
        for name in ("producer-1", "producer-5"):
            cluster.kill_node(name)
            self.replace_disk(name, has_backup=name == "producer-5" and is_killed)
            cluster.restart_node(name)
            cluster.wait_until_ready(name)
        self.check_receipts()
        self.check_nonces()
        self.check_sdk_keys()
        self.check_payouts_and_balances()
        print(self.assert_audit_passes(cluster))

    def test_upgrade_after_clean_stop(self):
        self.check_upgrade(is_killed=False)

    def test_upgrade_after_kill(self):
        self.check_upgrade(is_killed=True)

    def test_restore_of_an_old_backup(self):
        self.check_upgrade(is_killed=True, is_restored=True)


if __name__ == "__main__":
    unittest.main()
