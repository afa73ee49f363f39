"""A production chain: the genesis from public parts, joining from home, and m of n governance keys."""

import json
import shutil
import zlib
from pathlib import Path

from harness import ClusterTestCase, run_command, wait_until
from operators import OperatorChain


def count_listening_sockets(pid):
    inodes = {fields[9] for name in ("tcp", "tcp6") for line in Path(f"/proc/{pid}/net/{name}").read_text().splitlines()
              if (fields := line.split())[3] == "0A"}
    count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        try:
            count += str(descriptor.readlink())[len("socket:["):-1] in inodes
        except FileNotFoundError:
            continue
    return count


class CeremonyTest(ClusterTestCase):
    def setUp(self):
        self.chain = OperatorChain(self.workspace.directory)
        self.addCleanup(self.chain.stop)
        self.chain.create_public_parts()

    def start_chain(self):
        summary = self.chain.assemble_genesis()
        self.chain.start()
        return summary

    def assert_receipt_verifies(self):
        receipt = self.get_path("receipt.json")
        self.chain.run_as_wallet("transfer", to=0, amount="12.50", receipt=receipt)
        verified = run_command("receipt", "verify", receipt, genesis=self.chain.genesis_file)
        self.assertEqual((verified["outcome"], verified["amount_minor_units"]), ("applied", "1250"))

    def test_chain_from_public_parts_pays(self):
        chain = self.chain
        summary = self.start_chain()
        self.assertEqual((summary["supply"], summary["warnings"]), ({"USD": "50000", "JPY": "700"}, []))
        self.assert_receipt_verifies()
        public_files = [*chain.member_directory.iterdir(), *chain.genesis_file.parent.iterdir()]
        public_bytes = b"".join(path.read_bytes() for path in public_files)
        secrets = [path.read_text().strip() for path in chain.directory.rglob("*.key")]
        self.assertEqual(len(set(secrets)), len(chain.nodes) + 6)
        for secret in secrets:
            self.assertNotIn(secret.encode(), public_bytes)
            self.assertNotIn(bytes.fromhex(secret), public_bytes)
        self.assertEqual(list(chain.genesis_file.parent.iterdir()), [chain.genesis_file])
        accounts_file = Path(summary["private_directory"]) / "genesis-accounts.snapshot"
        self.assertEqual(accounts_file.parent.stat().st_mode & 0o077, 0)
        audit = run_command("audit", genesis_accounts=accounts_file, **chain.connection,
                            validator_urls=f"http://{chain.nodes['validator-0'].http_address}")
        self.assertEqual((audit["account_count"], audit["transaction_count"]), (3, 1))

    def test_validator_joins_from_home(self):
        chain = self.chain
        self.start_chain()
        home = chain.create_node("home", "validator", genesis=chain.genesis_file)
        home.start()
        self.assertEqual(home.wait_for_status("state"), "awaiting_admission")

        first_copy = chain.draft_change("admission", add=home.member_file)
        second_copy = shutil.copy(first_copy, self.get_path("copy.json"))
        review = run_command("membership", "review", first_copy, genesis=chain.genesis_file)
        self.assertEqual(review["changed_stake_percent"], 20)
        chain.sign_change(first_copy, "governance-2", digest=review["digest"])
        self.assert_error(chain.run_as_wallet("membership", "submit", first_copy, expected_exit_code=1),
                          "governance_unauthorized", "1 signatures")
        chain.sign_change(second_copy, "governance-0")
        self.assertEqual(chain.run_as_wallet("membership", "submit", first_copy, second_copy)["epoch"], 1)

        home.wait_for_status("votes_total")
        self.assertEqual(count_listening_sockets(home.process.pid), 1, "only the HTTP port, on loopback")
        # Four of five validators are a quorum only with the new one.
        chain.nodes["validator-0"].stop()
        self.assert_receipt_verifies()

    def test_governance_keys_rotate(self):
        chain = self.chain
        self.start_chain()
        rotation = chain.draft_change("rotation", remove_governance_key=chain.governance_keys[0],
                                      add_governance_key=chain.create_key("governance-3"))
        self.assert_error(chain.sign_change(rotation, "governance-3", expected_exit_code=1), "governance_unauthorized")
        for name in ("governance-0", "governance-1"):
            chain.sign_change(rotation, name)
        chain.run_as_wallet("membership", "submit", rotation)

        change = chain.draft_change("address", address=f"validator-1={next(chain.addresses)}")
        self.assert_error(chain.sign_change(change, "governance-0", expected_exit_code=1), "governance_unauthorized")
        self.assert_error(chain.sign_change(change, "governance-3", digest="00" * 32, expected_exit_code=1),
                          "change_mismatch")
        for name in ("governance-3", "governance-2"):
            chain.sign_change(change, name)
        result = chain.run_as_wallet("membership", "submit", change)
        shown = run_command("membership", "show", checkpoint=result["checkpoint"], **chain.connection)
        self.assertEqual((shown["epoch"], shown["checkpoint"]), (2, result["checkpoint"]))
        listed_keys = shown["membership"]["governance_keys"]
        self.assertEqual([key.split("-")[1] in listed_keys for key in chain.governance_keys], [False, True, True])
        relay = chain.nodes["validator-1"]
        wait_until("the validator listens on its new address", lambda: count_listening_sockets(relay.process.pid) == 2)
        self.assert_receipt_verifies()

    def test_assembly_refuses_bad_parts(self):
        chain = self.chain
        key = chain.account_rows[0][1]
        identity_point = bytes([1] + [0] * 31)
        weak_key = f"plpub-{identity_point.hex()}-{zlib.crc32(identity_point):08x}"
        for rows, code, message in (([[1, key, 5, "USD", 1]], "accounts_invalid", "expected 0"),
                                    ([[0, weak_key, 5, "USD", 1]], "accounts_invalid", "not a valid Ed25519"),
                                    ([[0, key.split("-")[1], 5, "USD", 1]], "accounts_invalid", "plpub-"),
                                    ([[0, key, 5, "", 1]], "accounts_invalid", "currency"),
                                    ([[0, key, 5, "USD", 0]], "accounts_invalid", "registrar"),
                                    ([[index, key, 2**62, "USD", 1] for index in range(2)], "supply_overflow", "")):
            self.assert_error(chain.assemble_genesis(rows, expected_exit_code=1), code, message)

        path = chain.member_directory / "validator-1.json"
        original = path.read_text()
        other_key = json.loads(path.with_name("validator-0.json").read_text())["voting_key"]
        own_key = json.loads(original)["voting_key"]
        for fields, message in (({"voting_key": {**own_key, "public_key": other_key["public_key"]}}, "possession"),
                                ({"voting_key": other_key}, "signature"),
                                ({"member": {"role": "validator", "address": "127.0.0.1:1"}}, "signature")):
            path.write_text(json.dumps({**json.loads(original), **fields}))
            self.assert_error(chain.assemble_genesis(expected_exit_code=1), "member_invalid", message)
        self.assertFalse(chain.genesis_file.parent.exists())

        path.write_text(original)
        chain_id = chain.assemble_genesis()["chain_id"]
        self.assert_error(chain.assemble_genesis(expected_exit_code=1), "file_exists")
        shown = run_command("membership", "show", initial=True, genesis=chain.genesis_file)
        self.assertEqual(shown["chain_id"], chain_id)

    def test_assembly_refuses_holders_that_guarantee_two_copies(self):
        chain = self.chain
        self.assert_error(chain.assemble_genesis(custody_holders=3, expected_exit_code=1), "custody_too_weak")
        (chain.member_directory / "producer-4.json").unlink()
        self.assert_error(chain.assemble_genesis(expected_exit_code=1), "custody_too_weak", "has 2 copies")
        self.assertFalse(chain.genesis_file.parent.exists())

    def test_repeated_commands_keep_the_key_and_create_no_voting_record(self):
        chain = self.chain
        chain.assemble_genesis()
        directory = chain.nodes["validator-0"].directory
        key = (directory / "node.key").read_text()
        for _ in range(2):
            run_command("node", "create", "validator", directory=directory, genesis=chain.genesis_file)
        self.assert_error(run_command("node", "create", "prover", directory=directory, address="127.0.0.1:1",
                                      expected_exit_code=1), "file_exists")
        self.assert_error(run_command("node", "configure", directory=directory, genesis=chain.genesis_file,
                                      http_address="127.0.0.1:1", expected_exit_code=1), "file_exists")
        self.assertEqual((directory / "node.key").read_text(), key)
        self.assertEqual(sorted(path.name for path in directory.iterdir()),
                         ["genesis.json", "member.json", "node.key", "node.toml"])
        run_command("node", "create", "producer", directory=self.get_path("other"), expected_exit_code=2)
        self.assertFalse(self.get_path("other").exists())
