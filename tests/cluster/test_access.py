"""Tokens and TLS on a cluster that requires them, and anonymous access to a development cluster."""

import http.client
import json
import socket
import ssl
import stat
import subprocess
import time
import urllib.parse
from pathlib import Path

from harness import BIN_DIRECTORY, SMALL_CLUSTER, TIMEOUT_SECONDS, ClusterTestCase, Workspace, run_command, wait_until

TOPOLOGY = """
[[hosts]]
name = "server"
address = "127.0.0.1"
core_count = 2
producer_count = 4
prover_count = 1
validator_count = 4
"""


class AccessTestCase(ClusterTestCase):
    def get_address(self, name="producer-0"):
        return urllib.parse.urlsplit(self.cluster.get_node(name)["url"]).netloc

    def send_request(self, path, token_file=None, node="producer-0", uses_tls=True, headers=None, body=None):
        """Returns the status code and the JSON body."""
        if uses_tls:
            context = ssl.create_default_context(cafile=self.cluster.directory / "ca.pem")
            context.verify_flags |= ssl.VERIFY_X509_STRICT
            connection = http.client.HTTPSConnection(self.get_address(node), timeout=TIMEOUT_SECONDS, context=context)
        else:
            connection = http.client.HTTPConnection(self.get_address(node), timeout=TIMEOUT_SECONDS)
        authorization = {"Authorization": f"Bearer {token_file.read_text().strip()}"} if token_file else {}
        try:
            connection.request("GET" if body is None else "POST", path, body, {**authorization, **(headers or {})})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()

    def get_status_code(self, path, *arguments, **options):
        return self.send_request(path, *arguments, **options)[0]

    def read_status_line(self, request_text):
        host, port = self.get_address().split(":")
        with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection:
            connection.sendall(request_text.encode())
            with connection.makefile() as response:
                return response.readline().strip()

    def issue_token(self, name, **options):
        path = self.get_path(f"{name}.token")
        return path, self.cluster.run_command("token", "issue", name=name, output=path, **options)["token_id"]

    def check_changed_config(self, old_text, new_text):
        """Returns the result of checking producer-0's configuration with one replacement."""
        config_file = Path(self.cluster.get_node("producer-0")["config_file"])
        changed_file = config_file.with_name("changed.toml")
        self.assertIn(old_text, config_file.read_text())
        changed_file.write_text(config_file.read_text().replace(old_text, new_text))
        return subprocess.run([BIN_DIRECTORY / "proofledger-producer", "--config", changed_file, "--check"],
                              capture_output=True, text=True, check=False)


