"""`wallet import` on a chain with a block that no holder has, and with a producer down."""

from harness import write_csv
from import_case import try_import
from known_failure import expect_known_failure
from lost_block_case import LostBlockCase


class ImportLostHistoryTest(LostBlockCase):
    def test_missing_history_is_refused(self):
        cluster = self.workspace.start_cluster(producers=5, validators=4, account_mode="legacy",
                                               set="producer.snapshot_interval_transactions=1000")
        lost_height = cluster.transfer(10, 12, "1.00", nonce=0)["height"]
        cluster.transfer(11, 12, "1.00", nonce=0)
        self.lose_block(cluster, lost_height)
        options = {"keys": write_csv(self.get_path("keys.csv"), ["key", "nonce"], [["order", 0]]), "timeout": 10}
        refusal = try_import(cluster, 11, **options)
        self.assert_error(refusal, "unavailable", "--cosigned-from-height")
        self.assertEqual(refusal["mode"], "legacy")

        options["cosigned_from_height"] = lost_height + 1
        refusal = try_import(cluster, 10, **options)
        self.assertEqual((refusal["ok"], refusal["mode"]), (False, "legacy"))
        with expect_known_failure("a wallet that sent a transaction of a lost block cannot be imported"):
            self.assertTrue(refusal["ok"])
        cluster.kill_node("producer-0")
        report = cluster.run_command("wallet", "import", wallet=11, **options | {"timeout": 60})
        self.assertEqual((report["mode"], report["paid_key_count"]), ("ids", 1))
