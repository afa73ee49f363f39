"""Bulk queries of `payout` whose cost exceeds what a token's query quota grants within --timeout."""

from harness import poll_until, wait_until
from payout_case import PayoutTestCase, kill_command, make_rows


class QueryQuotaTest(PayoutTestCase):
    def issue_token(self, accounts, queries_per_second):
        token_file = self.get_path(f"{self.sender}.token")
        self.cluster.run_command("token", "issue", accounts=accounts, queries_per_second=queries_per_second,
                                 output=token_file)
        return token_file

    def test_recipients_are_checked_on_a_chain_with_two_currencies(self):
        self.cluster.run_command("registry", "apply", add_currency="PHP:2")
        rows = make_rows(15_000)
        self.run_payout(self.write_rows(rows), token_file=self.issue_token("all", 20), timeout=60)
        self.assert_paid_exactly(rows)

    def test_repetition_outlasts_the_debt_of_its_own_queries(self):
        file = self.write_rows(make_rows(6000))
        self.run_payout(file)
        # A look-up of 1,024 nonces leaves a debt of 20 s at a producer.
        report = self.run_payout(file, token_file=self.issue_token(self.sender, 50), timeout=10)
        self.assertTrue(report["is_already_paid"])

    def test_wide_cancellations_do_not_exhaust_the_quota(self):
        # Each restart of an SDK process cancels the rest of a window of 65,536 nonces.
        for first_nonce in range(0, 3 * 2**16, 2**16):
            self.cluster.run_command("wallet", "cancel-nonces", wallet=self.sender, first=first_nonce,
                                     last=first_nonce + 2**16 - 1)
        rows = make_rows(1)
        command = self.start_payout(self.write_rows(rows), token_file=self.issue_token(self.sender, 10))
        self.addCleanup(kill_command, command)
        poll_until(lambda: command.process.poll() is not None, 60)
        self.assertEqual(command.process.returncode, 0)
        self.assert_paid_exactly(rows)

    def test_run_under_both_quotas_ends_after_its_last_row(self):
        token_file = self.get_path(f"{self.sender}.token")
        self.cluster.run_command("token", "issue", accounts=self.sender, submissions_per_second=10,
                                 queries_per_second=1, output=token_file)
        rows = [(1, 1, f"INV-{index}") for index in range(1200)]
        command = self.start_payout(self.write_rows(rows), token_file=token_file)
        self.addCleanup(kill_command, command)
        expected_balance = self.initial_balances[1] + len(rows)
        wait_until("all rows are paid", lambda: self.cluster.export_balances()[1] == expected_balance, 0.5)
        poll_until(lambda: command.process.poll() is not None, 5)
        self.assertEqual(command.process.returncode, 0)
