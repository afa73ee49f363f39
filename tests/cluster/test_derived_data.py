"""A producer's snapshots and index at their limits, deleted, and stalled."""

import json
import os
import shutil
from pathlib import Path
from unittest import mock

from api_client import sign_transactions
from failure_case import FailureTestCase
from harness import BIN_DIRECTORY, format_payment_path, send_http_request, wait_until

NAME = "producer-2"


class DerivedDataTest(FailureTestCase):
    def get_number(self, key, name=NAME):
        return self.cluster.fetch_node_status(name)[key]

    def get_directory(self, name):
        return Path(self.cluster.get_node(NAME)["data_directory"]) / name

    def test_snapshot_with_a_full_nonce_tree_is_downloaded(self):
        self.start_cluster(["producer.snapshot_interval_transactions=2000", "producer.snapshot_sync_transactions_min=1",
                            "producer.idle_block_interval_ms=20"], provers=1, validators=4, account_mode="legacy")
        url = self.cluster.get_node("producer-0")["url"] + "/v1/transactions/batch?wait=final"

        def is_batch_applied(transactions):
            code, answer = send_http_request(url, json.dumps({"transactions": transactions}))
            return code == 200 and all((row["status"], row.get("outcome")) == ("final", "applied")
                                       for row in answer["results"])

        # Each cancellation uses two pages, so the tree reaches its limit of 65,536 leaves.
        rows = [(1, nonce, {"kind": "cancel_nonces", "last_nonce": str(nonce + 1)})
                for nonce in range(511, 2**25, 1024)]
        for start in range(0, len(rows), 4096):
            transactions = sign_transactions(self.cluster, rows[start:start + 4096])
            wait_until("the cancellations are final", lambda batch=transactions: is_batch_applied(batch))
        height = self.get_number("finalized_height", "producer-0")
        wait_until("every snapshot has the tree",
                   lambda: all(status["snapshot_height"] > height for status in self.list_statuses("producer")))
        # Without the first block, replay cannot replace the download.
        for node in self.cluster.list_nodes("producer"):
            with min(Path(node["data_directory"]).glob("blocks/*/*.blocks")).open("r+b") as file:
                file.seek(128)
                file.write(bytes(128))
        self.erase_node(NAME)
        self.cluster.restart_node(NAME)
        wait_until("a snapshot is loaded", lambda: self.get_number("snapshot_syncs_total"))
        self.assertEqual(self.get_number("banned_recovery_sources"), 0)

    def test_snapshot_height_survives_a_restart(self):
        self.start_cluster(["producer.snapshot_interval_transactions=4000"], provers=1, validators=4)
        while not self.get_number("snapshot_height"):
            self.cluster.run_command("bench", rate=500, seconds=1)
        height = self.get_number("snapshot_height")
        self.cluster.kill_node(NAME)
        self.cluster.restart_node(NAME)
        self.cluster.wait_until_ready(NAME)
        self.assertGreaterEqual(self.get_number("snapshot_height"), height)

    def test_deleted_snapshots_and_index_are_rebuilt(self):
        self.start_cluster(["producer.snapshot_interval_transactions=1000", "producer.idle_block_interval_ms=20"],
                           provers=1, validators=4)
        payment = self.assert_payment_applies(self.cluster)
        snapshot_directory = self.get_directory("snapshots")
        wait_until("a snapshot exists", lambda: self.get_number("snapshot_height"))
        for name in ("snapshots", "index"):
            shutil.rmtree(self.get_directory(name).rename(self.get_directory("deleted")))
        wait_until("a snapshot exists again", lambda: list(snapshot_directory.glob("*.snapshot")))
        wait_until("the index is discarded", lambda: self.get_number("index_discards_total"))
        url = self.cluster.get_node(NAME)["url"] + format_payment_path(payment)
        wait_until("the payment is indexed", lambda: send_http_request(url)[1].get("height") == payment["height"])
        lines = Path(self.cluster.get_node(NAME)["log_file"]).read_text().splitlines()
        records = [json.loads(line) for line in lines if "outcome index" in line]
        self.assertIn(("warning", NAME), [(record["level"], record["node"]) for record in records])

    def test_producer_with_a_stalled_index_is_not_ready(self):
        self.start_cluster(["producer.block_interval_ms=3", "producer.snapshot_interval_transactions=1000",
                            "proof_profile.merged_child_cpu_us=1"], provers=1, validators=4)
        self.cluster.kill_node(NAME)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                             PROOFLEDGER_SYNC_STALL_NAME="stall"):
            self.cluster.restart_node(NAME)
        self.cluster.wait_until_ready(NAME)
        trigger_file = self.get_directory("index") / "stall"
        trigger_file.touch()

        def is_stall_reported():
            # The index takes another 1,024 blocks into memory before it waits for the disk.
            self.cluster.run_command("bench", rate=400, seconds=2)
            status = self.cluster.fetch_node_status(NAME)
            return status["finalized_height"] > status["indexed_height"] + 100 and not status["ready"]

        try:
            wait_until("the producer lags and is not ready", is_stall_reported)
        finally:
            trigger_file.unlink()
        self.cluster.wait_until_ready(NAME)
