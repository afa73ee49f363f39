"""Payouts on a chain whose first block is lost."""

import re
import shutil
from pathlib import Path

from harness import ClusterTestCase, flip_bit, write_csv
from known_failure import expect_known_failure


class PayoutLostHistoryTest(ClusterTestCase):
    def lose_first_block(self, cluster):
        load_file = write_csv(self.get_path("load.csv"), ["recipient", "amount"], 5000 * [(3, "0.01")])
        for sender in 1, 2:
            cluster.run_command("payout", load_file, "--from", sender)
        cluster.stop()
        for node in cluster.list_nodes("producer"):
            flip_bit(min(Path(node["data_directory"]).glob("blocks/*/*.blocks")), 200)
        cluster.start()
        # A holder keeps its index of the block until its disk is replaced.
        for node in cluster.list_nodes("producer"):
            cluster.kill_node(node["name"])
            shutil.rmtree(node["data_directory"])
            cluster.restart_node(node["name"])
            cluster.wait_until_ready(node["name"])

    def test_lost_block_disables_only_the_comparison_with_cosigned_legs(self):
        cluster = self.workspace.start_cluster(producers=5, validators=4,
                                               set="producer.snapshot_interval_transactions=1000")
        self.lose_first_block(cluster)
        cluster.transfer(50, 10, "5.00", reference="INV-1")
        file = write_csv(self.get_path("rows.csv"), ["recipient", "amount", "reference"],
                         [(10, "5.00", "INV-1"), (11, "6.00", "INV-2")])
        arguments = "payout", file, "--from", 50
        error = cluster.run_command(*arguments, expected_exit_code=1)["error"]
        with expect_known_failure("nothing shows that a lost block has no leg that the wallet cosigned"):
            self.assertEqual(error["code"], "payout_similar")
        self.assertIn("--cosigned-from-height", error["message"])
        arguments += "--cosigned-from-height", int(re.search(r"height \d+ to (\d+)", error["message"])[1]) + 1
        self.assert_error(cluster.run_command(*arguments, expected_exit_code=1), "payout_similar", "INV-1")
        report = cluster.run_command(*arguments, skip_paid=True)
        self.assertEqual((report["previously_paid_row_count"], report["paid_row_count"]), (1, 2))
