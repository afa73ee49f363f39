"""Payments of one period never count for another, also if periods overlap."""

import json

from api_client import call_operation, make_transfer, sign_transactions
from harness import wait_until
from known_failure import expect_known_failure
from payout_case import LOG_FIRST_NONCE, ROW_FIRST_NONCE, PayoutTestCase, wait_for_final_status

SALARIES = [(1, 100, "salary"), (2, 200, "salary"), (3, 300, "salary")]
INVOICES = [(4, 400, "INV-1"), (5, 500, "INV-2"), (6, 600, "INV-3")]


class PayoutPeriodTest(PayoutTestCase):
    def sign_transfer(self, nonce, recipient, amount, reference):
        operation = make_transfer(recipient, amount) | {"reference": reference.ljust(16, b"\0").hex()}
        return sign_transactions(self.cluster, [(self.sender, nonce, operation)])[0]

    def submit_transaction(self, transaction):
        url = self.cluster.get_node("producer-0")["url"]
        wait_until("the transaction is final", lambda: call_operation(
            url, "submitBatch", {"transactions": [transaction]}, wait="final")[1]["results"][0]["status"] == "final")
        wait_for_final_status(self.cluster, self.sender, transaction["nonce"])

    def fetch_name_key(self, name):
        """Returns the log's hash of `name`, and switches to a new sender."""
        self.run_payout(self.write_rows([(9, 1, "")]), name=name)
        entry = wait_for_final_status(self.cluster, self.sender, LOG_FIRST_NONCE)["receipt"]["transaction"]
        self.setUp()
        return bytes.fromhex(entry["operation"]["reference"])[:8]

    def submit_batch_of_version_020(self, name_key):
        """Sends the second batch as version 0.2.0 did for INVOICES[:2] after it had skipped the first row."""
        self.submit_transaction(self.sign_transfer(LOG_FIRST_NONCE + 1, 2**32 - 1, 2 << 24 | 1, name_key + b"random"))
        self.submit_transaction(self.sign_transfer(ROW_FIRST_NONCE + 1, 5, 500, b"INV-2"))

    def test_retry_counts_no_retry_of_an_earlier_period(self):
        january, february = self.write_rows(SALARIES[:1]), self.write_rows(SALARIES[:1] + INVOICES[:1], "february")
        self.register_file(january)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE)
        self.register_file(february, after_nonce=ROW_FIRST_NONCE)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE + 1, last=ROW_FIRST_NONCE + 2)
        self.run_payout(january, retry_failed=True)
        options = {"after_nonce": ROW_FIRST_NONCE, "retry_failed": True}
        self.assert_error(self.run_payout(february, 1, skip_paid=True, **options), "payout_similar",
                          f"nonce {ROW_FIRST_NONCE + 3}")
        self.run_payout(february, allow_repeats=True, **options)
        self.assert_paid_exactly(2 * SALARIES[:1] + INVOICES[:1])

    def test_retry_counts_no_later_period_that_has_only_its_failed_rows(self):
        file = self.write_rows(SALARIES)
        self.register_file(file)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE)
        self.assert_error(self.run_payout(file, 1), "rows_failed")
        self.run_payout(self.write_rows(SALARIES[:1], "february"), after_nonce=ROW_FIRST_NONCE)
        self.assert_error(self.run_payout(file, 1, retry_failed=True, skip_paid=True), "payout_similar",
                          f"nonce {ROW_FIRST_NONCE + 3}")
        self.assert_paid_exactly(SALARIES)

    def test_predecessor_does_not_hide_a_transfer_that_version_020_skipped(self):
        name_key = self.fetch_name_key("february")
        self.cluster.transfer(self.sender, 4, "4.00", reference="INV-1")
        self.run_payout(self.write_rows(SALARIES[:1]), name="january")
        self.submit_batch_of_version_020(name_key)
        options = {"name": "february", "after": "january", "amend": True}
        for flags in {}, {"skip_paid": True}, {"skip_paid": True, "allow_repeats": True}:
            self.assert_error(self.run_payout(self.write_rows(INVOICES), 1, **options, **flags), "payout_similar",
                              "INV-1")
        self.run_payout(self.write_rows(INVOICES[1:]), **options)
        self.assert_paid_exactly(SALARIES[:1] + INVOICES)

    def test_batch_of_version_020_counts_no_salary_of_an_earlier_period(self):
        name_key = self.fetch_name_key("february")
        self.run_payout(self.write_rows(SALARIES[:1]), name="january")
        self.cluster.transfer(self.sender, 4, "4.00", reference="INV-1")
        self.submit_batch_of_version_020(name_key)
        file = self.write_rows(INVOICES[:2] + SALARIES[:1])
        self.assert_error(self.run_payout(file, 1, name="february", amend=True, skip_paid=True), "payout_similar",
                          f"nonce {ROW_FIRST_NONCE}")
        self.run_payout(self.write_rows(SALARIES[:1]), name="february-salary", after="february")
        self.assert_paid_exactly(2 * SALARIES[:1] + INVOICES[:2])

    def test_retry_counts_no_payment_of_a_later_period(self):
        file = self.write_rows(SALARIES)
        self.register_file(file)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE + 2, last=ROW_FIRST_NONCE + 2)
        self.assert_error(self.run_payout(file, 1), "rows_failed")
        self.run_payout(self.write_rows(SALARIES[1:], "february"), after_nonce=ROW_FIRST_NONCE)
        for options in {}, {"allow_repeats": True}:
            self.assert_error(self.run_payout(file, 1, retry_failed=True, skip_paid=True, **options),
                              "payout_similar", "Other payouts")
        self.run_payout(file, retry_failed=True, allow_repeats=True)
        self.assert_paid_exactly(SALARIES + SALARIES[1:])

    def test_retry_counts_no_payment_of_a_later_named_payout(self):
        file = self.write_rows(SALARIES)
        self.register_file(file)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE + 2)
        self.run_payout(file, name="february")
        self.assert_error(self.run_payout(file, 1, retry_failed=True, skip_paid=True), "payout_similar",
                          "Other payouts")

    def test_predecessor_does_not_hide_a_later_amendment_of_an_older_payout(self):
        self.run_payout(self.write_rows(INVOICES[:1]), name="suppliers")
        self.run_payout(self.write_rows(SALARIES), name="january")
        self.run_payout(self.write_rows(INVOICES[:2]), name="suppliers", amend=True)
        file = self.write_rows(SALARIES + INVOICES[1:2])
        names = {"name": "february", "after": "january"}
        for options in {}, {"skip_paid": True, "allow_repeats": True}:
            self.assert_error(self.run_payout(file, 1, **names, **options), "payout_similar", "1 possibly repeated row")
        self.assert_paid_exactly(SALARIES + INVOICES[:2])
        self.run_payout(file, allow_repeats=True, **names)
        self.assert_paid_exactly(2 * SALARIES + INVOICES[:2] + INVOICES[1:2])

    def test_amendment_does_not_repeat_a_later_retry_of_its_predecessor(self):
        first_file, names = self.write_rows(INVOICES[:1], "first"), {"name": "second", "after": "first"}
        self.register_file(first_file, name="first")
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE)
        self.run_payout(self.write_rows(INVOICES[1:2]), **names)
        self.run_payout(first_file, name="first", retry_failed=True)
        for options in {}, {"skip_paid": True}:
            self.assert_error(self.run_payout(self.write_rows(INVOICES), 1, amend=True, **names, **options),
                              "payout_similar", "1 possibly repeated row")
        self.run_payout(self.write_rows(INVOICES[1:]), amend=True, **names)
        self.assert_paid_exactly(INVOICES)

    def test_amendment_does_not_repeat_a_transfer_that_its_predecessor_counted_later(self):
        names = {"name": "second", "after": "first"}
        self.run_payout(self.write_rows(SALARIES), name="first")
        self.run_payout(self.write_rows(INVOICES[1:]), **names)
        self.cluster.transfer(self.sender, 4, "4.00", reference="INV-1")
        self.run_payout(self.write_rows(SALARIES + INVOICES[:1]), name="first", amend=True, skip_paid=True)
        self.assert_error(self.run_payout(self.write_rows(INVOICES), 1, amend=True, **names), "payout_similar", "INV-1")
        self.assert_paid_exactly(SALARIES + INVOICES)

    def test_predecessor_covers_its_amendments_before_this_payout(self):
        names = {"name": "february", "after": "january"}
        self.run_payout(self.write_rows(SALARIES[:1]), name="january")
        self.run_payout(self.write_rows(SALARIES), name="january", amend=True)
        self.run_payout(self.write_rows(SALARIES[:2]), **names)
        self.run_payout(self.write_rows(SALARIES), amend=True, **names)
        self.assert_paid_exactly(2 * SALARIES)

    def test_amendment_without_its_predecessor_counts_no_transfer_of_an_earlier_period(self):
        self.cluster.transfer(self.sender, 3, "3.00", reference="salary")
        self.run_payout(self.write_rows(SALARIES[:2]), name="january")
        self.run_payout(self.write_rows(SALARIES[:2]), name="february", after="january")
        file, options = self.write_rows(SALARIES), {"name": "february", "amend": True, "skip_paid": True}
        self.assert_error(self.run_payout(file, 1, **options), "payout_similar", "give --after")
        self.run_payout(file, after="january", **options)
        self.assert_paid_exactly(2 * SALARIES)

    def test_batch_of_version_020_keeps_the_row_that_another_payout_paid(self):
        name_key = self.fetch_name_key("january")
        self.run_payout(self.write_rows(INVOICES[:1]))
        self.submit_batch_of_version_020(name_key)

        amended_file = self.write_rows(INVOICES, "amended")
        options = {"name": "january", "amend": True, "allow_repeats": True}
        self.assert_error(self.run_payout(amended_file, 1, **options), "payout_similar", "Version 0.2.0")
        self.assert_error(self.run_payout(amended_file, 1, skip_paid=True, **options), "payout_similar", "INV-1")
        self.run_payout(self.write_rows(INVOICES[1:]), **options)
        self.assert_paid_exactly(INVOICES)

    def test_name_with_another_case_of_a_non_ascii_letter_is_already_paid(self):
        file = self.write_rows(SALARIES)
        self.run_payout(file, name="März")
        self.assertTrue(self.run_payout(file, name="MÄRZ")["is_already_paid"])
        self.run_payout(file, name="April", after="(MÄRZ)")
        self.assert_paid_exactly(2 * SALARIES)

    def test_names_with_differently_grouped_non_ascii_digits_are_distinct(self):
        file = self.write_rows(SALARIES)
        self.run_payout(file, name="۱/۱۱")
        result = json.loads(self.start_payout(file, name="۱۱/۱").process.communicate()[0])
        self.assertFalse(result.get("is_already_paid"))
        self.assert_paid_exactly(SALARIES)

    def test_row_is_not_paid_beside_a_transfer_that_a_producer_withholds(self):
        file = self.write_rows(INVOICES)
        self.register_file(file)
        withheld_transfer = self.sign_transfer(0, 4, 400, b"INV-1")
        self.run_payout(file)
        self.submit_transaction(withheld_transfer)
        received_amount = self.cluster.export_balances()[4] - self.initial_balances[4]
        with expect_known_failure("a payout cannot see a signed transfer that no honest producer has"):
            self.assertEqual(received_amount, 400)
