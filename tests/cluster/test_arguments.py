"""Every option of every program has one reading, and so has every input file."""

import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

from harness import BIN_DIRECTORY, SMALL_CLUSTER, TIMEOUT_SECONDS, ClusterTestCase, run_command


def run_program(arguments):
    # A program that takes an option as a path would create it in its working directory.
    with tempfile.TemporaryDirectory() as directory:
        return subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, cwd=directory)


def list_commands(command):
    """Yields each command, its options as pairs of the name and the type or "", and its subcommands' names."""
    options, _, subcommands = run_program([*command, "--help"]).stdout.partition("Subcommands:")
    names = re.findall(r"^  (\w\S*)", subcommands, re.MULTILINE)
    yield command, re.findall(r"^  (--[\w-]+)(?: ([A-Z]+)\b)?", options, re.MULTILINE), names
    for name in names:
        yield from list_commands([*command, name])


def list_options(program):
    """Yields the command, the name and the type of each option with a value, also those of subcommands."""
    for command, options, _ in list_commands(program):
        yield from ((command, name, type_name) for name, type_name in options if type_name)


class OptionTest(ClusterTestCase):
    @classmethod
    def setUpClass(cls):
        cls.options = [option for suffix in ("", "-producer", "-prover", "-validator")
                       for option in list_options([BIN_DIRECTORY.resolve() / f"proofledger{suffix}"])]

    def assert_usage_errors(self, cases):
        """`cases` has pairs of the arguments and a part of the expected message."""
        self.assertGreater(len(cases), 50)
        with ThreadPoolExecutor(3) as executor:
            results = executor.map(run_program, (arguments for arguments, _ in cases))
        self.assertEqual([result.args[1:] for result, (_, message) in zip(results, cases)
                          if result.returncode != 2 or message not in result.stderr], [])

    def test_value_from_an_unset_variable_is_refused(self):
        self.assert_usage_errors([([*command, *form, "--help"], f"{name}: {cause}")
                                  for command, name, _ in self.options
                                  for form, cause in (([name, ""], "the value is empty"),
                                                      ([f"{name}="], "the value is empty"),
                                                      ([name], "expected a value"))
                                  # The empty name stands for the unnamed columns.
                                  if form != ["--ignore-column", ""]])

    def test_integers_are_decimal(self):
        self.assert_usage_errors([([*command, name, "0x1", "--help"], f"{name}: ")
                                  for command, name, type_name in self.options
                                  if type_name in ("N", "SECONDS", "ID", "INDEX", "INT", "UINT")
                                  and not name.startswith(("--add-", "--remove-"))])


class SubcommandTest(ClusterTestCase):
    """Only the innermost command runs, so an argument of an outer one would have no effect."""

    # The required arguments of each subcommand whose parent has options.
    SUBCOMMAND_ARGUMENTS = {("payout", "approve"): ["rows.xml", "--from", "1", "--output", "approval.json"],
                            ("payout", "add-ids"): ["rows.csv", "--prefix", "a"], ("bench", "merge"): ["report.json"]}

    def test_every_option_of_an_outer_command_is_refused(self):
        program = BIN_DIRECTORY.resolve() / "proofledger"
        cases = []
        for parent, options, names in list_commands([program]):
            options = [option for option in options if option[0] not in ("--json", "--version")]
            for name in names if options else []:
                arguments = [name, *self.SUBCOMMAND_ARGUMENTS[*parent[1:], name]]
                cases += [[*parent, option, *(["1"] if type_name else []), *arguments] for option, type_name in options]
        self.assertGreater(len(cases), 80)
        approve = ["approve", *self.SUBCOMMAND_ARGUMENTS["payout", "approve"]]
        cases += [[program, "payout", *arguments] for arguments in (
            ["other.csv", *approve], [*approve, "++", "--dry-run"], [*approve, "add-ids", "rows.csv", "--prefix", "a"])]
        cases.append([program, "key", "create", "owner.key", "--json=true"])
        with ThreadPoolExecutor(3) as executor:
            results = list(executor.map(run_program, cases))
        # The parser refuses some values, and options that need another, before it selects a command.
        message = r'only "[\w -]+" would run|one subcommand|--json takes no value|; see --help'
        self.assertEqual([result.args[1:] for result in results
                          if result.returncode != 2 or not re.search(message, result.stderr)], [])
        self.assertGreater(sum("would run" in result.stderr for result in results), 70)


