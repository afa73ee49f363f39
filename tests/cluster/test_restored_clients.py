"""Commands repeat what a restore has lost, with the options and tokens of their first run."""

from harness import run_command, wait_until
from payout_case import Row, start_payout
from restore_case import RestoreTestCase
from test_access import TOPOLOGY, AccessTestCase

PAYER, RECIPIENT, AUTHORITY, FROZEN = 1, 2, 8, 30


class RestoredClientTest(RestoreTestCase, AccessTestCase):
    def setUp(self):
        topology_file = self.get_path("topology.toml")
        topology_file.write_text(TOPOLOGY)
        self.cluster = self.workspace.add_cluster()
        self.cluster.run_command("genesis", topology=topology_file, wallets=100, account_mode="ids")
        self.token_file, _ = self.issue_token("partner", registrar=0, accounts=PAYER)
        self.cluster.start(host="server")

    def test_freeze_finds_the_only_authority_while_payments_are_suspended(self):
        self.cluster.run_command("registry", "apply", add_compliance_authority=AUTHORITY)
        self.cluster.run_command("cluster", "recover", declare_loss=True)
        self.assertTrue(self.cluster.run_command("registry", "show")["payments_suspended"])
        freeze = self.cluster.run_command("wallet", "freeze", wallet=FROZEN)
        self.assertEqual((freeze["outcome"], freeze["sender"]), ("applied", AUTHORITY))

    def test_token_of_a_registrar_repeats_a_payout_to_a_lost_wallet(self):
        self.back_up_holder("producer-0")
        key_file = self.get_path("owner.key")
        run_command("key", "create", key_file)
        lost_wallet = self.cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file)["wallet"]
        rows = [Row("salary-1", lost_wallet, 100), Row("salary-2", RECIPIENT, 100)]
        start_payout(self.cluster, PAYER, rows, token_file=self.token_file).wait_for_json()

        self.cluster.stop()
        self.restore_holders()
        self.recover_cluster(highest_wallet_id=lost_wallet)
        repeat = start_payout(self.cluster, PAYER, rows, token_file=self.token_file).wait_for_json(1)
        self.assertEqual(repeat.get("outcomes"), {"applied": 1, "unknown_recipient": 1}, repeat)

        def get_error_code(wallet):
            return self.send_request(f"/v1/accounts/{wallet}", self.token_file)[1]["code"]

        wait_until("the lost wallet is outside the token's scope", lambda: get_error_code(lost_wallet) == "forbidden")
        self.assertEqual(get_error_code(lost_wallet + 1), "not_ready")
