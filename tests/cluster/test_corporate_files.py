"""Pays xlsx and pain.001 files, writes pain.002 and camt.053, and opens wallets from a file."""

import datetime

import openpyxl

from harness import run_command, wait_until, write_csv
from iso_messages import list_fields, read_message, write_credit_transfers
from payout_case import (PayoutTestCase, Row, fetch_executed_balances, kill_command, make_rows, pause_finality,
                         read_csv)

LONG_REFERENCE = "Müller & Söhne <invoice 2027/0042>"


class CorporateFileTest(PayoutTestCase):
    def start_message(self, rows, execution_date="2026-01-31", **options):
        path = write_credit_transfers(self.get_path(f"payout-{self.sender}.xml"), self.sender, rows, execution_date)
        self.report_file = self.get_path(f"report-{self.sender}.xml")
        return self.cluster.start_command("payout", path, "--from", self.sender, plain_ids=True,
                                          results=self.results_file, status_report=self.report_file, **options)

    def pay_message(self, rows, expected_exit_code=0, *arguments, **options):
        return self.start_message(rows, *arguments, **options).wait_for_json(expected_exit_code)

    def test_workbook_pays_the_same_ids_as_its_csv(self):
        rows = make_rows(5000)
        workbook = openpyxl.Workbook()
        workbook.active.append(["Notes"])
        sheet = workbook.create_sheet("January")
        for cells in [["Payroll"], [], ["ID", "Recipient", "Amount", "Reference"],
                      *([row.key, row.recipient, row.amount * 0.01, row.reference] for row in rows)]:
            sheet.append(cells)
        path = self.get_path("payout.xlsx")
        workbook.save(path)
        output = self.cluster.run_command("payout", path, "--from", self.sender, currency="USD", count=len(rows),
                                          total="199.95", plain_ids=True, results=self.results_file)
        self.assertEqual(output["paid_row_count"], len(rows))
        self.assertTrue(self.run_payout(rows)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_status_report_follows_a_retry(self):
        rows = [Row("E2E-1", 1, 1250, LONG_REFERENCE), Row("E2E-2", 2, 7)]
        with self.freeze_wallet(2):
            self.assert_error(self.pay_message(rows, 1), "rows_failed")
        report = read_message(self.report_file)
        self.assertEqual(list_fields(report, "OrgnlGrpInfAndSts", "OrgnlMsgId", "OrgnlCtrlSum", "GrpSts"),
                         [("MESSAGE-1", "12.57", "PART")])
        self.assertEqual(list_fields(report, "TxInfAndSts", "OrgnlEndToEndId", "TxSts", "StsRsnInf/Rsn/Cd"),
                         [("E2E-1", "ACSC", None), ("E2E-2", "RJCT", "AC06")])
        initial_balance = min(fetch_executed_balances(self.cluster, self.sender))
        with pause_finality(self.cluster):
            command = self.start_message(rows, retry_failed=True)
            wait_until("the retry is pending",
                       lambda: min(fetch_executed_balances(self.cluster, self.sender)) < initial_balance)
            kill_command(command)
        self.assertEqual(list_fields(read_message(self.report_file), "TxInfAndSts", "TxSts"), [("ACSC",), ("PDNG",)])
        self.pay_message(rows, retry_failed=True)
        self.assertEqual(read_message(self.report_file).findtext(".//GrpSts"), "ACSC")
        self.assertTrue(self.run_payout(rows)["is_already_paid"])
        self.assert_paid_exactly(rows)

    def test_message_is_not_paid_before_its_date(self):
        rows = [Row("E2E-1", 1, 100)]
        self.assert_error(self.pay_message(rows, 1, "2999-01-01"), "not_due")
        self.assert_error(self.pay_message(rows, 1, total="2.00"), "control_mismatch")
        self.assertFalse(self.report_file.exists())
        self.assert_paid_exactly([])
        self.pay_message(rows, 0, "2999-01-01", ignore_execution_date=True)
        self.assert_paid_exactly(rows)

    def test_camt_statement_books_each_posting_once(self):
        self.pay_message([Row("E2E-1", 1, 1250, LONG_REFERENCE)])
        self.cluster.transfer(3, self.sender, "5.00", reference="a<b\uffff")
        self.cluster.transfer(self.sender, 3, "9999999.00", expected_exit_code=1)
        legs = write_csv(self.get_path("legs.csv"), ["sender", "recipient", "amount"],
                         [(self.sender, 4, "2.00"), (4, self.sender, "0.50")])
        self.cluster.run_command("transfer", legs=legs)
        addresses = {wallet: self.cluster.run_command("wallet", "balance", wallet=wallet)["address"]
                     for wallet in [1, 3, 4]}
        path = self.get_path("statement.xml")
        for version in ["02", "08"]:
            self.run_wallet_command("statement", camt=path, camt_version=version, payout_results=self.results_file)
            self.assertIn(f"camt.053.001.{version}", path.read_text())
            statement = read_message(path)
            self.assertEqual(list_fields(statement, "Bal", ".//Cd", "Amt"),
                             [("OPBD", "1000000.00"), ("CLBD", "999991.00")])
            self.assertEqual(list_fields(statement, "Ntry", "Amt", "CdtDbtInd", ".//Othr/Id"),
                             [("12.50", "DBIT", addresses[1]), ("5.00", "CRDT", addresses[3]),
                              ("2.00", "DBIT", addresses[4]), ("0.50", "CRDT", addresses[4])])
            self.assertEqual(list_fields(statement, "TxDtls", ".//EndToEndId", ".//Ustrd")[:2],
                             [("E2E-1", LONG_REFERENCE), ("NOTPROVIDED", "613c62efbfbf" + 20 * "0")])
            self.assertEqual(len(set(list_fields(statement, "Ntry", "AcctSvcrRef"))), 4)

        earlier_day = datetime.date.today() - datetime.timedelta(days=3)
        self.run_wallet_command("statement", camt=path, through=earlier_day, **{"from": earlier_day})
        statement = read_message(path)
        self.assertEqual(list_fields(statement, "FrToDt", "FrDtTm", "ToDtTm"),
                         [(f"{earlier_day}T00:00:00Z", f"{earlier_day}T23:59:59Z")])
        self.assertIsNone(statement.find(".//Ntry"))

    def test_camt_statement_books_a_payment_to_the_sender(self):
        self.pay_message([Row("E2E-1", self.sender, 1250)])
        path = self.get_path("statement.xml")
        self.run_wallet_command("statement", camt=path, payout_results=self.results_file)
        self.assertEqual(list_fields(read_message(path), "Ntry", "Amt", "CdtDbtInd", ".//EndToEndId"),
                         [("12.50", "DBIT", "E2E-1"), ("12.50", "CRDT", "E2E-1")])

    def test_camt_statements_of_periods_without_blocks_have_their_own_ids(self):
        path = self.get_path("statement.xml")
        statement_ids = set()
        for day in "2020-01-01", "2020-01-02":
            self.run_wallet_command("statement", camt=path, through=day, **{"from": day})
            statement_ids.add(read_message(path).findtext(".//Stmt/Id"))
        self.assertEqual(len(statement_ids), 2)
        output = self.run_wallet_command("statement", camt=path, through="2020-01-01", expected_exit_code=2,
                                         **{"from": "2020-01-02"})
        self.assert_error(output, "usage_invalid", "--from")

    def test_no_other_output_replaces_the_results_of_a_payout(self):
        rows = make_rows(2)
        self.pay_message(rows)
        results = self.results_file.read_bytes()
        public_key = run_command("key", "create", self.get_path("customer.key"))["public_key"]
        path = write_csv(self.get_path("openings.csv"), ["id", "public_key"], [("opening-1", public_key)])
        for arguments in [
            ["wallet", "open-file", path, "--registrar", 0, "--results"],
            ["wallet", "open-file", path, "--registrar", 0, "--dry-run", "--results"],
            ["wallet", "statement", "--wallet", self.sender, "--csv"],
            ["transfer", "--from", self.sender, "--to", 1, "--amount", 1, "--idempotency-key", "a", "--receipt"],
            ["bench", "--rate", 1, "--seconds", 1, "--report"],
        ]:
            with self.subTest(arguments):
                self.results_file.write_bytes(results)
                output = self.cluster.run_command(*arguments, self.results_file, expected_exit_code=1)
                self.assert_error(output, "file_exists", "results of a payout")
                self.assertEqual(self.results_file.read_bytes(), results)
        self.assert_paid_exactly(rows)

    def test_option_of_another_format_is_refused_except_in_a_profile(self):
        rows = [Row("INV-1", 1, 500)]
        table = [["id", "recipient", "amount"], ["INV-1", 1, 5]]
        csv_file = write_csv(self.get_path("formats.csv"), table[0], table[1:])
        xml_file = write_credit_transfers(self.get_path("formats.xml"), self.sender, rows, "2026-01-31")
        xlsx_file = self.get_path("formats.xlsx")
        workbook = openpyxl.Workbook()
        for cells in table:
            workbook.active.append(cells)
        workbook.save(xlsx_file)
        profile_file = self.get_path("formats.toml")
        profile_file.write_text('sheet = "Sheet"\nencoding = "windows-1252"\ndecimal-separator = "comma"\n')

        for option, accepted_files in [
            (["--sheet", "Sheet"], [xlsx_file]),
            (["--encoding", "windows-1252"], [csv_file]),
            (["--decimal-separator", "comma"], [csv_file, xlsx_file]),
            (["--ignore-execution-date"], [xml_file]),
            (["--profile", profile_file], [csv_file, xlsx_file, xml_file]),
        ]:
            for path in csv_file, xlsx_file, xml_file:
                with self.subTest(option=option, path=path):
                    output = self.cluster.run_command(
                        "payout", path, "--from", self.sender, *option, currency="USD", count=1, total=5,
                        plain_ids=True, dry_run=True, expected_exit_code=0 if path in accepted_files else 2)
                    if path not in accepted_files:
                        self.assert_error(output, "usage_invalid", f"{option[0]} applies only to")
        for arguments in (["payout", "add-ids", csv_file, "--prefix", "a-"],
                          ["wallet", "open-file", csv_file, "--registrar", 0, "--dry-run"]):
            run = run_command if "add-ids" in arguments else self.cluster.run_command
            self.assert_error(run(*arguments, sheet="Sheet", expected_exit_code=2), "usage_invalid", "--sheet applies")

    def test_file_opens_each_wallet_once(self):
        keys = [run_command("key", "create", self.get_path(f"owner-{index}.key"))["public_key"] for index in range(2)]

        def open_wallets(rows, expected_exit_code=0, registrar=0, **options):
            path = write_csv(self.get_path("customers.csv"), ["Customer", "public_key", "currency"], rows)
            return self.cluster.run_command("wallet", "open-file", path, registrar=registrar, id="customer-{Customer}",
                                            results=self.results_file, expected_exit_code=expected_exit_code, **options)

        rows = [(index, keys[index % 2], "usd" if index % 3 else "") for index in range(4200)]
        output = open_wallets([*rows, rows[0], ("a", keys[0], "XXX"), ("b", keys[0][:-1], "")], 1)
        self.assertEqual([row["code"] for row in output["invalid_rows"]],
                         ["id_duplicate", "unknown_currency", "public_key_invalid"])
        self.assert_error(open_wallets(rows, 1, registrar=1), "not_registrar")
        self.assertEqual(open_wallets(rows, dry_run=True)["row_count"], len(rows))
        self.assertEqual(self.cluster.export_balances(), self.initial_balances)

        open_wallets(rows[:10])
        first_results = read_csv(self.results_file)
        self.assertEqual(open_wallets(rows)["outcomes"], {"applied": len(rows)})
        results = read_csv(self.results_file)
        self.assertEqual(results[:10], first_results)
        self.assertCountEqual([int(row["wallet"]) for row in results],
                              set(self.cluster.export_balances()) - set(self.initial_balances))
        for row, key in zip(results[-2:], keys):
            self.assertEqual(self.cluster.run_command("wallet", "balance", wallet=row["address"])["public_key"], key)

        self.assert_error(open_wallets([(0, keys[1], "")], 1), "idempotency_conflict")
        self.assertEqual([(row["outcome"], row["address"]) for row in read_csv(self.results_file)], [("conflict", "")])
