"""`proofledger diagnose` reports faults of members that do not stop finality."""

import re
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from harness import BIN_DIRECTORY, ClusterTestCase
from test_diagnose import wait_for_diagnosis


class MemberFindingsTest(ClusterTestCase):
    def start_validator(self, config_file, config_text):
        config_file.write_text(config_text)
        process = self.enterContext(subprocess.Popen([BIN_DIRECTORY / "proofledger-validator", "--config", config_file],
                                                     stderr=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        return process

    def format_config(self, cluster, name, data_directory):
        return (f"role = 'validator'\ngenesis_file = '{cluster.directory}/genesis.json'\n"
                f"key_file = '{cluster.directory}/keys/{name}.key'\ndata_directory = '{data_directory}'\n"
                f"start_id_file = '{data_directory}-start-id'\n"
                f"http_address = '127.0.0.2:{urlsplit(cluster.get_node(name)['url']).port}'\n")

    def test_key_on_a_second_machine(self):
        cluster = self.workspace.start_cluster(validators=7)
        wait_for_diagnosis("healthy", [], cluster=cluster.directory)
        spare = self.start_validator(self.get_path("spare.toml"),
                                     self.format_config(cluster, "validator-5", self.get_path("spare")))
        _, findings = wait_for_diagnosis("degraded", ["key_in_use_twice"], cluster=cluster.directory)
        self.assertEqual(findings["key_in_use_twice"]["nodes"], ["validator-5"])
        self.assertIn("another process uses the same key", (cluster.directory / "logs/validator-5.log").read_text())
        self.assert_payment_applies(cluster)
        spare.kill()
        wait_for_diagnosis("healthy", [], cluster=cluster.directory)

    def test_relays_that_listen_on_another_address(self):
        cluster = self.workspace.start_cluster(validators=7)
        relay_names = []
        for node in cluster.list_nodes("validator"):
            config_text, match_count = re.subn(r"(?m)^(listen_address = .)127\.0\.0\.1", r"\g<1>127.0.0.2",
                                               Path(node["config_file"]).read_text())
            if match_count != 0:
                relay_names.append(node["name"])
                cluster.kill_node(node["name"])
                self.start_validator(Path(node["config_file"]).with_name(f"moved-{node['name']}.toml"), config_text)
        self.assertEqual(len(relay_names), 2)
        urls = ",".join(node["url"] for node in cluster.list_nodes("producer"))
        _, findings = wait_for_diagnosis("degraded", ["relays_unreachable"], urls=urls)
        self.assertLessEqual(set(findings["relays_unreachable"]["nodes"]), set(relay_names))
        self.assert_payment_applies(cluster)

    def test_a_sixth_of_the_stake_is_gone(self):
        cluster = self.workspace.start_cluster(validators=6)
        cluster.kill_node("validator-5")
        _, findings = wait_for_diagnosis("degraded", ["stake_low"], cluster=cluster.directory)
        self.assertEqual(findings["stake_low"]["nodes"], ["validator-5"])
