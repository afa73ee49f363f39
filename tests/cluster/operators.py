"""A chain whose nodes each have their own directory, and exchange only public files. No cluster directory is used."""

import atexit
import random
import shutil
import subprocess

from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, run_command, send_http_request, wait_until, write_csv


class OperatorNode:
    def __init__(self, directory, role, http_address):
        self.directory = directory
        self.member_file = directory / "member.json"
        self.http_address = http_address
        program = BIN_DIRECTORY / f"proofledger-{'producer' if role == 'archive' else role}"
        self.arguments = [program, "--config", directory / "node.toml"]
        self.process = None

    def start(self):
        with open(self.directory / "node.log", "a") as log:
            self.process = subprocess.Popen(self.arguments, stderr=log)
        atexit.register(self.process.kill)

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def fetch_status(self):
        assert self.process.poll() is None, (self.directory / "node.log").read_text()
        try:
            return send_http_request(f"http://{self.http_address}/v1/status")[1]
        except OSError:
            return {}

    def wait_for_status(self, name):
        return wait_until(f"{self.directory.name} reports {name}", lambda: self.fetch_status().get(name))


class OperatorChain:
    def __init__(self, directory):
        self.directory = directory
        self.genesis_file = directory / "public/genesis.json"
        self.member_directory = directory / "members"
        self.member_directory.mkdir()
        self.connection = {"genesis": self.genesis_file, "token_file": directory / "client.token"}
        self.nodes = {}
        # On a random loopback address, fixed ports collide with no other test.
        host = ".".join(map(str, [127, *random.sample(range(1, 255), 3)]))
        self.addresses = (f"{host}:{port}" for port in range(9200, 9400))

    def stop(self):
        for node in self.nodes.values():
            node.stop()

    def create_key(self, name):
        return run_command("key", "create", self.get_key_file(name))["public_key"]

    def get_key_file(self, name):
        return self.directory / f"{name}.key"

    def create_node(self, name, role, **options):
        node = self.nodes[name] = OperatorNode(self.directory / name, role, next(self.addresses))
        if role != "validator":
            options["address"] = next(self.addresses)
        if "genesis" in options:
            options["http_address"] = node.http_address
        run_command("node", "create", role, directory=node.directory, **options)
        return node

    def create_public_parts(self):
        for index in range(4):
            self.create_node(f"producer-{index}", "producer", failure_domain=index)
            self.create_node(f"validator-{index}", "validator")
        self.create_node("producer-4", "producer", failure_domain=4)
        self.create_node("prover-0", "prover")
        for name, node in self.nodes.items():
            shutil.copy(node.member_file, self.member_directory / f"{name}.json")
        self.governance_keys = [self.create_key(f"governance-{index}") for index in range(3)]
        self.account_rows = [[0, self.create_key("wallet-0"), 0, "USD", 1],
                             [1, self.create_key("wallet-1"), 50_000, "USD", ""],
                             [2, self.create_key("wallet-2"), 700, "JPY", 0]]

    def assemble_genesis(self, rows=None, **options):
        header = ["wallet", "public_key", "balance", "currency", "registrar"]
        accounts = write_csv(self.directory / "accounts.csv", header, rows or self.account_rows)
        return run_command("assemble-genesis", self.member_directory, governance_key=self.governance_keys,
                           governance_threshold=2, accounts=accounts, currencies="USD:2,JPY:0", proof_profile="dev",
                           output_directory=self.genesis_file.parent, **options)

    def start(self):
        registry = self.directory / "tokens.json"
        run_command("token", "issue", registry=registry, accounts="all", output=self.connection["token_file"])
        for name, node in self.nodes.items():
            run_command("node", "configure", directory=node.directory, genesis=self.genesis_file,
                        http_address=node.http_address)
            if name.startswith("validator"):
                subprocess.run([*node.arguments, "--initialize"], check=True)
            if name.startswith("producer"):
                shutil.copy(registry, node.directory)
            node.start()
        for node in self.nodes.values():
            node.wait_for_status("ready")

    def run_as_wallet(self, *arguments, **options):
        return run_command(*arguments, **{"from": 1}, key_file=self.get_key_file("wallet-1"),
                           timeout=TIMEOUT_SECONDS - 10, **self.connection, **options)

    def draft_change(self, name, **options):
        path = self.directory / f"{name}.json"
        run_command("membership", "draft", path, **self.connection, **options,
                    status_urls=[f"http://{self.nodes[f'producer-{index}'].http_address}" for index in range(5)])
        return path

    def sign_change(self, path, key_name, **options):
        return run_command("membership", "sign", path, genesis=self.genesis_file, key_file=self.get_key_file(key_name),
                           **options)
