"""Membership changes of a local cluster, through the command line."""

import subprocess

from api_client import call_operation, sign_transactions
from harness import run_command, send_http_request, wait_until
from membership_case import MembershipTestCase

ED25519_PKCS8_PREFIX = "302e020100300506032b657004220420"


class MembershipTest(MembershipTestCase):
    def wait_for_state(self, name, state):
        wait_until(f"{name} is {state}", lambda: self.cluster.get_states()[name] == state)

    def sign_digest(self, key_file, digest):
        """Signs with any key, which `membership sign` does not."""
        der_file, digest_file = self.get_path("key.der"), self.get_path("digest")
        der_file.write_bytes(bytes.fromhex(ED25519_PKCS8_PREFIX + key_file.read_text().strip()))
        digest_file.write_bytes(bytes.fromhex(digest))
        return subprocess.run(["openssl", "pkeyutl", "-sign", "-rawin", "-keyform", "DER", "-inkey", der_file, "-in",
                               digest_file], capture_output=True, check=True).stdout.hex()

    def post_change(self, delta, signatures, nonce):
        """Bypasses the checks of `membership submit`. Returns the outcome or the refusal's code."""
        change = {"delta": delta, "signatures": [{"key_index": index, "signature": signature}
                                                 for index, signature in enumerate(signatures)]}
        transaction, = sign_transactions(self.cluster, [(9, nonce, {"kind": "change_membership", "change": change})])

        def fetch_result():
            _, body = call_operation(self.cluster.get_node("producer-0")["url"], "submitTransaction", transaction)
            if "code" in body:
                return None if body["retryable"] else body["code"]
            return body["outcome"] if body["status"] == "final" else None

        return wait_until("the change has a result", fetch_result)

    def test_validators_join_and_leave(self):
        self.start_cluster()
        cluster = self.cluster
        receipts = [self.get_path(f"receipt-{index}.json") for index in range(2)]
        self.assert_payment_applies(cluster, receipt=receipts[0])
        self.assertEqual(cluster.run_command("cluster", "add", "validator", stake=2)["name"], "validator-7")
        self.assertEqual(cluster.run_command("cluster", "remove", "validator-0")["epoch"], 2)
        self.assertNotIn("validator-0", cluster.get_states())
        checkpoint = self.apply_change(remove="validator-1")["checkpoint"]
        self.wait_for_state("validator-1", "non_member")
        self.assertEqual(cluster.run_command("cluster", "add", "validator", relay=True)["name"], "validator-0")

        cluster.stop()
        cluster.start()
        cluster.restart_node("validator-7")
        cluster.wait_until_ready("validator-7")
        self.wait_for_state("validator-1", "non_member")
        # The remaining original validators hold 3 of 8, so the payment needs both new ones.
        for name in ("validator-2", "validator-3"):
            cluster.kill_node(name)
        self.assert_payment_applies(cluster, receipt=receipts[1])
        for receipt in receipts:
            self.assertEqual(cluster.verify_receipt(receipt)["outcome"], "applied")
        cluster.verify_receipt(receipts[1], checkpoint=checkpoint)
        self.assert_error(cluster.verify_receipt(receipts[0], checkpoint=checkpoint, expected_exit_code=1),
                          "epoch_retired")
        self.assert_audit_passes(cluster)

    def test_leader_is_replaced_under_load(self):
        self.start_cluster()
        cluster = self.cluster
        self.start_load(self.scale.rate, self.scale.load_seconds)
        name = self.add_node("producer")
        wait_until(f"{name} attests", lambda: cluster.fetch_node_status(name)["attesting"])
        self.remove_node(cluster.wait_for_leader())
        self.finish_load()
        # Three holders remain, and custody needs all of them.
        cluster.kill_node(next(other for other in self.list_names("producer") if other != name))
        self.assert_payment_applies(cluster)
        self.assert_audit_passes(cluster)

    def test_removed_producer_answers_not_ready(self):
        self.start_cluster()
        self.apply_change(remove="producer-3")
        self.wait_for_state("producer-3", "non_member")
        code, problem = send_http_request(self.cluster.get_node("producer-3")["url"] + "/v1/accounts/1")
        self.assertEqual((code, problem["code"], problem["retryable"]), (503, "not_ready", True))

    def test_revoked_prover_proves_nothing(self):
        self.start_cluster(provers=1)
        cluster = self.cluster
        cluster.run_command("cluster", "add", "prover")
        self.apply_change(remove="prover-0")
        self.wait_for_state("prover-0", "non_member")
        self.assert_payment_applies(cluster)

        cluster.kill_node("prover-1")
        payment = cluster.transfer(3, 4, "1.00", nonce=0, timeout=3, expected_exit_code=1)
        self.assertEqual(payment["status"], "timeout")
        self.assertEqual(cluster.get_states()["prover-0"], "non_member")
        cluster.restart_node("prover-1")
        self.assertEqual(cluster.transfer(3, 4, "1.00", nonce=0)["outcome"], "applied")

    def test_chain_refuses_unauthorized_changes(self):
        self.start_cluster(account_mode="legacy")
        cluster = self.cluster
        key_files = [cluster.directory / "governance.key", self.get_path("second.key")]
        second_key = run_command("key", "create", key_files[1])["public_key"]
        self.apply_change(add_governance_key=second_key, governance_threshold=2)
        path, review = self.draft_change(stake="validator-1=2")
        competitor = self.create_signed_change(key_files, stake="validator-2=2")
        delta = self.read_change(path)["delta"]
        signatures = [self.sign_digest(key_file, review["digest"]) for key_file in key_files]
        producer_key_files = [cluster.directory / f"keys/producer-{index}.key" for index in range(4)]
        producer_signatures = [self.sign_digest(key_file, review["digest"]) for key_file in producer_key_files]

        for refused in ([], signatures[:1], signatures[:1] * 2, producer_signatures[:2], producer_signatures):
            self.assertEqual(self.post_change(delta, refused, nonce=0), "not_authorized")
        self.assertEqual(cluster.run_command("membership", "show")["epoch"], 1)
        self.assertEqual(self.post_change(delta, signatures, nonce=0), "applied")
        self.assertEqual(self.post_change(delta, signatures, nonce=1), "not_authorized")
        self.assert_error(self.submit_change(path, expected_exit_code=1), "change_already_applied")
        self.assert_error(self.submit_change(competitor, expected_exit_code=1), "change_outdated")
        self.assertEqual(cluster.run_command("membership", "show")["epoch"], 2)

    def test_offline_validator_catches_up_over_many_epochs(self):
        self.start_cluster()
        cluster = self.cluster
        cluster.kill_node("validator-6")
        epoch_count = 12
        for epoch in range(epoch_count):
            self.apply_change(stake=f"validator-1={2 - epoch % 2}")
        cluster.restart_node("validator-6")
        wait_until("the validator votes", lambda: cluster.fetch_node_status("validator-6")["votes_total"])
        self.assertEqual(cluster.fetch_node_status("validator-6")["epoch"], epoch_count)
        for name in ("validator-1", "validator-2"):
            cluster.kill_node(name)
        self.assert_payment_applies(cluster)
        self.assert_audit_passes(cluster)

    def test_review_warns_of_offline_stake(self):
        self.start_cluster()
        for name in ("validator-5", "validator-6"):
            self.cluster.kill_node(name)

        def has_warning():
            _, review = self.draft_change(remove="validator-1")
            return "quorum_lost" in [warning["code"] for warning in review["warnings"]]

        wait_until("the review warns that 2 of 6 are offline", has_warning)
        refusal = self.cluster.run_command("membership", "draft", self.get_path("refused.json"), stake="validator-9=1",
                                           expected_exit_code=1)
        self.assert_error(refusal, "member_unknown")
