"""A run of `payout --amend` that is still alive while a later amendment of its payout completes."""

import signal

from payout_case import LOG_FIRST_NONCE, ROW_FIRST_NONCE, PayoutTestCase, wait_for_final_status

PAID_ROWS = [(1, 100, "INV-1")]
KEPT_ROW = (2, 200, "INV-2")
WITHDRAWN_ROW = (3, 30_000, "INV-3")


class SupersededRunTest(PayoutTestCase):
    def withdraw_row_under_suspended_run(self, **options):
        """Returns the amount that the recipient of WITHDRAWN_ROW has received once the suspended run has ended."""
        entry_nonce = LOG_FIRST_NONCE
        if options.get("amend"):
            self.run_payout(self.write_rows(PAID_ROWS, "first"), name="may")
            entry_nonce += 1
        with self.pause_finality():
            command = self.start_payout(self.write_rows(PAID_ROWS + [KEPT_ROW, WITHDRAWN_ROW], "second"), name="may",
                                        **options)
            self.wait_until_pending(entry_nonce)
            command.process.send_signal(signal.SIGSTOP)
        wait_for_final_status(self.cluster, self.sender, entry_nonce)
        self.run_payout(self.write_rows(PAID_ROWS + [KEPT_ROW], "third"), name="may", amend=True)
        self.assert_paid_exactly(PAID_ROWS + [KEPT_ROW])
        command.process.send_signal(signal.SIGCONT)
        self.assert_error(command.wait_for_json(1), "payout_changed")
        recipient = WITHDRAWN_ROW[0]
        return self.cluster.export_balances()[recipient] - self.initial_balances[recipient]

    def test_superseded_first_run_does_not_pay_a_withdrawn_row(self):
        self.assertEqual(self.withdraw_row_under_suspended_run(), 0)

    def test_superseded_amendment_does_not_pay_a_withdrawn_row(self):
        received_amount = self.withdraw_row_under_suspended_run(amend=True)
        self.assertEqual(received_amount, 0)

    def test_amendment_that_is_superseded_before_its_entry_does_not_pay_a_withdrawn_row(self):
        self.run_payout(self.write_rows(PAID_ROWS, "first"), name="may")
        second_file = self.write_rows(PAID_ROWS + [KEPT_ROW, WITHDRAWN_ROW], "second")
        with self.block_after_comparison(second_file, name="may", amend=True) as command:
            self.run_payout(self.write_rows(PAID_ROWS + [KEPT_ROW], "third"), name="may", amend=True)
        self.assert_error(command.wait_for_json(1), "payout_changed")
        self.assert_paid_exactly(PAID_ROWS + [KEPT_ROW])

    def test_retry_does_not_pay_a_row_that_is_cancelled_during_the_run(self):
        file = self.write_rows([KEPT_ROW, WITHDRAWN_ROW])
        self.register_file(file)
        with self.block_after_comparison(file, retry_failed=True) as command:
            self.run_wallet_command("cancel-nonces", first=ROW_FIRST_NONCE + 1, last=ROW_FIRST_NONCE + 1)
        self.assert_error(command.wait_for_json(1), "rows_failed")
        self.assert_paid_exactly([KEPT_ROW])
