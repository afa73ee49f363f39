"""A data directory is used only by programs of its own chain and role."""

import re
import unittest

from harness import ClusterTestCase
from test_voting_records import run_daemon

NODE_NAMES = ["producer-0", "validator-0", "prover-0"]


def read_files(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


class DataDirectoryTest(ClusterTestCase):
    def assert_refusal(self, cluster, name, directory, code):
        config_file = cluster.directory / f"config/{name}.toml"
        config, files = config_file.read_text(), read_files(directory)
        config_file.write_text(re.sub("(?m)^data_directory = .*", f'data_directory = "{directory}"', config))
        results = [run_daemon(cluster, name, "--check")]
        if results[0].returncode != 0:
            results.append(run_daemon(cluster, name))
        config_file.write_text(config)
        for result in results:
            self.assertEqual(result.returncode, 1, f"{name} on {directory}")
            self.assertRegex(result.stderr, code)
        self.assertEqual(read_files(directory), files)

    def test_other_roles_and_chains_are_refused(self):
        cluster = self.workspace.start_cluster(validators=4)
        cluster.stop()
        other_cluster = self.workspace.add_cluster("other")
        other_cluster.run_command("cluster", "create", wallets=10)
        # Directories of version 0.2.0 have no identity file, and those of its provers may be empty.
        for owners in (NODE_NAMES, NODE_NAMES[:2]):
            for owner in owners:
                directory = cluster.directory / "data" / owner
                for name in NODE_NAMES:
                    if name != owner:
                        self.assert_refusal(cluster, name, directory, "data_directory_invalid")
                    self.assert_refusal(other_cluster, name, directory, "chain_mismatch|data_directory_invalid")
                (directory / "identity").unlink(missing_ok=True)
        cluster.start()

    def test_unwritable_start_id_file_is_refused(self):
        cluster = self.workspace.add_cluster()
        cluster.run_command("cluster", "create", wallets=10)
        config_file = cluster.directory / "config/validator-0.toml"
        config_file.write_text('start_id_file = "../genesis.json/id"\n' + config_file.read_text())
        self.assertIn("set start_id_file", run_daemon(cluster, "validator-0", "--check").stderr)


if __name__ == "__main__":
    unittest.main()
