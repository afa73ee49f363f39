"""Every producer's disk is replaced under load. Copies are counted from the block files."""

import shutil
import signal
import sys
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from failure_case import FailureTestCase
from harness import TIMEOUT_SECONDS, format_payment_path, send_http_request, wait_until
from test_diagnose import wait_for_diagnosis

sys.path.append(str(Path(__file__).parents[2] / "bench"))
from block_files import read_ordering_ids  # noqa: E402


def is_probe_successful(url):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=TIMEOUT_SECONDS):
            return True
    except OSError:
        return False


class DiskReplacementTest(FailureTestCase):
    def setUp(self):
        super().setUp()
        self.final_ordering_ids = []

    def update_final_ordering_ids(self):
        url = self.cluster.get_node("validator-0")["url"]
        # A validator's finalized_height omits the newest final blocks until the holders confirm them.
        final_height = self.cluster.fetch_node_status("validator-0")["last_header_height"]
        for height in range(len(self.final_ordering_ids) + 1, final_height + 1):
            _, header = send_http_request(f"{url}/v1/blocks/{height}?allow_stale=true")
            self.final_ordering_ids.append(header["ordering_id"])

    def count_fewest_copies(self, names):
        """Returns the lowest copy count of a final block on the holders `names`."""
        holdings = [read_ordering_ids(self.cluster.get_node(name)["data_directory"]) for name in names]
        return min(sum(ordering_id in holding for holding in holdings) for ordering_id in self.final_ordering_ids)

    def run_load(self, stop_event):
        while not stop_event.is_set():
            self.start_load(1000, 5, waits_for_finality=False)
            self.finish_load()

    def replace_disk(self, name):
        """Returns at the first readiness signal of the new disk."""
        other_names = [other for other in self.list_names("producer") if other != name]
        # The other holders are paused, so that the count gives their backfill no additional time.
        for other in other_names:
            self.cluster.send_signal(other, signal.SIGSTOP)
        try:
            self.erase_node(name)
            if self.final_ordering_ids:
                self.assertEqual(self.count_fewest_copies(other_names), len(other_names))
            self.update_final_ordering_ids()
            self.assertGreaterEqual(self.count_fewest_copies(other_names), 3)
        finally:
            for other in other_names:
                self.cluster.send_signal(other, signal.SIGCONT)
        self.cluster.restart_node(name)
        url = self.cluster.get_node(name)["url"]
        wait_until(f"{name} is ready", lambda: is_probe_successful(url + "/readyz"), poll_interval_seconds=0.002)

    def test_replacing_every_disk_under_load_keeps_three_copies(self):
        self.start_cluster(["producer.snapshot_interval_transactions=2000", "producer.snapshot_sync_transactions_min=1",
                            "producer.block_interval_ms=10"], producers=5, provers=2, validators=4)
        payment = self.assert_payment_applies(self.cluster)
        stop_event = threading.Event()
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self.run_load, stop_event)
            try:
                wait_until("the chain has a history", lambda: load.done() or self.cluster.fetch_node_status(
                    "producer-0")["finalized_transfers_total"] > 5500)
                for name in self.list_names("producer"):
                    self.replace_disk(name)
            finally:
                stop_event.set()
            load.result()
        self.assertEqual(self.count_fewest_copies(self.list_names("producer")), 5)
        for node in self.cluster.list_nodes("producer"):
            _, transaction = send_http_request(node["url"] + format_payment_path(payment))
            self.assertEqual((transaction["status"], transaction["height"]), ("final", payment["height"]))
        self.assert_audit_passes(self.cluster)

    def test_node_halts_when_its_data_is_deleted(self):
        self.start_cluster(provers=1, validators=4)
        directory = Path(self.cluster.get_node("producer-2")["data_directory"])
        deletions = {"directory": lambda: shutil.rmtree(directory, ignore_errors=True),
                     "block file": lambda: next(directory.glob("blocks/*/*.blocks")).unlink(),
                     "renamed directory": lambda: directory.rename(self.get_path("renamed"))}
        for description, delete_data in deletions.items():
            with self.subTest(description):
                delete_data()
                self.assert_payment_applies(self.cluster)
                _, findings = wait_for_diagnosis("degraded", ["data_deleted", "producers_down"],
                                                 cluster=self.cluster.directory)
                self.assertEqual(findings["data_deleted"]["nodes"], ["producer-2"])
                self.assertFalse(is_probe_successful(self.cluster.get_node("producer-2")["url"] + "/servingz"))
                self.update_final_ordering_ids()
                self.cluster.restart_node("producer-2")
                wait_for_diagnosis("healthy", [], cluster=self.cluster.directory)
                self.assertEqual(self.count_fewest_copies(["producer-2"]), 1)
