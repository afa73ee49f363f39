"""Bad input gets an error that names the cause, and no node dies."""

import json
import socket
import ssl
import struct

from harness import (DEFAULT_BALANCE, SMALL_CLUSTER, TIMEOUT_SECONDS, ClusterTestCase, is_process_running, run_command,
                     send_http_request)

CLIENT_FRAME = 4
HELLO_FRAME = 0x80
PROTOCOL_VERSION = 2


def encode_frame(frame_type, payload, declared_size=None):
    return struct.pack("<IB", len(payload) if declared_size is None else declared_size, frame_type) + payload


def read_until_closed(connection):
    received = b""
    try:
        while chunk := connection.recv(65536):
            received += chunk
    except (ConnectionResetError, ssl.SSLEOFError):
        pass
    return received


def split_address(address):
    host, _, port = address.removeprefix("http://").rpartition(":")
    return host, int(port)


class RunningClusterTest(ClusterTestCase):
    shared_cluster_options = SMALL_CLUSTER

    def setUp(self):
        self.initial_nodes = self.cluster.list_nodes()
        self.membership = json.loads(self.cluster.genesis_file.read_text())["membership"]

    def tearDown(self):
        self.assertEqual([node["name"] for node in self.initial_nodes if not is_process_running(node["pid"])], [])
        self.assert_payment_applies(self.cluster)

    def send_frames(self, frames):
        """Sends bytes to producer 0 as a client, and returns all that it answers before it closes the connection."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        address = split_address(self.membership["producers"][0]["address"])
        with context.wrap_socket(socket.create_connection(address, TIMEOUT_SECONDS)) as connection:
            connection.sendall(frames)
            return read_until_closed(connection)

    def encode_hello(self):
        chain_id = bytes.fromhex(self.cluster.get_status()["chain_id"])
        return encode_frame(HELLO_FRAME, struct.pack("<I32sBQ", PROTOCOL_VERSION, chain_id, 0, 1))

    def test_malformed_frames_are_named(self):
        self.assertIn(b"frame_malformed", self.send_frames(encode_frame(0xFF, b"")))
        self.assertIn(b"malformed", self.send_frames(self.encode_hello() + encode_frame(CLIENT_FRAME, b"\xff" * 40)))

    def test_oversized_frame_is_named(self):
        frame = encode_frame(CLIENT_FRAME, b"", declared_size=2**32 - 1)
        self.assertIn(b"frame_too_large", self.send_frames(self.encode_hello() + frame))

    def test_bytes_of_another_protocol_close_the_connection(self):
        members = [member for role in ("producers", "provers", "validators") for member in self.membership[role]]
        addresses = [member["address"] for member in members if member["address"]]
        for address in addresses + [node["url"] for node in self.initial_nodes]:
            with socket.create_connection(split_address(address), TIMEOUT_SECONDS) as connection:
                connection.sendall(bytes(range(256)) * 4)
                self.assertNotIn(b"200 OK", read_until_closed(connection))

    def test_bad_signature_is_refused_and_pays_nothing(self):
        receipt_file = self.get_path("receipt.json")
        self.cluster.transfer(70, 71, "1.00", nonce=0, receipt=receipt_file)
        transaction = {**json.loads(receipt_file.read_text())["transaction"], "nonce": "1"}
        url = self.cluster.get_node("producer-1")["url"] + "/v1/transactions"
        status_code, problem = send_http_request(url, json.dumps(transaction))
        self.assertEqual((status_code, problem["code"], problem["retryable"]), (422, "signature_invalid", False))
        self.assertEqual(self.cluster.export_balances()[71], DEFAULT_BALANCE + 100)

    def test_malformed_http_body_is_named(self):
        status_code, problem = send_http_request(self.cluster.get_node("producer-0")["url"] + "/v1/transactions", "{")
        self.assertEqual((status_code, problem["code"]), (400, "json_invalid"))

    def test_unknown_wallets_are_named(self):
        self.assert_error(self.cluster.transfer(100, 1, "1.00", expected_exit_code=1), "unknown_sender", "100")
        self.assert_error(self.cluster.transfer(72, 100, "1.00", expected_exit_code=1), "unknown_recipient", "100")
        self.assertEqual(self.cluster.export_balances()[72], DEFAULT_BALANCE)

    def test_broken_config_is_named_and_the_node_keeps_running(self):
        config_file = self.cluster.directory / "config" / "validator-1.toml"
        config = config_file.read_text()
        self.addCleanup(config_file.write_text, config)
        config_file.write_text("colour = 3\n" + config)
        self.assert_error(self.cluster.restart_node("validator-1", expected_exit_code=1), "node_exited", "key colour")

    def test_unknown_node_and_fault_are_usage_errors(self):
        self.assert_error(self.cluster.restart_node("producer-4", expected_exit_code=2), "usage_invalid", "producer-4")
        output = self.cluster.restart_node("producer-0", fault="no-such-fault", expected_exit_code=2)
        self.assert_error(output, "usage_invalid", "no-such-fault")

    def test_options_that_contradict_the_directory_are_named(self):
        self.assert_error(self.cluster.start(validators=8, expected_exit_code=1), "cluster_mismatch", "--validators")


class StoppedClusterTest(ClusterTestCase):
    def test_port_in_use_is_named_and_leaves_no_process(self):
        cluster = self.workspace.add_cluster()
        base_port = cluster.run_command("cluster", "create", **SMALL_CLUSTER)["base_port"]
        with socket.create_server(("127.0.0.1", base_port)):
            output = cluster.start(expected_exit_code=1)
        self.assert_error(output, "node_exited", f"127.0.0.1:{base_port}")
        self.assertIn("in use", output["error"]["message"])
        self.assertEqual([node["name"] for node in cluster.list_nodes() if is_process_running(node["pid"])], [])
        cluster.start()
        self.assert_payment_applies(cluster)

    def test_usage_errors_exit_with_2_and_create_nothing(self):
        cluster = self.workspace.add_cluster()
        for options, message_part in [({"producers": 2}, "3 holders"), ({"validators": 0}, "validator"),
                                      ({"wallets": -1}, "--wallets"), ({"proof_profile": "fast"}, "fast"),
                                      ({"set": "producer.colour=1"}, "colour"), ({"colour": 1}, "--colour")]:
            with self.subTest(options=options):
                self.assert_error(cluster.start(expected_exit_code=2, **options), "usage_invalid", message_part)
                self.assertFalse(cluster.directory.exists())
        self.assert_error(run_command("audit", expected_exit_code=2), "usage_invalid", "--cluster")

    def test_missing_cluster_is_named(self):
        cluster = self.workspace.add_cluster()
        for command in (["cluster", "status"], ["cluster", "down"], ["audit"]):
            self.assert_error(cluster.run_command(*command, expected_exit_code=1), "cluster_not_found")
