"""Values of workbooks and messages that have a second reading."""

import datetime

import openpyxl

from harness import write_csv
from iso_messages import write_credit_transfers
from payout_case import PayoutTestCase, Row

HEADER = ["Invoice", "recipient", "amount"]


class CorporateFileReadingTest(PayoutTestCase):
    def try_payout(self, path, **options):
        return self.cluster.start_command("payout", path, "--from", self.sender, plain_ids=True,
                                          results=f"{path}.results", **options).wait_for_result()

    def get_debit(self):
        return self.initial_balances[self.sender] - self.cluster.export_balances()[self.sender]

    def test_formatted_number_in_an_id_is_not_paid_again_from_the_csv_export(self):
        workbook = openpyxl.Workbook()
        workbook.active.append(HEADER)
        workbook.active.append([1042, 1, 1.25])
        workbook.active["A2"].number_format = "#,##0"
        workbook.save(self.get_path("invoices.xlsx"))
        # A spreadsheet exports the displayed text.
        write_csv(self.get_path("invoices.csv"), HEADER, [("1,042", 1, "1.25")])
        write_csv(self.get_path("unformatted.csv"), HEADER, [(1042, 1, "1.25")])
        # The formatted files run both before and after the payment.
        for name in "invoices.xlsx", "invoices.csv", "unformatted.csv", "invoices.csv", "invoices.xlsx":
            self.try_payout(self.get_path(name), id="invoice-{Invoice}", currency="USD", count=1, total="1.25")
        debit = self.get_debit()
        self.assertEqual(debit, 125)

    def test_future_date_with_a_short_year_is_not_paid(self):
        date = (datetime.date.today() + datetime.timedelta(days=30)).strftime("%y-%m-%d")
        self.try_payout(write_credit_transfers(self.get_path("payout.xml"), self.sender, [Row("E2E-1", 1, 100)], date))
        debit = self.get_debit()
        self.assertEqual(debit, 0)
