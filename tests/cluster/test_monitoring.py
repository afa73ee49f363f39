"""Metrics and alert rules with a real Prometheus, and the logs of a run with faults."""

import base64
import json
import re
import shutil
import socket
import subprocess
import urllib.request
from pathlib import Path

from harness import TIMEOUT_SECONDS, ClusterTestCase, send_http_request, wait_until
from test_access import TOPOLOGY

MONITORING_DIRECTORY = Path(__file__).resolve().parents[2] / "monitoring"
RULES_FILE = MONITORING_DIRECTORY / "alerts.yml"


def fetch_metrics(node):
    with urllib.request.urlopen(node["url"] + "/metrics", timeout=TIMEOUT_SECONDS) as response:
        return response.read().decode()


class PrometheusTest(ClusterTestCase):
    def run_promtool(self, *arguments, text=None):
        result = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def start_prometheus(self, cluster):
        """Returns the URL of a Prometheus that scrapes `cluster` and has the shipped rules."""
        targets = [node["url"].removeprefix("http://") for node in cluster.list_nodes()]
        config = {"global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": [str(RULES_FILE)],
                  "scrape_configs": [{"job_name": "proofledger", "static_configs": [{"targets": targets}]}]}
        self.get_path("prometheus.yml").write_text(json.dumps(config))
        with open(self.get_path("prometheus.log"), "w") as log:
            process = subprocess.Popen(["prometheus", f"--config.file={self.get_path('prometheus.yml')}",
                                        f"--storage.tsdb.path={self.get_path('tsdb')}",
                                        "--web.listen-address=127.0.0.1:0"], stderr=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        wait_until("Prometheus is ready", lambda: "Server is ready" in self.get_path("prometheus.log").read_text())
        return "http://" + wait_until("Prometheus logs its port", lambda: re.search(
            r'"Listening on" address=(\S+)', self.get_path("prometheus.log").read_text()))[1]

    def test_rules_pass_their_unit_tests(self):
        self.run_promtool("check", "config", MONITORING_DIRECTORY / "prometheus.yml")
        self.run_promtool("test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")

    def test_alerts_fire_and_clear(self):
        cluster = self.workspace.start_cluster(replicas=1, aggregators=1,
                                               set="producer.custody_challenge_interval_ms=200")
        url = self.start_prometheus(cluster)

        def query(expression):
            return send_http_request(f"{url}/api/v1/query?query={expression}")[1]["data"]["result"]

        def list_firing_alerts():
            alerts = send_http_request(url + "/api/v1/alerts")[1]["data"]["alerts"]
            return {alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"}

        for name in set(re.findall(r"proofledger_\w+", RULES_FILE.read_text())):
            wait_until(f"Prometheus has {name}", lambda: query(name))
        for node in cluster.list_nodes():
            self.run_promtool("check", "metrics", text=fetch_metrics(node))
        wait_until("all stake is online", lambda: query("proofledger_online_stake==proofledger_membership_stake"))

        expected_alerts = {"ProofledgerFinalityStalled", "ProofledgerCustodyShort"}
        wait_until("no alert of the stall fires", lambda: not expected_alerts & list_firing_alerts())
        cluster.kill_node("producer-1")
        cluster.kill_node("producer-2")
        wait_until("the alerts fire", lambda: expected_alerts <= list_firing_alerts())
        cluster.start()
        wait_until("the alerts clear", lambda: not expected_alerts & list_firing_alerts())


class LogTest(ClusterTestCase):
    def list_secrets(self, cluster):
        """Returns the keys and tokens of `cluster`, in the encodings in which they could be logged."""
        files = [*cluster.directory.rglob("*.key"), cluster.directory / "client.token"]
        secrets = {secret for file in files for secret in re.findall(r"[\w-]{32,}", file.read_text())}
        self.assertGreaterEqual(len(secrets), len(files))
        for secret in list(secrets):
            for digits in re.findall("[0-9a-f]{64}", secret):
                key = bytes.fromhex(digits)
                secrets |= {digits, digits.upper(), base64.b64encode(key).decode(),
                            "".join(chr(byte) if 32 <= byte < 127 else f"\\x{byte:02x}" for byte in key)}
        tls_file = (cluster.directory / "host-keys/server.pem").read_text()
        return secrets | set(re.search(r"PRIVATE KEY-----\n([^-]+)", tls_file)[1].split("\n")[:1])

    def test_logs_are_json_and_hold_no_secret(self):
        self.get_path("topology.toml").write_text(TOPOLOGY)
        cluster = self.workspace.add_cluster()
        cluster.run_command("cluster", "create", topology=self.get_path("topology.toml"), wallets=100)
        for config_file in (cluster.directory / "config").iterdir():
            config_file.write_text('log_level = "debug"\n' + config_file.read_text())
        cluster.start()
        load = cluster.start_command("bench", rate=100, seconds=4, timeout=280)

        token = (cluster.directory / "client.token").read_text().strip()
        peer_host, peer_port = json.loads(cluster.genesis_file.read_text())[
            "membership"]["producers"][0]["address"].split(":")
        http_port = cluster.get_node("producer-0")["url"].rpartition(":")[2]
        for port in (peer_port, http_port):
            for request in (f"GET /v1/accounts/1?token={token} HTTP/1.1\r\nAuthorization: Bearer {token}x\r\n\r\n",
                            f'{token}\n{{"level":"forged"}}\n\xff'):
                with socket.create_connection((peer_host, int(port)), TIMEOUT_SECONDS) as connection:
                    connection.sendall(request.encode("latin-1"))
        cluster.restart_node("producer-1", fault="forge-proof")
        for name in ("producer-0", "prover-0", "validator-2"):
            cluster.kill_node(name)
        shutil.rmtree(cluster.get_node("validator-2")["data_directory"])
        cluster.start()
        self.assertEqual(load.wait_for_json()["finalized"], 400)
        cluster.stop()

        secrets = self.list_secrets(cluster)
        levels = set()
        for node in cluster.list_nodes():
            for line in Path(node["log_file"]).read_text(encoding="ascii").splitlines():
                record = json.loads(line)
                self.assertEqual((list(record), record["node"]), (["time", "level", "node", "message"], node["name"]))
                self.assertFalse([secret for secret in secrets if secret in record["message"]], line)
                levels.add(record["level"])
        self.assertLessEqual({"info", "warning"}, levels)
