"""A leader that dies, pauses or lies costs time, and never a right answer."""

import signal

import ledger_model
from harness import DEFAULT_BALANCE, SMALL_CLUSTER, ClusterTestCase, wait_until

WALLET_COUNT = SMALL_CLUSTER["wallets"]
PRODUCER_NAMES = [f"producer-{index}" for index in range(SMALL_CLUSTER["producers"])]


class LeaderFaultTest(ClusterTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster()

    def start_load(self):
        """Starts a trace of 12 seconds, and returns once some of it is final."""
        self.rows = ledger_model.generate_trace(1, WALLET_COUNT, 6000, 2000, DEFAULT_BALANCE // 1000)
        trace_file = ledger_model.write_trace(self.get_path("trace.csv"), self.rows)
        self.load = self.cluster.start_command("bench", trace=trace_file, outcomes=self.get_path("outcomes.csv"))
        wait_until("transfers finalize",
                   lambda: self.cluster.fetch_node_status("producer-0")["finalized_transfers_total"] > 0)

    def assert_each_transfer_has_one_outcome(self):
        report = self.load.wait_for_json()
        self.assertEqual((report["finalized"], report["unresolved"]), (len(self.rows), 0))
        opening_balances = dict.fromkeys(range(WALLET_COUNT), DEFAULT_BALANCE)
        balances, _ = ledger_model.check_outcomes(self, self.rows, self.get_path("outcomes.csv"), opening_balances)
        self.assertEqual(self.cluster.export_balances(), balances)
        self.assert_audit_passes(self.cluster)

    def list_validator_statuses(self):
        return [self.cluster.fetch_node_status(node["name"]) for node in self.cluster.list_nodes("validator")]

    def count_rejections(self, code_prefix):
        """Returns each validator's number of proposals that it rejected with an error code that has the prefix."""
        return [sum(count for name, count in status.items() if name.startswith(f"proposals_rejected_{code_prefix}"))
                for status in self.list_validator_statuses()]

    def make_faulty_producer_lead(self, fault, code_prefix):
        """Restarts leaders until the faulty producer has led, and validators have rejected its proposal."""
        leader = self.cluster.wait_for_leader()
        faulty_name = PRODUCER_NAMES[(PRODUCER_NAMES.index(leader) + 1) % len(PRODUCER_NAMES)]
        self.cluster.restart_node(faulty_name, fault=fault)
        self.cluster.wait_until_ready(faulty_name)
        self.start_load()

        def replace_honest_leader():
            if any(self.count_rejections(code_prefix)):
                return True
            leader = self.cluster.wait_for_leader()
            if leader != faulty_name:
                self.cluster.kill_node(leader)
                self.cluster.restart_node(leader)
                self.cluster.wait_until_ready(leader)
            return False

        wait_until(f"a validator rejects a proposal of {faulty_name}", replace_honest_leader)
        return faulty_name

    def test_killed_leader_is_replaced_and_rejoins(self):
        self.start_load()
        leader = self.cluster.wait_for_leader()
        self.cluster.kill_node(leader)
        self.assertEqual(self.cluster.get_states()[leader], "stopped")
        self.cluster.wait_for_leader(other_than=leader)
        self.assert_each_transfer_has_one_outcome()

        height = self.cluster.get_status()["finalized_height"]
        self.cluster.restart_node(leader)
        self.cluster.wait_until_ready(leader)
        self.assertGreaterEqual(self.cluster.fetch_node_status(leader)["finalized_height"], height)

    def test_paused_leader_is_replaced(self):
        self.start_load()
        leader = self.cluster.wait_for_leader()
        self.cluster.send_signal(leader, signal.SIGSTOP)
        self.cluster.wait_for_leader(other_than=leader)
        self.assertEqual(self.cluster.get_states()[leader], "paused")
        self.cluster.send_signal(leader, signal.SIGCONT)
        self.assert_each_transfer_has_one_outcome()

    def test_forging_leader_is_replaced(self):
        faulty_name = self.make_faulty_producer_lead("forge-proof", "proof")
        self.cluster.wait_for_leader(other_than=faulty_name)
        self.assert_each_transfer_has_one_outcome()
        findings = self.cluster.run_command("diagnose", expected_exit_code=1)["findings"]
        self.assertIn(("producers_faulty", [faulty_name]), [(entry["code"], entry["nodes"]) for entry in findings])

    def test_forging_leader_of_a_later_epoch_is_replaced(self):
        self.assertEqual(self.cluster.run_command("cluster", "remove", "validator-3")["epoch"], 1)
        faulty_name = self.make_faulty_producer_lead("forge-proof", "proof_signature_invalid")
        self.cluster.wait_for_leader(other_than=faulty_name)
        self.assert_each_transfer_has_one_outcome()

    def test_withholding_leader_is_replaced(self):
        faulty_name = self.make_faulty_producer_lead("withhold-data", "custody")
        self.cluster.wait_for_leader(other_than=faulty_name)
        self.assert_each_transfer_has_one_outcome()

    def test_no_validator_votes_for_a_new_block_while_all_producers_forge(self):
        self.assert_payment_applies(self.cluster)
        # The validators restart too, or they could still vote for a block whose honest proof they verified earlier.
        self.cluster.stop()
        for node in self.cluster.list_nodes("prover") + self.cluster.list_nodes("validator"):
            self.cluster.restart_node(node["name"])
        voted_height = max(status["last_vote_height"] for status in self.list_validator_statuses())
        for name in PRODUCER_NAMES:
            self.cluster.restart_node(name, fault="forge-proof")
        wait_until("all validators reject a proof", lambda: all(self.count_rejections("proof")))

        payment = self.cluster.transfer(1, 2, "1.00", nonce=9, timeout=3, expected_exit_code=1)
        self.assertNotEqual(payment.get("status"), "final")
        rejection_count = sum(self.count_rejections("proof"))
        wait_until("validators reject further proofs", lambda: sum(self.count_rejections("proof")) > rejection_count)
        for status in self.list_validator_statuses():
            self.assertLessEqual(status["last_vote_height"], voted_height)
            self.assertLessEqual(status["last_header_height"], voted_height)

        for name in PRODUCER_NAMES:
            self.cluster.restart_node(name)
        for name in PRODUCER_NAMES:
            self.cluster.wait_until_ready(name)
        self.assert_payment_applies(self.cluster, nonce=9)
        self.assertEqual(self.cluster.export_balances()[2], DEFAULT_BALANCE + 200)
        self.assert_audit_passes(self.cluster)
