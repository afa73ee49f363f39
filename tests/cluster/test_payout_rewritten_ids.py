"""A paid file runs again without its results file, after a program has rewritten a column of its --id template."""

from harness import DEFAULT_BALANCE
from known_failure import expect_known_failure
from payout_case import PayoutTestCase, Row


class RewrittenIdTest(PayoutTestCase):
    def pay_both_rows(self, *id_fields):
        """Pays one file of 1.00 for each of `id_fields`, with its own results file. Returns the sender's debit."""
        for index, fields in enumerate(id_fields):
            path = self.get_path(f"salaries-{self.sender}-{index}.csv")
            path.write_text(f"Period,Employee,recipient,amount\n{fields},1,1.00\n")
            self.cluster.start_command("payout", path, "--from", self.sender, id="salary-{Period}/{Employee}",
                                       currency="USD", count=1, total="1.00", plain_ids=True, resume=True,
                                       results=path.with_suffix(".results")).wait_for_result()
        debit = DEFAULT_BALANCE - self.cluster.export_balances()[self.sender]
        self.assertGreater(debit, 0)
        return debit

    def test_number_that_a_data_frame_wrote_as_a_float_is_not_paid_again(self):
        debit = self.pay_both_rows("2027-01,1042", "2027-01,1042.0")
        self.assertEqual(debit, 100)

    def test_month_in_another_language_is_not_paid_again(self):
        debit = self.pay_both_rows(*(f"{month},1042" for month in ("2027-03", "Mrz-27", "mars-27", "03.2027")))
        self.assertEqual(debit, 100)

    def test_date_that_became_a_serial_number_is_not_paid_again(self):
        debit = self.pay_both_rows("2027-01-31,1042", "46418,1042", "2027-02,46000", "46419,46000")
        self.assertEqual(debit, 200)

    def test_date_that_became_a_formatted_serial_number_is_not_paid_again(self):
        debit = self.pay_both_rows(*(f'"{date}",1042' for date in (
            "2027-01-31", "46,418", "46.418,00", "46418,00", "46 418", "$46,418.00", "46418.4375", "44956", "44,956")))
        self.assertEqual(debit, 100)

    def test_serial_number_that_became_a_date_is_not_paid_again(self):
        debit = self.pay_both_rows("46418,1", "2027-01-31,1", "44956,2", "2027-01-31,2", "46419,3", "2027-02,3")
        self.assertEqual(debit, 300)

    def test_fields_that_gained_separators_are_not_paid_again(self):
        debit = self.pay_both_rows("2025-12-09,1042", '2025-12-09,"1,042"', '"46,000","1,042"', "46.000,1.042")
        self.assertEqual(debit, 100)

    def test_number_that_lost_its_commas_or_apostrophes_is_not_paid_again(self):
        debit = self.pay_both_rows('2027-01,"1,042"', "2027-01,1'042", '2027-01,"1,042.00"', "2027-01,1042")
        self.assertEqual(debit, 100)

    def test_partly_paid_file_keeps_its_grouped_numbers(self):
        rows = [Row("e-1,042", 1, 100), Row("e-1,043", 2, 200)]
        self.pay_separately(rows[0])
        self.run_text('n,recipient,amount\n"1,042",1,1\n"1,043",2,2\n', 2, "3", id="e-{n}", plain_ids=True, resume=True)
        self.assert_paid_exactly(rows)

    def test_recorded_file_without_a_final_row_keeps_its_grouped_numbers(self):
        rows = [Row("e-1,042", 1, 100), Row("e-1,043", 2, 200)]
        self.register_rows(rows)
        self.run_text('n,recipient,amount\n"1,042",1,1\n"1,043",2,2\n', 2, "3", id="e-{n}", plain_ids=True)
        self.assert_paid_exactly(rows)

    def test_refusal_of_a_form_that_version_0_3_0_paid_says_how_to_keep_the_id(self):
        rows = [Row("e-46", 1, 100), Row("e-01/2027", 1, 100), Row("e-1,042", 1, 100)]
        for row in rows[:2]:
            self.pay_separately(row)
        for field, remedy, new_field, template in (("46.000", "write 46, which keeps the id", "46", "e-{n}"),
                                                   ("01/2027", "keep the id: read more or less", "2027", "e-01/{n}"),
                                                   ("1,042", "keep the ids: give its --results", "e-1,042", "{n}")):
            self.results_file.unlink(missing_ok=True)
            output = self.run_text(f'n,recipient,amount\n"{field}",1,1\n', 1, "1", 1, id="e-{n}", plain_ids=True)
            self.assert_error(output, "id_invalid", remedy)
            self.assertIn("If an earlier run had this form", output["error"]["message"])
            self.run_text(f'n,recipient,amount\n"{new_field}",1,1\n', 1, "1", id=template, plain_ids=True, resume=True)
        self.assert_paid_exactly(rows)

    def test_invoice_number_is_paid_although_a_month_is_a_used_key(self):
        rows = [Row("2027-01", 1, 100), Row("INV-46418", 2, 200)]
        self.pay_separately(rows[0])
        self.run_payout(rows[1:])
        self.assert_paid_exactly(rows)

    def test_number_that_lost_its_separators_or_became_a_month_is_not_paid_again(self):
        for id_fields in ("2027-01,1.042", "2027-01,1042"), ("46418,7", "2027-01,7"):
            earlier_debit = DEFAULT_BALANCE - self.cluster.export_balances()[self.sender]
            for path in self.get_path("").glob(f"salaries-{self.sender}-*.results"):
                path.unlink()
            debit = self.pay_both_rows(*id_fields) - earlier_debit
            with expect_known_failure("a look-up covers no formatted number, and only the first day of a month"):
                self.assertEqual(debit, 100)

    def test_manually_edited_id_is_not_paid_again(self):
        debit = self.pay_both_rows("2027-01,E1042", "2027-01,EMP1042")
        with expect_known_failure("a look-up covers only the forms of an id that a spreadsheet writes"):
            self.assertEqual(debit, 100)

    def test_date_that_version_0_3_0_paid_is_not_paid_again_in_iso_format(self):
        # Version 0.3.0 built this key from the field 01/2027, which is now refused.
        self.pay_separately(Row("salary-01/2027/1042", 1, 100))
        debit = self.pay_both_rows("2027-01,1042")
        with expect_known_failure("a look-up omits the date formats that only version 0.3.0 accepted"):
            self.assertEqual(debit, 100)

    def test_number_in_the_range_of_serial_numbers_is_paid(self):
        self.assertEqual(self.pay_both_rows("2027-01-31,1042", "46417,1042", "46418,1043"), 300)

    def test_date_that_a_spreadsheet_rewrote_is_not_paid_again(self):
        debit = self.pay_both_rows(*(f"{date},1042" for date in (
            "2027-01-31", "31.01.2027", "1/31/27", "31-01-2027", "31-Jan-27", "Jan-27", "2027-01-31 00:00:00")))
        self.assertEqual(debit, 100)
