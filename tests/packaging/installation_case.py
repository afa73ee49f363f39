"""What every way of installing proofledger must support."""

import os
import re
import subprocess
from pathlib import Path
from unittest import mock

import harness

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
VERSION = re.search(r"project\(proofledger VERSION (\S+)", (SOURCE_DIRECTORY / "CMakeLists.txt").read_text())[1]
ROLES = ["aggregator", "producer", "prover", "replica", "validator"]
PROGRAM_NAMES = ["proofledger", *(f"proofledger-{role}" for role in ROLES)]
BUILD_TIMEOUT_SECONDS = 3600


def run_program(*arguments, expected_exit_code=0, **options):
    """Returns the standard output and standard error of a program."""
    result = subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                            timeout=BUILD_TIMEOUT_SECONDS, **options)
    if result.returncode != expected_exit_code:
        raise AssertionError(f"{result.args} exited with {result.returncode}, expected {expected_exit_code}\n"
                             f"{result.stdout}")
    return result.stdout


def build_example(source_directory, build_directory, *cmake_options, **options):
    run_program("cmake", "-G", "Ninja", "-S", source_directory, "-B", build_directory, *cmake_options, **options)
    run_program("cmake", "--build", build_directory, "--parallel", os.environ.get("JOBS", 2), **options)
    return build_directory / "send_payment_example"


class InstallationTestCase(harness.ClusterTestCase):
    """The subclass installs the programs in `bin_directory`, which all commands of the harness then use."""

    # The tests of a class share one workspace.
    shared_cluster_options = {}

    @classmethod
    def setUpClass(cls):
        cls.workspace = harness.Workspace()
        cls.root = cls.workspace.directory / "root"
        cls.bin_directory = cls.root / "usr/bin"
        cls.enterClassContext(mock.patch.object(harness, "BIN_DIRECTORY", cls.bin_directory))
        cls.addClassCleanup(cls.workspace.close)

    def assert_programs_are_installed(self):
        self.assertCountEqual(os.listdir(self.bin_directory), PROGRAM_NAMES)
        for name in PROGRAM_NAMES:
            self.assertEqual(run_program(self.bin_directory / name, "--version"), f"{name} {VERSION}\n")

    def assert_main_job_runs(self, example_program):
        cluster = self.workspace.start_cluster()
        self.addCleanup(cluster.stop)
        for node in cluster.list_nodes():
            self.assertEqual(Path(f"/proc/{node['pid']}/exe").readlink().parent, self.bin_directory.resolve())
        receipt_file = self.get_path("receipt.json")
        self.assertEqual(cluster.transfer(2, 3, "1.00", receipt=receipt_file)["outcome"], "applied")
        self.assertEqual(cluster.verify_receipt(receipt_file)["outcome"], "applied")
        self.assertRegex(run_program(example_program, cluster.directory),
                         r"^applied at height \d+\nreceipt verified\nbalance \d+ at height \d+\n$")
        self.assertEqual(cluster.export_balances()[1], harness.DEFAULT_BALANCE + 1250)
        self.assertTrue(cluster.run_command("bench", rate=200, seconds=1)["ok"])
        self.assertGreater(self.assert_audit_passes(cluster)["transaction_count"], 100)
