"""A payout that keeps running while the cluster is restored from backups that lack some of its rows."""

import shutil
import signal

from harness import DEFAULT_BALANCE, ClusterTestCase, run_command, wait_until
from payout_case import Row, fetch_executed_balances, issue_token, kill_command, pause_finality, read_csv, start_payout

ROW_COUNT = 1500
SENDER = 1
RECIPIENT = 2
ROWS = [Row(f"INV-{index}", RECIPIENT, 1, f"INV-{index}") for index in range(ROW_COUNT)]


class PayoutRestoreTest(ClusterTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(validators=4, account_mode="ids")
        self.token_file = issue_token(self.cluster, "slow", submissions_per_second=20)

    def start_payout(self, rows=ROWS, sender=SENDER, **options):
        command = start_payout(self.cluster, sender, rows, **options)
        self.addCleanup(command.process.kill)
        return command

    def start_slow_payout(self, paid_count_min=200, **options):
        command = self.start_payout(token_file=self.token_file, **options)
        wait_until(f"{paid_count_min} rows are paid", lambda: self.count_paid_rows() >= paid_count_min)
        return command

    def count_paid_rows(self):
        return self.cluster.export_balances()[RECIPIENT] - DEFAULT_BALANCE

    def create_backups(self):
        cluster = self.cluster
        cluster.stop()
        backups = {node["name"]: self.get_path(f"{self.id()}-{node['name']}")
                   for node in cluster.list_nodes("producer")}
        for name, path in backups.items():
            cluster.run_command("backup", node=name, output=path)
        cluster.start()
        return backups

    def restore_cluster(self, backups):
        cluster = self.cluster
        cluster.stop()
        for node in cluster.list_nodes("producer") + cluster.list_nodes("validator"):
            shutil.rmtree(node["data_directory"])
        for name, path in backups.items():
            cluster.run_command("restore", path, node=name)
        cluster.start(no_wait=True)
        cluster.run_command("cluster", "recover", allow_payments=True, accept="witnesses_missing", survey_seconds=5)

    def suspend_through_restore(self, send_lost_transactions=lambda: None):
        """Returns a run under SIGSTOP. The restore has lost its rows and the effects of `send_lost_transactions`."""
        backups = self.create_backups()
        send_lost_transactions()
        command = self.start_slow_payout(self.count_paid_rows() + 100)
        command.process.send_signal(signal.SIGSTOP)
        self.assertLess(self.count_paid_rows(), ROW_COUNT)
        self.restore_cluster(backups)
        return command

    def finish_run(self, command):
        """The transfers raise the restored chain to the height of the lost receipts."""
        command.process.send_signal(signal.SIGCONT)
        wait_until("the run has ended",
                   lambda: self.cluster.transfer(3, 4, "0.01") and command.process.poll() is not None)
        # A row that the run sent just before its end may still be pending.
        self.cluster.transfer(3, 4, "0.01")
        return command.wait_for_json(1)

    def assert_loss_is_reported(self, command, row_count=ROW_COUNT):
        report = self.finish_run(command)
        self.assert_error(report, "chain_mismatch", "repeat")
        self.assertEqual(report["outcomes"], {"unknown": row_count})

    def test_loss_of_all_rows_fails_the_run(self):
        self.assert_loss_is_reported(self.suspend_through_restore())
        self.assertEqual(self.count_paid_rows(), 0)
        self.assertEqual({row["outcome"] for row in read_csv(self.get_path(f"payout-{SENDER}.results"))}, {"unknown"})
        self.start_payout().wait_for_json()
        self.assertEqual(self.count_paid_rows(), ROW_COUNT)
        self.assert_audit_passes(self.cluster)

    def test_run_that_reconnects_during_the_restore_pays_no_further_row(self):
        backups = self.create_backups()
        command = self.start_slow_payout(100)
        command.process.send_signal(signal.SIGSTOP)
        self.assertLess(self.count_paid_rows(), ROW_COUNT)
        self.cluster.stop()
        command.process.send_signal(signal.SIGCONT)
        self.restore_cluster(backups)
        # No transfer raises the restored chain before the run ends.
        report = command.wait_for_json(1)
        self.assert_error(report, "chain_mismatch", "repeat")
        self.assertEqual(report["outcomes"], {"unknown": ROW_COUNT})
        self.cluster.transfer(3, 4, "0.01")
        self.assertEqual(self.count_paid_rows(), 0)

    def test_loss_of_the_rows_of_a_continued_run_fails_it(self):
        kill_command(self.start_slow_payout())
        self.assert_loss_is_reported(self.suspend_through_restore())
        self.assertGreaterEqual(self.start_payout().wait_for_json()["previously_paid_row_count"], 200)
        self.assertEqual(self.count_paid_rows(), ROW_COUNT)

    def test_finished_payout_that_a_restore_lost_is_paid_again_once(self):
        backups = self.create_backups()
        self.start_payout().wait_for_json()
        self.restore_cluster(backups)
        self.assertEqual(self.count_paid_rows(), 0)
        for is_repeat in False, True:
            self.assertEqual(self.start_payout().wait_for_json()["is_already_paid"], is_repeat)
        self.assertEqual(self.count_paid_rows(), ROW_COUNT)

    def test_lost_cancellation_stops_the_repetition_until_it_is_repeated(self):
        backups = self.create_backups()
        self.cluster.run_command("wallet", "cancel", wallet=SENDER, idempotency_key=ROWS[0].key)
        self.assert_error(self.start_payout(ROWS[:3], resume=True).wait_for_json(1), "rows_failed")
        self.restore_cluster(backups)
        self.assert_error(self.start_payout(ROWS[:3], retry_failed=True).wait_for_json(1), "outcome_lost", ROWS[0].key)
        self.assertEqual(self.count_paid_rows(), 0)
        self.cluster.run_command("wallet", "cancel", wallet=SENDER, idempotency_key=ROWS[0].key)
        self.assertEqual(self.start_payout(ROWS[:3]).wait_for_json(1)["outcomes"], {"applied": 2, "cancelled": 1})
        self.assertEqual(self.count_paid_rows(), 2)

    def test_lost_row_whose_id_is_cancelled_fails_the_run(self):
        command = self.suspend_through_restore()
        self.cluster.run_command("wallet", "cancel", wallet=SENDER, idempotency_key=ROWS[0].key)
        self.assert_error(self.start_payout().wait_for_json(1), "rows_failed")
        for _ in range(100):
            self.cluster.transfer(3, 4, "0.01")
        self.assert_loss_is_reported(command)
        self.assertEqual(self.count_paid_rows(), ROW_COUNT - 1)

    def test_repetition_after_the_loss_of_the_funding_pays_no_row_twice(self):
        self.cluster.transfer(SENDER, 6, str(DEFAULT_BALANCE // 100))
        command = self.suspend_through_restore(lambda: self.cluster.transfer(6, SENDER, "100"))
        self.cluster.transfer(7, SENDER, "100")
        self.cluster.transfer(SENDER, RECIPIENT, "0.01", reference=ROWS[100].reference, idempotency_key=ROWS[100].key)
        self.start_payout(ROWS[-50:], name="shorter").wait_for_json()
        self.start_payout().wait_for_json()
        self.assertEqual(self.count_paid_rows(), ROW_COUNT)
        self.assert_loss_is_reported(command)
        self.assertEqual(self.count_paid_rows(), ROW_COUNT)

    def test_run_whose_key_rotation_is_lost_reports_no_paid_row(self):
        backups = self.create_backups()
        key_file = self.get_path("rotated.key")
        self.cluster.run_command("key", "rotate", wallet=SENDER, new_key_file=key_file)
        command = self.start_slow_payout(key_file=key_file)
        self.restore_cluster(backups)
        self.assertEqual(self.finish_run(command)["outcomes"], {"unknown": ROW_COUNT})
        self.assertEqual(self.count_paid_rows(), 0)

    def test_run_whose_wallet_is_lost_reports_no_paid_row(self):
        backups = self.create_backups()
        key_file = self.get_path("owner.key")
        run_command("key", "create", key_file)
        sender = self.cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file)["wallet"]
        self.cluster.transfer(5, sender, "100")
        command = self.start_slow_payout(sender=sender, key_file=key_file)
        self.restore_cluster(backups)
        self.assertEqual(command.wait_for_json(1)["paid_row_count"], 0)
        self.assertEqual(self.count_paid_rows(), 0)

    def test_outage_without_a_restore_keeps_the_receipts(self):
        command = self.start_slow_payout(timeout=10)
        self.cluster.stop()
        report = command.wait_for_json(1)
        self.assertGreater(report["paid_row_count"], 0)
        self.cluster.start()
        self.assertLessEqual(report["paid_row_count"], self.count_paid_rows())

    def test_run_continues_after_a_restore_that_loses_nothing(self):
        command = self.start_slow_payout(1)
        command.process.send_signal(signal.SIGSTOP)
        self.restore_cluster(self.create_backups())
        self.assertLess(self.count_paid_rows(), ROW_COUNT)
        command.process.send_signal(signal.SIGCONT)
        self.assertEqual(command.wait_for_json()["outcomes"], {"applied": ROW_COUNT})
        self.assertEqual(self.count_paid_rows(), ROW_COUNT)

    def test_run_detects_the_loss_of_a_row_that_it_has_only_looked_up(self):
        self.assert_loss_of_a_looked_up_row_is_reported()

    def test_run_with_a_checkpoint_detects_the_loss_of_a_row_that_it_has_only_looked_up(self):
        self.cluster.run_command("cluster", "add", "validator")
        self.cluster.transfer(3, 4, "0.01")
        self.assert_loss_of_a_looked_up_row_is_reported(checkpoint=self.assert_audit_passes(self.cluster)["checkpoint"])

    def assert_loss_of_a_looked_up_row_is_reported(self, **options):
        backups = self.create_backups()
        self.start_payout(ROWS[:3]).wait_for_json()
        with pause_finality(self.cluster):
            command = self.start_payout(ROWS[:5], **options)
            wait_until("the rows are pending",
                       lambda: min(fetch_executed_balances(self.cluster, SENDER)) == DEFAULT_BALANCE - 5)
            command.process.send_signal(signal.SIGSTOP)
            for node in self.cluster.list_nodes("producer"):
                self.cluster.send_signal(node["name"], signal.SIGKILL)
        self.restore_cluster(backups)
        self.cluster.transfer(SENDER, RECIPIENT, "0.01", reference=ROWS[4].reference, idempotency_key=ROWS[4].key)
        for _ in range(30):
            self.cluster.transfer(3, 4, "0.01")
        self.assert_loss_is_reported(command, 5)
        self.start_payout(ROWS[:5]).wait_for_json()
        self.assertEqual(self.count_paid_rows(), 5)
