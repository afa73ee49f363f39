"""A sealed registry reaches every node without a copy, and a token covers the wallets that its registrar opens."""

import json
import shutil
from pathlib import Path

from harness import poll_until, run_command, wait_until
from test_access import TOPOLOGY, AccessTestCase
from test_client_reads import start_slow_proxy

HOLDERS = [f"producer-{index}" for index in range(4)]
NODES = [*HOLDERS, "replica-0"]


class TokenDistributionTest(AccessTestCase):
    def setUp(self):
        topology_file = self.get_path("topology.toml")
        topology_file.write_text(TOPOLOGY + "replica_count = 1\n")
        self.cluster = self.workspace.add_cluster()
        self.cluster.run_command("genesis", topology=topology_file, wallets=100)
        self.cluster.run_command("token", "seal")
        # The nodes keep reading the first version, like the installed copies on their own machines.
        self.registry_file = self.get_path("operator-tokens.json")
        shutil.copy(self.cluster.directory / "tokens.json", self.registry_file)
        shutil.move(self.cluster.directory / "tokens.json.key", f"{self.registry_file}.key")
        self.cluster.start(host="server")
        self.cluster.transfer(1, 2, "1.00")

    def wait_for_status(self, token_file, status_code, nodes, account=7):
        def has_status(node):
            try:
                return self.get_status_code(f"/v1/accounts/{account}", token_file, node) == status_code
            except OSError:
                return False

        wait_until(f"{nodes} answer with {status_code}", lambda: all(map(has_status, nodes)))

    def test_revocation_reaches_a_stopped_holder_and_is_never_undone(self):
        token_file, token_id = self.issue_token("partner", accounts=7, registry=self.registry_file)
        self.wait_for_status(token_file, 200, NODES)
        backup = self.registry_file.read_bytes()
        self.cluster.kill_node("producer-3")
        report = self.cluster.run_command("token", "revoke", token_id, registry=self.registry_file)
        self.assertEqual(sorted(report["updated_holders"]), HOLDERS[:3])
        self.assertEqual([self.get_status_code("/v1/accounts/7", token_file, node) for node in HOLDERS[:3]], [401] * 3)
        self.cluster.restart_node("producer-3")
        self.wait_for_status(token_file, 401, NODES)

        self.registry_file.write_bytes(backup)
        for name in ("first", "second"):
            run_command("token", "issue", accounts=8, output=self.get_path(name), registry=self.registry_file)
        failure = self.cluster.run_command("token", "publish", registry=self.registry_file, expected_exit_code=1)
        self.assertEqual(failure["error"]["code"], "registry_outdated")
        self.assertFalse(poll_until(lambda: self.get_status_code("/v1/accounts/7", token_file) != 401, 2))

    def test_repeated_revocation_sends_what_the_first_run_has_not(self):
        token_file, token_id = self.issue_token("partner", accounts=7, registry=self.registry_file)
        self.wait_for_status(token_file, 200, NODES)
        # Without a chain, it changes only the file, like a run that is interrupted.
        run_command("token", "revoke", token_id, registry=self.registry_file)
        for _ in range(2):
            report = self.cluster.run_command("token", "revoke", token_id, registry=self.registry_file)
            self.assertEqual(report["token_id"], token_id)
            self.wait_for_status(token_file, 401, NODES)
        failure = self.cluster.run_command("token", "revoke", "0" * 16, registry=self.registry_file,
                                           expected_exit_code=1)
        self.assert_error(failure, "token_unknown")

    def test_no_change_to_a_restored_registry_removes_a_token(self):
        backup = self.registry_file.read_bytes()
        token_file, _ = self.issue_token("partner", accounts=7, registry=self.registry_file)
        self.wait_for_status(token_file, 200, NODES)
        self.registry_file.write_bytes(backup)
        for name in ("first", "second", "third"):
            failure = self.cluster.run_command("token", "issue", accounts=8, output=self.get_path(name),
                                               registry=self.registry_file, expected_exit_code=1)
            self.assert_error(failure, "registry_outdated")
        self.wait_for_status(token_file, 200, NODES)

        shutil.copy(Path(self.cluster.get_node("producer-0")["data_directory"], "latest-tokens.json"),
                    self.registry_file)
        later_token_file, _ = self.issue_token("later", accounts=7, registry=self.registry_file)
        self.wait_for_status(later_token_file, 200, NODES)

    def test_registry_from_before_the_seal_revives_no_token(self):
        # It equals a backup from before the seal, with a token that was revoked before the seal too.
        document = json.loads(self.registry_file.read_text())
        del document["seal"]
        self.registry_file.write_text(json.dumps(document))
        token_file = self.get_path("revoked.token")
        run_command("token", "issue", accounts=7, output=token_file, registry=self.registry_file)
        for _ in range(3):
            run_command("token", "seal", registry=self.registry_file)
        failure = self.cluster.run_command("token", "publish", registry=self.registry_file, expected_exit_code=1)
        self.assert_error(failure, "registry_outdated")
        self.wait_for_status(token_file, 401, NODES)

    def test_revocation_arrives_over_a_slow_shared_link(self):
        for index in range(2):
            run_command("token", "issue", name="x" * 100_000, accounts=8, output=self.get_path(f"large-{index}"),
                        registry=self.registry_file)
        token_file, token_id = self.issue_token("partner", accounts=7, registry=self.registry_file)
        self.wait_for_status(token_file, 200, NODES)
        producers = json.loads(self.cluster.genesis_file.read_text())["membership"]["producers"]
        endpoints = ",".join(start_slow_proxy(self, producer["address"], 150_000) for producer in producers)
        self.cluster.run_command("token", "revoke", token_id, registry=self.registry_file, endpoints=endpoints)
        self.wait_for_status(token_file, 401, NODES)

    def test_token_of_a_registrar_covers_its_new_wallet_at_every_node(self):
        token_file, _ = self.issue_token("partner", registrar=0, registry=self.registry_file)
        self.wait_for_status(token_file, 403, NODES)
        key_file = self.get_path("owner.key")
        public_key = run_command("key", "create", key_file)["public_key"]
        self.cluster.run_command("wallet", "open", registrar=0, public_key=public_key, currency="USD",
                                 token_file=token_file)
        self.wait_for_status(token_file, 200, NODES, account=100)
        self.cluster.transfer(1, 100, "5.00")
        payment = self.cluster.transfer(100, 7, "1.00", key_file=key_file, token_file=token_file)
        self.assertEqual(payment["outcome"], "applied")
