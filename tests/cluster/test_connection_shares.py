"""The HTTP connection limit of a node whose clients have several tokens."""

import http.client
import json
import select
import subprocess

from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, wait_until
from test_access import TOPOLOGY, AccessTestCase

DESCRIPTOR_LIMIT = 2048
# Above the 384 HTTP connections that DESCRIPTOR_LIMIT allows.
CONNECTION_COUNT = 400
OTHER_CONNECTION_COUNT = 10


class ConnectionShareTest(AccessTestCase):
    def read_account(self, account, token_file, source_host):
        """Returns the status code, the open connection and its headers."""
        connection = http.client.HTTPConnection(self.get_address(), timeout=TIMEOUT_SECONDS,
                                                source_address=(source_host, 0))
        self.addCleanup(connection.close)
        headers = {"Authorization": f"Bearer {token_file.read_text().strip()}"}
        connection.request("GET", f"/v1/accounts/{account}/statement", headers=headers)
        response = connection.getresponse()
        response.read()
        return response.status, connection, headers

    def test_long_polls_of_one_token_leave_a_connection_for_another(self):
        self.get_path("topology.toml").write_text(TOPOLOGY)
        cluster = self.cluster = self.workspace.add_cluster()
        cluster.start(topology=self.get_path("topology.toml"), wallets=100)
        polling_token_file, _ = self.issue_token("polling", accounts=7)
        other_token_file, _ = self.issue_token("other", accounts=8)
        subprocess.run(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", BIN_DIRECTORY / "proofledger", "cluster", "restart",
                        "producer-0", "--cluster", cluster.directory], check=True, capture_output=True)
        cluster.wait_until_ready("producer-0")
        wait_until("producer-0 serves statements",
                   lambda: self.get_status_code("/v1/accounts/8/statement", other_token_file) == 200)

        # Each connection is authenticated before the next opens, so none is evicted as unauthenticated.
        reads = [self.read_account(7, polling_token_file, "127.0.0.1") for _ in range(CONNECTION_COUNT)]
        connections = [(connection, headers) for status_code, connection, headers in reads if status_code == 200]
        for connection, headers in connections:
            connection.request("GET", "/v1/outcomes?account=7&timeout_ms=25000", headers=headers)
        self.assertGreater(len(connections), CONNECTION_COUNT * 3 // 4)
        wait_until("all long polls wait",
                   lambda: cluster.fetch_node_status("producer-0")["ingress_outcome_watchers"] == len(connections))
        for _ in range(OTHER_CONNECTION_COUNT):
            self.assertEqual(self.read_account(8, other_token_file, "127.0.0.2")[0], 200)

        def list_answered_connections():
            return [connection for connection, _ in connections if select.select([connection.sock], [], [], 0)[0]]

        wait_until("the preempted long polls have answers",
                   lambda: len(list_answered_connections()) == OTHER_CONNECTION_COUNT)
        for connection in list_answered_connections():
            response = connection.getresponse()
            page = json.loads(response.read())
            self.assertEqual((response.status, response.getheader("Connection")), (200, "close"))
            self.assertEqual(page["outcomes"], [])
            self.assertTrue(page["next_cursor"])
