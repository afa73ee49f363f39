"""Each row is paid exactly once despite kills, concurrent runs and other payments from the wallet."""

import contextlib
import os
import random
import signal
import subprocess
import time

from harness import DEFAULT_BALANCE
from payout_case import (FIRST_WINDOW_ROW_COUNT, PayoutTestCase, Row, format_amount, kill_command, make_rows, read_csv)

KILL_COUNT = int(os.environ.get("PROOFLEDGER_PAYOUT_KILL_COUNT", 12))
LARGE_ROW_COUNT = FIRST_WINDOW_ROW_COUNT + 616
THREE_ROWS = [Row("a", 1, 500, "a"), Row("b", 2, 5000, "b"), Row("c", 3, 100, "c")]


class PayoutFaultTest(PayoutTestCase):
    def test_runs_killed_at_random_points_pay_each_row_once(self):
        seed = random.randrange(2**32)
        generator = random.Random(seed)
        paid_rows = []
        for index in range(0, KILL_COUNT, 4):
            rows, probe = make_rows(2000, prefix=f"file{index}"), Row(f"probe-{index}", 1, 1)
            start_time = time.monotonic()
            self.run_payout([probe], name=probe.key)
            run_seconds = time.monotonic() - start_time
            # Some runs are on machines without the results of the others.
            options = {"resume": True} if index % 8 else {}
            for run_index in range(4):
                command = self.start_payout(rows, name=f"{index}-{run_index if options else 0}", **options)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    command.process.wait(generator.uniform(0, run_seconds))
                kill_command(command)
            report = self.run_payout(rows, name=f"{index}-0", **options)
            self.assertEqual(report["paid_row_count"], len(rows), f"seed {seed}")
            paid_rows += rows + [probe]
        self.assert_paid_exactly(paid_rows)

    def test_concurrent_runs_and_transfers_pay_each_row_once(self):
        rows, other_rows = make_rows(1500), make_rows(9, "other")
        self.register_rows(rows)
        commands = [self.start_payout(rows) for _ in range(3)]
        commands += [self.start_payout(rows[::-1], name="copy", resume=True),
                     self.start_payout(other_rows, name="other")]
        commands += [self.cluster.start_command("transfer", "--from", self.sender, to=1, amount="0.09")
                     for _ in range(3)]
        for command in commands:
            command.wait_for_json()
        self.assertEqual(read_csv(self.results_file)[7]["height"],
                         read_csv(self.get_path(f"copy-{self.sender}.results"))[-8]["height"])
        self.assert_paid_exactly(rows + other_rows + 3 * [Row("", 1, 9)])

    def test_concurrent_first_runs_with_one_results_file_need_no_option(self):
        rows = make_rows(1500)
        for command in [self.start_payout(rows) for _ in range(4)]:
            self.assertEqual(command.wait_for_json()["paid_row_count"], len(rows))
        self.assert_paid_exactly(rows)

    def test_concurrent_retries_make_one_attempt(self):
        with self.freeze_wallet(2):
            self.run_payout(THREE_ROWS, 1)
        for command in [self.start_payout(THREE_ROWS, retry_failed=True) for _ in range(4)]:
            command.wait_for_json()
        self.assertEqual([row["attempt"] for row in read_csv(self.results_file)], ["0", "1", "0"])
        self.assert_paid_exactly(THREE_ROWS)

    def test_failed_rows_are_paid_only_on_request(self):
        with self.freeze_wallet(2):
            self.assert_error(self.run_payout(THREE_ROWS, 1), "rows_failed", "1 of 3")
            self.assert_error(self.run_payout(THREE_ROWS, 1, retry_failed=True), "rows_failed", "1 of 3")
        self.assertEqual(self.list_outcomes(), ["applied", "recipient_frozen", "applied"])
        self.cluster.transfer(self.sender, 4, format_amount(DEFAULT_BALANCE - 1000))
        self.assert_error(self.run_payout(THREE_ROWS, 1, retry_failed=True), "insufficient_funds")
        self.cluster.transfer(4, self.sender, format_amount(DEFAULT_BALANCE - 1000))
        self.assert_error(self.run_payout(THREE_ROWS, 1), "rows_failed")
        self.assertEqual(self.run_payout(THREE_ROWS, retry_failed=True)["previously_paid_row_count"], 2)
        self.assertTrue(self.run_payout(THREE_ROWS, retry_failed=True)["is_already_paid"])
        self.assertEqual([row["attempt"] for row in read_csv(self.results_file)], ["0", "2", "0"])
        self.assert_paid_exactly(THREE_ROWS)

    def suspend_before_last_rows(self, last_rows, **options):
        """Returns a run under SIGSTOP that has looked up `last_rows` and not sent them, and its other rows."""
        rows = make_rows(FIRST_WINDOW_ROW_COUNT)
        with self.start_without_finality(rows + last_rows, **options) as command:
            command.process.send_signal(signal.SIGSTOP)
        return command, rows

    def resume_run(self, command, expected_exit_code):
        command.process.send_signal(signal.SIGCONT)
        return command.wait_for_json(expected_exit_code)

    def test_row_without_funds_is_paid_only_on_request(self):
        large_row = Row("large", 2, DEFAULT_BALANCE // 2)
        command, rows = self.suspend_before_last_rows([large_row])
        self.cluster.transfer(self.sender, 4, format_amount(large_row.amount))
        self.assert_error(self.resume_run(command, 1), "rows_failed", "1 of")
        self.assertEqual(self.list_outcomes(), len(rows) * ["applied"] + ["insufficient_funds"])
        self.cluster.transfer(4, self.sender, format_amount(large_row.amount))
        self.assert_error(self.run_payout(rows + [large_row], 1), "rows_failed")
        self.assertEqual(self.run_payout(rows + [large_row], retry_failed=True)["previously_paid_row_count"], len(rows))
        self.assert_paid_exactly(rows + [large_row])

    def test_row_is_not_paid_beside_a_transfer_that_executes_after_the_look_up(self):
        command, rows = self.suspend_before_last_rows(THREE_ROWS)
        other_payment = THREE_ROWS[1]._replace(amount=1)
        self.pay_separately(THREE_ROWS[0])
        self.pay_separately(other_payment)
        self.assert_error(self.resume_run(command, 1), "idempotency_conflict", "1 of")
        self.assertEqual(self.list_outcomes()[-3:], ["applied", "conflict", "applied"])
        self.assert_paid_exactly(rows + THREE_ROWS[::2] + [other_payment])

    def test_superseded_run_does_not_pay_a_withdrawn_row(self):
        command, rows = self.suspend_before_last_rows(THREE_ROWS)
        self.run_payout(rows + THREE_ROWS[:2], cancel_missing=True)
        self.assert_error(self.resume_run(command, 1), "rows_failed")
        self.assertEqual(self.list_outcomes()[-3:], ["applied", "applied", "cancelled"])
        self.assert_paid_exactly(rows + THREE_ROWS[:2])

    def test_retry_does_not_pay_a_row_that_is_cancelled_during_the_run(self):
        with self.freeze_wallet(2):
            self.run_payout(THREE_ROWS, 1)
        command, rows = self.suspend_before_last_rows(THREE_ROWS, retry_failed=True)
        self.run_wallet_command("cancel", idempotency_key="b")
        self.assert_error(self.resume_run(command, 1), "rows_failed")
        self.assert_paid_exactly(rows + THREE_ROWS[::2])

    def test_correction_replaces_a_failed_row_and_a_stale_copy_cannot_undo_it(self):
        corrected_rows = [THREE_ROWS[0], Row("b", 4, 4000, "b"), THREE_ROWS[2]]
        with self.freeze_wallet(2):
            self.run_payout(THREE_ROWS, 1)
        self.run_payout(THREE_ROWS, 1, name="stale", resume=True)
        self.assert_error(self.run_payout(corrected_rows, 1, retry_failed=True), "idempotency_conflict",
                          "--correct-failed")
        with self.freeze_wallet(4):
            self.assert_error(self.run_payout(corrected_rows, 1, correct_failed=True), "rows_failed")
        self.assert_error(self.run_payout(THREE_ROWS, 1, name="stale", retry_failed=True, correct_failed=True),
                          "idempotency_conflict", "another run has corrected it")
        self.run_payout(corrected_rows, retry_failed=True)
        self.assert_paid_exactly(corrected_rows)

    def test_aborted_row_is_paid_only_as_a_correction(self):
        self.register_rows(THREE_ROWS)
        self.run_wallet_command("abort", idempotency_key="b", attempt=0)
        self.assert_error(self.run_payout(THREE_ROWS, 1, retry_failed=True), "rows_failed")
        self.assertEqual(self.list_outcomes(), ["applied", "aborted", "applied"])
        self.run_payout(THREE_ROWS, correct_failed=True)
        self.assert_paid_exactly(THREE_ROWS)

    def test_file_edited_after_a_partial_run_is_refused_until_its_removed_rows_are_cancelled(self):
        rows = make_rows(LARGE_ROW_COUNT)
        with self.start_without_finality(rows) as command:
            kill_command(command)
        edited_rows = rows[:-4] + [rows[-4]._replace(amount=777), Row("corrected", 5, 12345)]
        self.assert_error(self.run_payout(edited_rows, 1), "row_missing", "3 errors")
        self.run_payout(edited_rows, cancel_missing=True)
        self.assert_error(self.run_payout(rows, 1), "idempotency_conflict")
        self.assert_paid_exactly(edited_rows)

    def test_edit_of_a_pending_row_is_not_paid(self):
        with self.start_without_finality(THREE_ROWS[:1]) as command:
            kill_command(command)
            edited_run = self.start_payout([THREE_ROWS[0]._replace(amount=501)])
            with contextlib.suppress(subprocess.TimeoutExpired):
                edited_run.process.wait(2)
        self.assert_error(edited_run.wait_for_json(1), "idempotency_conflict")
        self.assert_paid_exactly(THREE_ROWS[:1])

    def test_run_outlasts_the_death_of_the_leader(self):
        rows = make_rows(3000)
        with self.start_without_finality(rows) as command:
            leader = self.cluster.wait_for_leader()
            self.cluster.kill_node(leader)
        self.assertEqual(command.wait_for_json()["paid_row_count"], len(rows))
        self.cluster.restart_node(leader)
        self.cluster.wait_until_ready(leader)
        self.assert_paid_exactly(rows)

    def test_timeout_leaves_rows_unknown_until_the_next_run(self):
        rows = make_rows(5)
        with self.start_without_finality(rows, timeout=5) as command:
            self.assert_error(command.wait_for_json(1), "timeout", "repeat")
        self.assertEqual(self.list_outcomes(), 5 * ["unknown"])
        self.run_payout(rows)
        self.assert_paid_exactly(rows)

    def test_rows_paid_separately_are_neither_continued_nor_retried(self):
        self.register_rows(THREE_ROWS)
        self.pay_separately(THREE_ROWS[0])
        with self.freeze_wallet(2):
            self.run_payout(THREE_ROWS, 1)
        self.run_payout(THREE_ROWS[1:2], name="part", resume=True, retry_failed=True)
        self.assertTrue(self.run_payout(THREE_ROWS, retry_failed=True)["is_already_paid"])
        self.assert_paid_exactly(THREE_ROWS)

    def test_cancelled_rows_stay_unpaid_in_any_order_and_with_every_option(self):
        rows = make_rows(5)
        self.register_rows(rows)
        for row in rows[3:]:
            self.run_wallet_command("cancel", idempotency_key=row.key)
        self.assert_error(self.run_payout(rows, 1), "rows_failed")
        self.assertEqual(self.list_outcomes(), 3 * ["applied"] + 2 * ["cancelled"])
        self.assert_error(self.run_payout(rows[::-1], 1, retry_failed=True, correct_failed=True), "rows_failed")
        self.assertTrue(self.run_payout(rows[:3])["is_already_paid"])
        self.assert_paid_exactly(rows[:3])

    def test_interrupted_payout_continues_sorted_and_with_a_rotated_key(self):
        rows = make_rows(5)
        self.register_rows(rows)
        key_file = self.get_path("rotated.key")
        self.cluster.run_command("key", "rotate", wallet=self.sender, new_key_file=key_file)
        self.assert_error(self.run_payout(rows, 1), "wrong_key")
        self.run_payout(rows[::-1], key_file=key_file)
        self.assertTrue(self.run_payout(rows, key_file=key_file)["is_already_paid"])
        self.assert_paid_exactly(rows)
