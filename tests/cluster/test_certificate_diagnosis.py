"""`diagnose` over HTTPS while the certificate of one producer fails its verification."""

import subprocess

from daemon_case import DaemonTestCase
from harness import run_command, wait_until


class CertificateDiagnosisTest(DaemonTestCase):
    def run_openssl(self, arguments):
        subprocess.run(["openssl", *arguments.split()], cwd=self.workspace.directory, capture_output=True, check=True)

    def install_expired_certificate(self):
        self.get_path("database").touch()
        self.get_path("ca.cnf").write_text(
            "[ca]\ndefault_ca=own\n[own]\ndatabase=database\nserial=serial\nnew_certs_dir=.\ndefault_md=default\n"
            "policy=names\nx509_extensions=extensions\n[names]\ncommonName=supplied\n"
            "[extensions]\nsubjectAltName=IP:127.0.0.1\n")
        self.run_openssl("req -newkey ed25519 -noenc -keyout tls.key -out tls.csr -subj /CN=node")
        self.run_openssl("ca -batch -config ca.cnf -selfsign -create_serial -keyfile tls.key -in tls.csr -out tls.pem "
                         "-notext -startdate 200101000000Z -enddate 200102000000Z")
        self.set_config_value("tls_certificate_file", self.get_path("tls.pem"))
        self.set_config_value("tls_key_file", self.get_path("tls.key"))

    def test_expired_authority_is_not_reported_as_an_expired_node(self):
        self.prepare_node("producer-3")
        self.install_expired_certificate()
        self.get_path("authority.cnf").write_text("basicConstraints=CA:TRUE\n")
        self.run_openssl("req -newkey ed25519 -noenc -keyout authority.key -out authority.csr -subj /CN=authority")
        self.run_openssl("ca -batch -config ca.cnf -selfsign -keyfile authority.key -in authority.csr -notext "
                         "-out authority.pem -extfile authority.cnf -startdate 200101000000Z -enddate 200102000000Z")
        self.run_openssl("x509 -req -in tls.csr -CA authority.pem -CAkey authority.key -days 400 -out tls.pem "
                         "-extfile ca.cnf -extensions extensions")
        self.start_daemon()
        wait_until("the producer answers", self.try_fetch_status)
        result = run_command("diagnose", urls=self.node["url"].replace("http:", "https:"),
                             ca_file=self.get_path("authority.pem"), expected_exit_code=1)
        self.assert_error(result, "certificate_untrusted", "has expired")
        self.assert_error(result, "certificate_untrusted", "--ca-file")

    def test_failed_verification_is_a_finding(self):
        self.prepare_node("producer-3")
        self.install_expired_certificate()
        self.start_daemon()
        wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
        urls = [node["url"].replace("http:", "https:") for node in self.cluster.list_nodes("producer")]
        cluster_ca_file, combined_ca_file = self.cluster.directory / "ca.pem", self.get_path("combined.pem")
        combined_ca_file.write_text(cluster_ca_file.read_text() + self.get_path("tls.pem").read_text())
        for queried_urls, ca_file, expected_state, expected_code, expected_text in (
                (urls, combined_ca_file, "degraded", "certificate_expiring", "has expired"),
                (urls[3:4], combined_ca_file, "unreachable", "certificate_expiring", "has expired"),
                (urls, cluster_ca_file, "degraded", "certificate_untrusted", "--ca-file")):
            with self.subTest(state=expected_state, code=expected_code):
                result = run_command("diagnose", urls=",".join(queried_urls), ca_file=ca_file, stall_seconds=3600,
                                     expected_exit_code=1)
                self.assertEqual(result.get("state"), expected_state, result)
                self.assertEqual(result["findings"][0]["code"], expected_code)
                self.assertRegex(result["findings"][0]["message"], f"{urls[3]}.*{expected_text}")
