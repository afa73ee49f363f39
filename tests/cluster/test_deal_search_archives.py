"""The search for an applied deal by a client that reaches no archive."""

import json
import re
import socket

from deal_case import DealCase
from test_retention import SETTINGS


class DealSearchArchiveTest(DealCase):
    def test_nonce_does_not_accept_blocks_of_an_unreachable_archive(self):
        cluster = self.cluster = self.workspace.start_cluster(archives=4, validators=4, set=SETTINGS)
        producers = cluster.list_nodes("producer")
        while not all(cluster.fetch_node_status(node["name"])["pruned_height"] for node in producers):
            cluster.run_command("bench", rate=500, seconds=5)
        genesis = json.loads(cluster.genesis_file.read_text())
        endpoints = re.findall(r"127\.0\.0\.1:\d+", json.dumps(genesis.get("membership", genesis)["producers"]))
        for index in range(len(producers), len(endpoints)):
            bound_socket = self.enterContext(socket.socket())
            bound_socket.bind(("127.0.0.1", 0))
            endpoints[index] = f"127.0.0.1:{bound_socket.getsockname()[1]}"
        command = "transfer", "--legs", self.write_legs([(10, 11, 3)]), "--reference", "legs-1", "--nonce", 900_000
        self.assert_refused("pruned", *command, endpoints=",".join(endpoints), timeout=20)
        self.assertEqual(self.run_command(*command)["outcome"], "applied")
