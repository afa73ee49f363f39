"""Payout files: validation, results, and edits of files that were paid."""

import os
import pty
import shlex
import subprocess

from harness import BIN_DIRECTORY, DEFAULT_BALANCE, ClusterTestCase, Command, format_options, run_command
from payout_case import PayoutTestCase, Row, issue_token, make_rows, read_csv, start_payout, write_rows

ADDRESS = "pl-0000000002-0055"


class PayoutTest(PayoutTestCase):
    def test_dry_run_reports_totals_and_funds_and_sends_nothing(self):
        report = self.run_payout([Row("a", 1, 1250, "a"), Row("b", 2, 5)], dry_run=True)
        self.assertEqual((report["row_count"], report["total_amount"], report["has_sufficient_funds"]),
                         (2, "12.55", True))
        for options in {"dry_run": True}, {}:
            self.assert_error(self.run_payout([Row("a", 1, DEFAULT_BALANCE), Row("b", 2, 1)], 1, **options),
                              "insufficient_funds", "1000000.01")
        self.assertFalse(self.results_file.exists())
        self.assert_paid_exactly([])

    def test_all_invalid_rows_are_listed_and_nothing_is_paid(self):
        text = ("id,recipient,amount\na,1,1.00\nb,2,0.125\nc,3,1.23E+15\nd,100,1\ne,pl-0000000042-1136,1\n7,1,5\n"
                + "".join(f"f{index},1,-1\n" for index in range(50)))
        report = self.run_text(text, 56, "1", 1, plain_ids=True)
        self.assert_error(report, "amount_invalid", "55 errors")
        self.assertEqual([(row["line"], row["code"]) for row in report["invalid_rows"]],
                         [(3, "amount_invalid"), (4, "amount_invalid"), (5, "unknown_recipient"),
                          (6, "address_invalid"), (7, "id_invalid")]
                         + [(line, "amount_invalid") for line in range(8, 58)])
        self.assert_paid_exactly([])

    def test_results_are_safe_and_lead_to_receipts(self):
        rows = [Row("=a", 1, 1250, "=cmd|' /C calc'!A0"), Row("b", 2, 5, "Müller"), Row("c", 2, 5, "Müller")]
        self.assert_error(self.run_payout(rows, 2, results=self.results_file.with_suffix(".csv")), "usage_invalid",
                          "overwrite")
        self.run_payout(rows)
        results = read_csv(self.results_file)
        self.assertEqual([(row["line"], row["id"], row["amount"], row["reference"], row["outcome"]) for row in results],
                         [("2", "'=a", "12.50", "'=cmd|' /C calc'!A0", "applied"),
                          ("3", "b", "0.05", "Müller", "applied"), ("4", "c", "0.05", "Müller", "applied")])
        self.run_wallet_command("status", idempotency_key="=a", receipt=self.get_path("receipt.json"))
        receipt = self.cluster.verify_receipt(self.get_path("receipt.json"))
        self.assertEqual((receipt["recipient"], receipt["amount_minor_units"], receipt["height"]),
                         (1, "1250", int(results[0]["height"])))
        self.assertTrue(self.run_payout(rows)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_results_on_standard_output_are_written_once(self):
        path = self.get_path("streamed.csv")
        options = write_rows(path, make_rows(2)) | {"results": "/dev/stdout", "from": self.sender}
        output = Command("payout", path, cluster=self.cluster.directory, **options).wait_for_text()
        self.assertEqual((output.count("line,id"), output.count(",applied,")), (1, 2))

    def test_paid_file_is_recognized_in_any_form_and_without_local_state(self):
        rows = [Row("a", 1, 123450, "a"), Row("b", 2, 5, "b")]
        self.assertFalse(self.run_payout(rows)["is_already_paid"])
        resaved = self.get_path("resaved.txt")
        resaved.write_text(f"Payroll;;\r\nReference;Amount;Recipient;ID\r\nb;0,05;{ADDRESS};b\r\n;;\r\na;1.234,50;1;a",
                           encoding="utf-16")
        other_machine = {"genesis": self.cluster.genesis_file, "results": self.get_path("other.results"),
                         "wallet_seed_file": self.cluster.directory / "wallet-seed.key", "from": self.sender,
                         "currency": "usd", "count": 2, "total": "1234.55", "plain_ids": True}
        self.assertTrue(run_command("payout", resaved, resume=True, **other_machine)["is_already_paid"])
        self.assertTrue(self.run_payout(rows[::-1], dry_run=True)["is_already_paid"])
        self.assertTrue(self.run_payout(rows[::-1])["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_next_period_with_the_same_ids_is_not_reported_as_paid(self):
        rows = make_rows(3)
        self.run_payout(rows, name="january")
        for options in {"dry_run": True}, {}, {}:
            self.assert_error(self.run_payout(rows + [Row("new", 9, 9)], 1, name="february", **options),
                              "resume_required", "3 rows")
        self.assert_paid_exactly(rows)

    def test_recurring_payroll_needs_only_a_template(self):
        profile = self.get_path("payroll.toml")
        profile.write_text("id = 'salary-{Period}/{Employee}'\ncolumn = ['amount=Net Pay']\nignore-column = ['Name']\n")
        periods = ["2027-1", "2027-11", "2027-01", "2,1", "1,2"]
        for period in 2 * periods:
            report = self.run_text(f"Period;Employee;Name;Recipient;Net Pay\n{period};007;Ana;{ADDRESS};1,00\n", 1, "1",
                                   profile=profile, results=self.get_path(f"{period}.results"))
        self.assertTrue(report["is_already_paid"])
        self.assert_paid_exactly(len(periods) * [Row("", 2, 100)])

    def test_edited_file_pays_only_its_new_rows(self):
        rows = make_rows(20)
        self.run_payout(rows)
        extended_rows = [Row("new", 3, 999)] + rows + [rows[-1]._replace(key="equal")]
        self.assertEqual(self.run_payout(extended_rows, dry_run=True)["remaining_amount"], "10.05")
        self.assertEqual(self.run_payout(extended_rows)["previously_paid_row_count"], 20)
        self.assertTrue(self.run_payout(extended_rows)["is_already_paid"])
        self.assert_error(self.run_payout(rows, 1), "row_missing", '"new"')
        self.assert_paid_exactly(extended_rows)

    def test_any_edit_of_a_paid_row_is_a_conflict_with_every_option(self):
        row = Row("E2E-1", 1, 100, "Invoice 2027-0123 v2")
        self.run_payout([row])
        edits = [{"amount": 101}, {"recipient": 2}, {"reference": ""}, {"amount": 250, "recipient": 3},
                 {"amount": 101, "reference": "Invoice 2027-0123"}, {"amount": 101, "reference": "[v2] #1002"},
                 {"recipient": 2, "amount": 7, "reference": "INV-1-R02"}]
        overrides = dict.fromkeys(["resume", "retry_failed", "correct_failed", "cancel_missing"], True)
        for edit in edits:
            for options in {}, overrides, {"name": "other", **overrides}:
                report = self.run_payout([Row("new", 8, 800), row._replace(**edit)], 1, **options)
                self.assert_error(report, "idempotency_conflict", "1.00 to pl-0000000001")
                self.assertEqual([row["line"] for row in report["invalid_rows"]], [3])
        self.assert_paid_exactly([row])

    def test_edit_of_a_paid_id_is_refused_with_its_results(self):
        rows = make_rows(2)
        self.run_payout(rows)
        for options in {}, {"cancel_missing": True, "resume": True}:
            self.assert_error(self.run_payout([rows[0], rows[1]._replace(key="INV-01")], 1, **options), "row_missing",
                              '"INV-1"')
        other_sender = next(self.senders)
        self.assert_error(start_payout(self.cluster, other_sender, rows, results=self.results_file).wait_for_json(1),
                          "results_invalid", f"the sender is wallet {self.sender}")
        self.assert_paid_exactly(rows)

    def test_daily_files_pay_each_end_to_end_id_once(self):
        monday = [Row("E2E-0001", 1, 10000, "Rev 01/2027 share"), Row("E2E-0002", 2, 20000)]
        tuesday = [Row("E2E-0101", 1, 10000, "Rev 02/2027 share"), Row("E2E-0102", 2, 20000)]
        self.run_payout(monday, name="monday")
        self.run_payout(tuesday, name="tuesday")
        self.assert_error(self.run_payout(monday, 1, name="wednesday"), "resume_required")
        self.assertTrue(self.run_payout(monday, name="wednesday", resume=True)["is_already_paid"])
        row = Row("E2E-0201", 3, 5)
        self.assert_error(self.run_payout([row, Row("other", 4, 6), row], 1, name="thursday"), "id_duplicate", "line 4")
        self.assert_paid_exactly(monday + tuesday)

    def test_employee_numbers_are_not_taken_for_wallets(self):
        text = "Beneficiary ID,IBAN,Amount,Reference\n00000022,DE89370400440532013000,2500.00,SAL-1\n"
        options = {"column": ["id=Reference"]}
        self.assert_error(self.run_text(text, 1, "2500", 1, **options), "column_missing", '"recipient"')
        options["column"].append("recipient=Beneficiary ID")
        self.assert_error(self.run_text(text, 1, "2500", 1, **options), "column_unknown", "IBAN")
        self.assert_error(self.run_text(text, 1, "2500", 1, ignore_column="IBAN", **options), "address_invalid")
        self.assert_paid_exactly([])

    def test_rows_that_a_column_marks_as_not_due_are_not_paid(self):
        for name, due, other in (("Status", "Submitted", "Cancelled"), ("Debit/credit", "Debit", "Credit"),
                                 ("Execution date", "2020-01-04", "2099-12-31")):
            text = f"id,recipient,amount,{name}\na,{ADDRESS},10.00,{due}\nb,{ADDRESS},25.50,{other}\n"
            self.assert_error(self.run_text(text, 2, "35.50", 1), "column_unknown", name)
            self.assert_error(self.run_text(text, 1, "10.00", 1, ignore_column=name), "control_mismatch")
        self.assert_paid_exactly([])

    def test_unnamed_column_can_be_ignored(self):
        text = f",id,recipient,amount\n0,a,{ADDRESS},5\n"
        self.assert_error(self.run_text(text, 1, "5", 1), "csv_invalid", "--ignore-column ''")
        self.run_text(text, 1, "5", ignore_column="")
        self.assert_paid_exactly([Row("a", 2, 500)])

    def test_unit_in_unknown_words_is_refused(self):
        # Finnish for "Salaries, in thousands".
        text = f'"Palkat, tuhansina"\nid,recipient,amount\na,{ADDRESS},1\n'
        self.assert_error(self.run_text(text, 1, "1000.00", 1), "control_mismatch")
        self.assert_error(self.run_text(text, 1, "1", 1, currency="GBP"), "currency_mismatch", "USD")
        text = f"id,recipient,Amount in cents\na,{ADDRESS},500\n"
        self.assert_error(self.run_text(text, 1, "5.00", 1, column="amount=Amount in cents"), "control_mismatch")
        self.assert_paid_exactly([])

    def test_option_in_the_message_acknowledges_a_title(self):
        text = f'"-- O\'Neil  & Søn\nBonus"\nid,recipient,amount\na,{ADDRESS},1\nTotal,,1\n'
        output = self.run_text(text, 1, "1", 1)
        self.assert_error(output, "currency_mismatch", "line 1")
        [option] = shlex.split(output["error"]["message"].rpartition(" give ")[2])
        self.assert_paid_exactly([])
        self.cluster.run_command("payout", self.get_path(f"text-{self.sender}.csv"), "--from", self.sender, option,
                                 currency="USD", count=1, total="1", results=self.results_file)
        self.assert_paid_exactly([Row("a", 2, 100)])

    def test_legs_with_a_scale_in_their_title_are_refused(self):
        legs = self.get_path("legs.csv")
        legs.write_text(f"Amounts in cents\nsender,recipient,amount\n{self.sender},1,100\n")
        output = self.cluster.run_command("transfer", legs=legs, expected_exit_code=1)
        self.assert_error(output, "csv_invalid", "line 1")
        self.assert_paid_exactly([])

    def test_subtotal_with_an_id_and_a_recipient_is_not_paid(self):
        rows = [Row("INV-1", 1, 100), Row("INV-2", 1, 50), Row("Totalt", 1, 150)]
        self.assert_error(self.run_payout(rows, 1, count=2, total="1.50"), "control_mismatch", "3 rows")
        self.assert_paid_exactly([])

    def test_control_values_of_a_misread_file_do_not_confirm_it(self):
        header = "id,recipient,amount,reference\n"
        for text, total, code in [
            (f"{header}a,{ADDRESS},1,250\nb,{ADDRESS},2\nc,{ADDRESS},4\n", "7", "csv_invalid"),
            (f"{header}a,{ADDRESS},1\nb,{ADDRESS},2\nTotal 2027,{ADDRESS},3\n", "6", "address_invalid"),
            (f"Amounts in USD 10\n{header}a,{ADDRESS},1\nb,{ADDRESS},2\nc,{ADDRESS},4\n", "7", "currency_mismatch"),
        ]:
            with self.subTest(code):
                self.assert_error(self.run_text(text, 3, total, 1), code)
        self.assert_paid_exactly([])

    def test_transfer_and_row_with_one_key_are_one_payment(self):
        rows = [Row("a", 1, 100, "INV-1"), Row("b", 2, 200), Row("c", 3, 300)]
        for row in rows[:2]:
            self.pay_separately(row)
        self.assertEqual(self.run_payout(rows, resume=True)["previously_paid_row_count"], 2)
        self.assertEqual(self.pay_separately(rows[2])["height"], int(read_csv(self.results_file)[2]["height"]))
        self.assert_paid_exactly(rows)

    def test_numbered_copy_is_paid_once(self):
        original, copy = self.get_path("unnumbered.csv"), self.get_path("numbered.csv")
        original.write_bytes(f"Recipient;Amount;Reference\n{ADDRESS};1,50;Müller\n{ADDRESS};1,50\n".encode("cp1252"))
        command = "payout", "add-ids", original, "--prefix", "pay-2027-01", "--encoding", "windows-1252"
        run_command(*command, output=copy)
        self.assert_error(run_command(*command, output=copy, expected_exit_code=1), "file_exists")
        self.assertEqual(Command(*command).wait_for_text(), copy.read_text())
        for is_repeat in False, True:
            self.assertEqual(self.run_text(copy.read_bytes(), 2, "3")["is_already_paid"], is_repeat)
        self.assertEqual([(row["id"], row["recipient"], row["reference"]) for row in read_csv(self.results_file)],
                         [("pay-2027-01-1", ADDRESS, "Müller"), ("pay-2027-01-2", ADDRESS, "")])
        self.assert_paid_exactly(2 * [Row("", 2, 150)])

    def test_command_line_and_files_of_version_021_are_refused(self):
        text = "recipient,amount\n1,1.00\n"
        self.assert_error(self.run_text(text, 1, "1", 1), "column_missing", "add-ids")
        command = "payout", self.get_path(f"text-{self.sender}.csv"), "--from", self.sender
        self.assert_error(self.cluster.run_command(*command, expected_exit_code=2), "usage_invalid",
                          "missing --currency, --count, --total, --results")
        for option in ["--name", "january"], ["--amend"], ["--skip-paid"], ["--cache-directory", "cache"]:
            self.assert_error(self.cluster.run_command(*command, *option, expected_exit_code=2), "usage_invalid",
                              option[0])
        old_results = "line,recipient,amount,reference,outcome,height,nonce\n2,1,1.00,,applied,5,'9223372041149743105\n"
        self.results_file.write_text(old_results)
        self.assert_error(self.run_payout([Row("a", 1, 100)], 1), "results_invalid", "0.3.0")
        self.assertEqual(self.results_file.read_text(), old_results)
        self.assert_paid_exactly([])

    def test_frozen_sender_is_refused(self):
        with self.freeze_wallet(self.sender):
            self.assert_error(self.run_payout(make_rows(1), 1), "sender_frozen")

    def test_token_for_the_sender_alone_suffices(self):
        token_file = issue_token(self.cluster, "payroll", accounts=self.sender)
        rows = make_rows(3)
        self.assert_error(start_payout(self.cluster, 1, rows, token_file=token_file).wait_for_json(1), "forbidden")
        self.run_payout(rows, token_file=token_file)
        self.assertTrue(self.run_payout(rows, token_file=token_file, dry_run=True)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_terminal_shows_a_progress_bar(self):
        controller, terminal = pty.openpty()
        path = self.get_path("progress.csv")
        options = write_rows(path, make_rows(3)) | {"cluster": self.cluster.directory, "from": self.sender}
        subprocess.run([BIN_DIRECTORY / "proofledger", "payout", path, *format_options(options)],
                       stdout=subprocess.DEVNULL, stderr=terminal, check=True)
        os.close(terminal)
        output = b""
        while not output.endswith(b"\n"):
            output += os.read(controller, 65536)
        os.close(controller)
        self.assertIn(b"#] 100%  3 of 3 rows final", output)


class PayoutSetupTest(ClusterTestCase):
    def test_legacy_wallet_pays_nothing_until_it_has_ids(self):
        cluster = self.workspace.start_cluster(account_mode="legacy")
        for options in {"dry_run": True}, {}:
            self.assert_error(start_payout(cluster, 50, make_rows(1), **options).wait_for_json(1), "import_required",
                              "wallet enable-ids --wallet 50")
        self.assertEqual(cluster.export_balances()[50], DEFAULT_BALANCE)
        cluster.run_command("wallet", "enable-ids", wallet=50)
        start_payout(cluster, 50, make_rows(1)).wait_for_json()
        self.assertEqual(cluster.export_balances()[50], DEFAULT_BALANCE - 1)

    def test_checkpoint_needs_no_earlier_receipt_for_new_ids(self):
        cluster = self.workspace.start_cluster(validators=4, account_mode="ids")
        start_payout(cluster, 50, make_rows(1), name="old").wait_for_json()
        cluster.run_command("cluster", "add", "validator")
        self.assert_payment_applies(cluster)
        checkpoint = self.assert_audit_passes(cluster)["checkpoint"]
        start_payout(cluster, 50, make_rows(1, "NEW"), name="new", checkpoint=checkpoint).wait_for_json()
        self.assert_error(start_payout(cluster, 50, make_rows(1), name="old", checkpoint=checkpoint).wait_for_json(1),
                          "before_checkpoint")
        self.assertEqual(cluster.export_balances()[50], DEFAULT_BALANCE - 2)
