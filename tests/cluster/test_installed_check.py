"""Step 3 of an upgrade runs `--check` for a validator that an earlier version installed, before its unit restarts."""

import os
import shutil
import subprocess
import unittest

from harness import BIN_DIRECTORY, ClusterTestCase, run_command
from operators import OperatorChain

NODE_USER_ID = 65534


@unittest.skipUnless(os.geteuid() == 0, "needs a second user")
class InstalledCheckTest(ClusterTestCase):
    def setUp(self):
        self.workspace.directory.chmod(0o755)
        chain = OperatorChain(self.workspace.directory)
        chain.create_public_parts()
        chain.assemble_genesis()
        node = chain.nodes["validator-0"]
        run_command("node", "configure", directory=node.directory, genesis=chain.genesis_file)
        self.prefix = self.get_path("prefix")
        (self.prefix / "etc").mkdir(parents=True)
        user_entry = f"proofledger-validator:x:{NODE_USER_ID}:{NODE_USER_ID}::/:/bin/false\n"
        (self.prefix / "etc/passwd").write_text(user_entry)
        subprocess.run([*node.arguments, "--install", "main", "--prefix", self.prefix], check=True, capture_output=True)

    def check_as_node_user(self):
        arguments = [BIN_DIRECTORY / "proofledger-validator", "--check", "--config",
                     self.prefix / "etc/proofledger/validator-main/node.toml"]
        return subprocess.run(arguments, user=NODE_USER_ID, group=NODE_USER_ID, extra_groups=[], capture_output=True,
                              text=True)

    def test_current_installation_passes(self):
        self.assertEqual(self.check_as_node_user().returncode, 0)

    def test_earlier_installation_passes(self):
        # Versions 0.1.0 and 0.2.0 do not create this directory.
        shutil.rmtree(self.prefix / "var/lib/proofledger-start-ids")
        result = self.check_as_node_user()
        self.assertEqual(result.returncode, 0, result.stderr)
