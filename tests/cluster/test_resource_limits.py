"""Floods and slow peers cost a node bounded memory, and finality continues meanwhile."""

import contextlib
import json
import os
import resource
import socket
import ssl
import struct
import subprocess
import threading
from pathlib import Path

from harness import BIN_DIRECTORY, SMALL_CLUSTER, TIMEOUT_SECONDS, ClusterTestCase, wait_until
from test_bad_input import CLIENT_FRAME, HELLO_FRAME, PROTOCOL_VERSION, encode_frame, split_address

MIB = 1 << 20
CONSENSUS_FRAME = 0
NODE_PROTOCOL_VERSION = 7
KEEPALIVE = encode_frame(0x81, b"")
# Above each limit of 1,024 connections.
CONNECTION_COUNT = 1500
PROPOSAL_TAG, CERTIFICATE_TAG, VOTE_TAG, SYNC_REQUEST_TAG, FINALITY_REQUEST_TAG = 0, 1, 2, 8, 13
PUSH_SUBSCRIPTION_MODE = 0
# The PKCS #8 encoding of an Ed25519 key, up to its seed.
PRIVATE_KEY_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


def read_frame(connection):
    def read_exactly(size):
        data = b""
        while len(data) < size:
            chunk = connection.recv(size - len(data))
            if not chunk:
                raise ConnectionResetError("the node closed the connection")
            data += chunk
        return data

    size, frame_type = struct.unpack("<IB", read_exactly(5))
    return frame_type, read_exactly(size)


def try_send(connection, data):
    """Returns False if the node has closed the connection."""
    try:
        connection.sendall(data)
    except OSError:
        return False
    return True


