"""A token's quotas slow a payout down, and do not fail it."""

import signal
import time

from harness import poll_until, wait_until
from payout_case import PayoutTestCase, Row, issue_token, make_rows

# A quota of one query a second repays a query for headers in this time.
HEADERS_DEBT_SECONDS = 100


class PayoutQuotaTest(PayoutTestCase):
    def issue_token(self, **options):
        return issue_token(self.cluster, f"quota-{self.sender}", **{"accounts": self.sender, **options})

    def test_run_outlasts_its_timeout_while_rows_become_final(self):
        # Four producers admit about 1,700 rows within the timeout.
        rows = make_rows(2200)
        self.run_payout(rows, token_file=self.issue_token(submissions_per_second=20), timeout=20)
        self.assert_paid_exactly(rows)

    def pay_single_rows(self, queries_per_second, **options):
        rows = [Row(f"INV-{index}", index, index) for index in range(1, 6)]
        token_file = self.issue_token(queries_per_second=queries_per_second)
        for row in rows:
            self.run_payout([row], name=row.key, token_file=token_file, **options)
        self.assert_paid_exactly(rows)

    def test_consecutive_payouts_of_one_row_fit_the_quota(self):
        self.pay_single_rows(2, timeout=10)

    def test_consecutive_payouts_of_one_row_fit_the_smallest_quota(self):
        self.pay_single_rows(1, timeout=30)

    def test_recipients_are_checked_on_a_chain_with_two_currencies(self):
        self.cluster.run_command("registry", "apply", add_currency="PHP:2")
        rows = make_rows(15_000)
        self.run_payout(rows, token_file=self.issue_token(accounts="all", queries_per_second=20), timeout=60)
        self.assert_paid_exactly(rows)

    def test_repetition_outlasts_the_debt_of_its_own_queries(self):
        rows = make_rows(6000)
        self.run_payout(rows)
        # A look-up of 1,024 paid ids leaves a debt of 20 s at a producer.
        report = self.run_payout(rows, token_file=self.issue_token(queries_per_second=50), timeout=10)
        self.assertTrue(report["is_already_paid"])

    def test_run_under_both_quotas_ends_after_its_last_row(self):
        rows = [Row(f"INV-{index}", 1, 1) for index in range(1200)]
        command = self.start_payout(rows, token_file=self.issue_token(submissions_per_second=10, queries_per_second=1))
        self.addCleanup(command.process.kill)
        expected_balance = self.initial_balances[1] + len(rows)
        wait_until("all rows are paid", lambda: self.cluster.export_balances()[1] == expected_balance, 0.5)
        poll_until(lambda: command.process.poll() is not None, 5)
        self.assertEqual(command.process.returncode, 0)

    def test_verification_after_a_restart_leaves_quota_for_the_run(self):
        rows = make_rows(20)
        with self.start_without_finality(rows, token_file=self.issue_token(queries_per_second=1)) as command:
            command.process.send_signal(signal.SIGSTOP)
        self.cluster.stop()
        self.cluster.start()
        self.cluster.kill_node("producer-3")
        self.addCleanup(self.cluster.start)
        start_time = time.monotonic()
        command.process.send_signal(signal.SIGCONT)
        self.assertEqual(command.wait_for_json()["paid_row_count"], len(rows))
        self.assertLess(time.monotonic() - start_time, 0.9 * HEADERS_DEBT_SECONDS)
        self.assert_paid_exactly(rows)
