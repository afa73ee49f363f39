"""Payout files: validation, results, and the recognition of files that were paid."""

import os
import pty
import subprocess

from api_client import call_operation, make_transfer, sign_transactions
from harness import BIN_DIRECTORY, DEFAULT_BALANCE, run_command, send_http_request, wait_until
from payout_case import LOG_FIRST_NONCE, ROW_FIRST_NONCE, PayoutTestCase, make_rows, read_csv


class PayoutTest(PayoutTestCase):
    def test_dry_run_reports_totals_and_funds_and_sends_nothing(self):
        report = self.run_payout(self.write_rows([(1, 1250, "a"), (2, 5, "")]), dry_run=True)
        self.assertEqual((report["row_count"], report["total_amount"], report["has_sufficient_funds"]),
                         (2, "12.55", True))
        too_much = self.write_rows([(1, DEFAULT_BALANCE, ""), (2, 1, "")])
        for options in {"dry_run": True}, {}:
            self.assert_error(self.run_payout(too_much, 1, **options), "insufficient_funds", "1000000.01")
        self.assertEqual(self.run_wallet_command("status", nonce=LOG_FIRST_NONCE)["status"], "unknown")
        self.assert_paid_exactly([])

    def test_invalid_rows_are_listed_and_nothing_is_paid(self):
        file = self.get_path("invalid.csv")
        file.write_text('recipient,amount\n1,1.00\n2,"1,234"\n3,1.23E+15\n100,1\npl-0000000042-1136,1\nTotal,5\n')
        message = self.run_payout(file, 1)["error"]["message"]
        for part in ("line 3: amount \"1,234\" is ambiguous", "line 4: amount \"1.23E+15\" is in scientific notation",
                     "line 5: recipient \"100\" does not exist", "checksum", "totals row", "5 invalid rows"):
            self.assertIn(part, message)
        self.assert_paid_exactly([])

    def test_results_are_safe_and_lead_to_receipts(self):
        rows = [(1, 1250, "=cmd|' /C calc'!A0"), (2, 5, "Müller"), (2, 5, "Müller")]
        file = self.write_rows(rows)
        self.assert_error(self.run_payout(file, 2, results=file), "usage_invalid", "overwrite")
        self.run_payout(file, results=self.results_file)
        results = read_csv(self.results_file)
        self.assertEqual([(row["line"], row["amount"], row["reference"], row["outcome"]) for row in results],
                         [("2", "12.50", "'=cmd|' /C calc'!A0", "applied"), ("3", "0.05", "Müller", "applied"),
                          ("4", "0.05", "Müller", "applied")])
        self.assertEqual(results[0]["nonce"], f"'{ROW_FIRST_NONCE}")
        self.run_wallet_command("status", nonce=results[0]["nonce"], receipt=self.get_path("receipt.json"))
        receipt = self.cluster.verify_receipt(self.get_path("receipt.json"))
        self.assertEqual((receipt["recipient"], receipt["amount_minor_units"], receipt["height"]),
                         (1, "1250", int(results[0]["height"])))
        self.assert_paid_exactly(rows)

    def test_paid_file_is_recognized_in_any_form_and_without_local_state(self):
        rows = [(1, 123450, "a"), (2, 5, "b")]
        self.assertFalse(self.run_payout(self.write_rows(rows))["is_already_paid"])
        resaved = self.get_path("resaved.txt")
        resaved.write_bytes(b"\xef\xbb\xbfPayroll;;\r\nReference;Amount;Recipient\r\na;1.234,50;1\r\n;;\r\nb;0,05;2")
        other_machine = {"genesis": self.cluster.genesis_file, "cache_directory": self.get_path("other-cache"),
                         "wallet_seed_file": self.cluster.directory / "wallet-seed.key",
                         "from": self.sender}
        self.assertTrue(run_command("payout", resaved, **other_machine)["is_already_paid"])
        for cache_file in filter(os.path.isfile, (self.cluster.directory / "payout-cache").rglob("*")):
            cache_file.write_bytes(cache_file.read_bytes()[:-1] + b"x")
        self.assertTrue(self.run_payout(resaved, dry_run=True)["is_already_paid"])
        self.assertTrue(self.run_payout(self.write_rows(rows[::-1]))["is_already_paid"])
        self.assertTrue(self.run_payout(resaved)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_each_name_pays_once(self):
        rows = make_rows(20)
        file = self.write_rows(rows)
        self.run_payout(file)
        self.assertFalse(self.run_payout(file, name="2027-02", after_nonce=ROW_FIRST_NONCE)["is_already_paid"])
        self.assertTrue(self.run_payout(file, name="2027-02")["is_already_paid"])
        self.assert_error(self.run_payout(self.write_rows(rows[1:]), 1, name="2027-02"), "payout_changed", "--amend")
        self.assert_paid_exactly(2 * rows)

    def test_edited_file_pays_only_its_new_rows(self):
        rows = make_rows(20)
        original = self.write_rows(rows)
        self.assert_error(self.run_payout(original, 1, amend=True), "payout_not_found")
        self.run_payout(original)
        changed = self.write_rows([(1, 999, "INV-0")] + rows[1:], "changed")
        self.assert_error(self.run_payout(changed, 1, amend=True), "payout_row_changed", "line 2")
        extended_rows = [(3, 999, "new")] + rows + rows[-1:]
        extended = self.write_rows(extended_rows, "extended")
        self.assert_error(self.run_payout(extended, 1), "payout_similar", "--amend")
        self.assert_error(self.run_payout(extended, 1, amend=True), "payout_similar", "duplicate of a paid row")
        options = {"amend": True, "allow_repeats": True}
        self.assertEqual(self.run_payout(extended, dry_run=True, **options)["remaining_amount"], "10.05")
        self.assertEqual(self.run_payout(extended, **options)["previously_paid_row_count"], 20)
        self.assertTrue(self.run_payout(extended)["is_already_paid"])
        self.assert_error(self.run_payout(original, 1), "payout_changed")
        self.assert_paid_exactly(extended_rows)

    def test_file_whose_references_a_spreadsheet_rewrote_is_refused(self):
        rows = [(1, 100, "00123"), (2, 200, "2027-01-31")]
        self.run_payout(self.write_rows(rows))
        resaved = self.write_rows([(1, 100, "123"), (2, 200, "31/01/2027")])
        self.assert_error(self.run_payout(resaved, 1), "payout_similar")
        self.assert_error(self.run_payout(resaved, 1, amend=True), "payout_not_found")
        next_rows = [(1, 100, "FEB-1"), (2, 200, "FEB-2")]
        self.assert_error(self.run_payout(self.write_rows(next_rows), 1), "payout_similar", "--after")
        self.run_payout(self.write_rows(next_rows), name="february", after_nonce=ROW_FIRST_NONCE)
        self.assert_paid_exactly(rows + next_rows)

    def test_named_file_is_recognized_without_its_name_after_many_payouts(self):
        rows = make_rows(3)
        file = self.write_rows(rows)
        self.run_payout(file, name="january")
        for index in range(8):
            rows.append((9, 1 + index, f"other-{index}"))
            self.run_payout(self.write_rows(rows[-1:], "other"))
        self.assert_error(self.run_payout(file, 1), "payout_similar")
        self.assertTrue(self.run_payout(file, amend=True)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_amendment_with_a_new_name_takes_no_rows_from_another_payout(self):
        rows = [(1, 100, "salary"), (2, 200, "salary")]
        self.run_payout(self.write_rows(rows), name="january")
        next_rows = rows + [(3, 300, "salary")]
        next_file = self.write_rows(next_rows, "february")
        self.assert_error(self.run_payout(next_file, 1, name="february", amend=True), "payout_not_found", "february")
        self.run_payout(next_file, name="february", after="january")
        self.assert_paid_exactly(rows + next_rows)

    def test_any_row_that_shares_two_fields_with_any_payment_is_refused(self):
        rows = [(1, 100, "INV-1"), (2, 200, ""), (3, 300, "INV-3")]
        self.run_payout(self.write_rows(rows[:2]))
        self.cluster.transfer(self.sender, 3, "3.00", reference="INV-3")
        for row in (1, 100, "other"), (1, 101, "INV-1"), (9, 100, "INV-1"), (2, 200, "a"), (3, 300, ""):
            self.assert_error(self.run_payout(self.write_rows([(8, 800, "new"), row]), 1), "payout_similar", "line 3")
        new_rows = [(2, 201, ""), (9, 200, ""), (7, 700, "INV-7")]
        self.run_payout(self.write_rows(new_rows))
        self.assert_paid_exactly(rows + new_rows)

    def test_unique_reference_identifies_a_row_whose_recipient_and_amount_changed(self):
        rows = [(1, 100, "INV-1"), (2, 200, "salary"), (3, 300, "salary"), (4, 400, "bonus")]
        self.run_payout(self.write_rows(rows))
        corrected_rows = [(7, 700, "INV-1")]
        corrected = self.write_rows(corrected_rows, "corrected")
        for options in {}, {"cache_directory": self.get_path("empty-cache")}:
            self.assert_error(self.run_payout(corrected, 1, **options), "payout_similar", "INV-1")
        new_rows = [(8, 800, "salary"), (9, 900, "bonus"), (10, 1000, "bonus")]
        self.run_payout(self.write_rows(new_rows))
        self.run_payout(corrected, allow_repeats=True)
        self.assert_paid_exactly(rows + new_rows + corrected_rows)

    def test_skip_paid_refuses_a_row_that_may_replace_a_paid_one(self):
        rows = [(1, 100, "INV-1"), (2, 200, "INV-2")]
        self.run_payout(self.write_rows(rows))
        # Appends an entry without rows.
        self.run_payout(self.write_rows(rows[:1]), amend=True)
        for row in (2, 250, "INV-2b"), (3, 200, "INV-2b"):
            file = self.write_rows([rows[0], row])
            self.assert_error(self.run_payout(file, 1, skip_paid=True), "payout_similar", "1.00 to wallet 1")
            self.assert_error(self.run_payout(file, 1, skip_paid=True, amend=True), "payout_row_changed",
                              "2.00 to wallet 2")
        rows.append((2, 250, "INV-2b"))
        self.run_payout(self.write_rows(rows), skip_paid=True, amend=True)
        self.assert_paid_exactly(rows)

    def test_file_with_a_paid_row_and_a_related_row_is_refused_with_every_option(self):
        rows = [(1, 100, "INV-1"), (2, 200, "INV-2")]
        self.run_payout(self.write_rows(rows), name="suppliers")
        self.run_payout(self.write_rows([(9, 900, "fee")]), name="fees")
        for related_row in (2, 250, "INV-2b"), (3, 200, "INV-2b"):
            file = self.write_rows([rows[0], related_row, (9, 900, "fee")])
            for options in ({}, {"name": "merged"}, {"name": "fees", "amend": True},
                            {"name": "fees", "amend": True, "allow_repeats": True}):
                error = self.run_payout(file, 1, skip_paid=True, **options)["error"]
                self.assertIn("1.00 to wallet 1", error["message"])
        self.assert_paid_exactly(rows + [(9, 900, "fee")])

    def test_no_other_name_pays_a_file_again(self):
        rows = make_rows(3)
        file = self.write_rows(rows)
        self.run_payout(file, name="Februar 2027-02")
        self.run_payout(file, name="März 2027-03", after="februar_2027_02")
        for options in {}, {"after": "Februar 2027-02"}, {"allow_repeats": True}, {"skip_paid": True}:
            for name in "MÄRZ 2027-03", "Ma\u0308rz 2027-03", "März – 2027-03", "März (2027-03)":
                self.assertTrue(self.run_payout(file, name=name, **options)["is_already_paid"])
            for name in "März 202703", "Mrz 2027-03", "März 2027-033", "März 2027-04", "march":
                self.assert_error(self.run_payout(file, 1, name=name, **options), "payout_repeated", "exact name")
        self.assert_error(self.run_payout(file, 1, name="April", after="Mrz 2027-03"), "payout_not_found")
        self.assert_error(self.run_payout(file, 1, name="März 2027-03", after="März 2027-03"), "payout_ambiguous")
        other_rows = [(9, 900, "other")]
        self.run_payout(self.write_rows(other_rows, "other"), name="Mrz 2027-03")
        self.assert_paid_exactly(2 * rows + other_rows)

    def test_recurring_payroll_needs_only_its_name_and_predecessor(self):
        rows = make_rows(3)
        names = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "2027-01", "2027-02", "2027-10", "run-a", "run-b"]
        for predecessor, name in zip([[], *names], names):
            self.run_payout(self.write_rows(rows), name=name, after=predecessor)
        self.assert_paid_exactly(len(names) * rows)

    def test_payments_are_found_among_more_nonce_ranges_than_one_proof_has(self):
        rows = [(1, 1 + index, "") for index in range(3000)]
        batch = {"transactions": sign_transactions(self.cluster, [(self.sender, 700 * amount, make_transfer(1, amount))
                                                                  for _, amount, _ in rows])}
        url = self.cluster.get_node("producer-0")["url"]
        wait_until("all transfers are final", lambda: all(
            row["status"] == "final" for row in call_operation(url, "submitBatch", batch, wait="final")[1]["results"]))
        self.assert_error(self.run_payout(self.write_rows(rows), 1), "payout_similar", "3000 possibly repeated rows")
        self.assert_paid_exactly(rows)

    def test_merged_files_pay_only_their_new_rows_and_only_on_request(self):
        rows = [(index, 100, f"INV-{index}") for index in range(1, 6)]
        self.run_payout(self.write_rows(rows[:2]))
        self.run_payout(self.write_rows(rows[2:4]), name="second")
        merged = self.write_rows(rows)
        self.assert_error(self.run_payout(merged, 1, amend=True), "payout_ambiguous", "--payout-nonce")
        self.assert_error(self.run_payout(merged, 1, amend=True, name="second"), "payout_similar", "Other payouts")
        for options in {}, {"allow_repeats": True}:
            self.assert_error(self.run_payout(merged, 1, skip_paid=True, **options), "payout_similar",
                              "4 possibly repeated rows")
        self.assert_paid_exactly(rows[:4])
        self.run_payout(self.write_rows(rows[4:]))
        self.assert_paid_exactly(rows)

    def test_amendment_that_replaces_a_paid_row_needs_confirmation(self):
        rows = [(1, 100, ""), (2, 200, ""), (3, 300, "")]
        self.run_payout(self.write_rows(rows[:2]))
        edited = self.write_rows(rows[::2])
        self.assert_error(self.run_payout(edited, 1, amend=True), "payout_row_changed", "2.00 to wallet 2")
        self.assert_error(self.run_payout(edited, 1, amend=True, allow_repeats=True), "payout_row_changed")
        self.run_payout(edited, amend=True, allow_changed_rows=True)
        self.assert_paid_exactly(rows)

    def test_names_that_differ_in_case_or_separators_are_one_name(self):
        rows = make_rows(2)
        file = self.write_rows(rows)
        for predecessor, name in ([], "Jan-2027"), ("Jan-2027", "2027-1-11"), ("2027-1-11", "2027-11-1"):
            self.assertFalse(self.run_payout(file, name=name, after=predecessor)["is_already_paid"], name)
        for name in "jan_2027", "JAN2027", "Jan 2027 ", "2027/1/11":
            self.assertTrue(self.run_payout(file, name=name)["is_already_paid"], name)
        self.assert_paid_exactly(3 * rows)

    def test_payouts_leave_two_nonce_ranges(self):
        for index in range(3):
            self.run_payout(self.write_rows([(1, 1 + index, ""), (2, 1 + index, "")]))
        account = send_http_request(f"{self.cluster.get_node('producer-0')['url']}/v1/accounts/{self.sender}")[1]
        self.assertEqual([int(nonces["first"]) for nonces in account["pending"]["used_nonces"]],
                         [LOG_FIRST_NONCE, ROW_FIRST_NONCE])

    def test_retry_creates_no_payout(self):
        for options in {}, {"name": "mistyped"}:
            self.assert_error(self.run_payout(self.write_rows(make_rows(2)), 1, retry_failed=True, **options),
                              "payout_not_found")
        self.assert_paid_exactly([])

    def test_file_that_differs_only_in_an_extra_column_does_not_count_as_paid(self):
        file = self.get_path("periods.csv")
        file.write_text("recipient,Net,period\n1,1.00,January\n")
        self.run_payout(file, column="amount=Net")
        self.assertTrue(self.run_payout(file, column="amount=Net")["is_already_paid"])
        file.write_text("recipient,Net,period\n1,1.00,February\n")
        self.assert_error(self.run_payout(file, 1, column="amount=Net"), "payout_similar")
        self.assert_paid_exactly([(1, 100, "")])

    def test_token_for_the_sender_alone_suffices(self):
        token_file = self.get_path("payroll.token")
        self.cluster.run_command("token", "issue", name="payroll", accounts=self.sender, output=token_file)
        rows = make_rows(3)
        file = self.write_rows(rows)
        self.assert_error(self.run_payout(file, 1, token_file=token_file, **{"from": 1}), "forbidden")
        self.run_payout(file, token_file=token_file)
        self.assertTrue(self.run_payout(file, token_file=token_file, dry_run=True)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_terminal_shows_a_progress_bar(self):
        controller, terminal = pty.openpty()
        subprocess.run([BIN_DIRECTORY / "proofledger", "payout", self.write_rows(make_rows(3)), "--cluster",
                        self.cluster.directory, "--from", str(self.sender)],
                       stdout=subprocess.DEVNULL, stderr=terminal, check=True)
        os.close(terminal)
        output = b""
        while not output.endswith(b"\n"):
            output += os.read(controller, 65536)
        os.close(controller)
        self.assertIn(b"#] 100%  3 of 3 rows final", output)
