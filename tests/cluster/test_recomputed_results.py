"""Results that only the producers can recompute, from an old snapshot, after all holders lost the first blocks."""

import shutil
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from api_client import call_operation
from harness import TIMEOUT_SECONDS, ClusterTestCase, wait_until
from known_failure import expect_known_failure
from test_retention import SETTINGS

SEGMENT_HEIGHT_COUNT = 1024
PRUNING_TIMEOUT_SECONDS = 10


def list_paths(nodes, pattern):
    return [path for node in nodes for path in Path(node["data_directory"]).glob(pattern)]


def is_listening(node):
    url = urlsplit(node["url"])
    with socket.socket() as connection:
        return connection.connect_ex((url.hostname, url.port)) == 0


class RecomputedResultsTest(ClusterTestCase):
    def fetch_minimum(self, nodes, name):
        return min(self.cluster.fetch_node_status(node["name"])[name] for node in nodes)

    def run_load_until_snapshot(self, nodes, height, rate):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while self.fetch_minimum(nodes, "snapshot_height") <= height:
            self.assertLess(time.monotonic(), deadline, f"no snapshot above height {height}")
            self.cluster.run_command("bench", rate=rate, seconds=1)

    def start_backfill_from_old_snapshot(self):
        """Returns a payment that the archives have skipped, above the oldest snapshot of each producer."""
        self.cluster = cluster = self.workspace.start_cluster(producers=3, archives=4, validators=4, set=SETTINGS)
        self.producers = cluster.list_nodes("producer")
        holders = self.producers + cluster.list_nodes("archive")
        self.run_load_until_snapshot(self.producers, SEGMENT_HEIGHT_COUNT, rate=1000)
        snapshot_paths = [max(list_paths([node], "snapshots/*.snapshot")) for node in self.producers]
        old_snapshots = {path: path.read_bytes() for path in snapshot_paths}
        payment = self.assert_payment_applies(cluster)
        self.run_load_until_snapshot(holders, payment["height"], rate=2000)
        wait_until("the producers have pruned", lambda: self.fetch_minimum(self.producers, "pruned_height") > 0)
        cluster.stop()
        for path in list_paths(holders, "snapshots/*.snapshot"):
            if int(path.stem) < payment["height"]:
                path.unlink()
        for path in list_paths(holders, "blocks/*/*0000000001.*"):
            path.unlink()
        for path in list_paths(holders, "index"):
            shutil.rmtree(path)
        cluster.start(no_wait=True)
        for node in holders:
            cluster.wait_until_ready(node["name"])

        cluster.stop()
        for path, content in old_snapshots.items():
            path.write_bytes(content)
        for path in list_paths(self.producers, "index"):
            shutil.rmtree(path)
        cluster.start(no_wait=True)
        # Readiness would wait for the end of the backfill.
        wait_until("the holders answer", lambda: all(map(is_listening, holders)))
        return payment

    def wait_until_indexed(self, payment):
        def is_indexed(node):
            _, answer = call_operation(node["url"], "getPayment", account=1, key=payment["idempotency_key"])
            return answer.get("height") == payment["height"]

        wait_until("the producers have the receipt", lambda: all(map(is_indexed, self.producers)))

    def test_new_snapshot_keeps_the_one_that_a_backfill_needs(self):
        payment = self.start_backfill_from_old_snapshot()
        self.cluster.run_command("bench", rate=4000, seconds=3)
        self.wait_until_indexed(payment)

    def test_pruning_continues_after_archives_skipped_reproducible_results(self):
        self.wait_until_indexed(self.start_backfill_from_old_snapshot())
        initial_height = self.fetch_minimum(self.producers, "pruned_height")
        self.run_load_until_snapshot(self.producers, initial_height + SEGMENT_HEIGHT_COUNT + 16, rate=1000)
        time.sleep(PRUNING_TIMEOUT_SECONDS)
        pruned_height = self.fetch_minimum(self.producers, "pruned_height")
        with expect_known_failure("archives never fetch skipped results, so the producers stop pruning"):
            self.assertGreater(pruned_height, initial_height)
