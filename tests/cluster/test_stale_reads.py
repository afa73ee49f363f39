"""Reads of the last final state while the chain is halted, and from the files of a stopped node."""

import hashlib
import json
import shutil
import tomllib
from pathlib import Path

from harness import (DEFAULT_BALANCE, TIMEOUT_SECONDS, ClusterTestCase, Command, flip_bit, format_payment_path,
                     run_command, send_http_request, wait_until)
from known_failure import expect_known_failure

PAID_BALANCE = str(DEFAULT_BALANCE - 100)


def hash_files(directory):
    return {path: path.is_file() and hashlib.sha256(path.read_bytes()).digest() for path in directory.rglob("*")}


class HaltedReadTest(ClusterTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(replicas=1, validators=4, provers=1)
        self.payment = self.assert_payment_applies(self.cluster, idempotency_key="before the halt")
        self.height = int(self.payment["height"])
        for node in self.cluster.list_nodes("producer") + self.cluster.list_nodes("replica"):
            self.wait_for_payment(node["name"])

    def wait_for_payment(self, name):
        def has_payment():
            try:
                return self.cluster.fetch_node_status(name).get("finalized_height", 0) >= self.height
            except OSError:
                return False

        wait_until(f"{name} has the payment", has_payment)

    def assert_only_stale_requests_are_answered(self, name):
        url = self.cluster.get_node(name)["url"]
        wait_until(f"{name} refuses current reads", lambda: send_http_request(url + "/v1/accounts/1")[0] == 503)

        def fetch_stale(path, body=None):
            stale_url = f"{url}{path}{'&' if '?' in path else '?'}allow_stale=true"
            self.assertEqual(send_http_request(url + path, body)[0], 503, path)
            status_code, answer = send_http_request(stale_url, body)
            self.assertEqual((status_code, answer["possibly_stale"]), (200, True), answer)
            return answer

        account = fetch_stale("/v1/accounts/1")["final"]
        self.assertEqual(account["balance"], PAID_BALANCE)
        self.assertGreaterEqual(int(account["height"]), self.height)
        self.assertEqual(fetch_stale(format_payment_path(self.payment))["status"], "final")
        self.assertEqual(fetch_stale("/v1/accounts/1/payment?key=unused")["status"], "unknown")
        rows = json.dumps({"payments": [{"account_id": 1, "key": self.payment["idempotency_key"]}]})
        self.assertEqual(fetch_stale("/v1/payments/status", rows)["results"][0]["status"], "final")
        self.assertEqual(fetch_stale("/v1/accounts/1/statement")["closing_balance"], PAID_BALANCE)
        self.assertTrue(fetch_stale("/v1/outcomes")["outcomes"])
        self.assertEqual(fetch_stale("/v1/registry")["finality"]["headers"][0]["height"], str(account["height"]))
        status_code, problem = send_http_request(url + "/v1/accounts/4000000?allow_stale=true")
        self.assertEqual((status_code, problem["code"], problem["possibly_stale"]), (404, "unknown_account", True))
        for path in (f"/v1/registry?allow_stale=true&challenge={'0' * 64}", "/v1/outcomes/events?allow_stale=true",
                     "/v1/accounts/1?allow_stale=yes"):
            self.assertEqual(send_http_request(url + path)[0], 400, path)

    def assert_stale_commands_work(self):
        def run_stale(*arguments, **options):
            output = self.cluster.run_command(*arguments, allow_stale=True, **options)
            self.assertTrue(output["possibly_stale"])
            return output

        balance = run_stale("wallet", "balance", wallet=1)
        self.assertEqual(balance["final_balance"], "999999.00")
        self.assertGreaterEqual(int(balance["final_height"]), self.height)
        status = run_stale("wallet", "status", wallet=1, idempotency_key=self.payment["idempotency_key"])
        self.assertEqual(status["height"], self.payment["height"])
        statement = run_stale("wallet", "statement", wallet=1, through=self.height)
        self.assertEqual(statement["closing_balance"], "999999.00")
        self.assertEqual(run_stale("registry", "show")["height"], balance["final_height"])
        export = run_stale("export", "balances")
        self.assertEqual((export["finalized_height"], export["balances"][1]["balance"]),
                         (balance["final_height"], PAID_BALANCE))
        refusal = self.cluster.run_command("wallet", "balance", wallet=1, timeout=1, expected_exit_code=1)
        self.assert_error(refusal, "not_ready")

    def test_minority_of_the_holders_and_a_replica_answer(self):
        url = self.cluster.get_node("producer-0")["url"]
        self.assertNotIn("possibly_stale", send_http_request(url + "/v1/accounts/1")[1])
        self.assertTrue(send_http_request(url + "/v1/accounts/1?allow_stale=true")[1]["possibly_stale"])
        for name in ("producer-2", "producer-3"):
            self.cluster.kill_node(name)
        self.assert_only_stale_requests_are_answered("producer-0")
        self.assert_only_stale_requests_are_answered("replica-0")
        self.assert_stale_commands_work()

    def test_only_holder_gives_a_statement_if_it_is_named_alone(self):
        cluster = self.cluster
        cluster.stop()
        cluster.restart_node("producer-1")
        self.wait_for_payment("producer-1")
        key = run_command("key", "show", cluster.directory / "keys/producer-1.key")["public_key"]
        address = tomllib.loads(Path(cluster.get_node("producer-1")["config_file"]).read_text())["listen_address"]
        statement = cluster.run_command("wallet", "statement", wallet=1, through=self.height, allow_stale=True,
                                        replicas=f"{key}@{address}")
        self.assertEqual((statement["closing_balance"], statement["possibly_stale"]), ("999999.00", True))

    def test_holders_that_restart_during_the_halt_answer_and_erased_ones_do_not_hide_the_state(self):
        cluster = self.cluster
        cluster.stop()
        for name in ("producer-0", "producer-1", "replica-0"):
            cluster.restart_node(name)
            self.wait_for_payment(name)
        self.assert_only_stale_requests_are_answered("producer-1")
        self.assert_only_stale_requests_are_answered("replica-0")
        shutil.rmtree(cluster.get_node("producer-2")["data_directory"])
        cluster.restart_node("producer-2")
        self.assert_stale_commands_work()


class SurvivorReadTest(ClusterTestCase):
    def test_erased_holders_do_not_hide_the_epoch_of_the_only_survivor(self):
        # Three of five holders are no release quorum, so the erased ones stay in epoch 0.
        cluster = self.workspace.start_cluster(producers=5, validators=4, provers=1)
        cluster.run_command("cluster", "add", "validator")
        height = int(self.assert_payment_applies(cluster)["height"])
        wait_until("the survivor has the payment",
                   lambda: cluster.fetch_node_status("producer-4")["finalized_height"] >= height)
        for node in cluster.list_nodes():
            if node["name"] != "producer-4":
                cluster.kill_node(node["name"])
        for name in ("producer-0", "producer-1"):
            shutil.rmtree(cluster.get_node(name)["data_directory"])
            cluster.restart_node(name)
        balance = cluster.run_command("wallet", "balance", wallet=1, allow_stale=True)
        self.assertGreaterEqual(int(balance["final_height"]), height)

    def test_only_holder_answers_within_a_timeout_of_1_second_after_a_membership_change(self):
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        cluster.run_command("cluster", "add", "validator")
        height = int(self.assert_payment_applies(cluster)["height"])
        wait_until("the survivor has the payment",
                   lambda: cluster.fetch_node_status("producer-0")["finalized_height"] >= height)
        for node in cluster.list_nodes():
            if node["name"] != "producer-0":
                cluster.kill_node(node["name"])
        options = {"wallet": 1, "allow_stale": True}
        balance = cluster.run_command("wallet", "balance", timeout=TIMEOUT_SECONDS - 10, **options)
        self.assertGreaterEqual(int(balance["final_height"]), height)
        # A command that is descheduled between its connection and its query can succeed, so every attempt must.
        outputs = (cluster.start_command("wallet", "balance", timeout=1, **options).wait_for_result() for _ in range(9))
        error = next((output["error"] for output in outputs if not output["ok"]), None)
        with expect_known_failure("a client waits 1 s for other holders before it takes one holder's hand-over"):
            self.assertIsNone(error)


class DirectoryExportTest(ClusterTestCase):
    def export_directory(self, directory, **options):
        return run_command("export", "balances", data_directory=directory, genesis=self.cluster.genesis_file, **options)

    def test_balances_come_from_the_unchanged_files_of_a_stopped_node(self):
        cluster = self.cluster = self.workspace.start_cluster(
            replicas=1, validators=4, provers=1, set="producer.snapshot_interval_transactions=500")
        cluster.run_command("cluster", "add", "validator")
        cluster.run_command("bench", rate=1000, seconds=2, idempotency_keys="uuidv7")
        directory = Path(cluster.get_node("producer-1")["data_directory"])
        wait_until("producer-1 has a snapshot", lambda: list(directory.glob("snapshots/*.snapshot")))
        height = int(self.assert_payment_applies(cluster)["height"])
        expected = cluster.run_command("export", "balances")
        self.assertNotIn("possibly_stale", expected)
        for name in ("producer-1", "replica-0"):
            wait_until(f"{name} has the payment", lambda: cluster.fetch_node_status(name)["finalized_height"] >= height)
        self.assert_error(self.export_directory(directory, expected_exit_code=1), "data_directory_in_use")
        cluster.kill_node("producer-1")
        cluster.stop()

        # Opening the store truncates this torn tail.
        with open(max(directory.glob("blocks/*/*.blocks")), "ab") as file:
            file.write(b"torn")
        hashes = hash_files(directory)
        export = self.export_directory(directory, min_height=height)
        self.assertEqual((export["balances"], export["possibly_stale"]), (expected["balances"], True))
        self.assertEqual(hash_files(directory), hashes)
        command = Command("export", "balances", data_directory=directory, cluster=cluster.directory)
        text, warning = command.process.communicate()
        self.assertEqual(text.splitlines()[:2], ["wallet,balance", f"0,{expected['balances'][0]['balance']}"])
        self.assertIn(f"height {export['finalized_height']}, which may be old", warning)
        self.assert_error(self.export_directory(directory, min_height=10**9, expected_exit_code=1), "not_found")

        replica_directory = Path(cluster.get_node("replica-0")["data_directory"])
        self.assert_error(self.export_directory(replica_directory, expected_exit_code=1), "data_directory_invalid")
        for path in directory.glob("snapshots/*.snapshot"):
            flip_bit(path, path.stat().st_size // 2)
        for source in (replica_directory / "chain-0", directory):
            export = cluster.run_command("export", "balances", data_directory=source)
            self.assertEqual(export["balances"], expected["balances"])

    def start_and_stop_after_payments(self, **options):
        """Returns the data directory of a holder, and the height of the last payment."""
        cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1, **options)
        cluster.run_command("bench", rate=500, seconds=3, idempotency_keys="uuidv7")
        height = int(self.assert_payment_applies(cluster)["height"])
        wait_until("producer-1 has the payment",
                   lambda: cluster.fetch_node_status("producer-1")["finalized_height"] >= height)
        cluster.stop()
        return Path(cluster.get_node("producer-1")["data_directory"]), height

    def test_corrupt_header_does_not_silently_shorten_the_export(self):
        directory, height = self.start_and_stop_after_payments()
        path = max(directory.glob("headers/*/*.headers"))
        flip_bit(path, len(path.read_bytes().rstrip(b"\0")) // 2)
        error = self.cluster.start_command("export", "balances", data_directory=directory).wait_for_result()["error"]
        self.assertEqual(error["code"], "corrupt")
        intact_height = int(error["message"].rpartition("--min-height ")[2])
        self.assertLess(intact_height, height)

        command = self.cluster.start_command("export", "balances", data_directory=directory, min_height=intact_height)
        output, warnings = command.process.communicate()
        self.assertEqual(json.loads(output)["finalized_height"], intact_height)
        self.assertIn(f"after height {intact_height} is corrupt or missing", warnings)

    def test_snapshot_with_a_corrupt_page_is_skipped(self):
        directory, _ = self.start_and_stop_after_payments(set="producer.snapshot_interval_transactions=500")
        expected = self.cluster.run_command("export", "balances", data_directory=directory)
        for path in directory.glob("snapshots/*.pages"):
            for offset in range(256, path.stat().st_size, 256):
                flip_bit(path, offset)
        export = self.cluster.start_command("export", "balances", data_directory=directory).wait_for_result()
        self.assertEqual(export, expected)
