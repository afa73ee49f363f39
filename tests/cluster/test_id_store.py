"""Payment ids in pages on disk survive kills, erased disks, backups, and corrupt or unreadable pages."""

import json
import os
import random
import shutil
import signal
from pathlib import Path

from api_client import make_payment, sign_transactions
from harness import ClusterTestCase, flip_bit, send_http_request, wait_until
from test_backup_disk_faults import inject_unreadable_page

HOLDER = "producer-2"
SENDER = 5
RECIPIENT = 6
SETTINGS = ["producer.snapshot_interval_transactions=1000", "producer.snapshot_sync_transactions_min=1",
            "producer.id_buffer_mib=0", "producer.id_cache_mib=0", "producer.idle_block_interval_ms=100",
            "producer.scrub_interval_ms=500", "consensus.leader_timeout_ms=3000", "consensus.progress_timeout_ms=3000"]


def force_snapshot_download(cluster, holder_name):
    """Erases a holder, and returns once it has loaded a snapshot. No holder has an intact first block afterwards."""
    cluster.kill_node(holder_name)
    shutil.rmtree(cluster.get_node(holder_name)["data_directory"])
    # Without the first block, replay cannot replace the download. A running holder could repair it from the next.
    others = [node for node in cluster.list_nodes("producer") if node["name"] != holder_name]
    for node in others:
        cluster.send_signal(node["name"], signal.SIGSTOP)
    for node in others:
        flip_bit(min(Path(node["data_directory"]).glob("blocks/*/*.blocks")), 160)
    for node in others:
        cluster.send_signal(node["name"], signal.SIGCONT)
    cluster.restart_node(holder_name)
    wait_until("a snapshot is loaded", lambda: cluster.fetch_node_status(holder_name)["snapshot_syncs_total"])


class IdStoreTest(ClusterTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1, account_mode="ids", set=SETTINGS)
        self.holder_names = [node["name"] for node in self.cluster.list_nodes("producer")]
        self.initial_balances = self.cluster.export_balances()
        self.random = random.Random(1)
        self.heights_by_id = {}
        for _ in range(3):
            self.pay_new_ids()
        self.wait_for_pages()

    def get_number(self, key, name=HOLDER):
        return self.cluster.fetch_node_status(name)[key]

    def get_data_directory(self, name=HOLDER):
        return Path(self.cluster.get_node(name)["data_directory"])

    def list_page_files(self, name=HOLDER):
        return list(self.get_data_directory(name).glob("snapshots/*.pages"))

    def find_newest_page_file(self):
        """No page of it has been replaced."""
        return max(self.list_page_files(), key=lambda path: path.stat().st_mtime_ns)

    def submit_ids(self, ids, amount, name):
        """Returns the rows once each has a receipt."""
        rows = [(SENDER, {"id": payment_id, "attempt": 0}, make_payment(RECIPIENT, amount)) for payment_id in ids]
        body = json.dumps({"transactions": sign_transactions(self.cluster, rows)})

        def fetch_final_rows():
            code, answer = send_http_request(self.cluster.get_node(name)["url"] + "/v1/transactions/batch?wait=final",
                                             body)
            return code == 200 and all("height" in row and row["status"] != "pending"
                                       for row in answer["results"]) and answer["results"]

        return wait_until("every row is final", fetch_final_rows)

    def pay_new_ids(self, name="producer-0"):
        ids = ["00" * 4 + self.random.randbytes(20).hex() + "00" * 4 for _ in range(1000)]
        rows = self.submit_ids(ids, 1, name)
        self.assertEqual({row["outcome"] for row in rows}, {"applied"})
        self.heights_by_id |= {payment_id: int(row["height"]) for payment_id, row in zip(ids, rows)}

    def wait_for_pages(self):
        height = max(self.heights_by_id.values())
        wait_until("every holder has a snapshot with all ids",
                   lambda: all(self.get_number("snapshot_height", name) >= height for name in self.holder_names))
        self.assertGreaterEqual(self.get_number("id_page_bytes"), 40 * len(self.heights_by_id))

    def assert_repeated_ids_conflict(self):
        """Pays new ids through HOLDER, and repeats all ids there with another amount."""
        self.cluster.wait_until_ready(HOLDER)
        self.pay_new_ids(HOLDER)
        rows = self.submit_ids(self.heights_by_id, 2, HOLDER)
        self.assertEqual([(row["status"], int(row["height"])) for row in rows],
                         [("conflict", height) for height in self.heights_by_id.values()])

    def assert_each_id_is_paid_once(self):
        self.assert_repeated_ids_conflict()
        self.assertEqual(self.cluster.export_balances()[RECIPIENT] - self.initial_balances[RECIPIENT],
                         len(self.heights_by_id))
        self.assert_audit_passes(self.cluster)

    def wait_for_replaced_state(self):
        wait_until("the holder has replaced its state", lambda: self.get_number("id_store_failures_total"))

    def test_killed_holders_continue_from_their_snapshots(self):
        self.pay_new_ids()
        for name in self.holder_names:
            self.cluster.kill_node(name)
        for name in self.holder_names:
            self.cluster.restart_node(name)
        self.assert_each_id_is_paid_once()
        self.assertNotIn("skipping the snapshot", (self.cluster.directory / f"logs/{HOLDER}.log").read_text())

    def test_erased_holder_downloads_the_ids(self):
        force_snapshot_download(self.cluster, HOLDER)
        self.assertGreaterEqual(self.get_number("id_page_bytes"), 40 * len(self.heights_by_id))
        self.assert_repeated_ids_conflict()

    def test_backup_restores_the_pages(self):
        report = self.cluster.run_command("backup", node=HOLDER, output=self.get_path("backup"))
        self.assertTrue(report["complete"], report)
        self.assertGreaterEqual(report["snapshot_height"], max(self.heights_by_id.values()))
        self.pay_new_ids()
        self.cluster.kill_node(HOLDER)
        shutil.rmtree(self.get_data_directory())
        self.cluster.run_command("restore", self.get_path("backup"), node=HOLDER)
        self.cluster.restart_node(HOLDER)
        self.assert_each_id_is_paid_once()
        log_text = (self.cluster.directory / f"logs/{HOLDER}.log").read_text()
        self.assertIn(f"accounts at height {report['snapshot_height']};", log_text)

    def test_backup_reports_a_corrupt_or_missing_page_file(self):
        self.cluster.kill_node(HOLDER)
        for index, damage_file in enumerate((lambda path: os.truncate(path, 1), Path.unlink)):
            for path in self.list_page_files():
                damage_file(path)
            report = self.cluster.run_command("backup", node=HOLDER, output=self.get_path(f"damaged-{index}"))
            self.assertFalse(report["complete"])
            self.assertEqual({Path(path).suffix for path in report["corrupt_files"]}, {".snapshot"})

    def test_corrupt_page_is_replaced_without_a_restart(self):
        pid = self.cluster.get_node(HOLDER)["pid"]
        flip_bit(self.find_newest_page_file(), 0)
        self.wait_for_replaced_state()
        self.assert_each_id_is_paid_once()
        self.assertEqual(self.cluster.get_node(HOLDER)["pid"], pid)

    def test_unreadable_page_is_replaced(self):
        self.cluster.kill_node(HOLDER)
        fault_link = self.get_path("bad-inode")
        os.link(self.find_newest_page_file(), fault_link)
        with inject_unreadable_page(fault_link, 0):
            self.cluster.restart_node(HOLDER)
        self.wait_for_replaced_state()
        self.assert_each_id_is_paid_once()
