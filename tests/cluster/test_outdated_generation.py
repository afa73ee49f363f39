"""A signed recovery with a generation is applied after a membership change."""

from harness import ClusterTestCase, poll_until, run_command


class OutdatedGenerationTest(ClusterTestCase):
    def test_recovery_that_fails_as_outdated_starts_no_generation(self):
        cluster = self.workspace.start_cluster(validators=4, provers=1)
        path, key_file = self.get_path("recovery.json"), cluster.directory / "governance.key"
        draft = cluster.run_command("recovery", "draft", path, key_file=key_file, declare_loss=True,
                                    allow_payments=True)
        run_command("recovery", "sign", path, genesis=cluster.genesis_file, key_file=key_file, digest=draft["digest"])
        cluster.run_command("cluster", "add", "validator")

        self.assert_error(cluster.run_command("recovery", "apply", path, expected_exit_code=1), "recovery_outdated")
        generation = poll_until(lambda: cluster.fetch_node_status("producer-0")["generation"], 10)
        self.assertEqual(generation, 0)
