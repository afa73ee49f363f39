"""`bench --read-rate` on a real cluster."""

from harness import ClusterTestCase


class ReadLoadTest(ClusterTestCase):
    def test_every_kind_of_read_is_verified_beside_transfers(self):
        cluster = self.workspace.add_cluster()
        cluster.start(wallets=1000)

        def run_reads(**options):
            reads = cluster.run_command("bench", rate=100, seconds=2, read_rate=50, **options)["reads"]
            self.assertGreaterEqual(reads["scheduled"], 50)
            self.assertEqual((reads["verified"], reads["events"]), (reads["scheduled"], {}))
            return reads["response_bytes_mean"]

        self.assertLess(run_reads(omit_known_finality=True), run_reads())
        run_reads(read_kind="status")
        run_reads(read_kind="statement")
