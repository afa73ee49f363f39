"""The base of the tests that run one node of a cluster as their own child process."""

import json
import re
import subprocess
import urllib.request
from pathlib import Path

from harness import BIN_DIRECTORY, ClusterTestCase


class DaemonTestCase(ClusterTestCase):
    def prepare_node(self, name, **cluster_options):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1, **cluster_options)
        self.cluster.kill_node(name)
        self.node = self.cluster.get_node(name)
        self.config_file = Path(self.node["config_file"])
        self.data_directory = Path(self.node["data_directory"])

    def set_config_value(self, key, value):
        """Replaces a top-level string, or removes it if `value` is None."""
        line = "" if value is None else f"{key} = '{value}'"
        text, match_count = re.subn(rf"(?m)^{key} = .*$", line, self.config_file.read_text())
        self.assertEqual(match_count, 1, key)
        self.config_file.write_text(text)

    def start_daemon(self, *flags, launcher=(), **popen_options):
        program = BIN_DIRECTORY / f"proofledger-{self.node['role']}"
        process = self.enterContext(
            subprocess.Popen([*launcher, program, "--config", self.config_file, *flags], text=True, **popen_options))
        self.addCleanup(process.kill)
        return process

    def try_fetch_status(self):
        """Returns {} unless the node answers within a second."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(self.node["url"] + "/v1/status", timeout=1) as response:
                return json.load(response)
        except OSError:
            return {}
