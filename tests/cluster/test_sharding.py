"""Nine producers keep eight copies of an old segment. Copies are counted from the block files."""

import sys
from pathlib import Path

from failure_case import FailureTestCase
from harness import format_payment_path, send_http_request, wait_until
from test_diagnose import wait_for_diagnosis

sys.path.append(str(Path(__file__).parents[2] / "bench"))
from block_files import read_ordering_ids  # noqa: E402

SEGMENT_HEIGHT_COUNT = 1024


class ShardingTest(FailureTestCase):
    def wait_for_omitting_holder(self):
        """Returns the name of the producer that has deleted the first segment."""
        def find_holder():
            for node in nodes:
                has_segment = any(Path(node["data_directory"]).glob(f"blocks/*/{1:020}.blocks"))
                if not has_segment and self.cluster.fetch_node_status(node["name"])["omitted_blocks"] > 0:
                    return node["name"]
            return None

        nodes = self.cluster.list_nodes("producer")
        return wait_until("a producer has deleted the first segment", find_holder)

    def count_copies(self, ordering_ids):
        holdings = [read_ordering_ids(node["data_directory"]) for node in self.cluster.list_nodes("producer")]
        return {sum(ordering_id in holding for holding in holdings) for ordering_id in ordering_ids}

    def test_old_blocks_keep_eight_copies_and_every_holder_serves_them(self):
        self.start_cluster(["producer.unsharded_block_count=1", "producer.snapshot_interval_transactions=2000",
                            "producer.snapshot_sync_transactions_min=1", "producer.block_interval_ms=1",
                            "producer.idle_block_interval_ms=50"], producers=9, provers=1, validators=4)
        payment = self.assert_payment_applies(self.cluster)
        self.assertLessEqual(payment["height"], SEGMENT_HEIGHT_COUNT)
        while self.cluster.fetch_node_status("validator-0")["finalized_height"] <= SEGMENT_HEIGHT_COUNT:
            self.start_load(200, 3, waits_for_finality=False)
            self.finish_load()
        name = self.wait_for_omitting_holder()
        url = self.cluster.get_node("validator-0")["url"]
        ordering_ids = [send_http_request(f"{url}/v1/blocks/{height}")[1]["ordering_id"]
                        for height in range(1, SEGMENT_HEIGHT_COUNT + 1)]
        self.assertEqual(self.count_copies(ordering_ids), {8})

        for erased_name in (name, self.get_successor(name)):
            self.erase_node(erased_name)
            self.cluster.restart_node(erased_name)
            self.cluster.wait_until_ready(erased_name)
            self.assertEqual(self.wait_for_omitting_holder(), name)
            self.assertEqual(self.count_copies(ordering_ids), {8})

        for node in self.cluster.list_nodes("producer"):
            _, transaction = send_http_request(node["url"] + format_payment_path(payment))
            self.assertEqual((transaction["status"], transaction["height"]), ("final", payment["height"]))
        self.assertGreater(self.cluster.fetch_node_status(name)["remote_reads_total"], 0)
        backup = self.cluster.run_command("backup", node=name, output=self.get_path("backup"))
        self.assertGreater(backup["missing_block_segments"], 0)
        wait_for_diagnosis("healthy", [], cluster=self.cluster.directory)
        self.assert_audit_passes(self.cluster)
