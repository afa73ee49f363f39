"""Expected failures after a restore that loses a freeze, a key rotation or a payment."""

import json

from harness import run_command, send_http_request, wait_until
from known_failure import expect_known_failure
from restore_case import RestoreTestCase

AUTHORITY, WALLET = 8, 50


class LostChangeTest(RestoreTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1, wallets=100)
        self.run_command = self.cluster.run_command

    def back_up_after(self, output):
        """Backs up producer-0 once it has finalized the height in the command's `output`."""
        wait_until(f"producer-0 has finalized height {output['height']}",
                   lambda: self.cluster.fetch_node_status("producer-0")["finalized_height"] >= int(output["height"]))
        self.back_up_holder("producer-0")

    def restore_and_recover(self, **options):
        self.cluster.stop()
        self.restore_holders()
        self.run_command("cluster", "recover", accept="witnesses_missing", **options)

    def pay_order(self, **options):
        return self.cluster.start_command("transfer", "--from", WALLET, to=1, amount="1.00", idempotency_key="order-1",
                                          **options).wait_for_result()["outcome"]

    def test_lost_freeze_holds_after_a_recovery_that_allows_payments(self):
        self.back_up_after(self.run_command("registry", "apply", add_compliance_authority=AUTHORITY))
        self.run_command("wallet", "freeze", wallet=WALLET, authority=AUTHORITY)
        self.assertEqual(self.pay_order(), "sender_frozen")
        self.restore_and_recover(allow_payments=True)
        outcome = self.pay_order()
        with expect_known_failure("--allow-payments lets a wallet pay before its lost freeze is repeated"):
            self.assertEqual(outcome, "sender_frozen")

    def test_replaced_key_cancels_no_idempotency_key_during_a_suspension(self):
        self.back_up_after(self.assert_payment_applies(self.cluster))
        key_file = self.get_path("new.key")
        self.run_command("key", "rotate", wallet=WALLET, new_key_file=key_file)
        self.restore_and_recover()
        self.cluster.start_command("wallet", "cancel", wallet=WALLET, idempotency_key="order-1").wait_for_result()
        self.send_approved("wallet", "signers", "remove", wallet=WALLET,
                           public_key=run_command("key", "show", key_file)["public_key"])
        self.run_command("registry", "apply", resume_payments=True)
        outcome = self.pay_order(key_file=key_file)
        with expect_known_failure("a cancellation needs no approval, so the replaced key can send it"):
            self.assertEqual(outcome, "applied")

    def test_look_up_advises_no_resubmission_of_a_lost_transaction(self):
        self.back_up_after(self.assert_payment_applies(self.cluster))
        receipt_file = self.get_path("lost.json")
        self.assertEqual(self.pay_order(receipt=receipt_file), "applied")
        self.restore_and_recover(allow_payments=True)
        self.assert_payment_applies(self.cluster)
        url = self.cluster.get_node("producer-0")["url"]
        transaction = json.dumps(json.loads(receipt_file.read_text())["transaction"])
        wait_until("producer-0 refuses the lost transaction permanently",
                   lambda: send_http_request(f"{url}/v1/transactions", transaction)[0] == 422)
        query = json.dumps({"payments": [{"account_id": WALLET, "key": "order-1"}]})
        [row] = wait_until("producer-0 answers the look-up",
                           lambda: send_http_request(f"{url}/v1/payments/status", query)[1].get("results"))
        self.assertEqual(row["status"], "unknown")
        with expect_known_failure("a look-up names no generation"):
            self.assertFalse(row["resubmit"])

    def test_governance_threshold_of_33_approves_a_transaction_during_a_suspension(self):
        key_files = [self.get_path(f"governance-{index}.key") for index in range(33)]
        public_keys = [run_command("key", "create", key_file)["public_key"] for key_file in key_files]
        change_file = self.get_path("change.json")
        self.run_command("membership", "draft", change_file, add_governance_key=public_keys,
                         governance_threshold=len(key_files))
        self.run_command("membership", "sign", change_file, key_file=self.cluster.directory / "governance.key")
        self.run_command("membership", "submit", change_file, "--from", 9)
        wait_until("every holder is in epoch 1", lambda: all(
            self.cluster.fetch_node_status(node["name"])["epoch"] == 1 for node in self.cluster.list_nodes("producer")))
        self.back_up_after(self.assert_payment_applies(self.cluster))
        self.restore_and_recover(governance_key_file=key_files)
        draft_file = self.get_path("draft.json")
        self.run_command("wallet", "enable-entry-count", wallet=WALLET, draft=draft_file)
        approval = ["transaction", "approve", draft_file, "--wallet", WALLET, "--kind", "enable_entry_count"]
        for key_file in key_files[:-1]:
            self.run_command(*approval, key_file=key_file)
        output = self.cluster.start_command(*approval, key_file=key_files[-1]).wait_for_result()
        with expect_known_failure("a transaction has at most 32 approvals"):
            self.assertTrue(output["ok"], output)
