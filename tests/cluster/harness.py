"""Runs real clusters through the `proofledger` command and HTTP."""

import atexit
import contextlib
import csv
import http.client
import io
import json
import os
import pwd
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.parse
from pathlib import Path

from port_locks import PortLocks

BIN_DIRECTORY = Path(os.environ.get("PROOFLEDGER_BIN_DIRECTORY", Path(__file__).parents[2] / "build/release/bin"))
# Only a hung test reaches it: no test depends on how fast the machine is.
TIMEOUT_SECONDS = 300
FALLBACK_START_ID_ROOT = Path(pwd.getpwuid(os.geteuid()).pw_dir) / ".local/state/proofledger/start-ids"
PORT_BLOCK_SIZE = 64
DEFAULT_BALANCE = 100_000_000
SMALL_CLUSTER = {"producers": 4, "provers": 2, "validators": 7, "wallets": 100}
# Its wallets accept format 1, which released clients sign.
LEGACY_CLUSTER = {**SMALL_CLUSTER, "account_mode": "legacy"}

# Lets the atexit handlers stop the clusters, whose processes are detached.
signal.signal(signal.SIGTERM, signal.default_int_handler)


def format_options(options):
    """Converts {"base_port": 1, "no_wait": True} to ["--base-port", "1", "--no-wait"]. A list repeats an option."""
    arguments = []
    for name, values in options.items():
        for value in values if isinstance(values, list) else [values]:
            arguments.append("--" + name.replace("_", "-"))
            if value is not True:
                arguments.append(str(value))
    return arguments


