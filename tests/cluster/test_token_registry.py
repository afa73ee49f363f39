"""A registry that cannot be loaded is reported and retried, and never ends a running producer."""

import json
import mmap
import shutil
import signal
import subprocess
from pathlib import Path

from harness import is_process_running, poll_until, run_command, wait_until
from membership_case import MembershipTestCase
from test_access import AccessTestCase
from test_bad_input import split_address


class TokenRegistryTest(MembershipTestCase, AccessTestCase):
    def setUp(self):
        self.start_cluster()
        self.token_file, self.token_id = self.issue_token("first", accounts=7)
        self.registry_file = self.cluster.directory / "tokens.json"
        wait_until("the token works", lambda: self.request_account() == 200)

    def request_account(self):
        try:
            return self.get_status_code("/v1/accounts/7", self.token_file)
        except OSError:
            return None

    def count_log_records(self, text):
        return Path(self.cluster.get_node("producer-0")["log_file"]).read_text().count(text)

    def assert_producer_resumes(self):
        pid = self.cluster.get_node("producer-0")["pid"]
        wait_until("the producer has loaded its state again, or has exited",
                   lambda: self.count_log_records("accounts at height") > 1 or not is_process_running(pid))
        self.assertTrue(is_process_running(pid))

    def test_issue_does_not_follow_a_symbolic_link_at_the_temporary_path(self):
        target_file = self.get_path("unrelated.txt")
        target_file.write_text("unrelated")
        Path(f"{self.registry_file}.tmp").symlink_to(target_file)
        _, token_id = self.issue_token("second", accounts=8)
        self.assertEqual(target_file.read_text(), "unrelated")
        self.assertFalse(self.registry_file.is_symlink())
        self.assertIn(token_id, self.registry_file.read_text())

    def test_failed_load_is_retried_without_a_change_of_the_file_status(self):
        revoked_registry_file = self.get_path("revoked.json")
        revoked_registry_file.write_bytes(self.registry_file.read_bytes())
        run_command("token", "revoke", self.token_id, registry=revoked_registry_file)
        # A write to a mapped page that is already dirty changes no timestamp, like the end of a transient read error.
        with open(revoked_registry_file, "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
            content[0] = ord("x")
            revoked_registry_file.replace(self.registry_file)
            wait_until("the load has failed", lambda: self.count_log_records("keeping the previous API tokens"))
            findings = self.send_request("/v1/diagnosis")[1]["findings"]
            content[0] = ord("{")
            self.assertTrue(poll_until(lambda: self.request_account() == 401, timeout_seconds=30))
        self.assertIn("token_registry_outdated", [finding["code"] for finding in findings])
        self.assertEqual(self.cluster.fetch_node_status("producer-0")["token_registry_outdated"], 0)

    def test_earlier_tokens_survive_a_change_of_the_producer_address(self):
        self.registry_file.write_text("{")
        address = json.loads(self.cluster.genesis_file.read_text())["membership"]["producers"][0]["address"]
        self.apply_change(address=f"producer-0=localhost:{split_address(address)[1]}")
        self.assert_producer_resumes()
        wait_until("the earlier token works", lambda: self.request_account() == 200)

    def test_producer_resumes_after_an_abort_on_a_full_disk(self):
        directory = Path(self.cluster.get_node("producer-0")["data_directory"])
        self.cluster.kill_node("producer-0")
        shutil.copytree(directory, self.get_path("data"))
        if subprocess.run(["mount", "--types", "tmpfs", "--options", "size=256m", "tmpfs", directory]).returncode != 0:
            self.skipTest("mounting a tmpfs requires privileges")
        self.addCleanup(subprocess.run, ["umount", "--lazy", directory], check=True)
        shutil.copytree(self.get_path("data"), directory, dirs_exist_ok=True)
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (8 << 20)))
        self.cluster.restart_node("producer-0")
        self.cluster.send_signal("producer-0", signal.SIGABRT)
        wait_until("the producer restarts itself", lambda: self.count_log_records("is full: starting again"))
        valid_registry = self.registry_file.read_text()
        self.registry_file.write_text("")
        (directory / "filler").unlink()
        self.assert_producer_resumes()
        self.assertEqual(wait_until("the producer answers", lambda: {self.request_account()} - {None, 503}), {401})
        self.registry_file.write_text(valid_registry)
        wait_until("the token works again", lambda: self.request_account() == 200)
