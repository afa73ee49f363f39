"""Checks that error codes keep their names. scripts/run_clang_tidy.py checks that every used one is declared."""

import re
import unittest
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"


class ErrorCodeTest(unittest.TestCase):
    def test_declared_codes_are_used(self):
        sources = "".join(path.read_text() for path in SOURCE_DIRECTORY.rglob("*.[ch]pp"))
        literals = set(re.findall(r'"(\w+)"', re.sub(r"(?m)^\s*//.*", "", sources)))
        unused = [f"{path}: {code}" for path in SOURCE_DIRECTORY.glob("*/*/error_codes.txt")
                  for code in path.read_text().split() if code not in literals]
        self.assertEqual(unused, [], "never rename a code; delete its declaration only if its cause no longer exists")


if __name__ == "__main__":
    unittest.main()
