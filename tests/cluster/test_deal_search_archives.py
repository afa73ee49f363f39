"""The search for an applied deal by a client that reaches no archive."""

import contextlib
import json
import re
import select
import socket
import socketserver
import threading
import time

from deal_case import DealCase
from test_retention import SETTINGS


class ProxyHandler(socketserver.BaseRequestHandler):
    """Forwards a connection to `server.target` if `server.is_connected` is set, and closes it otherwise."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            peers = {self.request: upstream, upstream: self.request}
            while self.server.is_connected.is_set():
                for source in select.select(peers, [], [])[0]:
                    if not (data := source.recv(4096)):
                        return
                    peers[source].sendall(data)


class DealSearchArchiveTest(DealCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.workspace.start_cluster(archives=4, validators=4, set=SETTINGS)

    def start_proxy(self, address, is_connected):
        server = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler))
        server.target, server.is_connected = tuple(address.split(":")), is_connected
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_address[1]}"

    def prune_history(self, height=0):
        """Waits until every producer has pruned a block above `height`. Returns the producers and all endpoints."""
        cluster = self.cluster
        producers = cluster.list_nodes("producer")
        while not all(cluster.fetch_node_status(node["name"])["pruned_height"] > height for node in producers):
            cluster.run_command("bench", rate=500, seconds=5)
        genesis = json.loads(cluster.genesis_file.read_text())
        endpoints = re.findall(r"127\.0\.0\.1:\d+", json.dumps(genesis.get("membership", genesis)["producers"]))
        return producers, endpoints

    def test_nonce_does_not_accept_blocks_of_an_unreachable_archive(self):
        producers, endpoints = self.prune_history()
        for index in range(len(producers), len(endpoints)):
            bound_socket = self.enterContext(socket.socket())
            bound_socket.bind(("127.0.0.1", 0))
            endpoints[index] = f"127.0.0.1:{bound_socket.getsockname()[1]}"
        command = "transfer", "--legs", self.write_legs([(10, 11, 3)]), "--reference", "legs-1", "--nonce", 900_000
        self.assert_refused("pruned", *command, endpoints=",".join(endpoints), timeout=20)
        self.assertEqual(self.run_command(*command)["outcome"], "applied")

    def test_search_waits_for_archives_until_its_timeout(self):
        command = self.apply_brokered_deal(nonce=900_000)
        producers, endpoints = self.prune_history(int(self.cluster.get_status()["finalized_height"]))
        is_connected = threading.Event()
        endpoints[len(producers):] = [self.start_proxy(address, is_connected) for address in endpoints[len(producers):]]
        transfer = self.cluster.start_command(*command, endpoints=",".join(endpoints), timeout=60)
        time.sleep(20)
        is_connected.set()
        self.assert_error(transfer.wait_for_result(), "possible_duplicate")
