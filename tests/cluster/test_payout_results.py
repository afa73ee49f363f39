"""Runs that share a results file: each row is matched by its id, and no run replaces later results."""

import fcntl
import shutil
import signal
from pathlib import Path

from harness import wait_until
from iso_messages import list_fields, read_message, write_credit_transfers
from payout_case import PayoutTestCase, Row, fetch_executed_balances, pause_finality

FIXTURES = Path(__file__).resolve().parents[1] / "fixtures"
ROWS = [Row("E2E-1", 1, 500), Row("E2E-2", 2, 600), Row("E2E-3", 3, 700)]


class PayoutResultsTest(PayoutTestCase):
    def start_message(self, rows, message_id="MESSAGE-1", **options):
        """The message has one line, as most serializers write it."""
        path = write_credit_transfers(self.get_path(f"payout-{self.sender}.xml"), self.sender, rows,
                                      message_id=message_id)
        path.write_text(path.read_text().replace("\n", ""))
        self.report_file = self.get_path(f"report-{self.sender}.xml")
        command = self.cluster.start_command("payout", path, "--from", self.sender, plain_ids=True,
                                             results=self.results_file, status_report=self.report_file, **options)
        self.addCleanup(command.process.kill)
        return command

    def list_statuses(self):
        return [status for status, in list_fields(read_message(self.report_file), "TxInfAndSts", "TxSts")]

    def test_edit_of_one_transfer_affects_no_other_on_its_line(self):
        with self.freeze_wallet(2), self.freeze_wallet(3):
            self.start_message(ROWS).wait_for_json(1)
        corrected_rows = [ROWS[0], ROWS[1]._replace(recipient=4), ROWS[2]]
        output = self.start_message([ROWS[0]._replace(amount=1), *corrected_rows[1:]],
                                    correct_failed=True).wait_for_json(1)
        self.assert_error(output, "idempotency_conflict", "E2E-1")
        self.assert_error(self.start_message(corrected_rows, correct_failed=True).wait_for_json(1), "rows_failed")
        self.assertEqual(self.list_statuses(), ["ACSC", "ACSC", "RJCT"])
        self.assert_paid_exactly(corrected_rows[:2])

    def test_new_message_with_paid_ids_needs_resume(self):
        self.start_message(ROWS, "=007").wait_for_json()
        self.assertTrue(self.start_message(ROWS, "=007").wait_for_json()["is_already_paid"])
        self.report_file.unlink()
        self.assert_error(self.start_message(ROWS, "MESSAGE-2").wait_for_json(1), "resume_required", "another MsgId")
        self.assertFalse(self.report_file.exists())
        self.assertTrue(self.start_message(ROWS, "MESSAGE-2", resume=True).wait_for_json()["is_already_paid"])
        self.assert_paid_exactly(ROWS)

    def test_paused_run_keeps_the_results_of_a_later_retry(self):
        with self.freeze_wallet(1):
            self.start_message(ROWS[:1]).wait_for_json(1)
        with pause_finality(self.cluster):
            paused_run = self.start_message(ROWS)
            wait_until("a row is pending", lambda: min(fetch_executed_balances(self.cluster, self.sender))
                       < self.initial_balances[self.sender])
            paused_run.process.send_signal(signal.SIGSTOP)
        self.start_message(ROWS, retry_failed=True).wait_for_json()
        paused_run.process.send_signal(signal.SIGCONT)
        output = paused_run.wait_for_json(1)
        self.assertEqual((self.list_statuses(), self.list_outcomes()), (3 * ["ACSC"], 3 * ["applied"]))
        self.assert_error(output, "results_changed")
        self.assert_paid_exactly(ROWS)

    def test_run_pays_nothing_while_its_results_are_locked(self):
        lock_path = self.results_file.with_name(f".{self.results_file.name}.lock")
        with open(lock_path, "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            self.assert_error(self.run_payout(ROWS, 1, timeout=5), "timeout")
            self.assert_paid_exactly([])
        self.run_payout(ROWS)
        self.assertFalse(lock_path.exists())
        self.assert_paid_exactly(ROWS)

    def test_results_of_version_030_continue_an_edited_message(self):
        # That version wrote the file for wallet 90 and ROWS, of which the last two failed.
        self.sender = 90
        with self.freeze_wallet(2), self.freeze_wallet(3):
            self.start_message(ROWS).wait_for_json(1)
        shutil.copy(FIXTURES / "payout-results-0.3.0.csv", self.results_file)
        self.assert_error(self.start_message(ROWS[1:]).wait_for_json(1), "row_missing", "E2E-1")
        edited_rows = [Row("E2E-4", 5, 800), ROWS[2], ROWS[1]._replace(recipient=4), ROWS[0]]
        self.start_message(edited_rows, "MESSAGE-2", retry_failed=True, correct_failed=True).wait_for_json()
        self.assert_paid_exactly(edited_rows)
