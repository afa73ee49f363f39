"""Workbooks of real writers are paid only where they show what is paid."""

import datetime
from pathlib import Path

import openpyxl
import xlsxwriter
from openpyxl.formatting.rule import Rule
from openpyxl.styles.differential import DifferentialStyle
from openpyxl.styles.numbers import NumberFormat

from harness import run_command
from known_failure import expect_known_failure
from payout_case import PayoutTestCase, Row, read_csv

# LibreOffice 7.4 wrote these, by `soffice --headless --convert-to xlsx`. Both have ROWS, with a title, formulas, dates,
# a currency format and a merged totals row. A filter hides the second row of one.
FIXTURES = Path(__file__).resolve().parents[1] / "fixtures" / "workbooks"
HEADER = ["id", "recipient", "amount", "reference"]
ROWS = [Row("INV-1", 1, 123450, "2027-01-31"), Row("INV-2", 2, 30, "2027-01-31")]
CELLS = [[row.key, row.recipient, row.amount / 100, datetime.date(2027, 1, 31)] for row in ROWS]
ACCOUNTING_FORMAT = '_("$"* #,##0.00_);_("$"* \\(#,##0.00\\);_("$"* "-"??_);_(@_)'


class WorkbookWriterTest(PayoutTestCase):
    def write_with_openpyxl(self, edit_sheet=lambda sheet: None):
        workbook = openpyxl.Workbook()
        sheet = workbook.active
        for cells in [["Payroll in USD"], HEADER, *CELLS, ["Total", None, "=SUM(C3:C4)"]]:
            sheet.append(cells)
        for cell_range in "A1:D1", "A5:B5":
            sheet.merge_cells(cell_range)
        sheet["C3"].number_format = ACCOUNTING_FORMAT
        sheet["C4"].number_format = "#,##0.00"
        edit_sheet(sheet)
        workbook.save(self.get_path("openpyxl.xlsx"))
        return self.get_path("openpyxl.xlsx")

    def write_with_xlsxwriter(self, edit_sheet=lambda workbook, sheet: None):
        with xlsxwriter.Workbook(self.get_path("xlsxwriter.xlsx"), {"default_date_format": "yyyy-mm-dd"}) as workbook:
            sheet = workbook.add_worksheet()
            sheet.merge_range("A1:D1", "Payroll", workbook.add_format())
            for index, cells in enumerate([HEADER, *CELLS, [None, "Total", "=SUM(C3:C4)"]], 1):
                sheet.write_row(index, 0, cells)
            sheet.set_column("C:C", 14, workbook.add_format({"num_format": 44}))
            sheet.autofilter("A2:D4")
            sheet.conditional_format("C3:C4", {"type": "no_blanks", "format": workbook.add_format({"bold": True})})
            edit_sheet(workbook, sheet)
        return self.get_path("xlsxwriter.xlsx")

    def pay_workbook(self, path, expected_exit_code=0):
        return self.cluster.run_command("payout", path, "--from", self.sender, currency="USD", count=2, total="1234.80",
                                        plain_ids=True, results=self.results_file,
                                        expected_exit_code=expected_exit_code)

    def assert_refused(self, path, message_part):
        with self.subTest(message_part):
            self.assert_error(self.pay_workbook(path, 1), "xlsx_invalid", message_part)

    def test_ordinary_workbooks_have_the_same_payments(self):
        self.pay_workbook(FIXTURES / "libreoffice.xlsx")
        for path in self.write_with_openpyxl(), self.write_with_xlsxwriter():
            self.assertTrue(self.pay_workbook(path)["is_already_paid"])
        self.assertTrue(self.run_payout(ROWS)["is_already_paid"])
        self.assert_paid_exactly(ROWS)

    def test_cells_that_may_show_something_else_are_refused(self):
        for edit_sheet, message_part in [
            (lambda sheet: sheet.merge_cells("D3:D4"), "reference in cell D3 is merged"),
            (lambda sheet: sheet.merge_cells("B3:B4"), "recipient in cell B3 is merged"),
            (lambda sheet: sheet.row_dimensions.group(4, hidden=True), "line 4: the row is hidden"),
            (lambda sheet: setattr(sheet.column_dimensions["B"], "hidden", True), "B3 is in a hidden column"),
            (lambda sheet: setattr(sheet["A3"], "number_format", '"X-"@'), "A3 has a number format"),
            (lambda sheet: setattr(sheet["C3"], "number_format", "#,##0"), "C3 is a fraction with more decimals"),
            (lambda sheet: sheet.cell(4, 2, "=1+1"), "B4 is a formula"),
        ]:
            self.assert_refused(self.write_with_openpyxl(edit_sheet), message_part)
        for edit_sheet, message_part in [
            (lambda _, sheet: sheet.write("B3", "=0+1"), "B3 is a formula"),
            (lambda _, sheet: sheet.set_row(3, 0), "line 4: the row is hidden"),
            (lambda _, sheet: sheet.set_row(2, 0.75), "line 3: the row is hidden"),
            (lambda _, sheet: sheet.set_column_pixels("B:B", 1), "B3 is in a hidden column"),
            (lambda _, sheet: sheet.conditional_format("C3:C4", {"type": "data_bar", "bar_only": True}),
             "C3 has a conditional"),
            (lambda workbook, sheet: sheet.conditional_format(
                "C4:C9", {"type": "no_blanks", "format": workbook.add_format({"num_format": "0,"})}),
             "C4 has a conditional number format"),
        ]:
            self.assert_refused(self.write_with_xlsxwriter(edit_sheet), message_part)
        self.assert_refused(FIXTURES / "libreoffice-filtered.xlsx", "line 4: the row is hidden or filtered")
        self.assert_paid_exactly([])

    def write_with_cell(self, cell_name, value, number_format="General"):
        def edit_sheet(sheet):
            sheet[cell_name] = value
            sheet[cell_name].number_format = number_format

        return self.write_with_openpyxl(edit_sheet)

    def test_title_or_footer_that_may_show_a_unit_is_refused(self):
        date = datetime.date(2027, 1, 31)
        for cell, code, message_part in [
            (("A1", '="Amounts in "&"EUR"'), "xlsx_invalid", "A1 may state a unit, and is a formula"),
            (("A1", "Payroll", '@" in EUR"'), "xlsx_invalid", "A1 may state a unit, and has a number format"),
            (("A5", "Total", '@" in EUR"'), "xlsx_invalid", "A5 may state a unit, and has a number format"),
            (("A1", date, '"Payroll in EUR, "mmm yyyy'), "currency_mismatch", "in EUR"),
            (("A1", 2027, '0" (000s)"'), "currency_mismatch", "000s"),
            (("C5", 1234.8, '0" EUR"'), "currency_mismatch", 'EUR"'),
            (("C5", "=SUM(C3:C4)", '#,##0.00" EUR"'), "currency_mismatch", '"EUR"'),
            (("C5", "=SUM(C3:C4)", "[$€-407] #,##0.00"), "currency_mismatch", '"EUR"'),
        ]:
            with self.subTest(cell):
                self.assert_error(self.pay_workbook(self.write_with_cell(*cell), 1), code, message_part)
        self.assert_paid_exactly([])
        for cell in [("A1", date, '"Payroll in USD, "mmm yyyy'), ("A1", date, "[$-409]m/d/yy h:mm AM/PM"),
                     ("A1", 0.5, "0.0"), ("C5", 1234.8, '"$"#,##0'), ("C5", "=SUM(C3:C4)", '"$"#,##0.00')]:
            self.pay_workbook(self.write_with_cell(*cell))
        self.assert_paid_exactly(ROWS)

    def test_unit_in_a_comment_page_header_drawing_or_other_sheet_is_refused(self):
        unit = "Amounts in EUR"
        for location, edit_sheet in [
            ("comment", lambda _, sheet: sheet.write_comment("C2", unit)),
            ("page header", lambda _, sheet: sheet.set_header(unit)),
            ("drawing", lambda _, sheet: sheet.insert_textbox("F1", unit)),
            ("second sheet", lambda workbook, _: workbook.add_worksheet("Notes").write("A1", unit)),
        ]:
            self.sender = next(self.senders)
            output = self.cluster.start_command(
                "payout", self.write_with_xlsxwriter(edit_sheet), "--from", self.sender, currency="USD", count=2,
                total="1234.80", plain_ids=True, sheet="Sheet1",
                results=self.get_path(f"payout-{self.sender}.results")).wait_for_result()
            with expect_known_failure(f"a payout in USD ignores the unit EUR in a {location}"):
                self.assertFalse(output["ok"])

    def test_footer_whose_uncomputed_formula_states_a_unit_is_refused(self):
        for formula in '="Amounts in "&"EUR"', '=SUM(C3:C4)&" EUR"', "=Units!A1", '=TEXT(SUM(C3:C4),"0 €")', "=+A1":
            self.assert_refused(self.write_with_cell("D5", formula), "D5 may state a unit, and is a formula")
        self.assert_paid_exactly([])

    def test_footer_whose_uncomputed_formula_is_a_number_is_accepted(self):
        for formula in "=sum(C3:C4)", "= +SUM(C3:C4)", '=SUMIF(C3:C4,">0")', "=SUMPRODUCT(C3:C4)", "=$C$3 + C4":
            self.pay_workbook(self.write_with_cell("C5", formula))
        self.assert_paid_exactly(ROWS)

    def test_title_whose_conditional_format_states_a_unit_is_refused(self):
        def write_with_rule(cell_range):
            style = DifferentialStyle(numFmt=NumberFormat(numFmtId=170, formatCode='@" in EUR"'))
            rule = Rule(type="expression", formula=["TRUE"], dxf=style)
            return self.write_with_openpyxl(lambda sheet: sheet.conditional_formatting.add(cell_range, rule))

        for cell_range, cell_name in ("A1", "A1"), ("B5:F9", "C5"):
            self.assert_refused(write_with_rule(cell_range), f"{cell_name} may state a unit, and has a conditional")
        self.assert_paid_exactly([])
        self.pay_workbook(write_with_rule("E1:F9"))
        self.assert_paid_exactly(ROWS)

    def test_title_whose_later_format_section_states_a_unit_is_refused(self):
        for cell in [("A1", 0, '0;0;"Amounts in EUR"'), ("A1", -1, '0;"Amounts in EUR"'),
                     ("A1", 5, '[>9]0;"Amounts in EUR"'), ("C5", "=SUM(C3:C4)", '0;"Amounts in EUR"')]:
            with self.subTest(cell):
                self.assert_error(self.pay_workbook(self.write_with_cell(*cell), 1), "currency_mismatch", "in EUR")
        self.assert_paid_exactly([])

    def test_numbered_copy_has_no_rounded_amount_and_keeps_the_unit_of_a_title(self):
        def number_rows(cell_name, *cell, expected_exit_code=0):
            workbook = openpyxl.load_workbook(self.write_with_cell(cell_name, *cell))
            workbook.active["A2"] = "Name"
            workbook.save(self.get_path("unnumbered.xlsx"))
            return run_command("payout", "add-ids", self.get_path("unnumbered.xlsx"), prefix="a-",
                               expected_exit_code=expected_exit_code)

        for amount in 12345678901234.56, 12345678901234.01, 123456789.12345678:
            with self.subTest(amount):
                self.assert_error(number_rows("C3", amount, expected_exit_code=1), "xlsx_invalid", "may have rounded")
        for amount in 123456789012.34, "12345678901234.56":
            self.assertIn(f",{amount},", number_rows("C3", amount)["text"])
        self.assertIn("in EUR", number_rows("A1", datetime.date(2027, 1, 31), 'mmm yyyy" in EUR"')["text"])

    def test_legs_and_openings_have_the_same_rules(self):
        public_key = run_command("key", "create", self.get_path("owner.key"))["public_key"]
        path = self.get_path("table.xlsx")
        for rows, arguments in [
            ([["sender", "recipient", "amount"], [self.sender, "=0+1", 5]], ["transfer", "--legs", path]),
            ([["public_key", "id"], [public_key, '="a"']],
             ["wallet", "open-file", path, "--registrar", 0, "--id", "customer-{id}", "--results", self.results_file]),
        ]:
            with xlsxwriter.Workbook(path) as workbook:
                sheet = workbook.add_worksheet()
                for index, cells in enumerate(rows):
                    sheet.write_row(index, 0, cells)
            self.assert_error(self.cluster.run_command(*arguments, expected_exit_code=1), "xlsx_invalid",
                              "B2 is a formula")
        self.assert_paid_exactly([])

    def test_numbered_copy_of_rows_with_empty_last_cells_is_paid(self):
        workbook = openpyxl.Workbook()
        for cells in HEADER[1:], [1, 8, 250], [2, 3]:
            workbook.active.append(cells)
        workbook.save(self.get_path("sparse.xlsx"))
        copy = run_command("payout", "add-ids", self.get_path("sparse.xlsx"), prefix="a-")["text"]
        self.run_text(copy, 2, "11", plain_ids=True)
        self.assert_paid_exactly([Row("a-1", 1, 800), Row("a-2", 2, 300)])

    def test_numbered_copy_has_no_formula_and_no_lost_value(self):
        def number_rows(note, expected_exit_code=0):
            def edit_sheet(_, sheet):
                sheet.write("A2", "Name")
                sheet.write_string("A3", "=1+1")
                sheet.write("A4", note)

            return run_command("payout", "add-ids", self.write_with_xlsxwriter(edit_sheet), prefix="a-",
                               expected_exit_code=expected_exit_code)

        copy = self.get_path("copy.csv")
        copy.write_text(number_rows(-5)["text"].partition("\n")[2])
        self.assertEqual([(row["id"], row["Name"]) for row in read_csv(copy)[:2]], [("a-1", "'=1+1"), ("a-2", "-5")])
        self.assert_error(number_rows("=B1", 1), "xlsx_invalid", "A4 is a formula")
        self.assert_error(number_rows(2.1e26, 1), "xlsx_invalid", "A4 has over 15 digits")
