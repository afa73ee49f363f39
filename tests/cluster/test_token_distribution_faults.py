"""A sealed registry after replaced holders, an older file and an erased disk."""

import shutil
import signal

from harness import poll_until, wait_until
from test_access import TOPOLOGY, AccessTestCase

ACCOUNT_PATH = "/v1/accounts/7"


class TokenDistributionFaultTest(AccessTestCase):
    def setUp(self):
        topology_file = self.get_path("topology.toml")
        topology_file.write_text(TOPOLOGY + "replica_count = 1\n")
        self.cluster = self.workspace.add_cluster()
        self.cluster.run_command("genesis", topology=topology_file, wallets=100)
        self.token_file, self.token_id = self.issue_token("partner", accounts=7)
        self.node_registry_file = self.cluster.directory / "tokens.json"
        self.unsealed_registry = self.node_registry_file.read_bytes()
        self.cluster.run_command("token", "seal")
        # The nodes keep reading the first sealed version, like the installed copies on their own machines.
        self.registry_file = self.get_path("operator-tokens.json")
        shutil.copy(self.node_registry_file, self.registry_file)
        shutil.move(f"{self.node_registry_file}.key", f"{self.registry_file}.key")
        self.cluster.start(host="server")
        self.cluster.wait_until_ready("replica-0")

    def wait_for_status(self, token_file, status_code, node):
        wait_until(f"{node} answers with {status_code}",
                   lambda: self.get_status_code(ACCOUNT_PATH, token_file, node) == status_code)

    def test_revocation_reaches_holders_that_replaced_those_of_the_genesis(self):
        for index in range(4):
            self.cluster.run_command("cluster", "add", "producer")
            self.cluster.run_command("cluster", "remove", f"producer-{index}")
        self.wait_for_status(self.token_file, 200, "producer-4")
        self.cluster.start_command("token", "revoke", self.token_id, registry=self.registry_file).wait_for_result()
        is_revoked = poll_until(lambda: self.get_status_code(ACCOUNT_PATH, self.token_file, "producer-4") == 401, 3)
        self.assertTrue(is_revoked)

    def test_file_from_before_the_seal_does_not_undo_a_revocation(self):
        self.cluster.run_command("token", "revoke", self.token_id, registry=self.registry_file)
        self.wait_for_status(self.token_file, 401, "producer-0")
        self.node_registry_file.write_bytes(self.unsealed_registry)
        is_accepted = poll_until(lambda: self.get_status_code(ACCOUNT_PATH, self.token_file) == 200, 3)
        self.assertFalse(is_accepted)

    def test_erased_replica_does_not_refuse_a_valid_token_permanently(self):
        token_file, _ = self.issue_token("later", accounts=7, registry=self.registry_file)
        self.wait_for_status(token_file, 200, "replica-0")
        self.cluster.kill_node("replica-0")
        shutil.rmtree(self.cluster.get_node("replica-0")["data_directory"])
        holders = [node["name"] for node in self.cluster.list_nodes("producer")]
        for name in holders:
            self.cluster.send_signal(name, signal.SIGSTOP)
        try:
            self.cluster.restart_node("replica-0")
            _, problem = self.send_request(ACCOUNT_PATH, token_file, "replica-0")
        finally:
            for name in holders:
                self.cluster.send_signal(name, signal.SIGCONT)
        self.wait_for_status(token_file, 200, "replica-0")
        self.assertTrue(problem["retryable"], problem)
