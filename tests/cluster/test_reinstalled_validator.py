"""A validator that is installed again loads its current voting record, and no superseded one."""

import os
import shutil
import subprocess

from daemon_case import DaemonTestCase
from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, wait_until

NAME = "validator-0"


class ReinstalledValidatorTest(DaemonTestCase):
    def setUp(self):
        """Votes as an installed node, and then from the original configuration with a new data directory."""
        self.prepare_node(NAME)
        self.root = self.get_path("root")
        self.original_config_file = self.config_file
        self.config_file = self.root / "etc/proofledger" / NAME / "node.toml"
        self.installed_data_directory = self.root / "var/lib/proofledger" / NAME
        self.start_id_directory = self.root / "var/lib/proofledger-start-ids" / NAME
        (self.root / "etc").mkdir(parents=True)
        (self.root / "etc/passwd").write_text(f"proofledger-validator:x:{os.getuid()}:{os.getgid()}::/:/bin/false\n")
        self.installed_data_directory.parent.mkdir(parents=True)
        self.data_directory.rename(self.installed_data_directory)
        self.install_validator()
        process = self.start_daemon(stderr=subprocess.DEVNULL)
        self.wait_for_vote()
        process.terminate()
        process.wait(TIMEOUT_SECONDS)

        [start_id_file] = self.start_id_directory.iterdir()
        self.outdated_start_id = start_id_file.read_bytes()
        shutil.copy(start_id_file, self.cluster.directory / f"keys/{NAME}.key.start-id")
        shutil.rmtree(self.config_file.parent)
        self.cluster.restart_node(NAME)
        self.wait_for_vote()
        # Without peers, a validator that ignores its record cannot create another.
        self.cluster.stop()

    def wait_for_vote(self):
        wait_until(f"{NAME} votes", lambda: self.try_fetch_status().get("votes_total"))

    def install_validator(self):
        subprocess.run([BIN_DIRECTORY / "proofledger-validator", "--config", self.original_config_file,
                        "--install", "0", "--prefix", self.root],
                       stdout=subprocess.DEVNULL, timeout=TIMEOUT_SECONDS, check=True)

    def reinstall_and_fetch_status(self):
        self.install_validator()
        self.start_daemon(stderr=subprocess.DEVNULL)
        wait_until(f"{NAME} has started", lambda: "has_voting_record" in self.try_fetch_status())
        return self.cluster.fetch_node_status(NAME)

    def test_superseded_directory_has_no_record(self):
        shutil.rmtree(self.data_directory)
        status = self.reinstall_and_fetch_status()
        self.assertEqual(status["has_voting_record"], 0)

    def test_renamed_current_directory_keeps_its_record(self):
        shutil.rmtree(self.installed_data_directory)
        self.data_directory.rename(self.installed_data_directory)
        status = self.reinstall_and_fetch_status()
        self.assertEqual(status["has_voting_record"], 1)

    def test_installed_node_that_ran_last_keeps_its_record(self):
        shutil.rmtree(self.installed_data_directory)
        self.data_directory.rename(self.installed_data_directory)
        self.install_validator()
        shutil.rmtree(self.config_file.parent)
        # A run of the original configuration before that of the installed node leaves a changed, older id.
        (self.cluster.directory / f"keys/{NAME}.key.start-id").write_bytes(self.outdated_start_id)
        status = self.reinstall_and_fetch_status()
        self.assertEqual(status["has_voting_record"], 1)
