"""What an operator relies on: an audit's verdict, HTTPS URLs in commands, and private files."""

import os
import stat

from harness import SMALL_CLUSTER, ClusterTestCase, Command, run_command


def list_shared_paths(directory):
    """Returns the names that the group or others can access. Running nodes may delete files meanwhile."""
    names = []
    for path in [directory, *directory.rglob("*")]:
        try:
            names += [path.name] if stat.S_IMODE(path.stat().st_mode) & 0o077 else []
        except FileNotFoundError:
            continue
    return sorted(names)


class OperatorCheckTest(ClusterTestCase):
    shared_cluster_options = SMALL_CLUSTER

    @classmethod
    def setUpClass(cls):
        cls.addClassCleanup(os.umask, os.umask(0))
        super().setUpClass()

    def test_audit_passes_only_after_comparing_a_validator(self):
        cluster = self.cluster
        files = {"genesis": cluster.genesis_file, "genesis_accounts": cluster.directory / "genesis-accounts.snapshot"}
        for options in ({}, {"validator_urls": cluster.get_node("producer-0")["url"]}):
            self.assert_error(run_command("audit", expected_exit_code=1, **files, **options), "validators_unchecked")
        self.assertEqual(run_command("audit", skip_validators=True, **files)["checked_validator_count"], 0)
        url = cluster.get_node("validator-0")["url"]
        self.assertEqual(run_command("audit", validator_urls=f"{url}/,{url}", **files)["checked_validator_count"], 1)

    def test_commands_accept_https_urls_and_name_an_untrusted_certificate(self):
        cluster = self.cluster
        url = cluster.get_node("producer-0")["url"].replace("http:", "https:")
        diagnosis = Command("diagnose", urls=url, ca_file=cluster.directory / "ca.pem", stall_seconds=3600)
        self.assertIn("became final", diagnosis.process.communicate()[0])
        self.assert_error(run_command("diagnose", urls=url, expected_exit_code=1), "certificate_untrusted", "--ca-file")

        arguments = ["membership", "draft", self.get_path("change.json"), "--remove", "validator-6"]
        self.assert_error(run_command(*arguments, genesis=cluster.genesis_file, status_urls=url, expected_exit_code=1),
                          "certificate_untrusted")
        draft = cluster.run_command(*arguments, status_urls=url + "/")
        self.assertNotIn("offline_members_unknown", str(draft["warnings"]))

    def test_only_public_files_are_accessible_to_other_users(self):
        cluster = self.cluster
        self.assert_payment_applies(cluster, receipt=cluster.directory / "receipt.json")
        self.assertEqual(list_shared_paths(cluster.directory), ["ca.pem", "genesis.json"])
        for name in (".", "data/producer-1", "genesis-accounts.snapshot"):
            (cluster.directory / name).chmod(0o755)
        cluster.restart_node("producer-1")
        cluster.wait_until_ready("producer-1")
        self.assertEqual(list_shared_paths(cluster.directory), ["ca.pem", "genesis.json"])
