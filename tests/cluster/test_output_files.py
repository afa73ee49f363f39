"""No command destroys a file that it cannot write again."""

import json
import os
import resource
import subprocess
from unittest import mock

from harness import BIN_DIRECTORY, SMALL_CLUSTER, ClusterTestCase, run_command, write_csv


class OutputFileTest(ClusterTestCase):
    shared_cluster_options = SMALL_CLUSTER

    def run_without_disk_space(self, *arguments):
        def set_limits():
            for limit in (resource.RLIMIT_CORE, resource.RLIMIT_FSIZE):
                resource.setrlimit(limit, (0, 0))

        command = [BIN_DIRECTORY / "proofledger", *map(str, arguments), "--cluster", self.cluster.directory]
        self.assertNotEqual(subprocess.run(command, capture_output=True, preexec_fn=set_limits).returncode, 0)

    def test_standard_output_that_is_a_file_keeps_all_its_content(self):
        self.cluster.transfer(41, 42, "1.00", reference="first-entry")
        arguments = [BIN_DIRECTORY / "proofledger", "wallet", "statement", "--cluster", self.cluster.directory,
                     "--wallet", "41", "--csv", "/dev/stdout"]
        rows = subprocess.run(arguments, check=True, capture_output=True, text=True).stdout.splitlines()[:2]
        self.assertIn("first-entry", rows[1])
        path = self.get_path("redirected.txt")
        for mode, earlier_lines in [("w", []), ("a", ["earlier line"])]:
            with self.subTest(mode=mode):
                path.write_text("earlier line\n")
                with path.open(mode) as file:
                    subprocess.run(arguments, check=True, stdout=file)
                self.assertEqual(path.read_text().splitlines()[:len(earlier_lines) + 2], earlier_lines + rows)

    def test_existing_empty_file_is_synced(self):
        path = self.get_path("unsynced") / "statement.csv"
        path.parent.mkdir()
        for name in path, path.with_name("disk-full"):
            name.touch()
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                             PROOFLEDGER_DISK_FULL_FILE="disk-full"):
            output = self.cluster.run_command("wallet", "statement", wallet=41, csv=path, expected_exit_code=1)
        self.assert_error(output, "file_unwritable")
        self.assertEqual(path.read_text(), "")

    def test_inherited_descriptor_keeps_its_earlier_content(self):
        path = self.get_path("log.txt")
        for name in ("/dev/stderr", "/dev/fd/{}", "/proc/self/fd/{}"):
            path.write_text("earlier line\n")
            with self.subTest(name=name), path.open("a") as file:
                subprocess.run([BIN_DIRECTORY / "proofledger", "wallet", "statement", "--cluster",
                                self.cluster.directory, "--wallet", "43", "--csv", name.format(file.fileno())],
                               check=True, stdout=subprocess.DEVNULL, pass_fds=[file.fileno()],
                               stderr=file if name == "/dev/stderr" else None)
                self.assertRegex(path.read_text(), "^earlier line\n.*balance")

    def test_no_output_replaces_a_key_or_a_token(self):
        key_file, token_file, registry_file = (self.get_path(name) for name in ("key", "token", "registry"))
        run_command("key", "create", key_file)
        run_command("token", "issue", registry=registry_file, output=token_file, accounts="all")
        payout_file = write_csv(self.get_path("payout.csv"), ["id", "recipient", "amount"], [["a", 2, "1.00"]])
        commands = [["wallet", "statement", "--wallet", 1, "--csv"],
                    ["payout", payout_file, "--from", 1, "--currency", "USD", "--count", 1, "--total", 1, "--results"],
                    ["wallet", "status", "--wallet", 1, "--nonce", 0, "--receipt"],
                    ["transfer", "--from", 1, "--to", 2, "--amount", 1, "--receipt"],
                    ["bench", "--rate", 1, "--seconds", 1, "--report"]]
        genesis_file = self.get_path("genesis-copy")
        genesis_file.write_bytes((self.cluster.directory / "genesis.json").read_bytes())
        for path, mode in ((key_file, 0o600), (key_file, 0o644), (token_file, 0o600), (registry_file, 0o600),
                           (genesis_file, 0o644)):
            path.chmod(mode)
            content = path.read_bytes()
            for command in commands:
                output = self.cluster.run_command(*command, path, expected_exit_code=2)
                self.assert_error(output, "usage_invalid", "would overwrite")
                self.assertEqual(path.read_bytes(), content)

    def test_token_registry_is_created_at_the_target_of_a_dangling_link(self):
        link, target = self.get_path("registry-link"), self.get_path("registry-target")
        link.symlink_to(target.name)
        run_command("token", "issue", registry=link, output=self.get_path("linked-token"), accounts="all")
        self.assertTrue(link.is_symlink())
        self.assertEqual(len(run_command("token", "list", registry=target)["tokens"]), 1)

    def test_token_registry_does_not_overwrite_the_new_token(self):
        output = run_command("token", "issue", registry=self.get_path("tokens"), output=self.get_path("tokens.tmp"),
                             accounts="all", expected_exit_code=2)
        self.assert_error(output, "usage_invalid", "--output names the registry")

    def test_json_is_valid_with_a_path_that_is_not_utf_8(self):
        for name in b"caf\xe9", b"\xff\xe2\x82", "café".encode():
            process = subprocess.run([BIN_DIRECTORY / "proofledger", "key", "show", b"missing/" + name, "--json"],
                                     capture_output=True, check=False)
            message = json.loads(process.stdout)["error"]["message"]
            self.assertIn("missing/", message)
        self.assertIn("café", message)

    def test_failed_command_keeps_the_previous_output(self):
        path, link = self.get_path("statement.csv"), self.get_path("latest.csv")
        path.write_text("previous")
        path.chmod(0o640)
        link.symlink_to(path.name)
        statement = ["wallet", "statement", "--wallet", 3, "--csv", link]
        self.cluster.run_command(*statement, "--from", 2, "--to", 1, expected_exit_code=1)
        self.run_without_disk_space(*statement)
        self.run_without_disk_space("transfer", "--from", 3, "--to", 4, "--amount", 1, "--receipt", path)
        self.assertEqual(path.read_text(), "previous")
        self.cluster.run_command(*statement)
        self.assertIn("time,height", path.read_text())
        self.assertEqual(path.stat().st_mode & 0o777, 0o640)

    def test_caller_reads_the_output_from_its_open_empty_file(self):
        with open(self.get_path("open.csv"), "w+") as file:
            self.cluster.run_command("wallet", "statement", wallet=6, csv=file.name)
            self.assertIn("time,height", file.read())

    def test_statement_that_cannot_be_printed_keeps_its_opening_proof(self):
        proof_file = self.get_path("opening.proof")
        self.cluster.run_command("wallet", "statement", wallet=62, save_proof=proof_file)
        self.cluster.transfer(61, 62, "1.00")
        arguments = ["wallet", "statement", "--wallet=62", f"--after-proof={proof_file}", f"--save-proof={proof_file}"]
        with open("/dev/full", "w") as full_device:
            process = subprocess.run([BIN_DIRECTORY / "proofledger", *arguments, "--cluster", self.cluster.directory],
                                     stdout=full_device, stderr=subprocess.PIPE, check=False)
        self.assertIn(b"output_failed", process.stderr)
        for expected_count in 1, 0:
            self.assertEqual(self.cluster.run_command(*arguments)["entry_count"], expected_count)

    def test_rotation_that_could_not_write_its_key_can_be_repeated(self):
        rotation = ["key", "rotate", "--wallet", 5, "--new-key-file", self.get_path("new.key")]
        self.run_without_disk_space(*rotation)
        self.assertEqual(self.cluster.run_command(*rotation)["public_key"],
                         self.cluster.run_command("wallet", "balance", wallet=5)["public_key"])

    def test_imported_secret_is_never_taken_as_a_public_key(self):
        # Any 32 bytes are a valid secret, including those of a public key.
        secret = run_command("key", "create", self.get_path("source.key"))["public_key"].split("-")[1]
        process = subprocess.run([BIN_DIRECTORY / "proofledger", "wallet", "open", "--registrar=0", "--public-key",
                                  secret, "--cluster", self.cluster.directory], capture_output=True, check=False)
        self.assertEqual(process.returncode, 2)
        self.assertNotIn(secret.encode(), process.stdout + process.stderr)

    def test_new_secret_is_never_taken_as_a_public_key(self):
        for index in range(150):
            path = self.get_path(f"{index}.key")
            run_command("key", "create", path)
            output = self.cluster.run_command("wallet", "open", registrar=0, public_key=path.read_text().strip(),
                                              expected_exit_code=2)
            self.assert_error(output, "usage_invalid", "--public-key")