class Command:
    """A running `proofledger` process."""

    def __init__(self, *arguments, **options):
        self.arguments = [str(BIN_DIRECTORY / "proofledger"), *map(str, arguments), *format_options(options)]
        self.process = subprocess.Popen(self.arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        atexit.register(self.process.kill)

    def wait_for_text(self, expected_exit_code=0):
        output, error_output = self.process.communicate(timeout=TIMEOUT_SECONDS)
        if self._reports_incomplete_backup(output):
            expected_exit_code = 1
        if self.process.returncode != expected_exit_code:
            raise AssertionError(f"{' '.join(self.arguments)} exited with {self.process.returncode}, expected "
                                 f"{expected_exit_code}\n{output}\n{error_output}")
        return output

    def _reports_incomplete_backup(self, output):
        """The exit code must follow `complete`, which a test asserts where it matters."""
        checks_backup = self.arguments[1:2] == ["backup"] or "--verify-only" in self.arguments
        return checks_backup and "--json" in self.arguments and json.loads(output).get("complete") is False

    def wait_for_json(self, expected_exit_code=0):
        return json.loads(self.wait_for_text(expected_exit_code))

    def wait_for_result(self):
        """Returns the JSON output, whatever the exit code is."""
        return json.loads(self.process.communicate(timeout=TIMEOUT_SECONDS)[0])


def run_command(*arguments, expected_exit_code=0, **options):
    """Runs a command with --json, checks its exit code, and returns the one object that it printed."""
    return Command(*arguments, json=True, **options).wait_for_json(expected_exit_code)


def poll_until(get_value, timeout_seconds, poll_interval_seconds=0.1):
    """Returns the first true value of `get_value()`, or its last value after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()) and time.monotonic() <= deadline:
        time.sleep(poll_interval_seconds)
    return value


def wait_until(description, get_value, poll_interval_seconds=0.1):
    """Returns the first true value of `get_value()`."""
    if not (value := poll_until(get_value, TIMEOUT_SECONDS, poll_interval_seconds)):
        raise AssertionError(f"timeout after {TIMEOUT_SECONDS} s, waiting until {description}")
    return value


def send_http_request(url, body=None):
    """Returns the status code and the JSON body of a GET or, with `body`, a POST."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_SECONDS)
    try:
        connection.request("GET" if body is None else "POST", url.partition(parts.netloc)[2], body)
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    finally:
        connection.close()


def format_payment_path(payment):
    """Returns the HTTP path that looks up the output of a command by its idempotency key."""
    return f"/v1/accounts/{payment['sender']}/payment?key={urllib.parse.quote(payment['idempotency_key'])}"


def is_process_running(pid):
    """Returns False for a zombie whose threads have all exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return False
    state, thread_count = fields[0], int(fields[17])
    return state not in "ZX" or thread_count > 1


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def write_csv(path, header, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([header, *rows])
    return path


class Cluster:
    """One cluster directory."""

    def __init__(self, directory):
        self.directory = directory
        self.genesis_file = directory / "genesis.json"
        self.port_reservations = []

    def run_command(self, *arguments, **options):
        output = run_command(*arguments, cluster=self.directory, **options)
        if arguments[:2] in [("genesis",), ("cluster", "create"), ("cluster", "up")] and "error" not in output:
            if 2 * len(list(self.directory.glob("config/*.toml"))) < PORT_BLOCK_SIZE:
                self.reserve_port_block(json.loads((self.directory / "deployment.json").read_text())["base_port"])
        elif arguments[:2] == ("cluster", "add") and "error" not in output and "base_port" not in options:
            self.reserve_port_block(urllib.parse.urlsplit(self.get_node(output["name"])["url"]).port)
        return output

    def reserve_port_block(self, base_port):
        """Listens on the unused last port of the block, so that no new cluster takes it while its nodes are stopped."""
        # This cluster, or a copy of it, may have reserved the block already.
        with contextlib.suppress(OSError):
            self.port_reservations.append(socket.create_server(("127.0.0.1", base_port + PORT_BLOCK_SIZE - 1)))

    def start_command(self, *arguments, **options):
        return Command(*arguments, cluster=self.directory, json=True, **options)

    def start(self, **options):
        return self.run_command("cluster", "up", **options)

    def stop(self):
        if (self.directory / "deployment.json").exists():
            self.run_command("cluster", "down")

    def remove_fallback_start_ids(self):
        with contextlib.suppress(OSError, KeyError, ValueError):
            chain_id = json.loads((self.directory / "deployment.json").read_text())["chain_id"]
            shutil.rmtree(FALLBACK_START_ID_ROOT / chain_id)

    def get_status(self):
        return self.run_command("cluster", "status")

    def get_states(self):
        return {node["name"]: node["state"] for node in self.get_status()["nodes"]}

    def list_nodes(self, role=None):
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_node(self, name):
        return next(node for node in self.list_nodes() if node["name"] == name)

    def fetch_json(self, name, path):
        return send_http_request(self.get_node(name)["url"] + path)[1]

    def fetch_node_status(self, name):
        return self.fetch_json(name, "/v1/status")

    def send_signal(self, name, signal_number):
        os.kill(self.get_node(name)["pid"], signal_number)

    def kill_node(self, name):
        self.send_signal(name, signal.SIGKILL)
        wait_until(f"{name} has exited", lambda: not is_process_running(self.get_node(name)["pid"]))

    def restart_node(self, name, **options):
        return self.run_command("cluster", "restart", name, **options)

    def wait_until_ready(self, name):
        wait_until(f"{name} is ready", lambda: self.get_states()[name] == "ready")

    def wait_for_leader(self, other_than=None):
        def find_leader():
            leader = self.get_status()["leader"]
            return leader if leader != other_than else None

        return wait_until(f"a producer other than {other_than} leads", find_leader)

    def transfer(self, sender, recipient, amount, **options):
        return self.run_command("transfer", **{"from": sender, "to": recipient, "amount": amount}, **options)

    def verify_receipt(self, receipt_file, **options):
        return run_command("receipt", "verify", receipt_file, genesis=self.genesis_file, **options)

    def export_balances(self):
        rows = csv.DictReader(io.StringIO(Command("export", "balances", cluster=self.directory).wait_for_text()))
        return {int(row["wallet"]): int(row["balance"]) for row in rows}


class Workspace:
    """A temporary directory and the clusters in it. It is kept, with the nodes' logs, if a test fails."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="proofledger-test-"))
        self.clusters = []
        self.port_locks = PortLocks()
        self.has_failure = False
        atexit.register(self.stop_clusters)

    def add_cluster(self, name="cluster"):
        """If the directory has a stored cluster already, waits until no other test on this machine uses its ports."""
        deployment_file = self.directory / name / "deployment.json"
        if deployment_file.exists():
            self.port_locks.acquire(json.loads(deployment_file.read_text())["base_port"])
        self.clusters.append(Cluster(self.directory / name))
        return self.clusters[-1]

    def start_cluster(self, name="cluster", **options):
        cluster = self.add_cluster(name)
        cluster.start(**{**SMALL_CLUSTER, **options})
        return cluster

    def stop_clusters(self):
        while self.clusters:
            cluster = self.clusters.pop()
            cluster.stop()
            cluster.remove_fallback_start_ids()
            for reservation in cluster.port_reservations:
                reservation.close()
        self.port_locks.release_all()

    def close(self):
        self.stop_clusters()
        if self.has_failure:
            print(f"the files of the failed test are in {self.directory}", file=sys.stderr)
        else:
            shutil.rmtree(self.directory)


class ClusterTestCase(unittest.TestCase):
    """Gives each test its own workspace or, with `shared_cluster_options`, all tests of the class one cluster."""

    shared_cluster_options = None

    @classmethod
    def setUpClass(cls):
        if cls.shared_cluster_options is not None:
            cls.workspace = Workspace()
            cls.addClassCleanup(cls.workspace.close)
            cls.cluster = cls.workspace.add_cluster()
            cls.cluster.start(**cls.shared_cluster_options)

    def run(self, result=None):
        is_shared = self.shared_cluster_options is not None
        if not is_shared:
            self.workspace = Workspace()
        result = result or self.defaultTestResult()
        problem_count = len(result.failures) + len(result.errors)
        super().run(result)
        self.workspace.has_failure |= len(result.failures) + len(result.errors) > problem_count
        if not is_shared:
            self.workspace.close()
        return result

    def get_path(self, name):
        return self.workspace.directory / name

    def assert_error(self, output, code, message_part=""):
        self.assertFalse(output["ok"])
        self.assertEqual(output["error"]["code"], code, output)
        self.assertIn(message_part, output["error"]["message"])

    def assert_audit_passes(self, cluster):
        audit = cluster.run_command("audit")
        self.assertTrue(audit["ok"])
        self.assertGreater(audit["finalized_height"], 0)
        self.assertGreater(audit["checked_validator_count"], 0)
        return audit

    def assert_payment_applies(self, cluster, **options):
        payment = cluster.transfer(1, 2, "1.00", timeout=TIMEOUT_SECONDS - 10, **options)
        self.assertEqual((payment["status"], payment["outcome"]), ("final", "applied"))
        return payment
