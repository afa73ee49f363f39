"""No block relies on an earlier one that is not final yet."""

import signal
import time

from harness import TIMEOUT_SECONDS, format_payment_path, run_command, wait_until
from known_failure import expect_known_failure
from restore_case import RestoreTestCase

OWNER, RECOVERY_WALLET, NEW_WALLET = 10, 7, 100


class UnfinalizedTailTest(RestoreTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1, wallets=100)
        self.key_file = self.get_path("new.key")
        self.public_key = run_command("key", "create", self.key_file)["public_key"]

    def start_pending_command(self, sender, key, *arguments, **options):
        """Returns the running command once producer-0 has executed its transaction."""
        command = self.cluster.start_command(*arguments, idempotency_key=key, timeout=TIMEOUT_SECONDS - 10, **options)
        path = format_payment_path({"sender": sender, "idempotency_key": key})
        wait_until(f"{key} is pending", lambda: self.cluster.fetch_json("producer-0", path).get("status") == "pending")
        return command

    def start_recovery_step(self, step):
        return self.start_pending_command(RECOVERY_WALLET, step, "wallet", "recovery", step, wallet=OWNER,
                                          recovery_wallet=RECOVERY_WALLET, public_key=self.public_key)

    def test_recovery_delay_starts_when_a_proof_can_show_the_request(self):
        self.cluster.run_command("wallet", "recovery", "set", wallet=OWNER, recovery_wallet=RECOVERY_WALLET,
                                 recovery_delay=1)
        self.cluster.send_signal("prover-0", signal.SIGSTOP)
        request = self.start_recovery_step("request")
        # Longer than the delay and its margin.
        time.sleep(12)
        completion = self.start_recovery_step("complete")
        self.assertEqual(self.cluster.run_command("wallet", "recovery", "show", wallet=OWNER)["state"], "enabled")
        self.cluster.send_signal("prover-0", signal.SIGCONT)
        request.wait_for_json()
        self.assertEqual(completion.wait_for_result()["outcome"], "recovery_delay_pending")

    def restore_backup_of_tail(self, commands):
        """Backs up the unproven tail, lets `commands` apply, and restores it. It accepts no `recipient_uncertain`."""
        self.back_up_holder("producer-0")
        self.cluster.send_signal("prover-0", signal.SIGCONT)
        for command in commands:
            self.assertEqual(command.wait_for_json()["outcome"], "applied")
        self.cluster.stop()
        self.restore_holders()
        self.recover_cluster()

    def pay_new_wallet(self):
        return self.cluster.start_command("transfer", "--from", 1, to=NEW_WALLET, amount="1.00").wait_for_result()

    def test_restore_keeps_the_stored_opening_and_first_credit_of_a_wallet(self):
        opening = self.cluster.start_command("wallet", "open", registrar=0, public_key=self.public_key)
        self.assertEqual(int(opening.wait_for_json()["wallet"]), NEW_WALLET)
        self.cluster.send_signal("prover-0", signal.SIGSTOP)
        self.restore_backup_of_tail(
            [self.start_pending_command(1, "credit", "transfer", "--from", 1, to=NEW_WALLET, amount="3.00")])
        self.assertEqual(self.cluster.run_command("wallet", "balance", wallet=NEW_WALLET)["final_balance"], "3.00")
        self.assertEqual(self.pay_new_wallet()["outcome"], "applied")

    def test_restore_keeps_the_stored_blocks_after_an_uncertified_opening(self):
        balances = self.cluster.export_balances()
        self.cluster.send_signal("prover-0", signal.SIGSTOP)
        opening = self.start_pending_command(0, "opening", "wallet", "open", registrar=0, public_key=self.public_key)
        credit = self.cluster.start_command("transfer", "--from", 1, to=NEW_WALLET, amount="3.00",
                                            timeout=TIMEOUT_SECONDS - 10)
        wait_until("a block has the credit",
                   lambda: self.cluster.fetch_node_status("producer-0")["unfinalized_transfers"] >= 2)
        unrelated = self.start_pending_command(2, "unrelated", "transfer", "--from", 2, to=3, amount="5.00")
        self.restore_backup_of_tail([opening, credit, unrelated])

        # The backup's blocks have skipped the credit.
        balances |= {2: balances[2] - 500, 3: balances[3] + 500, NEW_WALLET: 0}
        self.assertEqual(self.cluster.export_balances(), balances)
        outcome = self.pay_new_wallet()["outcome"]
        with expect_known_failure("a wallet whose final opening is stored without a certificate is never paid again"):
            self.assertEqual(outcome, "applied")
