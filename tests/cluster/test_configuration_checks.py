"""A configuration is either refused by `--check`, or works."""

import subprocess

from daemon_case import DaemonTestCase
from harness import TIMEOUT_SECONDS, wait_until


class ConfigurationCheckTest(DaemonTestCase):
    def run_daemon(self, *flags):
        return self.start_daemon(*flags, stderr=subprocess.DEVNULL).wait(TIMEOUT_SECONDS)

    def add_producer_settings(self, *lines):
        self.config_file.write_text("\n".join([self.config_file.read_text(), "[producer]", *lines]))

    def test_check_refuses_what_the_start_refuses(self):
        self.prepare_node("producer-3")
        original_text = self.config_file.read_text()
        for edit_config, *arguments in (
                (self.add_producer_settings, "merge_arity = 1"),
                (self.add_producer_settings, "merge_arity = 32"),
                (self.add_producer_settings, "retention_archive_count = 2"),
                (self.add_producer_settings, "retention_block_count = 100", "unsharded_block_count = 100"),
                (self.set_config_value, "genesis_accounts_file", self.get_path("missing")),
                (self.set_config_value, "token_registry_file", self.cluster.directory / "ca.pem"),
                (self.set_config_value, "log_file", self.workspace.directory)):
            with self.subTest(arguments):
                self.config_file.write_text(original_text)
                edit_config(*arguments)
                self.assertEqual(self.run_daemon(), 1)
                exit_code = self.run_daemon("--check")
                self.assertEqual(exit_code, 1)

    def assert_values_are_refused(self, cases):
        """Each case is a top-level key, its value and a part of the expected error of `--check`."""
        lines = self.config_file.read_text().splitlines()
        for key, value, expected_message in cases:
            with self.subTest(key=key, value=value):
                self.config_file.write_text(
                    "\n".join([f"{key} = '{value}'", *(line for line in lines if not line.startswith(f"{key} "))]))
                check = self.start_daemon("--check", stderr=subprocess.PIPE)
                self.assertIn(expected_message, check.communicate(timeout=TIMEOUT_SECONDS)[1])
                self.assertEqual((check.returncode, self.run_daemon()), (1, 1))

    def test_no_output_overwrites_a_key_or_an_input(self):
        self.prepare_node("validator-3")
        key_file = self.cluster.directory / "keys/validator-3.key"
        secret = key_file.read_bytes()
        self.get_path("link").symlink_to(key_file)
        self.get_path("node.1.log").write_bytes(secret)
        paths = (key_file, self.get_path("link"), "../keys/validator-2.key", self.cluster.genesis_file,
                 self.config_file)
        self.assert_values_are_refused([
            *((key, path, "would overwrite") for key in ("start_id_file", "log_file") for path in paths),
            ("log_file", f"{key_file}.start-id", "would overwrite log_file"),
            ("log_file", self.get_path("node.log"), "would overwrite a key")])
        self.assertEqual(key_file.read_bytes(), secret)

    def test_check_refuses_unusable_paths_and_addresses(self):
        self.prepare_node("validator-3")
        link = self.get_path("link")
        link.symlink_to(self.get_path("unmounted/target"))
        self.assert_values_are_refused([
            ("start_id_file", self.workspace.directory, "set start_id_file"),
            ("start_id_file", f"{self.get_path('ids')}/", "set start_id_file"),
            ("start_id_file", self.data_directory / "id", "outside data_directory"),
            ("log_file", f"{self.get_path('logs')}/", "not a writable file"),
            ("log_file", link, "not a writable file"),
            ("data_directory", link, "not a writable directory"),
            ("data_directory", link / "data", "not a writable directory"),
            ("listen_address", self.node["url"].removeprefix("http://"), "use the same port")])

    def test_no_output_overwrites_a_foreign_genesis_or_a_store(self):
        self.prepare_node("validator-3")
        genesis_file, data_directory = self.get_path("other.json"), self.get_path("absent/data")
        genesis_file.write_bytes(self.cluster.genesis_file.read_bytes())
        self.set_config_value("data_directory", data_directory)
        paths = (genesis_file, self.get_path("missing/../other.json"), data_directory, data_directory.parent)
        self.assert_values_are_refused([
            *((key, path, "would overwrite") for key in ("start_id_file", "log_file") for path in paths),
            ("log_file", data_directory / "voting-record", "would overwrite data_directory")])

    def test_no_log_file_overwrites_a_derived_or_temporary_file(self):
        self.prepare_node("producer-3")
        link = self.get_path("dangling-link")
        link.symlink_to(self.data_directory / "handovers")
        names = ("rules-heights", "unprovable-heights", "pruned-height", "identity.tmp")
        self.assert_values_are_refused([("log_file", path, "would overwrite data_directory")
                                        for path in (link, *(self.data_directory / name for name in names))])

    def test_check_refuses_localhost_with_the_http_port(self):
        self.prepare_node("validator-3")
        port = self.node["url"].rsplit(":", 1)[1]
        self.assert_values_are_refused([("listen_address", f"localhost:{port}", "use the same port")])

    def test_key_in_the_data_directory_and_a_log_on_a_pipe_are_accepted(self):
        self.prepare_node("validator-3")
        key_file = (self.cluster.directory / "keys/validator-3.key").rename(self.data_directory / "node.key")
        self.set_config_value("key_file", key_file)
        self.set_config_value("log_file", "/dev/stderr")
        self.assertEqual(self.start_daemon("--check", stderr=subprocess.PIPE).wait(TIMEOUT_SECONDS), 0)
        self.start_daemon(stderr=subprocess.PIPE)
        wait_until("the node answers", self.try_fetch_status)

    def test_check_accepts_a_running_node_and_a_new_log_directory(self):
        self.prepare_node("producer-3")
        self.set_config_value("log_file", self.get_path("logs") / "producer.log")
        self.assertEqual(self.run_daemon("--check"), 0)
        self.assertFalse(self.get_path("logs").exists())
        self.start_daemon()
        wait_until("the node answers", self.try_fetch_status)
        self.assertEqual(self.run_daemon("--check"), 0)

    def test_lowest_limits_are_refused_or_work(self):
        for setting in ("consensus.leader_timeout_ms=0", "consensus.progress_timeout_ms=0",
                        "ingress.subscription_count_max=0", "ingress.subscription_count_max=1",
                        "producer.block_interval_ms=86400000", "consensus.proposal_interval_min_ms=86400000"):
            with self.subTest(setting):
                cluster = self.workspace.add_cluster(setting)
                start = cluster.start_command("cluster", "up", validators=4, provers=1, wallets=10, no_wait=True,
                                              set=setting).wait_for_result()
                if not start["ok"]:
                    self.assertIn(setting.partition("=")[0], start["error"]["message"])
                is_refused_or_working = not start["ok"] or cluster.start_command(
                    "transfer", **{"from": 1}, to=2, amount=1, timeout=5).wait_for_result()["ok"]
                self.workspace.stop_clusters()
                self.assertTrue(is_refused_or_working)
