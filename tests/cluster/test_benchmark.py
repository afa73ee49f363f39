"""A sharded load on a cluster of several loopback hosts, measured with the scripts in bench/."""

import json
import subprocess
import sys
import time
from pathlib import Path

from harness import TIMEOUT_SECONDS, ClusterTestCase, run_command

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "bench"
PREPARATION_SECONDS = 15


def run_script(name, *arguments):
    command = [sys.executable, SCRIPT_DIRECTORY / name, *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=TIMEOUT_SECONDS).stdout


class ShardedBenchmarkTest(ClusterTestCase):
    def start_hosts(self):
        topology_file = self.get_path("topology.toml")
        topology_file.write_text(run_script(
            "make_topology.py", "--address", "127.0.0.1", "--producer-hosts", "0-2", "--prover-hosts", "3-5",
            "--validator-hosts", "6-7", "--validators", 7, "--failure-domains", 3, "--cores", 1))
        cluster = self.workspace.add_cluster()
        cluster.run_command("genesis", topology=topology_file, wallets=1000, link_profile="home")
        for number in range(8):
            cluster.start(host=f"node{number}", link_loss_percent=1, **({"no_wait": True} if number < 7 else {}))
        return cluster

    def test_reports_every_transfer_stage_and_role(self):
        cluster = self.start_hosts()
        start_at = round(1000 * (time.time() + PREPARATION_SECONDS))
        load_files = [self.get_path(f"load-{index}.json") for index in range(2)]
        loads = [cluster.start_command("bench", rate=500, seconds=4, seed=1, start_at=start_at, shard=f"{index}/2",
                                       failure_domain=index, report=load_file)
                 for index, load_file in enumerate(load_files)]
        sample_file = self.get_path("sample.json")
        run_script("sample_host.py", "--cluster", cluster.directory, "--start-at", start_at, "--seconds", 15,
                   "--output", sample_file, "--trace")
        for load in loads:
            load.wait_for_json()

        report = json.loads(run_script("combine_reports.py", sample_file, *load_files))
        self.assertEqual((report["submitted"], report["outcomes"], report["events"]), (2000, {"applied": 2000}, {}))
        self.assertEqual({role: usage["count"] for role, usage in report["roles"].items()},
                         {"producer": 3, "prover": 3, "relay": 2, "validator": 5})
        self.assertGreater(report["roles"]["producer"]["validator_mbit_s_out"]["max"], 0)
        self.assertEqual(len(report["stage_ms"]["followers"]), 8)
        for step in ("first_witness", "witness_job", "prover_segment", "lease", "lease_round_trip"):
            self.assertGreater(report["proving_step_ms"][step]["count"], 0)
        rows = [line.split(" | ") for line in run_script("report_phases.py", sample_file).splitlines()]
        last_medians = {row[0]: float(row[4].split("/")[0]) for row in rows if len(row) > 4 and "/" in row[4]}
        self.assertLessEqual({"| Synced", "| Witnesses sent", "| Vote sent", "| Quorum reached"}, set(last_medians))
        times = [last_medians[f"| {title}"] for title in ("Batches received", "Block proven", "Released")]
        self.assertEqual(times, sorted(times))
        self.assertGreater(last_medians["| Segments proven"], 0)
        self.assertGreaterEqual(self.assert_audit_passes(cluster)["transaction_count"], 2000)

        for files in (load_files[:1], load_files[:1] * 2):
            self.assert_error(run_command("bench", "merge", *files, expected_exit_code=1), "report_mismatch")
