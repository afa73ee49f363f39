"""A payout that keeps running while the cluster is restored from backups that lack some of its rows."""

import contextlib
import functools
import shutil
import signal

from api_client import make_transfer, sign_transactions
from deal_case import post_transaction
from harness import DEFAULT_BALANCE, TIMEOUT_SECONDS, ClusterTestCase, poll_until, run_command, wait_until, write_csv
from payout_case import (LOG_FIRST_NONCE, ROW_FIRST_NONCE, block_after_comparison, fetch_executed_nonces,
                         interrupt_command, kill_command, pause_finality, wait_for_final_status)

ROW_COUNT = 1500
SENDER = 1
RECIPIENT = 2


class PayoutRestoreTest(ClusterTestCase):
    def start_payout(self, cluster, row_indexes=range(ROW_COUNT), sender=SENDER, **options):
        file = write_csv(self.get_path("payout.csv"), ["recipient", "amount", "reference"],
                         [(RECIPIENT, "0.01", f"INV-{index}") for index in row_indexes])
        return cluster.start_command("payout", file, "--from", sender, name="january", **options)

    def count_paid_rows(self, cluster):
        return cluster.export_balances()[RECIPIENT] - DEFAULT_BALANCE

    def issue_token(self, cluster):
        token_file = self.get_path(f"{self.id()}.token")
        cluster.run_command("token", "issue", accounts="all", submissions_per_second=20, output=token_file)
        return token_file

    def create_backups(self, cluster):
        cluster.stop()
        backups = {node["name"]: self.get_path(f"{self.id()}-{node['name']}")
                   for node in cluster.list_nodes("producer")}
        for name, path in backups.items():
            cluster.run_command("backup", node=name, output=path)
        cluster.start()
        return backups

    def restore_cluster(self, cluster, backups):
        for node in cluster.list_nodes("producer") + cluster.list_nodes("validator"):
            shutil.rmtree(node["data_directory"])
        for name, path in backups.items():
            cluster.run_command("restore", path, node=name)
        cluster.start(no_wait=True)
        cluster.run_command("cluster", "recover", accept="witnesses_missing", survey_seconds=5)

    def run_through_restore(self, cluster):
        token_file = self.issue_token(cluster)
        backups = self.create_backups(cluster)
        command = self.start_payout(cluster, token_file=token_file, timeout=TIMEOUT_SECONDS - 10)
        wait_until("100 rows are paid", lambda: self.count_paid_rows(cluster) >= 100)
        command.process.send_signal(signal.SIGSTOP)
        try:
            self.assertLess(len(fetch_executed_nonces(cluster, SENDER)), ROW_COUNT)
            cluster.stop()
        finally:
            command.process.send_signal(signal.SIGCONT)
        self.restore_cluster(cluster, backups)
        report = command.wait_for_json(1)
        self.assert_error(report, "chain_mismatch", "restore")
        self.assertEqual(report["outcomes"], {"unknown": ROW_COUNT})

    def test_loss_of_the_entry_fails_the_run(self):
        cluster = self.workspace.start_cluster(validators=4)
        self.run_through_restore(cluster)
        row_nonces = [nonce for nonce in fetch_executed_nonces(cluster, SENDER) if nonce >= ROW_FIRST_NONCE]
        self.start_payout(cluster).wait_for_json(0)
        self.assertEqual(self.count_paid_rows(cluster), ROW_COUNT)
        self.assertEqual(len(row_nonces), 0)

    def test_loss_of_rows_after_the_entry_fails_the_run(self):
        cluster = self.workspace.start_cluster(validators=4)
        interrupt_command(cluster, SENDER, lambda: self.start_payout(cluster))
        self.run_through_restore(cluster)
        self.start_payout(cluster).wait_for_json(0)
        self.assertEqual(self.count_paid_rows(cluster), ROW_COUNT)

    def test_lost_row_whose_nonce_is_used_again_fails_the_run(self):
        cluster = self.workspace.start_cluster(validators=4)
        interrupt_command(cluster, SENDER, lambda: self.start_payout(cluster))
        token_file = self.issue_token(cluster)
        backups = self.create_backups(cluster)
        command = self.start_payout(cluster, token_file=token_file, timeout=TIMEOUT_SECONDS - 10)
        lost_nonce = min(wait_until("a row has executed", lambda: [
            nonce for nonce in fetch_executed_nonces(cluster, SENDER) if nonce >= ROW_FIRST_NONCE]))
        expected_count = len(fetch_executed_nonces(cluster, SENDER)) + 100
        wait_until("100 more rows are paid", lambda: self.count_paid_rows(cluster) >= expected_count)
        command.process.send_signal(signal.SIGSTOP)
        try:
            cluster.transfer(3, 4, "0.01")
            lost_height = int(cluster.get_status()["finalized_height"])
            cluster.stop()
            self.restore_cluster(cluster, backups)
            cluster.run_command("wallet", "cancel-nonces", wallet=SENDER, first=lost_nonce, last=lost_nonce)
            self.assert_error(self.start_payout(cluster).wait_for_json(1), "rows_failed")
            while int(cluster.get_status()["finalized_height"]) <= lost_height:
                cluster.transfer(3, 4, "0.01")
        finally:
            command.process.send_signal(signal.SIGCONT)
        self.assert_error(command.wait_for_json(1), "chain_mismatch", "restore")
        self.assertEqual(self.count_paid_rows(cluster), ROW_COUNT - 1)

    def test_run_whose_key_rotation_is_lost_reports_no_paid_row(self):
        cluster = self.workspace.start_cluster(validators=4)
        token_file = self.issue_token(cluster)
        backups = self.create_backups(cluster)
        key_file = self.get_path("rotated.key")
        run_command("key", "create", key_file)
        cluster.run_command("key", "rotate", wallet=SENDER, new_key_file=key_file)
        command = self.start_payout(cluster, token_file=token_file, key_file=key_file, timeout=TIMEOUT_SECONDS - 10)
        wait_until("200 rows are paid", lambda: self.count_paid_rows(cluster) >= 200)
        cluster.stop()
        self.restore_cluster(cluster, backups)
        # The transfers raise the restored chain to the height of the lost receipts.
        wait_until("the run has ended", lambda: cluster.transfer(3, 4, "0.01") and command.process.poll() is not None)
        self.assertEqual(command.wait_for_json(1)["outcomes"], {"unknown": ROW_COUNT})
        self.assertEqual(self.count_paid_rows(cluster), 0)

    def test_outage_without_a_restore_keeps_the_receipts(self):
        cluster = self.workspace.start_cluster(validators=4)
        command = self.start_payout(cluster, token_file=self.issue_token(cluster), timeout=10)
        wait_until("200 rows are paid", lambda: self.count_paid_rows(cluster) >= 200)
        cluster.stop()
        report = command.wait_for_json(1)
        self.assertGreater(report["paid_row_count"], 0)
        cluster.start()
        self.assertLessEqual(report["paid_row_count"], self.count_paid_rows(cluster))

    def test_run_without_an_entry_pays_no_row_after_skip_paid(self):
        cluster = self.workspace.start_cluster(validators=4)
        command = self.suspend_through_restore(cluster)
        self.execute_row_without_entry(cluster)
        try:
            self.cancel_most_row_nonces(cluster)
            self.start_payout(cluster, skip_paid=True, allow_repeats=True).wait_for_json(0)
        finally:
            command.process.send_signal(signal.SIGCONT)
        wait_until("the run has ended", lambda: cluster.transfer(3, 4, "0.01") and command.process.poll() is not None)
        self.assert_error(command.wait_for_json(1), "chain_mismatch", "restore")
        self.assertEqual(self.count_paid_rows(cluster), ROW_COUNT)

    def start_other_payout(self, cluster, row_count):
        file = write_csv(self.get_path("suppliers.csv"), ["recipient", "amount", "reference"],
                         [(5, "0.02", f"P-{index}") for index in range(row_count)])
        return cluster.start_command("payout", file, "--from", SENDER, name="suppliers", timeout=TIMEOUT_SECONDS - 10)

    def suspend_through_restore(self, cluster, send_lost_transactions=lambda: None):
        """Returns a run under SIGSTOP. The restore has lost its entry and the effects of `send_lost_transactions`."""
        token_file = self.issue_token(cluster)
        backups = self.create_backups(cluster)
        send_lost_transactions()
        command = self.start_payout(cluster, token_file=token_file, timeout=TIMEOUT_SECONDS - 10)
        self.addCleanup(command.process.kill)
        wait_until("a row is paid", lambda: self.count_paid_rows(cluster) > 0)
        command.process.send_signal(signal.SIGSTOP)
        cluster.stop()
        self.restore_cluster(cluster, backups)
        return command

    def execute_row_without_entry(self, cluster):
        """Submits one row of the lost batch, as a run of version 0.2.0 would, and returns that row's index."""
        row_index = 100
        nonce = ROW_FIRST_NONCE + row_index
        operation = make_transfer(RECIPIENT, 1) | {"reference": f"INV-{row_index}".encode().ljust(16, b"\0").hex()}
        post_transaction(cluster, *sign_transactions(cluster, [(SENDER, nonce, operation)]))
        wait_for_final_status(cluster, SENDER, nonce)
        return row_index

    def cancel_most_row_nonces(self, cluster):
        """Leaves at most 49 nonces of the last 50 rows unused, so that a new batch cannot overlap them."""
        last_nonce = ROW_FIRST_NONCE + ROW_COUNT - 1
        for first, last in ((ROW_FIRST_NONCE, last_nonce - 50), (last_nonce, last_nonce)):
            cluster.run_command("wallet", "cancel-nonces", wallet=SENDER, first=first, last=last)

    def count_payments_after_resume(self, cluster, command):
        """Resumes `command` until it pays a row or ends, and returns the number of rows that it has paid since."""
        initial_count = self.count_paid_rows(cluster)
        command.process.send_signal(signal.SIGCONT)
        wait_until("the run has paid a row or ended", lambda: cluster.transfer(3, 4, "0.01") and (
            command.process.poll() is not None or self.count_paid_rows(cluster) > initial_count))
        kill_command(command)
        # A row that the run sent just before its end may still be pending.
        cluster.transfer(3, 4, "0.01")
        return self.count_paid_rows(cluster) - initial_count

    def test_repetition_after_the_loss_of_an_earlier_payout_pays_no_row_twice(self):
        cluster = self.workspace.start_cluster(validators=4)
        command = self.suspend_through_restore(
            cluster, lambda: self.start_other_payout(cluster, ROW_COUNT).wait_for_json(0))
        self.start_payout(cluster).wait_for_json(0)
        self.assertEqual(self.count_paid_rows(cluster), ROW_COUNT)
        duplicate_count = self.count_payments_after_resume(cluster, command)
        self.assertEqual(duplicate_count, 0)

    def test_repetition_after_the_loss_of_the_funding_pays_no_row_twice(self):
        cluster = self.workspace.start_cluster(validators=4)
        cluster.transfer(SENDER, 6, str(DEFAULT_BALANCE // 100))
        command = self.suspend_through_restore(cluster, lambda: cluster.transfer(6, SENDER, "100"))
        self.execute_row_without_entry(cluster)
        self.cancel_most_row_nonces(cluster)
        cluster.transfer(7, SENDER, "100")
        self.start_payout(cluster, skip_paid=True).wait_for_json(0)
        self.assertEqual(self.count_paid_rows(cluster), ROW_COUNT)
        duplicate_count = self.count_payments_after_resume(cluster, command)
        self.assertEqual(duplicate_count, 0)

    def test_skip_paid_with_a_shorter_file_pays_no_row_twice(self):
        cluster = self.workspace.start_cluster(validators=4)
        command = self.suspend_through_restore(cluster)
        paid_index = self.execute_row_without_entry(cluster)
        self.cancel_most_row_nonces(cluster)
        row_indexes = sorted({paid_index, *range(ROW_COUNT - 50, ROW_COUNT)})
        self.start_payout(cluster, row_indexes, skip_paid=True, allow_repeats=True).wait_for_json(0)
        duplicate_count = self.count_payments_after_resume(cluster, command)
        self.assertEqual(duplicate_count, 0)

    def test_skip_paid_cancels_no_row_of_a_concurrent_payout(self):
        cluster = self.workspace.start_cluster(validators=4)
        first_run = self.suspend_through_restore(cluster)
        self.execute_row_without_entry(cluster)
        kill_command(first_run)
        cluster.transfer(3, 4, "0.01")
        with contextlib.ExitStack() as stack:
            with block_after_comparison(cluster, SENDER, functools.partial(
                    self.start_payout, cluster, skip_paid=True, allow_repeats=True,
                    timeout=TIMEOUT_SECONDS - 10)) as repetition:
                self.addCleanup(kill_command, repetition)
                stack.enter_context(pause_finality(cluster))
                other_run = self.start_other_payout(cluster, 1)
                wait_until("the entry is pending", lambda: LOG_FIRST_NONCE in fetch_executed_nonces(cluster, SENDER))
            # Only a cancellation uses the nonce after the lost batch.
            poll_until(lambda: ROW_FIRST_NONCE + ROW_COUNT in fetch_executed_nonces(cluster, SENDER), 60)
        outcomes = other_run.wait_for_result()["outcomes"]
        self.assertEqual(outcomes, {"applied": 1})

    def test_entry_is_not_sent_to_a_chain_that_has_lost_its_predecessor(self):
        cluster = self.workspace.start_cluster(validators=4)
        backups = self.create_backups(cluster)
        self.start_other_payout(cluster, ROW_COUNT).wait_for_json(0)
        with pause_finality(cluster):
            command = self.start_payout(cluster, timeout=TIMEOUT_SECONDS - 10)
            self.addCleanup(command.process.kill)
            wait_until("the entry is pending", lambda: LOG_FIRST_NONCE + 1 in fetch_executed_nonces(cluster, SENDER))
            for node in cluster.list_nodes("producer"):
                cluster.send_signal(node["name"], signal.SIGKILL)
        cluster.stop()
        self.restore_cluster(cluster, backups)
        wait_until("the run has ended", lambda: cluster.transfer(3, 4, "0.01") and command.process.poll() is not None)
        self.assertEqual(len(fetch_executed_nonces(cluster, SENDER)), 0)
        self.assert_error(command.wait_for_json(1), "chain_mismatch", "restore")

    def suspend_before_first_receipt(self, cluster, **options):
        """Returns a run under SIGSTOP. The restore has lost the blocks that it compared, but none of its receipts."""
        backups = self.create_backups(cluster)
        for _ in range(20):
            cluster.transfer(3, 4, "0.01")
        used_nonces = fetch_executed_nonces(cluster, SENDER)
        with pause_finality(cluster):
            command = self.start_payout(cluster, range(5), timeout=TIMEOUT_SECONDS - 10, **options)
            self.addCleanup(command.process.kill)
            wait_until("the entry is pending", lambda: fetch_executed_nonces(cluster, SENDER) != used_nonces)
            command.process.send_signal(signal.SIGSTOP)
            for node in cluster.list_nodes("producer"):
                cluster.send_signal(node["name"], signal.SIGKILL)
        cluster.stop()
        self.restore_cluster(cluster, backups)
        return command

    def resume_above_lost_height(self, cluster, command):
        for _ in range(30):
            cluster.transfer(3, 4, "0.01")
        command.process.send_signal(signal.SIGCONT)
        wait_until("the run has ended", lambda: command.process.poll() is not None)

    def assert_transfer_after_restore_is_not_repeated(self, cluster, **options):
        command = self.suspend_before_first_receipt(cluster, **options)
        cluster.transfer(SENDER, RECIPIENT, "0.01", reference="INV-0")
        self.resume_above_lost_height(cluster, command)
        self.assertEqual(self.count_paid_rows(cluster), 1)
        self.assert_error(command.wait_for_json(1), "chain_mismatch", "restore")
        self.assert_error(self.start_payout(cluster, range(5), **options).wait_for_json(1), "payout_similar")

    def test_first_payout_detects_the_loss_of_its_compared_blocks(self):
        self.assert_transfer_after_restore_is_not_repeated(self.workspace.start_cluster(validators=4))

    def test_later_payout_detects_the_loss_of_its_compared_blocks(self):
        cluster = self.workspace.start_cluster(validators=4)
        self.start_other_payout(cluster, 3).wait_for_json(0)
        self.assert_transfer_after_restore_is_not_repeated(cluster)

    def test_payout_with_a_checkpoint_detects_the_loss_of_its_compared_blocks(self):
        cluster = self.workspace.start_cluster(validators=4)
        self.start_other_payout(cluster, 3).wait_for_json(0)
        cluster.run_command("cluster", "add", "validator")
        cluster.transfer(3, 4, "0.01")
        self.assert_transfer_after_restore_is_not_repeated(
            cluster, checkpoint=self.assert_audit_passes(cluster)["checkpoint"])

    def test_run_caches_no_cosigned_legs_of_a_lost_chain(self):
        cluster = self.workspace.start_cluster(validators=4)
        command = self.suspend_before_first_receipt(cluster)
        legs = write_csv(self.get_path("legs.csv"), ["sender", "recipient", "amount"],
                         [(0, 8, "1.00"), (SENDER, 5, "0.02")])
        cluster.run_command("transfer", legs=legs, reference="P-0")
        self.resume_above_lost_height(cluster, command)
        kill_command(command)
        self.assert_error(self.start_other_payout(cluster, 1).wait_for_json(1), "payout_similar", "cosigned")

    def test_run_continues_after_a_restore_that_loses_nothing(self):
        cluster = self.workspace.start_cluster(validators=4)
        command = self.start_payout(cluster, token_file=self.issue_token(cluster), timeout=TIMEOUT_SECONDS - 10)
        self.addCleanup(command.process.kill)
        wait_until("a row is paid", lambda: self.count_paid_rows(cluster) > 0)
        command.process.send_signal(signal.SIGSTOP)
        backups = self.create_backups(cluster)
        cluster.stop()
        self.restore_cluster(cluster, backups)
        self.assertLess(self.count_paid_rows(cluster), ROW_COUNT)
        command.process.send_signal(signal.SIGCONT)
        self.assertEqual(command.wait_for_json(0)["outcomes"], {"applied": ROW_COUNT})
        self.assertEqual(self.count_paid_rows(cluster), ROW_COUNT)

    def test_run_whose_wallet_is_lost_reports_no_paid_row(self):
        cluster = self.workspace.start_cluster(validators=4)
        token_file = self.issue_token(cluster)
        backups = self.create_backups(cluster)
        key_file = self.get_path("owner.key")
        run_command("key", "create", key_file)
        sender = cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file)["wallet"]
        cluster.transfer(5, sender, "100")
        command = self.start_payout(cluster, sender=sender, token_file=token_file, key_file=key_file,
                                    timeout=TIMEOUT_SECONDS - 10)
        wait_until("200 rows are paid", lambda: self.count_paid_rows(cluster) >= 200)
        cluster.stop()
        self.restore_cluster(cluster, backups)
        paid_row_count = command.wait_for_json(1)["paid_row_count"]
        self.assertEqual(self.count_paid_rows(cluster), 0)
        self.assertEqual(paid_row_count, 0)
