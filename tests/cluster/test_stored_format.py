"""The checked-in data directories must open, and files of a newer format must be refused and left alone."""

import ctypes
import json
import struct
import subprocess
import tarfile
import unittest

from currency_case import CurrencyCase
from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, run_command, wait_until
from write_stored_cluster import ARCHIVE, PAYMENT

XXHASH = ctypes.CDLL("libxxhash.so.0")
XXHASH.XXH3_64bits.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
XXHASH.XXH3_64bits.restype = ctypes.c_uint64


def make_newer_header(content, magic=None):
    """Returns a record file with an intact header of format version 1,000."""
    header = (magic or content[:8]) + struct.pack("<I", 1000) + content[12:120]
    return header + struct.pack("<Q", XXHASH.XXH3_64bits(header, len(header))) + content[128:]


class StoredFormatTest(CurrencyCase):
    def extract_cluster(self, archive_path=ARCHIVE):
        with tarfile.open(archive_path) as archive:
            archive.extractall(self.get_path(archive_path.name))
        return self.workspace.add_cluster(f"{archive_path.name}/cluster")

    def test_stored_clusters_continue_without_repairs(self):
        for archive_path in sorted(ARCHIVE.parent.glob("*.tar.xz")):
            with self.subTest(archive_path.name):
                self.check_cluster(self.extract_cluster(archive_path))
                self.workspace.stop_clusters()

    def test_stored_cluster_gains_a_currency(self):
        self.cluster = self.extract_cluster()
        self.cluster.start()
        self.assert_state_is_kept(self.use_every_kind()[0])

    def check_cluster(self, cluster):
        expected = json.loads((cluster.directory / "expected.json").read_text())
        cluster.verify_receipt(cluster.directory / "receipt.json")
        # From version 0.2.0 on, a validator detects that an extracted voting record is a copy.
        has_copied_records = any(cluster.directory.rglob("voting-sequence"))
        if has_copied_records:
            cluster.run_command("cluster", "recover", accept="witnesses_missing", allow_payments=True)
        cluster.start()
        self.assertEqual(cluster.transfer(**PAYMENT)["height"], expected["payment_height"])
        balances = {int(wallet): balance for wallet, balance in expected["balances"].items()}
        self.assertEqual(cluster.export_balances(), balances)
        self.assert_payment_applies(cluster)
        self.assert_audit_passes(cluster)
        for node in cluster.list_nodes():
            name = node["name"]
            wait_until(f"{name} is scrubbed",
                       lambda: not cluster.fetch_node_status(name).get("unscrubbed_blocks"))
            status = cluster.fetch_node_status(name)
            for counter in ("repaired_blocks_total", "repaired_headers_total", "backfilled_blocks_total"):
                self.assertEqual(status.get(counter, 0), 0, f"{counter} of {name}")
            log = (cluster.directory / "logs" / f"{name}.log").read_text()
            self.assertNotRegex(log, "accounts at height 0;|discarding|skipping the snapshot")
            if has_copied_records and node["role"] == "validator":
                self.assertIn("ignoring the voting record", log)
            else:
                self.assertNotIn("no intact voting record", log)

    def assert_refuses_file(self, cluster, name, path, content):
        original = path.read_bytes() if path.exists() else None
        path.write_bytes(content)
        program = BIN_DIRECTORY / f"proofledger-{name.split('-')[0]}"
        log_file = cluster.directory / "logs" / f"{name}.log"
        log_file.unlink(missing_ok=True)
        config_file = cluster.directory / "config" / f"{name}.toml"
        result = subprocess.run([program, "--config", config_file], capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS, check=False)
        output = result.stderr + (log_file.read_text() if log_file.exists() else "")
        self.assertEqual(result.returncode, 1, output)
        self.assertRegex(output, rf"{path.name} has format version 1000.*format_version_unsupported")
        self.assertEqual(path.read_bytes(), content)
        if original is None:
            path.unlink()
        else:
            path.write_bytes(original)

    def test_nodes_refuse_newer_record_files(self):
        cluster = self.extract_cluster()
        cluster.start()
        cluster.stop()
        for name, extensions in (("producer-0", ["blocks", "offsets", "headers", "certificates", "snapshot"]),
                                 ("validator-0", ["headers", "certificates"])):
            paths = [max(cluster.directory.rglob(f"{name}/**/*.{extension}")) for extension in extensions]
            for path in paths:
                with self.subTest(node=name, file=path.name):
                    self.assert_refuses_file(cluster, name, path, make_newer_header(path.read_bytes()))
            headers = paths[extensions.index("headers")]
            self.assert_refuses_file(cluster, name, headers.parents[1] / "pruned-height",
                                     make_newer_header(headers.read_bytes(), b"PLPRUNED"))

    def test_restore_refuses_newer_backup(self):
        backup = self.get_path("backup")
        self.extract_cluster().run_command("backup", node="producer-0", output=backup)
        (backup / "manifest").write_bytes(make_newer_header((backup / "manifest").read_bytes()))
        output = run_command("restore", backup, verify_only=True, expected_exit_code=1)
        self.assert_error(output, "format_version_unsupported")


if __name__ == "__main__":
    unittest.main()
