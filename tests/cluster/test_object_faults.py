"""Shipping to a store that throttles, hangs, dies, or refuses the credentials."""

import subprocess
from pathlib import Path

from harness import wait_until
from object_store_case import ObjectStoreTestCase
from object_stores import ThrottlingProxy, write_stores_file
from test_diagnose import wait_for_diagnosis
from test_monitoring import fetch_metrics


class ObjectFaultTest(ObjectStoreTestCase):
    def test_faults_of_one_store_delay_neither_payments_nor_the_other_store(self):
        self.start_servers(2)
        proxy = ThrottlingProxy(self.servers[0])
        self.addCleanup(proxy.close)
        write_stores_file(self.stores_file, self.servers, endpoint=proxy.endpoint)
        self.create_cluster(["producer-0"])
        proxy.is_throttled = lambda request_index: request_index % 3 == 0
        self.cluster.start()
        self.cluster.run_command("bench", rate=200, seconds=2)
        self.wait_until_shipped(self.get_number("producer-0", "finalized_height"))

        proxy.is_throttled = lambda request_index: True
        height = self.assert_payment_applies(self.cluster)["height"]
        wait_until("the other store has the payment",
                   lambda: self.get_number("producer-0", "object_store_store1_shipped_height") >= height)
        self.servers[1].pause()
        self.assert_payment_applies(self.cluster)
        wait_until("both stores lag", lambda: self.get_number("producer-0", "object_store_store1_lag_ms") > 10_000)
        _, findings = wait_for_diagnosis("degraded", ["shipping_behind"], cluster=self.cluster.directory)
        self.assertIn("store0, store1", findings["shipping_behind"]["message"])
        self.assertIn("HTTP status 503", self.read_log("producer-0"))
        self.assertIn('proofledger_object_store_lag_seconds{store="store1"}',
                      fetch_metrics(self.cluster.get_node("producer-0")))
        self.cluster.restart_node("producer-0")

        self.servers[1].kill()
        self.servers[1].start()
        proxy.is_throttled = lambda request_index: request_index % 3 == 0
        height = self.assert_payment_applies(self.cluster)["height"]
        self.wait_until_shipped(height)
        wait_for_diagnosis("healthy", [], cluster=self.cluster.directory)
        self.servers[1].kill()
        write_stores_file(self.stores_file, self.servers[:1], endpoint=proxy.endpoint)
        backup = self.download_backup()
        self.assertTrue(backup["complete"])
        self.assertGreaterEqual(backup["final_height"], height)

    def test_store_and_holder_authenticate_each_other_and_no_credential_is_printed(self):
        certificate_directory = self.get_path("certificates")
        certificate_directory.mkdir()
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=store", "-addext",
                        "subjectAltName=IP:127.0.0.1", "-keyout", "private.key", "-out", "public.crt"],
                       cwd=certificate_directory, check=True, capture_output=True)
        self.start_servers(1, certificate_directory=certificate_directory)
        server = self.servers[0]
        certificate = (certificate_directory / "public.crt").read_text()
        write_stores_file(self.stores_file, self.servers, ca_certificate=certificate, prefix="a/b")
        self.create_cluster(["producer-0"])
        self.cluster.start()
        self.wait_until_shipped(self.assert_payment_applies(self.cluster)["height"])
        self.assertTrue(self.download_backup()["complete"])

        self.stores_file.chmod(0o644)
        self.assert_error(self.download_backup("refused", expected_exit_code=1), "object_stores_file_invalid", "0644")
        self.stores_file.chmod(0o600)
        outputs = []
        for overrides, cause in (({}, "SSL peer certificate"),
                                 ({"ca_certificate": certificate, "secret_access_key": server.secret_access_key + "x"},
                                  "403")):
            write_stores_file(self.stores_file, self.servers, **overrides)
            self.cluster.restart_node("producer-0")
            wait_until(f"the log has {cause}", lambda: f"store0: {cause}" in self.read_log("producer-0").replace(
                "HTTP status ", ""))
            outputs.append(self.download_backup("refused", expected_exit_code=1))
            self.assert_error(outputs[-1], "object_store_failed", cause)
        outputs += [self.cluster.fetch_node_status("producer-0"), self.read_log("producer-0")]
        outputs += [path.read_bytes() for path in Path(self.get_data_directory("producer-0")).iterdir()
                    if path.is_file()]
        for credential in (server.access_key_id, server.secret_access_key):
            self.assertNotIn(credential, str(outputs))
