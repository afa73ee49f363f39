"""Traces, generated load, proof profiles, link profiles and archives."""

import json
import random

import ledger_model
from harness import SMALL_CLUSTER, ClusterTestCase, send_http_request, wait_until, write_csv


class WorkloadTest(ClusterTestCase):
    def test_trace_replay_matches_the_model(self):
        wallet_count = SMALL_CLUSTER["wallets"]
        generator = random.Random(2)
        listed_balances = {wallet: generator.randrange(5000) for wallet in range(wallet_count) if wallet % 5 != 4}
        balances_file = write_csv(self.get_path("balances.csv"), ["wallet", "balance"], listed_balances.items())
        cluster = self.workspace.start_cluster(balances=balances_file)
        opening_balances = {wallet: listed_balances.get(wallet, 0) for wallet in range(wallet_count)}
        self.assertEqual(cluster.export_balances(), opening_balances)

        actions = ["submit"] * 10 + ["submit_after", "resubmit", "conflict", "status", "invalid_signature"]
        rows = ledger_model.generate_trace(3, wallet_count, 3000, 1000, 2000, actions)
        outcomes_file = self.get_path("outcomes.csv")
        report = cluster.run_command("bench", trace=ledger_model.write_trace(self.get_path("trace.csv"), rows),
                                     outcomes=outcomes_file)
        self.assertEqual(report["unresolved"], 0)
        balances, outcomes = ledger_model.check_outcomes(self, rows, outcomes_file, opening_balances)
        self.assertEqual({outcome["outcome"] for outcome in outcomes}, {"applied", "insufficient_funds"})
        self.assertEqual(cluster.export_balances(), balances)
        self.assert_audit_passes(cluster)

    def assert_load_finalizes(self, cluster, rate, seconds):
        report = cluster.run_command("bench", rate=rate, seconds=seconds, seed=4)
        self.assertEqual((report["submitted"], report["finalized"]), (rate * seconds, rate * seconds))
        self.assertGreaterEqual(self.assert_audit_passes(cluster)["transaction_count"], rate * seconds)

    def check_proof_profile(self, name, rate):
        cluster = self.workspace.start_cluster(proof_profile=name)
        self.assertEqual(json.loads(cluster.genesis_file.read_text())["proof_profile"]["name"], name)
        self.assert_load_finalizes(cluster, rate, 2)

    def test_profile_dev_finalizes(self):
        self.check_proof_profile("dev", 2000)

    def test_profile_reference_finalizes(self):
        self.check_proof_profile("reference", 300)

    def test_profile_stark_finalizes(self):
        self.check_proof_profile("stark", 10)

    def test_home_links_finalize(self):
        self.assert_load_finalizes(self.workspace.start_cluster(link_profile="home"), 200, 2)

    def test_distant_sites_finalize_no_faster_than_their_round_trips(self):
        cluster = self.workspace.start_cluster(producers=4, validators=4, site_profile="global")
        report = cluster.run_command("bench", rate=200, seconds=2, seed=4)
        self.assertEqual(report["finalized"], 400)
        # Each of the two vote rounds needs three of the four sites, and the nearest three span 90 ms.
        self.assertGreaterEqual(report["latency_ms"]["p50"], 180)
        self.assert_audit_passes(cluster)

    def test_archive_attests_and_serves_but_never_leads(self):
        # Three holders are the minimum, so no block finalizes without the archive's attestation.
        cluster = self.workspace.start_cluster(producers=2, archives=1)
        (archive,) = cluster.list_nodes("archive")
        self.assertEqual(archive["name"], "producer-2")
        payment = self.assert_payment_applies(cluster, nonce=0)
        url = archive["url"] + "/v1/transactions/1/0"
        wait_until("the archive serves the receipt", lambda: send_http_request(url)[1].get("status") == "final")
        self.assertEqual(send_http_request(url)[1]["height"], payment["height"])
        self.assertIn(cluster.wait_for_leader(), ("producer-0", "producer-1"))

        cluster.kill_node("producer-0")
        cluster.kill_node("producer-1")
        self.assertGreaterEqual(self.assert_audit_passes(cluster)["finalized_height"], payment["height"])
