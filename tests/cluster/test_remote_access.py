"""Access from an address other than loopback, between two network namespaces that have no route to anything else."""

import http.client
import os
import shutil
import ssl
import subprocess
import sys
import unittest
from pathlib import Path

from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, ClusterTestCase, run_command

ISOLATION_VARIABLE = "PROOFLEDGER_TEST_IS_ISOLATED"
UNSHARE = ["unshare", "--user", "--map-root-user", "--net"]
IP_PROGRAM = shutil.which("ip", path=os.environ["PATH"] + ":/usr/sbin") or "ip"
SERVER_ADDRESS = "192.0.2.1"
TOPOLOGY = f"""
[[hosts]]
name = "server"
address = "{SERVER_ADDRESS}"
core_count = 2
producer_count = 5
prover_count = 1
validator_count = 4
public_http = true
"""


class RemoteAccessTest(ClusterTestCase):
    def test_payment_data_needs_tls_and_a_token(self):
        if ISOLATION_VARIABLE not in os.environ:
            return self.run_in_new_namespace()
        cluster = self.start_remote_cluster()
        address = cluster.get_node("producer-0")["url"].removeprefix("http://")
        ca_file, token_file = cluster.directory / "ca.pem", cluster.directory / "client.token"
        token = {"Authorization": f"Bearer {token_file.read_text().strip()}"}
        local_headers = {"Host": "localhost", "X-Forwarded-For": "127.0.0.1", "X-Forwarded-Proto": "https"}
        plain = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
        tls = http.client.HTTPSConnection(address, timeout=TIMEOUT_SECONDS,
                                          context=ssl.create_default_context(cafile=ca_file))

        def assert_response(connection, path, headers, expected_status, expected_text=""):
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            self.assertEqual(response.status, expected_status, path)
            self.assertIn(expected_text, response.read().decode())
            connection.close()

        connection = {"genesis": cluster.genesis_file, "token_file": token_file}
        payment = {"from": 1, "to": 2, "amount": "1.00", "wallet_seed_file": cluster.directory / "wallet-seed.key"}
        self.assert_error(run_command("transfer", genesis=cluster.genesis_file, expected_exit_code=1, **payment),
                          "unauthenticated")
        self.assertEqual(run_command("transfer", **connection, **payment)["outcome"], "applied")
        for path in ("/v1/accounts/1", "/v1/accounts/1/statement", "/v1/transactions/1/0", "/v1/outcomes"):
            for headers in ({}, token, {**token, **local_headers}):
                assert_response(plain, path, headers, 403, "tls_required")
            for headers in ({}, local_headers):
                assert_response(tls, path, headers, 401, "unauthenticated")
            assert_response(tls, path, token, 200)
        for path in ("/", "/v1/status", "/v1/blocks/0", "/metrics"):
            assert_response(plain, path, {}, 200)

    def run_in_new_namespace(self):
        probe = subprocess.run([*UNSHARE, IP_PROGRAM, "link", "add", "type", "veth"], capture_output=True, text=True)
        if probe.returncode != 0:
            raise unittest.SkipTest(f"cannot create a network namespace with a veth pair: {probe.stderr.strip()}")
        subprocess.run([*UNSHARE, sys.executable, "-B", "-m", "unittest", self.id()], cwd=Path(__file__).parent,
                       env={**os.environ, ISOLATION_VARIABLE: "1"}, check=True)

    def start_remote_cluster(self):
        """Starts the nodes in a second namespace, which exists until its first process and they have exited."""
        holder = self.enterContext(subprocess.Popen(["unshare", "--net", "sh", "-c", "echo && read -r line"],
                                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        holder.stdout.readline()
        enter_server = ["nsenter", "--net", "--target", str(holder.pid)]
        subprocess.run([IP_PROGRAM, *f"link add veth0 type veth peer name veth0 netns {holder.pid}".split()],
                       check=True)
        for prefix, address in (([], "192.0.2.2"), (enter_server, SERVER_ADDRESS)):
            commands = f"address add {address}/24 dev veth0\nlink set veth0 up\nlink set lo up\n"
            subprocess.run([*prefix, IP_PROGRAM, "-batch", "-"], input=commands, text=True, check=True)
        topology_file = self.get_path("topology.toml")
        topology_file.write_text(TOPOLOGY)
        cluster = self.workspace.add_cluster()
        cluster.run_command("genesis", topology=topology_file, wallets=10)
        subprocess.run([*enter_server, BIN_DIRECTORY / "proofledger", "cluster", "up", "--cluster", cluster.directory],
                       stdout=subprocess.DEVNULL, check=True)
        return cluster
