"""Follows "Restoring a whole cluster" of docs/operate/backup.md, after changes of authority that the backup lacks."""

import json
import re
import shutil

from harness import run_command, wait_until
from known_failure import expect_known_failure
from restore_case import RestoreTestCase
from test_access import TOPOLOGY, AccessTestCase

AUTHORITY, RECOVERY_WALLET = 8, 7
ROTATED, FROZEN, HOT, SHARED, RECOVERABLE, PAYER, PARTNER, LEGACY = range(10, 18)


class RestoreProcedureTest(RestoreTestCase, AccessTestCase):
    def setUp(self):
        topology_file = self.get_path("topology.toml")
        topology_file.write_text(TOPOLOGY + "replica_count = 1\n")
        self.cluster = self.workspace.add_cluster()
        self.cluster.run_command("genesis", topology=topology_file, wallets=100, account_mode="legacy")
        self.registry_file = self.cluster.directory / "tokens.json"
        self.client_token, _ = self.issue_token("client", accounts="0-99")
        self.cluster.run_command("token", "seal")
        self.cluster.start(host="server")
        self.keys = {name: run_command("key", "create", self.get_path(name))["public_key"]
                     for name in ("alice", "bob", "hot", "governance")}

    def send(self, *arguments, **options):
        """Returns the outcome of a command, or its error code."""
        output = self.cluster.start_command(*arguments, **options).wait_for_result()
        return output.get("outcome") or output["error"]["code"]

    def pay(self, sender, **options):
        return self.send("transfer", "--from", sender, to=2, amount="1.00", **options)

    def rotate_key(self, old_name, new_name):
        self.cluster.run_command("key", "rotate", wallet=ROTATED, key_file=self.get_path(old_name),
                                 new_key_file=self.get_path(new_name))

    def prepare_wallets(self):
        run = self.cluster.run_command
        run("key", "rotate", wallet=ROTATED, new_key_file=self.get_path("first"))
        run("registry", "apply", add_compliance_authority=AUTHORITY)
        run("wallet", "signers", "set", wallet=HOT, threshold=1, signer=self.keys["alice"], hot_key=self.keys["hot"],
            limit="5000", period=86400)
        run("wallet", "recovery", "set", wallet=RECOVERABLE, recovery_wallet=RECOVERY_WALLET, recovery_delay=3600)
        for wallet in PAYER, PARTNER:
            run("wallet", "enable-ids", wallet=wallet)
        run("reservation", "create", "--from", PAYER, to=PARTNER, resolver=PARTNER, amount="7.00", valid_for=86400,
            idempotency_key="withdrawn order")
        height = run("reservation", "create", "--from", PAYER, to=PARTNER, resolver=PARTNER, amount="50.00",
                     valid_for=86400, idempotency_key="remittance")["height"]
        wait_until("producer-0 has the reservation",
                   lambda: self.cluster.fetch_node_status("producer-0")["finalized_height"] >= int(height))

    def apply_changes(self, send_restricted):
        """`send_restricted` sends the operations that need an approval while payments are suspended."""
        run = self.cluster.run_command
        run("wallet", "freeze", wallet=FROZEN, authority=AUTHORITY)
        send_restricted("wallet", "signers", "set", wallet=HOT, threshold=1, signer=self.keys["alice"],
                        key_file=self.get_path("alice"))
        send_restricted("wallet", "signers", "set", wallet=SHARED, threshold=2,
                        signer=[self.keys["alice"], self.keys["bob"]])
        send_restricted("wallet", "recovery", "remove", wallet=RECOVERABLE)
        send_restricted("wallet", "enable-ids", wallet=LEGACY)
        send_restricted("reservation", "capture", "--from", PAYER, reservation="remittance")
        send_restricted("reservation", "void", "--from", PAYER, reservation="withdrawn order")
        run("wallet", "cancel", wallet=PAYER, idempotency_key="paid in cash")

    def repeat_rotation(self, name):
        """Follows the instructions in the refusal of `key rotate`."""
        refusal = self.cluster.start_command("key", "rotate", wallet=ROTATED, key_file=self.get_path(name),
                                             new_key_file=self.get_path(name)).wait_for_result()
        self.assert_error(refusal, "payments_suspended", "transaction approve")
        message = refusal["error"]["message"]
        public_key, key_file = re.search(r'--public-key (\S+) .* --key-file (.+?)"', message).groups()
        self.send_approved("wallet", "signers", "remove", wallet=ROTATED, public_key=public_key, key_file=key_file)

    def replace_governance_key(self):
        """Returns the effects that the draft lists."""
        old_key_file, change_file = self.cluster.directory / "governance.key", self.get_path("change.json")
        draft = self.cluster.run_command("membership", "draft", change_file, add_governance_key=self.keys["governance"],
                                         remove_governance_key=run_command("key", "show", old_key_file)["public_key"])
        self.cluster.run_command("membership", "sign", change_file, key_file=old_key_file)
        self.cluster.run_command("membership", "submit", change_file, "--from", 9,
                                 receipt=self.get_path("change.receipt"))
        return draft["effects"]

    def look_up_change(self, transaction):
        """Returns the status and `resubmit` of its operation, for an unused nonce and for an unused key."""
        operation = transaction["operation"]
        queries = {"transactions": {"sender": transaction["sender"], "nonce": "77", "operation": operation},
                   "payments": {"account_id": PAYER, "key": "unused", "operation": operation}}
        rows = [self.send_request(f"/v1/{name}/status", self.client_token, body=json.dumps({name: [query]}))[1]
                for name, query in queries.items()]
        return [(row["results"][0]["status"], row["results"][0]["resubmit"]) for row in rows]

    def check_lost_change_is_refused(self):
        transaction = json.loads(self.get_path("change.receipt").read_text())["transaction"]
        self.assertEqual(self.look_up_change(transaction), [("unknown", False)] * 2)
        status_code, refusal = self.send_request("/v1/transactions", self.client_token, body=json.dumps(transaction))
        self.assertEqual((status_code, refusal["retryable"]), (422, False))

    def install_registry(self, name):
        shutil.copy(self.get_path(name), self.get_path("installed.json"))
        self.get_path("installed.json").replace(self.registry_file)

    def list_status_codes(self, token_file):
        return [self.get_status_code("/v1/accounts/7", token_file, node["name"])
                for node in self.cluster.list_nodes("producer")]

    def test_restore_locks_no_funds_and_revives_no_authority(self):
        self.prepare_wallets()
        revoked_token, revoked_id = self.issue_token("revoked", accounts=7)
        shutil.copy(self.registry_file, self.get_path("old-tokens.json"))
        self.back_up_holder("producer-0")
        self.apply_changes(self.cluster.run_command)
        shutil.copy(self.get_path("first"), self.get_path("stolen"))
        for old_name, new_name in ("first", "second"), ("second", "third"):
            self.rotate_key(old_name, new_name)
            self.get_path(old_name).unlink()
            shutil.rmtree(self.get_path(f"{old_name}.retired"))
        self.cluster.run_command("token", "revoke", revoked_id)
        shutil.copy(self.registry_file, self.get_path("latest-tokens.json"))
        self.assertIn("backup of epoch 0 or earlier still needs the retired keys", str(self.replace_governance_key()))

        self.cluster.stop()
        self.restore_holders()
        self.install_registry("old-tokens.json")
        for node in self.cluster.list_nodes("producer"):
            (self.get_data_directory(node["name"]) / "latest-tokens.json").unlink(missing_ok=True)
        refusal = self.cluster.start_command("cluster", "recover", accept="witnesses_missing",
                                             governance_key_file=self.get_path("governance")).wait_for_result()
        if not refusal["ok"]:
            self.assert_error(refusal, "survey_unauthorized", "of epoch 0")
            self.cluster.run_command("cluster", "recover", accept="witnesses_missing")
        with expect_known_failure("a recovery needs the keys of its backup's epoch, although they were retired since"):
            self.assertTrue(refusal["ok"])

        wait_until("the holders admit clients", lambda: self.list_status_codes(self.client_token) == [200] * 4)
        status_codes = self.list_status_codes(revoked_token)
        with expect_known_failure("nodes that all have an outdated registry accept a revoked token"):
            self.assertEqual(status_codes, [401] * 4)
        self.install_registry("latest-tokens.json")
        self.cluster.run_command("token", "publish")
        wait_until("the holders have the revocation", lambda: self.list_status_codes(revoked_token) == [401] * 4)

        self.assertEqual(self.pay(FROZEN, timeout=2), "timeout")
        findings = self.cluster.run_command("diagnose", expected_exit_code=1)["findings"]
        self.assertIn("payments_suspended", [finding["code"] for finding in findings])
        self.assertEqual(self.send("membership", "submit", self.get_path("change.json"), "--from", 9),
                         "change_outdated")
        self.check_lost_change_is_refused()
        self.assertEqual(self.send("wallet", "signers", "remove", wallet=ROTATED, public_key=self.keys["bob"],
                                   key_file=self.get_path("stolen"), timeout=2), "timeout")
        self.assertEqual(self.send("reservation", "capture", "--from", PAYER, reservation="withdrawn order",
                                   timeout=2), "timeout")
        self.apply_changes(self.send_approved)
        self.repeat_rotation("third")
        self.assertNotIn("payments_suspended", self.cluster.run_command("registry", "apply", resume_payments=True))
        wait_until("the replica serves clients",
                   lambda: self.get_status_code("/v1/accounts/7", self.client_token, "replica-0") == 200)

        self.assertEqual(self.cluster.run_command("wallet", "balance", wallet=FROZEN)["final_balance"], "1000000.00")
        self.assertEqual(self.pay(PAYER, idempotency_key="paid in cash"), "cancelled")
        self.assertNotEqual(self.send("reservation", "capture", "--from", PAYER, reservation="withdrawn order"),
                            "applied")
        self.assertEqual(self.pay(ROTATED, key_file=self.get_path("third")), "applied")
        self.assertEqual(self.pay(ROTATED, key_file=self.get_path("stolen")), "wrong_key")
        self.assertEqual(self.pay(FROZEN), "sender_frozen")
        self.assertEqual(self.pay(HOT, key_file=self.get_path("hot")), "wrong_key")
        self.assertEqual(self.pay(SHARED), "wrong_key")
        self.assertEqual(self.send("wallet", "recovery", "request", wallet=RECOVERABLE, recovery_wallet=RECOVERY_WALLET,
                                   public_key=self.keys["hot"]), "not_recovery_account")
        self.assertEqual(self.cluster.run_command("wallet", "balance", wallet=LEGACY)["mode"], "ids")
        self.assertEqual(self.cluster.run_command("wallet", "balance", wallet=PARTNER)["final_balance"], "1000050.00")
        self.assert_audit_passes(self.cluster)
