"""Payments and receipts on the default cluster."""

import json
from collections import Counter

from harness import DEFAULT_BALANCE, ClusterTestCase, run_command, send_http_request, wait_until


class PaymentTest(ClusterTestCase):
    shared_cluster_options = {}

    def test_default_cluster_has_one_ready_process_per_node(self):
        nodes = self.cluster.list_nodes()
        self.assertEqual(Counter(node["role"] for node in nodes), {"producer": 5, "prover": 4, "validator": 32})
        for key in ("name", "pid", "url", "data_directory"):
            self.assertEqual(len({node[key] for node in nodes}), 41, key)
        wait_until("all nodes report ready", lambda: set(self.cluster.get_states().values()) == {"ready"})
        status = self.cluster.get_status()
        self.assertGreater(status["finalized_height"], 0)
        self.assertRegex(self.cluster.wait_for_leader(), r"^producer-[0-4]$")

    def test_payment_moves_the_amount_and_has_a_valid_receipt(self):
        receipt_file = self.get_path("payment.json")
        payment = self.cluster.transfer(10, 11, "12.34", receipt=receipt_file)
        self.assertEqual((payment["status"], payment["outcome"]), ("final", "applied"))
        verified = self.cluster.verify_receipt(receipt_file)
        self.assertEqual((verified["outcome"], verified["height"]), ("applied", payment["height"]))
        balances = self.cluster.export_balances()
        self.assertEqual((balances[10], balances[11]), (DEFAULT_BALANCE - 1234, DEFAULT_BALANCE + 1234))
        self.assertEqual(sum(balances.values()), 10_000 * DEFAULT_BALANCE)

    def test_all_validators_serve_the_header_of_a_receipt(self):
        receipt_file = self.get_path("header.json")
        height = self.cluster.transfer(12, 13, "1", receipt=receipt_file)["height"]
        state_root = json.loads(receipt_file.read_text())["proof"]["finality"]["headers"][0]["state_root"]
        for validator in self.cluster.list_nodes("validator"):
            url = f"{validator['url']}/v1/blocks/{height}"
            wait_until(f"{url} exists", lambda: send_http_request(url)[0] == 200)
            self.assertEqual(send_http_request(url)[1]["state_root"], state_root)
            self.assertEqual(send_http_request(f"{validator['url']}/v1/blocks/{height + 10**9}")[0], 404)
        self.assertEqual(self.assert_audit_passes(self.cluster)["checked_validator_count"], 32)

    def assert_receipt_is_invalid(self, cluster, receipt_file):
        """The authentic receipt of a failure also has exit code 1, but its output has a status and an outcome."""
        output = cluster.verify_receipt(receipt_file, expected_exit_code=1)
        self.assertFalse(output["ok"])
        self.assertEqual(output.keys(), {"ok", "error"})

    def test_tampered_receipt_fails_verification(self):
        receipt_file = self.get_path("original.json")
        self.cluster.transfer(20, 21, "5.00", receipt=receipt_file)
        changes = [
            (["transaction", "operation", "amount"], "50000"),
            (["transaction", "operation", "recipient"], 22),
            (["proof", "records", 0, "outcome"], "insufficient_funds"),
            (["proof", "finality", "headers", 0, "state_root"], "00" * 32),
            (["proof", "finality", "certificate", "aggregate", "signers", "bits"], "01000000"),
        ]
        for path, value in changes:
            with self.subTest(path=path):
                receipt = parent = json.loads(receipt_file.read_text())
                for key in path[:-1]:
                    parent = parent[key]
                self.assertIs(type(parent[path[-1]]), type(value))
                parent[path[-1]] = value
                tampered_file = self.get_path("tampered.json")
                tampered_file.write_text(json.dumps(receipt))
                self.assert_receipt_is_invalid(self.cluster, tampered_file)

    def test_receipt_fails_verification_against_another_chain(self):
        receipt_file = self.get_path("foreign.json")
        self.cluster.transfer(22, 23, "5.00", receipt=receipt_file)
        other_cluster = self.workspace.add_cluster("other")
        other_cluster.run_command("cluster", "create")
        self.assert_receipt_is_invalid(other_cluster, receipt_file)

    def test_repeated_nonce_returns_the_original_outcome_and_pays_once(self):
        first = self.cluster.transfer(30, 31, "7.00", nonce=5)
        repeated = self.cluster.transfer(30, 31, "7.00", nonce=5)
        for key in ("outcome", "height", "transaction_hash"):
            self.assertEqual(repeated[key], first[key])
        self.assertEqual(self.cluster.export_balances()[31], DEFAULT_BALANCE + 700)

    def test_other_payment_with_a_used_nonce_is_a_conflict(self):
        self.cluster.transfer(40, 41, "1.00", nonce=0)
        self.assert_error(self.cluster.transfer(40, 42, "1.00", nonce=0, expected_exit_code=1), "nonce_conflict")
        balances = self.cluster.export_balances()
        self.assertEqual((balances[40], balances[42]), (DEFAULT_BALANCE - 100, DEFAULT_BALANCE))

    def test_insufficient_funds_is_a_final_outcome_with_a_receipt(self):
        receipt_file = self.get_path("failure.json")
        payment = self.cluster.transfer(50, 51, "1000000.01", receipt=receipt_file, expected_exit_code=1)
        self.assertEqual((payment["status"], payment["outcome"]), ("final", "insufficient_funds"))
        for options in {}, {"online": True}:
            verified = self.cluster.verify_receipt(receipt_file, expected_exit_code=1, **options)
            self.assertEqual((verified["status"], verified["outcome"]), ("final", "insufficient_funds"))
            self.assert_error(verified, "insufficient_funds")

    def test_file_of_too_many_values_is_refused_before_it_is_parsed(self):
        path = self.get_path("values.json")
        path.write_text('{"format_version": 1, "values": [' + "0," * 5_000_000 + "0]}")
        for command in ("receipt", "verify"), ("transaction", "review"):
            self.assert_error(self.cluster.run_command(*command, path, expected_exit_code=1), "json_invalid",
                              "more than 4194304 JSON values")

    def test_commands_work_from_explicit_files_and_endpoints(self):
        producers = json.loads(self.cluster.genesis_file.read_text())["membership"]["producers"]
        options = {"genesis": self.cluster.genesis_file,
                   "endpoints": ",".join(producer["address"] for producer in producers)}
        payment = run_command("transfer", "--from", 60, "--to", 61, amount="1.00",
                              wallet_seed_file=self.cluster.directory / "wallet-seed.key", **options)
        options["genesis_accounts"] = self.cluster.directory / "genesis-accounts.snapshot"
        audit = run_command("audit", validator_urls=self.cluster.get_node("validator-3")["url"], **options)
        self.assertGreaterEqual(audit["finalized_height"], payment["height"])
        self.assertEqual(audit["checked_validator_count"], 1)
        exported = run_command("export", "balances", **options)
        self.assertEqual(exported["balances"][61], {"wallet": 61, "balance": str(DEFAULT_BALANCE + 100)})
