"""Each row is paid exactly once despite kills, concurrent runs and other payments from the wallet."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time

from harness import DEFAULT_BALANCE, wait_until
from payout_case import (LOG_FIRST_NONCE, ROW_FIRST_NONCE, PayoutTestCase, format_amount, kill_command, make_rows,
                         read_csv)

KILL_COUNT = int(os.environ.get("PROOFLEDGER_PAYOUT_KILL_COUNT", 12))
# Above the 16,384 rows that a run sends before the first receipt.
LARGE_ROW_COUNT = 17_000


class PayoutFaultTest(PayoutTestCase):
    def test_runs_killed_at_random_points_pay_each_row_once(self):
        seed = random.randrange(2**32)
        generator = random.Random(seed)
        paid_rows = []
        for index in range(0, KILL_COUNT, 4):
            # No row resembles one of another file or a probe, so that the runs need no option.
            rows = [(recipient, amount + 10 * (index + 1), reference)
                    for recipient, amount, reference in make_rows(2000, prefix=f"{index}")]
            file = self.write_rows(rows)
            options = {"name": index} if index % 8 else {}
            start_time = time.monotonic()
            self.run_payout(self.write_rows([(1, 1, f"probe-{index}")], "probe"), name=f"probe-{index}",
                            after=[f"probe-{index - 4}"] if index else [])
            run_seconds = time.monotonic() - start_time
            for _ in range(4):
                command = self.start_payout(file, **options)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    command.process.wait(generator.uniform(0, run_seconds))
                kill_command(command)
                shutil.rmtree(self.cluster.directory / "payout-cache", ignore_errors=True)
            self.assertEqual(self.run_payout(file, **options)["paid_row_count"], len(rows), f"seed {seed}")
            paid_rows += rows + [(1, 1, "")]
        self.assert_paid_exactly(paid_rows)

    def test_concurrent_runs_and_transfers_pay_each_row_once(self):
        rows, other_rows = make_rows(1500), [(1 + index, 100, f"other-{index}") for index in range(9)]
        file, other_file = self.write_rows(rows), self.write_rows(other_rows, "other")
        commands = [self.start_payout(file) for _ in range(3)]
        other_command = self.start_payout(other_file)
        commands += [self.cluster.start_command("transfer", "--from", self.sender, to=1, amount="0.09")
                     for _ in range(3)]
        for command in commands:
            command.wait_for_json()
        other_command.process.communicate()
        self.run_payout(other_file)
        self.assert_paid_exactly(rows + other_rows + 3 * [(1, 9, "")])

    def test_rows_whose_nonces_were_taken_move_to_new_ones(self):
        rows = make_rows(30)
        file = self.write_rows(rows)
        self.register_file(file)
        # The second has the recipient and amount of its nonce's row, which has no reference.
        others = {ROW_FIRST_NONCE: (7, 777, ""), ROW_FIRST_NONCE + 9: rows[9], LOG_FIRST_NONCE + 1: (8, 888, ""),
                  ROW_FIRST_NONCE + 30: (9, 999, "")}
        for nonce, (recipient, amount, _) in others.items():
            self.cluster.transfer(self.sender, recipient, format_amount(amount), nonce=nonce)
        self.assert_error(self.run_payout(file, 1), "payout_similar", "line 11")
        self.run_payout(file, allow_repeats=True, results=self.results_file)
        self.assertEqual(self.list_outcomes(), 30 * ["applied"])
        self.assertTrue(self.run_payout(file)["is_already_paid"])
        self.assert_paid_exactly(rows + list(others.values()))

    def test_conflict_does_not_retry_a_failed_row(self):
        rows = [(1, 500, "a"), (2, 5000, "b"), (3, 100, "c")]
        file = self.write_rows(rows)
        self.register_file(file)
        self.cluster.transfer(self.sender, 9, "9.99", nonce=ROW_FIRST_NONCE)
        self.cluster.run_command("wallet", "freeze", wallet=2)
        self.run_payout(file, 1)
        self.cluster.run_command("wallet", "unfreeze", wallet=2)
        self.assert_error(self.run_payout(file, 1, results=self.results_file), "rows_failed", "2 of 3")
        self.assertEqual(self.list_outcomes(), ["conflict", "recipient_frozen", "applied"])
        self.run_payout(file, retry_failed=True, payout_nonce=read_csv(self.results_file)[0]["nonce"])
        self.assert_paid_exactly(rows + [(9, 999, "")])

    def test_failed_rows_are_paid_only_on_request(self):
        rows = [(1, 500, "a"), (2, 5000, "b"), (3, 100, "c")]
        file = self.write_rows(rows)
        self.cluster.run_command("wallet", "freeze", wallet=2)
        self.assert_error(self.run_payout(file, 1, results=self.results_file), "rows_failed", "1 of 3")
        self.cluster.run_command("wallet", "unfreeze", wallet=2)
        self.assertEqual(self.list_outcomes(), ["applied", "recipient_frozen", "applied"])
        self.cluster.transfer(self.sender, 4, format_amount(DEFAULT_BALANCE - 1000))
        self.assert_error(self.run_payout(file, 1, retry_failed=True), "insufficient_funds")
        self.cluster.transfer(4, self.sender, format_amount(DEFAULT_BALANCE - 1000))
        self.assert_error(self.run_payout(file, 1), "rows_failed")
        self.assertEqual(self.run_payout(file, retry_failed=True)["previously_paid_row_count"], 2)
        self.assertTrue(self.run_payout(file, retry_failed=True)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_row_without_funds_is_paid_only_on_request(self):
        rows = [(1, 500, "a"), (2, 5000, "b"), (3, 100, "c")]
        file = self.write_rows(rows)
        command = self.suspend_after_entry(file, results=self.results_file)
        self.cluster.transfer(self.sender, 4, format_amount(DEFAULT_BALANCE - 1000))
        command.process.send_signal(signal.SIGCONT)
        self.assert_error(command.wait_for_json(1), "rows_failed", "1 of 3")
        self.assertEqual(self.list_outcomes(), ["applied", "insufficient_funds", "applied"])
        self.cluster.transfer(4, self.sender, format_amount(DEFAULT_BALANCE - 1000))
        self.assert_error(self.run_payout(file, 1), "rows_failed")
        self.assertEqual(self.run_payout(file, retry_failed=True)["previously_paid_row_count"], 2)
        self.assert_paid_exactly(rows)

    def test_file_edited_after_a_partial_run_is_refused_until_it_amends(self):
        rows = [(recipient, amount, index) for index, (recipient, amount, _) in enumerate(make_rows(LARGE_ROW_COUNT))]
        self.check_amendment_of_partial_run(rows)

    def test_amendment_pays_open_rows_that_equal_paid_ones_on_request(self):
        self.check_amendment_of_partial_run(make_rows(LARGE_ROW_COUNT), allow_repeats=True)

    def check_amendment_of_partial_run(self, rows, **options):
        file = self.write_rows(rows)
        self.register_file(file)
        with self.continue_without_finality(file) as command:
            wait_until("a row is pending", lambda: self.get_nonce_status(ROW_FIRST_NONCE) == "pending")
            kill_command(command)
        edited_rows = rows[:-3] + [(5, 12345, "corrected")]
        edited_file = self.write_rows(edited_rows, "edited")
        self.assert_error(self.run_payout(edited_file, 1), "payout_unfinished", f"of {LARGE_ROW_COUNT} rows")
        self.run_payout(edited_file, amend=True, **options)
        self.assert_error(self.run_payout(file, 1), "payout_changed")
        self.assert_paid_exactly(edited_rows)

    def test_run_outlasts_the_death_of_the_leader(self):
        rows = make_rows(3000)
        file = self.write_rows(rows)
        self.register_file(file)
        with self.continue_without_finality(file) as command:
            wait_until("a row is pending", lambda: self.get_nonce_status(ROW_FIRST_NONCE) == "pending")
            leader = self.cluster.wait_for_leader()
            self.cluster.kill_node(leader)
        self.assertEqual(command.wait_for_json()["paid_row_count"], len(rows))
        self.cluster.restart_node(leader)
        self.cluster.wait_until_ready(leader)
        self.assert_paid_exactly(rows)

    def test_timeout_leaves_rows_unknown_until_the_next_run(self):
        rows = make_rows(5)
        file = self.write_rows(rows)
        self.register_file(file)
        with self.continue_without_finality(file, timeout=5, results=self.results_file) as command:
            self.assert_error(command.wait_for_json(1), "timeout", "repeat")
        self.assertEqual(self.list_outcomes(), 5 * ["unknown"])
        self.run_payout(file)
        self.assert_paid_exactly(rows)

    def test_pending_cancellation_is_not_shown_as_applied(self):
        with self.pause_finality():
            cancellation = self.cluster.start_command("wallet", "cancel-nonces", wallet=self.sender, first=5, last=6)
            outcome = wait_until("the cancellation is pending",
                                 lambda: self.run_wallet_command("status", nonce=5).get("pending_outcome"))
        cancellation.wait_for_json()
        self.assertEqual(outcome, "cancelled")

    def test_rows_paid_separately_are_neither_continued_nor_retried(self):
        rows = [(1, 100, "a"), (2, 200, "b"), (3, 300, "c")]
        file = self.write_rows(rows)
        self.register_file(file)
        self.cluster.transfer(self.sender, 1, "1.00", reference="a")
        self.assert_error(self.run_payout(file, 1), "payout_similar", "line 2")
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE + 2)
        self.run_payout(self.write_rows(rows[1:2], "part"))
        refusal = self.run_payout(file, 1, retry_failed=True)
        self.assert_error(refusal, "payout_similar")
        self.assertEqual(re.findall(r"line (\d+): may repeat", refusal["error"]["message"]), ["2", "3"])
        self.assert_error(self.run_payout(file, 1, retry_failed=True, skip_paid=True), "payout_similar", "line 3")
        self.run_payout(self.write_rows(rows[::2]), amend=True, payout_nonce=ROW_FIRST_NONCE, skip_paid=True)
        self.assert_paid_exactly(rows)

    def test_retry_skips_a_failed_row_that_a_transfer_has_paid(self):
        rows = [(1, 100, "a"), (2, 200, "b"), (3, 300, "c")]
        file = self.write_rows(rows)
        self.register_file(file)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE + 1)
        self.assert_error(self.run_payout(file, 1), "rows_failed")
        self.cluster.transfer(self.sender, 1, "1.00", reference="a", nonce=7)
        self.assert_error(self.run_payout(file, 1, retry_failed=True), "payout_similar", "--skip-paid")
        report = self.run_payout(file, retry_failed=True, skip_paid=True, results=self.results_file)
        self.assertEqual((report["previously_paid_row_count"], report["paid_row_count"]), (2, 3))
        self.assertEqual([int(row["nonce"].lstrip("'")) for row in read_csv(self.results_file)],
                         [7, ROW_FIRST_NONCE + 3, ROW_FIRST_NONCE + 2])
        self.assertTrue(self.run_payout(file)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_cancelled_rows_stay_unpaid(self):
        rows = make_rows(5)
        file = self.write_rows(rows)
        self.register_file(file)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE + 3, last=ROW_FIRST_NONCE + 4)
        self.assert_error(self.run_payout(file, 1, results=self.results_file), "rows_failed")
        self.assertEqual(self.list_outcomes(), 3 * ["applied"] + 2 * ["cancelled"])
        self.assert_paid_exactly(rows[:3])

    def test_cancelled_rows_stay_unpaid_when_the_file_is_sorted(self):
        rows = make_rows(5)
        self.register_file(self.write_rows(rows))
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE + 4)
        sorted_file = self.write_rows(rows[::-1])
        self.assert_error(self.run_payout(sorted_file, 1), "rows_failed")
        self.assert_paid_exactly([])
        self.run_payout(sorted_file, retry_failed=True)
        self.assert_paid_exactly(rows)

    def test_sorted_file_continues_an_interrupted_payout(self):
        rows = make_rows(5)
        self.register_file(self.write_rows(rows))
        self.run_payout(self.write_rows(rows[::-1]))
        self.assert_paid_exactly(rows)

    def test_edit_of_an_abandoned_file_is_refused_whichever_rows_were_paid(self):
        rows = make_rows(32)
        self.register_file(self.write_rows(rows))
        recipient, amount, reference = rows[1]
        self.cluster.transfer(self.sender, recipient, format_amount(amount), nonce=ROW_FIRST_NONCE + 1,
                              reference=reference.encode().ljust(16, b"\0").hex())
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE + 31)
        edited_file = self.write_rows(rows[:-1], "edited")
        self.assert_error(self.run_payout(edited_file, 1), "payout_similar")
        self.run_payout(edited_file, amend=True)
        self.assert_paid_exactly(rows[:-1])

    def test_rows_are_not_sent_when_another_transaction_takes_the_entry(self):
        rows = make_rows(5)
        file = self.write_rows(rows)
        with self.block_after_comparison(file, name="new") as command, contextlib.ExitStack() as stack:
            with self.block_after_comparison(file, name="new", timeout=5) as expiring_command:
                stack.enter_context(self.pause_finality())
                transfer = self.cluster.start_command("transfer", "--from", self.sender, to=1, amount="0.09",
                                                      nonce=LOG_FIRST_NONCE)
                self.wait_until_pending(LOG_FIRST_NONCE)
            self.assert_error(expiring_command.wait_for_json(1), "timeout", f"nonce {LOG_FIRST_NONCE}")
            self.assertEqual(self.get_nonce_status(ROW_FIRST_NONCE), "unknown")
        transfer.wait_for_json()
        command.wait_for_json()
        self.assertTrue(self.run_payout(file, name="new")["is_already_paid"])
        self.assert_paid_exactly(rows + [(1, 9, "")])

    def test_files_that_race_for_an_entry_pay_only_their_own_rows(self):
        row_lists = [[(recipient, 100 + index, "") for recipient in (1, 2, 3)] for index in range(5)]
        files = [self.write_rows(rows, f"racing-{index}") for index, rows in enumerate(row_lists)]
        with contextlib.ExitStack() as stack:
            commands = [stack.enter_context(self.block_after_comparison(file)) for file in files]
        codes = [json.loads(command.process.communicate()[0]).get("error", {}).get("code") for command in commands]
        # On a busy machine, the winner may finalize no row within a loser's stall timeout.
        self.assertEqual(set(codes) - {"payout_unfinished"}, {None})
        for file in files:
            self.assertEqual(self.run_payout(file)["paid_row_count"], 3)
        self.assertEqual(self.get_nonce_status(LOG_FIRST_NONCE + len(files)), "unknown")
        self.assert_paid_exactly(sum(row_lists, []))

    def test_interrupted_payout_continues_with_a_rotated_key(self):
        rows = make_rows(5)
        file = self.write_rows(rows)
        self.register_file(file)
        key_file = self.get_path("rotated.key")
        self.cluster.run_command("key", "rotate", wallet=self.sender, new_key_file=key_file)
        self.assert_error(self.run_payout(file, 1), "wrong_key")
        self.run_payout(file, key_file=key_file)
        self.assertTrue(self.run_payout(file, key_file=key_file)["is_already_paid"])
        self.assert_paid_exactly(rows)
