"""Which payout a file belongs to, and which payments count for its rows."""

import signal

from harness import DEFAULT_BALANCE, wait_until, write_csv
from known_failure import expect_known_failure
from payout_case import LOG_FIRST_NONCE, ROW_FIRST_NONCE, PayoutTestCase, format_amount, read_csv

SALARIES = [(1, 100, "salary"), (2, 200, "salary"), (3, 300, "salary")]
INVOICES = [(1, 100, "INV-1"), (2, 200, "INV-2"), (3, 300, "INV-3")]


class PayoutIdentityTest(PayoutTestCase):
    def write_period(self, rows, period):
        return write_csv(self.get_path(f"{period}-{self.sender}.csv"), ["recipient", "amount", "reference", "period"],
                         [(recipient, format_amount(amount), reference, period)
                          for recipient, amount, reference in rows])

    def transfer_legs(self, legs, reference):
        file = write_csv(self.get_path("legs.csv"), ["sender", "recipient", "amount"], legs)
        self.cluster.run_command("transfer", legs=file, reference=reference)

    def test_skip_paid_counts_no_payment_of_an_earlier_period(self):
        file = self.write_rows(SALARIES)
        self.run_payout(file, name="january")
        self.register_file(file, name="february", after="january")
        self.cluster.transfer(self.sender, 1, "1.00", reference="salary")
        self.assert_error(self.run_payout(file, 1, name="february"), "payout_similar", "1 possibly repeated row")
        self.assertEqual(self.run_payout(file, name="february", skip_paid=True)["previously_paid_row_count"], 1)
        self.run_payout(file, name="march", after="february", skip_paid=True)
        self.assert_error(self.run_payout(self.write_period(SALARIES, "april"), 1, skip_paid=True, allow_repeats=True),
                          "payout_similar")
        self.assert_paid_exactly(3 * SALARIES)

    def test_transfer_with_the_nonce_of_its_row_is_not_repeated(self):
        rows = [(1, 100, ""), (2, 200, "")]
        self.register_file(self.write_rows(rows))
        self.cluster.transfer(self.sender, 1, "1.00", nonce=ROW_FIRST_NONCE)
        self.assert_error(self.run_payout(self.write_rows(rows), 1), "payout_similar", "line 2")
        self.assert_paid_exactly(rows[:1])
        self.run_payout(self.write_rows(rows[1:]), amend=True, payout_nonce=ROW_FIRST_NONCE, allow_changed_rows=True)
        self.assert_paid_exactly(rows)

    def test_legs_are_compared_and_skipped_one_by_one(self):
        self.transfer_legs([(self.sender, 9, "0.05"), (self.sender, 1, "1.00")], "INV-1")
        file = self.write_rows(INVOICES)
        for _ in "empty cache", "filled cache":
            self.assert_error(self.run_payout(file, 1), "payout_similar", "line 2")
        self.run_payout(file, skip_paid=True)
        fee_rows = [(9, 5, "INV-1")]
        self.assert_error(self.run_payout(self.write_rows(fee_rows), 1), "payout_similar", "No payout counts")
        self.assert_paid_exactly(INVOICES + fee_rows)

    def test_leg_under_the_nonce_of_another_wallet_is_compared(self):
        self.transfer_legs([(9, self.sender, "0.05"), (self.sender, 1, "1.00")], "INV-1")
        file = self.write_rows(INVOICES)
        for options in {}, {"name": "invoices"}, {"skip_paid": True, "allow_repeats": True}:
            self.assert_error(self.run_payout(file, 1, **options), "payout_similar", "of wallet 9")
        file = self.write_rows(INVOICES[1:])
        self.register_file(file)
        self.transfer_legs([(8, self.sender, "0.05"), (self.sender, 2, "2.00")], "INV-2")
        self.assert_error(self.run_payout(file, 1), "payout_similar", "of wallet 8")
        self.run_payout(self.write_rows(INVOICES[2:]), amend=True, payout_nonce=ROW_FIRST_NONCE)
        self.assert_paid_exactly(INVOICES + [(8, -5, ""), (9, -5, "")])

    def test_file_with_edited_amounts_and_revised_references_is_refused(self):
        self.run_payout(self.write_rows(INVOICES))
        edited_rows = [(recipient, amount + 1, reference + "b") for recipient, amount, reference in INVOICES]
        file = self.write_rows(edited_rows)
        for options in {}, {"name": "corrected"}, {"skip_paid": True}:
            self.assert_error(self.run_payout(file, 1, **options), "payout_similar", "revision")
        self.assert_error(self.run_payout(file, 1, amend=True, payout_nonce=ROW_FIRST_NONCE), "payout_row_changed")
        self.assert_paid_exactly(INVOICES)
        next_rows = [(recipient, amount + 2, reference + "0") for recipient, amount, reference in INVOICES]
        self.run_payout(self.write_rows(next_rows, "next"))
        self.run_payout(file, allow_repeats=True)
        self.assert_paid_exactly(INVOICES + next_rows + edited_rows)

    def test_revision_of_a_paid_reference_is_refused(self):
        references = {"INV-1": "INV-1 Rev. 2", "INV-2": "Corrected INV-2", "January": "January v2", "A7 v1": "A7 v2"}
        rows = [(1 + index, 100, reference) for index, reference in enumerate(references)]
        self.run_payout(self.write_rows(rows))
        revised_rows = [(recipient, 101, references[reference]) for recipient, _, reference in rows]
        result = self.run_payout(self.write_rows(revised_rows), 1)
        for line_number in range(2, 6):
            self.assert_error(result, "payout_similar", f"line {line_number}")
        self.assert_paid_exactly(rows)

    def test_revision_of_a_reference_that_ends_in_a_letter_or_period_is_refused(self):
        rows = [(1, 100, "PO-12A"), (2, 100, "Fees Acme Inc.")]
        self.run_payout(self.write_rows(rows))
        result = self.run_payout(self.write_rows([(1, 110, "Corrected PO-12A"), (2, 110, "Fees Acme Inc. v2")]), 1)
        self.assert_error(result, "payout_similar", "line 2")
        self.assert_error(result, "payout_similar", "line 3")
        self.assert_paid_exactly(rows)

    def test_later_revision_and_combined_markers_are_refused(self):
        references = {"A-1 v9": "A-1 v10", "A-2 v1": "A-2 v3", "A-3 V1": "A-3 v2", "A-4 Rev A": "A-4 Rev B",
                      "A-5": "Corrected A-5 v2", "A-6": "Corrected \u2013 A-6", "42": "Corrected 42",
                      "New York Trading Co.": "New York Trading Co. v2"}
        rows = [(1 + index, 100, reference) for index, reference in enumerate(references)]
        self.run_payout(self.write_rows(rows))
        revised_rows = [(recipient, 101, references[reference]) for recipient, _, reference in rows]
        self.assert_error(self.run_payout(self.write_rows(revised_rows), 1), "payout_similar",
                          f"{len(rows)} possibly repeated rows")
        new_rows = [(1, 102, "A-11 v10"), (4, 102, "A-14 Rev B"), (7, 102, "Corrected 43")]
        self.run_payout(self.write_rows(new_rows))
        self.assert_paid_exactly(rows + new_rows)

    def test_revision_with_another_marker_than_the_paid_one_is_refused(self):
        self.run_payout(self.write_rows([(1, 100, "INV-1 v2")]))
        self.start_payout(self.write_rows([(1, 110, "Corrected INV-1")])).process.communicate()
        received_amount = self.cluster.export_balances()[1] - self.initial_balances[1]
        self.assertEqual(received_amount, 100)

    def test_two_revisions_of_one_reference_to_other_recipients_are_refused(self):
        rows = [(1, 100, "INV-1"), (4, 200, "PO-7 v1"), (5, 300, "Salary")]
        self.run_payout(self.write_rows(rows))
        for first, second in (("Corrected INV-1", "Corrected INV-1A"), ("PO-7 v2", "PO-7 v3")):
            file = self.write_rows([(2, 110, first), (3, 110, second)])
            self.assert_error(self.run_payout(file, 1), "payout_similar")
        shared_rows = [(2, 120, "Salary v2"), (3, 120, "Salary v2")]
        self.run_payout(self.write_rows(shared_rows))
        self.assert_paid_exactly(rows + shared_rows)

    def test_revision_with_other_punctuation_or_an_inner_number_is_refused(self):
        for recipient, paid, revised in ((1, "A-1 Rev. 1", "A-1 Rev 2"), (2, "A-2 v1 corrected", "A-2 v2 corrected")):
            self.run_payout(self.write_rows([(recipient, 100, paid)]))
            self.start_payout(self.write_rows([(recipient, 110, revised)])).process.communicate()
            received_amount = self.cluster.export_balances()[recipient] - self.initial_balances[recipient]
            self.assertEqual(received_amount, 100)

    def test_revision_with_spaces_or_punctuation_at_its_brackets_is_refused(self):
        for recipient, paid, revised in ((1, "INV-1", "Corrected ( INV-1 )"), (2, "INV-2", "Corrected (INV-2).")):
            self.run_payout(self.write_rows([(recipient, 100, paid)]))
            self.start_payout(self.write_rows([(recipient, 110, revised)])).process.communicate()
            received_amount = self.cluster.export_balances()[recipient] - self.initial_balances[recipient]
            self.assertEqual(received_amount, 100)

    def test_two_serial_numbers_after_the_letter_r_are_no_revisions(self):
        self.run_payout(self.write_rows([(1, 100, "Room R12")]))
        self.start_payout(self.write_rows([(2, 110, "Room R13"), (3, 110, "Room R14")])).process.communicate()
        received_amount = self.cluster.export_balances()[2] - self.initial_balances[2]
        self.assertEqual(received_amount, 110)

    def test_revision_of_a_late_amendment_is_refused(self):
        january, february, late_rows = [(1, 1, "A")], [(2, 2, "B")], [(3, 100, "INV-7")]
        self.run_payout(self.write_rows(january), name="jan")
        self.run_payout(self.write_rows(february), name="feb", after="jan")
        self.run_payout(self.write_rows(january + late_rows), name="jan", amend=True)
        result = self.run_payout(self.write_rows([(3, 110, "INV-7 v2")]), 1, name="mar", after="feb")
        self.assert_error(result, "payout_similar", "revision")
        self.assert_paid_exactly(january + february + late_rows)

    def test_serial_number_after_the_letter_r_is_no_revision(self):
        self.run_payout(self.write_rows([(1, 100, "2027-R01")]))
        self.start_payout(self.write_rows([(2, 77, "2027-R02")])).process.communicate()
        received_amount = self.cluster.export_balances()[2] - self.initial_balances[2]
        self.assertEqual(received_amount, 77)

    def test_revision_marker_after_any_full_width_separator_is_refused(self):
        markers = ["\uff1av2", "\uff3bv2\uff3d", "\uff3fv2", "\u30fbv2", "\u3014v2\u3015"]
        rows = [(recipient, 100, f"100{recipient}") for recipient in range(1, len(markers) + 1)]
        self.run_payout(self.write_rows(rows))
        for (recipient, _, reference), marker in zip(rows, markers):
            ascii_file = self.write_rows([(recipient, 110, f"{reference}[v2]")])
            self.assert_error(self.run_payout(ascii_file, 1), "payout_similar", "revision")
            full_width_file = self.write_rows([(recipient, 110, reference + marker)])
            self.assert_error(self.run_payout(full_width_file, 1), "payout_similar", "revision")
        self.assert_paid_exactly(rows)

    def test_unnamed_file_with_two_edited_fields_in_every_row_is_refused(self):
        self.run_payout(self.write_rows(INVOICES))
        edited_rows = [(recipient, amount + 1, reference + "0") for recipient, amount, reference in INVOICES]
        self.assert_error(self.run_payout(self.write_rows(edited_rows), 1, amend=True), "payout_not_found")
        self.start_payout(self.write_rows(edited_rows)).process.communicate()
        received_amount = self.cluster.export_balances()[1] - self.initial_balances[1]
        with expect_known_failure("an unnamed file with two edited fields in every row counts as new payments"):
            self.assertEqual(received_amount, 100)

    def test_names_with_differently_grouped_non_ascii_digits_are_two_payouts(self):
        file = self.write_rows(SALARIES)
        first, second = "\u06f1/\u06f1\u06f1", "\u06f1\u06f1/\u06f1"
        self.run_payout(file, name=first)
        self.assert_error(self.run_payout(file, 1, name=second), "payout_repeated")
        self.run_payout(file, name=second, after=first)
        for name in first, second, second.replace("/", "-"):
            options = {"name": name, "cache_directory": self.get_path(f"cache-{self.sender}")}
            self.assertTrue(self.run_payout(file, **options)["is_already_paid"])
        self.assert_paid_exactly(2 * SALARIES)

    def test_name_with_differently_grouped_cjk_numerals_is_refused(self):
        file = self.write_rows(SALARIES)
        first, second = "工资 十/一", "工资 十一"
        self.register_file(file, name=first)
        self.assert_error(self.run_payout(file, 1, name=second), "payout_ambiguous",
                          f"--payout-nonce {LOG_FIRST_NONCE}")
        self.assert_paid_exactly([])
        self.run_payout(file, payout_nonce=LOG_FIRST_NONCE)
        self.assertTrue(self.run_payout(file, name=first)["is_already_paid"])
        self.assert_error(self.run_payout(file, 1, name=second), "payout_ambiguous")
        self.run_payout(file, name=f"{second} 月", after=first)
        self.assert_paid_exactly(2 * SALARIES)

    def test_amendment_never_selects_a_payout_without_evidence(self):
        rows = [(1, 100, ""), (2, 200, "")]
        self.run_payout(self.write_rows(rows))
        self.register_file(self.write_rows(rows + [(3, 300, "")]), allow_repeats=True)
        self.assert_error(self.run_payout(self.write_rows([(1, 101, ""), (2, 202, "")]), 1, amend=True),
                          "payout_not_found")
        next_rows = rows + [(4, 400, "")]
        next_file = self.write_rows(next_rows)
        self.assert_error(self.run_payout(next_file, 1, amend=True), "payout_ambiguous")
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE + 2, last=ROW_FIRST_NONCE + 4)
        self.assert_error(self.run_payout(next_file, 1, amend=True), "payout_ambiguous")
        self.run_payout(next_file, amend=True, payout_nonce=ROW_FIRST_NONCE + 2, after_nonce=ROW_FIRST_NONCE)
        self.assert_error(self.run_payout(next_file, 1, amend=True, payout_nonce=ROW_FIRST_NONCE), "payout_ambiguous")
        self.assert_paid_exactly(rows + next_rows)

    def test_amendment_that_equals_an_older_file_does_not_select_it(self):
        self.run_payout(self.write_rows(SALARIES))
        self.register_file(self.write_rows(SALARIES + [(4, 400, "salary")]), allow_repeats=True)
        file, options = self.write_rows(SALARIES), {"amend": True, "allow_repeats": True}
        self.assert_error(self.run_payout(file, 1, **options), "payout_ambiguous", f"--payout-nonce {LOG_FIRST_NONCE}")
        self.assertTrue(self.run_payout(file, payout_nonce=LOG_FIRST_NONCE, **options)["is_already_paid"])
        options["payout_nonce"] = ROW_FIRST_NONCE + len(SALARIES)
        self.assert_error(self.run_payout(file, 1, **options), "payout_ambiguous", "add a column")
        for _ in range(2):
            self.run_payout(self.write_period(SALARIES, "february"), **options)
            self.assert_paid_exactly(2 * SALARIES)

    def test_next_period_does_not_finish_an_interrupted_one(self):
        first_file, second_file = self.write_period(SALARIES, "week-1"), self.write_period(SALARIES, "week-2")
        self.register_file(first_file)
        self.assert_error(self.run_payout(second_file, 1, allow_repeats=True), "payout_unfinished")
        self.run_payout(first_file)
        self.run_payout(second_file, after_nonce=ROW_FIRST_NONCE)
        self.assert_paid_exactly(2 * SALARIES)

    def test_edit_of_a_pending_row_is_refused(self):
        self.run_payout(self.write_rows(SALARIES), name="january")
        options = {"name": "february", "after": "january"}
        self.register_file(self.write_rows(SALARIES), **options)
        edited_file = self.write_rows([(1, 105, "salary")] + SALARIES[1:], "edited")
        with self.continue_without_finality(self.write_rows(SALARIES), **options) as command:
            self.wait_until_pending(ROW_FIRST_NONCE + 5)
            amendment = self.start_payout(edited_file, amend=True, allow_repeats=True, **options)
        command.wait_for_json()
        self.assert_error(amendment.wait_for_json(1), "payout_row_changed", "1.00 to wallet 1")
        self.assert_paid_exactly(2 * SALARIES)

    def test_skipped_rows_stay_paid_without_the_option_and_the_cache(self):
        self.cluster.transfer(self.sender, 1, "1.00", reference="INV-1", nonce=7)
        file = self.write_rows(INVOICES)
        self.run_payout(file, name="invoices", skip_paid=True)
        options = {"name": "invoices", "cache_directory": self.get_path(f"cache-{self.sender}")}
        self.assertTrue(self.run_payout(file, results=self.results_file, **options)["is_already_paid"])
        self.assertEqual(read_csv(self.results_file)[0]["nonce"], "7")
        rows = INVOICES + [(2, 200, "INV-4")]
        self.run_payout(self.write_rows(rows), amend=True, allow_repeats=True, **options)
        self.assert_paid_exactly(rows)

    def test_payout_that_skipped_every_row_can_be_a_predecessor(self):
        self.cluster.transfer(self.sender, 1, "1.00", reference="salary", nonce=7)
        file = self.write_rows(SALARIES[:1])
        self.assertTrue(self.run_payout(file, skip_paid=True)["is_already_paid"])
        self.assert_error(self.run_payout(file, 1, name="february", skip_paid=True), "payout_repeated", "nonce 7")
        self.run_payout(file, name="february", after_nonce=7)
        self.assert_paid_exactly(2 * SALARIES[:1])

    def test_cancelled_row_stays_unpaid_when_an_interrupted_file_is_sorted_or_skipped(self):
        file = self.write_rows(INVOICES)
        self.register_file(file)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE)
        self.assert_error(self.run_payout(self.write_rows(INVOICES[::-1], "sorted"), 1), "rows_failed")
        self.cluster.transfer(self.sender, 2, "2.00", reference="INV-2")
        self.assert_error(self.run_payout(file, 1, skip_paid=True), "rows_failed", "--retry-failed")
        self.assert_paid_exactly(INVOICES[1:2])

    def test_receipt_of_a_cancelled_row_says_so(self):
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE)
        receipt_file = self.get_path("cancelled.json")
        self.assertEqual(self.run_wallet_command("status", nonce=ROW_FIRST_NONCE, receipt=receipt_file)["outcome"],
                         "cancelled")
        self.assertEqual(self.cluster.verify_receipt(receipt_file)["outcome"], "cancelled")

    def test_pending_credit_does_not_hide_a_pending_transfer(self):
        file = self.write_rows(INVOICES)
        with self.pause_finality():
            commands = [self.cluster.start_command("transfer", "--from", sender, to=recipient, amount="1.00",
                                                   reference="INV-1", nonce=1001)
                        for sender, recipient in ((1, self.sender), (self.sender, 1))]
            self.wait_until_pending(1001)
            wait_until("the credit is pending", lambda: self.cluster.run_command(
                "wallet", "status", wallet=1, nonce=1001)["status"] == "pending")
            self.run_payout(file, 1, timeout=2)
            self.assertEqual(self.get_nonce_status(LOG_FIRST_NONCE), "unknown")
        for command in commands:
            command.wait_for_json()
        self.assert_error(self.run_payout(file, 1), "payout_similar", "nonce 1001")
        self.assert_paid_exactly([])

    def test_transfer_between_the_entry_and_the_rows_is_seen(self):
        file = self.write_rows(INVOICES)
        command = self.suspend_after_entry(file)
        self.cluster.transfer(self.sender, 1, "1.00", reference="INV-1")
        command.process.send_signal(signal.SIGCONT)
        self.assert_error(command.wait_for_json(1), "payout_similar", "line 2")
        self.run_payout(file, skip_paid=True)
        self.assert_paid_exactly(INVOICES)

    def test_concurrent_runs_with_skip_paid_both_succeed(self):
        file = self.write_rows(INVOICES)
        command = self.suspend_after_entry(file, skip_paid=True, results=self.results_file)
        self.cluster.transfer(self.sender, 1, "1.00", reference="INV-1")
        self.run_payout(file, skip_paid=True)
        command.process.send_signal(signal.SIGCONT)
        command.wait_for_json()
        self.assertEqual(self.list_outcomes(), 3 * ["applied"])
        self.assert_paid_exactly(INVOICES)

    def test_continued_payout_checks_the_funds(self):
        file = self.write_rows(INVOICES)
        self.register_file(file)
        self.cluster.transfer(self.sender, 9, format_amount(DEFAULT_BALANCE - 500))
        self.assert_error(self.run_payout(file, 1), "insufficient_funds", "6.00")
        self.assert_paid_exactly([(9, DEFAULT_BALANCE - 500, "")])

    def test_paid_named_file_is_recognized_in_another_order(self):
        self.run_payout(self.write_rows(INVOICES), name="invoices")
        self.assertTrue(self.run_payout(self.write_rows(INVOICES[::-1]), name="invoices")["is_already_paid"])
        self.assert_paid_exactly(INVOICES)
