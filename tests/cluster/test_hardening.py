"""The programs are built with the compiler's run-time checks."""

import subprocess
import unittest

from harness import BIN_DIRECTORY


class HardeningTest(unittest.TestCase):
    def test_programs_are_hardened(self):
        for name in ["proofledger", "proofledger-producer", "proofledger-prover", "proofledger-replica",
                     "proofledger-validator", "proofledger-aggregator"]:
            with self.subTest(name):
                symbols = subprocess.check_output(["nm", "--dynamic", BIN_DIRECTORY / name], text=True)
                self.assertIn("__stack_chk_fail@", symbols)
                self.assertRegex(symbols, r"__\w+_chk@")
