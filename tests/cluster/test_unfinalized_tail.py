"""Open bugs in which a block relies on an earlier one that is not final yet."""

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
                                 recovery_delay=1, recovery_delay_blocks=1)
        self.cluster.send_signal("prover-0", signal.SIGSTOP)
        request = self.start_recovery_step("request")
        time.sleep(2)
        completion = self.start_recovery_step("complete")
        self.assertEqual(self.cluster.run_command("wallet", "recovery", "show", wallet=OWNER)["state"], "enabled")
        self.cluster.send_signal("prover-0", signal.SIGCONT)
        request.wait_for_json()
        outcome = completion.wait_for_result()["outcome"]
        with expect_known_failure("a key recovery's delay elapses in unfinalized blocks"):
            self.assertEqual(outcome, "recovery_delay_pending")

    def test_restore_keeps_the_stored_opening_and_first_credit_of_a_wallet(self):
        self.cluster.send_signal("prover-0", signal.SIGSTOP)
        opening = self.start_pending_command(0, "opening", "wallet", "open", registrar=0, public_key=self.public_key)
        credit = self.start_pending_command(1, "credit", "transfer", "--from", 1, to=NEW_WALLET, amount="3.00")
        self.back_up_holder("producer-0")
        self.cluster.send_signal("prover-0", signal.SIGCONT)
        self.assertEqual(int(opening.wait_for_json()["wallet"]), NEW_WALLET)
        self.assertEqual(credit.wait_for_json()["outcome"], "applied")
        self.cluster.stop()
        self.restore_holders()
        self.cluster.run_command("cluster", "recover", allow_payments=True,
                                 accept="witnesses_missing,recipient_uncertain")

        balance = self.cluster.run_command("wallet", "balance", wallet=NEW_WALLET)["final_balance"]
        with expect_known_failure("a recovery drops a stored final payment to a wallet with an uncertified opening"):
            self.assertEqual(balance, "3.00")
        payment = self.cluster.start_command("transfer", "--from", 1, to=NEW_WALLET, amount="1.00").wait_for_result()
        outcome = payment["outcome"]
        with expect_known_failure("a wallet whose final opening is stored without a certificate is never paid again"):
            self.assertEqual(outcome, "applied")
