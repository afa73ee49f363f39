"""Programs with unusual standard streams, signals, listeners and time zones."""

import contextlib
import csv
import fcntl
import http.client
import os
import socket
import subprocess
import urllib.parse
from pathlib import Path
from unittest import mock

from daemon_case import DaemonTestCase
from harness import TIMEOUT_SECONDS, wait_until


class ProcessEnvironmentTest(DaemonTestCase):
    def get_http_port(self):
        return urllib.parse.urlsplit(self.node["url"]).port

    def open_full_pipe(self):
        read_descriptor, write_descriptor = os.pipe()
        self.addCleanup(os.close, read_descriptor)
        self.addCleanup(os.close, write_descriptor)
        pipe_size = fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)
        os.write(write_descriptor, bytes(pipe_size))
        return write_descriptor

    def test_node_answers_while_its_standard_error_is_full(self):
        self.prepare_node("validator-3")
        self.set_config_value("log_file", None)
        process = self.start_daemon(stderr=self.open_full_pipe())
        wait_until("the node answers", self.try_fetch_status)
        process.terminate()
        self.assertEqual(process.wait(TIMEOUT_SECONDS), 0)

    def test_failed_node_exits_while_its_standard_error_is_full(self):
        self.prepare_node("validator-3")
        self.start_daemon()
        wait_until("the first process answers", self.try_fetch_status)
        self.assertEqual(self.start_daemon(stderr=self.open_full_pipe()).wait(TIMEOUT_SECONDS), 1)

    def test_data_directory_stays_locked_with_closed_standard_output(self):
        self.prepare_node("validator-3")
        self.start_daemon(launcher=["sh", "-c", 'exec "$@" >&-', "sh"], stdin=subprocess.DEVNULL)
        wait_until("the first process answers", self.try_fetch_status)
        second_process = self.start_daemon(stderr=subprocess.PIPE)
        error_output = second_process.communicate(timeout=TIMEOUT_SECONDS)[1]
        self.assertEqual(second_process.returncode, 1)
        self.assertIn("data_directory_in_use", error_output)

    def test_sigterm_during_the_start_is_a_graceful_stop(self):
        self.prepare_node("producer-3", wallets=100_000)

        def is_listening():
            with socket.socket() as connection:
                return connection.connect_ex(("127.0.0.1", self.get_http_port())) == 0

        # A producer listens before it loads its accounts. An attempt can miss that interval.
        exit_codes = set()
        for _ in range(20):
            process = self.start_daemon()
            wait_until("the producer listens", is_listening, poll_interval_seconds=0.001)
            process.terminate()
            exit_codes.add(process.wait(TIMEOUT_SECONDS))
        self.assertEqual(exit_codes, {0})

    def test_ipv6_listener_accepts_a_token_from_an_ipv4_loopback_client(self):
        self.prepare_node("producer-3")
        token_file = self.get_path("proxy.token")
        self.cluster.run_command("token", "issue", accounts="all", output=token_file)
        self.set_config_value("allows_anonymous_clients", None)
        # As on [::], an IPv4 client has an IPv4-mapped address here.
        self.set_config_value("http_address", f"[::ffff:127.0.0.1]:{self.get_http_port()}")
        self.start_daemon()
        wait_until("the producer is ready", lambda: self.try_fetch_status().get("ready"))
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.get_http_port())) as connection:
            connection.request("GET", "/v1/accounts/1",
                               headers={"Authorization": f"Bearer {token_file.read_text().strip()}"})
            body = connection.getresponse().read().decode()
        self.assertIn("balance", body)

    def test_statement_times_do_not_depend_on_the_time_zone(self):
        self.assertTrue(Path("/usr/share/zoneinfo/right/UTC").exists(), "tzdata is missing")
        cluster = self.workspace.start_cluster(validators=4)
        self.assert_payment_applies(cluster)

        def read_statement(time_zone):
            path = self.get_path(f"{time_zone.replace('/', '-')}.csv")
            with mock.patch.dict(os.environ, TZ=time_zone):
                cluster.run_command("wallet", "statement", wallet=1, csv=path)
            return list(csv.reader(path.read_text().splitlines()))[1]

        actual_row, expected_row = read_statement("right/UTC"), read_statement("UTC")
        self.assertEqual(actual_row[1:], expected_row[1:])
        self.assertEqual(actual_row[0], expected_row[0])
