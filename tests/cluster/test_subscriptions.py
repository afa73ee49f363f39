"""Server-sent events, and many connections with one transfer each, over TLS and with tokens."""

import http.client
import json
import ssl

from api_client import read_event
from harness import TIMEOUT_SECONDS, wait_until
from test_access import TOPOLOGY, AccessTestCase


class SubscriptionTest(AccessTestCase):
    def setUp(self):
        topology_file = self.get_path("topology.toml")
        topology_file.write_text(TOPOLOGY + "replica_count = 2\n")
        self.cluster = self.workspace.add_cluster()
        self.cluster.run_command("genesis", topology=topology_file, wallets=2000)
        self.cluster.start(host="server")
        for node in self.cluster.list_nodes("producer") + self.cluster.list_nodes("replica"):
            self.cluster.wait_until_ready(node["name"])

    def subscribe(self, node, token_file, headers=None):
        context = ssl.create_default_context(cafile=self.cluster.directory / "ca.pem")
        connection = http.client.HTTPSConnection(self.get_address(node), timeout=TIMEOUT_SECONDS, context=context)
        self.addCleanup(connection.close)
        connection.request("GET", "/v1/outcomes/events?receipts=true",
                           headers={"Authorization": f"Bearer {token_file.read_text().strip()}", **(headers or {})})
        response = connection.getresponse()
        self.assertEqual(response.status, 200)
        return connection, response

    def read_recipients(self, response):
        """Returns those of the next event that has outcomes, and its id."""
        while not (outcomes := json.loads((event := read_event(response))["data"])["outcomes"]):
            pass
        return [outcome["operation"]["recipient"] for outcome in outcomes], event["id"]

    def count_watchers(self, node):
        return self.cluster.fetch_node_status(node)["ingress_outcome_watchers"]

    def test_subscription_of_a_token_resumes_at_another_node_and_ends_at_revocation(self):
        token_file, token_id = self.issue_token("partner", accounts="7,9", read_only=True)
        connection, response = self.subscribe("replica-0", token_file)
        self.cluster.transfer(1, 8, "1.00")
        self.cluster.transfer(1, 7, "1.00")
        recipients, event_id = self.read_recipients(response)
        self.assertEqual(recipients, [7])
        self.assertEqual(self.count_watchers("replica-0"), 1)
        connection.close()
        wait_until("the closed subscription has ended", lambda: self.count_watchers("replica-0") == 0)

        self.cluster.transfer(1, 9, "1.00")
        _, response = self.subscribe("producer-2", token_file, {"Last-Event-ID": event_id})
        self.assertEqual(self.read_recipients(response)[0], [9])
        self.cluster.run_command("token", "revoke", token_id)
        self.assertEqual(json.loads(read_event(response)["data"])["code"], "unauthenticated")
        self.assertEqual(read_event(response), {})

    def test_apps_miss_nothing_while_the_leader_and_a_replica_are_killed_and_all_reconnect(self):
        leader = self.cluster.wait_for_leader()
        bench = self.cluster.start_command("bench", protocol="http", connections=1200, subscriptions=600, rate=400,
                                           seconds=8, reconnect_at=5, http_nodes=f"{leader},replica-0,replica-1")
        wait_until("the leader serves the load",
                   lambda: self.cluster.fetch_node_status(leader)["ingress_receipts_total"] > 100)
        self.cluster.kill_node(leader)
        self.cluster.kill_node("replica-0")
        report = bench.wait_for_json()
        connections = report["connections"]
        self.assertEqual((report["finalized"], connections["missing_outcomes"]), (3200, 0))
        self.assertGreater(connections["pushed_outcomes"], 2000)
        self.assertGreater(connections["resumed_sessions"], 1000)
        self.assertGreater(connections["events"]["connection_lost"], 0)
        self.assertNotIn("invalid_response", connections["events"])
