"""Checks that error codes keep their names. scripts/run_clang_tidy.py checks that every used one is declared."""

import re
import unittest
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"


def list_rows():
    return [(path, row) for path in SOURCE_DIRECTORY.glob("*/*/error_codes.txt")
            for row in path.read_text().splitlines()]


class ErrorCodeTest(unittest.TestCase):
    def test_row_has_a_code_and_optionally_its_retryability(self):
        self.assertEqual([(path, row) for path, row in list_rows() if not re.fullmatch(r"\w+( retryable)?", row)], [])

    def test_declared_codes_are_used(self):
        sources = "".join(path.read_text() for path in SOURCE_DIRECTORY.rglob("*.[ch]pp"))
        literals = set(re.findall(r'"(\w+)"', re.sub(r"(?m)^\s*//.*", "", sources)))
        unused = [f"{path}: {row}" for path, row in list_rows() if row.partition(" ")[0] not in literals]
        self.assertEqual(unused, [], "never rename a code; delete its declaration only if its cause no longer exists")


if __name__ == "__main__":
    unittest.main()
