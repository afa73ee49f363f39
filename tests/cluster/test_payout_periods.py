"""Payments of one period never count for another, also if periods overlap."""

import json

from api_client import call_operation, make_transfer, sign_transactions
from harness import wait_until, write_csv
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

    def fetch_identity(self, rows, **options):
        return self.fetch_file_identity(self.write_rows(rows), **options)

    def fetch_file_identity(self, file, **options):
        """Returns the log's key and sequence digest of a payout of `file`, and switches to a new sender."""
        self.run_payout(file, **options)
        entry = wait_for_final_status(self.cluster, self.sender, LOG_FIRST_NONCE)["receipt"]["transaction"]
        self.setUp()
        return bytes.fromhex(entry["operation"]["reference"])[:14]

    def fetch_name_key(self, name):
        """Returns the log's hash of `name`, and switches to a new sender."""
        return self.fetch_identity([(9, 1, "")], name=name)[:8]

    def submit_old_entry(self, identity, row_count, entry_index=0, row_index=0, payout_distance=0):
        """Sends an entry as versions 0.1.0 and 0.2.0 did. The indexes count from the first log and row nonce."""
        self.submit_transaction(self.sign_transfer(
            LOG_FIRST_NONCE + entry_index, 2**32 - 1, (row_index + 1) << 24 | row_count,
            identity + payout_distance.to_bytes(2, "little")))

    def submit_rows(self, rows, row_index=0, frozen_recipients=()):
        for recipient in frozen_recipients:
            self.cluster.run_command("wallet", "freeze", wallet=recipient)
        for nonce, (recipient, amount, reference) in enumerate(rows, ROW_FIRST_NONCE + row_index):
            self.submit_transaction(self.sign_transfer(nonce, recipient, amount, reference.encode()))
        for recipient in frozen_recipients:
            self.cluster.run_command("wallet", "unfreeze", wallet=recipient)

    def write_extra_columns(self, header, extra_fields):
        """Writes SALARIES[:2] with one tuple of `extra_fields` for each row."""
        return write_csv(self.get_path(f"extra-{self.sender}.csv"), ["recipient", "amount", "reference", *header],
                         [(1, "1.00", "salary", *extra_fields[0]), (2, "2.00", "salary", *extra_fields[1])])

    def submit_batch_of_version_020(self, name_key):
        """Sends the second batch as version 0.2.0 did for INVOICES[:2] after it had skipped the first row."""
        self.submit_transaction(self.sign_transfer(LOG_FIRST_NONCE + 1, 2**32 - 1, 2 << 24 | 1, name_key + b"random"))
        self.submit_transaction(self.sign_transfer(ROW_FIRST_NONCE + 1, 5, 500, b"INV-2"))

    def test_retry_does_not_pay_a_failed_row_that_version_020_skipped(self):
        identity = self.fetch_identity(INVOICES, name="invoices")
        self.cluster.transfer(self.sender, 4, "4.00", reference="INV-1")
        self.submit_old_entry(identity, 3)
        self.submit_rows(INVOICES, frozen_recipients=[4])
        for options in {"retry_failed": True}, {"retry_failed": True, "allow_repeats": True}, {}:
            result = self.run_payout(self.write_rows(INVOICES), 1, name="invoices", skip_paid=True, **options)
            self.assert_error(result, "payout_similar", "Version 0.2.0")
        self.run_payout(self.write_rows(INVOICES[1:]), name="invoices", amend=True, skip_paid=True)
        self.assert_paid_exactly(INVOICES)

    def test_retry_does_not_pay_a_cancelled_row_that_version_020_skipped(self):
        identity = self.fetch_identity(INVOICES, name="invoices")
        file = self.write_rows(INVOICES)
        self.run_payout(file, name="urgent")
        self.submit_old_entry(identity, 3, entry_index=1, row_index=3)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE + 3, last=ROW_FIRST_NONCE + 5)
        for options in {"retry_failed": True}, {}:
            self.assert_error(self.run_payout(file, 1, name="invoices", amend=True, skip_paid=True, **options),
                              "payout_similar", "Version 0.2.0")
        self.assert_paid_exactly(INVOICES)

    def test_retry_of_a_payroll_of_version_020_needs_no_override(self):
        identity = self.fetch_identity(SALARIES, name="february")
        self.run_payout(self.write_rows(SALARIES), name="january")
        self.submit_old_entry(identity, 3, entry_index=1, row_index=3)
        self.submit_rows(SALARIES, row_index=3, frozen_recipients=[1])
        self.run_payout(self.write_rows(SALARIES), name="february", retry_failed=True)
        self.assert_paid_exactly(2 * SALARIES)

    def test_retry_without_skip_paid_does_not_pay_a_row_that_version_020_skipped(self):
        identity = self.fetch_identity(INVOICES, name="invoices")
        self.run_payout(self.write_rows(INVOICES[:1]), name="urgent")
        self.submit_old_entry(identity, 3, entry_index=1, row_index=1)
        self.submit_rows(INVOICES, row_index=1, frozen_recipients=[4])
        self.start_payout(self.write_rows(INVOICES), name="invoices", retry_failed=True).wait_for_result()
        received_amount = self.cluster.export_balances()[4] - self.initial_balances[4]
        with expect_known_failure("version 0.2.0 recorded nothing if --skip-paid left no row to pay"):
            self.assertEqual(received_amount, 400)

    def assert_transfers_count_only_after_a_new_entry(self):
        """January has counted a transfer for SALARIES[0]. Another one now pays February's SALARIES[2]."""
        self.cluster.transfer(self.sender, 3, "3.00", reference="salary")
        options = {"name": "february", "after": "january", "skip_paid": True}
        for flags in {}, {"allow_repeats": True}:
            result = self.run_payout(self.write_rows(SALARIES), 1, **options, **flags)
            self.assert_error(result, "payout_similar", "2 possibly repeated rows; nothing was sent. Version 0.2.0")
        self.assert_paid_exactly(SALARIES + SALARIES[2:])
        self.run_payout(self.write_rows(SALARIES[1:2]), **options)
        self.assert_paid_exactly(SALARIES + SALARIES[1:])
        self.cluster.transfer(self.sender, 1, "1.00", reference="salary")
        self.run_payout(self.write_rows(SALARIES), name="march", after="february", skip_paid=True)
        self.assert_paid_exactly(2 * SALARIES + SALARIES[1:])

    def test_transfer_that_a_batch_of_version_020_skipped_counts_for_no_other_payout(self):
        identity = self.fetch_identity(SALARIES, name="january")
        self.submit_old_entry(identity, 3)
        self.submit_rows(SALARIES, frozen_recipients=[1, 2])
        self.cluster.transfer(self.sender, 1, "1.00", reference="salary")
        self.submit_old_entry(identity[:8] + b"random", 1, entry_index=1, row_index=3, payout_distance=1)
        self.submit_rows(SALARIES[1:2], row_index=3)
        self.assert_transfers_count_only_after_a_new_entry()

    def test_transfer_that_completed_a_payout_of_version_020_counts_for_no_other_payout(self):
        self.submit_old_entry(self.fetch_identity(SALARIES, name="january"), 3)
        self.submit_rows(SALARIES, frozen_recipients=[1])
        self.cluster.transfer(self.sender, 1, "1.00", reference="salary")
        self.assert_transfers_count_only_after_a_new_entry()

    def test_transfer_that_an_amendment_of_version_020_added_counts_for_no_other_payout(self):
        self.submit_old_entry(self.fetch_identity(SALARIES[1:], name="january"), 2)
        self.submit_rows(SALARIES[1:])
        # Version 0.2.0 appended no entry when --amend --skip-paid added this row to January.
        self.cluster.transfer(self.sender, 1, "1.00", reference="salary")
        file, options = self.write_rows(SALARIES), {"name": "february", "after": "january"}
        self.assert_error(self.run_payout(file, 1, skip_paid=True, **options), "payout_similar", "Version 0.2.0")
        self.assert_paid_exactly(SALARIES)
        self.run_payout(file, allow_repeats=True, **options)
        self.assert_paid_exactly(2 * SALARIES)

    def test_cancelled_file_of_version_010_with_an_extra_column_is_not_paid(self):
        self.submit_old_entry(self.fetch_identity(SALARIES[:2]), 2)
        self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE, last=ROW_FIRST_NONCE + 1)
        file = self.write_extra_columns(["department"], [("sales",), ("support",)])
        self.assert_error(self.run_payout(file, 1), "payout_similar", f"--payout-nonce {LOG_FIRST_NONCE}")
        self.assert_error(self.run_payout(file, 1, payout_nonce=LOG_FIRST_NONCE), "rows_failed")
        self.assert_paid_exactly([])
        self.run_payout(file, after_nonce=LOG_FIRST_NONCE)
        self.assert_paid_exactly(SALARIES[:2])

    def test_extra_values_in_other_columns_are_not_reported_as_paid(self):
        self.run_payout(self.write_extra_columns(["month", "week"], 2 * [(1, 2)]))
        self.assertTrue(self.run_payout(self.write_extra_columns(["WEEK", "Month"], 2 * [(2, 1)]))["is_already_paid"])
        file = self.write_extra_columns(["month", "week"], 2 * [(2, 1)])
        for options in {"allow_repeats": True}, {"cache_directory": self.get_path(f"cache-{self.sender}")}:
            self.assert_error(self.run_payout(file, 1, **options), "payout_ambiguous", "other rows or columns")
        self.run_payout(file, name="2-1", after_nonce=LOG_FIRST_NONCE)
        self.assert_paid_exactly(2 * SALARIES[:2])

    def test_concurrent_files_with_permuted_extra_values_do_not_both_succeed(self):
        files = [self.write_extra_columns(["month", "week"], 2 * [fields]).rename(self.get_path(f"{fields[0]}.csv"))
                 for fields in ((1, 2), (2, 1))]
        commands = [self.start_payout(file, allow_repeats=True) for file in files]
        codes = [command.wait_for_result().get("error", {}).get("code") for command in commands]
        self.assertCountEqual(codes, [None, "payout_ambiguous"])
        self.assert_paid_exactly(SALARIES[:2])

    def test_extra_values_in_other_rows_are_not_reported_as_paid(self):
        file = self.write_extra_columns(["week"], [(1,), (2,)])
        self.run_payout(file)
        header, *lines = file.read_text().splitlines()
        file.write_text("\n".join([header, *reversed(lines)]))
        self.assertTrue(self.run_payout(file)["is_already_paid"])
        file = self.write_extra_columns(["week"], [(2,), (1,)])
        self.assert_error(self.run_payout(file, 1, allow_repeats=True), "payout_ambiguous",
                          f"--payout-nonce {LOG_FIRST_NONCE}")
        self.assertTrue(self.run_payout(file, payout_nonce=LOG_FIRST_NONCE)["is_already_paid"])
        self.assert_paid_exactly(SALARIES[:2])

    def test_extra_values_in_other_columns_than_in_version_020_are_not_reported_as_paid(self):
        self.submit_old_entry(self.fetch_file_identity(self.write_extra_columns(["month", "week"], 2 * [(1, 2)])), 2)
        self.submit_rows(SALARIES[:2])
        self.assertTrue(self.run_payout(self.write_extra_columns(["month", "week"], 2 * [(1, 2)]))["is_already_paid"])
        result = self.start_payout(self.write_extra_columns(["month", "week"], 2 * [(2, 1)])).wait_for_result()
        with expect_known_failure("an entry of version 0.2.0 has no layout digest"):
            self.assertFalse(result.get("is_already_paid"))

    def test_skipped_transfer_matches_no_other_row_by_its_reference(self):
        self.cluster.transfer(self.sender, 1, "1.00", reference="salary")
        self.run_payout(self.write_rows(SALARIES[:2]), skip_paid=True)
        self.assert_paid_exactly(SALARIES[:2])

    def test_skipped_transfer_shows_that_its_reference_is_shared(self):
        self.cluster.transfer(self.sender, 1, "1.00", reference="salary")
        self.cluster.transfer(self.sender, 3, "3.00", reference="salary")
        result = self.run_payout(self.write_rows(SALARIES[:1] + [(3, 301, "salary")]), 1, skip_paid=True)
        self.assert_error(result, "payout_similar", "3.00 to wallet 3")
        self.assertNotIn("add --skip-paid", result["error"]["message"])
        self.run_payout(self.write_rows(SALARIES[:2]), skip_paid=True)
        self.assert_paid_exactly(SALARIES)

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
