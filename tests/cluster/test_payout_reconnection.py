"""A payout under a query quota that loses all its connections."""

import signal
import time

from harness import wait_until
from payout_case import LOG_FIRST_NONCE, PayoutTestCase, kill_command, make_rows, wait_for_final_status

# A quota of one query a second repays a query for headers in this time.
HEADERS_DEBT_SECONDS = 100


class PayoutReconnectionTest(PayoutTestCase):
    def test_verification_after_a_restart_leaves_quota_for_the_run(self):
        token_file = self.get_path("payout.token")
        self.cluster.run_command("token", "issue", accounts="all", queries_per_second=1, output=token_file)
        rows = make_rows(20)
        command = self.start_payout(self.write_rows(rows), token_file=token_file)
        self.addCleanup(kill_command, command)

        def advance_chain():
            """Lets the run's account proofs have different heights. Leaves the run suspended."""
            command.process.send_signal(signal.SIGCONT)
            time.sleep(0.01)
            command.process.send_signal(signal.SIGSTOP)
            self.cluster.transfer(3, 4, "0.01")
            return self.get_nonce_status(LOG_FIRST_NONCE) in ("pending", "final")

        wait_until("the run has sent its entry", advance_chain, 0)
        wait_for_final_status(self.cluster, self.sender, LOG_FIRST_NONCE)
        self.cluster.stop()
        self.cluster.start()
        # The run compares two producers' outcomes, so it stalls if the token is in debt at two of the other three.
        self.cluster.kill_node("producer-3")
        start_time = time.monotonic()
        command.process.send_signal(signal.SIGCONT)
        self.assertEqual(command.wait_for_json(0)["paid_row_count"], len(rows))
        self.assertLess(time.monotonic() - start_time, 0.9 * HEADERS_DEBT_SECONDS)