class IneffectiveOptionTest(ClusterTestCase):
    shared_cluster_options = SMALL_CLUSTER

    def test_option_without_an_effect_is_refused(self):
        key_file, path = self.get_path("other.key"), self.get_path("absent.json")
        key = run_command("key", "create", key_file)["public_key"]
        seed_file, directory = self.cluster.directory / "wallet-seed.key", self.cluster.directory
        signing = ["transaction", "sign", path, "--wallet", 1, "--offline", "--idempotency-key", "a"]
        for *arguments, option, value in [
                [*signing, "--min-height", 5], [*signing, "--timeout", 5], [*signing[:-2], "--retry-failed", "--json"],
                ["transaction", "review", path, "--offline", "--checkpoint", "0:" + 64 * "0"],
                ["membership", "show", "--initial", "--min-height", 5],
                ["membership", "draft", path, "--default-stake", 5],
                ["transfer", "--from", 1, "--to", 2, "--amount", 1, "--draft", path, "--key-file", key_file],
                ["wallet", "enable-ids", "--wallet", 1, "--key-file", key_file, "--wallet-seed-file", seed_file],
                ["wallet", "enable-entry-count", "--wallet", 1, "--reference", "a"],
                ["wallet", "recovery", "remove", "--wallet", 1, "--reference", "a"],
                ["wallet", "signers", "remove", "--wallet", 1, "--public-key", key, "--reference", "a"],
                ["wallet", "import", "--wallet", 1, "--dry-run", "--encoding", "windows-1252"],
                ["token", "list", "--token-file", path], ["token", "publish", "--min-height", 5],
                ["restore", directory, "--verify-only", "--node", "producer-0"],
                ["audit", "--skip-validators", "--validator-sample", 1], ["diagnose", "--ca-file", path],
                ["export", "balances", "--data-directory", directory, "--token-file", path],
                ["cluster", "add", "prover", "--stake", 5]]:
            with self.subTest(arguments=arguments, option=option):
                output = self.cluster.run_command(*arguments, option, value, expected_exit_code=2)
                self.assert_error(output, "usage_invalid", "--" if arguments[0] == "restore" else option)
        output = self.cluster.verify_receipt(path, timeout=5, expected_exit_code=2)
        self.assert_error(output, "usage_invalid", "--timeout")

    def test_key_file_that_signs_nothing_is_refused(self):
        key_file = self.get_path("unused.key")
        run_command("key", "create", key_file)
        output = self.cluster.run_command("wallet", "enable-entry-count", wallet=3, key_file=key_file,
                                          expected_exit_code=1)
        self.assert_error(output, "wrong_key", "would sign nothing")

    def test_every_read_below_min_height_fails(self):
        receipt_file = self.get_path("receipt.json")
        self.cluster.transfer(4, 5, "1.00", receipt=receipt_file)
        commands = [self.cluster.start_command(*arguments, min_height=10**12) for arguments in (
            ["audit"], ["export", "balances"], ["receipt", "verify", receipt_file], ["membership", "show"],
            ["registry", "show"], ["wallet", "balance", "--wallet", 4], ["wallet", "statement", "--wallet", 4],
            ["membership", "draft", self.get_path("change.json"), "--withdraw"],
            ["registry", "draft", self.get_path("registry.json"), "--add-issuer", "USD:4"])]
        self.assertEqual([command.arguments[1:3] for command in commands if command.wait_for_result()["ok"]], [])


class InputFileTest(ClusterTestCase):
    def write_file(self, text):
        path = self.get_path("input.csv")
        path.write_text(text)
        return path

    def test_balance_file_has_one_reading(self):
        for index, (text, code) in enumerate([("wallet,balance,note\n1,1,250\n", "column_unknown"),
                                              ("wallet,balance,unit\n1,150,jpy\n", "column_unknown"),
                                              ("wallet,balance\n1,2,500\n", "csv_invalid"),
                                              ("wallet,balance,currency\n1,2,500\n", "currency_mismatch"),
                                              ("wallet,balance,currency\n1,150,JPY\n", "currency_mismatch"),
                                              ("wallet,balance\n1,150\n,150\n", "csv_invalid"),
                                              ("2,5\nwallet,balance\n1,150\n", "csv_invalid"),
                                              ("Balances in EUR\nwallet,balance\n1,150\n", "csv_invalid"),
                                              ("In thousands\nwallet,balance\n1,150\n", "csv_invalid"),
                                              ("\ufeffBalance;WALLET;Currency\n150;1;usd\n", None)]):
            with self.subTest(text=text):
                output = run_command("genesis", cluster=self.get_path(str(index)), validators=4, wallets=10,
                                     balances=self.write_file(text), expected_exit_code=1 if code else 0)
                self.assertEqual(output.get("error", {}).get("code"), code)

    def test_all_invalid_rows_of_a_balance_file_are_listed(self):
        output = run_command("genesis", cluster=self.get_path("unused"), expected_exit_code=1,
                             balances=self.write_file("wallet,balance\n" + 30 * "1,1.50\n"))
        self.assertEqual([row["line"] for row in output["invalid_rows"]], list(range(2, 32)))

    def test_genesis_account_file_has_one_reading(self):
        members = []
        for index, role in enumerate(5 * ["producer"] + ["prover"] + 4 * ["validator"]):
            options = {"failure_domain": index} if role == "producer" else {}
            run_command("node", "create", role, directory=self.get_path(str(index)),
                        address=f"127.0.0.1:{7000 + index}", **options)
            members.append(self.get_path(f"{index}/member.json"))
        key = run_command("key", "create", self.get_path("owner.key"))["public_key"]
        for text, message in [(f"wallet,public_key,balance,registrar\n0,{key},5,1\n1,{key},1,000\n", "registrar must"),
                              (f"wallet,public_key,registrar,balance,note\n0,{key},1,1,250\n", 'columns "note"'),
                              (f"wallet,public_key,registrar,balance,Currency\n0,{key},1,5,JPY\n", "JPY")]:
            with self.subTest(text=text):
                output = run_command("assemble-genesis", *members, accounts=self.write_file(text), currencies="USD:2",
                                     governance_key=key, governance_threshold=1, custody_holders=4,
                                     output_directory=self.get_path("chain"), expected_exit_code=1)
                self.assertIn(message, output["error"]["message"])

    def test_errors_do_not_quote_a_key_file(self):
        key_file = self.get_path("secret.key")
        run_command("key", "create", key_file)
        secret = key_file.read_text().strip()
        directory = self.get_path("unused")
        for arguments in (["genesis", "--cluster", directory, "--balances"],
                          ["genesis", "--cluster", directory, "--topology"],
                          ["receipt", "verify", key_file, "--genesis"]):
            result = run_program([BIN_DIRECTORY.resolve() / "proofledger", *arguments, key_file])
            self.assertNotEqual(result.returncode, 0)
            self.assertNotIn(secret[:12], result.stderr)
