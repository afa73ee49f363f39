"""Membership changes that would halt the chain or weaken its custody."""

from harness import run_command, send_http_request, wait_until
from membership_case import MembershipTestCase


class UnsafeChangeTest(MembershipTestCase):
    def assert_signing_is_refused(self, path, code):
        options = {"key_file": self.cluster.directory / "governance.key"}
        self.assert_error(self.cluster.run_command("membership", "sign", path, **options, expected_exit_code=1), code)
        self.assertEqual(self.read_change(path)["signatures"], [])
        self.cluster.run_command("membership", "sign", path, **options, accept=code)

    def test_change_that_needs_an_offline_member_is_not_signed(self):
        self.start_cluster(producers=2, archives=5, provers=2, validators=4)
        cluster = self.cluster
        for name in ("producer-1", "prover-1"):
            cluster.kill_node(name)
        for node in cluster.list_nodes():
            if node["name"].startswith("producer") and node["name"] != "producer-1":
                wait_until("the holder has noticed the failure",
                           lambda: "producer-1" in send_http_request(node["url"] + "/v1/absent-members")[1])
        self.assert_payment_applies(cluster)
        for name, code in (("prover-0", "proving_lost"), ("producer-0", "leader_lost")):
            self.assert_signing_is_refused(self.draft_change(remove=name)[0], code)
        self.assert_error(cluster.run_command("cluster", "remove", "prover-0", expected_exit_code=1), "proving_lost")

        path = self.get_path("unchecked.json")
        run_command("membership", "draft", path, genesis=cluster.genesis_file, remove="prover-0")
        self.assert_signing_is_refused(path, "offline_members_unknown")
        self.assertEqual(self.remove_node("prover-1")["epoch"], 1)
        self.assert_payment_applies(cluster)

    def test_cluster_add_raises_the_signer_count(self):
        self.start_cluster(producers=4, validators=4)
        for role, signer_count in (("producer", 3), ("producer", 4), ("archive", 5)):
            name = self.add_node(role)
            self.assertEqual(self.cluster.fetch_node_status(name)["custody_signer_count_min"], signer_count)
        self.assert_payment_applies(self.cluster)

    def test_dead_holder_of_four_is_replaced_and_another_may_then_fail(self):
        self.start_cluster(producers=4, validators=4)
        self.cluster.kill_node("producer-3")
        for node in self.cluster.list_nodes("producer")[:3]:
            wait_until("the holder has noticed the failure",
                       lambda: "producer-3" in send_http_request(node["url"] + "/v1/absent-members")[1])
        name = self.add_node("producer")
        self.remove_node("producer-3")
        self.cluster.kill_node(name)
        self.assert_payment_applies(self.cluster)

    def test_overlapping_additions_run_in_turn(self):
        self.start_cluster(validators=4, provers=1)
        commands = [self.cluster.start_command("cluster", "add", "validator") for _ in range(2)]
        self.assertCountEqual([command.wait_for_json()["name"] for command in commands], ["validator-4", "validator-5"])
        for name in ("validator-4", "validator-5"):
            self.assertEqual(self.cluster.fetch_node_status(name)["is_member"], 1)
