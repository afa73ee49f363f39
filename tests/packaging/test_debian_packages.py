"""Unpacks the packages of scripts/build-packages.sh into a temporary root, and changes nothing outside it."""

import json
import os
import re
import subprocess
import tomllib
import unittest

import harness
from installation_case import (PROGRAM_NAMES, ROLES, SOURCE_DIRECTORY, VERSION, InstallationTestCase, build_example,
                               run_program)

PACKAGE_FILES = {path.name.partition("_")[0]: path for path in SOURCE_DIRECTORY.glob("build/release/packages/*.deb")}
SMALLEST_CLUSTER = {"producers": 3, "provers": 1, "validators": 1, "replicas": 1, "aggregators": 1, "wallets": 10}
requires_root = unittest.skipUnless(os.geteuid() == 0, "only root can run a process as another user")


def read_files(*directories):
    return {path: path.read_bytes() for directory in directories for path in directory.rglob("*") if path.is_file()}


class PackageTestCase(InstallationTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.workspace.directory.chmod(0o755)
        for package_file in PACKAGE_FILES.values():
            run_program("dpkg-deb", "--extract", package_file, cls.root)


class ContentTest(PackageTestCase):
    def test_all_parts_have_one_version(self):
        self.assertCountEqual(PACKAGE_FILES, [*PROGRAM_NAMES, "libproofledger-dev", "python3-proofledger"])
        self.assert_programs_are_installed()
        self.assertEqual(harness.run_command("--version")["version"], VERSION)
        for package_file in PACKAGE_FILES.values():
            self.assertEqual(run_program("dpkg-deb", "--field", package_file, "Version").strip(), VERSION)
        self.assertEqual(json.loads((SOURCE_DIRECTORY / "sdk/package.json").read_text())["version"], VERSION)
        self.assertEqual(re.search(r"^## (\S+)", (SOURCE_DIRECTORY / "CHANGELOG.md").read_text(), re.M)[1], VERSION)

    def test_validator_needs_neither_rocksdb_nor_another_package(self):
        def get_dependencies(name):
            return run_program("dpkg-deb", "--field", PACKAGE_FILES[name], "Depends", "Recommends")

        self.assertIn("librocksdb", get_dependencies("proofledger-producer"))
        self.assertIn("libcurl4", get_dependencies("proofledger-producer"))
        self.assertNotRegex(get_dependencies("proofledger-validator"), "librocksdb|libcurl|libpugixml|proofledger")

    def test_only_the_command_needs_the_libraries_of_corporate_files(self):
        for name, package_file in PACKAGE_FILES.items():
            dependencies = run_program("dpkg-deb", "--field", package_file, "Depends")
            self.assertEqual(re.findall("libexpat|libzip", dependencies),
                             ["libexpat", "libzip"] if name == "proofledger" else [], name)

    def test_python_package_imports(self):
        output = run_program("/usr/bin/python3", "-B", "-c", "import proofledger; print(proofledger.__version__)",
                             env={"PYTHONPATH": self.root / "usr/lib/python3/dist-packages"}, cwd=self.root)
        self.assertEqual(output.strip(), VERSION)

    def test_units_are_valid_and_hardened(self):
        for role in ROLES:
            unit_file = self.root / f"usr/lib/systemd/system/proofledger-{role}@.service"
            self.assertIn(f"\nUser=proofledger-{role}\n", unit_file.read_text())
            self.assertIn("\nOOMPolicy=continue\n", unit_file.read_text())
            # systemd-analyze requires the program to exist.
            copy = self.workspace.directory / unit_file.name
            copy.write_text(unit_file.read_text().replace("ExecStart=", f"ExecStart={self.root}/usr/lib/proofledger/"))
            self.assertEqual(run_program("systemd-analyze", "verify", "--recursive-errors=no", copy), "")
            run_program("systemd-analyze", "security", "--offline=true", "--threshold=20", copy)

    def test_programs_and_library_run_main_job(self):
        example_program = build_example(self.root / "usr/share/doc/libproofledger-dev/examples",
                                        self.workspace.directory / "example", f"-DCMAKE_PREFIX_PATH={self.root}/usr")
        self.assert_main_job_runs(example_program)


@requires_root
class InstalledNodeTest(PackageTestCase):
    """Installs each node of a new cluster, with its index as the instance name."""

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.config_root, cls.data_root = cls.root / "etc/proofledger", cls.root / "var/lib/proofledger"
        (cls.root / "etc").mkdir()
        (cls.root / "etc").chmod(0o755)
        for role in ROLES:
            cls.run_maintainer_script(role, "postinst", "configure")
        entries = [line.split(":") for line in (cls.root / "etc/passwd").read_text().splitlines()]
        cls.users = {name.removeprefix("proofledger-"): {"user": int(user_id), "group": int(group_id),
                                                         "extra_groups": []}
                     for name, _, user_id, group_id, *_ in entries}
        cls.cluster = cls.workspace.add_cluster()
        cls.cluster.run_command("cluster", "create", **SMALLEST_CLUSTER)
        cls.node_names = [path.stem for path in (cls.cluster.directory / "config").iterdir()]
        for name in cls.node_names:
            cls.install_node(cls.cluster, name, name.partition("-")[2])

    @classmethod
    def run_maintainer_script(cls, role, script_name, action):
        directory = cls.workspace.directory / f"control-{role}"
        run_program("dpkg-deb", "--control", PACKAGE_FILES[f"proofledger-{role}"], directory)
        run_program(directory / script_name, action, env={**os.environ, "DPKG_ROOT": str(cls.root)})

    @classmethod
    def install_node(cls, cluster, name, instance_name, expected_exit_code=0):
        return run_program(cls.bin_directory / f"proofledger-{name.partition('-')[0]}", "--config",
                           cluster.directory / f"config/{name}.toml", "--install", instance_name, "--prefix", cls.root,
                           expected_exit_code=expected_exit_code, umask=0o077)

    def start_node(self, name, *arguments):
        """Runs the command of the node's unit, as the role's user."""
        role, _, instance_name = name.partition("-")
        unit = (self.root / f"usr/lib/systemd/system/proofledger-{role}@.service").read_text()
        command = re.search("^ExecStart=(.*)", unit, re.M)[1].replace("%i", instance_name)
        program, *options = command.replace(" /etc/", f" {self.root}/etc/").split()
        process = subprocess.Popen([self.root / "usr/lib/proofledger" / program, *options, *arguments],
                                   stderr=subprocess.DEVNULL, **self.users[role])
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def test_nodes_finalize_under_their_own_users(self):
        self.assertEqual(self.start_node("validator-0", "--initialize", "--development").wait(), 0)
        # An early installation of a release that cannot run stops no node.
        broken_program = self.root / "usr/lib/proofledger/releases/99.0/proofledger-validator"
        broken_program.parent.mkdir()
        broken_program.symlink_to("/bin/false")
        processes = {name: self.start_node(name) for name in self.node_names}
        payment = self.cluster.transfer(1, 2, "1.00", timeout=harness.TIMEOUT_SECONDS - 10)
        self.assertEqual(payment["outcome"], "applied")
        self.assertFalse((self.cluster.directory / "data").exists())
        # It runs the copy that the next package leaves in place.
        self.assertEqual(os.readlink(f"/proc/{processes['validator-0'].pid}/exe"),
                         f"{self.root}/usr/lib/proofledger/releases/{VERSION.rpartition('.')[0]}/proofledger-validator")

    def test_only_its_role_can_access_a_node(self):
        self.assertEqual(len({user["user"] for user in self.users.values()}), len(ROLES))
        for owner in ROLES:
            directory = self.config_root / f"{owner}-0"
            for role, user in self.users.items():
                with self.subTest(owner=owner, role=role):
                    exit_code = 0 if role == owner else 1
                    run_program("cat", directory / "node.key", expected_exit_code=exit_code, **user)
                    for flag in ["-r", "-w", "-x"]:
                        run_program("test", flag, self.data_root / f"{owner}-0", expected_exit_code=exit_code, **user)
                    for path in [self.config_root, self.data_root, directory, directory / "node.toml"]:
                        run_program("test", "-w", path, expected_exit_code=1, **user)

    def test_installed_configuration_logs_to_standard_error(self):
        self.assertNotIn("log_file", tomllib.loads((self.config_root / "producer-0/node.toml").read_text()))

    def test_conflicting_installation_changes_nothing(self):
        other_cluster = self.workspace.add_cluster("other")
        other_cluster.run_command("cluster", "create", **SMALLEST_CLUSTER)
        (other_cluster.directory / "data/validator-0").mkdir(parents=True)
        (other_cluster.directory / "data/validator-0/record").touch()
        files = read_files(self.config_root)
        for cluster, name, instance_name, message in [
                (other_cluster, "prover-0", "0", "is never replaced"),
                (self.cluster, "validator-0", "second", "already has the key"),
                (other_cluster, "validator-0", "moved", "data_directory_not_empty"),
                (other_cluster, "prover-0", "a/b", "instance_name_invalid")]:
            self.assertIn(message, self.install_node(cluster, name, instance_name, expected_exit_code=1))
        self.assertIn("the value is empty", self.install_node(other_cluster, "prover-0", "", expected_exit_code=2))
        self.assertEqual(read_files(self.config_root), files)

    def test_purge_keeps_keys_and_data(self):
        (self.data_root / "prover-0/file").write_text("data")
        files = read_files(self.root / "etc", self.data_root)
        for role in ROLES:
            for script_name, action in [("prerm", "remove"), ("postrm", "remove"), ("postrm", "purge")]:
                self.run_maintainer_script(role, script_name, action)
        self.assertEqual(read_files(self.root / "etc", self.data_root), files)
        for package_file in PACKAGE_FILES.values():
            self.assertNotRegex(run_program("dpkg-deb", "--contents", package_file), r" \./(etc|var)/")