class TokenTest(AccessTestCase):
    @classmethod
    def setUpClass(cls):
        cls.shared_cluster_options = {}
        cls.workspace = Workspace()
        cls.addClassCleanup(cls.workspace.close)
        topology_file = cls.workspace.directory / "topology.toml"
        topology_file.write_text(TOPOLOGY)
        cls.cluster = cls.workspace.add_cluster()
        cls.cluster.run_command("genesis", topology=topology_file, wallets=100)
        cls.cluster.start(host="server")
        cls.cluster.transfer(1, 2, "1.00", nonce=0)
        for node in cls.cluster.list_nodes("producer"):
            cls.cluster.wait_until_ready(node["name"])

    def run_without_cluster(self, *arguments, **options):
        return run_command(*arguments, genesis=self.cluster.genesis_file, **options)

    def pay(self, sender, **options):
        return self.run_without_cluster("transfer", "--from", sender, to=2, amount="1.00",
                                        wallet_seed_file=self.cluster.directory / "wallet-seed.key", **options)

    def test_payment_data_needs_a_token_even_on_loopback(self):
        for uses_tls in (True, False):
            for path in ("/v1/accounts/1", "/v1/transactions/1/0", "/v1/accounts/1/statement", "/v1/outcomes",
                         "/v1/blocks/1/outcomes"):
                status_code, problem = self.send_request(path, uses_tls=uses_tls)
                self.assertEqual((status_code, problem["code"]), (401, "unauthenticated"), path)
            for path in ("/v1/status", "/v1/blocks/1"):
                self.assertEqual(self.get_status_code(path, uses_tls=uses_tls), 200)
        self.assert_error(self.pay(1, expected_exit_code=1), "unauthenticated")

    def test_scoped_token_works_at_every_producer_and_only_for_its_accounts(self):
        token_file, _ = self.issue_token("scoped", accounts="1,10-19")
        for node in self.cluster.list_nodes("producer"):
            self.assertEqual(self.get_status_code("/v1/accounts/19", token_file, node["name"]), 200)
            self.assertEqual(self.get_status_code("/v1/accounts/20", token_file, node["name"]), 403)
        self.assertEqual(self.get_status_code("/v1/transactions/2/0", token_file), 403)
        self.assertEqual(self.pay(10, token_file=token_file)["outcome"], "applied")
        self.assert_error(self.pay(20, token_file=token_file, expected_exit_code=1), "forbidden")
        self.assertFalse(self.cluster.run_command("audit", token_file=token_file, expected_exit_code=1)["ok"])

    def test_http_benchmark_uses_the_token_and_verifies_the_certificate(self):
        options = {"protocol": "http", "rate": 200, "seconds": 1, "timeout": 20}
        self.assertEqual(self.cluster.run_command("bench", **options)["outcomes"], {"applied": 200})
        token_file, _ = self.issue_token("narrow", accounts="5")
        self.assert_error(self.cluster.run_command("bench", token_file=token_file, expected_exit_code=1, **options),
                          "forbidden")
        other_cluster = self.workspace.add_cluster("other")
        other_cluster.run_command("genesis", topology=self.workspace.directory / "topology.toml", wallets=100)
        authority_file = self.cluster.directory / "ca.pem"
        self.addCleanup(authority_file.write_text, authority_file.read_text())
        authority_file.write_text((other_cluster.directory / "ca.pem").read_text())
        self.assert_error(self.cluster.run_command("bench", expected_exit_code=1, **options), "certificate_untrusted",
                          "certificate verify failed")

    def test_topology_that_equals_the_default_host_needs_a_token(self):
        topology_file = self.get_path("local.toml")
        topology_file.write_text('[[hosts]]\nname = "local"\naddress = "127.0.0.1"\n'
                                 'producer_count = 3\nprover_count = 1\nvalidator_count = 1\n')
        cluster = self.workspace.add_cluster("local")
        cluster.run_command("genesis", topology=topology_file, wallets=5)
        cluster.run_command("config")
        self.assertTrue((cluster.directory / "client.token").exists())
        self.assertNotIn("allows_anonymous_clients", (cluster.directory / "config/producer-0.toml").read_text())

    def test_auditor_audits_and_cannot_pay(self):
        token_file, _ = self.issue_token("auditor", auditor=True)
        self.assertTrue(self.cluster.run_command("audit", token_file=token_file)["ok"])
        self.assertIn("forbidden", json.dumps(self.pay(3, token_file=token_file, expected_exit_code=1)))

    def test_revocation_and_expiry_need_no_restart(self):
        token_file, token_id = self.issue_token("revoked", accounts="all")
        self.assertEqual(self.get_status_code("/v1/accounts/1", token_file), 200)
        self.cluster.run_command("token", "revoke", token_id)
        wait_until("the token is refused", lambda: self.get_status_code("/v1/accounts/1", token_file) == 401)
        self.assertNotIn(token_id, [token["token_id"] for token in self.cluster.run_command("token", "list")["tokens"]])
        self.assert_error(self.cluster.run_command("token", "revoke", token_id, expected_exit_code=1), "token_unknown")

        token_file, _ = self.issue_token("expiring", accounts="all", expires_in=1)
        wait_until("the token expires", lambda: "expired" in str(self.send_request("/v1/accounts/1", token_file)))

    def test_exceeded_quota_is_retryable(self):
        token_file, _ = self.issue_token("limited", accounts="all", queries_per_second=1, submissions_per_second=20)
        _, problem = wait_until("the quota is exceeded", lambda: (
            response if (response := self.send_request("/v1/transactions/1/0", token_file))[0] == 429 else None))
        self.assertEqual((problem["code"], problem["retryable"]), ("quota_exceeded", True))

        token_file, _ = self.issue_token("paced", accounts="all", submissions_per_second=20)
        report = self.cluster.run_command("bench", token_file=token_file, rate=250, seconds=1)
        self.assertEqual(report["finalized"], 250)
        self.assertGreater(report["refusals"]["quota_exceeded"], 0)

    def test_secret_stays_in_a_private_file(self):
        token_file, _ = self.issue_token("private", accounts="4")
        self.assertEqual(stat.S_IMODE(token_file.stat().st_mode), 0o600)
        self.pay(4, token_file=token_file)
        self.assertEqual(self.get_status_code("/v1/accounts/5", token_file), 403)
        secret = token_file.read_text().strip().rpartition("_")[2]
        for path in [self.cluster.directory / "tokens.json", *(self.cluster.directory / "logs").iterdir()]:
            self.assertNotIn(secret, path.read_text())
        self.assert_error(self.cluster.run_command("token", "issue", accounts="4", output=token_file,
                                                   expected_exit_code=1), "file_unwritable")
        token_file.chmod(0o644)
        self.assert_error(self.pay(4, token_file=token_file, expected_exit_code=1), "token_file_invalid", "0600")

    def test_invalid_scope_issues_nothing(self):
        output = self.get_path("invalid.token")
        for options in ({}, {"accounts": "5-1"}, {"accounts": "4294967296"}, {"accounts": "1", "auditor": True}):
            self.cluster.run_command("token", "issue", output=output, expected_exit_code=2, **options)
        self.assertFalse(output.exists())

    def test_damaged_registry_leaves_the_earlier_tokens_valid(self):
        token_file, _ = self.issue_token("earlier", accounts="1")
        self.assertEqual(self.get_status_code("/v1/accounts/1", token_file), 200)
        registry_file = self.cluster.directory / "tokens.json"
        text = registry_file.read_text()
        self.addCleanup(registry_file.write_text, text)
        damaged_file = self.get_path("damaged.json")
        damaged_file.write_text(text[:len(text) // 2])
        damaged_file.replace(registry_file)
        log_file = Path(self.cluster.get_node("producer-0")["log_file"])
        wait_until("the producer logs the error", lambda: "keeping the previous API tokens" in log_file.read_text())
        self.assertEqual(self.get_status_code("/v1/accounts/1", token_file), 200)

    def test_large_body_is_refused_before_it_is_sent(self):
        request = "POST /v1/transactions/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8000000\r\n"
        self.assertEqual(self.read_status_line(request + "\r\n"), "HTTP/1.1 401 Unauthorized")
        token = (self.cluster.directory / "client.token").read_text().strip()
        request += f"Authorization: Bearer {token}\r\nExpect: 100-continue\r\n"
        self.assertEqual(self.read_status_line(request + "\r\n"), "HTTP/1.1 100 Continue")

    def test_expiring_certificate_is_reported(self):
        cluster = self.workspace.add_cluster("expiring")
        cluster.run_command("genesis", topology=self.workspace.directory / "topology.toml", wallets=5)
        pem_file = cluster.directory / "host-keys/server.pem"
        pem_file.write_bytes(subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-keyout", "-", "-days", "2", "-subj", "/CN=a"],
            capture_output=True, check=True).stdout)
        # During the second of its creation, the certificate has 48 whole hours left.
        time.sleep(1)
        cluster.start()
        result = cluster.run_command("diagnose", expected_exit_code=1)
        self.assertRegex(json.dumps(result["findings"]), "certificate_expiring.*expires in 47 hours")
        self.assertRegex((cluster.directory / "logs/producer-0.log").read_text(), "has [12] days of validity left")

    def test_certificate_without_its_key_is_refused(self):
        result = self.check_changed_config("tls_certificate_file = '../host-keys/server.pem'",
                                           "tls_certificate_file = '../ca.pem'")
        self.assertEqual(result.returncode, 1)
        self.assertIn("certificate_invalid", result.stderr)


class DevelopmentClusterTest(AccessTestCase):
    shared_cluster_options = SMALL_CLUSTER

    def test_only_direct_local_clients_are_anonymous(self):
        self.cluster.wait_until_ready("producer-0")
        own_origin = {"Origin": f"http://{self.get_address()}", "Sec-Fetch-Site": "same-origin"}
        for headers in ({}, own_origin):
            self.assertEqual(self.get_status_code("/v1/accounts/1", uses_tls=False, headers=headers), 200)
        token_file, _ = self.issue_token("proxied", accounts="1")
        for headers in ({"Host": "rebound.test"}, {"Origin": "http://page.test"}, {"Origin": "null"},
                        {"Sec-Fetch-Site": "cross-site"}, {"X-Forwarded-For": "192.0.2.1"}, {"Via": "1.1 proxy"},
                        {"Forwarded": "for=192.0.2.1"}):
            self.assertEqual(self.get_status_code("/v1/accounts/1", uses_tls=False, headers=headers), 401, headers)
            self.assertEqual(self.get_status_code("/v1/transactions", uses_tls=False, headers=headers, body="{}"), 401)
            self.assertEqual(self.get_status_code("/v1/accounts/1", token_file, uses_tls=False, headers=headers), 200)
        self.assertEqual(self.read_status_line("GET /v1/accounts/1 HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n"),
                         "HTTP/1.1 401 Unauthorized")

    def test_token_limits_its_client_here_too(self):
        token_file, _ = self.issue_token("scoped", accounts="1")
        self.assertEqual(self.get_status_code("/v1/accounts/2", token_file), 403)

    def test_anonymous_access_is_refused_on_a_public_address(self):
        for key in ("http_address", "listen_address"):
            result = self.check_changed_config(f"{key} = '127.0.0.1", f"{key} = '0.0.0.0")
            self.assertEqual(result.returncode, 1)
            self.assertIn("allows_anonymous_clients", result.stderr)