class ResourceLimitTestCase(ClusterTestCase):
    def setUp(self):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.cluster = self.workspace.start_cluster(**{**SMALL_CLUSTER, "validators": 4, "account_mode": "legacy"})
        self.assert_payment_applies(self.cluster)
        self.membership = json.loads(self.cluster.genesis_file.read_text())["membership"]
        self.chain_id = bytes.fromhex(self.cluster.get_status()["chain_id"])
        self.target = self.cluster.get_node(self.cluster.wait_for_leader())
        self.peer_address = split_address(self.membership["producers"][int(self.target["name"][-1])]["address"])
        self.initial_memory = self.get_peak_memory()
        self.initial_cpu_seconds = self.get_cpu_seconds()
        self.protocol_version = PROTOCOL_VERSION
        self.connections = []
        self.addCleanup(lambda: [connection.close() for connection in self.connections])
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls_context.check_hostname = False
        self.tls_context.verify_mode = ssl.CERT_NONE

    def get_peak_memory(self):
        status = Path(f"/proc/{self.target['pid']}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) * 1024

    def get_cpu_seconds(self):
        fields = Path(f"/proc/{self.target['pid']}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def count_descriptors(self):
        return len(os.listdir(f"/proc/{self.target['pid']}/fd"))

    def open_socket(self, address):
        self.connections.append(socket.create_connection(address, TIMEOUT_SECONDS))
        return self.connections[-1]

    def open_link(self):
        connection = self.tls_context.wrap_socket(socket.create_connection(self.peer_address, TIMEOUT_SECONDS))
        self.connections.append(connection)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        hello = struct.pack("<I32sB8s", self.protocol_version, self.chain_id, 0, os.urandom(8))
        connection.sendall(encode_frame(HELLO_FRAME, hello))
        self.assertEqual(read_frame(connection)[0], HELLO_FRAME)
        return connection

    def authenticate_as(self, name):
        """Stops a member, and makes later links present its key."""
        self.cluster.kill_node(name)
        key_file, certificate_file = self.get_path("key.der"), self.get_path("certificate.pem")
        seed = bytes.fromhex((self.cluster.directory / "keys" / f"{name}.key").read_text())
        key_file.write_bytes(PRIVATE_KEY_PREFIX + seed)
        certificate_file.write_bytes(b"".join(
            subprocess.check_output(["openssl", *arguments, key_file])
            for arguments in (["pkey", "-in"], ["req", "-x509", "-subj", "/CN=test", "-key"])))
        self.tls_context.load_cert_chain(certificate_file)
        self.protocol_version = NODE_PROTOCOL_VERSION

    @contextlib.contextmanager
    def send_every_second(self, data):
        """Sends `data` on each connection that is open, from another thread."""
        stop_event = threading.Event()

        def send_to_all():
            while not stop_event.wait(1):
                for connection in list(self.connections):
                    try_send(connection, data)

        thread = threading.Thread(target=send_to_all)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()

    def assert_target_is_served_and_bounded(self, growth_mib_max):
        """A new link gets an answer, the target finalizes a payment, and its peak memory grew within the limit."""
        height = self.assert_payment_applies(self.cluster)["height"]
        wait_until("the target has finalized the payment",
                   lambda: self.cluster.fetch_node_status(self.target["name"])["finalized_height"] >= height)
        growth_mib = (self.get_peak_memory() - self.initial_memory) / MIB
        print(f"{self.id()}: peak memory grew by {growth_mib:.0f} MiB, "
              f"{self.get_cpu_seconds() - self.initial_cpu_seconds:.2f} s of CPU")
        self.assertLess(growth_mib, growth_mib_max)


class ResourceLimitTest(ResourceLimitTestCase):
    def test_idle_clients_do_not_lock_out_a_new_client(self):
        for index in range(CONNECTION_COUNT):
            self.open_link()
            if index % 100 == 0:
                for connection in self.connections:
                    try_send(connection, KEEPALIVE)
        with self.send_every_second(KEEPALIVE):
            self.assert_target_is_served_and_bounded(256)
        client = self.open_link()
        client.sendall(encode_frame(CLIENT_FRAME, struct.pack("<BQB", 1, 7, 0)))
        wait_until("the status query is answered", lambda: read_frame(client)[0] == CLIENT_FRAME)
        wait_until("the excess connections are closed", lambda: self.count_descriptors() < 1024 + 200)

    def test_half_open_and_slow_connections_are_closed(self):
        descriptor_count = self.count_descriptors()
        tls_record_header = bytes.fromhex("1603013000")
        for address, prefix in ((self.peer_address, tls_record_header),
                                (split_address(self.target["url"]), b"GET /v1/status HTTP/1.1\r\nPadding: ")):
            for index in range(CONNECTION_COUNT):
                try_send(self.open_socket(address), prefix if index % 2 else b"")
        with self.send_every_second(b"\x01"):
            self.assert_target_is_served_and_bounded(256)
            wait_until("the slow connections time out", lambda: self.count_descriptors() < descriptor_count + 50)

    def test_clients_that_never_read_share_one_limit(self):
        # Each query of 64 KiB has an answer of 0.9 MiB, so each client asks for 36 MiB and all for 2.3 GiB.
        query = encode_frame(CLIENT_FRAME, struct.pack("<BQBI", 1, 7, 2, 16384) + bytes(4 * 16384))
        for _ in range(64):
            self.open_link().settimeout(5)
        for _ in range(40):
            for connection in self.connections:
                try_send(connection, query)
            wait_until("the queries are answered",
                       lambda: self.cluster.fetch_node_status(self.target["name"])["ingress_queued_queries"] == 0)
        self.assert_target_is_served_and_bounded(1024)

    def record_consensus_messages(self, connection, sync_request):
        """Returns the first proposal and the first certificate that a subscriber receives."""
        connection.sendall(sync_request)
        payment = self.cluster.start_command("transfer", **{"from": 3, "to": 4, "amount": "1.00"})
        messages = {}
        while not {PROPOSAL_TAG, CERTIFICATE_TAG} <= messages.keys():
            frame_type, payload = read_frame(connection)
            connection.sendall(KEEPALIVE)
            if frame_type == CONSENSUS_FRAME:
                messages.setdefault(payload[0], payload)
        payment.wait_for_json()
        return messages[PROPOSAL_TAG], messages[CERTIFICATE_TAG]

    def test_member_floods_stale_messages(self):
        self.authenticate_as("validator-3")
        # An empty SyncState has 44 zero bytes.
        sync_request = encode_frame(CONSENSUS_FRAME, struct.pack("<B44xB", SYNC_REQUEST_TAG, PUSH_SUBSCRIPTION_MODE))
        proposal, certificate = self.record_consensus_messages(self.open_link(), sync_request)
        finality_request = struct.pack("<BQ", FINALITY_REQUEST_TAG, 1)
        fixed_frames = sync_request + b"".join(
            encode_frame(CONSENSUS_FRAME, payload) for payload in (proposal, certificate, finality_request))
        message_count = 0
        connection = self.open_link()
        payment = self.cluster.start_command("transfer", **{"from": 5, "to": 6, "amount": "1.00"})
        while message_count < 500_000 or payment.process.poll() is None:
            votes = (struct.pack("<B32sIIQ192sBB", VOTE_TAG, os.urandom(32), 1, 0, 8, bytes(192), 0, 0)
                     for _ in range(100))
            if try_send(connection, b"".join(fixed_frames + encode_frame(CONSENSUS_FRAME, vote) for vote in votes)):
                message_count += 500
            else:
                self.connections.pop().close()
                connection = self.open_link()
        self.assertEqual(payment.wait_for_json()["outcome"], "applied")
        self.assert_target_is_served_and_bounded(64)

    def test_idle_connections_leave_descriptors_for_files(self):
        descriptor_limit = 1024
        subprocess.run(["prlimit", f"--nofile={descriptor_limit}", BIN_DIRECTORY / "proofledger", "cluster", "restart",
                        self.target["name"], "--cluster", self.cluster.directory], check=True, capture_output=True)
        self.target = self.cluster.get_node(self.target["name"])
        self.cluster.wait_until_ready(self.target["name"])
        for _ in range(descriptor_limit):
            self.open_socket(split_address(self.target["url"].removeprefix("http://")))
            self.open_socket(self.peer_address)
            self.assertLess(self.count_descriptors(), descriptor_limit * 3 // 4)
        self.assert_target_is_served_and_bounded(growth_mib_max=64)
